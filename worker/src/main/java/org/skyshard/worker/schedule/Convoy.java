package org.skyshard.worker.schedule;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.exchange.Backlogs;
import org.skyshard.storage.scan.ColumnCost;

/** The requests that may share chunk reads, with the measured speed of those chunk reads. */
final class Convoy {
    /** A new convoy reads nothing more while requests keep arriving at shorter intervals than this, up to a maximum. */
    private static final long ARRIVAL_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

    private static final long MAXIMUM_GATHERING_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MINIMUM_GATHERED_REQUEST_COUNT = 3;
    private static final int MAXIMUM_REGIONAL_REQUEST_COUNT = 8;
    private static final int AVERAGED_CHUNK_READ_COUNT = 16;
    /** Chunks differ in size, so only a chunk read that takes this multiple of the average raises the backlog before it ends. */
    private static final double OVERDUE_CHUNK_READ_RATIO = 4;

    /** After a segment that needed the disk, this many must need none before the convoy counts as cached again. */
    private static final int CACHED_SEGMENT_COUNT = 8;

    /** Groups have a token bucket of this share of a pass's disk time, which complete chunk reads refill. */
    static final double GROUP_BUDGET_SHARE = 0.15;

    private static final double GROUP_REFILL_SHARE = 0.1;

    /** A request counts as bypassed once the convoy has read this share of a pass without it. */
    private static final double BYPASSED_PASS_SHARE = 0.25;

    final ConvoyKey key;
    /** The requests with pending chunks, oldest first. */
    final List<ScanRequest> requests = new ArrayList<>();
    /** Loaded segments that have slices to start, oldest first. */
    final List<Segment> readySegments = new ArrayList<>();

    int openChunkReadCount;
    /** Whether the last planned reads were small, in the sense of {@link ReadOrder}. */
    boolean smallReads = true;
    /** Processor time for each attached scan. The convoy with the least runs next. */
    double virtualNanos;
    /** The policy's choice, until the pending chunks or the weights change. */
    ConvoyPolicy.@Nullable Proposal proposal;

    double proposalPriority;

    private final int threadCount;
    private final OutlierDetector outliers;
    private final long creationNanos;
    private int requiredCachedSegmentCount = 1;
    private int nextChunk;
    private boolean servedBypassedRequest;
    private double groupNanos;
    private long arrivalNanos;
    private long finishNanos;
    private int finishedChunkReadCount;
    private double nanosPerChunkRead;
    private double executionNanosPerChunkRead;
    private double attachedScansPerChunkRead = 1;

    Convoy(ConvoyKey key, int threadCount, long nanos) {
        this.key = key;
        this.threadCount = threadCount;
        creationNanos = nanos;
        finishNanos = nanos;
        outliers = new OutlierDetector(threadCount, nanos);
    }

