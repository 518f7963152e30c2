package org.skyshard.worker.convoy;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.exchange.Backlogs;
import org.skyshard.executor.SharedScan;

/**
 * An elevator over the union of its tasks' pending chunks. A task attaches at the next chunk and wraps around, so it
 * finishes within one revolution. Guarded by the scheduler's lock.
 */
final class Convoy {

    /** A new convoy reads nothing more while tasks keep arriving at shorter intervals than this, up to a maximum. */
    private static final long ARRIVAL_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

    private static final long MAXIMUM_GATHERING_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MINIMUM_GATHERED_TASK_COUNT = 3;
    private static final int AVERAGED_VISIT_COUNT = 16;
    /** Chunks differ in size, so only a visit that takes this multiple of the average raises the backlog before it ends. */
    private static final double OVERDUE_VISIT_RATIO = 4;

    /** A shorter load does not wait for a disk, and costs little more than its handoff to a loader thread. */
    private static final long CACHED_LOAD_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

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
    int openVisitCount;
    /** Processor time for each rider. The convoy with the least runs next. */
    double virtualNanos;

    private final ConvoySettings settings;
    private final OutlierDetector outliers;
    private int loadingVisitCount;
    private long openByteCount;
    private double nanosPerLoad = CACHED_LOAD_NANOS;
    private int nextChunk;
    private long finishNanos = System.nanoTime();
    private double nanosPerVisit;
    private int finishedVisitCount;
    private final long creationNanos = System.nanoTime();
    private long arrivalNanos;

    Convoy(Key key, ConvoySettings settings) {
        this.settings = settings;
        this.key = key;
        this.outliers = new OutlierDetector(settings.threadCount(), creationNanos);
        this.sharedScans = new SharedScan[settings.threadCount()];
    }

    void addTask(ScanTask task) {
        tasks.add(task);
        arrivalNanos = System.nanoTime();
    }

    /**
     * Returns how long to wait for more of a burst of tasks; not positive if reading should go on. Every chunk that is
     * read before the last of them attaches has to be read again. A lone scan never waits, and neither does a
     * pass over a cached parent table, which takes less time than the burst.
     */
    long getGatheringNanos() {
        return tasks.size() < MINIMUM_GATHERED_TASK_COUNT || !key.readsChildren() && isCached()
                ? 0
                : Math.min(arrivalNanos + ARRIVAL_GAP_NANOS, creationNanos + MAXIMUM_GATHERING_NANOS)
                        - System.nanoTime();
    }

    /** Returns whether a slice is ready, or a scan thread may begin a visit and load its chunk. */
    boolean hasScanThreadWork() {
        return !readyVisits.isEmpty() || isCached() && canBeginVisit() && getGatheringNanos() <= 0;
    }

    /**
     * Returns whether a loader thread should load another chunk. A deeper queue would delay newly attached tasks, since a
     * visit's riders are fixed when its read begins.
     */
    boolean needsReadAhead() {
        if (isCached() || !canBeginVisit()) {
            return false;
        }
        int queuedSliceCount = 0;
        for (ChunkVisit visit : readyVisits) {
            queuedSliceCount += Objects.requireNonNull(visit.loaded).slices().size() - visit.startedSliceCount;
        }
        return loadingVisitCount + readyVisits.size() < 2
                || loadingVisitCount + queuedSliceCount < 2 * settings.threadCount()
                        && loadingVisitCount < settings.threadCount();
    }

    private boolean canBeginVisit() {
        return !tasks.isEmpty() && (openVisitCount < 2 || openByteCount < settings.readAheadBytes());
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

    /** The wait is no part of a visit's duration. */
    void finishGathering() {
        gathering = false;
        finishNanos = System.nanoTime();
    }

    void finishLoad(long nanos) {
        loadingVisitCount--;
        nanosPerLoad += (nanos - nanosPerLoad) / 8;
    }

    void finishVisit(ChunkVisit visit) {
        openVisitCount--;
        openByteCount -= visit.byteCount;
        long nanos = System.nanoTime();
        finishedVisitCount = Math.min(finishedVisitCount + 1, AVERAGED_VISIT_COUNT);
        nanosPerVisit += (nanos - finishNanos - nanosPerVisit) / finishedVisitCount;
        finishNanos = nanos;
    }

    @Nullable
    ScanTask findOutlier() {
        int index = outliers.findOutlier(Lists.transform(tasks, task -> task.cost), isCached(), finishNanos);
        return index < 0 ? null : tasks.get(index);
    }

    private boolean isCached() {
        return nanosPerLoad < CACHED_LOAD_NANOS;
    }

    /** Returns the time that the pending chunks take at the recent rate. */
    long estimateBacklogNanos() {
        int pendingCount = tasks.stream()
                .mapToInt(task -> task.pendingChunks.getCardinality())
                .max()
                .orElse(0);
        return Math.round(
                pendingCount * Math.max(nanosPerVisit, (System.nanoTime() - finishNanos) / OVERDUE_VISIT_RATIO));
    }

    /**
     * Returns the pending candidates to give to a worker with the given backlog: a quarter of the pending chunks if it is
     * idle, and fewer the closer the backlogs are. Chunks with the most riders go first, and then those that the elevator would reach last.
     */
    RoaringBitmap selectYieldedChunks(RoaringBitmap candidates, long successorBacklogNanos) {
        long backlogNanos = estimateBacklogNanos();
        RoaringBitmap yielded = new RoaringBitmap();
        if (Backlogs.justifiesTransfer(backlogNanos, successorBacklogNanos, tasks.size())) {
            RoaringBitmap pending = RoaringBitmap.or(
                    tasks.stream().map(task -> task.pendingChunks).iterator());
            double excessShare = 1 - (double) successorBacklogNanos / backlogNanos;
            RoaringBitmap.and(pending, candidates).stream()
                    .mapToObj(chunk ->
                            new YieldCandidate(chunk, countRiders(chunk), Integer.toUnsignedLong(chunk - nextChunk)))
                    .collect(Comparators.greatest(
                            (int) Math.ceil(pending.getCardinality() * excessShare * excessShare / 4),
                            Comparator.comparingLong(YieldCandidate::riderCount)
                                    .thenComparingLong(YieldCandidate::distance)))
                    .forEach(candidate -> yielded.add(candidate.chunk()));
        }
        return yielded;
    }

    private long countRiders(int chunk) {
        return tasks.stream().filter(task -> task.pendingChunks.contains(chunk)).count();
    }

    private record YieldCandidate(int chunk, long riderCount, long distance) {}
}
