package org.skyshard.exchange.memory;

import org.skyshard.executor.api.DimensionCache;

/**
 * The pools of the task executor, which both roles have.
 *
 * @param scanTaskBytes what one scan task reserves from {@code scanTasks}
 */
public record TaskMemory(
        MemoryPool interactiveOperators,
        MemoryPool scanOperators,
        MemoryPool scanOutput,
        MemoryPool residentPartials,
        MemoryPool scanTasks,
        long scanTaskBytes,
        MemoryPool inputs,
        MemoryPool wideBatches,
        MemoryPool wideScans,
        MemoryPool adoptablePartials,
        MemoryPool storedRows,
        CachePool partialIndexes,
        MemoryPool largeGroups,
        MemoryPool wideRows,
        MemoryPool dimensionTables,
        CachePool dimensionCache) {
    /** The least maximum of {@code inputs}, with which two users can each read an input of the largest size. */
    static final long MINIMUM_INPUT_BYTES = 64 << 20;

    /** Call it once for each node. */
    public DimensionCache createDimensionCache() {
        // A join that is refused these bytes builds its own hash table in scanOperators, which needs more.
        // The shared columns may therefore also have half of that pool, unless the node joins no replicated tables.
        long overflowBytes = dimensionTables.getMaximumBytes() == 0 ? 0 : scanOperators.getMaximumBytes() / 2;
        DimensionCache cache = new DimensionCache(
                OverflowMemory.combineBudgets(
                        dimensionTables.createBudget(dimensionTables.getMaximumBytes(), MemoryPriority.HIGH),
                        scanOperators.createBudget(overflowBytes, MemoryPriority.HIGH)),
                dimensionCache.getMaximumBytes());
        dimensionCache.addCache(cache.getIdleEntries());
        return cache;
    }
}
