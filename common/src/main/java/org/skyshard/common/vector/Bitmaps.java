package org.skyshard.common.vector;

import org.jspecify.annotations.Nullable;

/** Bitmaps in long arrays: row i is bit i % 64 of word i / 64. */
public final class Bitmaps {
    private Bitmaps() {}

    public static int getWordCount(int rowCount) {
        return (rowCount + 63) >>> 6;
    }

    public static long[] allocate(int rowCount) {
        return new long[getWordCount(rowCount)];
    }

    /** An absent bitmap has no bit set. */
    public static boolean isSet(long @Nullable [] bitmap, int row) {
        return bitmap != null && (bitmap[row >>> 6] >>> row & 1) != 0;
    }

    public static void set(long[] bitmap, int row) {
        bitmap[row >>> 6] |= 1L << row;
    }
}
