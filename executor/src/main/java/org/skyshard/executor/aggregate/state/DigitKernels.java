package org.skyshard.executor.aggregate.state;

import static org.skyshard.executor.aggregate.input.ValueKernels.DOUBLES;
import static org.skyshard.executor.aggregate.input.ValueKernels.LANES;
import static org.skyshard.executor.aggregate.input.ValueKernels.LONGS;
import static org.skyshard.executor.aggregate.state.ExactSums.LIMB_BITS;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import org.jspecify.annotations.Nullable;

/** Vector loops over the digits of {@link WideNumbers}, with one row in each lane. Arrays are padded to whole vectors. */
final class DigitKernels {
    /** Adding this to an integer of magnitude below 2^51 leaves the integer in the low bits. */
    private static final double INTEGER_OFFSET = 0x1.8p52;

    private static final long INTEGER_OFFSET_BITS = Double.doubleToRawLongBits(INTEGER_OFFSET);
    private static final double RADIX = Math.scalb(1.0, LIMB_BITS);
    private static final double CARRY_OFFSET = INTEGER_OFFSET * RADIX;
    private static final long CARRY_OFFSET_BITS = Double.doubleToRawLongBits(CARRY_OFFSET);
    /** Far above the relative error of a correction that is large enough to decide a rounding. */
    private static final double CORRECTION_TOLERANCE = 0x1p-36;

    /** Below this, a divisor is converted exactly; {@link #loadDigits} maps any larger row count to at least this. */
    private static final double MAXIMUM_DIVISOR = 0x1p51;

    private DigitKernels() {}

    /** Reduces a limb to a digit, and returns true if that is nonzero in some row. {@code carries} is read and written. */
    static boolean propagateCarries(long[] limb, long[] carries, int count) {
        LongVector usedBits = LongVector.zero(LONGS);
        for (int i = 0; i < count; i += LANES) {
            LongVector value = LongVector.fromArray(LONGS, limb, i).add(LongVector.fromArray(LONGS, carries, i));
            LongVector carry = value.add(1L << LIMB_BITS - 1).lanewise(VectorOperators.ASHR, LIMB_BITS);
            LongVector digit = value.sub(carry.lanewise(VectorOperators.LSHL, LIMB_BITS));
            digit.intoArray(limb, i);
            carry.intoArray(carries, i);
            usedBits = usedBits.or(digit);
        }
        return usedBits.compare(VectorOperators.NE, 0).anyTrue();
    }

    /** Adds {@code sign * left * right}: two fused multiply-adds give the exact halves of a 100-bit product. */
    static void multiplyDigits(long[] left, long[] right, double sign, long[] low, long[] high, int count) {
        DoubleVector offset = DoubleVector.broadcast(DOUBLES, CARRY_OFFSET);
        for (int i = 0; i < count; i += LANES) {
            DoubleVector leftVector = loadDigits(left, i).mul(sign);
            DoubleVector rightVector = loadDigits(right, i);
            DoubleVector shifted = leftVector.fma(rightVector, offset);
            DoubleVector remainder = leftVector.fma(rightVector, offset.sub(shifted));
            LongVector.fromArray(LONGS, high, i)
                    .add(shifted.reinterpretAsLongs().sub(CARRY_OFFSET_BITS))
                    .intoArray(high, i);
            LongVector.fromArray(LONGS, low, i)
                    .add(remainder.add(INTEGER_OFFSET).reinterpretAsLongs().sub(INTEGER_OFFSET_BITS))
                    .intoArray(low, i);
        }
    }

    /** One step of Horner's rule on the double-double numbers {@code high + low}, with a relative error below 2^-103. */
    static void appendDigit(long[] digit, double[] high, double[] low, int count) {
        for (int i = 0; i < count; i += LANES) {
            DoubleVector shifted = DoubleVector.fromArray(DOUBLES, high, i).mul(RADIX);
            DoubleVector addend = loadDigits(digit, i);
            DoubleVector sum = shifted.add(addend);
            // The shifted value is zero or exceeds the digit, so this is the exact error of the sum.
            DoubleVector error = addend.sub(sum.sub(shifted));
            sum.intoArray(high, i);
            DoubleVector.fromArray(DOUBLES, low, i).mul(RADIX).add(error).intoArray(low, i);
        }
    }

    /**
     * Replaces {@code high} by the correctly rounded {@code (high + low) * scale / (firstDivisors * secondDivisors)}, and clears the row's bit in {@code unfinishedRows}; unless the quotient is too close to a
     * rounding boundary to tell, or the divisor is too large. {@code scale} is a power of two.
     */
    static void divideRounded(
            double[] high,
            double[] low,
            long[] firstDivisors,
            long @Nullable [] secondDivisors,
            double scale,
            int count,
            long[] unfinishedRows) {
        for (int i = 0; i < count; i += LANES) {
            DoubleVector dividend = DoubleVector.fromArray(DOUBLES, high, i);
            DoubleVector divisor = loadDigits(firstDivisors, i);
            if (secondDivisors != null) {
                divisor = divisor.mul(loadDigits(secondDivisors, i));
            }
            DoubleVector quotient = dividend.div(divisor);
            DoubleVector remainder = quotient.neg().fma(divisor, dividend).add(DoubleVector.fromArray(DOUBLES, low, i));
            DoubleVector correction = remainder.div(divisor);
            DoubleVector first = quotient.add(correction.mul(1 - CORRECTION_TOLERANCE));
            DoubleVector second = quotient.add(correction.mul(1 + CORRECTION_TOLERANCE));
            first.mul(scale).intoArray(high, i);
            // A divisor of zero gives NaN, which is final.
            long unfinished = first.sub(second)
                    .abs()
                    .compare(VectorOperators.GT, 0)
                    .or(divisor.compare(VectorOperators.GE, MAXIMUM_DIVISOR))
                    .toLong();
            unfinishedRows[i >>> 6] &= ~((~unfinished & (1L << LANES) - 1) << i);
        }
    }

    private static DoubleVector loadDigits(long[] digits, int index) {
        return LongVector.fromArray(LONGS, digits, index)
                .add(INTEGER_OFFSET_BITS)
                .reinterpretAsDoubles()
                .sub(INTEGER_OFFSET);
    }
}
