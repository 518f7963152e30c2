package org.skyshard.worker;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.chunk.Slice;
import org.skyshard.exchange.partial.PartialWriter;
import org.skyshard.exchange.protocol.ChunkRows;
import org.skyshard.exchange.task.ChunkTaskRunner;
import org.skyshard.exchange.task.RowConstraints;
import org.skyshard.exchange.task.RunningTask;
import org.skyshard.exchange.task.SliceTimer;
import org.skyshard.executor.Fragments;
import org.skyshard.executor.api.Fragment;
import org.skyshard.executor.api.FragmentInstance;
import org.skyshard.executor.api.SharedScan;
import org.skyshard.plan.Scan;
import org.skyshard.plan.ScanConstraint;
import org.skyshard.plan.Stage;
import org.skyshard.plan.Stages;
import org.skyshard.storage.file.LookupBudget;
import org.skyshard.storage.pruning.RowConstraint;
import org.skyshard.storage.pruning.SlicePlanner;
import org.skyshard.storage.release.ChunkRead;
import org.skyshard.storage.release.LookupPlanner;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.release.RowLocation;

/** Runs an interactive task outside the convoys, on the calling thread, reading only the pages that it needs. */
final class LookupRunner implements ChunkTaskRunner {
    private static final int SLICE_ROW_COUNT = 32_768;

    /** The chunks whose reads start before the first of them is executed. */
    private static final int PLANNED_CHUNK_COUNT = 32;

    /** A slice is cut between two requested rows that are further apart, so that the rows between them are not read. */
    private static final int MAXIMUM_GAP_ROW_COUNT = 8;

    /** With more requested rows in a chunk, starting a slice for each would cost more than it saves. */
    private static final int MAXIMUM_SEPARATE_ROW_COUNT = 256;

    private record PlannedChunk(ChunkRead chunkRead, List<Slice> slices) {}

    private final WorkerStorage storage;

    LookupRunner(WorkerStorage storage) {
        this.storage = storage;
    }

    @Override
    public void runTask(RunningTask task, Fragment fragment) {
        try (fragment;
                PartialWriter writer = task.createWriter();
                FragmentInstance instance = fragment.createInstance(writer)) {
            new Lookup(task, instance, writer).execute();
        } catch (RuntimeException | Error e) {
            task.fail(e);
        }
        task.finish();
    }

    private final class Lookup {
        private final RunningTask task;
        private final FragmentInstance instance;
        private final PartialWriter writer;
        private final Stage stage;
        private final ReleaseManifest manifest;
        private final Map<String, int[]> columnsByTable = new LinkedHashMap<>();
        private final int columnCount;
        private final boolean readsOnlySlices;
        private final Map<Integer, PlannedChunk> plannedChunks = new HashMap<>();
        private final List<String> childTables;
        private final List<RowConstraint> stageConstraints = new ArrayList<>();
        private final Map<Integer, ChunkRows> rowsByChunk = new HashMap<>();
        private final LookupBudget budget = new LookupBudget();
        private final SharedScan scan = Fragments.createSharedScan();

        Lookup(RunningTask task, FragmentInstance instance, PartialWriter writer) {
            this.task = task;
            this.instance = instance;
            this.writer = writer;
            this.stage = task.getStage();
            this.manifest =
                    storage.getManifest(task.getRequest(), task.getStage().getSliceTable());
            int scannedColumnCount = 0;
            boolean readsWholeChunks = false;
            for (Scan source : Stages.listScans(stage)) {
                scannedColumnCount += source.getColumnsCount();
                if (source.getSource() == Scan.Source.SLICE) {
                    int[] columns = new int[source.getColumnsCount()];
                    Arrays.setAll(columns, source::getColumns);
                    columnsByTable.merge(source.getTable(), columns, Ints::concat);
                } else {
                    readsWholeChunks |= source.getTable().equals(stage.getSliceTable());
                }
            }
            this.columnCount = Math.max(scannedColumnCount, stage.getRoot().getOutputTypesCount());
            this.readsOnlySlices = !readsWholeChunks;
            this.childTables = new ArrayList<>(columnsByTable.keySet());
            childTables.remove(stage.getSliceTable());
            task.getRequest().getChunkRowsList().forEach(rows -> rowsByChunk.put(rows.getChunk(), rows));
            for (ScanConstraint constraint : stage.getConstraintsList()) {
                // The indexes have already turned IDs and keys into rows.
                if (!constraint.hasKeys()
                        && !constraint.getRouted().getRouting().hasKey()
                        && (!(constraint.hasIds()
                                        || constraint.getRouted().getRouting().hasIdColumn())
                                || rowsByChunk.isEmpty())) {
                    stageConstraints.add(
                            constraint.hasRouted()
                                    ? RowConstraints.readRoutedInput(constraint.getRouted(), task)
                                    : RowConstraints.convert(constraint));
                }
            }
        }

