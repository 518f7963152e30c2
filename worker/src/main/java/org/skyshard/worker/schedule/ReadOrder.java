package org.skyshard.worker.schedule;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the visit whose read starts next. A disk limits operations and bytes separately, so small and large reads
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
    Visit selectVisit(List<Visit> visits) {
        Visit small = findMostUrgent(visits, true);
        Visit large = findMostUrgent(visits, false);
        if (small == null || large == null) {
            return small == null ? large : small;
        }
        if (small.priority >= large.priority) {
            Visit selected = largeReadCredit >= Math.max(BALANCED_READ_BYTES, large.bytesPerRead) ? large : small;
            largeReadCredit += selected.equals(small)
                    ? BALANCED_READ_BYTES - small.bytesPerRead
                    : -Math.max(BALANCED_READ_BYTES, large.bytesPerRead);
            return selected;
        }
        double smallReadCost = Math.max(BALANCED_READ_BYTES, small.bytesPerRead / SMALL_BYTE_SHARE);
        Visit selected = smallReadCredit >= smallReadCost ? small : large;
        smallReadCredit += selected.equals(small) ? -smallReadCost : large.bytesPerRead;
        return selected;
    }

    private static @Nullable Visit findMostUrgent(List<Visit> visits, boolean smallReads) {
        return Priorities.selectFirst(
                visits,
                visit -> visit.queuedReadCount > 0
                        && visit.runningReadCount < ScheduleLimits.READS_PER_VISIT
                        && visit.smallReads == smallReads,
                visit -> visit.priority);
    }
}
