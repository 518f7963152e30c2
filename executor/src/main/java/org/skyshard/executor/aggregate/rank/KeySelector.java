package org.skyshard.executor.aggregate.rank;

import java.util.Arrays;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.input.PrefixKernels;
import org.skyshard.executor.operator.ArrayLease;

/**
 * Finds order statistics among ranges of keys in expected linear time. It selects among the keys' {@linkplain PrefixKernels prefixes},
 * and sorts only the keys that have the resulting ones. For one thread, until its lease is closed.
 */
public final class KeySelector {
    /** Up to this length, ranking all prefixes is faster than partitioning them further. */
    private static final int RANKED_LENGTH = PrefixKernels.PASS_LENGTH;

    private final long[] keys;
    private final int firstIndex;
    private final int[] prefixes;
    private final int[] buffer;
    private final int[] prefixRanks;
    private long[] candidates = new long[4];
    private int lowerPrefix;
    private int upperPrefix;
    private long lowerKey;
    private long upperKey;
    private long randomState;

    /** Serves ranges within the padded {@code keys[start, end)}, which do not change. */
    public KeySelector(long[] keys, int start, int end, ArrayLease lease) {
        this.keys = keys;
        firstIndex = start;
        int count = end - start;
        prefixes = lease.takeInts(count);
        buffer = lease.takeInts(count);
        prefixRanks = lease.takeInts(RANKED_LENGTH);
        PrefixKernels.computePrefixes(keys, start, count, InputRows.createFullBitmap(count, lease), 0, 0, prefixes);
    }

    /** Finds the keys of two equal or adjacent ranks among {@code keys[start, end)}. */
    public void selectRanks(int start, int end, PercentileRanks ranks) {
        int prefixStart = start - firstIndex;
        int prefixEnd = end - firstIndex;
        int rankDistance = (int) (ranks.upper() - ranks.lower());
        selectPrefixes(prefixStart, end - start, (int) ranks.lower(), rankDistance);
        int candidateCount = 0;
        for (int block = prefixStart; block < prefixEnd; block += Long.SIZE) {
            for (long bits = PrefixKernels.findBetween(prefixes, block, prefixEnd, lowerPrefix, upperPrefix);
                    bits != 0;
                    bits &= bits - 1) {
                if (candidateCount == candidates.length) {
                    candidates = Arrays.copyOf(candidates, 2 * candidateCount);
                }
                candidates[candidateCount++] = keys[firstIndex + block + Long.numberOfTrailingZeros(bits)];
            }
        }
        if (candidateCount == rankDistance + 1) {
            lowerKey = Math.min(candidates[0], candidates[rankDistance]);
            upperKey = Math.max(candidates[0], candidates[rankDistance]);
            return;
        }
        Arrays.sort(candidates, 0, candidateCount);
        int rank = (int) ranks.lower() - PrefixKernels.countLess(prefixes, prefixStart, prefixEnd, lowerPrefix);
        lowerKey = candidates[rank];
        upperKey = candidates[rank + rankDistance];
    }

    public long getLowerKey() {
        return lowerKey;
    }

    public long getUpperKey() {
        return upperKey;
    }

    /** Quickselect: sets the prefixes of the ranks {@code lowerRank} and {@code lowerRank + rankDistance}. */
    private void selectPrefixes(int rangeStart, int rangeLength, int lowerRank, int rankDistance) {
        int[] source = prefixes;
        int start = rangeStart;
        int length = rangeLength;
        int rank = lowerRank;
        // The least prefix above those that remain.
        int successor = Integer.MAX_VALUE;
        while (length > RANKED_LENGTH) {
            randomState = advanceRandomState(randomState);
            int pivot = choosePivot(source, start, length, randomState);
            if (rank < PrefixKernels.countLess(source, start, start + length, pivot)) {
                successor = pivot;
                length = PrefixKernels.copyGreater(source, start, start + length, pivot, -1, buffer);
            } else {
                int greaterCount = PrefixKernels.copyGreater(source, start, start + length, pivot, 0, buffer);
                rank -= length - greaterCount;
                length = greaterCount;
                if (rank < 0) {
                    lowerPrefix = pivot;
                    upperPrefix = rank + rankDistance < 0 ? pivot : findMinimum(buffer, length, successor);
                    return;
                }
            }
            source = buffer;
            start = 0;
        }
        PrefixKernels.rankPrefixes(source, start, start + length, prefixRanks);
        lowerPrefix = PrefixKernels.findRankedPrefix(source, start, start + length, prefixRanks, rank);
        upperPrefix = rank + rankDistance == length
                ? successor
                : PrefixKernels.findRankedPrefix(source, start, start + length, prefixRanks, rank + rankDistance);
    }

    public static long advanceRandomState(long state) {
        return state * 6364136223846793005L + 1442695040888963407L;
    }

    /** Returns the median of three elements at indexes that {@code randomState} determines. */
    public static int choosePivot(int[] source, int offset, int length, long randomState) {
        int first = source[offset + (int) ((randomState >>> 32) * length >>> 32)];
        int second = source[offset + (int) ((randomState << 11 >>> 32) * length >>> 32)];
        int third = source[offset + (int) ((randomState << 22 >>> 32) * length >>> 32)];
        return Math.max(Math.min(first, second), Math.min(Math.max(first, second), third));
    }

    public static int findMinimum(int[] keys, int length, int limit) {
        int minimum = limit;
        for (int i = 0; i < length; i++) {
            minimum = Math.min(minimum, keys[i]);
        }
        return minimum;
    }
}
