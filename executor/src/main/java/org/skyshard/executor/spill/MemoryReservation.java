package org.skyshard.executor.spill;

import org.skyshard.executor.MemoryBudget;

/** One operator's share of a memory budget, for one thread. */
public final class MemoryReservation implements AutoCloseable {
    private static final long GUARANTEED_BYTES = 1 << 20;

    private final MemoryBudget budget;
    private long reservedBytes;

    public MemoryReservation(MemoryBudget budget) {
        this.budget = budget;
    }

    /**
     * Sets the reserved size, or returns false and changes nothing. A small size is always granted, so that an operator
     * makes progress when others hold the memory. More than half of the limit never is, so that the operators
     * downstream have some.
     */
    public boolean tryResize(long bytes) {
        if (bytes <= reservedBytes || bytes <= Math.min(GUARANTEED_BYTES, budget.getLimitBytes() / 4)) {
            forceResize(bytes);
            return true;
        }
        if (bytes > budget.getLimitBytes() / 2 || !budget.tryReserve(bytes - reservedBytes)) {
            return false;
        }
        reservedBytes = bytes;
        return true;
    }

    /** Sets the reserved size regardless of the limits. */
    public void forceResize(long bytes) {
        if (bytes != reservedBytes) {
            budget.forceReserve(bytes - reservedBytes);
            reservedBytes = bytes;
        }
    }

    /** Releases the memory. The reservation can be used again. */
    @Override
    public void close() {
        forceResize(0);
    }
}
