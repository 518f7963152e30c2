package org.skyshard.exchange.memory;

import org.skyshard.executor.api.MemoryBudget;
import org.skyshard.executor.api.MemorySource;

/** Reserves from {@code primary} up to its limit, and the remainder from {@code overflow}, which is released first. Thread-safe. */
final class OverflowMemory implements MemorySource {
    private final MemoryBudget primary;
    private final MemoryBudget overflow;

    private OverflowMemory(MemoryBudget primary, MemoryBudget overflow) {
        this.primary = primary;
        this.overflow = overflow;
    }

    /** Returns a budget with the sum of both limits. */
    static MemoryBudget combineBudgets(MemoryBudget primary, MemoryBudget overflow) {
        return new MemoryBudget(
                primary.getLimitBytes() + overflow.getLimitBytes(), new OverflowMemory(primary, overflow));
    }

    @Override
    public synchronized boolean tryReserve(long bytes) {
        long primaryBytes = computePrimaryBytes(bytes);
        if (!primary.tryReserve(primaryBytes)) {
            return false;
        }
        if (primaryBytes < bytes && !overflow.tryReserve(bytes - primaryBytes)) {
            primary.release(primaryBytes);
            return false;
        }
        return true;
    }

    @Override
    public synchronized void forceReserve(long bytes) {
        long primaryBytes = computePrimaryBytes(bytes);
        primary.forceReserve(primaryBytes);
        overflow.forceReserve(bytes - primaryBytes);
    }

    /** Returns the part of a change by {@code bytes} that applies to {@code primary}. */
    private long computePrimaryBytes(long bytes) {
        long totalBytes = primary.getReservedBytes() + overflow.getReservedBytes() + bytes;
        return Math.min(totalBytes, primary.getLimitBytes()) - primary.getReservedBytes();
    }
}
