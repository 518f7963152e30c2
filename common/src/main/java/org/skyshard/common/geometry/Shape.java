package org.skyshard.common.geometry;

import java.util.Collections;
import java.util.List;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.Preemption;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.sky.CellSearch;
import org.skyshard.common.sky.CellSearch.CellTest;
import org.skyshard.common.sky.Cone;
import org.skyshard.common.sky.DegreeMath;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.sky.Moc;
import org.skyshard.common.sky.SkyPolygon;
import org.skyshard.common.sky.SkyPosition;
import org.skyshard.common.sky.SkyRegion;
import org.skyshard.common.sky.SkyRegion.Relation;
import org.skyshard.common.sky.Sphere;

/** The value of a geometry, in ICRS degrees: a union of cones, polygons and MOCs. A point is a cone of radius 0. Immutable. */
public record Shape(List<SkyRegion> parts) {
    /** Comparisons that have no closed form use cells of this order, which are 0.05 arcsec wide. */
    private static final int COMPARISON_ORDER = 22;

    /** Shapes that are less than this many degrees apart may count as intersecting. */
    public static final double COMPARISON_TOLERANCE = 2 * (Healpix.getCellRadius(COMPARISON_ORDER) + Sphere.TOLERANCE);

    /** See {@link Preemption#countSteps}. */
    private static final long STEPS_PER_PART = 16;

    private static final Cone ALL_SKY = new Cone(0, 0, 180);

    public boolean contains(double ra, double dec) {
        Preemption.countSteps(STEPS_PER_PART * parts.size());
        for (SkyRegion part : parts) {
            if (containsPosition(part, ra, dec)) {
                return true;
            }
        }
        return false;
    }

    public boolean intersects(Shape other) {
        return parts.stream()
                .anyMatch(part -> other.parts.stream().anyMatch(otherPart -> testIntersects(part, otherPart)));
    }

    public boolean isWithin(Shape outer) {
        return parts.stream().allMatch(outer::containsPart);
    }

    /** Returns square degrees. Throws INVALID_QUERY if two parts intersect. */
    public double getArea() {
        double area = 0;
        for (int index = 0; index < parts.size(); index++) {
            SkyRegion part = parts.get(index);
            if (parts.subList(0, index).stream().anyMatch(other -> testIntersects(part, other))) {
                throw new SkyshardException(
                        ErrorCode.INVALID_QUERY, "AREA does not support a union whose parts intersect");
            }
            area += switch (part) {
                case SkyPolygon polygon -> polygon.getArea();
                case Moc moc -> moc.getArea();
                default ->
                    StrictMath.pow(360 * DegreeMath.sin(Math.clamp(((Cone) part).radius(), 0, 180) / 2), 2) / Math.PI;
            };
        }
        return area;
    }

    /** Throws INVALID_QUERY for a union or a MOC. */
    public SkyPosition getCentroid() {
        return switch (parts.size() == 1 ? parts.getFirst() : null) {
            case Cone cone -> new SkyPosition(cone.ra(), cone.dec());
            case SkyPolygon polygon -> polygon.getCentroid();
            case null, default ->
                throw new SkyshardException(ErrorCode.INVALID_QUERY, "CENTROID does not support a union or a MOC");
        };
    }

    /** Returns a cone that includes the shape; for a point or a circle, exactly that shape. */
    public Cone getBoundingCone() {
        Cone first = switch (parts.getFirst()) {
            case Cone cone -> cone;
            case SkyPolygon polygon -> polygon.getBoundingCone();
            default -> ALL_SKY;
        };
        return parts.size() == 1
                ? first
                : new Cone(first.ra(), first.dec(), getMaximumDistance(first.ra(), first.dec()));
    }

