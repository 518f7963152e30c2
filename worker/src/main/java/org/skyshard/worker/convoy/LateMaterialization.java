package org.skyshard.worker.convoy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.plan.Scan;
import org.skyshard.plan.Stages;
import org.skyshard.storage.scan.ChunkScan;
import org.skyshard.storage.scan.ColumnCost;
import org.skyshard.storage.scan.ScanDemand;
import org.skyshard.storage.scan.SelectedRows;
import org.skyshard.storage.scan.SelectiveScans;
import org.skyshard.worker.prefilter.Prefilter;
import org.skyshard.worker.prefilter.PrefilterPlanner;
import org.skyshard.worker.schedule.Convoys;

/**
 * Sends each chunk of a task through its {@link Prefilter}s, which share no reads. The task then reads the remaining rows by
 * themselves if that costs less than its share of the shared pass, and otherwise joins that pass. Costs are relative to reading the
 * task's columns in the whole chunk. Guarded by the scheduler's lock.
 */
final class LateMaterialization {
    /** A smaller task takes about as long as one trial. */
    private static final long MINIMUM_TASK_BYTES = 1 << 20;
    /** Later scans may share a read of all rows, so reading the selected ones must cost clearly less. */
    private static final double MAXIMUM_UNSHARED_COST = 0.6;
    /** However many scans share a pass, none must wait for it to save less than this. */
    private static final double MINIMUM_COST_SHARE = 1.0 / 16;

    /** Up to this share of its bytes, a task is in the shared pass during its trials, which then delay it by nothing. */
    private static final double MAXIMUM_SPECULATIVE_SHARE = 0.5;

    /** A later task of a scan has no prefilters if it is this small, and if so many other scans share its columns. */
    private static final int MAXIMUM_TRANSFERRED_CHUNK_COUNT = 4;

    private static final double MAXIMUM_TRANSFERRED_COST_SHARE = 0.19;

    /** The rows that a chunk's prefilters have left, and the cost of reading them. */
    record Selection(SelectedRows rows, double cost) {
        static final Selection ALL = new Selection(SelectedRows.ALL, 1);
    }

    final SelectiveScans scans;

    private final ScanTask task;
    private final Convoys convoys;
    private final List<ColumnCost> columns;
    private final boolean usesRowIds;
    private final List<PrefilterQueue> queues = new ArrayList<>();
    /** One for each queue. */
    private final List<TaskPart> filterParts = new ArrayList<>();

    private final MeanCost selectedCost;
    private final TaskPart selectedRows;
    /** A chunk without an entry has all its rows. */
    private final Map<Integer, Selection> selections = new HashMap<>();
    /** The chunks that wait in a queue, but are also pending in the shared pass or have been read there. */
    private final RoaringBitmap speculativeChunks = new RoaringBitmap();
    /** The chunks that have left the queues for the shared pass. */
    private final RoaringBitmap sharedChunks = new RoaringBitmap();
    /** The cost so far if no chunk had been sent there. */
    private double unsharedCost;

    private LateMaterialization(
            ScanTask task,
            Convoys convoys,
            SelectiveScans scans,
            List<ColumnCost> columns,
            List<Prefilter> prefilters,
            double chunkBytes) {
        this.task = task;
        this.convoys = convoys;
        this.scans = scans;
        this.columns = columns;
        usesRowIds = Stages.streamScans(task.stage).anyMatch(Scan::getRowId);
        for (Prefilter prefilter : prefilters) {
            queues.add(new PrefilterQueue(prefilter, chunkBytes));
            filterParts.add(createPart(TaskPart.Kind.PREFILTER, queues.getLast().cost));
        }
        selectedCost = new MeanCost(1, chunkBytes);
        selectedRows = createPart(TaskPart.Kind.SELECTED_ROWS, selectedCost);
    }

