package org.skyshard.executor.aggregate.input;

import static org.skyshard.executor.aggregate.input.ValueKernels.INTS;
import static org.skyshard.executor.aggregate.input.ValueKernels.NARROW_LANES;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import org.skyshard.executor.operator.ArrayLease;

/**
 * The upper levels of a stable quicksort of rows by their {@linkplain PrefixKernels prefixes}. It leaves ranges that are short
 * enough to rank. For one thread, until its lease is closed.
 */
final class SegmentPartitioner {
    /** Bounds the time on input that defeats the pivots. */
    private static final int MAXIMUM_DEPTH = 40;

    private final int[] prefixes;
    private final int[] rows;
    private final int[] lowerPrefixes;
    private final int[] lowerRows;
    private final int[] upperPrefixes;
    private final int[] upperRows;
    private final int[] offsets;
    private int rangeCount;

    private SegmentPartitioner(int[] prefixes, int[] rows, Segments segments, ArrayLease lease) {
        this.prefixes = prefixes;
        this.rows = rows;
        int count = segments.getPositionCount();
        lowerPrefixes = lease.takeInts(count);
        lowerRows = lease.takeInts(count);
        upperPrefixes = lease.takeInts(count);
        upperRows = lease.takeInts(count);
        offsets = lease.takeInts(count + segments.count());
        offsets[0] = 0;
    }

    /**
     * Permutes the padded {@code prefixes} and {@code rows} within each segment, and returns its ranges, whose prefixes are less
     * than those of the next. A range stays long if its prefixes are increasing or equal.
     */
    static Segments partitionSegments(int[] prefixes, int[] rows, Segments segments, ArrayLease lease) {
        SegmentPartitioner partitioner = new SegmentPartitioner(prefixes, rows, segments, lease);
        for (int segment = 0; segment < segments.count(); segment++) {
            int start = segments.offsets()[segment];
            int end = segments.offsets()[segment + 1];
            boolean isFinal =
                    end - start <= 2 * PrefixKernels.PASS_LENGTH || PrefixKernels.isIncreasing(prefixes, start, end);
            partitioner.partitionRange(start, end, isFinal ? 0 : MAXIMUM_DEPTH);
        }
        return new Segments(partitioner.offsets, partitioner.rangeCount);
    }

    private void partitionRange(int start, int end, int remainingDepth) {
        int length = end - start;
        if (length > PrefixKernels.PASS_LENGTH && remainingDepth > 0) {
            // Unequal distances avoid sampling the same phase of several sorted runs.
            int first = prefixes[start + length / 11];
            int second = prefixes[start + length / 2 - length / 15];
            int third = prefixes[end - 1 - length / 4];
            int pivot = Math.max(Math.min(first, second), Math.min(Math.max(first, second), third));
            int middle = moveLesserRows(start, end, pivot);
            if (middle == start) {
                middle = moveLesserRows(start, end, pivot + 1);
            }
            if (middle < end) {
                partitionRange(start, middle, remainingDepth - 1);
                partitionRange(middle, end, remainingDepth - 1);
                return;
            }
        }
        offsets[++rangeCount] = end;
    }

    /** Moves the rows whose prefix is below {@code pivot} before the others, and returns their end. */
    private int moveLesserRows(int start, int end, int pivot) {
        int lowerCount = 0;
        for (int i = start; i < end; i += NARROW_LANES) {
            IntVector prefixLanes = IntVector.fromArray(INTS, prefixes, i);
            IntVector rowLanes = IntVector.fromArray(INTS, rows, i);
            VectorMask<Integer> lower = prefixLanes.lt(pivot).and(PrefixKernels.maskFirstLanes(end - i));
            VectorMask<Integer> upper = lower.not();
            prefixLanes.compress(lower).intoArray(lowerPrefixes, lowerCount);
            rowLanes.compress(lower).intoArray(lowerRows, lowerCount);
            prefixLanes.compress(upper).intoArray(upperPrefixes, i - start - lowerCount);
            rowLanes.compress(upper).intoArray(upperRows, i - start - lowerCount);
            lowerCount += lower.trueCount();
        }
        int middle = start + lowerCount;
        System.arraycopy(lowerPrefixes, 0, prefixes, start, lowerCount);
        System.arraycopy(lowerRows, 0, rows, start, lowerCount);
        System.arraycopy(upperPrefixes, 0, prefixes, middle, end - middle);
        System.arraycopy(upperRows, 0, rows, middle, end - middle);
        return middle;
    }
}
