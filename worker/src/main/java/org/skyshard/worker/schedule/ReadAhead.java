package org.skyshard.worker.schedule;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides whether another visit or segment may begin: the disk must be about to need it, and its buffers must fit. */
final class ReadAhead {
    private static final int QUEUED_READS_PER_VISIT = 2 * ScheduleLimits.READS_PER_VISIT;

    private final ScheduleLimits limits;
    private final List<Visit> visits;
    private long bufferBytes;
    private long expensiveBufferBytes;

    /** @param visits a live view of the open visits */
    ReadAhead(ScheduleLimits limits, List<Visit> visits) {
        this.limits = limits;
        this.visits = visits;
    }

    long getBufferBytes() {
        return bufferBytes;
    }

    void setBufferBytes(Segment segment, long byteCount) {
        bufferBytes += byteCount - segment.bufferBytes;
        expensiveBufferBytes += segment.visit.getKey().expensive() ? byteCount - segment.bufferBytes : 0;
        segment.bufferBytes = byteCount;
    }

    /**
     * Returns whether the visit's next segment fits. The last eighth of the buffers is for small segments, so that a narrow
     * scan need not wait for a wide one. Expensive slices hold buffers for long, and get a quarter. Each set of scan
     * threads, and each user of expensive scans, may always have one segment.
     */
    boolean hasBuffers(Visit visit) {
        long segmentBytes = visit.segmentBytes[visit.startedSegmentCount];
        long reservedBytes = limits.bufferBytes() / 8;
        boolean fits =
                bufferBytes + segmentBytes <= limits.bufferBytes() - (segmentBytes > reservedBytes ? reservedBytes : 0);
        return visit.getKey().expensive()
                ? !holdsExpensiveSegment(visit.getKey().user())
                        || fits && expensiveBufferBytes + segmentBytes <= 2 * reservedBytes
                : bufferBytes == expensiveBufferBytes || fits;
    }

    private boolean holdsExpensiveSegment(String user) {
        return expensiveBufferBytes > 0
                && visits.stream()
                        .anyMatch(visit -> visit.getKey().expensive()
                                && visit.getKey().user().equals(user)
                                && visit.startedSegmentCount > visit.releasedSegmentCount);
    }

    /**
     * Returns true if few reads precede new ones of this priority. A longer queue would delay newly attached requests, since a
     * visit's riders are fixed when it opens. Reads that more urgent visits have yet to plan do not count: the disk would
     * be idle until they are. Nor do reads of the other size, since {@link ReadOrder} runs both together.
     *
     * @param planned the visit whose next segment has the reads, or null for the convoy's next visit
     */
    boolean needsReads(Convoy convoy, @Nullable Visit planned, double priority) {
        if (planned != null && planned.queuedReadCount >= QUEUED_READS_PER_VISIT) {
            return false;
        }
        boolean smallReads = planned == null ? convoy.smallReads : planned.smallReads;
        long readCount = 0;
        for (Visit visit : visits) {
            if (!Priorities.preempts(priority, visit.priority) && visit.smallReads == smallReads) {
                long unplannedCount = Priorities.preempts(visit.priority, priority)
                        ? 0
                        : estimateUnplannedReads(visit, planned == null);
                readCount += Math.min(QUEUED_READS_PER_VISIT, visit.queuedReadCount + unplannedCount);
            }
        }
        return readCount < 2L * limits.getReadCount();
    }

    private long estimateUnplannedReads(Visit visit, boolean includesLaterSegments) {
        if (visit.convoy.isCached()
                || !visit.convoy.needsSegments()
                || visit.canPlanSegment() && visit.getKey().expensive() && !hasBuffers(visit)) {
            return 0;
        }
        return (visit.planning ? visit.estimatedReadsPerSegment : 0)
                + (includesLaterSegments ? visit.estimateLaterReadCount() : 0);
    }
}
