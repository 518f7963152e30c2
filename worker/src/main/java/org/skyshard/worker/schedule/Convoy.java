package org.skyshard.worker.schedule;

import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The requests that may share chunk reads, with the measured speed of those chunk reads. */
final class Convoy {
    /** A new convoy reads nothing more while requests keep arriving at shorter intervals than this, up to a maximum. */
    private static final long ARRIVAL_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

    private static final long MAXIMUM_GATHERING_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MINIMUM_GATHERED_REQUEST_COUNT = 3;
    /** The tasks of one transfer arrive from all coordinators within this time. */
    private static final long TRANSFER_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    private static final int AVERAGED_CHUNK_READ_COUNT = 8;
    /** Chunks differ in size, so only a chunk read that takes this multiple of the average raises the estimate before it ends. */
    private static final double OVERDUE_CHUNK_READ_RATIO = 2;

    /** After a segment that needed the disk, this many must need none before the convoy counts as cached again. */
    private static final int CACHED_SEGMENT_COUNT = 8;

    /** An outlier has this fraction of another scan's weight. */
    private static final double OUTLIER_WEIGHT = 0.25;

    final ConvoyKey key;
    /** The requests with pending chunks. */
    final List<ScanRequest> requests = new ArrayList<>();
    /** Loaded segments that have slices to start, oldest first. */
    final List<Segment> readySegments = new ArrayList<>();
    /** The chunk reads whose Close step has not finished. */
    final List<ScheduledChunkRead> openChunkReads = new ArrayList<>();
    /** See {@link DiskQueue}. */
    final double[] diskFinishTags = new double[2];

    /** Whether the last planned reads were small, in the sense of {@link DiskQueue}. */
    boolean smallReads = true;
    /** Processor time divided by the weight. The convoy with the least runs next. */
    double virtualNanos;
    /** The disk's time for the pending chunks of the last chunk read's scans, as of its start. */
    double passDiskNanos;
    /** Whether the requests or their chunks have changed since the last search for narrow ones. */
    boolean changed;

    private final int threadCount;
    private final OutlierDetector outliers;
    private final long creationNanos;
    private int requiredCachedSegmentCount = 1;
    private long arrivalNanos;
    private long finishNanos;
    private int finishedChunkReadCount;
    private double nanosPerChunkRead;

    Convoy(ConvoyKey key, int threadCount, long nanos) {
        this.key = key;
        this.threadCount = threadCount;
        creationNanos = nanos;
        finishNanos = nanos;
        outliers = new OutlierDetector(threadCount, nanos);
    }

    void addRequest(ScanRequest request, long nanos) {
        requests.add(request);
        request.arrivalNanos = nanos;
        changed = true;
        arrivalNanos = nanos;
        if (getGatheringNanos(nanos) > 0) {
            // The wait is no part of a chunk read's duration.
            finishNanos = nanos + getGatheringNanos(nanos);
        }
    }

    /**
     * Returns how long to wait for more of a burst of requests; not positive if reading should go on. Every chunk that is
     * read before the last of them attaches has to be read again. A lone scan never waits, and neither does a
     * pass over a cached parent table, which takes less time than the burst.
     */
    long getGatheringNanos(long nanos) {
        return requests.size() < MINIMUM_GATHERED_REQUEST_COUNT || !key.readsChildren() && isCached()
                ? 0
                : Math.min(arrivalNanos + ARRIVAL_GAP_NANOS, creationNanos + MAXIMUM_GATHERING_NANOS) - nanos;
    }

    boolean canBeginChunkRead(long nanos) {
        return !requests.isEmpty() && getGatheringNanos(nanos) <= 0;
    }

    /** Returns false if the scan threads have enough of this convoy's slices to choose from. */
    boolean needsSegments() {
        int queuedSliceCount = 0;
        for (Segment segment : readySegments) {
            queuedSliceCount += segment.sliceCount - segment.startedSliceCount;
        }
        return readySegments.size() < 3 || queuedSliceCount < 4 * threadCount;
    }

    /**
     * Begins a chunk of the oldest scan, for all requests that need it. Full scans thus form a circular pass, in which a transferred
     * chunk goes first, once the requests of all its scans have had the time to arrive.
     */
    ScheduledChunkRead beginChunkRead(DiskModel disk, long nanos) {
        // Waiting longer would cost more than a repeated read.
        double delayNanos = Math.min((double) TRANSFER_NANOS, nanosPerChunkRead);
        int chunk = Collections.min(
                        requests,
                        Comparator.comparing((ScanRequest request) -> nanos - request.arrivalNanos < delayNanos)
                                .thenComparingLong(request -> request.startNanos - nanos))
                .findNextChunk();
        List<ScanRequest> attachedScans = new ArrayList<>();
        int passChunkCount = 0;
        for (ScanRequest request : requests) {
            if (request.pendingChunks.checkedRemove(chunk)) {
                attachedScans.add(request);
                passChunkCount = Math.max(passChunkCount, 1 + request.getPendingChunkCount());
            }
        }
        requests.removeIf(request -> !request.hasPendingChunks());
        changed = true;
        openChunkReads.add(new ScheduledChunkRead(this, chunk, attachedScans, new ColumnUnion(disk, attachedScans)));
        passDiskNanos = passChunkCount * openChunkReads.getLast().diskNanos;
        return openChunkReads.getLast();
    }

    void recordSegment(boolean needsDisk) {
        requiredCachedSegmentCount = needsDisk ? CACHED_SEGMENT_COUNT : Math.max(0, requiredCachedSegmentCount - 1);
    }

    void finishChunkRead(ScheduledChunkRead chunkRead, long nanos) {
        openChunkReads.remove(chunkRead);
        finishedChunkReadCount = Math.min(finishedChunkReadCount + 1, AVERAGED_CHUNK_READ_COUNT);
        nanosPerChunkRead += (Math.max(0, nanos - finishNanos) - nanosPerChunkRead) / finishedChunkReadCount;
        finishNanos = Math.max(finishNanos, nanos);
    }

    @Nullable
    ScanRequest findOutlier(long nanos) {
        int index = outliers.findOutlier(Lists.transform(requests, request -> request.cost), isCached(), nanos);
        return index < 0 ? null : requests.get(index);
    }

    /** Returns true if recent segments needed no read. Scan threads then prepare them, which saves two handoffs. */
    boolean isCached() {
        return requiredCachedSegmentCount == 0;
    }

    /** Returns about how many scans have unfinished chunks; positive. */
    int countScans() {
        return Math.max(
                Math.max(1, requests.size()),
                openChunkReads.isEmpty()
                        ? 0
                        : openChunkReads.getLast().attachedScans.size());
    }

    /** A convoy's share of the processors grows more slowly than its scans, so that hundreds of long ones do not hold a short one. */
    double computeProcessorWeight() {
        return Math.sqrt(countScans()) * (key.tier() > 0 ? OUTLIER_WEIGHT : 1);
    }

    /** Returns the interval between the ends of the next chunk reads. */
    double estimateNanosPerChunkRead(long nanos) {
        double diskNanos = openChunkReads.isEmpty() || isCached() ? 0 : openChunkReads.getLast().diskNanos;
        return Doubles.max(nanosPerChunkRead, (nanos - finishNanos) / OVERDUE_CHUNK_READ_RATIO, diskNanos);
    }

    /** Returns the time that the disk needs for the open chunk reads, taking them to be half finished. */
    double estimateOpenDiskNanos() {
        double nanos = 0;
        for (ScheduledChunkRead chunkRead : openChunkReads) {
            nanos += chunkRead.diskNanos / 2;
        }
        return nanos;
    }
}
