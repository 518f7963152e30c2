package org.skyshard.executor.kernel;

import java.util.ArrayDeque;

/**
 * Free arrays of one thread. The most recently released array is reused first because it is still in the cache, so the
 * working set of many queries is that of their shared columns plus one query's.
 */
public final class BufferPool {
    final ArrayDeque<double[]> doubles = new ArrayDeque<>(0);
    final ArrayDeque<float[]> floats = new ArrayDeque<>(0);
    final ArrayDeque<long[]> longs = new ArrayDeque<>(0);
    final ArrayDeque<int[]> ints = new ArrayDeque<>(0);

    /** Rounds up so that batches of slightly different sizes reuse the same arrays. */
    public static int getCapacity(int rowCount) {
        return rowCount <= 1 || rowCount > 1 << 16 ? rowCount : Integer.highestOneBit(rowCount - 1) << 1;
    }
}
