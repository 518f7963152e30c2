package org.skyshard.ingest.partition;

/** How a worker divides its heap among the units of loads. */
public final class UnitMemory {
    /** The heap for one running unit, which holds a Parquet row group of 48 MB and its growth beside its sort. */
    private static final long MINIMUM_UNIT_BYTES = 192 << 20;

    /** The share of a unit's heap for the parent rows of the chunk that it writes. */
    private static final double PARENT_MEMORY_FRACTION = 0.25;

    /** A parent's key, position and child offset, and its entry in a hash table, just after each has doubled its capacity. */
    private static final int PARENT_BYTES = 128;

    private UnitMemory() {}

    public static int getConcurrentUnitCount(long memoryBytes, int coreCount) {
        return Math.clamp(memoryBytes / MINIMUM_UNIT_BYTES, 1, coreCount);
    }

    /**
     * Returns the heap for a chunk's parent rows, beyond which they spill. Sorts have 30% of the heap, so this is within its share.
     * A row group does not shrink with the heap, so the parents give up what a unit lacks of {@link #MINIMUM_UNIT_BYTES}.
     */
    public static long getParentBytes(long sortBytes) {
        long missingBytes = Math.max(0, MINIMUM_UNIT_BYTES - Math.min(sortBytes, MINIMUM_UNIT_BYTES) * 10 / 3);
        return Math.max(sortBytes / 16, sortBytes / 4 * 3 - missingBytes);
    }

    /**
     * Returns how many parent rows a chunk may have for a unit to write it in {@code unitMemoryBytes}. A VARCHAR ID counts twice,
     * because its bytes are kept too.
     */
    public static long getMaximumParentCount(long unitMemoryBytes, boolean hasTextIds) {
        return (long) (PARENT_MEMORY_FRACTION * unitMemoryBytes / (hasTextIds ? 2 * PARENT_BYTES : PARENT_BYTES));
    }
}
