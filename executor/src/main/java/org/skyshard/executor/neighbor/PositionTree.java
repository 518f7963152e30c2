package org.skyshard.executor.neighbor;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.doubles.DoubleHeapPriorityQueue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.skyshard.common.sky.DegreeMath;

/**
 * A k-d tree of unit vectors, which finds the nearest rows whatever their density and distance. The children of node i are 2i and
 * 2i + 1, and each has half of its rows. Thread-safe.
 */
public final class PositionTree {
    private static final int LEAF_ROW_COUNT = 16;
    private static final int DIMENSIONS = 3;
    /** Chords that differ by less may have equal or reversed distances, also when those are scaled. */
    private static final double CHORD_TOLERANCE = 1e-11;

    private final int[] rows;
    /** The finite positions whose distances are not precise enough to be compared by their vectors. */
    private final int[] irregularRows;
    /** The coordinates of {@link #rows}, in their order. */
    private final double[] vectors;
    /** For each node, the least and then the greatest coordinates. */
    private final double[] boxes;

    /** NaN is NULL. */
    public PositionTree(double[] ra, double[] dec, int rowCount) {
        rows = IntStream.range(0, rowCount)
                .filter(row -> NeighborIndex.isRegular(ra[row], dec[row]))
                .toArray();
        irregularRows = IntStream.range(0, rowCount)
                .filter(row -> !NeighborIndex.isRegular(ra[row], dec[row])
                        && Double.isFinite(ra[row])
                        && Double.isFinite(dec[row]))
                .toArray();
        vectors = new double[DIMENSIONS * rows.length];
        for (int index = 0; index < rows.length; index++) {
            System.arraycopy(toVector(ra[rows[index]], dec[rows[index]]), 0, vectors, DIMENSIONS * index, DIMENSIONS);
        }
        boxes = new double[2 * DIMENSIONS * 4 * Integer.highestOneBit(1 + rows.length / LEAF_ROW_COUNT)];
        buildNode(1, 0, rows.length);
    }

    /**
     * Replaces {@code output} by the {@code count} nearest rows, followed by those that may be as near as one of them. Returns false
     * if the tree has fewer rows, or the position is not regular.
     */
    public boolean findNearest(double ra, double dec, int count, IntArrayList output) {
        if (count > rows.length || !NeighborIndex.isRegular(ra, dec)) {
            return false;
        }
        Search search = new Search(toVector(ra, dec), count);
        search.visitNode(1, 0, rows.length);
        double last = -search.negatedSquares.firstDouble();
        output.clear();
        for (int index = 0; index < search.visited.size(); index++) {
            if (getSquaredChord(search.vector, search.visited.getInt(index)) <= last) {
                output.add(rows[search.visited.getInt(index)]);
            }
        }
        for (int index = 0; index < search.visited.size(); index++) {
            double square = getSquaredChord(search.vector, search.visited.getInt(index));
            if (square > last && square <= search.squaredLimit) {
                output.add(rows[search.visited.getInt(index)]);
            }
        }
        output.addElements(output.size(), irregularRows);
        return true;
    }

    private static double[] toVector(double ra, double dec) {
        double cosine = DegreeMath.cos(dec);
        return new double[] {cosine * DegreeMath.cos(ra), cosine * DegreeMath.sin(ra), DegreeMath.sin(dec)};
    }

    private void buildNode(int node, int start, int end) {
        int box = 2 * DIMENSIONS * node;
        Arrays.fill(boxes, box, box + DIMENSIONS, Double.POSITIVE_INFINITY);
        Arrays.fill(boxes, box + DIMENSIONS, box + 2 * DIMENSIONS, Double.NEGATIVE_INFINITY);
        int widestAxis = 0;
        for (int axis = 0; axis < DIMENSIONS; axis++) {
            for (int index = start; index < end; index++) {
                boxes[box + axis] = Math.min(boxes[box + axis], vectors[DIMENSIONS * index + axis]);
                boxes[box + DIMENSIONS + axis] =
                        Math.max(boxes[box + DIMENSIONS + axis], vectors[DIMENSIONS * index + axis]);
            }
            if (boxes[box + DIMENSIONS + axis] - boxes[box + axis]
                    > boxes[box + DIMENSIONS + widestAxis] - boxes[box + widestAxis]) {
                widestAxis = axis;
            }
        }
        if (end - start > LEAF_ROW_COUNT) {
            int middle = (start + end) >>> 1;
            partitionRows(widestAxis, start, end - 1, middle);
            buildNode(2 * node, start, middle);
            buildNode(2 * node + 1, middle, end);
        }
    }

