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

    /** Returns the number of set bits among the first {@code rowCount}. */
    public static int countBits(long[] bitmap, int rowCount) {
        int count = (rowCount & 63) == 0 ? 0 : Long.bitCount(bitmap[rowCount >>> 6] << -rowCount);
        for (int word = 0; word < rowCount >>> 6; word++) {
            count += Long.bitCount(bitmap[word]);
        }
        return count;
    }

    /** ORs {@code count} bits of the source into the target, a word at a time. */
    public static void orRange(long[] source, int sourceRow, long[] target, int targetRow, int count) {
        int copied = 0;
        while (copied < count) {
            int from = sourceRow + copied;
            int to = targetRow + copied;
            int bitCount = Math.min(count - copied, 64 - (to & 63));
            long bits = source[from >>> 6] >>> from | source[(from + bitCount - 1) >>> 6] << -from;
            target[to >>> 6] |= (bits & -1L >>> -bitCount) << to;
            copied += bitCount;
        }
    }

    /** ORs the source bits at {@code rows[offset, offset + count)} into the target; row -1 gives {@code missingBit}. */
    public static void orRows(
            long @Nullable [] source,
            boolean missingBit,
            int[] rows,
            int offset,
            long[] target,
            int targetRow,
            int count) {
        long missing = missingBit ? 1 : 0;
        int index = 0;
        while (index < count) {
            int wordIndex = (targetRow + index) >>> 6;
            int end = Math.min(count, index + 64 - ((targetRow + index) & 63));
            long word = 0;
            for (; index < end; index++) {
                int row = rows[offset + index];
                long bit = row < 0 ? missing : source == null ? 0 : source[row >>> 6] >>> row & 1;
                word |= bit << (targetRow + index);
            }
            target[wordIndex] |= word;
        }
    }

    /** Copies the leading bits of the source, in order, to the target's rows that are set in the mask, which may be the target. */
    public static void depositBits(long[] source, long[] mask, int rowCount, long[] target) {
        for (int word = 0, position = 0; word < getWordCount(rowCount); word++) {
            int count = Long.bitCount(mask[word]);
            if (count > 0) {
                long bits = source[position >>> 6] >>> position;
                if ((position & 63) + count > Long.SIZE) {
                    bits |= source[(position >>> 6) + 1] << -position;
                }
                target[word] = target[word] & ~mask[word] | Long.expand(bits, mask[word]);
                position += count;
            }
        }
    }
}
