package org.skyshard.executor.aggregate;

import static org.skyshard.executor.aggregate.DigitKernels.CARRY_OFFSET;
import static org.skyshard.executor.aggregate.DigitKernels.CARRY_OFFSET_BITS;
import static org.skyshard.executor.aggregate.DigitKernels.INTEGER_OFFSET;
import static org.skyshard.executor.aggregate.DigitKernels.INTEGER_OFFSET_BITS;
import static org.skyshard.executor.aggregate.StateEncoder.WORD_STRIDE;
import static org.skyshard.executor.aggregate.ValueKernels.DOUBLES;
import static org.skyshard.executor.aggregate.ValueKernels.LANES;
import static org.skyshard.executor.aggregate.ValueKernels.LONGS;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;

/**
 * Vector loops over one block of words (see {@link StateEncoder}). Digits are rounded as in {@link SumKernels}, and are
 * stored from the least significant on. Bitmaps are indexed by position, and the block starts at position {@code start}.
 */
final class FixedPointKernels {
    private FixedPointKernels() {}

    /** Writes the digit of each regular value, and zero for the others. {@code regular} is indexed from the block's start. */
    static void encodeOneDigit(
            double[] values, int first, int length, FixedPointScale scale, long[] words, int offset, long[] regular) {
        double limit = SumKernels.getPowerOfTwo(scale.getDigitExponent(1));
        double rounding = SumKernels.getOffset(scale.unitExponent());
        long roundingBits = Double.doubleToRawLongBits(rounding);
        long bits = 0;
        for (int i = 0, end = length + 63 & -64; i < end; i += LANES) {
            DoubleVector value = DoubleVector.fromArray(DOUBLES, values, first + i);
            DoubleVector shifted = value.add(rounding);
            VectorMask<Double> isRegular =
                    shifted.sub(rounding).eq(value).and(value.abs().lt(limit));
            DoubleVector.broadcast(DOUBLES, rounding)
                    .blend(shifted, isRegular)
                    .reinterpretAsLongs()
                    .sub(roundingBits)
                    .intoArray(words, offset + i);
            bits = bits >>> LANES | isRegular.toLong() << -LANES;
            regular[i >>> 6] = bits;
        }
    }

    /** As {@link #encodeOneDigit}. */
    static void encodeTwoDigits(
            double[] values, int first, int length, FixedPointScale scale, long[] words, int offset, long[] regular) {
        double limit = SumKernels.getPowerOfTwo(scale.getDigitExponent(2));
        DoubleVector lowRounding = DoubleVector.broadcast(DOUBLES, SumKernels.getOffset(scale.unitExponent()));
        DoubleVector highRounding = DoubleVector.broadcast(DOUBLES, SumKernels.getOffset(scale.getDigitExponent(1)));
        LongVector lowBits = lowRounding.reinterpretAsLongs();
        LongVector highBits = highRounding.reinterpretAsLongs();
        long bits = 0;
        for (int i = 0, end = length + 63 & -64; i < end; i += LANES) {
            DoubleVector value = DoubleVector.fromArray(DOUBLES, values, first + i);
            DoubleVector high = value.add(highRounding);
            DoubleVector residual = value.sub(high.sub(highRounding));
            DoubleVector low = residual.add(lowRounding);
            VectorMask<Double> isRegular =
                    low.sub(lowRounding).eq(residual).and(value.abs().lt(limit));
            lowRounding.blend(low, isRegular).reinterpretAsLongs().sub(lowBits).intoArray(words, offset + i);
            highRounding
                    .blend(high, isRegular)
                    .reinterpretAsLongs()
                    .sub(highBits)
                    .intoArray(words, offset + WORD_STRIDE + i);
            bits = bits >>> LANES | isRegular.toLong() << -LANES;
            regular[i >>> 6] = bits;
        }
    }

    /**
     * Writes the product of two digits, times 2^shift, as the digits at {@code output} and after it. It adds to the first
 * {@code addendCount} of those two, and overwrites the others.
     */
    static void multiplyAddDigits(
            long[] words, int left, int right, int shift, int addendCount, int output, int length) { long lowMask = addendCount > 0 ? -1 : 0; long highMask = addendCount > 1 ? -1 : 0;
        DoubleVector rounding = DoubleVector.broadcast(DOUBLES, CARRY_OFFSET);
        double factor = 1 << shift;
        for (int i = 0; i < length; i += LANES) {
            DoubleVector leftDigit = DigitKernels.loadDigits(words, left + i).mul(factor);
            DoubleVector rightDigit = DigitKernels.loadDigits(words, right + i);
            DoubleVector high = leftDigit.fma(rightDigit, rounding);
            leftDigit
                    .fma(rightDigit, rounding.sub(high))
                    .add(INTEGER_OFFSET)
                    .reinterpretAsLongs()
                    .sub(INTEGER_OFFSET_BITS)
                    .add(LongVector.fromArray(LONGS, words, output + i).and(lowMask))
                    .intoArray(words, output + i);
            high.reinterpretAsLongs()
                    .sub(CARRY_OFFSET_BITS)
                    .add(LongVector.fromArray(LONGS, words, output + WORD_STRIDE + i).and(highMask))
                    .intoArray(words, output + WORD_STRIDE + i);
        }
    }

    static void clearInvalidWords(long[] valid, int start, int length, long[] words, int offset) {
        for (int i = 0; i < length; i += LANES) {
            LaneMasks.replaceLanes(LongVector.fromArray(LONGS, words, offset + i), valid[start + i >>> 6] >>> i, 0)
                    .intoArray(words, offset + i);
        }
    }

    static void incrementValidWords(long[] valid, int start, int length, long increment, long[] words, int offset) {
        for (int i = 0; i < length; i += LANES) {
            LaneMasks.replaceLanes(LongVector.broadcast(LONGS, increment), valid[start + i >>> 6] >>> i, 0)
                    .add(LongVector.fromArray(LONGS, words, offset + i))
                    .intoArray(words, offset + i);
        }
    }

    /** Returns 64 bits, of which bit i is set if {@code values[first + i]} is not NaN. */
    static long findNumbers(double[] values, int first) {
        long bits = 0;
        for (int i = 0; i < Long.SIZE; i += LANES) {
            DoubleVector value = DoubleVector.fromArray(DOUBLES, values, first + i);
            bits |= value.eq(value).toLong() << i;
        }
        return bits;
    }
}
