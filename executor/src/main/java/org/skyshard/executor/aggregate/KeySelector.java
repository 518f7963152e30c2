package org.skyshard.executor.aggregate;

import org.skyshard.executor.operator.ArrayLease;

/** Finds order statistics of keys in expected linear time. Holds its buffers, so one thread uses it at a time. */
final class KeySelector {
    /** Up to this length, ranking all keys is faster than partitioning them further. */
    private static final int RANKED_LENGTH = 4 * ValueKernels.LANES;

    private final long[] keyRanks = new long[RANKED_LENGTH + 2 * ValueKernels.LANES];
    private long[] buffer = new long[0];
    private long lowerKey;
    private long upperKey;
    private long randomState;

    /** Finds the keys of two equal or adjacent ranks among the padded {@code keys[first, end)}, which do not change. */
    void selectRanks(long[] keys, int first, int end, PercentileRanks ranks) {
        long[] source = keys;
        int start = first;
        int length = end - first;
        if (length > RANKED_LENGTH && buffer.length < length + ArrayLease.PADDING) {
            buffer = new long[Math.max(length + ArrayLease.PADDING, 2 * buffer.length)];
        }
        int rank = (int) ranks.lower();
        // The least key above those that remain.
        long successor = Long.MAX_VALUE;
        while (length > RANKED_LENGTH) {
            long pivot = choosePivot(source, start, length);
            int lessCount = KeyKernels.countLess(source, start, start + length, pivot);
            if (rank < lessCount) {
                successor = pivot;
                length = KeyKernels.copyGreater(source, start, start + length, pivot, -1, buffer);
            } else {
                int greaterCount = KeyKernels.copyGreater(source, start, start + length, pivot, 0, buffer);
                rank -= length - greaterCount;
                length = greaterCount;
                if (rank < 0) {
                    lowerKey = pivot;
                    upperKey = ranks.upper() == ranks.lower() || rank < -1 ? pivot : findMinimum(length, successor);
                    return;
                }
            }
            source = buffer;
            start = 0;
        }
        KeyKernels.rankKeys(source, start, start + length, keyRanks);
        int upperRank = rank + (int) (ranks.upper() - ranks.lower());
        lowerKey = KeyKernels.findRankedKey(source, start, start + length, keyRanks, rank);
        upperKey = upperRank == length
                ? successor
                : KeyKernels.findRankedKey(source, start, start + length, keyRanks, upperRank);
    }

    long getLowerKey() {
        return lowerKey;
    }

    long getUpperKey() {
        return upperKey;
    }

    /** Returns the median of three keys at pseudorandom indexes. */
    private long choosePivot(long[] keys, int offset, int length) {
        randomState = randomState * 6364136223846793005L + 1442695040888963407L;
        long first = keys[offset + (int) ((randomState >>> 32) * length >>> 32)];
        long second = keys[offset + (int) ((randomState << 11 >>> 32) * length >>> 32)];
        long third = keys[offset + (int) ((randomState << 22 >>> 32) * length >>> 32)];
        return Math.max(Math.min(first, second), Math.min(Math.max(first, second), third));
    }

    private long findMinimum(int length, long limit) {
        long minimum = limit;
        for (int i = 0; i < length; i++) {
            minimum = Math.min(minimum, buffer[i]);
        }
        return minimum;
    }
}
