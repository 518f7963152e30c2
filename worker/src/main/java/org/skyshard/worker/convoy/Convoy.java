package org.skyshard.worker.convoy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.executor.SharedScan;

/**
 * An elevator over the union of its tasks' pending chunks. A task attaches at the next chunk and wraps around, so it
 * finishes within one revolution. Guarded by the scheduler's lock.
 */
final class Convoy {
    /** A task is an outlier if it costs this multiple of the median task, and this share of all tasks together. */
    private static final double OUTLIER_COST_RATIO = 12;

    private static final double OUTLIER_COST_SHARE = 0.4;
    private static final long OUTLIER_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(1000);
    /** A new convoy reads nothing more while tasks keep arriving at shorter intervals than this, up to a maximum. */
    private static final long ARRIVAL_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

    private static final long MAXIMUM_GATHERING_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MINIMUM_GATHERED_TASK_COUNT = 3;
    /** A shorter backlog finishes before another worker could attach to it. */
    private static final long MINIMUM_YIELD_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /**
     * Tasks with equal keys share a convoy.
     *
     * @param readsChildren separates the short passes over a partitioned table from those over its much larger children
     * @param tier how often the tasks were split off as outliers
     */
    record Key(String manifestHash, String sliceTable, boolean readsChildren, int tier) {}

    final Key key;
    final List<ScanTask> tasks = new ArrayList<>();
    /** Loaded visits that have slices to start, oldest first. */
    final Queue<ChunkVisit> readyVisits = new ArrayDeque<>();
    /** Element i belongs to scan thread i. */
    final @Nullable SharedScan[] sharedScans;

    boolean gathering;
    int loadingVisitCount;
    int openVisitCount;
    long openByteCount;
    /** Processor time for each rider. The convoy with the least runs next. */
    double virtualNanos;

    private int nextChunk;
    private long finishNanos = System.nanoTime();
    private double nanosPerVisit;
    private final long creationNanos = System.nanoTime();
    private long arrivalNanos;

    Convoy(Key key, int threadCount) {
        this.key = key;
        this.sharedScans = new SharedScan[threadCount];
    }

    void addTask(ScanTask task) {
        tasks.add(task);
        arrivalNanos = System.nanoTime();
    }

    /**
     * Returns how long to wait for more of a burst of tasks; not positive if reading should go on. Every chunk that is
     * read before the last of them attaches has to be read again. A lone scan never waits.
     */
    long getGatheringNanos() {
        return tasks.size() < MINIMUM_GATHERED_TASK_COUNT
                ? 0
                : Math.min(arrivalNanos + ARRIVAL_GAP_NANOS, creationNanos + MAXIMUM_GATHERING_NANOS)
                        - System.nanoTime();
    }

    /** Advances the elevator to the next chunk that a task needs. Requires a task. */
    ChunkVisit beginVisit() {
        long chunk = Long.MAX_VALUE;
        long firstChunk = Long.MAX_VALUE;
        for (ScanTask task : tasks) {
            long next = task.pendingChunks.nextValue(nextChunk);
            chunk = next < 0 ? chunk : Math.min(chunk, next);
            firstChunk = Math.min(firstChunk, task.pendingChunks.first());
        }
        int selected = (int) (chunk == Long.MAX_VALUE ? firstChunk : chunk);
        nextChunk = selected + 1;
        List<OpenPartial> riders = new ArrayList<>();
        for (ScanTask task : tasks) {
            if (task.pendingChunks.contains(selected)) {
                riders.add(task.beginChunk(selected, sharedScans.length));
            }
        }
        ChunkVisit visit = new ChunkVisit(this, selected, riders);
        loadingVisitCount++;
        openVisitCount++;
        openByteCount += visit.byteCount;
        return visit;
    }

    void finishVisit(ChunkVisit visit) {
        openVisitCount--;
        openByteCount -= visit.byteCount;
        long nanos = System.nanoTime();
        nanosPerVisit += (nanos - finishNanos - nanosPerVisit) / 8;
        finishNanos = nanos;
    }

    /** Returns the task that is so expensive that it holds the others back, if there is one. */
    @Nullable
    ScanTask findOutlier() {
        List<ScanTask> measured = tasks.stream()
                .filter(task -> task.visitedRowCount > 0)
                .sorted(Comparator.comparingDouble(ScanTask::getNanosPerRow))
                .toList();
        if (measured.size() < 2) {
            return null;
        }
        ScanTask costliest = measured.getLast();
        double cost = costliest.getNanosPerRow();
        boolean outlier = costliest.executionNanos > OUTLIER_SAMPLE_NANOS
                && cost
                        > OUTLIER_COST_RATIO
                                * measured.get((measured.size() - 1) / 2).getNanosPerRow()
                && cost
                        > OUTLIER_COST_SHARE
                                * measured.stream()
                                        .mapToDouble(ScanTask::getNanosPerRow)
                                        .sum();
        return outlier ? costliest : null;
    }

    /** Returns up to a quarter of the pending chunks: those among the candidates that the elevator would reach last. */
    RoaringBitmap selectYieldedChunks(RoaringBitmap candidates) {
        RoaringBitmap pending =
                RoaringBitmap.or(tasks.stream().map(task -> task.pendingChunks).iterator());
        RoaringBitmap yielded = new RoaringBitmap();
        int pendingCount = pending.getCardinality();
        if (pendingCount * Math.max(nanosPerVisit, (double) (System.nanoTime() - finishNanos))
                < MINIMUM_YIELD_BACKLOG_NANOS) {
            return yielded;
        }
        pending.and(candidates);
        long chunk = nextChunk;
        for (int count = Math.min(Math.ceilDiv(pendingCount, 4), pending.getCardinality()); count > 0; count--) {
            chunk = chunk == 0 ? -1 : pending.previousValue((int) chunk - 1);
            chunk = chunk < 0 ? pending.last() : chunk;
            yielded.add((int) chunk);
        }
        return yielded;
    }
}
