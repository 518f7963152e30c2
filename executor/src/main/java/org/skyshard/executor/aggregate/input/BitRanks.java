package org.skyshard.executor.aggregate.input;

import org.skyshard.common.vector.Bitmaps;
import org.skyshard.executor.operator.ArrayLease;

/** Counts the set bits before an index of a bitmap in constant time. */
public final class BitRanks {
    private final long[] bits;
    /** For each word, the number of set bits up to its end. */
    private final int[] wordEndRanks;

    public BitRanks(long[] bits, int bitCount, ArrayLease lease) {
        this.bits = bits;
        int wordCount = Bitmaps.getWordCount(bitCount);
        wordEndRanks = lease.takeInts(wordCount);
        for (int word = 0, rank = 0; word < wordCount; word++) {
            rank += Long.bitCount(bits[word]);
            wordEndRanks[word] = rank;
        }
    }

    /** Returns the number of set bits below {@code end}, which is at most the positive bit count. */
    public int countBefore(int end) {
        int last = Math.max(0, end - 1);
        return wordEndRanks[last >>> 6] - Long.bitCount(bits[last >>> 6] >>> last >>> end - last);
    }

    /** Returns the first set bit from {@code start} on, which must exist. */
    public static int findNextBit(long[] bits, int start) {
        int word = start >>> 6;
        long remaining = bits[word] & -1L << start;
        while (remaining == 0) {
            remaining = bits[++word];
        }
        return (word << 6) + Long.numberOfTrailingZeros(remaining);
    }
}
