package org.skyshard.executor.kernel.numeric;

import org.apache.commons.math3.special.Erf;

/** Functions of one DOUBLE that {@link StrictMath} lacks. Each gives the same bits on every processor, and NaN for NaN. */
final class SpecialFunctions {
    private static final double LN_2 = StrictMath.log(2);
    private static final double ERF_SLOPE = 2 / Math.sqrt(Math.PI);
    /** The square of a smaller magnitude is negligible beside 1. */
    private static final double LINEAR_BOUND = 0x1p-28;

    private SpecialFunctions() {}

    /** Is exact for powers of two. */
    static double computeLog2(double value) {
        if (!(value > 0)) {
            return Double.NaN;
        }
        if (value < Double.MIN_NORMAL) {
            return computeLog2(value * 0x1p54) - 54;
        }
        // A significand on either side of 1 avoids cancellation for a value just below 1.
        int exponent = Math.getExponent(value * Math.sqrt(2));
        return exponent + StrictMath.log(Math.scalb(value, -exponent)) / LN_2;
    }

    static double computeAsinh(double value) {
        double magnitude = Math.abs(value);
        double square = value * value;
        return Math.copySign(
                magnitude > 1 / LINEAR_BOUND
                        ? StrictMath.log(magnitude) + LN_2
                        : StrictMath.log1p(magnitude + square / (1 + Math.sqrt(1 + square))),
                value);
    }

    /** Commons Math uses no processor-specific intrinsic. It squares {@code value}, which can underflow. */
    static double computeErf(double value) {
        return Math.abs(value) >= LINEAR_BOUND ? Erf.erf(value) : ERF_SLOPE * value;
    }

    /** Returns the equivalent angle in [0, 360). */
    static double wrapLongitude(double degrees) {
        if (degrees >= 0 && degrees < 360) {
            return degrees;
        }
        double remainder = degrees % 360;
        return remainder < 0 ? (remainder + 360) % 360 : remainder;
    }
}
