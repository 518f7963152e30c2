package org.skyshard.common.sky;

/** The positions within {@code radius} degrees of a center. A negative radius gives the empty region. */
public record Cone(double ra, double dec, double radius) implements SkyRegion {
    @Override
    public Relation relateCircle(double circleRa, double circleDec, double circleRadius) {
        double distance = Sphere.getDistance(ra, dec, circleRa, circleDec);
        if (radius < 0 || distance > radius + circleRadius + Sphere.TOLERANCE) {
            return Relation.DISJOINT;
        }
        return radius >= 180 || distance + circleRadius <= radius ? Relation.CONTAINED : Relation.UNDECIDED;
    }

    @Override
    public CoordinateRange getBounds() {
        if (!(Math.abs(dec) <= 90 && Double.isFinite(ra))) {
            return CoordinateRange.ALL_SKY;
        }
        double centerRa = DegreeMath.normalizeLongitude(ra);
        return new CoordinateRange(centerRa, centerRa, dec, dec).expand(Math.max(radius, 0));
    }

    @Override
    public SkyRegion pad(double margin) {
        return radius < 0 ? this : new Cone(ra, dec, radius + margin);
    }
}
