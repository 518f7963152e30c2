package org.skyshard.common.sky;

import java.util.stream.LongStream;
import org.skyshard.common.sky.SkyRegion.Relation;

/**
 * The nested HEALPix scheme (Gorski et al. 2005). The children of a cell are {@code 4 * cell} to {@code 4 * cell + 3},
 * and a position's cell at any order is a prefix of its cell at {@link #MAX_ORDER}.
 */
public final class Healpix {
    public static final int MAX_ORDER = 29;
    public static final int BASE_CELL_COUNT = 12;

    private static final int MAX_SIDE = 1 << MAX_ORDER;
    private static final long EVEN_BITS = 0x5555555555555555L;
    private static final double SQRT_6 = Math.sqrt(6);
    /** The cell radius times 2^order rises with the order toward 61.25 degrees. */
    private static final double SCALED_CELL_RADIUS = 61.3;

    /** In sides of a base cell, x and y change by at most 1/90 for each degree of ra, and by 0.0214 for each of dec. */
    private static final double MINIMUM_SIDE_DEGREES = 30;

    private Healpix() {}

    public static long getCellCount(int order) {
        return (long) BASE_CELL_COUNT << (2 * order);
    }

    /** Returns the first order-29 cell in a cell; that of {@code cell + 1} is the exclusive end. */
    public static long getFirstIndex(int order, long cell) {
        return cell << (2 * (MAX_ORDER - order));
    }

    /** Returns the cell of a position with any finite {@code ra} and {@code dec} in [-90, 90]. */
    public static long getIndex(int order, double ra, double dec) {
        double quadrants = DegreeMath.normalizeLongitude(ra) / 90;
        double z = DegreeMath.sin(dec);
        long index = Math.abs(z) <= 2.0 / 3 ? getEquatorialIndex(quadrants, z) : getPolarIndex(quadrants, dec);
        return index >>> (2 * (MAX_ORDER - order));
    }

    /**
     * Returns a number of degrees such that a position of an order-29 cell stays in its cell of the order when its ra and
     * its dec each change by less. It is not positive next to an edge.
     */
    public static double getEdgeMargin(int order, long finestCell) {
        int lastOffset = (1 << (MAX_ORDER - order)) - 1;
        int x = (int) Long.compress(finestCell, EVEN_BITS) & lastOffset;
        int y = (int) Long.compress(finestCell, EVEN_BITS << 1) & lastOffset;
        return (Math.min(Math.min(x, lastOffset - x), Math.min(y, lastOffset - y)) - 1)
                * (MINIMUM_SIDE_DEGREES / MAX_SIDE);
    }

    private static long getEquatorialIndex(double quadrants, double z) {
        double middle = MAX_SIDE * (0.5 + quadrants);
        double shift = MAX_SIDE * 0.75 * z;
        long ascending = (long) (middle - shift);
        long descending = (long) (middle + shift);
        int ascendingBase = (int) (ascending >> MAX_ORDER);
        int descendingBase = (int) (descending >> MAX_ORDER);
        int baseRow = 1 + Integer.signum(ascendingBase - descendingBase);
        int baseColumn = Math.min(ascendingBase, descendingBase) & 3;
        return interleave(4 * baseRow + baseColumn, descending & (MAX_SIDE - 1), ~ascending & (MAX_SIDE - 1));
    }

    private static long getPolarIndex(double quadrants, double dec) {
        int baseColumn = Math.min(3, (int) quadrants);
        double fraction = quadrants - baseColumn;
        // Equals sqrt(3 * (1 - |z|)) without the cancellation near the poles.
        double ring = MAX_SIDE * SQRT_6 * DegreeMath.sin((90 - Math.abs(dec)) * 0.5);
        long east = Math.clamp((long) (fraction * ring), 0, MAX_SIDE - 1);
        long west = Math.clamp((long) ((1 - fraction) * ring), 0, MAX_SIDE - 1);
        return dec > 0
                ? interleave(baseColumn, MAX_SIDE - 1 - west, MAX_SIDE - 1 - east)
                : interleave(baseColumn + 8, east, west);
    }

