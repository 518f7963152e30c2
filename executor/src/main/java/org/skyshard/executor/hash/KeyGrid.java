package org.skyshard.executor.hash;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The doubles {@code k * multiplier / divisor} for integers k, computed in that order. Rounding and binning give such keys:
 * {@code ROUND(x, 1)} has the divisor 10, and {@code FLOOR(x / 0.3) * 0.3} the multiplier 0.3.
 */
record KeyGrid(double multiplier, double divisor) {
    static final KeyGrid INTEGERS = new KeyGrid(1, 1);

    /** Bounds the magnitude of k, so that vector lanes can convert it. */
    static final long MAXIMUM_INDEX = 1L << 50;

    /** The distance of two keys has rounding errors, which the constants in a query do not. */
    private static final MathContext STEP_PRECISION = new MathContext(7);

    private static final int MAXIMUM_SORTED_COUNT = 2048;

    /** Returns a grid that contains the first {@code count} values, apart from NaN, or null if it finds none. */
    static @Nullable KeyGrid findGrid(double[] values, int count) {
        if (INTEGERS.containsValues(values, count)) {
            return INTEGERS;
        }
        double step = findStep(values, count);
        if (!Double.isFinite(step)) {
            return null;
        }
        BigDecimal decimal = new BigDecimal(step, STEP_PRECISION).stripTrailingZeros();
        for (KeyGrid grid : List.of(
                new KeyGrid(1, Math.rint(1 / step)),
                new KeyGrid(1, BigDecimal.ONE.scaleByPowerOfTen(decimal.scale()).doubleValue()),
                new KeyGrid(decimal.doubleValue(), 1))) {
            if (grid.containsValues(values, count)) {
                return grid;
            }
        }
        return null;
    }

    /** Returns the factor that turns a value into nearly its index k. */
    double getScale() {
        return divisor / multiplier;
    }

    /** Returns the index k of a value, or NaN if the grid does not contain it. */
    double findIndex(double value) {
        double index = Math.rint(value * getScale());
        return Math.abs(index) <= (double) MAXIMUM_INDEX && index * multiplier / divisor == value ? index : Double.NaN;
    }

    private boolean containsValues(double[] values, int count) {
        for (int i = 0; i < count; i++) {
            if (!Double.isNaN(values[i]) && Double.isNaN(findIndex(values[i]))) {
                return false;
            }
        }
        return true;
    }

    /** Returns the least distance between two different values, among a bounded number of them. */
    private static double findStep(double[] values, int count) {
        double[] sorted = Arrays.copyOf(values, Math.min(count, MAXIMUM_SORTED_COUNT));
        Arrays.sort(sorted);
        double step = Double.POSITIVE_INFINITY;
        for (int i = 1; i < sorted.length; i++) {
            double distance = sorted[i] - sorted[i - 1];
            step = distance > 0 && distance < step ? distance : step;
        }
        return step;
    }
}
