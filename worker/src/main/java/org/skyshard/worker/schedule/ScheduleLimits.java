package org.skyshard.worker.schedule;

import org.skyshard.storage.scan.ScanSizes;

/**
 * The resources that a {@link ScanSchedule} divides.
 *
 * @param threadCount the scan threads, in each of the two sets
 * @param bufferBytes the read buffers of all segments
 */
public record ScheduleLimits(int threadCount, int diskCount, long bufferBytes) {
    /** A chunk read reads mostly one file, and so from one disk. */
    static final int READS_PER_CHUNK_READ = 8;

    public ScanSizes getScanSizes() {
        return new ScanSizes(bufferBytes / diskCount, Math.ceilDiv(threadCount, diskCount));
    }

    /** Returns the reads that may run at once. As many Open and Plan steps may run beside them. */
    public int getReadCount() {
        return READS_PER_CHUNK_READ * getParallelChunkReadCount();
    }

    /** Chunk reads are chosen regardless of their disks, so some share one. */
    int getParallelChunkReadCount() {
        return 2 * diskCount - 1;
    }
}
