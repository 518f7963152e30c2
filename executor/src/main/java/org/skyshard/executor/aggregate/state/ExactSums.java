package org.skyshard.executor.aggregate.state;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.skyshard.executor.operator.ArrayLease;

/**
 * An exact fixed-point sum for each group. Limb k has the weight 2^(origin + 50 k) and is one array over all groups.
 * Only the range of limbs that the input has touched exists: two for typical measurements, three or four for their
 * products. An element stays within [-2^62, 2^62): half of that range is its own, and half is headroom for additions
 * that test no carry. Infinities count as zero here.
 */
public final class ExactSums {
    public static final int LIMB_BITS = 50;
    public static final long LIMB_MASK = (1L << LIMB_BITS) - 1;
    static final long CARRY_THRESHOLD = 1L << 61;

    /** Centers one limb on the most common magnitudes, 2^-25 to 2^25. */
    private static final int VALUE_ORIGIN = -25;

    /** Testing the carry of one addition costs as much as testing this many consecutive elements. */
    private static final int SCANNED_ELEMENTS_PER_ADDITION = 2;

    private static final long[][] NO_LIMBS = {};

    private final int origin;
    private long[][] limbs = NO_LIMBS;
    private int firstLimb;
    private int capacity;
    private @Nullable ArrayLease limbLease;

    /** The total magnitude of the untested additions since all elements were last tested. */
    private long usedHeadroom;

    /** {@code degree} is 1 for a sum of values, and 2 for a sum of products. */
    public ExactSums(int degree) {
        origin = degree * VALUE_ORIGIN;
    }

    /** Adds to an element, and returns bits for {@link #needsCarry}. Those of several calls may be combined by OR. */
    public static long addWithoutCarry(long[] limb, int group, long digit) {
        long sum = limb[group] + digit;
        limb[group] = sum;
        return sum + CARRY_THRESHOLD;
    }

    public static boolean needsCarry(long carryBits) {
        return carryBits >>> 62 != 0;
    }

    public void resize(int groupCapacity) {
        capacity = groupCapacity;
        for (int index = 0; index < limbs.length; index++) {
            limbs[index] = Arrays.copyOf(limbs[index], capacity);
        }
    }

    /** Makes new limbs arrays of the lease. The capacity must not change afterwards. */
    public void takeLimbsFrom(ArrayLease lease) {
        limbLease = lease;
    }

    public long getRetainedBytes() {
        return 8L * capacity * limbs.length;
    }

    public static long countBytesPerGroup(ExactSums[] sums) {
        long limbCount = 0;
        for (ExactSums sum : sums) {
            limbCount += sum.limbs.length;
        }
        return limbCount * Long.BYTES;
    }

    /** See {@code Accumulator.combineGroups}. */
    public void combineGroups(int[] targets, int[] sources, int count) {
        for (int limbIndex = firstLimb; limbIndex < firstLimb + limbs.length; limbIndex++) {
            long[] limb = getLimb(limbIndex);
            for (int i = 0; i < count; i++) {
                addDigit(limb, limbIndex, targets[i], limb[sources[i]]);
            }
        }
    }

    /** Writes the number of limbs, the index of the first, and the limbs, without the zeros at either end. */
    public void writeState(int group, StateWriter output) {
        int start = 0;
        int end = limbs.length;
        while (start < end && limbs[start][group] == 0) {
            start++;
        }
        while (start < end && limbs[end - 1][group] == 0) {
            end--;
        }
        output.writeCount(end - start);
        output.writeByte(firstLimb + start);
        for (int index = start; index < end; index++) {
            output.writeLong(limbs[index][group]);
        }
    }

    public void mergeState(int group, StateReader input) {
        long limbCount = input.readCount();
        int start = input.readByte();
        for (int limbIndex = start; limbIndex < start + limbCount; limbIndex++) {
            addDigit(limbIndex, group, input.readLong());
        }
    }

    public WideNumbers gatherSums(int[] groups, int count, ArrayLease lease) {
        return WideNumbers.gatherLimbs(limbs, getLimbExponent(firstLimb), groups, count, lease);
    }

    /** Adds {@code counts[i]} to the sum of {@code groups[i]}. */
    public void addCounts(int[] groups, int[] counts) {
        int limbIndex = getLimbIndex(0);
        long[] limb = getLimb(limbIndex);
        int shift = -getLimbExponent(limbIndex);
        for (int i = 0; i < counts.length; i++) {
            addDigit(limb, limbIndex, groups[i], (long) counts[i] << shift);
        }
    }

    /** Adds 1 to the sum of {@code groups[i]} for each i below {@code count}. */
    public void addOnes(int[] groups, int count) {
        int limbIndex = getLimbIndex(0);
        long[] limb = getLimb(limbIndex);
        long one = 1L << -getLimbExponent(limbIndex);
        for (int i = 0; i < count; i++) {
            addDigit(limb, limbIndex, groups[i], one);
        }
    }

