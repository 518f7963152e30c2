package org.skyshard.executor.aggregate.sample;

/** Statistics that take a few passes over a {@link Sample}, in constant memory. NaN stands for NULL. */
public final class SampleStatistics {
    private SampleStatistics() {}

    /** Returns the median absolute deviation from the median of a sorted column. */
    public static double computeMad(Sample sample) {
        long count = sample.rowCount();
        double median = count == 0 ? Double.NaN : computeMedian(sample);
        if (!Double.isFinite(median)) {
            return Double.NaN;
        }
        double lower = selectDeviation(sample, median, (count - 1) / 2);
        return count % 2 == 1 ? lower : computeMidpoint(lower, selectDeviation(sample, median, count / 2));
    }

    /** Returns Stetson's K of the columns (value, error), whose rows are in any order. */
    public static double computeStetsonK(Sample sample) {
        double minimumValue = Double.POSITIVE_INFINITY;
        double minimumError = Double.POSITIVE_INFINITY;
        // The origin is the least value of the most precise rows, so that a constant column has residuals of exactly
        // zero.
        try (SampleCursor rows = sample.openCursor()) {
            while (rows.advanceRow()) {
                double error = rows.getValue(1);
                if (error < minimumError || (error == minimumError && rows.getValue(0) < minimumValue)) {
                    minimumError = error;
                    minimumValue = rows.getValue(0);
                }
            }
        }
        double bound = findLargestResidual(sample, minimumValue, minimumError);
        double meanOffset = computeMeanOffset(sample, minimumValue, minimumError, bound);
        bound += Math.abs(meanOffset);
        ReproducibleSum residuals = new ReproducibleSum(bound, sample.rowCount());
        ReproducibleSum squares = new ReproducibleSum(bound * bound, sample.rowCount());
        try (SampleCursor rows = sample.openCursor()) {
            while (rows.advanceRow()) {
                double residual =
                        Math.abs(rows.getValue(0) - minimumValue - meanOffset) * (minimumError / rows.getValue(1));
                residuals.addTerm(residual);
                squares.addTerm(residual * residual);
            }
        }
        return residuals.getSum() / Math.sqrt(sample.rowCount() * squares.getSum());
    }

    /** Returns von Neumann's ratio of the sorted columns (time, value). */
    public static double computeEta(Sample sample) {
        if (sample.rowCount() < 2) {
            return Double.NaN;
        }
        double origin;
        double offsetSum = 0;
        double squaredDifferences = 0;
        try (SampleCursor rows = sample.openCursor()) {
            rows.advanceRow();
            origin = rows.getValue(1);
            double previous = origin;
            while (rows.advanceRow()) {
                double value = rows.getValue(1);
                offsetSum += value - origin;
                squaredDifferences += (value - previous) * (value - previous);
                previous = value;
            }
        }
        double meanOffset = offsetSum / sample.rowCount();
        double squaredDeviations = 0;
        try (SampleCursor rows = sample.openCursor()) {
            while (rows.advanceRow()) {
                double deviation = rows.getValue(1) - origin - meanOffset;
                squaredDeviations += deviation * deviation;
            }
        }
        return squaredDifferences / squaredDeviations;
    }

    private static double findLargestResidual(Sample sample, double origin, double minimumError) {
        double largest = 0;
        try (SampleCursor rows = sample.openCursor()) {
            while (rows.advanceRow()) {
                double residual = Math.abs(rows.getValue(0) - origin) * (minimumError / rows.getValue(1));
                if (residual > largest) {
                    largest = residual;
                }
            }
        }
        return largest;
    }

    /** Returns the weighted mean less {@code origin}. */
    private static double computeMeanOffset(Sample sample, double origin, double minimumError, double largestResidual) {
        ReproducibleSum weights = new ReproducibleSum(1, sample.rowCount());
        ReproducibleSum offsets = new ReproducibleSum(largestResidual, sample.rowCount());
        try (SampleCursor rows = sample.openCursor()) {
            while (rows.advanceRow()) {
                double precision = minimumError / rows.getValue(1);
                weights.addTerm(precision * precision);
                offsets.addTerm((rows.getValue(0) - origin) * precision * precision);
            }
        }
        return offsets.getSum() / weights.getSum();
    }

    private static double computeMedian(Sample sample) {
        try (SampleCursor rows = sample.openCursor()) {
            rows.advanceRows((sample.rowCount() + 1) / 2);
            double lower = rows.getValue(0);
            rows.advanceRows(1 - sample.rowCount() % 2);
            return computeMidpoint(lower, rows.getValue(0));
        }
    }

    /** The {@code rank + 1} values nearest to the median are adjacent, so the deviation of that rank is the least radius of such a range. */
    private static double selectDeviation(Sample sample, double median, long rank) {
        double radius = Double.POSITIVE_INFINITY;
        try (SampleCursor first = sample.openCursor();
                SampleCursor last = sample.openCursor()) {
            last.advanceRows(rank);
            while (last.advanceRow() && first.advanceRow()) {
                double below = median - first.getValue(0);
                double above = last.getValue(0) - median;
                if (above >= below) {
                    return Math.min(radius, above);
                }
                radius = below;
            }
        }
        return radius;
    }

    public static double computeMidpoint(double lower, double upper) {
        return Math.clamp(0.5 * lower + 0.5 * upper, lower, upper);
    }
}
