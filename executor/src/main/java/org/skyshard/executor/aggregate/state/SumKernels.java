package org.skyshard.executor.aggregate.state;

import static org.skyshard.executor.aggregate.input.ValueKernels.DOUBLES;
import static org.skyshard.executor.aggregate.input.ValueKernels.LANES;
import static org.skyshard.executor.aggregate.input.ValueKernels.LONGS;
import static org.skyshard.executor.aggregate.state.ExactSums.LIMB_BITS;

import java.util.stream.LongStream;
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
    public static final int PRODUCT_REMAINS = 1;
    public static final int ERROR_REMAINS = 2;

    /** The vector at index k has all bits set, except in its last k lanes. */
    private static final long[] TAIL_MASKS =
            LongStream.range(0, 2L * LANES).map(index -> index < LANES ? -1 : 0).toArray();

    private SumKernels() {}

    /** Writes the rounded products of the factors from {@code start} on, or their rounding errors. */
    public static void multiplyValues(
            double[] left, double[] right, int start, int count, boolean errors, double[] output) {
        for (int i = 0; i < count; i += LANES) {
            DoubleVector value = DoubleVector.fromArray(DOUBLES, left, start + i);
            DoubleVector factor = DoubleVector.fromArray(DOUBLES, right, start + i);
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
     * @param digits receives the digits or, if {@code cumulative}, their running sums in each lane, from index {@link ValueKernels#LANES} on; the earlier elements must be zero. See {@link #sumPrefixes}.
     */
    public static void convertValues(
            double[] values, int start, int count, int exponent, boolean cumulative, long[] digits) {
        DoubleVector offset = DoubleVector.broadcast(DOUBLES, getOffset(exponent));
        LongVector sums = LongVector.zero(LONGS);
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
     * As {@link #splitValues}, for exact products and three digits. The rounding error of a product is below the first digit.
     * Returns {@link #PRODUCT_REMAINS} and {@link #ERROR_REMAINS}, as they apply.
     */
    public static int splitProducts(
            double[] left, double[] right, int start, int count, int exponent, boolean cumulative, long[][] digits) {
        long[] highDigits = digits[0];
        long[] middleDigits = digits[1];
        long[] lowDigits = digits[2];
        DoubleVector highOffset = DoubleVector.broadcast(DOUBLES, getOffset(exponent));
        DoubleVector middleOffset = DoubleVector.broadcast(DOUBLES, getOffset(exponent - LIMB_BITS));
        DoubleVector lowOffset = DoubleVector.broadcast(DOUBLES, getOffset(exponent - 2 * LIMB_BITS));
        LongVector highSums = LongVector.zero(LONGS);
        LongVector middleSums = highSums;
        LongVector lowSums = highSums;
        LongVector productBits = highSums;
        LongVector errorBits = highSums;
        for (int i = 0, shift = cumulative ? LANES : 0; i < count; i += LANES) {
            DoubleVector value = DoubleVector.fromArray(DOUBLES, left, start + i);
            DoubleVector factor = DoubleVector.fromArray(DOUBLES, right, start + i);
            DoubleVector product = value.mul(factor);
            DoubleVector error = value.fma(factor, product.neg());
            DoubleVector high = product.add(highOffset);
            product = product.sub(high.sub(highOffset));
            DoubleVector shifted = product.add(middleOffset);
            product = product.sub(shifted.sub(middleOffset));
            // The shifted product is an offset for the error.
            DoubleVector middle = shifted.add(error);
            error = error.sub(middle.sub(shifted));
            shifted = product.add(lowOffset);
            DoubleVector low = shifted.add(error);
            productBits = productBits.or(product.sub(shifted.sub(lowOffset)).reinterpretAsLongs());
            errorBits = errorBits.or(error.sub(low.sub(shifted)).reinterpretAsLongs());
            highSums = addDigits(highSums, high, highOffset, cumulative);
            middleSums = addDigits(middleSums, middle, middleOffset, cumulative);
            lowSums = addDigits(lowSums, low, lowOffset, cumulative);
            highSums.intoArray(highDigits, i + shift);
            middleSums.intoArray(middleDigits, i + shift);
            lowSums.intoArray(lowDigits, i + shift);
        }
        return ((productBits.reduceLanes(VectorOperators.OR) & Long.MAX_VALUE) == 0 ? 0 : PRODUCT_REMAINS)
                | ((errorBits.reduceLanes(VectorOperators.OR) & Long.MAX_VALUE) == 0 ? 0 : ERROR_REMAINS);
    }

    private static LongVector addDigits(
            LongVector sums, DoubleVector shifted, DoubleVector offset, boolean cumulative) {
        return sums.and(cumulative ? -1 : 0).add(shifted.reinterpretAsLongs().sub(offset.reinterpretAsLongs()));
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

    /** Writes the bits that {@link #splitProducts} leaves of the rounded products, or of their errors. */
    public static void computeProductResiduals(
            double[] left, double[] right, int start, int count, int exponent, boolean errors, double[] residuals) {
        DoubleVector highOffset = DoubleVector.broadcast(DOUBLES, getOffset(exponent));
        DoubleVector middleOffset = DoubleVector.broadcast(DOUBLES, getOffset(exponent - LIMB_BITS));
        DoubleVector lowOffset = DoubleVector.broadcast(DOUBLES, getOffset(exponent - 2 * LIMB_BITS));
        for (int i = 0; i < count; i += LANES) {
            DoubleVector value = DoubleVector.fromArray(DOUBLES, left, start + i);
            DoubleVector factor = DoubleVector.fromArray(DOUBLES, right, start + i);
            DoubleVector product = value.mul(factor);
            DoubleVector error = value.fma(factor, product.neg());
            product = product.sub(product.add(highOffset).sub(highOffset));
            DoubleVector shifted = product.add(middleOffset);
            product = product.sub(shifted.sub(middleOffset));
            error = error.sub(shifted.add(error).sub(shifted));
            shifted = product.add(lowOffset);
            if (errors) {
                error.sub(shifted.add(error).sub(shifted)).intoArray(residuals, i);
            } else {
                product.sub(shifted.sub(lowOffset)).intoArray(residuals, i);
            }
        }
    }

    /**
     * Writes the sum of the digits before each of {@code ends[first, first + count)}, given their running sums, from index 1
     * on. The digits are those of {@code length} positions from {@code start} on, which only the last end may exceed.
     */
    public static void sumPrefixes(
            long[] runningSums, int[] ends, int first, int count, int start, int length, long[] prefixes) {
        prefixes[0] = 0;
        for (int i = 0; i < count; i++) {
            prefixes[i + 1] = LongVector.fromArray(LONGS, runningSums, Math.min(ends[first + i] - start, length))
                    .reduceLanes(VectorOperators.ADD);
        }
    }

    /** Writes the bits of one limb, from those of two digits that are shifted left. The masks apply after shifting. */
    public static void joinParts(
            long[] upper, long upperMask, long[] lower, long lowerMask, int shift, int count, long[] parts) {
        for (int i = 0; i < count; i += LANES) {
            LongVector.fromArray(LONGS, upper, i)
                    .lanewise(VectorOperators.LSHL, shift)
                    .and(upperMask)
                    .add(LongVector.fromArray(LONGS, lower, i)
                            .lanewise(VectorOperators.ASHR, LIMB_BITS - shift)
                            .and(lowerMask))
                    .intoArray(parts, i);
        }
    }

    /**
     * Adds {@code prefixes[i + 1] - prefixes[i]} to {@code limb[firstGroup + i]} for each i below {@code count}, and returns
     * bits for {@link ExactSums#needsCarry}. Both arrays need one vector to spare.
     */
    public static long addDifferences(long[] prefixes, int count, long[] limb, int firstGroup) {
        LongVector carryBits = LongVector.zero(LONGS);
        for (int i = 0; i < count; i += LANES) {
            LongVector sum = LongVector.fromArray(LONGS, prefixes, i + 1)
                    .sub(LongVector.fromArray(LONGS, prefixes, i))
                    .and(LongVector.fromArray(LONGS, TAIL_MASKS, Math.max(0, i + LANES - count)))
                    .add(LongVector.fromArray(LONGS, limb, firstGroup + i));
            sum.intoArray(limb, firstGroup + i);
            carryBits = carryBits.or(sum.add(ExactSums.CARRY_THRESHOLD));
        }
        return carryBits.reduceLanes(VectorOperators.OR);
    }

    /** Returns 64 bits, of which bit i is set if digit {@code start + i} is not zero. */
    public static long findNonzeroDigits(long[] digits, int start) {
        long zeros = 0;
        for (int i = 0; i < Long.SIZE; i += LANES) {
            zeros |= LongVector.fromArray(LONGS, digits, start + i).eq(0).toLong() << i;
        }
        return ~zeros;
    }

    /** Returns 1.5 * 2^(exponent + 52). */
    public static double getOffset(int exponent) {
        return Double.longBitsToDouble((long) (exponent + 52 + Double.MAX_EXPONENT) << 52 | 1L << 51);
    }
}
