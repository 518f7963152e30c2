package org.skyshard.executor.kernel;

/**
 * POWER, within one ulp, from IEEE operations in a fixed order. It is {@code exp(exponent * ln(base))} with the
 * logarithm and the product in twice the precision, which is accurate enough for moderate exponents and several times
 * faster than {@link StrictMath#pow}.
 */
final class Power {
    /** The logarithm's absolute error is multiplied by the exponent. */
    private static final double MAXIMUM_EXPONENT = 24;
    /** The result is then a normal number. */
    private static final double MAXIMUM_LOGARITHM = 700;

    /** The greatest power of ten that a double holds exactly. */
    private static final int MAXIMUM_EXACT_DIGITS = 22;

    private static final double LN_2 = 0.6931471805599453;
    private static final double LN_2_REMAINDER = 2.3190468138462996e-17;

    private Power() {}

    /** Returns NaN if an argument is NaN, and outside the domain, which excludes a negative power of zero. */
    static double compute(double base, double exponent) {
        if (base == 10 && exponent < 0 && exponent >= -MAXIMUM_EXACT_DIGITS && exponent == Math.rint(exponent)) {
            // One correctly rounded division, so that the result equals a literal such as 1e-21.
            return 1 / compute(base, -exponent);
        }
        if (base > 0 && Math.abs(exponent) <= MAXIMUM_EXPONENT && exponent != 2 && exponent != 0.5) {
            double logarithm = Logarithm.NATURAL.compute(base);
            double product = exponent * logarithm;
            if (Math.abs(product) < MAXIMUM_LOGARITHM) {
                double error = Math.fma(exponent, logarithm, -product);
                return computeExponential(product, Math.fma(exponent, Logarithm.NATURAL.computeRemainder(base), error));
            }
        }
        if (Double.isNaN(base) || Double.isNaN(exponent) || base == 0 && exponent < 0) {
            return Double.NaN;
        }
        return Math.abs(base) == 1 && Double.isInfinite(exponent) ? 1 : StrictMath.pow(base, exponent);
    }

    /** Returns {@code exp(high + low)}, from the Taylor series of the remainder after a multiple of ln(2). */
    private static double computeExponential(double high, double low) {
        double binaryExponent = Math.rint(high * (1 / LN_2));
        double reduced = Math.fma(-binaryExponent, LN_2, high);
        double reducedLow = Math.fma(-binaryExponent, LN_2_REMAINDER, low);
        double square = reduced * reduced;
        double odd = Math.fma(Math.fma(square, 1.0 / 6227020800L, 1.0 / 39916800), square, 1.0 / 362880);
        odd = Math.fma(Math.fma(Math.fma(odd, square, 1.0 / 5040), square, 1.0 / 120), square, 1.0 / 6);
        double even = Math.fma(Math.fma(square, 1.0 / 87178291200L, 1.0 / 479001600), square, 1.0 / 3628800);
        even = Math.fma(Math.fma(Math.fma(even, square, 1.0 / 40320), square, 1.0 / 720), square, 1.0 / 24);
        double series = Math.fma(even, square, odd * reduced);
        double tail = Math.fma(square, 0.5, square * series);
        double sum = 1 + reduced;
        double error = (1 - sum) + reduced;
        double result = sum + (tail + Math.fma(reducedLow, sum + tail, error));
        return result * Double.longBitsToDouble((long) binaryExponent + Double.MAX_EXPONENT << 52);
    }
}
