package org.skyshard.common.sky;

/** The positions within {@code margin} degrees of a region. */
record PaddedRegion(SkyRegion region, double margin) implements SkyRegion {
    @Override
    public Relation relateCircle(double ra, double dec, double radius) {
        if (!region.mayIntersect(ra, dec, radius + margin)) {
            return Relation.DISJOINT;
        }
        boolean contained = radius <= margin
                ? region.mayIntersect(ra, dec, margin - radius)
                : region.relateCircle(ra, dec, radius - margin) == Relation.CONTAINED;
        return contained ? Relation.CONTAINED : Relation.UNDECIDED;
    }

    @Override
    public boolean mayIntersect(double ra, double dec, double radius) {
        return region.mayIntersect(ra, dec, radius + margin);
    }

    @Override
    public CoordinateRange getBounds() {
        return region.getBounds().expand(margin);
    }

    @Override
    public boolean hasTightBounds() {
        return region.hasTightBounds();
    }
}
