package org.skyshard.coordinator.query;

import com.google.common.primitives.Ints;
import java.util.function.IntFunction;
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
        this(limitBytes, slotCount -> new AdmissionQueue(() -> slotCount, Integer.MAX_VALUE));
    }

    /** {@code queueFactory} receives a number of slots. */
    public QueryMemoryBudget(long limitBytes, IntFunction<AdmissionQueue> queueFactory) {
        maximumSmallBytes = limitBytes / 1024;
        maximumMediumBytes = limitBytes / 32;
        smallQueries = queueFactory.apply(countSlots(limitBytes / 4));
        mediumQueries = queueFactory.apply(countSlots(limitBytes / 4));
        largeQueries = queueFactory.apply(countSlots(limitBytes / 2));
    }

    private static int countSlots(long limitBytes) {
        return Ints.saturatedCast(limitBytes / SLOT_BYTES);
    }

    /** The memory is reserved from the ticket's admission until it is closed. */
    public AdmissionQueue.Ticket requestMemory(String user, long byteCount) {
        return selectQueue(byteCount).enqueueWeighted(user, countSlots(byteCount + SLOT_BYTES));
    }

    /** As {@link #requestMemory}, but ahead of the waiting queries, for a job that has already executed. */
    AdmissionQueue.Ticket requestResumedMemory(String user, long byteCount) {
        return selectQueue(byteCount).enqueueResumed(user, countSlots(byteCount + SLOT_BYTES));
    }

    private AdmissionQueue selectQueue(long byteCount) {
        return byteCount <= maximumSmallBytes
                ? smallQueries
                : byteCount <= maximumMediumBytes ? mediumQueries : largeQueries;
    }
}