    /** Quickselect: no coordinate before {@code middle} then exceeds one from there on. */
    private void partitionRows(int axis, int firstIndex, int lastIndex, int middle) {
        int first = firstIndex;
        int last = lastIndex;
        while (first < last) {
            double pivot = vectors[
                    DIMENSIONS * (first + Math.floorMod(HashCommon.mix(first + 31 * last), last - first + 1)) + axis];
            int low = first;
            int high = last;
            while (low <= high) {
                while (vectors[DIMENSIONS * low + axis] < pivot) {
                    low++;
                }
                while (vectors[DIMENSIONS * high + axis] > pivot) {
                    high--;
                }
                if (low <= high) {
                    IntArrays.swap(rows, low, high);
                    DoubleArrays.swap(vectors, DIMENSIONS * low++, DIMENSIONS * high--, DIMENSIONS);
                }
            }
            first = middle > high ? low : first;
            last = middle < low ? high : last;
        }
    }

    private double getSquaredChord(double[] vector, int index) {
        double sum = 0;
        for (int axis = 0; axis < DIMENSIONS; axis++) {
            double difference = vector[axis] - vectors[DIMENSIONS * index + axis];
            sum += difference * difference;
        }
        return sum;
    }

    private final class Search {
        final double[] vector;
        final int count;
        /** The least squared chords so far, negated so that the greatest is first. */
        final DoubleHeapPriorityQueue negatedSquares;
        /** The indexes of the rows that were within the limit when they were visited. */
        final IntArrayList visited = new IntArrayList();

        double squaredLimit = Double.POSITIVE_INFINITY;

        Search(double[] vector, int count) {
            this.vector = vector;
            this.count = count;
            negatedSquares = new DoubleHeapPriorityQueue(count + 1);
        }

        void visitNode(int node, int start, int end) {
            if (end - start <= LEAF_ROW_COUNT) {
                for (int index = start; index < end; index++) {
                    visitRow(index);
                }
                return;
            }
            int middle = (start + end) >>> 1;
            double lowerGap = getSquaredGap(2 * node);
            double upperGap = getSquaredGap(2 * node + 1);
            if (lowerGap <= upperGap && lowerGap <= squaredLimit) {
                visitNode(2 * node, start, middle);
            }
            if (upperGap <= squaredLimit) {
                visitNode(2 * node + 1, middle, end);
            }
            if (lowerGap > upperGap && lowerGap <= squaredLimit) {
                visitNode(2 * node, start, middle);
            }
        }

        private void visitRow(int index) {
            double square = getSquaredChord(vector, index);
            if (square <= squaredLimit) {
                visited.add(index);
                negatedSquares.enqueue(-square);
                if (negatedSquares.size() > count) {
                    negatedSquares.dequeueDouble();
                }
                if (negatedSquares.size() == count) {
                    double limit = Math.sqrt(-negatedSquares.firstDouble()) + CHORD_TOLERANCE;
                    squaredLimit = limit * limit;
                }
            }
        }

        private double getSquaredGap(int node) {
            double sum = 0;
            for (int axis = 0, box = 2 * DIMENSIONS * node; axis < DIMENSIONS; axis++) {
                double gap = Math.max(
                        0, Math.max(boxes[box + axis] - vector[axis], vector[axis] - boxes[box + DIMENSIONS + axis]));
                sum += gap * gap;
            }
            return sum;
        }
    }
}
