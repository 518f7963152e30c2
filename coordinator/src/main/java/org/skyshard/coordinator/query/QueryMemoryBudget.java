package org.skyshard.coordinator.query;

import com.google.common.primitives.Ints;
import java.util.function.BiFunction;
import org.skyshard.exchange.AdmissionQueue;
import org.skyshard.exchange.memory.MemoryPool;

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

    public QueryMemoryBudget(MemoryPool pool) {
        this(pool, AdmissionQueue::createForMemory);
    }

    /** {@code queueFactory} receives a partition of {@code pool} and the bytes of a slot. */
    public QueryMemoryBudget(MemoryPool pool, BiFunction<MemoryPool, Integer, AdmissionQueue> queueFactory) {
        long limitBytes = pool.getMaximumBytes();
        maximumSmallBytes = limitBytes / 1024;
        maximumMediumBytes = limitBytes / 32;
        smallQueries = queueFactory.apply(pool.createPartition(limitBytes / 4), SLOT_BYTES);
        mediumQueries = queueFactory.apply(pool.createPartition(limitBytes / 4), SLOT_BYTES);
        largeQueries = queueFactory.apply(pool.createPartition(limitBytes / 2), SLOT_BYTES);
    }

    /** Returns the weight of a ticket for {@code byteCount}. */
    static int computeWeight(long byteCount) {
        return Ints.saturatedCast(byteCount / SLOT_BYTES + 1);
    }

    /** The memory is reserved from the ticket's admission until it is closed. */
    public AdmissionQueue.Ticket requestMemory(String user, long byteCount) {
        return selectQueue(byteCount).enqueueWeighted(user, computeWeight(byteCount));
    }

    /** As {@link #requestMemory}, but ahead of the waiting queries, for a job that has already executed. */
    AdmissionQueue.Ticket requestResumedMemory(String user, long byteCount) {
        return selectQueue(byteCount).enqueueResumed(user, computeWeight(byteCount));
    }

    private AdmissionQueue selectQueue(long byteCount) {
        return byteCount <= maximumSmallBytes
                ? smallQueries
                : byteCount <= maximumMediumBytes ? mediumQueries : largeQueries;
    }
}
