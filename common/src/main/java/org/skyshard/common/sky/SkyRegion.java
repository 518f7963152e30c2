package org.skyshard.common.sky;

/** An immutable set of positions, for conservative pruning. Angles are degrees. */
public sealed interface SkyRegion permits Cone, SkyPolygon, CoordinateRange, PaddedRegion, Moc {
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

    /** Returns false if {@link #getBounds} is too wide for pruning, which must then use {@link #relateCircle}. */
    default boolean hasTightBounds() {
        return true;
    }

    /** As {@link #relateCircle}, for a HEALPix cell. */
    default Relation relateCell(int order, long cell) {
        SkyPosition center = Healpix.getCenter(order, cell);
        return relateCircle(center.ra(), center.dec(), Healpix.getCellRadius(order));
    }

    /** Returns false only if the circle has no point of the region. */
    default boolean mayIntersect(double ra, double dec, double radius) {
        return relateCircle(ra, dec, radius) != Relation.DISJOINT;
    }

    /** Returns a region that includes every position within {@code margin} of this one. */
    default SkyRegion pad(double margin) {
        return margin == 0 ? this : new PaddedRegion(this, margin);
    }
}
