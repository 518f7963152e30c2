package org.skyshard.exchange.memory;

/** How full the shared memory of a {@link MemoryTree} may be after a reservation. Lower priorities are refused first. */
public enum MemoryPriority {
    /** The caller can spill, or continue without the memory. */
    LOW(80),

    /** A queued request of a user who already holds memory of its pool. */
    NORMAL(90),

    /** A user's first request in a pool, or an operator of an interactive query. */
    HIGH(100);

    final int sharedPercent;

    MemoryPriority(int sharedPercent) {
        this.sharedPercent = sharedPercent;
    }
}
