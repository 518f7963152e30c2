package org.skyshard.executor.kernel;

import java.util.ArrayDeque;
import org.skyshard.executor.operator.RowSelection;

/**
 * Free arrays of one thread. The most recently released array is reused first because it is still in the cache, so the
 * working set of many queries is that of their shared columns plus one query's.
 */
public final class BufferPool {
    private static final int SPARE_ROW_COUNT = 64;

    final ArrayDeque<double[]> doubles = new ArrayDeque<>(0);
    final ArrayDeque<float[]> floats = new ArrayDeque<>(0);
    final ArrayDeque<long[]> longs = new ArrayDeque<>(0);
    final ArrayDeque<int[]> ints = new ArrayDeque<>(0);
    final ArrayDeque<long[]> bitmaps = new ArrayDeque<>(0);
    private final ArrayDeque<RowSelection> selections = new ArrayDeque<>(0);

    /** Returns a selection with arbitrary contents. The caller may drop it instead of releasing it. */
    public RowSelection acquireSelection() {
        return selections.isEmpty() ? new RowSelection() : selections.removeLast();
    }

    public void releaseSelection(RowSelection selection) {
        selections.addLast(selection);
    }

    /** Rounds up so that batches of slightly different sizes, with a few spare rows, reuse the same arrays. */
    public static int getCapacity(int rowCount) {
        if (rowCount <= SPARE_ROW_COUNT || rowCount > 1 << 16) {
            return rowCount;
        }
        return Integer.highestOneBit(2 * (rowCount - SPARE_ROW_COUNT) - 1) + SPARE_ROW_COUNT;
    }
}