    void addRequest(ScanRequest request, long nanos) {
        requests.add(request);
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

    /** Returns the request's first pending chunk after that of the last complete chunk read. */
    int findNextChunk(ScanRequest request) {
        return request.findNextChunk(nextChunk);
    }

    /**
     * Returns the request that chooses the next chunk whatever the weights are, if any. After a placement change, older requests need
     * chunks that newer ones do not. They get every second complete chunk read.
     */
    Optional<ScanRequest> findBypassedRequest() {
        double limit = BYPASSED_PASS_SHARE * getPassChunkCount();
        return servedBypassedRequest
                ? Optional.empty()
                : requests.stream()
                        .filter(request -> request.unneededChunkReadCount > limit)
                        .findFirst();
    }

    /** Returns whether recent groups took less than their share of a pass whose chunk reads take {@code chunkReadNanos} on the disk. */
    boolean hasGroupBudget(double chunkReadNanos) {

        double budgetNanos = GROUP_BUDGET_SHARE * getPassChunkCount() * chunkReadNanos;
        // Urgent groups exceed the budget, but must not use up that of later passes.
        groupNanos = Math.min(groupNanos, 2 * budgetNanos);
        return groupNanos < budgetNanos;
    }

    /** Returns the requests for a small part of the pass; none if they are many, as after a transfer of chunks. */
    List<ScanRequest> listRegionalRequests() {
        int maximumChunkCount = getPassChunkCount() / 4;
        List<ScanRequest> regional = requests.stream()
                .filter(request -> request.totalChunkCount <= maximumChunkCount)
                .toList();
        return regional.size() > MAXIMUM_REGIONAL_REQUEST_COUNT ? List.of() : regional;
    }

    void beginChunkRead(ScheduledChunkRead chunkRead) {
        if (chunkRead.proposal.group().isEmpty()) {
            servedBypassedRequest = findBypassedRequest().isPresent();
            nextChunk = servedBypassedRequest ? nextChunk : chunkRead.chunk + 1;
            requests.forEach(request ->
                    request.unneededChunkReadCount += request.pendingChunks.contains(chunkRead.chunk) ? 0 : 1);
            chunkRead.attachedScans.forEach(attachedScan -> attachedScan.completeChunkReadCount++);
            groupNanos = Math.max(0, groupNanos - GROUP_REFILL_SHARE * chunkRead.proposal.diskNanos());
        } else {
            groupNanos += chunkRead.proposal.diskNanos();
        }
        openChunkReadCount++;
        proposal = null;
        chunkRead.attachedScans.forEach(attachedScan -> attachedScan.pendingChunks.remove(chunkRead.chunk));
        requests.removeIf(request -> !request.hasPendingChunks());
    }

    void recordSegment(boolean needsDisk) {
        requiredCachedSegmentCount = needsDisk ? CACHED_SEGMENT_COUNT : Math.max(0, requiredCachedSegmentCount - 1);
    }

    void finishChunkRead(ScheduledChunkRead chunkRead, long nanos) {
        openChunkReadCount--;
        finishedChunkReadCount = Math.min(finishedChunkReadCount + 1, AVERAGED_CHUNK_READ_COUNT);
        nanosPerChunkRead += (Math.max(0, nanos - finishNanos) - nanosPerChunkRead) / finishedChunkReadCount;
        executionNanosPerChunkRead += (chunkRead.executionNanos - executionNanosPerChunkRead) / finishedChunkReadCount;
        attachedScansPerChunkRead +=
                (chunkRead.attachedScans.size() - attachedScansPerChunkRead) / finishedChunkReadCount;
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

    /** Returns the time that all scan threads together take to execute one chunk for this many attached scans; positive. */
    double estimateProcessorNanos(long attachedScanCount) {
        return 1 + attachedScanCount * executionNanosPerChunkRead / attachedScansPerChunkRead / threadCount;
    }

    /** Returns the time that the pending chunks take on the scan threads. */
    double estimateProcessorBacklogNanos(long nanos) {
        var counts = requests.stream()
                .mapToInt(request -> request.pendingChunks.getCardinality())
                .summaryStatistics();
        if (counts.getCount() == 0) {
            return 0;
        }
        return isCached()
                ? counts.getMax() * Math.max(nanosPerChunkRead, (nanos - finishNanos) / OVERDUE_CHUNK_READ_RATIO)
                : estimateProcessorNanos(counts.getSum());
    }

    /** Returns the time that the disk takes to read each column once for the request with the most pending chunks. */
    double estimateDiskBacklogNanos(DiskModel disk) {
        if (isCached()) {
            return 0;
        }
        Map<ColumnCost, Integer> chunkCounts = new LinkedHashMap<>();
        for (ScanRequest request : requests) {
            Integer count = request.pendingChunks.getCardinality();
            request.columns.forEach(column -> chunkCounts.merge(column, count, Math::max));
        }
        return chunkCounts.entrySet().stream()
                .mapToDouble(entry -> entry.getValue() * disk.estimateNanos(entry.getKey()))
                .sum();
    }

    /**
     * Returns the pending candidates to give to a worker with the given backlog: a quarter of the pending chunks if it is
     * idle, and fewer the closer the backlogs are. Chunks with the most attached scans go first, and then those that would be visited last.
     */
    RoaringBitmap selectYieldedChunks(RoaringBitmap candidates, long backlogNanos, long successorBacklogNanos) {
        RoaringBitmap yielded = new RoaringBitmap();
        if (Backlogs.justifiesTransfer(backlogNanos, successorBacklogNanos, requests.size())) {
            RoaringBitmap pending = RoaringBitmap.or(
                    requests.stream().map(request -> request.pendingChunks).iterator());
            double excessShare = 1 - (double) successorBacklogNanos / backlogNanos;
            RoaringBitmap.and(pending, candidates).stream()
                    .mapToObj(chunk -> new YieldCandidate(
                            chunk, countAttachedScans(chunk), Integer.toUnsignedLong(chunk - nextChunk)))
                    .collect(Comparators.greatest(
                            (int) Math.ceil(pending.getCardinality() * excessShare * excessShare / 4),
                            Comparator.comparingLong(YieldCandidate::attachedScanCount)
                                    .thenComparingLong(YieldCandidate::distance)))
                    .forEach(candidate -> yielded.add(candidate.chunk()));
        }
        return yielded;
    }

    private int getPassChunkCount() {
        return requests.stream()
                .mapToInt(request -> request.totalChunkCount)
                .max()
                .orElse(0);
    }

    private long countAttachedScans(int chunk) {
        return requests.stream()
                .filter(request -> request.pendingChunks.contains(chunk))
                .count();
    }

    private record YieldCandidate(int chunk, long attachedScanCount, long distance) {}
}
