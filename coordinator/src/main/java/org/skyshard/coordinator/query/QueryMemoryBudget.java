package org.skyshard.coordinator.query;

import com.google.common.primitives.Ints;
import org.skyshard.exchange.AdmissionQueue;

/**
 * Bounds the memory of the texts, plans and uploads that queries hold from planning to their end. That can take hours, so small,
 * medium and large queries have a queue each, and none waits behind a much larger one. Thread-safe.
 */
public final class QueryMemoryBudget {
    private static final int SLOT_BYTES = 1 << 10;

    private final long maximumSmallBytes;
    private final long maximumMediumBytes;
    private final AdmissionQueue smallQueries;
    private final AdmissionQueue mediumQueries;
    private final AdmissionQueue largeQueries;

    public QueryMemoryBudget(long limitBytes) {
        maximumSmallBytes = limitBytes / 1024;
        maximumMediumBytes = limitBytes / 32;
        smallQueries = createQueue(limitBytes / 4);
        mediumQueries = createQueue(limitBytes / 4);
        largeQueries = createQueue(limitBytes / 2);
    }

    private static AdmissionQueue createQueue(long limitBytes) {
        int slotCount = Ints.saturatedCast(limitBytes / SLOT_BYTES);
        return new AdmissionQueue(() -> slotCount, Integer.MAX_VALUE);
    }

    /** The memory is reserved from the ticket's admission until it is closed. */
    public AdmissionQueue.Ticket requestMemory(String user, long byteCount) {
        AdmissionQueue queue = byteCount <= maximumSmallBytes
                ? smallQueries
                : byteCount <= maximumMediumBytes ? mediumQueries : largeQueries;
        return queue.enqueueWeighted(user, Ints.saturatedCast(1 + byteCount / SLOT_BYTES));
    }
}
