package org.skyshard.executor.kernel.numeric;

/**
 * SIN and COS of radians within one ulp, from IEEE operations in a fixed order. The loops have no branches, so the JIT
 * compiler vectorizes them: both Taylor series are evaluated, and weighted by 0 or 1 according to the quadrant.
 */
final class Sine {
    /** Three parts of pi / 2 reduce arguments below this magnitude to full precision. */
    private static final double MAXIMUM_ARGUMENT = 0x1p30;

    private static final double HALF_PI = Math.PI / 2;
    private static final double HALF_PI_SECOND_PART = 6.123233995736766e-17;
    private static final double HALF_PI_THIRD_PART = -1.4973849048591698e-33;

    private Sine() {}

    static void computeSines(double[] values, int rowCount, double[] results) {
        compute(values, 0, rowCount, results);
    }

    static void computeCosines(double[] values, int rowCount, double[] results) {
        compute(values, 1, rowCount, results);
    }

    private static void compute(double[] values, double quadrantShift, int rowCount, double[] results) {
        computeReductionErrors(values, rowCount, results);
        computeModerate(values, quadrantShift, rowCount, results);
        if (!RoundingKernels.areSmall(values, MAXIMUM_ARGUMENT, rowCount)) {
            for (int row = 0; row < rowCount; row++) {
                if (Math.abs(values[row]) >= MAXIMUM_ARGUMENT) {
                    results[row] = quadrantShift == 0 ? StrictMath.sin(values[row]) : StrictMath.cos(values[row]);
                }
            }
        }
    }

    /** A loop of its own, because the compiler does not vectorize a larger one. */
    private static void computeReductionErrors(double[] values, int rowCount, double[] errors) {
        for (int row = 0; row < rowCount; row++) {
            double quadrants = Math.rint(values[row] * (1 / HALF_PI));
            double coarse = Math.fma(quadrants, -HALF_PI, values[row]);
            double fine = quadrants * -HALF_PI_SECOND_PART;
            double angle = coarse + fine;
            double addedPart = angle - coarse;
            double sumError = (coarse - (angle - addedPart)) + (fine - addedPart);
            errors[row] =
                    Math.fma(quadrants, -HALF_PI_THIRD_PART, sumError - Math.fma(quadrants, HALF_PI_SECOND_PART, fine));
        }
    }

    /** Replaces each reduction error by the result. */
    private static void computeModerate(double[] values, double quadrantShift, int rowCount, double[] results) {
        for (int row = 0; row < rowCount; row++) {
            double quadrants = Math.rint(values[row] * (1 / HALF_PI));
            double angle = Math.fma(quadrants, -HALF_PI, values[row]) + quadrants * -HALF_PI_SECOND_PART;
            double angleLow = results[row];
            double square = angle * angle;
            double odd = Math.fma(
                    Math.fma(square, 1.0 / 355687428096000L, -1.0 / 1307674368000L), square, 1.0 / 6227020800L);
            odd = Math.fma(Math.fma(Math.fma(odd, square, -1.0 / 39916800), square, 1.0 / 362880), square, -1.0 / 5040);
            odd = Math.fma(Math.fma(odd, square, 1.0 / 120), square, -1.0 / 6);
            double even =
                    Math.fma(Math.fma(square, 1.0 / 20922789888000L, -1.0 / 87178291200L), square, 1.0 / 479001600);
            even = Math.fma(Math.fma(Math.fma(even, square, -1.0 / 3628800), square, 1.0 / 40320), square, -1.0 / 720);
            even = Math.fma(even, square, 1.0 / 24);
            double leading = Math.fma(square, -0.5, 1);
            double sine = angle + Math.fma(angle * square, odd, angleLow * leading);
            double leadingError = Math.fma(square, -0.5, 1 - leading) - angle * angleLow;
            double cosine = leading + Math.fma(square * square, even, leadingError);
            double shifted = quadrants + quadrantShift;
            // From -2 to 2; the two weights are the cosine and the sine of this many right angles.
            double quadrant = Math.fma(Math.rint(shifted * 0.25), -4, shifted);
            double magnitude = Math.abs(quadrant);
            results[row] = Math.fma(sine, 1 - magnitude, cosine * (quadrant * (2 - magnitude)));
        }
    }
}
