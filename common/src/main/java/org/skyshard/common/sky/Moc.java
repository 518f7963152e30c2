package org.skyshard.common.sky;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.List;
import org.skyshard.common.sky.CellSearch.CellTest;

/** A multi-order coverage map: a set of HEALPix cells in ICRS. Immutable. */
public final class Moc implements SkyRegion {
    private static final long INDEX_COUNT = Healpix.getCellCount(Healpix.MAX_ORDER);
    public static final double SKY_SQUARE_DEGREES = 360 * 360 / Math.PI;

    /** Strictly ascending order-29 indexes: the start and the exclusive end of each range. */
    private final long[] bounds;

    private Moc(long[] bounds) {
        this.bounds = bounds;
    }

    /** Returns the union of the ranges {@code [bounds[2i], bounds[2i + 1])} of cells of {@code order}, which may be empty or overlap. */
    public static Moc fromRanges(int order, long... bounds) {
        long[] starts = new long[bounds.length / 2];
        long[] ends = new long[starts.length];
        int rangeCount = 0;
        for (int index = 0; index < bounds.length; index += 2) {
            starts[rangeCount] =
                    Healpix.getFirstIndex(order, Math.clamp(bounds[index], 0, Healpix.getCellCount(order)));
            ends[rangeCount] =
                    Healpix.getFirstIndex(order, Math.clamp(bounds[index + 1], 0, Healpix.getCellCount(order)));
            rangeCount += starts[rangeCount] < ends[rangeCount] ? 1 : 0;
        }
        // The union does not depend on which start is paired with which end.
        Arrays.sort(starts, 0, rangeCount);
        Arrays.sort(ends, 0, rangeCount);
        long[] merged = new long[2 * rangeCount];
        int boundCount = 0;
        for (int index = 0; index < rangeCount; index++) {
            if (index == 0 || starts[index] > ends[index - 1]) {
                merged[boundCount] = starts[index];
                boundCount += 2;
            }
            merged[boundCount - 1] = ends[index];
        }
        return new Moc(Arrays.copyOf(merged, boundCount));
    }

    public static Moc createUnion(List<Moc> maps) {
        return fromRanges(
                Healpix.MAX_ORDER,
                maps.stream().flatMapToLong(map -> Arrays.stream(map.bounds)).toArray());
    }

    public Moc createIntersection(Moc other) {
        return createUnion(List.of(createComplement(), other.createComplement()))
                .createComplement();
    }

    private Moc createComplement() {
        return fromRanges(Healpix.MAX_ORDER, Longs.concat(new long[] {0}, bounds, new long[] {INDEX_COUNT}));
    }

    /** Returns the lowest order whose cells compose this map. */
    public int getOrder() {
        long bits = Arrays.stream(bounds).reduce(Healpix.getFirstIndex(0, 1), (first, second) -> first | second);
        return Healpix.MAX_ORDER - Long.numberOfTrailingZeros(bits) / 2;
    }

    /** Returns the ascending bounds for {@link #fromRanges} at {@link #getOrder}. */
    public long[] getRanges() {
        int shift = 2 * (Healpix.MAX_ORDER - getOrder());
        return Arrays.stream(bounds).map(bound -> bound >> shift).toArray();
    }

    /** Returns the area in square degrees. */
    public double getArea() {
        long indexCount = 0;
        for (int index = 0; index < bounds.length; index += 2) {
            indexCount += bounds[index + 1] - bounds[index];
        }
        return SKY_SQUARE_DEGREES * indexCount / INDEX_COUNT;
    }

    /** Returns false if the position is not finite. A {@code dec} beyond a pole denotes a position on its other side. */
    public boolean contains(double ra, double dec) {
        if (!Double.isFinite(ra) || !Double.isFinite(dec)) {
            return false;
        }
        if (Math.abs(dec) > 90) {
            Vector3 point = Vector3.fromPosition(ra, dec);
            return contains(point.getLongitude(), point.getLatitude());
        }
        return countBoundsUpTo(Healpix.getIndex(Healpix.MAX_ORDER, ra, dec)) % 2 == 1;
    }

    /** The result is exact. */
    @Override
    public Relation relateCell(int order, long cell) {
        int boundCount = countBoundsUpTo(Healpix.getFirstIndex(order, cell));
        if (boundCount < bounds.length && bounds[boundCount] < Healpix.getFirstIndex(order, cell + 1)) {
            return Relation.UNDECIDED;
        }
        return boundCount % 2 == 1 ? Relation.CONTAINED : Relation.DISJOINT;
    }

    @Override
    public Relation relateCircle(double ra, double dec, double radius) {
        if (!mayIntersect(ra, dec, radius)) {
            return Relation.DISJOINT;
        }
        CellTest inside = this::relateCell;
        return CellSearch.mayIntersect(inside.createComplement(), new Cone(ra, dec, radius))
                ? Relation.UNDECIDED
                : Relation.CONTAINED;
    }

    @Override
    public boolean mayIntersect(double ra, double dec, double radius) {
        return radius == 0 ? contains(ra, dec) : CellSearch.mayIntersect(this::relateCell, new Cone(ra, dec, radius));
    }

    @Override
    public CoordinateRange getBounds() {
        return CoordinateRange.ALL_SKY;
    }

    @Override
    public boolean hasTightBounds() {
        return false;
    }

    private int countBoundsUpTo(long index) {
        int position = Arrays.binarySearch(bounds, index);
        return position >= 0 ? position + 1 : -position - 1;
    }
}
