package org.skyshard.coordinator.schedule;

import org.skyshard.exchange.memory.MemoryPool;
import org.skyshard.exchange.memory.MemoryPriority;

/**
 * The memory in which a coordinator holds the inline partials of all its scans. Each request gets a fraction of what is
 * left, so none waits; a payload that does not fit stays on its producer's disk. Thread-safe.
 */
public final class InlineBudget {
    private static final int FREE_BYTES_PER_GRANTED_BYTE = 32;

    private final MemoryPool pool;

    public InlineBudget(MemoryPool pool) {
        this.pool = pool;
    }

    /** Returns the most that the tasks of one stage should reserve now. */
    long computeGrantBytes() {
        return pool.getAvailableBytes(MemoryPriority.LOW) / FREE_BYTES_PER_GRANTED_BYTE;
    }

    /** {@code bytes} is negative for a release. */
    void reserveBytes(long bytes) {
        pool.forceReserve(bytes);
    }

    public long getReservedBytes() {
        return pool.getReservedBytes();
    }
}
