package org.skyshard.ingest.generator;

import java.util.Arrays;
import java.util.stream.LongStream;
import org.skyshard.common.sky.DegreeMath;
import org.skyshard.common.sky.Healpix;
import org.skyshard.ingest.partition.ChunkMap;
import org.skyshard.ingest.proto.GeneratorOptions;

/**
 * The objects' positions, as order-29 HEALPix indexes. An object's <em>ordinal</em> is its rank by index. Each cell
 * divides its count among its four children, down to leaves of a few objects, so the objects of any cell can be listed
 * without generating the others. Thread-safe.
 */
final class ObjectPositions {
    interface CellFilter {
        boolean acceptsCell(int order, long cell);
    }

    interface Visitor {
        void visitObject(long ordinal, long index);
    }

    private record Node(int order, long cell, long firstOrdinal, long count) {}

    private static final int MINIMUM_LEAF_ORDER = 4;
    private static final int LEAF_CAPACITY = 32;
    /** Cells of this order are 26 arcsec wide. */
    private static final int GROUP_ORDER = 13;

    private static final int MAXIMUM_GROUP_SIZE = 10;
    private static final double COMPANION_PROBABILITY = 0.011;
    private static final double INDEXES_PER_ARCSEC = 2544;
    private static final long EVEN_BITS = 0x5555555555555555L;
    /** A group of objects lies at each: around both poles, ra = 0 and corners of base cells. */
    private static final long[] GROUP_INDEXES = computeGroupIndexes();

    private final long seed;
    private final long groupSize;
    /** Excludes the groups. */
    private final long[] cumulativeCounts;

    ObjectPositions(GeneratorOptions options) {
        seed = options.getSeed();
        groupSize = Math.min(MAXIMUM_GROUP_SIZE, options.getObjectCount() / (4L * GROUP_INDEXES.length));
        cumulativeCounts = SkyDensity.computeCumulativeCounts(
                options.getObjectCount() - groupSize * GROUP_INDEXES.length, options.getDenseRegion());
    }

    /** Returns the number of objects with a smaller index; {@code index} may be the end of the sky. */
    long countBefore(long index) {
        if (index == ChunkMap.INDEX_COUNT) {
            return countBeforeCell(0, Healpix.BASE_CELL_COUNT);
        }
        Node node = getDensityNode(MINIMUM_LEAF_ORDER, index >>> getShift(MINIMUM_LEAF_ORDER));
        while (Healpix.getFirstIndex(node.order(), node.cell()) < index) {
            if (isLeaf(node)) {
                return node.firstOrdinal()
                        + Arrays.stream(createLeaf(node))
                                .filter(other -> other < index)
                                .count();
            }
            node = splitNode(node)[(int) (index >>> getShift(node.order() + 1)) & 3];
        }
        return node.firstOrdinal();
    }

    /** Visits, in ordinal order, the objects of each leaf that the filter accepts together with all its ancestors. */
    void visitObjects(CellFilter filter, Visitor visitor) {
        for (int cell = 0; cell < Healpix.BASE_CELL_COUNT; cell++) {
            visitNode(getDensityNode(0, cell), filter, visitor);
        }
    }

    private void visitNode(Node node, CellFilter filter, Visitor visitor) {
        if (node.count() == 0 || !filter.acceptsCell(node.order(), node.cell())) {
            return;
        }
        if (isLeaf(node)) {
            long ordinal = node.firstOrdinal();
            for (long index : createLeaf(node)) {
                visitor.visitObject(ordinal++, index);
            }
        } else {
            for (Node child : splitNode(node)) {
                visitNode(child, filter, visitor);
            }
        }
    }

    private boolean isLeaf(Node node) {
        if (node.order() < MINIMUM_LEAF_ORDER || node.count() > LEAF_CAPACITY && node.order() < Healpix.MAX_ORDER) {
            return false;
        }
        return countGroupObjects(node.order(), node.cell()) == 0;
    }

