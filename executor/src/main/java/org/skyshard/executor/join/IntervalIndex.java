package org.skyshard.executor.join;

import java.util.List;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.executor.sort.RowSorter;
import org.skyshard.plan.IntervalOverlap;
import org.skyshard.plan.SortKey;

/**
 * The right rows of each key group, sorted by the minimum of their intervals. With a running maximum, two binary
 * searches give a range of positions that holds every overlapping interval. Thread-safe.
 */
final class IntervalIndex {
    /** The arrays of this index, and the working memory of its sort. */
    static final int BYTES_PER_ROW = 2 * Double.BYTES + Integer.BYTES + RowSorter.BYTES_PER_ROW;

    private final double[] minimums;
    private final double[] runningMaximums;

    /** Returns the row indexes in the order that the constructor needs within each group. */
    static int[] sortRows(IntervalOverlap overlap, Batch rows) {
        return RowSorter.sortRows(
                rows,
                List.of(SortKey.newBuilder()
                        .setColumn(overlap.getRightMinimum())
                        .build()));
    }

    /** Group g is {@code groupedRows[offsets[g], offsets[g + 1])}. */
    IntervalIndex(IntervalOverlap overlap, Batch rows, int[] groupedRows, int[] offsets) {
        DoubleColumn minimum = (DoubleColumn) rows.getColumn(overlap.getRightMinimum());
        DoubleColumn maximum = (DoubleColumn) rows.getColumn(overlap.getRightMaximum());
        minimums = new double[groupedRows.length];
        runningMaximums = new double[groupedRows.length];
        for (int group = 0; group + 1 < offsets.length; group++) {
            double runningMaximum = Double.NEGATIVE_INFINITY;
            for (int position = offsets[group]; position < offsets[group + 1]; position++) {
                int row = groupedRows[position];
                // NULLs are sorted last, and NaN is at most no bound.
                minimums[position] = minimum.isNull(row) ? Double.NaN : minimum.values()[row];
                runningMaximum = maximum.isNull(row) ? runningMaximum : Math.max(runningMaximum, maximum.values()[row]);
                runningMaximums[position] = runningMaximum;
            }
        }
    }

    /** Returns the position in {@code [start, end]} before which every interval ends below {@code minimum}. */
    int findStart(int start, int end, double minimum) {
        return minimum == Double.NEGATIVE_INFINITY
                ? start
                : search(runningMaximums, start, end, Math.nextDown(minimum));
    }

    /** Returns the position in {@code [start, end]} from which every interval starts above {@code maximum}. */
    int findEnd(int start, int end, double maximum) {
        return search(minimums, start, end, maximum);
    }

    /** Returns the first position in {@code [start, end]} whose value is not at most the bound. */
    private static int search(double[] sorted, int start, int end, double bound) {
        int low = start;
        for (int high = end; low < high; ) {
            int middle = (low + high) >>> 1;
            if (sorted[middle] <= bound) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
