package org.skyshard.common.sky;

/** Angular distance. Every component of the engine decides distance predicates with {@link #getDistance}. */
public final class Sphere {
    /** Degrees added to conservative bounds; far above the rounding error of any function in this package. */
    public static final double TOLERANCE = 1e-9;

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

    /** Returns an upper bound on the difference in ra between a point at {@code dec} and any point within the radius. */
    public static double getRaHalfWidth(double dec, double radius) {
        if (Math.abs(dec) + radius + TOLERANCE >= 90) {
            return 180;
        }
        double sine = DegreeMath.sin(radius + TOLERANCE) / DegreeMath.cos(dec);
        return Math.toDegrees(StrictMath.asin(Math.min(1, sine * (1 + 1e-12))));
    }

    private static double sumSquares(double first, double weight, double second) {
        return first * first + weight * (second * second);
    }

    private static double invertHaversine(double haversine) {
        return (360 / Math.PI) * StrictMath.asin(Math.sqrt(Math.max(haversine, 0)));
    }
}
