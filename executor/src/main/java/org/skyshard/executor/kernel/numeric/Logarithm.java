package org.skyshard.executor.kernel.numeric;

import java.math.BigDecimal;
import java.math.MathContext;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/**
 * Logarithms within 0.55 ulp, so exact at powers of ten. The scalar and SIMD forms perform the same IEEE operations in
 * the same order, and so give the same bits. The logarithm of a value that is not positive is NaN.
 *
 * <p>With {@code x = 2^k * (1 + f)}, {@code 1 + f} within a factor sqrt(2) of one, and {@code s = f / (2 + f)}:
 * {@code ln(x) = k * ln(2) + 2 * (s + s^3 / 3 + s^5 / 5 + ...)}. The two leading terms keep their rounding errors.
 */
public enum Logarithm {
    NATURAL("1"),
    DECIMAL("2.302585092994045684017991454684364207601");

    private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
    private static final long SQRT_HALF_BITS = Double.doubleToRawLongBits(Math.sqrt(0.5));
    private static final long EXPONENT_MASK = -1L << 52;
    /** Adding a small integer to the bits of this value adds it to the value, which converts it without AVX-512. */
    private static final double INTEGER_BIAS = 0x1.8p52;

    private static final long INTEGER_BIAS_BITS = Double.doubleToRawLongBits(INTEGER_BIAS);
    private static final int SUBNORMAL_SHIFT = 54;

    /** The logarithm of two; its product with any exponent is exact. */
    private final double exponentHigh;

    private final double exponentLow;
    /** Two divided by the natural logarithm of the base. */
    private final double scaleHigh;

    private final double scaleLow;

    Logarithm(String naturalLogarithmOfBase) {
        BigDecimal divisor = new BigDecimal(naturalLogarithmOfBase);
        BigDecimal exponent =
                new BigDecimal("0.693147180559945309417232121458176568075").divide(divisor, MathContext.DECIMAL128);
        exponentHigh = Math.rint(exponent.doubleValue() * 0x1p40) * 0x1p-40;
        exponentLow = exponent.subtract(new BigDecimal(exponentHigh)).doubleValue();
        BigDecimal scale = BigDecimal.TWO.divide(divisor, MathContext.DECIMAL128);
        scaleHigh = scale.doubleValue();
        scaleLow = scale.subtract(new BigDecimal(scaleHigh)).doubleValue();
    }

    public double compute(double value) {
        if (!(value > 0) || value == Double.POSITIVE_INFINITY) {
            return value > 0 ? value : Double.NaN;
        }
        return evaluateSeries(value, false);
    }

    /** Returns the true logarithm minus the computed one, within 2^-59, for a positive finite value. */
    double computeRemainder(double value) {
        return evaluateSeries(value, true);
    }

    private double evaluateSeries(double value, boolean returnsRemainder) {
        int shift = value < Double.MIN_NORMAL ? SUBNORMAL_SHIFT : 0;
        long bits = Double.doubleToRawLongBits(shift == 0 ? value : Math.scalb(value, shift));
        long offset = bits - SQRT_HALF_BITS;
        double exponent = (double) ((offset >> 52) - shift);
        double fraction = Double.longBitsToDouble(bits - (offset & EXPONENT_MASK)) - 1;
        double ratio = fraction / (fraction + 2);
        double residual = Math.fma(-ratio, fraction, Math.fma(ratio, -2, fraction));
        double square = ratio * ratio;
        double series = Math.fma(Math.fma(square, 1.0 / 21, 1.0 / 19), square, 1.0 / 17);
        series = Math.fma(Math.fma(Math.fma(series, square, 1.0 / 15), square, 1.0 / 13), square, 1.0 / 11);
        series = Math.fma(Math.fma(Math.fma(series, square, 1.0 / 9), square, 1.0 / 7), square, 1.0 / 5);
        series = Math.fma(series, square, 1.0 / 3);
        double tail = Math.fma(ratio * square, series, residual * Math.fma(ratio, -0.5, 0.5));
        double product = ratio * scaleHigh;
        double exponentTerm = exponent * exponentHigh;
        double sum = exponentTerm + product;
        double error = Math.fma(ratio, scaleHigh, exponentTerm - sum);
        error = Math.fma(exponent, exponentLow, Math.fma(ratio, scaleLow, error));
        double correction = Math.fma(tail, scaleHigh, error);
        double result = sum + correction;
        return returnsRemainder ? (sum - result) + correction : result;
    }

