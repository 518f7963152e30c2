package org.skyshard.exchange.memory;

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
        CachePool partialIndexes) {
    /** The least maximum of {@code inputs}, with which two users can each read an input of the largest size. */
    static final long MINIMUM_INPUT_BYTES = 64 << 20;
}
