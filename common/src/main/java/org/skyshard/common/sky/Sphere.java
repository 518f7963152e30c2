package org.skyshard.common.sky;

/** Angular distance. Every component of the engine decides distance predicates with {@link #getDistance}. */
public final class Sphere {
    /** Degrees added to conservative bounds; far above the rounding error of any function in this package. */
    public static final double TOLERANCE = 1e-9;

    /** Below this haversine (5.7 degrees), the series of the arcsine is exact to 1e-20. */
    private static final double SMALL_HAVERSINE = 0.0025;

    /** The coefficients of {@code (asin(x) - x) / x^3} in powers of x^2; the error is below 1e-19 up to x^2 = 0.15. */
    static final double[] ARCSINE_SERIES = createArcsineSeries(20);

    private Sphere() {}

    /**
     * Returns the great-circle distance in degrees, or NaN if an argument is not finite. It is symmetric, and its
     * absolute error is below 1e-13 degrees from 0 to 180.
     */
    public static double getDistance(double ra1, double dec1, double ra2, double dec2) {

        double cosineProduct = DegreeMath.cos(dec1) * DegreeMath.cos(dec2);
        double halfRa = (ra2 - ra1) * 0.5;
        double haversine = sumSquares(DegreeMath.sin((dec2 - dec1) * 0.5), cosineProduct, DegreeMath.sin(halfRa));
        boolean isDistant = haversine > 0.5;
        if (isDistant) {
            // The arcsine is ill-conditioned near 1, so measure the distance to the antipode instead.
            haversine = sumSquares(DegreeMath.sin((dec2 + dec1) * 0.5), cosineProduct, DegreeMath.cos(halfRa));
        }
        double angle = invertHaversine(haversine);
        return isDistant ? 180 - angle : angle;
    }

    /** Returns an upper bound on the difference in ra between a point at {@code dec} and any point within the radius. */
    public static double getRaHalfWidth(double dec, double radius) {
        if (Math.abs(dec) + radius + TOLERANCE >= 90) {
            return 180;
        }
        double sine = DegreeMath.sin(radius + TOLERANCE) / DegreeMath.cos(dec);
        return Math.toDegrees(StrictMath.asin(Math.min(1, sine * (1 + 1e-12))));
    }

    static double sumSquares(double first, double weight, double second) {
        return first * first + weight * (second * second);
    }

    static double invertHaversine(double haversine) {
        if (haversine < SMALL_HAVERSINE) {
            return invertSmallHaversine(Math.max(haversine, 0));
        }
        double halved = halveAngle(haversine);
        double series = 0;
        for (int power = ARCSINE_SERIES.length - 1; power >= 0; power--) {
            series = series * halved + ARCSINE_SERIES[power];
        }
        return invertHalvedHaversine(halved, series);
    }

    /** Returns the haversine of half the angle. */
    static double halveAngle(double haversine) {
        return haversine / (2 + 2 * Math.sqrt(1 - haversine));
    }

    /** {@code series} is the value of {@link #ARCSINE_SERIES} at {@code halved}. */
    static double invertHalvedHaversine(double halved, double series) {
        double sine = Math.sqrt(halved);
        return (720 / Math.PI) * (sine + sine * halved * series);
    }

    private static double[] createArcsineSeries(int termCount) {
        double[] coefficients = new double[termCount];
        double binomial = 1;
        for (int term = 1; term <= termCount; term++) {
            binomial *= (2.0 * term - 1) / (2 * term);
            coefficients[term - 1] = binomial / (2 * term + 1);
        }
        return coefficients;
    }

    static double invertSmallHaversine(double haversine) {
        double sine = Math.sqrt(haversine);
        double high = 35.0 / 1152 + haversine * (63.0 / 2816 + haversine * (231.0 / 13312));
        double series = 1.0 / 6 + haversine * (3.0 / 40 + haversine * (5.0 / 112 + haversine * high));
        return (360 / Math.PI) * (sine + sine * haversine * series);
    }
}
