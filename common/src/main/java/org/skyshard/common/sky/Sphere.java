package org.skyshard.common.sky;

/** Angular distance. Every component of the engine decides distance predicates with {@link #getDistance}. */
public final class Sphere {
    /** Degrees added to conservative bounds; far above the rounding error of any function in this package. */
    public static final double TOLERANCE = 1e-9;

    /** Below this haversine (5.7 degrees), the series of the arcsine is exact to 1e-20. */
    private static final double SMALL_HAVERSINE = 0.0025;

    /** A distance whose haversine is certainly small. */
    private static final double NEARBY_DEGREES = 5.7;

    private Sphere() {}

    /**
     * Returns the great-circle distance in degrees, or NaN if an argument is not finite. It is symmetric, and its
     * absolute error is below 1e-13 degrees from 0 to 180.
     */
    public static double getDistance(double ra1, double dec1, double ra2, double dec2) {
        double cosineProduct = DegreeMath.cos(dec1) * DegreeMath.cos(dec2);
        double halfRa = (ra2 - ra1) * 0.5;
        double haversine = sumSquares(DegreeMath.sin((dec2 - dec1) * 0.5), cosineProduct, DegreeMath.sin(halfRa));
        if (haversine > 0.5) {
            // The arcsine is ill-conditioned near 1, so measure the distance to the antipode instead.
            return 180
                    - invertHaversine(
                            sumSquares(DegreeMath.sin((dec2 + dec1) * 0.5), cosineProduct, DegreeMath.cos(halfRa)));
        }
        return invertHaversine(haversine);
    }

    /**
     * Stores {@link #getDistance} of the first {@code count} elements, several times faster for nearby positions. Each step
     * is a method of its own, because the compiler vectorizes only small loops.
     */
    public static void computeDistances(
            double[] ra1, double[] dec1, double[] ra2, double[] dec2, int count, double[] scratch, double[] results) {
        DegreeMath.computeCosinesWithinQuadrant(dec1, count, results);
        DegreeMath.computeCosinesWithinQuadrant(dec2, count, scratch);
        computeRaTerms(ra1, ra2, scratch, count, results);
        addDecTerms(dec1, dec2, count, results);
        invertSmallHaversines(results, count);
        for (int i = 0; i < count; i++) {
            if (!(results[i] < NEARBY_DEGREES
                    && Math.abs(dec1[i]) <= 90
                    && Math.abs(dec2[i]) <= 90
                    && Math.abs(dec2[i] - dec1[i]) < 90
                    && Math.abs(ra2[i] - ra1[i]) < 90)) {
                results[i] = getDistance(ra1[i], dec1[i], ra2[i], dec2[i]);
            }
        }
    }

    /** Returns an upper bound on the difference in ra between a point at {@code dec} and any point within the radius. */
    public static double getRaHalfWidth(double dec, double radius) {
        if (Math.abs(dec) + radius + TOLERANCE >= 90) {
            return 180;
        }
        double sine = DegreeMath.sin(radius + TOLERANCE) / DegreeMath.cos(dec);
        return Math.toDegrees(StrictMath.asin(Math.min(1, sine * (1 + 1e-12))));
    }

    private static void computeRaTerms(double[] ra1, double[] ra2, double[] cosines, int count, double[] terms) {
        for (int i = 0; i < count; i++) {
            double sine = DegreeMath.sinWithinOctant((ra2[i] - ra1[i]) * 0.5);
            terms[i] = terms[i] * cosines[i] * (sine * sine);
        }
    }

    private static void addDecTerms(double[] dec1, double[] dec2, int count, double[] terms) {
        for (int i = 0; i < count; i++) {
            double sine = DegreeMath.sinWithinOctant((dec2[i] - dec1[i]) * 0.5);
            terms[i] += sine * sine;
        }
    }

    private static void invertSmallHaversines(double[] values, int count) {
        for (int i = 0; i < count; i++) {
            values[i] = invertSmallHaversine(values[i]);
        }
    }

    private static double sumSquares(double first, double weight, double second) {
        return first * first + weight * (second * second);
    }

    private static double invertHaversine(double haversine) {
        return haversine < SMALL_HAVERSINE
                ? invertSmallHaversine(Math.max(haversine, 0))
                : (360 / Math.PI) * StrictMath.asin(Math.sqrt(haversine));
    }

    private static double invertSmallHaversine(double haversine) {
        double sine = Math.sqrt(haversine);
        double high = 35.0 / 1152 + haversine * (63.0 / 2816 + haversine * (231.0 / 13312));
        double series = 1.0 / 6 + haversine * (3.0 / 40 + haversine * (5.0 / 112 + haversine * high));
        return (360 / Math.PI) * (sine + sine * haversine * series);
    }
}
