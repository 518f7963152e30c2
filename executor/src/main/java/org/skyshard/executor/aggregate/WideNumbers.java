package org.skyshard.executor.aggregate;

import static org.skyshard.executor.aggregate.ExactSums.LIMB_BITS;
import static org.skyshard.executor.aggregate.ExactSums.LIMB_MASK;
import static org.skyshard.executor.aggregate.ValueKernels.DOUBLES;
import static org.skyshard.executor.aggregate.ValueKernels.LANES;
import static org.skyshard.executor.aggregate.ValueKernels.LONGS;

import java.math.BigInteger;
import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import org.jspecify.annotations.Nullable;

/**
 * An immutable column of exact binary numbers, for finalizing many groups at once. Digit k is an array over the rows,
 * has the weight 2^(exponent + 50 k), and lies in [-2^49, 2^49). Arithmetic runs across the rows in vector lanes.
 */
final class WideNumbers {
    /** Adding this to an integer of magnitude below 2^51 leaves the integer in the low bits. */
    private static final double INTEGER_OFFSET = 0x1.8p52;

    private static final long INTEGER_OFFSET_BITS = Double.doubleToRawLongBits(INTEGER_OFFSET);
    private static final double CARRY_OFFSET = Math.scalb(INTEGER_OFFSET, LIMB_BITS);
    private static final long CARRY_OFFSET_BITS = Double.doubleToRawLongBits(CARRY_OFFSET);

    private final long[][] digits;
    private final int exponent;
    private final int count;

    /** Normalizes {@code limbs} in place; the last of them must be zero, to receive the carry. */
    private WideNumbers(long[][] limbs, int limbExponent, int count) {
        int start = 0;
        int end = 0;
        for (int index = 0; index < limbs.length; index++) {
            long[] next = limbs[Math.min(index + 1, limbs.length - 1)];
            if (propagateCarries(limbs[index], next, count)) {
                start = end == 0 ? index : start;
                end = index + 1;
            }
        }
        this.digits = Arrays.copyOfRange(limbs, start, end);
        this.exponent = limbExponent + LIMB_BITS * start;
        this.count = count;
    }

    /** Returns the numbers whose row i has the limbs {@code limbs[k][groups[i]]}, of magnitude at most 2^62. */
    static WideNumbers gatherLimbs(long[][] limbs, int exponent, int[] groups, int count) {
        long[][] gathered = allocateLimbs(limbs.length + 1, count);
        for (int index = 0; index < limbs.length; index++) {
            long[] source = limbs[index];
            long[] target = gathered[index];
            for (int i = 0; i < count; i++) {
                target[i] = source[groups[i]];
            }
        }
        return new WideNumbers(gathered, exponent, count);
    }

    /** Returns {@code first * second - third * fourth}. The products' exponents must be congruent modulo 50. */
    static WideNumbers subtractProducts(WideNumbers first, WideNumbers second, WideNumbers third, WideNumbers fourth) {
        int leftExponent = first.exponent + second.exponent;
        int rightExponent = third.exponent + fourth.exponent;
        int exponent = Math.min(leftExponent, rightExponent);
        int leftOffset = (leftExponent - exponent) / LIMB_BITS;
        int rightOffset = (rightExponent - exponent) / LIMB_BITS;
        int limbCount = Math.max(
                leftOffset + first.digits.length + second.digits.length,
                rightOffset + third.digits.length + fourth.digits.length);
        long[][] limbs = allocateLimbs(limbCount + 1, first.count);
        first.addProduct(second, 1, limbs, leftOffset);
        third.addProduct(fourth, -1, limbs, rightOffset);
        return new WideNumbers(limbs, exponent, first.count);
    }

    WideNumbers multiplyBy(WideNumbers other) {
        long[][] limbs = allocateLimbs(digits.length + other.digits.length + 1, count);
        addProduct(other, 1, limbs, 0);
        return new WideNumbers(limbs, exponent + other.exponent, count);
    }

    Quotients roundValues() {
        Quotients quotients = new Quotients(count);
        for (int row = 0; row < count; row++) {
            divideRow(row, 1, quotients);
        }
        return quotients;
    }

