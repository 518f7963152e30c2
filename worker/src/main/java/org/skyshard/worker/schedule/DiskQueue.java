package org.skyshard.worker.schedule;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.io.IoScheduler;

/**
 * Chooses the chunk read whose read starts next, by start-time fair queueing among the convoys. A disk limits operations and bytes
 * separately, so small and large reads form two queues, which alternate so that both limits can be reached together.
 */
final class DiskQueue {
    /** The size at which both limits are reached, at 125 MiB and 3,000 operations per second. */
    static final long BALANCED_READ_BYTES = 43 << 10;

    /** Running reads cannot be reordered, so large ones are limited to this time, and to a number that keeps a disk busy. */
    private static final double RUNNING_NANOS = 25e6;

    private static final int MINIMUM_RUNNING_READ_COUNT = 3;

    private final ScheduleLimits limits;
    private final DiskModel disk;
    private final Convoys convoys;

    /** The start tag of the last large read, and of the last small one. */
    private final double[] virtualBytes = new double[2];

    private long largeReadCredit;

    DiskQueue(ScheduleLimits limits, DiskModel disk, Convoys convoys) {
        this.limits = limits;
        this.disk = disk;
        this.convoys = convoys;
    }

    /** Returns by how many weighted bytes the convoy is ahead of its share; 0 if it is next. */
    double getLeadBytes(Convoy convoy) {
        return getLeadBytes(convoy, convoy.smallReads);
    }

    /**
     * Returns null if no read should start, and otherwise charges one read of the result to its convoy.
     *
     * @param chunkReads oldest first
     */
    @Nullable
    ScheduledChunkRead pollChunkRead(List<ScheduledChunkRead> chunkReads) {
        ScheduledChunkRead small = findNext(chunkReads, true);
        ScheduledChunkRead large = findNext(chunkReads, false);
        ScheduledChunkRead selected =
                large == null || small != null && largeReadCredit < large.bytesPerRead ? small : large;
        if (selected == null) {
            return null;
        }
        largeReadCredit = selected.smallReads
                ? Math.min(largeReadCredit + BALANCED_READ_BYTES, 2L * IoScheduler.MAXIMUM_REQUEST_BYTES)
                : Math.max(0, largeReadCredit - selected.bytesPerRead);
        int queueIndex = selected.smallReads ? 1 : 0;
        Convoy convoy = selected.convoy;
        virtualBytes[queueIndex] += getLeadBytes(convoy, selected.smallReads);
        convoy.diskFinishTags[queueIndex] = virtualBytes[queueIndex]
                + (selected.bytesPerRead + DiskModel.READ_OVERHEAD_BYTES) / convoys.computeDiskWeight(convoy);
        return selected;
    }

    private @Nullable ScheduledChunkRead findNext(List<ScheduledChunkRead> chunkReads, boolean smallReads) {
        ScheduledChunkRead next = null;
        int runningReadCount = 0;
        for (ScheduledChunkRead chunkRead : chunkReads) {
            if (chunkRead.smallReads == smallReads) {
                runningReadCount += chunkRead.runningReadCount;
                if (chunkRead.queuedReadCount > 0
                        && chunkRead.runningReadCount < computeDepth(chunkRead)
                        && (next == null
                                || getLeadBytes(chunkRead.convoy, smallReads)
                                        < getLeadBytes(next.convoy, smallReads))) {
                    next = chunkRead;
                }
            }
        }
        return next != null && runningReadCount < computeDepth(next) * limits.getParallelChunkReadCount() ? next : null;
    }

    private int computeDepth(ScheduledChunkRead chunkRead) {
        return chunkRead.smallReads
                ? ScheduleLimits.READS_PER_CHUNK_READ
                : Math.clamp(
                        (long) (RUNNING_NANOS
                                * limits.diskCount()
                                / disk.estimateNanos((double) chunkRead.bytesPerRead)),
                        MINIMUM_RUNNING_READ_COUNT,
                        ScheduleLimits.READS_PER_CHUNK_READ);
    }

    private double getLeadBytes(Convoy convoy, boolean smallReads) {
        int queueIndex = smallReads ? 1 : 0;
        return Math.max(0, convoy.diskFinishTags[queueIndex] - virtualBytes[queueIndex]);
    }
}
