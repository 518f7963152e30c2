package org.skyshard.worker.schedule;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the visit whose read starts next. A disk limits operations and bytes separately, so urgent small reads leave
 * bandwidth unused. Large reads of any priority get that bandwidth.
 */
final class ReadOrder {
    /** The size at which both limits are reached, at 125 MiB and 3,000 operations per second. */
    static final long BALANCED_READ_BYTES = 43 << 10;

    private long unusedBytes;

    @Nullable
    Visit selectVisit(List<Visit> visits) {
        Visit urgent = Priorities.selectFirst(visits, visit -> visit.queuedReadCount > 0, visit -> visit.priority);
        if (urgent == null || !urgent.hasSmallReads()) {
            return urgent;
        }
        Visit large = Priorities.selectFirst(
                visits,
                visit -> visit.queuedReadCount > 0 && visit.bytesPerRead > BALANCED_READ_BYTES,
                visit -> visit.priority);
        if (large == null) {
            return urgent;
        }
        Visit selected = unusedBytes >= large.bytesPerRead ? large : urgent;
        unusedBytes += BALANCED_READ_BYTES - selected.bytesPerRead;
        return selected;
    }
}