        void execute() {
            RoaringBitmap finishedChunks = new RoaringBitmap();
            int[] chunks = task.getUnits().toArray();
            for (int index = 0; index < chunks.length; index++) {
                int chunk = chunks[index];
                if (plannedChunks.isEmpty() && needsAdvice()) {
                    planChunks(Arrays.copyOfRange(chunks, index, Math.min(chunks.length, index + PLANNED_CHUNK_COUNT)));
                }
                try {
                    SliceTimer.runMeasured(task, () -> executeChunk(chunk));
                } catch (RuntimeException e) {
                    if (instance.getFailure() != null || task.isStopped()) {
                        throw e;
                    }
                    // The state includes part of this chunk, so the owner reassigns the others too when the task ends.
                    task.returnUnits(RoaringBitmap.bitmapOf(chunk), SkyshardException.classify(e));
                    return;
                }
                finishedChunks.add(chunk);
                if (hasEnoughRows()) {
                    break;
                }
            }
            instance.flush();
            task.sendLastPartial(writer, finishedChunks, budget.getReadNanos());
        }

        private void executeChunk(int chunk) {
            PlannedChunk planned = Objects.requireNonNullElseGet(plannedChunks.remove(chunk), () -> planChunk(chunk));
            try (ChunkRead chunkRead = planned.chunkRead()) {
                for (Slice slice : planned.slices()) {
                    task.checkCancelled();
                    task.reserveBatchMemory(columnCount, slice.endRow() - slice.firstRow());
                    scan.execute(chunkRead, slice, List.of(instance));
                    SkyshardException failure = instance.getFailure();
                    if (failure != null) {
                        throw failure;
                    }
                    if (hasEnoughRows()) {
                        return;
                    }
                }
            } finally {
                task.addBytesRead(planned.chunkRead().getBytesRead());
            }
        }

        /** Finds the chunk's slices and starts their reads. A lookup's chunk read holds nothing that must be released. */
        private PlannedChunk planChunk(int chunk) {
            ChunkRead chunkRead = storage.openLookup(manifest, chunk, budget);
            List<Slice> slices = findSlices(chunkRead, rowsByChunk.get(chunk));
            int[] parentColumns = columnsByTable.get(stage.getSliceTable());
            if (readsOnlySlices && parentColumns != null && !slices.isEmpty()) {
                LookupPlanner.chooseLayout(chunkRead, slices, parentColumns);
            }
            if (needsAdvice()) {
                columnsByTable.forEach(
                        (table, columns) -> LookupPlanner.adviseSlices(chunkRead, slices, table, columns));
            }
            return new PlannedChunk(chunkRead, slices);
        }

        private List<Slice> findSlices(ChunkRead chunkRead, @Nullable ChunkRows requested) {
            List<RowConstraint> constraints = new ArrayList<>(stageConstraints);
            if (requested != null) {
                constraints.addFirst(
                        new RowConstraint.Rows(stage.getSliceTable(), Ints.toArray(requested.getRowsList())));
                if (!requested.getOrphanTable().isEmpty()) {
                    chunkRead.selectOrphans(requested.getOrphanTable(), requested.getRowsList());
                }
            }
            List<Slice> slices = SlicePlanner.findSlices(
                    chunkRead, stage.getSliceTable(), childTables, constraints, SLICE_ROW_COUNT);
            return requested != null && childTables.isEmpty() && listsSeparateRows(requested)
                    ? removeGaps(slices, new TreeSet<>(requested.getRowsList()))
                    : slices;
        }

        /** A marker stands for rows that are not listed, so the gaps between the listed rows may have matches. */
        private static boolean listsSeparateRows(ChunkRows requested) {
            return requested.getRowsCount() <= MAXIMUM_SEPARATE_ROW_COUNT
                    && requested.getRowsList().stream().noneMatch(RowLocation::isMarker);
        }

        private static List<Slice> removeGaps(List<Slice> slices, SortedSet<Integer> rows) {
            List<Slice> parts = new ArrayList<>();
            for (Slice slice : slices) {
                for (int row : rows.subSet(slice.firstRow(), slice.endRow())) {
                    boolean extendsLast =
                            !parts.isEmpty() && row - parts.getLast().endRow() <= MAXIMUM_GAP_ROW_COUNT;
                    parts.add(new Slice(
                            slice.table(), extendsLast ? parts.removeLast().firstRow() : row, row + 1, false));
                }
            }
            return parts;
        }

        /** A stage with a row limit may never read most of its slices. */
        private boolean needsAdvice() {
            return !stage.hasRowLimit() && storage.isDiskBound();
        }

        private void planChunks(int[] chunks) {
            try {
                for (int chunk : chunks) {
                    plannedChunks.put(chunk, planChunk(chunk));
                }
            } catch (SkyshardException _) {
                // Executing the chunk meets the same failure, and returns the chunk to its owner.
            }
        }

        /** Such a partial completes its stage by itself, so it may omit the rest of its last chunk. */
        private boolean hasEnoughRows() {
            if (!stage.hasRowLimit()) {
                return false;
            }
            instance.flush();
            return writer.getRowCount() >= stage.getRowLimit();
        }
    }
}