    /** Returns an upper bound, at most 180, of the degrees from the position to any point of the shape. It is 0 only for that point. */
    public double getMaximumDistance(double ra, double dec) {
        double maximum = 0;
        for (SkyRegion part : parts) {
            double distance = switch (part) {
                case Cone cone when cone.equals(new Cone(ra, dec, 0)) -> 0;
                case Cone cone -> Sphere.getDistance(ra, dec, cone.ra(), cone.dec()) + cone.radius() + Sphere.TOLERANCE;
                case SkyPolygon polygon -> polygon.getMaximumDistance(ra, dec) + Sphere.TOLERANCE;
                default -> 180;
            };
            maximum = Math.max(maximum, distance);
        }
        return Math.min(maximum, 180);
    }

    private static boolean containsPosition(SkyRegion part, double ra, double dec) {
        return switch (part) {
            case Cone cone -> Sphere.getDistance(ra, dec, cone.ra(), cone.dec()) <= cone.radius();
            case SkyPolygon polygon -> polygon.contains(ra, dec);
            default -> ((Moc) part).contains(ra, dec);
        };
    }

    private static boolean testIntersects(SkyRegion first, SkyRegion second) {
        Preemption.countSteps(STEPS_PER_PART);
        if (first instanceof Cone(double ra, double dec, double radius)) {
            return switch (second) {
                case Cone cone -> Sphere.getDistance(ra, dec, cone.ra(), cone.dec()) <= radius + cone.radius();
                case SkyPolygon polygon -> polygon.contains(ra, dec) || polygon.getEdgeDistance(ra, dec) <= radius;
                default ->
                    containsPosition(second, ra, dec)
                            || (second.mayIntersect(ra, dec, radius)
                                    && CellSearch.mayIntersect(
                                            second::relateCell, first::relateCell, COMPARISON_ORDER));
            };
        }
        if (second instanceof Cone || (first instanceof SkyPolygon && second instanceof Moc)) {
            return testIntersects(second, first);
        }
        return first instanceof SkyPolygon polygon
                ? polygon.intersects((SkyPolygon) second)
                : CellSearch.mayIntersect(
                        first::relateCell,
                        second::relateCell,
                        second instanceof Moc ? Healpix.MAX_ORDER : COMPARISON_ORDER);
    }

    private boolean containsPart(SkyRegion inner) {
        if (inner instanceof Cone(double ra, double dec, double radius) && radius == 0) {
            return contains(ra, dec);
        }
        if (parts.stream().anyMatch(part -> testWithin(inner, part))) {
            return true;
        }
        if (parts.size() == 1 && !(inner instanceof Moc) && !(parts.getFirst() instanceof Moc)) {
            return false;
        }
        int finestOrder =
                inner instanceof Moc && parts.getFirst() instanceof Moc ? Healpix.MAX_ORDER : COMPARISON_ORDER;
        CellTest covered = (order, cell) -> {
            Preemption.countSteps(STEPS_PER_PART * parts.size());
            Relation relation = Collections.max(
                    parts.stream().map(part -> part.relateCell(order, cell)).toList());
            return relation == Relation.UNDECIDED && order == finestOrder ? Relation.CONTAINED : relation;
        };
        return !CellSearch.mayIntersect(covered.createComplement(), inner::relateCell, finestOrder);
    }

    /** Returns false if either argument is a MOC. */
    private static boolean testWithin(SkyRegion inner, SkyRegion outer) {
        Preemption.countSteps(STEPS_PER_PART);
        if (outer instanceof Cone(double ra, double dec, double radius)) {
            // A polygon is within a cone if it avoids the cone's complement, which is a cone around the antipode.
            return switch (inner) {
                case Cone cone ->
                    radius >= 180 || Sphere.getDistance(ra, dec, cone.ra(), cone.dec()) + cone.radius() <= radius;
                case SkyPolygon polygon ->
                    radius >= 180
                            || (!polygon.contains(ra + 180, -dec)
                                    && 180 - radius <= polygon.getEdgeDistance(ra + 180, -dec));
                default -> false;
            };
        }
        return outer instanceof SkyPolygon polygon
                && switch (inner) {
                    case Cone(double ra, double dec, double radius) ->
                        polygon.contains(ra, dec) && radius <= polygon.getEdgeDistance(ra, dec);
                    case SkyPolygon innerPolygon -> innerPolygon.isWithin(polygon);
                    default -> false;
                };
    }
}
