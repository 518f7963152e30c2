package org.skyshard.executor.aggregate;

import java.math.BigInteger;

/**
 * A column of numbers {@code mantissa * 2^exponent}, with an unbounded exponent. A nonzero mantissa has 61 to 63
 * significant bits, the last of which is set if anything was discarded, so that rounding it to a double gives the
 * correctly rounded exact value. Rows are zero until they are set. The getters return NaN for an undefined row.
 */
final class Quotients {
    private static final long UNDEFINED = Long.MIN_VALUE;
    private static final int SUBNORMAL_EXPONENT = -1074;

    private final long[] mantissas;
    private final int[] exponents;

    Quotients(int count) {
        mantissas = new long[count];
        exponents = new int[count];
    }

    void setUndefined(int row) {
        mantissas[row] = UNDEFINED;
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
        mantissas[row] = (magnitude ^ sign) - sign;
        exponents[row] = exponent - shift;
    }

    /** Sets a row to {@code dividend * 2^exponent / divisor}, for any positive divisor. */
    void setQuotient(int row, BigInteger dividend, BigInteger divisor, int exponent) {
        BigInteger magnitude = dividend.abs();
        int shift = 62 + divisor.bitLength() - magnitude.bitLength();
        BigInteger[] result =
                magnitude.shiftLeft(Math.max(shift, 0)).divideAndRemainder(divisor.shiftLeft(Math.max(-shift, 0)));
        mantissas[row] = (result[0].longValueExact() | result[1].signum()) * dividend.signum();
        exponents[row] = exponent - shift;
    }

    int getSign(int row) {
        return Long.signum(mantissas[row]);
    }

    /** Returns the row rounded to nearest, ties to even; never -0.0. */
    double getValue(int row) {
        double value = Math.scalb(getMantissa(row), exponents[row]);
        return Math.abs(value) <= Double.MIN_NORMAL && mantissas[row] != 0 ? roundToSubnormal(row) : value;
    }

    /** Returns the square root of the row rounded to 53 bits, even if that would overflow or underflow a double. */
    double getSquareRoot(int row) {
        return computeSquareRoot(getMantissa(row), exponents[row]);
    }

    /** Returns the ratio of two rows that are each rounded to 53 bits, or NaN if the divisor is zero. */
    double getRatio(int row, Quotients divisors) {
        return Math.scalb(divideMantissas(row, divisors), exponents[row] - divisors.exponents[row]) + 0.0;
    }

    double getRatioSquareRoot(int row, Quotients divisors) {
        return computeSquareRoot(divideMantissas(row, divisors), exponents[row] - divisors.exponents[row]);
    }

    private double divideMantissas(int row, Quotients divisors) {
        return divisors.mantissas[row] == 0 ? Double.NaN : getMantissa(row) / divisors.getMantissa(row);
    }

    private double getMantissa(int row) {
        return mantissas[row] == UNDEFINED ? Double.NaN : (double) mantissas[row];
    }

    /** Rounds once, to a multiple of the smallest subnormal; converting the mantissa first would round twice. */
    private double roundToSubnormal(int row) {
        int shift = SUBNORMAL_EXPONENT - exponents[row];
        if (shift >= Long.SIZE) {
            return 0;
        }
        long magnitude = Math.abs(mantissas[row]);
        long rounded = magnitude + (1L << shift - 1) - 1 + (magnitude >>> shift & 1) >>> shift;
        return Double.longBitsToDouble(rounded) * getSign(row) + 0.0;
    }

    private static double computeSquareRoot(double mantissa, int exponent) {
        return Math.scalb(Math.sqrt(mantissa * (1 + (exponent & 1))), exponent >> 1);
    }
}