    /** Returns null if no prefilter is worth a trial. The task must be counted among the scans of {@code columns}. Needs no lock. */
    static @Nullable LateMaterialization create(ScanTask task, List<ColumnCost> columns, Convoys convoys) {
        if (task.chunkCount
                        * columns.stream()
                                .mapToDouble(ColumnCost::getBytesPerChunk)
                                .sum()
                <= MINIMUM_TASK_BYTES) {
            return null;
        }
        ReleaseReader reader = task.reader;
        SelectiveScans scans =
                new SelectiveScans(reader.store(), reader.sizes(), reader.manifest(), reader.sliceTable());
        // The scans of a transfer share their chunk's read only if they join the convoy together.
        if (task.running.getRequest().getScanAgeNanos() > 0
                && task.chunkCount <= MAXIMUM_TRANSFERRED_CHUNK_COUNT
                && computeCostShare(scans, columns) <= MAXIMUM_TRANSFERRED_COST_SHARE) {
            return null;
        }
        PrefilterPlanner planner = new PrefilterPlanner(task.running, scans, task.allRows.demand);
        double costShare = computeCostShare(scans, columns);
        double byteShare = scans.store().columnSharing.computeByteShare(columns);
        // Beside other scans, even the first trial must fit the allowance.
        List<Prefilter> prefilters = planner.preparePrefilters(
                costShare,
                byteShare > MAXIMUM_SPECULATIVE_SHARE
                        ? costShare
                        : PrefilterQueue.computeAllowance(costShare * task.chunkCount, byteShare));
        return prefilters.isEmpty()
                ? null
                : new LateMaterialization(task, convoys, scans, columns, prefilters, planner.getChunkBytes());
    }

    List<TaskPart> listParts() {
        List<TaskPart> parts = new ArrayList<>(filterParts);
        parts.add(selectedRows);
        return parts;
    }

    boolean needsChunkRead() {
        return selectedRows.hasPendingChunks() || filterParts.stream().anyMatch(TaskPart::hasUnfinishedChunks);
    }

    void addChunks(RoaringBitmap chunks) {
        queues.getFirst().waitingChunks.or(chunks);
        advanceChunks();
        if (scans.store().columnSharing.computeByteShare(columns) <= MAXIMUM_SPECULATIVE_SHARE) {
            queues.forEach(queue -> speculativeChunks.or(queue.waitingChunks));
            convoys.addChunks(task.allRows, speculativeChunks);
        }
    }

    /**
     * Forgets the chunks, and returns those that waited for a prefilter.
     *
     * @param removedChunks those of them that were pending in a part, and no longer are
     */
    RoaringBitmap removeChunks(RoaringBitmap chunks, RoaringBitmap removedChunks) {
        RoaringBitmap waiting = new RoaringBitmap();
        for (PrefilterQueue queue : queues) {
            waiting.or(RoaringBitmap.and(chunks, queue.waitingChunks));
            queue.waitingChunks.andNot(chunks);
            queue.startedChunks.andNot(removedChunks);
        }
        waiting.andNot(speculativeChunks);
        speculativeChunks.andNot(chunks);
        selections.keySet().removeIf(chunks::contains);
        advanceChunks();
        return waiting;
    }

    /** Begins the chunk read of a part of the kind PREFILTER. */
    PrefilterRun beginPrefilter(TaskPart part, int chunk, int threadCount) {
        return new PrefilterRun(
                task, this, queues.get(filterParts.indexOf(part)), chunk, takeSelection(chunk), threadCount);
    }

    /** Begins the chunk read of the part of the kind SELECTED_ROWS. The result needs no lock. */
    Supplier<ChunkScan> beginSelectedRows(int chunk) {
        SelectedRows rows = takeSelection(chunk).rows;
        return () -> openRows(chunk, rows);
    }

    /** Needs no lock. */
    ChunkScan openRows(int chunk, SelectedRows rows) {
        return scans.openRows(task.numbers.getId(chunk), task.allRows.demand, rows, usesRowIds);
    }

    /** Passes a chunk, whose selection {@code queue} has narrowed from {@code before} to {@code after}, to the next queue. */
    void finishPrefilter(PrefilterQueue queue, int chunk, double filterCost, Selection before, Selection after) {
        double costShare = computeCostShare(scans, columns);
        queue.recordOutcome(filterCost, computeChargedCost(before, costShare) - computeChargedCost(after, costShare));
        unsharedCost += filterCost;
        selections.put(chunk, after);
        forwardChunks(
                RoaringBitmap.bitmapOf(chunk),
                after.rows.isEmpty() ? queues.size() : queues.indexOf(queue) + 1,
                costShare);
        dropChunk(queue, chunk);
    }

