package org.skyshard.executor.kernel;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Bitmaps;

/** Combinations of NULL bitmaps, where an absent bitmap means that no row is NULL. */
public final class Nulls {
    private Nulls() {}

    public static long @Nullable [] unite(long @Nullable [] left, long @Nullable [] right, int rowCount) {
        if (left == null || right == null) {
            return left == null ? right : left;
        }
        long[] union = Bitmaps.allocate(rowCount);
        for (int word = 0; word < union.length; word++) {
            union[word] = left[word] | right[word];
        }
        return union;
    }

    public static long @Nullable [] findNaNs(double[] values, int rowCount) {
        long[] nulls = Bitmaps.allocate(rowCount);
        BitmapKernels.testRange(values, Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY, rowCount, nulls);
        int presentCount = 0;
        for (int word = 0; word < nulls.length; word++) {
            presentCount += Long.bitCount(nulls[word]);
            nulls[word] = ~nulls[word];
        }
        return presentCount == rowCount ? null : nulls;
    }

    /** Clears the bits of NULL rows in {@code bitmap}. */
    static void clearRows(long[] bitmap, long @Nullable [] nulls, int rowCount) {
        if (nulls != null) {
            for (int word = 0; word < Bitmaps.getWordCount(rowCount); word++) {
                bitmap[word] &= ~nulls[word];
            }
        }
    }

    /** Sets a row in a bitmap that the caller owns, and allocates the bitmap on first use. */
    public static long[] setRow(long @Nullable [] nulls, int row, int rowCount) {
        long[] bitmap = nulls == null ? Bitmaps.allocate(rowCount) : nulls;
        Bitmaps.set(bitmap, row);
        return bitmap;
    }
}
