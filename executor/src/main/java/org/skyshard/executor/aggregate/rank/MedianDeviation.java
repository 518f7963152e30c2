package org.skyshard.executor.aggregate.rank;

import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.input.KeyKernels;
import org.skyshard.executor.aggregate.input.OrderedKeys;
import org.skyshard.executor.aggregate.sample.SampleStatistics;
import org.skyshard.executor.operator.ArrayLease;

/** Computes the result of {@link SampleStatistics#computeMad} for unsorted values in memory, by two selections. */
public final class MedianDeviation {
    /** Up to this count, sorting the values is faster. */
    public static final int MAXIMUM_SORTED_COUNT = 16;

    private MedianDeviation() {}

    /** Overwrites the first {@code count} elements of the padded {@code values}, of which none is NaN. */
    public static double computeMad(double[] values, int count) {
        double median = count == 0 ? Double.NaN : selectMedian(values, count);
        if (!Double.isFinite(median)) {
            return Double.NaN;
        }
        for (int i = 0; i < count; i++) {
            values[i] = Math.abs(values[i] - median);
        }
        return selectMedian(values, count);
    }

    private static double selectMedian(double[] values, int count) {
        try (ArrayLease lease = new ArrayLease()) {
            long[] keys = lease.takeLongs(count);
            KeyKernels.encodeDoubles(values, count, InputRows.createFullBitmap(count, lease), keys);
            KeySelector selector = new KeySelector(keys, 0, count, lease);
            selector.selectRanks(0, count, new PercentileRanks((count - 1) / 2, count / 2, 0.5));
            return SampleStatistics.computeMidpoint(
                    OrderedKeys.decodeDouble(selector.getLowerKey()), OrderedKeys.decodeDouble(selector.getUpperKey()));
        }
    }
}
