package org.skyshard.executor.spill;

import org.skyshard.executor.api.MemoryBudget;

/** One operator's share of a memory budget, for one thread. */
public final class MemoryReservation implements AutoCloseable {
    private static final long DEFAULT_GUARANTEED_BYTES = 1 << 20;

    private final MemoryBudget budget;
    private final long guaranteedBytes;
    private long reservedBytes;

    public MemoryReservation(MemoryBudget budget) {
        this(budget, DEFAULT_GUARANTEED_BYTES);
    }

    /** {@code guaranteedBytes}, or a quarter of the limit if that is less, is granted even if others hold all the memory. */
    public MemoryReservation(MemoryBudget budget, long guaranteedBytes) {
        this.budget = budget;
        this.guaranteedBytes = Math.min(guaranteedBytes, budget.getLimitBytes() / 4);
    }

    /**
     * Sets the reserved size, or returns false and changes nothing. A small size is always granted, so that an operator
     * makes progress when others hold the memory. More than half of the limit never is, so that the operators
     * downstream have some.
     */
    public boolean tryResize(long bytes) {
        if (bytes <= reservedBytes || bytes <= guaranteedBytes) {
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
