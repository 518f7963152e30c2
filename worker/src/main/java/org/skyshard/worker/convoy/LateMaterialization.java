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
import org.skyshard.worker.prefilter.PrefilterAccount;
import org.skyshard.worker.prefilter.PrefilterPlanner;
import org.skyshard.worker.prefilter.ScanHistory;
import org.skyshard.worker.schedule.Convoys;

/**
 * Sends each chunk of a task through its {@link Prefilter}s, which share no reads. The task then reads the remaining rows by
 * themselves if that costs less than they would add to the shared pass, and otherwise joins that pass. Costs are relative to reading the
 * task's columns in the whole chunk. Guarded by the scheduler's lock.
 */
final class LateMaterialization {
    /** A smaller scan takes about as long as one trial. */
    private static final long MINIMUM_SCAN_BYTES = 1 << 20;
    /** Later scans may share a read of all rows, so reading the selected ones must cost clearly less. */
    private static final double MAXIMUM_UNSHARED_COST = 0.6;
    /** A scan that needs the shared pass for no chunk waits for none, and frees its slot. That is worth this cost, however little it adds to the pass. */
    private static final double MINIMUM_EXIT_VALUE = 1.0 / 16;

    /** A first trial of this cost needs no allowance. That covers a file's value set, or a few columns of the parents of light curves. */
    private static final double FREE_TRIAL_BYTES = 128 << 10;

    /** Up to this share of its bytes, a task is in the shared pass during its trials, which then delay it by nothing. */
    private static final double MAXIMUM_SPECULATIVE_SHARE = 0.5;

    /** The rows that a chunk's prefilters have left, and the cost of reading them. */
    record Selection(SelectedRows rows, double cost) {
        static final Selection ALL = new Selection(SelectedRows.ALL, 1);
    }

    final SelectiveScans scans;

    private final ScanTask task;
    private final Convoys convoys;
    private final List<ColumnCost> columns;
    private final ScanHistory history;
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

    private LateMaterialization(
            ScanTask task,
            Convoys convoys,
            SelectiveScans scans,
            List<ColumnCost> columns,
            ScanHistory history,
            List<Prefilter> prefilters,
            double chunkBytes) {
        this.task = task;
        this.convoys = convoys;
        this.scans = scans;
        this.columns = columns;
        this.history = history;
        usesRowIds = Stages.streamScans(task.stage).anyMatch(Scan::getRowId);
        for (Prefilter prefilter : prefilters) {
            queues.add(new PrefilterQueue(prefilter, chunkBytes));
            filterParts.add(createPart(TaskPart.Kind.PREFILTER, queues.getLast().cost));
        }
        selectedCost = new MeanCost(1, chunkBytes);
        selectedRows = createPart(TaskPart.Kind.SELECTED_ROWS, selectedCost);
    }

    /** Returns null if no prefilter is worth a trial. The task must be counted among the scans of {@code columns}. Needs no lock. */
    static @Nullable LateMaterialization create(
            ScanTask task, List<ColumnCost> columns, Convoys convoys, ScanHistory history) {
        double chunkBytes =
                columns.stream().mapToDouble(ColumnCost::getBytesPerChunk).sum();
        // The size of a later task says nothing about its scan.
        boolean isSmallScan =
                task.running.getRequest().getScanAgeNanos() == 0 && task.chunkCount * chunkBytes <= MINIMUM_SCAN_BYTES;
        if (isSmallScan || !history.mayHavePrefilters()) {
            return null;
        }
        ReleaseReader reader = task.reader;
        SelectiveScans scans =
                new SelectiveScans(reader.store(), reader.sizes(), reader.manifest(), reader.sliceTable());
        PrefilterPlanner planner = new PrefilterPlanner(task.running, scans, task.allRows.demand, history);
        double exitValue = computeExitValue(scans, columns);
        double byteShare = scans.store().columnSharing.computeByteShare(columns);
        // Beside other scans, even the first trial must fit the allowance.
        List<Prefilter> prefilters = planner.preparePrefilters(
                exitValue,
                byteShare > MAXIMUM_SPECULATIVE_SHARE
                        ? exitValue
                        : Math.max(
                                FREE_TRIAL_BYTES / planner.getChunkBytes(),
                                PrefilterAccount.computeAllowance(exitValue * history.getChunkCount(), byteShare)));
        return prefilters.isEmpty()
                ? null
                : new LateMaterialization(task, convoys, scans, columns, history, prefilters, planner.getChunkBytes());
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
    void finishPrefilter(
            PrefilterQueue queue,
            int chunk,
            double filterCost,
            Selection before,
            Selection after,
            PrefilterAccount.Outcome outcome) {
        double exitValue = computeExitValue(scans, columns);
        double saving = computeChargedCost(before, exitValue) - computeChargedCost(after, exitValue);
        queue.recordOutcome(filterCost, saving, outcome);
        selections.put(chunk, after);
        forwardChunks(RoaringBitmap.bitmapOf(chunk), after.rows.isEmpty() ? queues.size() : queues.indexOf(queue) + 1);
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
        double exitValue = computeExitValue(scans, columns);
        double allowance = PrefilterAccount.computeAllowance(
                exitValue * history.getChunkCount(), scans.store().columnSharing.computeByteShare(columns));
        for (int index = 0; index < queues.size(); index++) {
            PrefilterQueue queue = queues.get(index);
            convoys.addChunks(filterParts.get(index), queue.startChunks(allowance, this::tryClaimChunk));
            if (queue.isExhausted()) {
                forwardChunks(queue.waitingChunks, index + 1);
                queue.waitingChunks.clear();
            }
        }
        // Only now is it known whether the scan can leave the pass with all its chunks, including a few dense ones.
        if (queues.stream().allMatch(queue -> queue.startedChunks.isEmpty()) && !sharedChunks.isEmpty()) {
            if (isWorthReadingAlone(history.getMeanRemainingCost(), exitValue)) {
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
    private void forwardChunks(RoaringBitmap chunks, int queueIndex) {
        if (queueIndex < queues.size()) {
            queues.get(queueIndex).waitingChunks.or(chunks);
            return;
        }
        double marginalCost = scans.store().columnSharing.computeMarginalCost(columns);
        RoaringBitmap sparseChunks = new RoaringBitmap();
        for (int chunk : chunks) {
            double cost = getSelection(chunk).cost;
            if (isWorthReadingAlone(cost, marginalCost)) {
                sparseChunks.add(chunk);
            } else if (cost > MAXIMUM_UNSHARED_COST) {
                selections.remove(chunk);
            }
            history.addRemainingCost(getSelection(chunk).cost);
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

    private static boolean isWorthReadingAlone(double cost, double sharedCost) {
        return cost <= MAXIMUM_UNSHARED_COST && cost <= sharedCost;
    }

    private static double computeChargedCost(Selection selection, double exitValue) {
        return isWorthReadingAlone(selection.cost, exitValue) ? selection.cost : exitValue;
    }

    /** Returns what the scan may spend on a mean chunk to leave the shared pass altogether. */
    private static double computeExitValue(SelectiveScans scans, List<ColumnCost> columns) {
        return Math.max(MINIMUM_EXIT_VALUE, scans.store().columnSharing.computeMarginalCost(columns));
    }
}