    /** Divides row i by {@code firstDivisors[i] * secondDivisors[i]}; the quotient is undefined unless both are positive. */
    Quotients divideBy(long[] firstDivisors, long @Nullable [] secondDivisors) {
        Quotients quotients = new Quotients(count);
        for (int row = 0; row < count; row++) {
            long first = firstDivisors[row];
            long second = secondDivisors == null ? 1 : secondDivisors[row];
            if (first <= 0 || second <= 0) {
                quotients.setUndefined(row);
            } else if ((first | second | first * second) >>> 31 == 0) {
                divideRow(row, first * second, quotients);
            } else {
                BigInteger divisor = BigInteger.valueOf(first).multiply(BigInteger.valueOf(second));
                quotients.setQuotient(row, getUnscaledValue(row), divisor, exponent);
            }
        }
        return quotients;
    }

    /** Returns a row whose value is an integer. */
    BigInteger getInteger(int row) {
        return getUnscaledValue(row).shiftLeft(exponent);
    }

    private BigInteger getUnscaledValue(int row) {
        BigInteger value = BigInteger.ZERO;
        for (int index = digits.length - 1; index >= 0; index--) {
            value = value.shiftLeft(LIMB_BITS).add(BigInteger.valueOf(digits[index][row]));
        }
        return value;
    }

    /** Finds the three leading digits of the magnitude, and whether any later digit is nonzero. */
    private void divideRow(int row, long divisor, Quotients quotients) {
        long sign = 0;
        for (long[] digit : digits) {
            sign = digit[row] != 0 ? digit[row] >> 63 : sign;
        }
        long carry = 0;
        long previous = 0;
        long beforePrevious = 0;
        long earlierBits = 0;
        long leading = 0;
        long second = 0;
        long third = 0;
        long remainingBits = 0;
        int leadingIndex = 0;
        for (int index = 0; index < digits.length; index++) {
            long sum = (digits[index][row] ^ sign) - sign + carry;
            long digit = sum & LIMB_MASK;
            carry = sum >> LIMB_BITS;
            if (digit != 0) {
                leading = digit;
                second = previous;
                third = beforePrevious;
                remainingBits = earlierBits;
                leadingIndex = index;
            }
            earlierBits |= beforePrevious;
            beforePrevious = previous;
            previous = digit;
        }
        if (leading == 0) {
            return;
        }
        int shift = Long.numberOfLeadingZeros(leading) - 1;
        long fraction = second << 14 | third >>> 36;
        long high = leading << shift | fraction >>> -shift;
        long low = fraction << shift | third << 28 >>> -shift;
        long sticky = (remainingBits | third << 28 << shift) == 0 ? 0 : 1;
        quotients.setQuotient(row, sign, high, low | sticky, divisor, exponent + LIMB_BITS * leadingIndex - shift);
    }

    private void addProduct(WideNumbers other, double sign, long[][] limbs, int offset) {
        for (int left = 0; left < digits.length; left++) {
            for (int right = 0; right < other.digits.length; right++) {
                int index = offset + left + right;
                multiplyDigits(digits[left], other.digits[right], sign, limbs[index], limbs[index + 1], count);
            }
        }
    }

    /** Two fused multiply-adds give the exact high and low halves of a 100-bit product. */
    private static void multiplyDigits(long[] left, long[] right, double sign, long[] low, long[] high, int count) {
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

    private static DoubleVector loadDigits(long[] digits, int index) {
        return LongVector.fromArray(LONGS, digits, index)
                .add(INTEGER_OFFSET_BITS)
                .reinterpretAsDoubles()
                .sub(INTEGER_OFFSET);
    }

    /** Reduces a limb to a digit, and returns true if it is nonzero in some row. */
    private static boolean propagateCarries(long[] limb, long[] nextLimb, int count) {
        LongVector usedBits = LongVector.zero(LONGS);
        for (int i = 0; i < count; i += LANES) {
            LongVector value = LongVector.fromArray(LONGS, limb, i);
            LongVector carry = value.add(1L << LIMB_BITS - 1).lanewise(VectorOperators.ASHR, LIMB_BITS);
            LongVector digit = value.sub(carry.lanewise(VectorOperators.LSHL, LIMB_BITS));
            digit.intoArray(limb, i);
            LongVector.fromArray(LONGS, nextLimb, i).add(carry).intoArray(nextLimb, i);
            usedBits = usedBits.or(digit);
        }
        return usedBits.reduceLanes(VectorOperators.OR) != 0;
    }

    private static long[][] allocateLimbs(int limbCount, int count) {
        long[][] limbs = new long[limbCount][];
        for (int index = 0; index < limbCount; index++) {
            limbs[index] = new long[count + LANES];
        }
        return limbs;
    }
}
