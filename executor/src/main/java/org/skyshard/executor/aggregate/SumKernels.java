package org.skyshard.executor.aggregate;

import static org.skyshard.executor.aggregate.ExactSums.LIMB_BITS;
import static org.skyshard.executor.aggregate.ValueKernels.DOUBLES;
import static org.skyshard.executor.aggregate.ValueKernels.LANES;
import static org.skyshard.executor.aggregate.ValueKernels.LONGS;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * Vector loops that split doubles into the limbs of {@link ExactSums} without error. Adding 1.5 * 2^(e + 52) to a value
 * of magnitude at most 2^(e + 50) rounds it to a multiple of 2^e and leaves that multiple in the low bits; subtracting
 * the offset again gives the rounded value, and so the exact residual. Arrays need {@link Workspace#PADDING}.
 */
final class SumKernels {
    /** The number of limbs that {@link #sumRuns} computes. */
    static final int RUN_LIMB_COUNT = 3;

    private static final long[] LANE_INDEXES =
            LongVector.zero(LONGS).addIndex(1).toArray();

    private SumKernels() {}

    /** What is summed: a double, or one of the two doubles whose sum is the exact product of two. */
    enum Term {
        VALUE,
        PRODUCT,
        PRODUCT_ERROR
    }

    /**
     * Sums a term over each run in registers. The terms must be multiples of 2^(exponent - 100).
     *
     * @param sums receives three sums for each run, of the weights 2^exponent, 2^(exponent - 50), 2^(exponent - 100)
     */
    static void sumRuns(Term term, double[] left, double[] right, int exponent, Grouping grouping, long[] sums) {
        VectorMask<Double> withoutFactor = VectorMask.fromLong(DOUBLES, term == Term.VALUE ? -1 : 0);
        DoubleVector roundedWeight = DoubleVector.broadcast(DOUBLES, term == Term.PRODUCT_ERROR ? -1 : 0);
        DoubleVector highOffset = DoubleVector.broadcast(DOUBLES, getOffset(exponent));
        DoubleVector middleOffset = DoubleVector.broadcast(DOUBLES, getOffset(exponent - LIMB_BITS));
        DoubleVector lowOffset = DoubleVector.broadcast(DOUBLES, getOffset(exponent - 2 * LIMB_BITS));
        DoubleVector one = DoubleVector.broadcast(DOUBLES, 1);
        LongVector laneIndexes = LongVector.fromArray(LONGS, LANE_INDEXES, 0);
        int[] starts = grouping.getRunStarts();
        int[] ends = grouping.getRunEnds();
        for (int run = 0; run < grouping.getRunCount(); run++) {
            LongVector high = LongVector.zero(LONGS);
            LongVector middle = high;
            LongVector low = high;
            int end = ends[run];
            for (int i = starts[run]; i < end; i += LANES) {
                VectorMask<Double> inRun = laneIndexes.lt(end - i).cast(DOUBLES);
                DoubleVector value = DoubleVector.fromArray(DOUBLES, left, i);
                DoubleVector factor = DoubleVector.fromArray(DOUBLES, right, i).blend(one, withoutFactor);
                value = DoubleVector.zero(DOUBLES)
                        .blend(value.fma(factor, value.mul(factor).mul(roundedWeight)), inRun);
                DoubleVector shifted = value.add(highOffset);
                high = high.add(shifted.reinterpretAsLongs().sub(highOffset.reinterpretAsLongs()));
                value = value.sub(shifted.sub(highOffset));
                shifted = value.add(middleOffset);
                middle = middle.add(shifted.reinterpretAsLongs().sub(middleOffset.reinterpretAsLongs()));
                shifted = value.sub(shifted.sub(middleOffset)).add(lowOffset);
                low = low.add(shifted.reinterpretAsLongs().sub(lowOffset.reinterpretAsLongs()));
            }
            sums[RUN_LIMB_COUNT * run] = high.reduceLanes(VectorOperators.ADD);
            sums[RUN_LIMB_COUNT * run + 1] = middle.reduceLanes(VectorOperators.ADD);
            sums[RUN_LIMB_COUNT * run + 2] = low.reduceLanes(VectorOperators.ADD);
        }
    }

    /** As {@link #sumRuns} of values that are multiples of 2^(exponent - 50), as most REAL values are, with half the operations. */
    static void sumShortValues(double[] values, int exponent, Grouping grouping, long[] sums) {
        DoubleVector highOffset = DoubleVector.broadcast(DOUBLES, getOffset(exponent));
        DoubleVector lowOffset = DoubleVector.broadcast(DOUBLES, getOffset(exponent - LIMB_BITS));
        LongVector laneIndexes = LongVector.fromArray(LONGS, LANE_INDEXES, 0);
        int[] starts = grouping.getRunStarts();
        int[] ends = grouping.getRunEnds();
        for (int run = 0; run < grouping.getRunCount(); run++) {
            LongVector high = LongVector.zero(LONGS);
            LongVector low = high;
            int end = ends[run];
            for (int i = starts[run]; i < end; i += LANES) {
                DoubleVector value = DoubleVector.zero(DOUBLES)
                        .blend(
                                DoubleVector.fromArray(DOUBLES, values, i),
                                laneIndexes.lt(end - i).cast(DOUBLES));
                DoubleVector shifted = value.add(highOffset);
                high = high.add(shifted.reinterpretAsLongs().sub(highOffset.reinterpretAsLongs()));
                shifted = value.sub(shifted.sub(highOffset)).add(lowOffset);
                low = low.add(shifted.reinterpretAsLongs().sub(lowOffset.reinterpretAsLongs()));
            }
            sums[RUN_LIMB_COUNT * run] = high.reduceLanes(VectorOperators.ADD);
            sums[RUN_LIMB_COUNT * run + 1] = low.reduceLanes(VectorOperators.ADD);
        }
    }

    /** Writes the rounded products, or their rounding errors. */
    static void multiplyValues(Term term, double[] left, double[] right, int count, double[] output) {
        double roundedWeight = term == Term.PRODUCT_ERROR ? -1 : 0;
        for (int i = 0; i < count; i += LANES) {
            DoubleVector value = DoubleVector.fromArray(DOUBLES, left, i);
            DoubleVector factor = DoubleVector.fromArray(DOUBLES, right, i);
            value.fma(factor, value.mul(factor).mul(roundedWeight)).intoArray(output, i);
        }
    }

    /**
     * Splits each value into an integer multiple of 2^exponent and a residual, and returns the greatest magnitude of a
     * residual, truncated to its high 32 bits. That keeps its exponent, because no residual is subnormal.
     *
     * @param digits receives the integers
     */
    static double splitValues(double[] values, int count, int exponent, double[] residuals, long[] digits) {
        DoubleVector offset = DoubleVector.broadcast(DOUBLES, getOffset(exponent));
        IntVector maximum = IntVector.zero(ValueKernels.INTS);
        for (int i = 0; i < count; i += LANES) {
            DoubleVector vector = DoubleVector.fromArray(DOUBLES, values, i);
            DoubleVector shifted = vector.add(offset);
            DoubleVector residual = vector.sub(shifted.sub(offset));
            shifted.reinterpretAsLongs().sub(offset.reinterpretAsLongs()).intoArray(digits, i);
            residual.intoArray(residuals, i);
            maximum = maximum.max(residual.reinterpretAsLongs()
                    .and(Long.MAX_VALUE & ~ValueKernels.LOW_WORD)
                    .reinterpretAsInts());
        }
        return Double.longBitsToDouble((long) maximum.reduceLanes(VectorOperators.MAX) << 32);
    }

    /** Returns 64 bits, of which bit i is set if digit {@code start + i} is not zero. */
    static long findNonzeroDigits(long[] digits, int start) {
        long bits = 0;
        for (int i = 0; i < Long.SIZE; i += LANES) {
            bits |= LongVector.fromArray(LONGS, digits, start + i)
                            .compare(VectorOperators.NE, 0)
                            .toLong()
                    << i;
        }
        return bits;
    }

    private static double getOffset(int exponent) {
        return Double.longBitsToDouble((long) (exponent + 52 + Double.MAX_EXPONENT) << 52 | 1L << 51);
    }
}
