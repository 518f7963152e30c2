package org.skyshard.benchmark;

import java.util.Collection;
import java.util.function.ToDoubleFunction;

/** Nearest-rank percentiles, which are NaN if there are no values. */
record Distribution(int count, double minimum, double p50, double p95, double p99, double p999, double maximum) {
    /** Ignores NaN, which stands for "not measured". */
    static <T> Distribution summarize(Collection<T> items, ToDoubleFunction<T> measure) {
        double[] sorted = items.stream()
                .mapToDouble(measure)
                .filter(value -> !Double.isNaN(value))
                .sorted()
                .toArray();
        return new Distribution(
                sorted.length,
                sorted.length == 0 ? Double.NaN : sorted[0],
                getPercentile(sorted, 500),
                getPercentile(sorted, 950),
                getPercentile(sorted, 990),
                getPercentile(sorted, 999),
                getPercentile(sorted, 1000));
    }

    private static double getPercentile(double[] sorted, long perMille) {
        return sorted.length == 0 ? Double.NaN : sorted[(int) Math.ceilDiv(sorted.length * perMille, 1000) - 1];
    }
}
