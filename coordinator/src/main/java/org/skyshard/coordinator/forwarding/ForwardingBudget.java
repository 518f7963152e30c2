package org.skyshard.coordinator.forwarding;

import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.coordinator.query.QueryMemoryBudget;
import org.skyshard.exchange.AdmissionQueue;
import org.skyshard.exchange.memory.MemoryPool;

/**
 * Bounds the copies of forwarded texts and uploads, which the HTTP layer has not reserved. A peer receives a message before it can
 * reserve anything, so both the sender and the peer have a budget. Thread-safe.
 */
final class ForwardingBudget {
    /** Lookups must not wait. */
    private static final int MAX_UNRESERVED_BYTES = 16 << 10;

    private final QueryMemoryBudget budget;

    ForwardingBudget(MemoryPool pool) {
        budget = new QueryMemoryBudget(pool, AdmissionQueue::createWithHeadroom);
    }

    /** Blocks until {@code byteCount} fits. Returns null for a size that needs no reservation. */
    AdmissionQueue.@Nullable Ticket reserveBytes(String user, long byteCount) {
        if (byteCount <= MAX_UNRESERVED_BYTES) {
            return null;
        }
        AdmissionQueue.Ticket ticket = budget.requestMemory(user, byteCount);
        try {
            ticket.awaitAdmission();
        } catch (InterruptedException interruption) {
            ticket.close();
            throw Concurrency.restoreInterrupt(interruption);
        }
        return ticket;
    }
}
