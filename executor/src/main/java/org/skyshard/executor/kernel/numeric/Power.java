package org.skyshard.executor.kernel.numeric;

import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.executor.kernel.VectorBuffer;

/**
 * POWER, within one ulp, from IEEE operations in a fixed order. It is {@code exp(exponent * ln(base))} with the
 * logarithm and the product in twice the precision, which is accurate enough for moderate exponents and many times
 * faster than {@link StrictMath#pow}.
 */
final class Power {
    /** The logarithm's absolute error is multiplied by the exponent. */
    private static final double MAXIMUM_EXPONENT = 24;
    /** The greatest power of ten that a double holds exactly. */
    private static final int MAXIMUM_EXACT_DIGITS = 22;

    private Power() {}

    /** Returns NaN if an argument is NaN, and outside the domain, which excludes a negative power of zero. */
    static double compute(double base, double exponent) {
        double logarithm = Logarithm.NATURAL.compute(base);
        double product = exponent * logarithm;
        return isRegular(base, exponent, product)
                ? Exponential.computeModerate(
                        product, getProductError(exponent, logarithm, Logarithm.NATURAL.computeRemainder(base)))
                : computeSpecial(base, exponent);
    }

    /** The kernel, with the bits of {@link #compute(double, double)}. */
    static ColumnVector computeVectors(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        double[] bases = ((DoubleColumn) arguments[0]).values();
        double[] exponents = ((DoubleColumn) arguments[1]).values();
        double[] results = output.getDoubles(rowCount);
        VectorBuffer scratch = output.createScratch();
        double[] products = scratch.getDoubles(rowCount);
        Logarithm.NATURAL.compute(bases, rowCount, products, results);
        for (int row = 0; row < rowCount; row++) {
            results[row] = getProductError(exponents[row], products[row], results[row]);
            products[row] *= exponents[row];
        }
        exponentiateProducts(bases, exponents, products, rowCount, results);
        scratch.release();
        return new DoubleColumn(results);
    }

    /** As {@link #computeVectors}, with one logarithm for all rows. */
    static ColumnVector computeWithConstantBase(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        double[] bases = ((DoubleColumn) arguments[0]).values();
        double[] exponents = ((DoubleColumn) arguments[1]).values();
        double[] results = output.getDoubles(rowCount);
        VectorBuffer scratch = output.createScratch();
        double[] products = scratch.getDoubles(rowCount);
        double logarithm = Logarithm.NATURAL.compute(bases[0]);
        double remainder = Logarithm.NATURAL.computeRemainder(bases[0]);
        for (int row = 0; row < rowCount; row++) {
            results[row] = getProductError(exponents[row], logarithm, remainder);
            products[row] = logarithm * exponents[row];
        }
        exponentiateProducts(bases, exponents, products, rowCount, results);
        scratch.release();
        return new DoubleColumn(results);
    }

    /** Replaces each product's error in {@code results} by the power. */
    private static void exponentiateProducts(
            double[] bases, double[] exponents, double[] products, int rowCount, double[] results) {
        Exponential.computeModerate(products, results, rowCount);
        for (int row = 0; row < rowCount; row++) {
            if (!isRegular(bases[row], exponents[row], products[row])) {
                results[row] = computeSpecial(bases[row], exponents[row]);
            }
        }
    }

    private static double getProductError(double exponent, double logarithm, double remainder) {
        return Math.fma(exponent, remainder, Math.fma(exponent, logarithm, -(exponent * logarithm)));
    }

    private static boolean isRegular(double base, double exponent, double product) {
        return Math.abs(product) < Exponential.MAXIMUM_ARGUMENT
                && Math.abs(exponent) <= MAXIMUM_EXPONENT
                && exponent != 2
                && exponent != 0.5
                && !isDecimalFraction(base, exponent);
    }

    private static boolean isDecimalFraction(double base, double exponent) {
        return base == 10 && exponent == Math.rint(exponent) && exponent < 0 && exponent >= -MAXIMUM_EXACT_DIGITS;
    }

    private static double computeSpecial(double base, double exponent) {
        if (Double.isNaN(base) || Double.isNaN(exponent) || base == 0 && exponent < 0) {
            return Double.NaN;
        }
        if (isDecimalFraction(base, exponent)) {
            // One correctly rounded division, so that the result equals a literal such as 1e-21.
            return 1 / compute(base, -exponent);
        }
        if (base < 0 && exponent == Math.rint(exponent) && Math.abs(exponent) <= MAXIMUM_EXPONENT) {
            return (((long) exponent & 1) == 0 ? 1 : -1) * compute(-base, exponent);
        }
        return Math.abs(base) == 1 && Double.isInfinite(exponent) ? 1 : StrictMath.pow(base, exponent);
    }
}
