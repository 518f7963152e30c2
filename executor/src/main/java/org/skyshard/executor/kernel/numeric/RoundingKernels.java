package org.skyshard.executor.kernel.numeric;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.kernel.Kernel;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.plan.Function;

/** Rounding of DOUBLE values. */
public final class RoundingKernels {
    private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
    /** The sum of this and a value below SMALL_LIMIT is rounded to an integer, which its low bits then hold. */
    private static final double INTEGER_BIAS = 0x1.8p52;

    private static final long INTEGER_BIAS_BITS = Double.doubleToRawLongBits(INTEGER_BIAS);
    private static final double SMALL_LIMIT = 0x1p51;
    /** Adding one half itself would round the greatest value below one half up to one. */
    private static final double BELOW_HALF = Math.nextDown(0.5);

    private RoundingKernels() {}

    /** Returns ROUND, with ties away from zero, or TRUNCATE, of a DOUBLE and a BIGINT digit count. */
    public static Operation create(Function function, boolean hasConstantDigitCount) {
        double increment = function == Function.ROUND ? BELOW_HALF : 0;
        Kernel kernel = (arguments, rowCount, output) -> {
            double[] values = ((DoubleColumn) arguments[0]).values();
            LongColumn digitCounts = (LongColumn) arguments[1];
            double[] results = output.getDoubles(rowCount);
            long digitCount = digitCounts.values()[0];
            double scale = Power.compute(10, Math.abs((double) digitCount));
            if (hasConstantDigitCount
                    && !digitCounts.isNull(0)
                    && digitCount >= 0
                    && Double.isFinite(scale)
                    && areSmall(values, SMALL_LIMIT / scale, rowCount)) {
                roundSmallValues(values, scale, increment, rowCount, results);
                return new DoubleColumn(results);
            }
            for (int row = 0; row < rowCount; row++) {
                if (digitCounts.values()[row] != digitCount) {
                    digitCount = digitCounts.values()[row];
                    scale = Power.compute(10, Math.abs((double) digitCount));
                }
                results[row] =
                        digitCounts.isNull(row) ? Double.NaN : round(values[row], digitCount < 0, scale, increment);
            }
            return new DoubleColumn(results);
        };
        return new Operation(
                kernel, DataType.DOUBLE, hasConstantDigitCount ? 4 * Operation.SIMD_NANOS : Operation.CALL_NANOS);
    }

    /** Rounds to nearest, ties to even, and returns true; or returns false if a value is large. NaN gives any result. */
    static boolean convertSmallValues(double[] values, int rowCount, long[] results) {
        if (!areSmall(values, SMALL_LIMIT, rowCount)) {
            return false;
        }
        int row = 0;
        for (; row < DOUBLES.loopBound(rowCount); row += DOUBLES.length()) {
            DoubleVector.fromArray(DOUBLES, values, row)
                    .add(INTEGER_BIAS)
                    .reinterpretAsLongs()
                    .sub(INTEGER_BIAS_BITS)
                    .intoArray(results, row);
        }
        for (; row < rowCount; row++) {
            results[row] = (long) Math.rint(values[row]);
        }
        return true;
    }

    /** Returns true if no magnitude reaches the limit. */
    static boolean areSmall(double[] values, double limit, int rowCount) {
        int row = 0;
        for (; row < DOUBLES.loopBound(rowCount); row += DOUBLES.length()) {
            if (DoubleVector.fromArray(DOUBLES, values, row)
                    .abs()
                    .compare(VectorOperators.GE, limit)
                    .anyTrue()) {
                return false;
            }
        }
        for (; row < rowCount; row++) {
            if (Math.abs(values[row]) >= limit) {
                return false;
            }
        }
        return true;
    }

    private static void roundSmallValues(
            double[] values, double scale, double increment, int rowCount, double[] results) {
        for (int row = 0; row < rowCount; row++) {
            results[row] = Math.signum(values[row]) * Math.floor(Math.abs(values[row] * scale) + increment) / scale;
        }
    }

    private static double round(double value, boolean divides, double scale, double increment) {
        double rounded = Math.signum(value) * Math.floor(Math.abs(divides ? value / scale : value * scale) + increment);
        double result = divides ? rounded * scale : rounded / scale;
        if (Double.isFinite(result)) {
            return result;
        }
        return rounded == 0 && divides ? rounded : value;
    }
}
