package org.skyshard.worker.convoy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.executor.Fragments;
import org.skyshard.executor.api.Fragment;
import org.skyshard.storage.scan.ColumnCost;
import org.skyshard.storage.scan.ScanDemand;
import org.skyshard.worker.schedule.Convoys;

/**
 * Sends a task's chunks through its {@link Prefilter}, so that its other columns are read only for the selected rows. A chunk
 * that must then be read whole has missed its convoy's chunk read. A task that is not wide therefore tries one chunk first, and
 * filters the others only if that saved bytes. Guarded by the scheduler's lock.
 */
final class LateMaterialization implements ColumnCost {
    private static final double MAXIMUM_PREFILTER_SHARE = 1.0 / 8;
    /** Fewer columns are mostly read for other scans anyway. */
    private static final int MINIMUM_COLUMN_COUNT = 16;

    final String table;
    final Fragment fragment;
    final TaskPart prefilter;
    final TaskPart selectedRows;

    private final ScanTask task;
    private final Convoys convoys;
    /** The chunks that wait for the outcome of the first. */
    private final RoaringBitmap undecidedChunks = new RoaringBitmap();

    private final Map<Integer, RoaringBitmap> rowsByChunk = new HashMap<>();
    private double bytesPerChunk;
    private int selectedChunkCount;

    private LateMaterialization(
            ScanTask task, Convoys convoys, Prefilter plan, ScanDemand demand, List<ColumnCost> columns) {
        this.task = task;
        this.convoys = convoys;
        table = plan.table();
        bytesPerChunk = sumBytes(columns);
        prefilter = new TaskPart(task, TaskPart.Kind.PREFILTER, demand, task.createKey(demand, columns, true), columns);
        selectedRows = new TaskPart(
                task,
                TaskPart.Kind.SELECTED_ROWS,
                task.allRows.demand,
                task.createKey(demand, columns, false),
                List.of(this));
        fragment = Fragments.compile(plan.stage(), task.running);
        try {
            fragment.prepare();
        } catch (RuntimeException | Error e) {
            fragment.close();
            throw e;
        }
    }

    /** Returns null if the task has no prefilter that reads a small share of its columns. Needs no lock. */
    static @Nullable LateMaterialization create(ScanTask task, List<ColumnCost> allColumns, Convoys convoys) {
        Prefilter plan = Prefilter.derivePrefilter(task.stage).orElse(null);
        if (plan == null) {
            return null;
        }
        ScanDemand demand = ScanDemands.createDemand(plan.stage());
        List<ColumnCost> columns = task.reader.getColumnCosts(demand, task.running.getUnits());
        return allColumns.size() >= MINIMUM_COLUMN_COUNT
                        && sumBytes(columns) < MAXIMUM_PREFILTER_SHARE * sumBytes(allColumns)
                ? new LateMaterialization(task, convoys, plan, demand, columns)
                : null;
    }

    /** Returns the mean cost of reading one chunk's selected rows. */
    @Override
    public double getBytesPerChunk() {
        return bytesPerChunk;
    }

    @Override
    public double getMissRate() {
        return 1;
    }

    void addChunks(RoaringBitmap chunks, boolean wide) {
        if (wide) {
            convoys.addChunks(prefilter, chunks);
        } else {
            undecidedChunks.or(chunks);
            continueTrial();
        }
    }

    /** Filters another chunk if some are undecided and none is being filtered. */
    void continueTrial() {
        if (!prefilter.hasUnfinishedChunks()) {
            convoys.addChunks(prefilter, removeChunks(undecidedChunks.limit(1)));
        }
    }

    /** @param rows null if the chunk is to be read whole */
    void scheduleChunk(int chunk, @Nullable RoaringBitmap rows, long costBytes) {
        convoys.addChunks(rows == null ? task.allRows : selectedRows, RoaringBitmap.bitmapOf(chunk));
        convoys.addChunks(rows == null ? task.allRows : prefilter, undecidedChunks);
        undecidedChunks.clear();
        if (rows != null) {
            rowsByChunk.put(chunk, rows);
            bytesPerChunk += (costBytes - bytesPerChunk) / ++selectedChunkCount;
        }
    }

    RoaringBitmap takeRows(int chunk) {
        return Objects.requireNonNull(rowsByChunk.remove(chunk));
    }

    /** Forgets the chunks, and returns those that were undecided. */
    RoaringBitmap removeChunks(RoaringBitmap chunks) {
        rowsByChunk.keySet().removeIf(chunks::contains);
        RoaringBitmap removed = RoaringBitmap.and(chunks, undecidedChunks);
        undecidedChunks.andNot(removed);
        return removed;
    }

    private static double sumBytes(List<ColumnCost> columns) {
        return columns.stream().mapToDouble(ColumnCost::getBytesPerChunk).sum();
    }
}