    private Node[] splitNode(Node node) {
        int order = node.order() + 1;
        Node[] children = new Node[4];
        if (order <= SkyDensity.ORDER) {
            Arrays.setAll(children, child -> getDensityNode(order, 4 * node.cell() + child));
            return children;
        }
        KeyedRandom random = createRandom(KeyedRandom.Purpose.SPLITS, node);
        long freeCount = node.count() - countGroupObjects(node.order(), node.cell());
        long firstHalf = drawHalf(random, freeCount);
        long first = drawHalf(random, firstHalf);
        long third = drawHalf(random, freeCount - firstHalf);
        long[] freeCounts = {first, firstHalf - first, third, freeCount - firstHalf - third};
        long ordinal = node.firstOrdinal();
        for (int child = 0; child < 4; child++) {
            long cell = 4 * node.cell() + child;
            long count =
                    freeCounts[child] + countGroupObjectsBefore(order, cell + 1) - countGroupObjectsBefore(order, cell);
            children[child] = new Node(order, cell, ordinal, order > GROUP_ORDER ? freeCounts[child] : count);
            ordinal += children[child].count();
        }
        return children;
    }

    /** Returns a binomial variate with probability 1/2. */
    private static long drawHalf(KeyedRandom random, long count) {
        return count < Long.SIZE
                ? Long.bitCount(random.nextLong() & ((1L << count) - 1))
                : Math.clamp(Math.round(random.nextNormal(count / 2.0, Math.sqrt((double) count) / 2)), 0, count);
    }

    private long[] createLeaf(Node node) {
        KeyedRandom random = createRandom(KeyedRandom.Purpose.POSITIONS, node);
        int side = 1 << (Healpix.MAX_ORDER - node.order());
        long[] indexes = new long[(int) node.count()];
        int x = 0;
        int y = 0;
        for (int object = 0; object < indexes.length; object++) {
            boolean isCompanion = object > 0 && random.nextBoolean(COMPANION_PROBABILITY);
            x = isCompanion
                    ? Math.clamp(Math.round(random.nextNormal(x, INDEXES_PER_ARCSEC)), 0, side - 1)
                    : random.nextInt(side);
            y = isCompanion
                    ? Math.clamp(Math.round(random.nextNormal(y, INDEXES_PER_ARCSEC)), 0, side - 1)
                    : random.nextInt(side);
            indexes[object] = Healpix.getFirstIndex(node.order(), node.cell())
                    | Long.expand(x, EVEN_BITS)
                    | Long.expand(y, EVEN_BITS << 1);
        }
        Arrays.sort(indexes);
        return indexes;
    }

    private KeyedRandom createRandom(KeyedRandom.Purpose purpose, Node node) {
        return new KeyedRandom(seed, purpose).seek((4L << 2 * node.order()) + node.cell());
    }

    private Node getDensityNode(int order, long cell) {
        long firstOrdinal = countBeforeCell(order, cell);
        return new Node(order, cell, firstOrdinal, countBeforeCell(order, cell + 1) - firstOrdinal);
    }

    private long countBeforeCell(int order, long cell) {
        return cumulativeCounts[(int) cell << 2 * (SkyDensity.ORDER - order)] + countGroupObjectsBefore(order, cell);
    }

    /** Returns how many of a cell's objects are still bound to a smaller cell. */
    private long countGroupObjects(int order, long cell) {
        return order >= GROUP_ORDER
                ? 0
                : countGroupObjectsBefore(order, cell + 1) - countGroupObjectsBefore(order, cell);
    }

    private long countGroupObjectsBefore(int order, long cell) {
        int position = Arrays.binarySearch(GROUP_INDEXES, Healpix.getFirstIndex(order, cell));
        return groupSize * (position >= 0 ? position : -position - 1);
    }

    private static int getShift(int order) {
        return 2 * (Healpix.MAX_ORDER - order);
    }

    private static long[] computeGroupIndexes() {
        double offset = 1.0 / 3600;
        LongStream.Builder indexes = LongStream.builder();
        for (int direction = 0; direction < 4; direction++) {
            double angle = 90.0 * direction;
            indexes.add(Healpix.getIndex(Healpix.MAX_ORDER, 45 + angle, 90 - offset));
            indexes.add(Healpix.getIndex(Healpix.MAX_ORDER, 45 + angle, offset - 90));
            for (double[] center : new double[][] {{0, 0}, {0, 30}, {45, 0}, {90, 41.8103149}}) {
                indexes.add(Healpix.getIndex(
                        Healpix.MAX_ORDER,
                        center[0] + offset * DegreeMath.cos(angle + 10),
                        center[1] + offset * DegreeMath.sin(angle + 10)));
            }
        }
        return indexes.build().sorted().distinct().toArray();
    }
}
