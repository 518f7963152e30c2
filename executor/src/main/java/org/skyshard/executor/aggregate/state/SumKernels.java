package org.skyshard.executor.aggregate.state;

import static org.skyshard.executor.aggregate.input.ValueKernels.DOUBLES;
import static org.skyshard.executor.aggregate.input.ValueKernels.LANES;
import static org.skyshard.executor.aggregate.input.ValueKernels.LONGS;
import static org.skyshard.executor.aggregate.state.ExactSums.LIMB_BITS;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import org.skyshard.executor.aggregate.input.ValueKernels;
import org.skyshard.executor.operator.ArrayLease;

/**
 * Vector loops that split doubles into the limbs of {@link ExactSums} without error. Adding 1.5 * 2^(e + 52) to a value
 * of magnitude at most 2^(e + 50) rounds it to a multiple of 2^e and leaves that multiple, the digit, in the low bits;
 * subtracting the offset again gives the rounded value, and so the exact residual. Arrays need {@link ArrayLease#PADDING}.
 */
public final class SumKernels {
    private SumKernels() {}

    /** Writes the rounded products of the factors, or their rounding errors. The output may be a factor. */
    public static void multiplyValues(double[] left, double[] right, int count, boolean errors, double[] output) {
        for (int i = 0; i < count; i += LANES) {
            DoubleVector value = DoubleVector.fromArray(DOUBLES, left, i);
            DoubleVector factor = DoubleVector.fromArray(DOUBLES, right, i);
            if (errors) {
                value.fma(factor, value.mul(factor).neg()).intoArray(output, i);
            } else {
                value.mul(factor).intoArray(output, i);
            }
        }
    }

    /**
     * Converts {@code count} multiples of 2^exponent, from {@code start} on, to digits.
     *
     * @param digits receives the digits or, if {@code cumulative}, their running sums in each lane, from index {@link ValueKernels#LANES} on and after as many zeros. See {@link #sumRange}.
     */
    public static void convertValues(
            double[] values, int start, int count, int exponent, boolean cumulative, long[] digits) {
        DoubleVector offset = DoubleVector.broadcast(DOUBLES, getOffset(exponent));
        LongVector sums = LongVector.zero(LONGS);
        sums.intoArray(digits, 0);
        for (int i = 0; i < count; i += LANES) {
            LongVector digit = DoubleVector.fromArray(DOUBLES, values, start + i)
                    .add(offset)
                    .reinterpretAsLongs()
                    .sub(offset.reinterpretAsLongs());
            if (cumulative) {
                sums = sums.add(digit);
                sums.intoArray(digits, i + LANES);
            } else {
                digit.intoArray(digits, i);
            }
        }
    }

    /**
     * As {@link #convertValues}, into two digits of the weights 2^exponent and 2^(exponent - 50). Returns true if a value has further bits, which it tests only if {@code mayBeInexact}.
     */
    public static boolean splitValues(
            double[] values,
            int start,
            int count,
            int exponent,
            boolean cumulative,
            boolean mayBeInexact,
            long[] highDigits,
            long[] lowDigits) {
        DoubleVector highOffset = DoubleVector.broadcast(DOUBLES, getOffset(exponent));
        DoubleVector lowOffset = DoubleVector.broadcast(DOUBLES, getOffset(exponent - LIMB_BITS));
        LongVector highSums = LongVector.zero(LONGS);
        LongVector lowSums = highSums;
        LongVector residualBits = highSums;
        highSums.intoArray(highDigits, 0);
        lowSums.intoArray(lowDigits, 0);
        for (int i = 0; i < count; i += LANES) {
            DoubleVector value = DoubleVector.fromArray(DOUBLES, values, start + i);
            DoubleVector shifted = value.add(highOffset);
            LongVector high = shifted.reinterpretAsLongs().sub(highOffset.reinterpretAsLongs());
            value = value.sub(shifted.sub(highOffset));
            shifted = value.add(lowOffset);
            LongVector low = shifted.reinterpretAsLongs().sub(lowOffset.reinterpretAsLongs());
            if (cumulative) {
                highSums = highSums.add(high);
                lowSums = lowSums.add(low);
                highSums.intoArray(highDigits, i + LANES);
                lowSums.intoArray(lowDigits, i + LANES);
            } else {
                high.intoArray(highDigits, i);
                low.intoArray(lowDigits, i);
            }
            if (mayBeInexact) {
                residualBits = residualBits.or(value.sub(shifted.sub(lowOffset)).reinterpretAsLongs());
            }
        }
        return (residualBits.reduceLanes(VectorOperators.OR) & Long.MAX_VALUE) != 0;
    }

    /**
     * Writes the bits that {@link #splitValues} leaves, and returns their greatest magnitude, truncated to its high 32 bits. That keeps its exponent, because no residual is subnormal.
     */
    public static double computeResiduals(double[] values, int start, int count, int exponent, double[] residuals) {
        double highOffset = getOffset(exponent);
        double lowOffset = getOffset(exponent - LIMB_BITS);
        IntVector maximum = IntVector.zero(ValueKernels.INTS);
        for (int i = 0; i < count; i += LANES) {
            DoubleVector value = DoubleVector.fromArray(DOUBLES, values, start + i);
            value = value.sub(value.add(highOffset).sub(highOffset));
            value = value.sub(value.add(lowOffset).sub(lowOffset));
            value.intoArray(residuals, i);
            maximum = maximum.max(value.reinterpretAsLongs()
                    .and(Long.MAX_VALUE & ~ValueKernels.LOW_WORD)
                    .reinterpretAsInts());
        }
        return Double.longBitsToDouble((long) maximum.reduceLanes(VectorOperators.MAX) << 32);
    }

    /** Returns the sum of the digits [start, end), given their running sums. The cost does not depend on the length. */
    public static long sumRange(long[] runningSums, int start, int end) {
        return LongVector.fromArray(LONGS, runningSums, end)
                .sub(LongVector.fromArray(LONGS, runningSums, start))
                .reduceLanes(VectorOperators.ADD);
    }

    /** Returns 64 bits, of which bit i is set if digit {@code start + i} is not zero. */
    public static long findNonzeroDigits(long[] digits, int start) {
        long zeros = 0;
        for (int i = 0; i < Long.SIZE; i += LANES) {
            zeros |= LongVector.fromArray(LONGS, digits, start + i).eq(0).toLong() << i;
        }
        return ~zeros;
    }

    private static double getOffset(int exponent) {
        return Double.longBitsToDouble((long) (exponent + 52 + Double.MAX_EXPONENT) << 52 | 1L << 51);
    }
}