    /** The scalar path, for any magnitudes. */
    public void addProduct(int group, double left, double right) {
        if (left == 0 || right == 0 || Double.isInfinite(left) || Double.isInfinite(right)) {
            return;
        }
        int leftExponent = Math.getExponent(left) - 52;
        int rightExponent = Math.getExponent(right) - 52;
        long leftMantissa = (long) Math.scalb(left, -leftExponent);
        long rightMantissa = (long) Math.scalb(right, -rightExponent);
        long low = leftMantissa * rightMantissa;
        int exponent = leftExponent + rightExponent;
        addInteger(group, Math.multiplyHigh(leftMantissa, rightMantissa) << 8 | low >>> 56, exponent + 56);
        addInteger(group, low & (1L << 56) - 1, exponent);
    }

    /** The magnitude of {@code digit} is at most 2^62. */
    public void addDigit(int limbIndex, int group, long digit) {
        if (digit != 0) {
            addDigit(getLimb(limbIndex), limbIndex, group, digit);
        }
    }

    /**
     * Returns true if the caller may add {@code count} digits, of magnitude at most 2^digitBitCount each and 2^61
     * together, without testing for carries; and false if those tests cost less than renewing the headroom would.
     */
    public boolean reserveHeadroom(int count, int digitBitCount) {
        if ((long) capacity * limbs.length > SCANNED_ELEMENTS_PER_ADDITION * (CARRY_THRESHOLD >> digitBitCount)) {
            return false;
        }
        long magnitude = (long) count << digitBitCount;
        if (usedHeadroom + magnitude > CARRY_THRESHOLD) {
            propagateAllCarries();
        }
        usedHeadroom += magnitude;
        return true;
    }

    /** Tests the elements of {@code groups[start, end)}, to which the caller added at most 2^61 each. */
    public void propagateCarries(int limbIndex, int[] groups, int start, int end) {
        long[] limb = getLimb(limbIndex);
        for (int i = start; i < end; i++) {
            addDigit(limb, limbIndex, groups[i], 0);
        }
    }

    public int getLimbIndex(int exponent) {
        return Math.floorDiv(exponent - origin, LIMB_BITS);
    }

    public int getLimbExponent(int limbIndex) {
        return origin + LIMB_BITS * limbIndex;
    }

    /** The array is valid until the next {@link #resize}. */
    public long[] getLimb(int limbIndex) {
        if (limbIndex < firstLimb || limbIndex >= firstLimb + limbs.length) {
            extendRange(limbIndex);
        }
        return limbs[limbIndex - firstLimb];
    }

    private void propagateAllCarries() {
        for (int limbIndex = firstLimb; limbIndex < firstLimb + limbs.length; limbIndex++) {
            long[] limb = getLimb(limbIndex);
            long carryBits = 0;
            for (int group = 0; group < capacity; group++) {
                carryBits |= limb[group] + CARRY_THRESHOLD;
            }
            for (int group = 0; needsCarry(carryBits) && group < capacity; group++) {
                addDigit(limb, limbIndex, group, 0);
            }
        }
        usedHeadroom = 0;
    }

    /** Adds {@code value * 2^exponent}, where the magnitude of {@code value} is at most 2^62. */
    public void addInteger(int group, long value, int exponent) {
        int limbIndex = getLimbIndex(exponent);
        int shift = exponent - getLimbExponent(limbIndex);
        // With a signed low part, a small negative value needs no second limb.
        long low = value << shift + Long.SIZE - LIMB_BITS >> Long.SIZE - LIMB_BITS;
        addDigit(limbIndex, group, low);
        addDigit(limbIndex + 1, group, (value >> LIMB_BITS - shift) + (low >>> 63));
    }

    private void addDigit(long[] limb, int limbIndex, int group, long digit) {
        if (needsCarry(addWithoutCarry(limb, group, digit))) {
            long sum = limb[group];
            limb[group] = sum & LIMB_MASK;
            addDigit(limbIndex + 1, group, sum >> LIMB_BITS);
        }
    }

    private void extendRange(int limbIndex) {
        if (limbs.length == 0) {
            firstLimb = limbIndex;
        }
        int start = Math.min(firstLimb, limbIndex);
        long[][] extended = new long[Math.max(firstLimb + limbs.length, limbIndex + 1) - start][];
        System.arraycopy(limbs, 0, extended, firstLimb - start, limbs.length);
        for (int index = 0; index < extended.length; index++) {
            if (extended[index] == null) {
                extended[index] = limbLease == null ? new long[capacity] : limbLease.takeZeroLongs(capacity);
            }
        }
        limbs = extended;
        firstLimb = start;
    }
}
