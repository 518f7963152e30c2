package org.skyshard.executor.kernel.numeric;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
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

    /** Between this magnitude and its reciprocal, no step of {@link #multiplyFactors} overflows or underflows. */
    private static final double MAXIMUM_MULTIPLIED_BASE = 0x1p200;

    private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;

    private Power() {}

    /** Returns NaN if an argument is NaN, and outside the domain, which excludes a negative power of zero. */
    static double compute(double base, double exponent) {
        double logarithm = Logarithm.NATURAL.compute(base);
        double product = exponent * logarithm;
        return isRegular(base, exponent, product)
                ? computeRegular(base, exponent, logarithm)
                : computeSpecial(base, exponent);
    }

    private static double computeRegular(double base, double exponent, double logarithm) {
        return Exponential.computeModerate(
                exponent * logarithm, getProductError(exponent, logarithm, Logarithm.NATURAL.computeRemainder(base)));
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
        int row = 0;
        while (row < rowCount) {
            row = skipRegularVectors(bases, exponents, products, row, rowCount);
            for (int end = Math.min(rowCount, row + DOUBLES.length()); row < end; row++) {
                if (!isRegular(bases[row], exponents[row], products[row])) {
                    results[row] = computeSpecial(bases[row], exponents[row]);
                }
            }
        }
    }

    /** Returns the first row of the first vector that may need {@link #computeSpecial}. NaN arguments already gave NaN. */
    private static int skipRegularVectors(
            double[] bases, double[] exponents, double[] products, int start, int rowCount) {
        int row = start;
        for (; row < DOUBLES.loopBound(rowCount); row += DOUBLES.length()) {
            DoubleVector base = DoubleVector.fromArray(DOUBLES, bases, row);
            DoubleVector exponent = DoubleVector.fromArray(DOUBLES, exponents, row);
            VectorMask<Double> isInteger = exponent.add(0x1.8p52).sub(0x1.8p52).eq(exponent);
            if (base.compare(VectorOperators.LE, 0.0)
                    .or(DoubleVector.fromArray(DOUBLES, products, row)
                            .abs()
                            .compare(VectorOperators.GE, Exponential.MAXIMUM_ARGUMENT))
                    .or(exponent.abs().compare(VectorOperators.GT, MAXIMUM_EXPONENT))
                    .or(exponent.eq(0.5))
                    .or(isInteger)
                    .anyTrue()) {
                break;
            }
        }
        return row;
    }

    /** Returns true for the exponents that {@link #computeIntegerPowers} supports. */
    static boolean isMultiplied(double exponent) {
        return exponent == 3 || exponent == 4 || exponent == -1 || exponent == -2;
    }

    /** The kernel for a constant exponent, with the bits of {@link #compute(double, double)}. */
    static void computeIntegerPowers(double[] bases, int exponent, int rowCount, double[] results) {
        switch (exponent) {
            case 3 -> {
                for (int row = 0; row < rowCount; row++) {
                    results[row] = computeCube(bases[row]);
                }
            }
            case 4 -> {
                for (int row = 0; row < rowCount; row++) {
                    results[row] = computeFourthPower(bases[row]);
                }
            }
            case -2 -> {
                for (int row = 0; row < rowCount; row++) {
                    results[row] = computeInverseSquare(bases[row]);
                }
            }
            default -> {
                for (int row = 0; row < rowCount; row++) {
                    results[row] = 1 / bases[row];
                }
            }
        }
        for (int row = skipModerateVectors(bases, rowCount); row < rowCount; row++) {
            if (!isModerate(bases[row])) {
                results[row] = computeSpecial(bases[row], exponent);
            }
        }
    }

    private static int skipModerateVectors(double[] bases, int rowCount) {
        int row = 0;
        for (; row < DOUBLES.loopBound(rowCount); row += DOUBLES.length()) {
            DoubleVector magnitude = DoubleVector.fromArray(DOUBLES, bases, row).abs();
            if (magnitude
                    .lt(1 / MAXIMUM_MULTIPLIED_BASE)
                    .or(magnitude.compare(VectorOperators.GT, MAXIMUM_MULTIPLIED_BASE))
                    .anyTrue()) {
                break;
            }
        }
        return row;
    }

    private static boolean isModerate(double base) {
        return Math.abs(base) >= 1 / MAXIMUM_MULTIPLIED_BASE && Math.abs(base) <= MAXIMUM_MULTIPLIED_BASE;
    }

    private static double multiplyFactors(double base, int exponent) {
        return switch (exponent) {
            case 3 -> computeCube(base);
            case 4 -> computeFourthPower(base);
            case -2 -> computeInverseSquare(base);
            default -> 1 / base;
        };
    }

    /** This and the next two compensate the rounding error of the square. */
    private static double computeCube(double base) {
        double square = base * base;
        return Math.fma(square, base, Math.fma(base, base, -square) * base);
    }

    private static double computeFourthPower(double base) {
        double square = base * base;
        return Math.fma(square, square, Math.fma(base, base, -square) * (square + square));
    }

    private static double computeInverseSquare(double base) {
        double square = base * base;
        double inverse = 1 / square;
        return Math.fma(inverse, Math.fma(-inverse, square, 1) - inverse * Math.fma(base, base, -square), inverse);
    }

    private static double getProductError(double exponent, double logarithm, double remainder) {
        return Math.fma(exponent, remainder, Math.fma(exponent, logarithm, -(exponent * logarithm)));
    }

    private static boolean isRegular(double base, double exponent, double product) {
        return Math.abs(product) < Exponential.MAXIMUM_ARGUMENT
                && Math.abs(exponent) <= MAXIMUM_EXPONENT
                && exponent != 2
                && exponent != 0.5
                && !isMultiplied(exponent)
                && !isDecimalFraction(base, exponent);
    }

    private static boolean isDecimalFraction(double base, double exponent) {
        return base == 10 && exponent == Math.rint(exponent) && exponent < -2 && exponent >= -MAXIMUM_EXACT_DIGITS;
    }

    private static double computeSpecial(double base, double exponent) {
        if (Double.isNaN(base) || Double.isNaN(exponent) || base == 0 && exponent < 0) {
            return Double.NaN;
        }
        if (isDecimalFraction(base, exponent)) {
            // One correctly rounded division, so that the result equals a literal such as 1e-21.
            return 1 / compute(base, -exponent);
        }
        if (isMultiplied(exponent) && isModerate(base)) {
            return multiplyFactors(base, (int) exponent);
        }
        if (base < 0 && exponent == Math.rint(exponent) && Math.abs(exponent) <= MAXIMUM_EXPONENT) {
            return (((long) exponent & 1) == 0 ? 1 : -1) * compute(-base, exponent);
        }
        return Math.abs(base) == 1 && Double.isInfinite(exponent) ? 1 : StrictMath.pow(base, exponent);
    }
}