    /** The arrays are distinct. */
    void compute(double[] values, int rowCount, double[] results) {
        compute(values, rowCount, results, null);
    }

    /** Also stores each {@link #computeRemainder}, if there is an array for them. */
    void compute(double[] values, int rowCount, double[] results, double @Nullable [] remainders) {
        int vectorEnd = DOUBLES.loopBound(rowCount);
        // The results overwrite the remainders if there is no array for those, which keeps the loop free of branches.
        boolean hasExtremeValue = computeNormal(values, vectorEnd, results, remainders == null ? results : remainders);
        for (int row = hasExtremeValue ? 0 : vectorEnd; row < rowCount; row++) {
            results[row] = compute(values[row]);
            if (remainders != null) {
                remainders[row] = computeRemainder(values[row]);
            }
        }
    }

    /** Returns true if some value is subnormal or infinite, whose result is then wrong. */
    private boolean computeNormal(double[] values, int endRow, double[] results, double[] remainders) {
        boolean hasExtremeValue = false;
        for (int row = 0; row < endRow; row += DOUBLES.length()) {
            DoubleVector value = DoubleVector.fromArray(DOUBLES, values, row);
            LongVector bits = value.reinterpretAsLongs();
            LongVector offset = bits.sub(SQRT_HALF_BITS);
            DoubleVector exponent = offset.lanewise(VectorOperators.ASHR, 52)
                    .add(INTEGER_BIAS_BITS)
                    .reinterpretAsDoubles()
                    .sub(INTEGER_BIAS);
            DoubleVector fraction =
                    bits.sub(offset.and(EXPONENT_MASK)).reinterpretAsDoubles().sub(1);
            DoubleVector ratio = fraction.div(fraction.add(2));
            DoubleVector residual = ratio.neg().fma(fraction, ratio.fma(DoubleVector.broadcast(DOUBLES, -2), fraction));
            DoubleVector square = ratio.mul(ratio);
            DoubleVector series = square.fma(
                            DoubleVector.broadcast(DOUBLES, 1.0 / 21), DoubleVector.broadcast(DOUBLES, 1.0 / 19))
                    .fma(square, DoubleVector.broadcast(DOUBLES, 1.0 / 17))
                    .fma(square, DoubleVector.broadcast(DOUBLES, 1.0 / 15))
                    .fma(square, DoubleVector.broadcast(DOUBLES, 1.0 / 13))
                    .fma(square, DoubleVector.broadcast(DOUBLES, 1.0 / 11))
                    .fma(square, DoubleVector.broadcast(DOUBLES, 1.0 / 9))
                    .fma(square, DoubleVector.broadcast(DOUBLES, 1.0 / 7))
                    .fma(square, DoubleVector.broadcast(DOUBLES, 1.0 / 5))
                    .fma(square, DoubleVector.broadcast(DOUBLES, 1.0 / 3));
            DoubleVector tail = ratio.mul(square)
                    .fma(
                            series,
                            residual.mul(ratio.fma(
                                    DoubleVector.broadcast(DOUBLES, -0.5), DoubleVector.broadcast(DOUBLES, 0.5))));
            DoubleVector scale = DoubleVector.broadcast(DOUBLES, scaleHigh);
            DoubleVector exponentTerm = exponent.mul(exponentHigh);
            DoubleVector sum = exponentTerm.add(ratio.mul(scale));
            DoubleVector error = ratio.fma(scale, exponentTerm.sub(sum));
            error = exponent.fma(
                    DoubleVector.broadcast(DOUBLES, exponentLow),
                    ratio.fma(DoubleVector.broadcast(DOUBLES, scaleLow), error));
            DoubleVector correction = tail.fma(scale, error);
            DoubleVector result = sum.add(correction);
            sum.sub(result).add(correction).intoArray(remainders, row);
            DoubleVector.broadcast(DOUBLES, Double.NaN)
                    .blend(result, value.compare(VectorOperators.GT, 0.0))
                    .intoArray(results, row);
            hasExtremeValue |= value.compare(VectorOperators.GT, 0.0)
                    .and(value.compare(VectorOperators.LT, Double.MIN_NORMAL))
                    .or(value.compare(VectorOperators.GT, Double.MAX_VALUE))
                    .anyTrue();
        }
        return hasExtremeValue;
    }
}
