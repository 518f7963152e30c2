package org.skyshard.executor.api;

/** The parent of a {@link MemoryBudget}. Thread-safe. */
public interface MemorySource {
    /** Returns false, and reserves nothing, if a limit would be exceeded. */
    boolean tryReserve(long bytes);

    /** Reserves regardless of the limits. Negative bytes are released. */
    void forceReserve(long bytes);
}
