package org.skyshard.executor.kernel;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.skyshard.executor.operator.RowSelection;

/**
 * Free arrays of one thread. The most recently released array is reused first because it is still in the cache, so the
 * working set of many queries is that of their shared columns plus one query's.
 */
public final class BufferPool {
    private static final int SPARE_ROW_COUNT = 64;

    private static final ThreadLocal<FreeArrays> THREAD_ARRAYS = ThreadLocal.withInitial(FreeArrays::new);

    /**
     * Uses the free arrays of whichever thread calls it, so that the operators of all queries retain one set for each
     * thread. Its users must release their arrays after every batch.
     */
    public static final BufferPool CURRENT_THREAD = new BufferPool(null);

    private final @Nullable FreeArrays ownArrays;

    public static final class FreeArrays {
        final ArrayDeque<double[]> doubles = new ArrayDeque<>(0);
        final ArrayDeque<float[]> floats = new ArrayDeque<>(0);
        final ArrayDeque<long[]> longs = new ArrayDeque<>(0);
        final ArrayDeque<int[]> ints = new ArrayDeque<>(0);
        final ArrayDeque<long[]> bitmaps = new ArrayDeque<>(0);
        final ArrayDeque<RowSelection> selections = new ArrayDeque<>(0);
        /** The strings that the current query has computed for the current batch; see {@code TextBuilder}. */
        public long textBytes;
    }

    public BufferPool() {
        this(new FreeArrays());
    }

    private BufferPool(@Nullable FreeArrays ownArrays) {
        this.ownArrays = ownArrays;
    }

    public FreeArrays getFreeArrays() {
        return ownArrays != null ? ownArrays : THREAD_ARRAYS.get();
    }

    public void resetTextBytes() {
        getFreeArrays().textBytes = 0;
    }

    /** Returns a selection with arbitrary contents. The caller may drop it instead of releasing it. */
    public RowSelection acquireSelection() {
        RowSelection selection = getFreeArrays().selections.pollLast();
        return selection != null ? selection : new RowSelection();
    }

    public void releaseSelection(RowSelection selection) {
        getFreeArrays().selections.addLast(selection);
    }

    /** Rounds up so that batches of slightly different sizes, with a few spare rows, reuse the same arrays. */
    public static int getCapacity(int rowCount) {
        if (rowCount <= SPARE_ROW_COUNT || rowCount > 1 << 16) {
            return rowCount;
        }
        return Integer.highestOneBit(2 * (rowCount - SPARE_ROW_COUNT) - 1) + SPARE_ROW_COUNT;
    }
}
