package org.skyshard.worker.convoy;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.api.FragmentInstance;
import org.skyshard.storage.scan.ChunkScan;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects the rows of one chunk that pass a task's prefilter. After any failure the chunk is read whole, which reports the
 * failure if the task's own stage meets it.
 */
final class PrefilterRun implements AttachedScan {
    private static final Logger LOG = LoggerFactory.getLogger(PrefilterRun.class);
    /** Other scans may share a read of all rows, so reading the selected ones must cost clearly less. */
    private static final double MAXIMUM_COST_SHARE = 0.6;

    private final ScanTask task;
    private final LateMaterialization state;
    private final @Nullable FragmentInstance[] instances;
    private final BitSet rows = new BitSet();
    private volatile boolean failed;
    private @Nullable RoaringBitmap parentRows;
    private long costBytes;

    PrefilterRun(ScanTask task, LateMaterialization state, int threadCount) {
        this.task = task;
        this.state = state;
        instances = new FragmentInstance[threadCount];
    }

    @Override
    public ScanTask getTask() {
        return task;
    }

    @Override
    public FragmentInstance getInstance(int threadIndex) {
        FragmentInstance instance = instances[threadIndex];
        if (instance == null) {
            instance = state.fragment.createInstance((_, batch) -> addRows(batch));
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

    /** Closes the instances and compares the costs. Call it after the last slice, without the scheduler's lock. */
    void finishSlices(int chunk, boolean complete) {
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
                compareCosts(chunk);
            }
        } catch (RuntimeException | Error e) {
            recordFailure(e);
        }
    }

    /** Makes a readable chunk pending for the task's own stage. Requires the scheduler's lock. */
    void scheduleChunk(int chunk, boolean readable) {
        if (readable) {
            state.scheduleChunk(chunk, parentRows, costBytes);
        } else {
            state.continueTrial();
        }
    }

    private void compareCosts(int chunk) {
        RoaringBitmap selected = BitSetUtil.bitmapOf(task.reader.findParentRows(chunk, state.table, rows));
        selected.runOptimize();
        try (ChunkScan selectedScan = task.reader.openRows(chunk, task.allRows.demand, selected);
                ChunkScan fullScan = task.reader.openScan(chunk, List.of(task.allRows.demand))) {
            costBytes = selectedScan.estimateCostBytes();
            parentRows = costBytes <= MAXIMUM_COST_SHARE * fullScan.estimateCostBytes() ? selected : null;
        }
    }

    private synchronized void addRows(Batch batch) {
        long[] rowIds = ((LongColumn) batch.columns().getLast()).values();
        for (int index = 0; index < batch.rowCount(); index++) {
            // The low half of a row ID is the row's index in its chunk.
            rows.set((int) rowIds[index]);
        }
    }
}
