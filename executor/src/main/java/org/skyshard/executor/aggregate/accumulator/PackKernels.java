package org.skyshard.executor.aggregate.accumulator;

import static org.skyshard.executor.aggregate.input.ValueKernels.DOUBLES;
import static org.skyshard.executor.aggregate.input.ValueKernels.LANES;
import static org.skyshard.executor.aggregate.input.ValueKernels.LONGS;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import org.skyshard.executor.aggregate.input.LaneMasks;
import org.skyshard.executor.aggregate.input.RealValues;
import org.skyshard.executor.aggregate.input.ValueKernels;
import org.skyshard.executor.aggregate.state.SumKernels;

/**
 * The loops of {@link PackedSums}. A word has a row count in bits 51 to 63, above the sum of up to 8,191 digits of 38 bits, each with the
 * bias 2^37.
 */
final class PackKernels {
    static final int COUNT_SHIFT = 51;
    static final long ONE_ROW = 1L << COUNT_SHIFT;
    static final int BIAS_BITS = 37;
    static final int LOW_DIGIT_BITS = 49;

    private static final long BIAS = 1L << BIAS_BITS;
    private static final long DIGIT_MASK = 2 * BIAS - 1;

    private PackKernels() {}

    /**
     * Converts {@code count} floats from {@code start} on, a multiple of 64, to words whose digits have the weight 2^exponent. Sets the bits
     * in {@code packed} of the valid positions at which that is exact. The others count as zero.
     */
    static void packFloats(
            float[] values, int start, int count, long[] valid, int exponent, long[] words, long[] packed) {
        LongVector baseBits = LongVector.broadcast(LONGS, Double.doubleToRawLongBits(SumKernels.getOffset(exponent)));
        DoubleVector offset = baseBits.or(BIAS).reinterpretAsDoubles();
        for (int first = 0; first < count; first += Long.SIZE) {
            long bits = valid[start + first >>> 6];
            long exactBits = 0;
            for (int i = 0; i < Long.SIZE; i += LANES) {
                DoubleVector value =
                        LaneMasks.nullifyLanes(ValueKernels.loadWidened(values, start + first + i), bits >>> i);
                LongVector digit = value.add(offset).reinterpretAsLongs().and(DIGIT_MASK);
                VectorMask<Double> isExact =
                        digit.or(baseBits).reinterpretAsDoubles().sub(offset).eq(value);
                exactBits |= isExact.toLong() << i;
                LongVector.broadcast(LONGS, BIAS)
                        .blend(digit, isExact.cast(LONGS))
                        .or(ONE_ROW)
                        .intoArray(words, first + i);
            }
            packed[start + first >>> 6] = exactBits;
        }
    }

    /** As {@link #packFloats}, for any values or their squares, with a second, signed digit of the weight 2^(exponent - 49). */
    static void packPairs(
            RealValues values,
            boolean squares,
            int start,
            int count,
            long[] valid,
            int exponent,
            long[] words,
            long[] lowDigits,
            long[] packed) {
        float[] floats = values.floats();
        double[] doubles = values.doubles();
        LongVector baseBits = LongVector.broadcast(LONGS, Double.doubleToRawLongBits(SumKernels.getOffset(exponent)));
        DoubleVector offset = baseBits.or(BIAS).reinterpretAsDoubles();
        DoubleVector lowOffset = DoubleVector.broadcast(DOUBLES, SumKernels.getOffset(exponent - LOW_DIGIT_BITS));
        for (int first = 0; first < count; first += Long.SIZE) {
            long bits = valid[start + first >>> 6];
            long exactBits = 0;
            for (int i = 0; i < Long.SIZE; i += LANES) {
                DoubleVector value =
                        LaneMasks.nullifyLanes(ValueKernels.loadValues(floats, doubles, start + first + i), bits >>> i);
                if (squares) {
                    value = value.mul(value);
                }
                LongVector digit = value.add(offset).reinterpretAsLongs().and(DIGIT_MASK);
                DoubleVector residual =
                        value.sub(digit.or(baseBits).reinterpretAsDoubles().sub(offset));
                DoubleVector low = residual.add(lowOffset);
                LongVector lowDigit = low.reinterpretAsLongs().sub(lowOffset.reinterpretAsLongs());
                // A value beyond the range of the digit leaves a great residual.
                VectorMask<Long> isExact = lowDigit.add(1L << LOW_DIGIT_BITS)
                        .compare(VectorOperators.ULT, 2L << LOW_DIGIT_BITS)
                        .and(low.sub(lowOffset).eq(residual).cast(LONGS));
                exactBits |= isExact.toLong() << i;
                LongVector.broadcast(LONGS, BIAS)
                        .blend(digit, isExact)
                        .or(ONE_ROW)
                        .intoArray(words, first + i);
                LongVector.zero(LONGS).blend(lowDigit, isExact).intoArray(lowDigits, first + i);
            }
            packed[start + first >>> 6] = exactBits;
        }
    }

    /** Adds {@code count} results of {@link #packPairs} to the cells from {@code start} on. One loop takes a quarter less time than two. */
    static void scatterPairs(
            long[] addends, long[] lowDigits, int count, int[] cells, int start, long[] words, long[] lowSums) {
        for (int i = 0; i < count; i++) {
            int cell = cells[start + i];
            words[cell] += addends[i];
            lowSums[cell] += lowDigits[i];
        }
    }

    /** Adds one row to each of {@code cells[start, end)}. */
    static void scatterRows(int[] cells, int start, int end, long[] words) {
        for (int i = start; i < end; i++) {
            words[cells[i]] += ONE_ROW;
        }
    }

    /** Tests the 64 words from {@code start} on. */
    static boolean hasNegativeWord(long[] words, int start) {
        LongVector bits = LongVector.zero(LONGS);
        for (int i = 0; i < Long.SIZE; i += LANES) {
            bits = bits.or(LongVector.fromArray(LONGS, words, start + i));
        }
        return bits.lt(0).anyTrue();
    }
}
