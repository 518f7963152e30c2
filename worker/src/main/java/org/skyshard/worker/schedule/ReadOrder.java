package org.skyshard.worker.schedule;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the chunk read whose read starts next. A disk limits operations and bytes separately, so small and large reads
 * complement each other. The most urgent read earns credit for reads of the other size, whatever their priority.
 */
final class ReadOrder {
    /** The size at which both limits are reached, at 125 MiB and 3,000 operations per second. */
    static final long BALANCED_READ_BYTES = 43 << 10;

    /** Small reads may add this share to the bytes of more urgent large ones. */
    private static final double SMALL_BYTE_SHARE = 0.4;

    private double largeReadCredit;
    private double smallReadCredit;

    @Nullable
    ScheduledChunkRead selectChunkRead(List<ScheduledChunkRead> chunkReads) {
        ScheduledChunkRead small = findMostUrgent(chunkReads, true);
        ScheduledChunkRead large = findMostUrgent(chunkReads, false);
        if (small == null || large == null) {
            return small == null ? large : small;
        }
        if (small.priority >= large.priority) {
            ScheduledChunkRead selected =
                    largeReadCredit >= Math.max(BALANCED_READ_BYTES, large.bytesPerRead) ? large : small;
            largeReadCredit += selected.equals(small)
                    ? BALANCED_READ_BYTES - small.bytesPerRead
                    : -Math.max(BALANCED_READ_BYTES, large.bytesPerRead);
            return selected;
        }
        double smallReadCost = Math.max(BALANCED_READ_BYTES, small.bytesPerRead / SMALL_BYTE_SHARE);
        ScheduledChunkRead selected = smallReadCredit >= smallReadCost ? small : large;
        smallReadCredit += selected.equals(small) ? -smallReadCost : large.bytesPerRead;
        return selected;
    }

    private static @Nullable ScheduledChunkRead findMostUrgent(
            List<ScheduledChunkRead> chunkReads, boolean smallReads) {
        return Priorities.selectFirst(
                chunkReads,
                chunkRead -> chunkRead.queuedReadCount > 0
                        && chunkRead.runningReadCount < ScheduleLimits.READS_PER_CHUNK_READ
                        && chunkRead.smallReads == smallReads,
                chunkRead -> chunkRead.priority);
    }
}
