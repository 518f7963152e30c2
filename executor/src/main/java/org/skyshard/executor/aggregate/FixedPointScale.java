package org.skyshard.executor.aggregate;

import static org.skyshard.executor.aggregate.ExactSums.LIMB_BITS;

import java.util.function.IntToDoubleFunction;
import org.skyshard.common.vector.Bitmaps;

/**
 * The multiples of 2^unitExponent that have one or two digits of 50 bits. These are the <em>regular</em> values. The
 * choice of a scale affects only speed, because other values are added exactly in another way.
 */
record FixedPointScale(int unitExponent, int digitCount) {
    static final FixedPointScale DEFAULT = new FixedPointScale(-LIMB_BITS / 2, 1);

    private static final int SAMPLE_SIZE = 1024;
    /** Keeps the products of regular values, and the offsets that round them, normal. */
    private static final int MAXIMUM_EXPONENT = 300;

    /** Centers a scale on a sample of the valid positions. One digit must exceed the sample's range by {@code spareBitCount}. */
    static FixedPointScale chooseScale(IntToDoubleFunction values, int count, long[] valid, int spareBitCount) {
        int lowestBit = Integer.MAX_VALUE;
        int endBit = Integer.MIN_VALUE;
        int exponentSum = 0;
        int sampleCount = 0;
        for (int position = 0, step = count / SAMPLE_SIZE | 1; position < count; position += step) {
            double value = Bitmaps.isSet(valid, position) ? values.applyAsDouble(position) : 0;
            int exponent = Math.getExponent(value);
            if (Math.abs(exponent) < MAXIMUM_EXPONENT) {
                long mantissa = Double.doubleToRawLongBits(value) | 1L << 52;
                lowestBit = Math.min(lowestBit, exponent - 52 + Long.numberOfTrailingZeros(mantissa));
                endBit = Math.max(endBit, exponent + 1);
                exponentSum += exponent;
                sampleCount++;
            }
        }
        if (sampleCount == 0) {
            return DEFAULT;
        }
        int digitCount = endBit - lowestBit + spareBitCount <= LIMB_BITS ? 1 : 2;
        int unusedBitCount = digitCount * LIMB_BITS - (endBit - lowestBit);
        return new FixedPointScale(
                unusedBitCount >= 0
                        ? lowestBit - unusedBitCount / 2
                        : exponentSum / sampleCount - Double.PRECISION / 2 - LIMB_BITS,
                digitCount);
    }

    int getDigitExponent(int digit) {
        return unitExponent + digit * LIMB_BITS;
    }
}
