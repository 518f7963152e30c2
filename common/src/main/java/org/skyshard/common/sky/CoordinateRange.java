package org.skyshard.common.sky;

/**
 * Closed ranges of ra and dec, whose bounds may be infinite. The ra range is periodic: [-10, 5] includes 355. A range
 * whose minimum exceeds its maximum is empty.
 */
public record CoordinateRange(double minimumRa, double maximumRa, double minimumDec, double maximumDec)
        implements SkyRegion {
    public static final CoordinateRange ALL_SKY = new CoordinateRange(0, 360, -90, 90);

    /** Returns false only if the position is outside the range. */
    public boolean mayContain(double ra, double dec) {
        return mayOverlap(ra, ra, dec, dec);
    }

    /** Returns false only if this range has no position in common with the given one. */
    public boolean mayOverlap(double fromRa, double toRa, double fromDec, double toDec) {
        if (fromDec > maximumDec || toDec < minimumDec || minimumRa > maximumRa || minimumDec > maximumDec) {
            return false;
        }
        double width = (maximumRa - minimumRa) + (toRa - fromRa) + 2 * Sphere.TOLERANCE;
        double offset = toRa - minimumRa + Sphere.TOLERANCE;
        // Beyond this offset the subtraction's rounding error could exceed the tolerance.
        if (!(Math.abs(offset) < 1e5 && width < 360)) {
            return true;
        }
        return DegreeMath.normalizeLongitude(offset) <= width;
    }

    @Override
    public Relation relateCircle(double ra, double dec, double radius) {
        CoordinateRange circle = new Cone(ra, dec, radius).getBounds();
        if (!mayOverlap(circle.minimumRa, circle.maximumRa, circle.minimumDec, circle.maximumDec)) {
            return Relation.DISJOINT;
        }
        double width = maximumRa - minimumRa;
        boolean containsRa = width >= 360
                || DegreeMath.normalizeLongitude(circle.minimumRa - minimumRa) + circle.maximumRa - circle.minimumRa
                        <= width;
        boolean containsDec =
                Math.max(circle.minimumDec, -90) >= minimumDec && Math.min(circle.maximumDec, 90) <= maximumDec;
        return containsRa && containsDec ? Relation.CONTAINED : Relation.UNDECIDED;
    }

    @Override
    public CoordinateRange getBounds() {
        return this;
    }

    /** Returns a cone that includes this range, whose dec bounds are in [-90, 90]. */
    public Cone getBoundingCone() {
        double ra = (minimumRa + maximumRa) / 2;
        double dec = (minimumDec + maximumDec) / 2;
        // Up to this width, the farthest position from the center is a corner.
        if (!(maximumRa - minimumRa <= 180 && Double.isFinite(ra + dec))) {
            return new Cone(0, 0, 180);
        }
        double radius = Math.max(
                Sphere.getDistance(ra, dec, minimumRa, minimumDec), Sphere.getDistance(ra, dec, minimumRa, maximumDec));
        return new Cone(ra, dec, radius + Sphere.TOLERANCE);
    }

    /** Returns a range that includes every position within {@code margin} of this one. */
    CoordinateRange expand(double margin) {
        double halfWidth = Sphere.getRaHalfWidth(Math.max(Math.abs(minimumDec), Math.abs(maximumDec)), margin);
        double halfHeight = margin + Sphere.TOLERANCE;
        return new CoordinateRange(
                minimumRa - halfWidth, maximumRa + halfWidth, minimumDec - halfHeight, maximumDec + halfHeight);
    }
}
