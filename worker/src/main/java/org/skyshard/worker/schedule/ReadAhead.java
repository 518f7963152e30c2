package org.skyshard.worker.schedule;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides whether another chunk read or segment may begin: the disk must be about to need it, and its buffers must fit. */
final class ReadAhead {
    private static final int QUEUED_READS_PER_CHUNK_READ = 2 * ScheduleLimits.READS_PER_CHUNK_READ;

    private final ScheduleLimits limits;
    private final List<ScheduledChunkRead> chunkReads;
    private final SuspendedChunkReads suspended;
    private long bufferBytes;
    private long expensiveBufferBytes;

    /** @param chunkReads a live view of the open chunk reads */
    ReadAhead(ScheduleLimits limits, List<ScheduledChunkRead> chunkReads, SuspendedChunkReads suspended) {
        this.suspended = suspended;
        this.limits = limits;
        this.chunkReads = chunkReads;
    }

    long getBufferBytes() {
        return bufferBytes;
    }

    void setBufferBytes(Segment segment, long byteCount) {
        bufferBytes += byteCount - segment.bufferBytes;
        expensiveBufferBytes += segment.chunkRead.getKey().expensive() ? byteCount - segment.bufferBytes : 0;
        segment.bufferBytes = byteCount;
    }

    /**
     * Returns whether the chunk read's next segment fits. The last eighth of the buffers is for small segments, so that a narrow
     * scan need not wait for a wide one. Expensive slices hold buffers for long, and get a quarter. Each set of scan
     * threads, and each user of expensive scans, may always have one segment beside those of suspended chunk reads.
     */
    boolean hasBuffers(ScheduledChunkRead chunkRead) {
        long segmentBytes = chunkRead.segmentBytes[chunkRead.startedSegmentCount];
        long reservedBytes = limits.bufferBytes() / 8;
        boolean fits =
                bufferBytes + segmentBytes <= limits.bufferBytes() - (segmentBytes > reservedBytes ? reservedBytes : 0);
        return chunkRead.getKey().expensive()
                ? !holdsExpensiveSegment(chunkRead.getKey().user())
                        || fits && expensiveBufferBytes + segmentBytes <= 2 * reservedBytes
                : fits || bufferBytes - expensiveBufferBytes == suspended.sumBufferBytes(key -> !key.expensive());
    }

    private boolean holdsExpensiveSegment(String user) {
        return expensiveBufferBytes > 0
                && chunkReads.stream()
                        .anyMatch(chunkRead -> chunkRead.getKey().expensive()
                                && chunkRead.getKey().user().equals(user)
                                && chunkRead.startedSegmentCount > chunkRead.releasedSegmentCount);
    }

    /**
     * Returns true if few reads precede new ones of this priority. A longer queue would delay newly attached requests, since a
     * chunk read's attached scans are fixed when it opens. Reads that more urgent chunk reads have yet to plan do not count: the disk would
     * be idle until they are. Nor do reads of the other size, since {@link ReadOrder} runs both together.
     *
     * @param planned the chunk read whose next segment has the reads, or null for the convoy's next chunk read
     */
    boolean needsReads(Convoy convoy, @Nullable ScheduledChunkRead planned, double priority) {
        if (planned != null && planned.queuedReadCount >= QUEUED_READS_PER_CHUNK_READ) {
            return false;
        }
        boolean smallReads = planned == null ? convoy.smallReads : planned.smallReads;
        long readCount = 0;
        for (ScheduledChunkRead chunkRead : chunkReads) {
            if (!Priorities.preempts(priority, chunkRead.priority) && chunkRead.smallReads == smallReads) {
                long unplannedCount = Priorities.preempts(chunkRead.priority, priority)
                        ? 0
                        : estimateUnplannedReads(chunkRead, planned == null);
                readCount += Math.min(QUEUED_READS_PER_CHUNK_READ, chunkRead.queuedReadCount + unplannedCount);
            }
        }
        return readCount < 2L * limits.getReadCount();
    }

    private long estimateUnplannedReads(ScheduledChunkRead chunkRead, boolean includesLaterSegments) {
        if (chunkRead.convoy.isCached()
                || !chunkRead.convoy.needsSegments()
                || chunkRead.canPlanSegment() && chunkRead.getKey().expensive() && !hasBuffers(chunkRead)) {
            return 0;
        }
        return (chunkRead.planning ? chunkRead.estimatedReadsPerSegment : 0)
                + (includesLaterSegments ? chunkRead.estimateLaterReadCount() : 0);
    }
}
