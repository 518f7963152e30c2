package org.skyshard.benchmark;

import java.util.stream.DoubleStream;

/** Nearest-rank percentiles, which are NaN if there are no values. */
record Distribution(int count, double p50, double p95, double p99, double p999, double maximum) {
    static Distribution summarize(DoubleStream values) {
        double[] sorted = values.sorted().toArray();
        return new Distribution(
                sorted.length,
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
