package org.skyshard.executor.aggregate;

/** Finds order statistics of keys in expected linear time. Holds its buffer, so one thread uses it at a time. */
final class KeySelector {
    private long[] buffer = new long[0];
    private long lowerKey;
    private long upperKey;
    private long randomState;

    /** Finds the keys of two equal or adjacent ranks among {@code keys[start, end)}, which it does not modify. */
    void selectRanks(long[] keys, int start, int end, PercentileRanks ranks) {
        if (buffer.length < end - start + Workspace.PADDING) {
            buffer = new long[end - start + Workspace.PADDING];
        }
        long[] source = keys;
        int offset = start;
        int length = end - start;
        int rank = (int) ranks.lower();
        // The least key above those that remain.
        long successor = Long.MAX_VALUE;
        while (true) {
            long pivot = choosePivot(source, offset, length);
            int lessCount = countLess(source, offset, length, pivot);
            if (rank < lessCount) {
                successor = pivot;
                length = copyRange(source, offset, length, Long.MIN_VALUE, pivot - 1);
            } else {
                int greaterCount =
                        pivot == Long.MAX_VALUE ? 0 : copyRange(source, offset, length, pivot + 1, Long.MAX_VALUE);
                int notGreaterCount = length - greaterCount;
                if (rank < notGreaterCount) {
                    lowerKey = pivot;
                    boolean repeated = ranks.upper() == ranks.lower() || rank + 1 < notGreaterCount;
                    upperKey = repeated ? pivot : findMinimum(greaterCount, successor);
                    return;
                }
                rank -= notGreaterCount;
                length = greaterCount;
            }
            source = buffer;
            offset = 0;
        }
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

    private static int countLess(long[] keys, int offset, int length, long pivot) {
        int count = 0;
        for (int i = 0; i < length; i++) {
            count += keys[offset + i] < pivot ? 1 : 0;
        }
        return count;
    }

    /** Copies the keys in [minimum, maximum] to the buffer, which may be their source, and returns their count. */
    private int copyRange(long[] keys, int offset, int length, long minimum, long maximum) {
        long[] output = buffer;
        int count = 0;
        for (int i = 0; i < length; i++) {
            long key = keys[offset + i];
            output[count] = key;
            count += Long.compareUnsigned(key - minimum, maximum - minimum) <= 0 ? 1 : 0;
        }
        return count;
    }

    private long findMinimum(int length, long limit) {
        long minimum = limit;
        for (int i = 0; i < length; i++) {
            minimum = Math.min(minimum, buffer[i]);
        }
        return minimum;
    }
}
