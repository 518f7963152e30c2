package org.skyshard.worker.schedule;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides whether another chunk read or segment may begin: the disk must be about to need it, and its buffers must fit. */
final class ReadAhead {
    private static final int QUEUED_READS_PER_CHUNK_READ = 2 * ScheduleLimits.READS_PER_CHUNK_READ;

    private final ScheduleLimits limits;
    private final List<ScheduledChunkRead> chunkReads;
    private final SuspendedChunkReads suspended;
    private final DiskQueue queue;
    private long bufferBytes;
    private long usedReserveBytes;
    private long expensiveBufferBytes;

    /** @param chunkReads a live view of the open chunk reads */
    ReadAhead(
            ScheduleLimits limits,
            List<ScheduledChunkRead> chunkReads,
            SuspendedChunkReads suspended,
            DiskQueue queue) {
        this.queue = queue;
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
        usedReserveBytes += segment.usesReserve ? byteCount - segment.bufferBytes : 0;
        segment.bufferBytes = byteCount;
    }

    /**
     * Returns whether the chunk read's next segment fits. The last eighth of the buffers is for small segments, so that a narrow
     * scan need not wait for a wide one. Expensive slices hold buffers for long, and get a quarter. Each set of scan
     * threads, and each user of expensive scans, may always have one segment beside those of suspended chunk reads.
     */
    boolean hasBuffers(ScheduledChunkRead chunkRead) {
        long segmentBytes = chunkRead.getNextSegmentBytes();
        long reservedBytes = getReserveBytes();
        boolean fits =
                bufferBytes + segmentBytes <= limits.bufferBytes() - (segmentBytes > reservedBytes ? reservedBytes : 0);
        return chunkRead.getKey().expensive()
                ? !holdsExpensiveSegment(chunkRead.getKey().user())
                        || fits && expensiveBufferBytes + segmentBytes <= 2 * reservedBytes
                : fits || bufferBytes - expensiveBufferBytes == suspended.sumBufferBytes(key -> !key.expensive());
    }

    /** Returns whether the chunk read's next segment fits the reserve, and that of {@code waiting} will fit beside a full reserve. */
    boolean mayOvertake(ScheduledChunkRead chunkRead, ScheduledChunkRead waiting) {
        return usedReserveBytes + chunkRead.getNextSegmentBytes() <= getReserveBytes()
                && waiting.getNextSegmentBytes() + 2 * getReserveBytes() <= limits.bufferBytes();
    }

    private long getReserveBytes() {
        return limits.bufferBytes() / 8;
    }

    private boolean holdsExpensiveSegment(String user) {
        return expensiveBufferBytes > 0
                && chunkReads.stream()
                        .anyMatch(chunkRead -> chunkRead.getKey().expensive()
                                && chunkRead.getKey().user().equals(user)
                                && chunkRead.startedSegmentCount > chunkRead.releasedSegmentCount);
    }

    /**
     * Returns true if the convoy has few queued reads. A longer queue would delay newly attached requests, since a chunk read's attached
     * scans are fixed when it opens. Other convoys' reads do not count, so that each always has reads for its share of the disk.
     * Unshared convoys can be hundreds, so one of those also counts the reads of the others that precede it.
     *
     * @param planned the chunk read whose next segment has the reads, or null for the convoy's next chunk read
     */
    boolean needsReads(Convoy convoy, @Nullable ScheduledChunkRead planned) {
        if (planned != null && planned.queuedReadCount >= QUEUED_READS_PER_CHUNK_READ) {
            return false;
        }
        long readCount = 0;
        for (ScheduledChunkRead chunkRead : chunkReads) {
            if (chunkRead.convoy.equals(convoy)
                    || convoy.key.isUnshared()
                            && chunkRead.getKey().isUnshared()
                            && queue.getLeadBytes(chunkRead.convoy) <= queue.getLeadBytes(convoy)) {
                readCount += Math.min(
                        QUEUED_READS_PER_CHUNK_READ,
                        chunkRead.queuedReadCount + estimateUnplannedReads(chunkRead, planned == null));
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
