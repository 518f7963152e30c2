package org.skyshard.executor.aggregate.state;

import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.skyshard.executor.aggregate.input.ValueKernels;
import org.skyshard.executor.operator.ArrayLease;

/**
 * A column of exact quotients, each rounded once to 53 bits. Where a double could overflow or underflow, a row also
 * keeps an unbounded exponent, for square roots and ratios. An undefined row is NaN.
 */
public final class Quotients {
    private static final int SUBNORMAL_EXPONENT = -1074;

    private final double[] values;
    /** The rows are {@code mantissas[i] * 2^exponents[i]}; without exponents, the mantissas are the values. */
    private final double[] mantissas;

    private final int @Nullable [] exponents;

    /** All rows are zero. If {@code bounded}, any other must have a magnitude between 2^-500 and 2^500. */
    Quotients(int count, boolean bounded, ArrayLease lease) {
        values = lease.takeDoubles(count);
        Arrays.fill(values, 0, count + ValueKernels.LANES, 0);
        mantissas = bounded ? values : new double[count];
        exponents = bounded ? null : new int[count];
    }

    /** Returns the rows rounded to nearest, ties to even, and never -0.0. The array is padded. */
    public double[] getValues() {
        return values;
    }

    public void setValue(int row, double zeroOrNaN) {
        values[row] = zeroOrNaN;
        mantissas[row] = zeroOrNaN;
    }

    /**
     * Sets a row to {@code (high + low / 2^64) * 2^exponent / divisor}, negated if {@code sign} is -1.
     *
     * @param high in [2^62, 2^63)
     * @param divisor in [1, 2^31)
     */
    void setQuotient(int row, long sign, long high, long low, long divisor, int exponent) {
        int shift = 63 - Long.numberOfLeadingZeros(divisor);
        long partialQuotient = high / divisor;
        long dividend = high - partialQuotient * divisor << shift | low >>> 1 >>> ~shift;
        long nextQuotient = dividend / divisor;
        long discarded = dividend - nextQuotient * divisor | low << shift;
        long magnitude = partialQuotient << shift | nextQuotient | (discarded | -discarded) >>> 63;
        setRounded(row, (magnitude ^ sign) - sign, exponent - shift);
    }

    /** Sets a row to {@code dividend * 2^exponent / divisor}, for any positive divisor. */
    void setQuotient(int row, BigInteger dividend, BigInteger divisor, int exponent) {
        BigInteger magnitude = dividend.abs();
        int shift = 62 + divisor.bitLength() - magnitude.bitLength();
        BigInteger[] result =
                magnitude.shiftLeft(Math.max(shift, 0)).divideAndRemainder(divisor.shiftLeft(Math.max(-shift, 0)));
        setRounded(row, (result[0].longValueExact() | result[1].signum()) * dividend.signum(), exponent - shift);
    }

    public double getSign(int row) {
        return Math.signum(mantissas[row]);
    }

    /** Overwrites and returns the array of {@link #getValues}. */
    public double[] computeSquareRoots(int count) {
        if (exponents == null) {
            for (int row = 0; row < count; row++) {
                values[row] = Math.sqrt(values[row]);
            }
        } else {
            for (int row = 0; row < count; row++) {
                values[row] = computeSquareRoot(mantissas[row], exponents[row]);
            }
        }
        return values;
    }

    /** Returns the ratio of two rows, or NaN if the divisor is zero. */
    public double getRatio(int row, Quotients divisors) {
        return Math.scalb(divideMantissas(row, divisors), getExponent(row) - divisors.getExponent(row)) + 0.0;
    }

    public double getRatioSquareRoot(int row, Quotients divisors) {
        return computeSquareRoot(divideMantissas(row, divisors), getExponent(row) - divisors.getExponent(row));
    }

    /** {@code mantissa} has 61 to 63 significant bits, the last of which is set if any later bit was discarded. */
    private void setRounded(int row, long mantissa, int exponent) {
        double value = Math.scalb((double) mantissa, exponent);
        values[row] =
                Math.abs(value) > Double.MIN_NORMAL || mantissa == 0 ? value : roundToSubnormal(mantissa, exponent);
        if (exponents != null) {
            mantissas[row] = (double) mantissa;
            exponents[row] = exponent;
        }
    }

    private int getExponent(int row) {
        return exponents == null ? 0 : exponents[row];
    }

    private double divideMantissas(int row, Quotients divisors) {
        return divisors.mantissas[row] == 0 ? Double.NaN : mantissas[row] / divisors.mantissas[row];
    }

    /** Rounds once, to a multiple of the smallest subnormal; converting the mantissa first would round twice. */
    private static double roundToSubnormal(long mantissa, int exponent) {
        int shift = SUBNORMAL_EXPONENT - exponent;
        if (shift >= Long.SIZE) {
            return 0;
        }
        long magnitude = Math.abs(mantissa);
        long rounded = magnitude + (1L << shift - 1) - 1 + (magnitude >>> shift & 1) >>> shift;
        return Double.longBitsToDouble(rounded) * Long.signum(mantissa) + 0.0;
    }

    private static double computeSquareRoot(double mantissa, int exponent) {
        return Math.scalb(Math.sqrt(mantissa * (1 + (exponent & 1))), exponent >> 1);
    }
}