    /** Ends a chunk's stay in {@code queue}. By itself, that leaves the chunk to the task's owner. */
    void dropChunk(PrefilterQueue queue, int chunk) {
        queue.startedChunks.remove(chunk);
        advanceChunks();
    }

    /** Needs no lock. */
    void closeFragments() {
        PrefilterPlanner.closeFragments(
                queues.stream().map(queue -> queue.prefilter).toList());
    }

    /** Afterwards, chunks wait only in queues that have started one. */
    private void advanceChunks() {
        double costShare = computeCostShare(scans, columns);
        double byteShare = scans.store().columnSharing.computeByteShare(columns);
        for (int index = 0; index < queues.size(); index++) {
            PrefilterQueue queue = queues.get(index);
            convoys.addChunks(
                    filterParts.get(index),
                    queue.startChunks(costShare * task.chunkCount, byteShare, this::tryClaimChunk));
            if (queue.isExhausted()) {
                forwardChunks(queue.waitingChunks, index + 1, costShare);
                queue.waitingChunks.clear();
            }
        }
        // A task that has saved enough in its other chunks need not wait for a pass because of a few dense ones.
        if (queues.stream().allMatch(queue -> queue.startedChunks.isEmpty()) && !sharedChunks.isEmpty()) {
            if (isWorthReadingAlone(unsharedCost / task.chunkCount, costShare)) {
                readAlone(convoys.removeChunks(task.allRows, sharedChunks));
            } else {
                selections.keySet().removeIf(sharedChunks::contains);
            }
            sharedChunks.clear();
        }
    }

    /** Returns false if the shared pass has already begun to read the chunk. */
    private boolean tryClaimChunk(int chunk) {
        return !speculativeChunks.checkedRemove(chunk)
                || !convoys.removeChunks(task.allRows, RoaringBitmap.bitmapOf(chunk))
                        .isEmpty();
    }

    /** Adds the chunks to a queue or, after the last one, makes them pending for the task's own stage. */
    private void forwardChunks(RoaringBitmap chunks, int queueIndex, double costShare) {
        if (queueIndex < queues.size()) {
            queues.get(queueIndex).waitingChunks.or(chunks);
            return;
        }
        RoaringBitmap sparseChunks = new RoaringBitmap();
        for (int chunk : chunks) {
            double cost = getSelection(chunk).cost;
            if (isWorthReadingAlone(cost, costShare)) {
                sparseChunks.add(chunk);
            } else if (cost > MAXIMUM_UNSHARED_COST) {
                selections.remove(chunk);
            }
            unsharedCost += getSelection(chunk).cost;
        }
        RoaringBitmap denseChunks = RoaringBitmap.andNot(chunks, sparseChunks);
        sharedChunks.or(denseChunks);
        convoys.addChunks(task.allRows, RoaringBitmap.andNot(denseChunks, speculativeChunks));
        speculativeChunks.andNot(chunks);
        readAlone(sparseChunks);
    }

    private void readAlone(RoaringBitmap chunks) {
        for (int chunk : chunks) {
            selectedCost.addSample(getSelection(chunk).cost);
        }
        convoys.addChunks(selectedRows, chunks);
    }

    private Selection getSelection(int chunk) {
        return selections.getOrDefault(chunk, Selection.ALL);
    }

    private Selection takeSelection(int chunk) {
        return Objects.requireNonNullElse(selections.remove(chunk), Selection.ALL);
    }

    private TaskPart createPart(TaskPart.Kind kind, MeanCost cost) {
        ScanDemand demand = task.allRows.demand;
        return new TaskPart(task, kind, demand, task.createKey(demand, List.of(cost), false), List.of(cost));
    }

    private static boolean isWorthReadingAlone(double cost, double costShare) {
        return cost <= MAXIMUM_UNSHARED_COST && cost <= costShare;
    }

    private static double computeChargedCost(Selection selection, double costShare) {
        return isWorthReadingAlone(selection.cost, costShare) ? selection.cost : costShare;
    }

    private static double computeCostShare(SelectiveScans scans, List<ColumnCost> columns) {
        return Math.max(MINIMUM_COST_SHARE, scans.store().columnSharing.computeCostShare(columns));
    }
}
