package org.skyshard.common.sky;

/**
 * Sine and cosine of angles in degrees, within 2 ulp. Range reduction in degrees is exact, so multiples of 90 give exact
 * results. Only IEEE 754 basic operations are used, so the bits do not depend on the processor.
 */
public final class DegreeMath {
    public static final double RADIANS_PER_DEGREE = Math.PI / 180;

    private DegreeMath() {}

    /** Returns NaN if {@code degrees} is not finite. */
    public static double sin(double degrees) {
        return evaluateSine(degrees, 0);
    }

    /** Returns NaN if {@code degrees} is not finite. */
    public static double cos(double degrees) {
        return evaluateSine(degrees, 1);
    }

    /** Returns the equivalent angle in [0, 360). */
    public static double normalizeLongitude(double degrees) {
        if (degrees >= 0 && degrees < 360) {
            return degrees + 0.0;
        }
        double remainder = degrees % 360;
        double shifted = remainder < 0 ? remainder + 360 : remainder + 0.0;
        return shifted == 360 ? 0 : shifted;
    }

    /** Equals {@link #sin} up to 45 degrees. It has no branch, so loops over it are vectorized. */
    static double sinWithinOctant(double degrees) {
        return evaluateSineSeries(degrees * RADIANS_PER_DEGREE);
    }

    /** Stores {@link #cos} of angles up to 90 degrees. Both series are weighted by 0 or 1, in loops that are vectorized. */
    static void computeCosinesWithinQuadrant(double[] degrees, int count, double[] results) {
        for (int i = 0; i < count; i++) {
            double quadrants = Math.rint(degrees[i] * (1.0 / 90));
            results[i] = (1 - Math.abs(quadrants)) * evaluateCosineSeries(degrees[i] * RADIANS_PER_DEGREE);
        }
        for (int i = 0; i < count; i++) {
            double quadrants = Math.rint(degrees[i] * (1.0 / 90));
            results[i] -= quadrants * sinWithinOctant(degrees[i] - 90 * quadrants);
        }
    }

    /** Replaces angles below 1e9 degrees by {@link #sin}, or by {@link #cos} if {@code quadrantShift} is 1, apart from the sign. */
    static void computeUnsignedSines(double[] degrees, double quadrantShift, int count, double[] scratch) {
        for (int i = 0; i < count; i++) {
            double quadrants = Math.rint(degrees[i] * (1.0 / 90));
            double halves = (quadrants + quadrantShift) * 0.5;
            scratch[i] = 2
                    * (halves - Math.floor(halves))
                    * evaluateCosineSeries((degrees[i] - 90 * quadrants) * RADIANS_PER_DEGREE);
        }
        for (int i = 0; i < count; i++) {
            double quadrants = Math.rint(degrees[i] * (1.0 / 90));
            // A cosine within the octant rounds to 1.
            degrees[i] = scratch[i] + (1 - Math.rint(scratch[i])) * sinWithinOctant(degrees[i] - 90 * quadrants);
        }
    }

    private static double evaluateSine(double degrees, int quadrantShift) {
        double angle = Math.abs(degrees) < 1e9 ? degrees : degrees % 360;
        double quadrants = Math.rint(angle * (1.0 / 90));
        double x = (angle - 90 * quadrants) * RADIANS_PER_DEGREE;
        int quadrant = (int) quadrants + quadrantShift;
        double value = (quadrant & 1) == 0 ? evaluateSineSeries(x) : evaluateCosineSeries(x);
        return (quadrant & 2) == 0 ? value : -value;
    }

    /** The Taylor series; the truncation error is below 5e-17 for |x| <= pi / 4. */
    private static double evaluateSineSeries(double x) {
        double s = x * x;
        double s2 = s * s;
        double low = (-1.0 / 6 + s * (1.0 / 120)) + s2 * (-1.0 / 5040 + s * (1.0 / 362880));
        double high = (-1.0 / 39916800 + s * (1.0 / 6227020800L)) + s2 * (-1.0 / 1307674368000L);
        return x + x * s * (low + s2 * s2 * high);
    }

    private static double evaluateCosineSeries(double x) {
        double s = x * x;
        double s2 = s * s;
        double low = (-1.0 / 2 + s * (1.0 / 24)) + s2 * (-1.0 / 720 + s * (1.0 / 40320));
        double high =
                (-1.0 / 3628800 + s * (1.0 / 479001600)) + s2 * (-1.0 / 87178291200L + s * (1.0 / 20922789888000L));
        return 1 + s * (low + s2 * s2 * high);
    }
}
