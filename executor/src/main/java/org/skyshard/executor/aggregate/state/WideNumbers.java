package org.skyshard.executor.aggregate.state;

import static org.skyshard.executor.aggregate.input.ValueKernels.LANES;
import static org.skyshard.executor.aggregate.state.ExactSums.LIMB_BITS;
import static org.skyshard.executor.aggregate.state.ExactSums.LIMB_MASK;

import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.operator.ArrayLease;

/**
 * An immutable column of exact binary numbers, for finalizing many groups at once. Digit k is an array over the rows,
 * has the weight 2^(exponent + 50 k), and lies in [-2^49, 2^49). Arithmetic runs across the rows in vector lanes. A number is valid until its lease is closed.
 */
public final class WideNumbers {
    /** Within these binary exponents, quotients and their ratios are normal doubles. */
    private static final int MINIMUM_BOUNDED_EXPONENT = -370;

    private static final int MAXIMUM_BOUNDED_EXPONENT = 500;

    private final long[][] digits;
    private final int exponent;
    private final int count;
    private final ArrayLease lease;

    /** Normalizes {@code limbs} in place; the last of them must be zero, to receive the carry. */
    private WideNumbers(long[][] limbs, int limbExponent, int count, ArrayLease lease) {
        this.lease = lease;
        long[] carries = lease.takeZeroLongs(count + LANES);
        int start = 0;
        int end = 0;
        for (int index = 0; index < limbs.length; index++) {
            if (DigitKernels.propagateCarries(limbs[index], carries, count)) {
                start = end == 0 ? index : start;
                end = index + 1;
            }
        }
        this.digits = Arrays.copyOfRange(limbs, start, end);
        this.exponent = limbExponent + LIMB_BITS * start;
        this.count = count;
    }

    /** Returns the numbers whose row i has the limbs {@code limbs[k][groups[i]]}, of magnitude at most 2^62. The groups are ascending. */
    static WideNumbers gatherLimbs(long[][] limbs, int exponent, int[] groups, int count, ArrayLease lease) {
        long[][] gathered = new long[limbs.length + 1][];
        for (int index = 0; index < limbs.length; index++) {
            gathered[index] = lease.takeLongs(count);
            Indexes.gatherAscending(limbs[index], groups, count, gathered[index]);
            Arrays.fill(gathered[index], count, count + LANES, 0);
        }
        gathered[limbs.length] = lease.takeZeroLongs(count + LANES);
        return new WideNumbers(gathered, exponent, count, lease);
    }

    public static WideNumbers createFromIntegers(long[] values, int count, ArrayLease lease) {
        long[][] limbs = takeLimbs(2, count, lease);
        System.arraycopy(values, 0, limbs[0], 0, count);
        return new WideNumbers(limbs, 0, count, lease);
    }

    /** Returns {@code first * second - third * fourth}. The products' exponents must be congruent modulo 50. */
    public static WideNumbers subtractProducts(
            WideNumbers first, WideNumbers second, WideNumbers third, WideNumbers fourth) {
        int leftExponent = first.exponent + second.exponent;
        int rightExponent = third.exponent + fourth.exponent;
        int exponent = Math.min(leftExponent, rightExponent);
        int leftOffset = (leftExponent - exponent) / LIMB_BITS;
        int rightOffset = (rightExponent - exponent) / LIMB_BITS;
        int limbCount = Math.max(
                leftOffset + first.digits.length + second.digits.length,
                rightOffset + third.digits.length + fourth.digits.length);
        long[][] limbs = takeLimbs(limbCount + 1, first.count, first.lease);
        first.addProduct(second, 1, limbs, leftOffset);
        third.addProduct(fourth, -1, limbs, rightOffset);
        return new WideNumbers(limbs, exponent, first.count, first.lease);
    }

    public WideNumbers multiplyBy(WideNumbers other) {
        long[][] limbs = takeLimbs(digits.length + other.digits.length + 1, count, lease);
        addProduct(other, 1, limbs, 0);
        return new WideNumbers(limbs, exponent + other.exponent, count, lease);
    }

    public Quotients roundValues() {
        long[] ones = lease.takeLongs(count);
        Arrays.fill(ones, 0, count, 1);
        return divideBy(ones, null);
    }

    /** Divides row i by {@code firstDivisors[i] * secondDivisors[i]}; the quotient is undefined if that is zero. The divisors need padding. */
    public Quotients divideBy(long[] firstDivisors, long @Nullable [] secondDivisors) {
        boolean bounded = exponent >= MINIMUM_BOUNDED_EXPONENT
                && exponent + LIMB_BITS * digits.length <= MAXIMUM_BOUNDED_EXPONENT;
        Quotients quotients = new Quotients(count, bounded, lease);
        long[] unfinishedRows = InputRows.createFullBitmap(count, lease);
        if (bounded) {
            double[] high = quotients.getValues();
            double[] low = lease.takeDoubles(count);
            Arrays.fill(low, 0, count + LANES, 0);
            for (int index = digits.length - 1; index >= 0; index--) {
                DigitKernels.appendDigit(digits[index], high, low, count);
            }
            DigitKernels.divideRounded(
                    high, low, firstDivisors, secondDivisors, Math.scalb(1.0, exponent), count, unfinishedRows);
        }
        for (int word = 0; word < Bitmaps.getWordCount(count); word++) {
            for (long bits = unfinishedRows[word]; bits != 0; bits &= bits - 1) {
                int row = (word << 6) + Long.numberOfTrailingZeros(bits);
                divideExactly(row, firstDivisors[row], secondDivisors == null ? 1 : secondDivisors[row], quotients);
            }
        }
        return quotients;
    }

    private void divideExactly(int row, long firstDivisor, long secondDivisor, Quotients quotients) {
        if (firstDivisor == 0 || secondDivisor == 0) {
            quotients.setValue(row, Double.NaN);
        } else if ((firstDivisor | secondDivisor | firstDivisor * secondDivisor) >>> 31 == 0) {
            divideRow(row, firstDivisor * secondDivisor, quotients);
        } else {
            BigInteger divisor = BigInteger.valueOf(firstDivisor).multiply(BigInteger.valueOf(secondDivisor));
            quotients.setQuotient(row, getUnscaledValue(row), divisor, exponent);
        }
    }

    /** Returns a row whose value is an integer. */
    public BigInteger getInteger(int row) {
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
            quotients.setValue(row, 0);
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
                DigitKernels.multiplyDigits(
                        digits[left], other.digits[right], sign, limbs[index], limbs[index + 1], count);
            }
        }
    }

    private static long[][] takeLimbs(int limbCount, int count, ArrayLease lease) {
        long[][] limbs = new long[limbCount][];
        for (int index = 0; index < limbCount; index++) {
            limbs[index] = lease.takeZeroLongs(count + LANES);
        }
        return limbs;
    }
}