    private static long interleave(int baseCell, long x, long y) {
        return (long) baseCell << (2 * MAX_ORDER) | Long.expand(x, EVEN_BITS) | Long.expand(y, EVEN_BITS << 1);
    }

    public static SkyPosition getCenter(int order, long cell) {
        int baseCell = (int) (cell >>> (2 * order));
        long offset = cell & ((1L << (2 * order)) - 1);
        double side = 1 << order;
        double x = (Long.compress(offset, EVEN_BITS) + 0.5) / side;
        double y = (Long.compress(offset, EVEN_BITS << 1) + 0.5) / side;
        int baseRow = baseCell / 4;
        double baseRa = 90 * (baseCell % 4) + (baseRow == 1 ? 0 : 45);
        // The projected latitude: -2 at the south pole, 2 at the north pole, and 1 where z = 2/3.
        double height = x + y - baseRow;
        if (Math.abs(height) <= 1) {
            double dec = Math.toDegrees(StrictMath.asin(height * 2 / 3));
            return new SkyPosition(DegreeMath.normalizeLongitude(baseRa + 45 * (x - y)), dec);
        }
        double ring = 2 - Math.abs(height);
        double dec = Math.copySign(90 - 2 * Math.toDegrees(StrictMath.asin(ring / SQRT_6)), height);
        return new SkyPosition(baseRa + 45 * (x - y) / ring, dec);
    }

    /** Returns an upper bound, in degrees, on the distance from the center of any cell of the order to its points. */
    public static double getCellRadius(int order) {
        return SCALED_CELL_RADIUS / (1 << order);
    }

    /**
     * Returns ascending, disjoint ranges {@code [result[2i], result[2i + 1])} that include every cell of the order with
     * a point of the region. The time is proportional to the number of cells on the region's boundary.
     */
    public static long[] coverRegion(SkyRegion region, int order) {
        RangeCollector ranges = new RangeCollector();
        for (int cell = 0; cell < BASE_CELL_COUNT; cell++) {
            collectCells(region, 0, cell, order, ranges);
        }
        return ranges.toArray();
    }

    /** Returns false only if the region has no point in the cell. Each level of {@code depth} halves the slack. */
    public static boolean mayIntersect(SkyRegion region, int order, long cell, int depth) {
        Relation relation = region.relateCell(order, cell);
        if (relation != Relation.UNDECIDED || depth == 0 || order == MAX_ORDER) {
            return relation != Relation.DISJOINT;
        }
        for (int child = 0; child < 4; child++) {
            if (mayIntersect(region, order + 1, 4 * cell + child, depth - 1)) {
                return true;
            }
        }
        return false;
    }

    private static void collectCells(SkyRegion region, int order, long cell, int targetOrder, RangeCollector ranges) {
        Relation relation = region.relateCell(order, cell);
        if (relation == Relation.DISJOINT) {
            return;
        }
        if (relation == Relation.CONTAINED || order == targetOrder) {
            int shift = 2 * (targetOrder - order);
            ranges.addRange(cell << shift, (cell + 1) << shift);
            return;
        }
        for (int child = 0; child < 4; child++) {
            collectCells(region, order + 1, 4 * cell + child, targetOrder, ranges);
        }
    }

    /** Merges adjacent ranges, which arrive in ascending order. */
    private static final class RangeCollector {
        private final LongStream.Builder bounds = LongStream.builder();
        private long openEnd = -1;

        void addRange(long start, long end) {
            if (start != openEnd) {
                closeRange();
                bounds.add(start);
            }
            openEnd = end;
        }

        long[] toArray() {
            closeRange();
            return bounds.build().toArray();
        }

        private void closeRange() {
            if (openEnd >= 0) {
                bounds.add(openEnd);
            }
        }
    }
}
