package org.skyshard.executor.kernel.numeric;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * EXP within one ulp, from IEEE operations in a fixed order: {@code 2^k} times the Taylor series of the remainder after
 * {@code k * ln(2)}. The argument is an unevaluated sum {@code high + low}, which {@link Power} needs.
 */
final class Exponential {
    /** Below this magnitude of the argument, the result is a normal number. */
    static final double MAXIMUM_ARGUMENT = 700;

    private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
    private static final double LN_2 = 0.6931471805599453;
    private static final double LN_2_REMAINDER = 2.3190468138462996e-17;
    /** The low bits of the sum of this and k hold the exponent field of {@code 2^k}. */
    private static final double EXPONENT_BIAS = 0x1.8p52 + Double.MAX_EXPONENT;

    private Exponential() {}

    static void compute(double[] values, int rowCount, double[] results) {
        Arrays.fill(results, 0, rowCount, 0);
        computeModerate(values, results, rowCount);
        if (!RoundingKernels.areSmall(values, MAXIMUM_ARGUMENT, rowCount)) {
            for (int row = 0; row < rowCount; row++) {
                if (Math.abs(values[row]) >= MAXIMUM_ARGUMENT) {
                    results[row] = StrictMath.exp(values[row]);
                }
            }
        }
    }

    /** Requires a magnitude below {@link #MAXIMUM_ARGUMENT}. */
    static double computeModerate(double high, double low) {
        return computeSignificand(high, low) * computeScale(high);
    }

    /** Replaces each low part by the result; that is arbitrary from {@link #MAXIMUM_ARGUMENT} on. */
    static void computeModerate(double[] high, double[] low, int rowCount) {
        computeSignificands(high, low, rowCount);
        int row = 0;
        for (; row < DOUBLES.loopBound(rowCount); row += DOUBLES.length()) {
            DoubleVector.fromArray(DOUBLES, high, row)
                    .mul(1 / LN_2)
                    .add(EXPONENT_BIAS)
                    .reinterpretAsLongs()
                    .lanewise(VectorOperators.LSHL, 52)
                    .reinterpretAsDoubles()
                    .mul(DoubleVector.fromArray(DOUBLES, low, row))
                    .intoArray(low, row);
        }
        for (; row < rowCount; row++) {
            low[row] *= computeScale(high[row]);
        }
    }

    private static void computeSignificands(double[] high, double[] low, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            low[row] = computeSignificand(high[row], low[row]);
        }
    }

    private static double computeScale(double high) {
        return Double.longBitsToDouble(Double.doubleToRawLongBits(high * (1 / LN_2) + EXPONENT_BIAS) << 52);
    }

    private static double computeSignificand(double high, double low) {
        double binaryExponent = (high * (1 / LN_2) + EXPONENT_BIAS) - EXPONENT_BIAS;
        double reduced = Math.fma(binaryExponent, -LN_2, high);
        double reducedLow = Math.fma(binaryExponent, -LN_2_REMAINDER, low);
        double tail = computeTail(reduced);
        double sum = 1 + reduced;
        return sum + (tail + Math.fma(reducedLow, sum + tail, (1 - sum) + reduced));
    }

    /** The Taylor series from its square term on. Nodes inline, and so vectorize, only methods of up to 100 bytes. */
    private static double computeTail(double reduced) {
        double square = reduced * reduced;
        double odd = evaluateOddTerms(square);
        double even = Math.fma(Math.fma(square, 1.0 / 87178291200L, 1.0 / 479001600), square, 1.0 / 3628800);
        even = Math.fma(Math.fma(Math.fma(even, square, 1.0 / 40320), square, 1.0 / 720), square, 1.0 / 24);
        return Math.fma(square, 0.5, square * Math.fma(even, square, odd * reduced));
    }

    private static double evaluateOddTerms(double square) {
        double odd = Math.fma(Math.fma(square, 1.0 / 6227020800L, 1.0 / 39916800), square, 1.0 / 362880);
        return Math.fma(Math.fma(Math.fma(odd, square, 1.0 / 5040), square, 1.0 / 120), square, 1.0 / 6);
    }
}
