package org.skyshard.common.sky;

/** An immutable set of positions, for conservative pruning. Angles are degrees. */
public sealed interface SkyRegion permits Cone, SkyPolygon, CoordinateRange, PaddedRegion {
    /** How a circle relates to a region. */
    enum Relation {
        /** Guaranteed: the circle has no point of the region. */
        DISJOINT,
        UNDECIDED,
        /** Subdividing the circle would exclude nothing. */
        CONTAINED
    }

    Relation relateCircle(double ra, double dec, double radius);

    /** Returns a range that includes the region. */
    CoordinateRange getBounds();

    /** Returns false only if the circle has no point of the region. */
    default boolean mayIntersect(double ra, double dec, double radius) {
        return relateCircle(ra, dec, radius) != Relation.DISJOINT;
    }

    /** Returns a region that includes every position within {@code margin} of this one. */
    default SkyRegion pad(double margin) {
        return margin == 0 ? this : new PaddedRegion(this, margin);
    }
}
