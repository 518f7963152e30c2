package org.skyshard.ingest.partition;

/** Searches in ascending arrays that may hold duplicates. */
public final class SortedLongs {
    private SortedLongs() {}

    /** Returns the number of values below {@code bound}. */
    public static int countBefore(long[] values, long bound) {
        int low = 0;
        int high = values.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (values[middle] < bound) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
