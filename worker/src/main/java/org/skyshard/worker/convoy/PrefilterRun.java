package org.skyshard.worker.convoy;

import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.api.FragmentInstance;
import org.skyshard.storage.scan.ChunkScan;
import org.skyshard.storage.scan.FilterScan;
import org.skyshard.storage.scan.SelectedRows;
import org.skyshard.worker.convoy.LateMaterialization.Selection;
import org.skyshard.worker.prefilter.PrefilterAccount.Outcome;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one prefilter on one chunk. If its evaluation fails, the chunk keeps its earlier selection, so that the failure is reported
 * only if the task's own stage meets it.
 */
final class PrefilterRun implements AttachedScan {
    private static final Logger LOG = LoggerFactory.getLogger(PrefilterRun.class);

    /** A prefilter that accepts more of its rows is unlikely to reject whole pages of another chunk. */
    private static final double MAXIMUM_SELECTIVE_SHARE = 1.0 / 16;

    private final ScanTask task;
    private final LateMaterialization state;
    private final PrefilterQueue queue;
    private final int chunk;
    private final Selection before;
    private final @Nullable FragmentInstance[] instances;
    private final BitSet passedRows = new BitSet();
    private volatile boolean failed;
    private @Nullable FilterScan filter;
    private double fullCostBytes = 1;
    private double filterCostBytes;
    private Selection after;

    PrefilterRun(
            ScanTask task,
            LateMaterialization state,
            PrefilterQueue queue,
            int chunk,
            Selection before,
            int threadCount) {
        this.task = task;
        this.state = state;
        this.queue = queue;
        this.chunk = chunk;
        this.before = before;
        after = before;
        instances = new FragmentInstance[threadCount];
    }

    ChunkScan openScan() {
        int chunkId = task.numbers.getId(chunk);
        int seekBytes = state.scans.getSeekBytes();
        fullCostBytes = Math.max(seekBytes, state.scans.estimateFullCostBytes(chunkId, task.allRows.demand));
        filter = queue.prefilter.scanFactory().openScan(chunkId, before.rows());
        filterCostBytes = Math.max(seekBytes, filter.scan().estimateCostBytes());
        return filter.scan();
    }

    @Override
    public ScanTask getTask() {
        return task;
    }

    @Override
    public FragmentInstance getInstance(int threadIndex) {
        FragmentInstance instance = instances[threadIndex];
        if (instance == null) {
            instance = Objects.requireNonNull(queue.prefilter.fragment()).createInstance((_, batch) -> addRows(batch));
            instances[threadIndex] = instance;
        }
        return instance;
    }

    @Override
    public boolean isActive() {
        return !failed && !task.running.isStopped();
    }

    @Override
    public void addExecutionNanos(long nanos) {}

    @Override
    public void recordFailure(Throwable failure) {
        LOG.debug("a prefilter failed", failure);
        failed = true;
    }

    /** Closes the instances and narrows the selection. Call it after the last slice and before closing the scan, without the scheduler's lock. */
    void finishSlices(boolean complete) {
        if (!complete) {
            failed = true;
        }
        for (FragmentInstance instance : instances) {
            try (instance) {
                if (instance != null && isActive()) {
                    instance.flush();
                }
            } catch (RuntimeException | Error e) {
                recordFailure(e);
            }
        }
        try {
            if (isActive()) {
                narrowSelection(Objects.requireNonNull(filter).rowMapping().apply(passedRows));
            }
        } catch (RuntimeException | Error e) {
            recordFailure(e);
        }
    }

    /** Passes a readable chunk on. Requires the scheduler's lock. */
    void scheduleChunk(boolean readable) {
        if (readable) {
            LOG.debug(
                    "a prefilter of query {} cost {} of {} bytes in chunk {}, and reduced its cost from {} to {}",
                    task.running.getRequest().getQuery().getId(),
                    filterCostBytes,
                    fullCostBytes,
                    chunk,
                    before.cost(),
                    after.cost());
            state.finishPrefilter(queue, chunk, filterCostBytes / fullCostBytes, before, after, getOutcome());
        } else {
            state.dropChunk(queue, chunk);
        }
    }

    private Outcome getOutcome() {
        if (after.cost() <= before.cost() / 2) {
            return Outcome.NARROWED;
        }
        return isActive()
                        && passedRows.cardinality()
                                < MAXIMUM_SELECTIVE_SHARE
                                        * Objects.requireNonNull(filter).rowCount()
                ? Outcome.SELECTIVE
                : Outcome.UNSELECTIVE;
    }

    private void narrowSelection(SelectedRows passed) {
        SelectedRows rows = before.rows().intersectRows(passed);
        if (rows.isEmpty()) {
            after = new Selection(SelectedRows.NONE, 0);
        } else if (!rows.equals(before.rows())) {
            try (ChunkScan scan = state.openRows(chunk, rows)) {
                after = new Selection(rows, scan.estimateCostBytes() / fullCostBytes);
            }
        }
    }

    private synchronized void addRows(Batch batch) {
        long[] rowIds = ((LongColumn) batch.columns().getLast()).values();
        for (int index = 0; index < batch.rowCount(); index++) {
            // The low half of a row ID is the row's index in its chunk.
            passedRows.set((int) rowIds[index]);
        }
    }
}
