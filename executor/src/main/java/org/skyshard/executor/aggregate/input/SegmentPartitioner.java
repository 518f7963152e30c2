package org.skyshard.executor.aggregate.input;

import static org.skyshard.executor.aggregate.input.ValueKernels.INTS;
import static org.skyshard.executor.aggregate.input.ValueKernels.NARROW_LANES;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import org.skyshard.executor.operator.ArrayLease;

/**
 * Divides segments stably by their {@linkplain PrefixKernels prefixes} into ranges that are short enough to rank: in one merge
 * pass if a segment consists of a few sorted runs, as the times of a light curve in band order do, and otherwise as quicksort does.
 * For one thread, until its lease is closed.
 */
final class SegmentPartitioner {
    /** Bounds the time on input that defeats the pivots. */
    private static final int MAXIMUM_DEPTH = 40;

    private static final int MAXIMUM_RUN_COUNT = 16;

    private final int[] runCursors = new int[MAXIMUM_RUN_COUNT];
    private final int[] runEnds = new int[MAXIMUM_RUN_COUNT];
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
            if (isFinal || !partitioner.mergeRuns(start, end)) {
                partitioner.partitionRange(start, end, isFinal ? 0 : MAXIMUM_DEPTH);
            }
        }
        return new Segments(partitioner.offsets, partitioner.rangeCount);
    }

    /** Each range takes the prefixes below a bound from every run. Returns false, without a change, for many runs or many ties. */
    private boolean mergeRuns(int start, int end) {
        int runCount = findSortedRuns(start, end);
        if (runCount > MAXIMUM_RUN_COUNT) {
            return false;
        }
        int step = Math.clamp(4L * NARROW_LANES / runCount, 1, NARROW_LANES);
        int range = rangeCount;
        for (int mergedCount = 0; mergedCount < end - start; ) {
            int bound = Integer.MAX_VALUE;
            for (int run = 0; run < runCount; run++) {
                int index = runCursors[run] + step;
                // A run with at most step remaining rows sets no bound.
                bound = Math.min(bound, (prefixes[index] | (runEnds[run] - 1 - index) >> 31) & Integer.MAX_VALUE);
            }
            int previousCount = mergedCount;
            mergedCount = copyLesserRows(runCount, bound, mergedCount);
            if (mergedCount == previousCount) {
                return false;
            }
            offsets[++range] = start + mergedCount;
        }
        rangeCount = range;
        System.arraycopy(lowerPrefixes, 0, prefixes, start, end - start);
        System.arraycopy(lowerRows, 0, rows, start, end - start);
        return true;
    }

    /** Appends each run's rows below {@code bound}, which fit one vector, to the lower arrays, and returns their new end. */
    private int copyLesserRows(int runCount, int bound, int outputStart) {
        int outputEnd = outputStart;
        for (int run = 0; run < runCount; run++) {
            int cursor = runCursors[run];
            IntVector prefixLanes = IntVector.fromArray(INTS, prefixes, cursor);
            prefixLanes.intoArray(lowerPrefixes, outputEnd);
            IntVector.fromArray(INTS, rows, cursor).intoArray(lowerRows, outputEnd);
            int count = prefixLanes
                    .lt(bound)
                    .and(PrefixKernels.maskFirstLanes(runEnds[run] - cursor))
                    .trueCount();
            runCursors[run] = cursor + count;
            outputEnd += count;
        }
        return outputEnd;
    }

    /** Sets {@link #runCursors} and {@link #runEnds}, and returns the run count. It stops above {@link #MAXIMUM_RUN_COUNT}. */
    private int findSortedRuns(int start, int end) {
        int runCount = 1;
        runCursors[0] = start;
        for (int i = start + 1; i < end; i += NARROW_LANES) {
            long decreases = IntVector.fromArray(INTS, prefixes, i)
                    .lt(IntVector.fromArray(INTS, prefixes, i - 1))
                    .and(PrefixKernels.maskFirstLanes(end - i))
                    .toLong();
            for (; decreases != 0; decreases &= decreases - 1) {
                if (runCount == MAXIMUM_RUN_COUNT) {
                    return runCount + 1;
                }
                runCursors[runCount] = i + Long.numberOfTrailingZeros(decreases);
                runEnds[runCount - 1] = runCursors[runCount];
                runCount++;
            }
        }
        runEnds[runCount - 1] = end;
        return runCount;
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
