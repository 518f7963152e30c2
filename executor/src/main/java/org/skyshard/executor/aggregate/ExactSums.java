package org.skyshard.executor.aggregate;

import java.util.Arrays;

/**
 * An exact fixed-point sum for each group. Limb k has the weight 2^(origin + 50 k) and is one array over all groups.
 * Only the range of limbs that the input has touched exists: two for typical measurements, three or four for their
 * products. A limb stays within [-2^62, 2^62), so carries are rare. Infinities count as zero here.
 */
final class ExactSums {
    static final int LIMB_BITS = 50;
    static final long LIMB_MASK = (1L << LIMB_BITS) - 1;

    /** Centers one limb on the most common magnitudes, 2^-25 to 2^25. */
    private static final int VALUE_ORIGIN = -25;

    private static final long[][] NO_LIMBS = {};

    private final int origin;
    private long[][] limbs = NO_LIMBS;
    private int firstLimb;
    private int capacity;

    /** {@code degree} is 1 for a sum of values, and 2 for a sum of products. */
    ExactSums(int degree) {
        origin = degree * VALUE_ORIGIN;
    }

    void resize(int groupCapacity) {
        capacity = groupCapacity;
        for (int index = 0; index < limbs.length; index++) {
            limbs[index] = Arrays.copyOf(limbs[index], capacity);
        }
    }

    long getRetainedBytes() {
        return 8L * capacity * limbs.length;
    }

    void addValues(Addends addends, Grouping grouping) {
        for (int index = 0; index < addends.getComponentCount(); index++) {
            double[] values = addends.getComponent(index);
            if (Double.isFinite(addends.getBound(index))) {
                addRegularValues(values, addends.getBound(index), grouping);
            } else {
                int[] groupIds = grouping.getGroupIds();
                for (int i = 0; i < grouping.getCount(); i++) {
                    addProduct(groupIds[i], values[i], 1);
                }
            }
        }
    }

    void addProducts(Addends left, Addends right, Grouping grouping) {
        for (int leftIndex = 0; leftIndex < left.getComponentCount(); leftIndex++) {
            for (int rightIndex = 0; rightIndex < right.getComponentCount(); rightIndex++) {
                double bound = left.getBound(leftIndex) * right.getBound(rightIndex);
                addProducts(left.getComponent(leftIndex), right.getComponent(rightIndex), bound, grouping);
            }
        }
    }

    /** See {@link Accumulator#combineGroups}. */
    void combineGroups(int[] targets, int[] sources, int count) {
        for (int limbIndex = firstLimb; limbIndex < firstLimb + limbs.length; limbIndex++) {
            long[] limb = getLimb(limbIndex);
            for (int i = 0; i < count; i++) {
                addDigit(limb, limbIndex, targets[i], limb[sources[i]]);
            }
        }
    }

    /** Writes the number of limbs, the index of the first, and the limbs, without the zeros at either end. */
    void writeState(int group, StateWriter output) {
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

    void mergeState(int group, StateReader input) {
        long limbCount = input.readCount();
        int start = input.readByte();
        for (int limbIndex = start; limbIndex < start + limbCount; limbIndex++) {
            addDigit(getLimb(limbIndex), limbIndex, group, input.readLong());
        }
    }

    WideNumbers gatherSums(int[] groups, int count) {
        return WideNumbers.gatherLimbs(limbs, origin + LIMB_BITS * firstLimb, groups, count);
    }

    private void addProducts(double[] left, double[] right, double bound, Grouping grouping) {
        int count = grouping.getCount();
        if (Double.isFinite(bound)) {
            Workspace workspace = Workspace.getInstance(count);
            double errorBound =
                    ValueKernels.multiplyExactly(left, right, count, workspace.products, workspace.productErrors);
            addRegularValues(workspace.products, bound, grouping);
            addRegularValues(workspace.productErrors, errorBound, grouping);
            return;
        }
        int[] groupIds = grouping.getGroupIds();
        for (int i = 0; i < count; i++) {
            addProduct(groupIds[i], left[i], right[i]);
        }
    }

    /** Extracts one limb from all values in each pass, from the most significant down, until nothing remains. */
    private void addRegularValues(double[] values, double magnitudeBound, Grouping grouping) {
        int count = grouping.getCount();
        Workspace workspace = Workspace.getInstance(count);
        double[] remaining = values;
        for (double bound = magnitudeBound; bound != 0; remaining = workspace.residuals) {
            int limbIndex = Math.floorDiv(Math.getExponent(bound) - origin, LIMB_BITS);
            int exponent = origin + LIMB_BITS * limbIndex;
            bound = ValueKernels.splitValues(
                    remaining, count, exponent, workspace.residuals, workspace.digits, grouping.hasRuns());
            if (grouping.hasRuns()) {
                addRunDigits(limbIndex, workspace.digits, grouping);
            } else {
                addRowDigits(limbIndex, workspace.digits, grouping.getGroupIds(), count);
            }
        }
    }

    private void addRunDigits(int limbIndex, long[] runningSums, Grouping grouping) {
        long[] limb = getLimb(limbIndex);
        int[] offsets = grouping.getRunOffsets();
        int[] groups = grouping.getRunGroups();
        for (int run = 0; run < grouping.getRunCount(); run++) {
            addDigit(limb, limbIndex, groups[run], ValueKernels.sumRange(runningSums, offsets[run], offsets[run + 1]));
        }
    }

    private void addRowDigits(int limbIndex, long[] digits, int[] groupIds, int count) {
        long[] limb = getLimb(limbIndex);
        for (int i = 0; i < count; i++) {
            addDigit(limb, limbIndex, groupIds[i], digits[i + ValueKernels.LANES]);
        }
    }

    /** The scalar path, for any magnitudes. */
    private void addProduct(int group, double left, double right) {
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

    private void addInteger(int group, long value, int exponent) {
        int limbIndex = Math.floorDiv(exponent - origin, LIMB_BITS);
        int shift = Math.floorMod(exponent - origin, LIMB_BITS);
        addNonzeroDigit(limbIndex, group, value << shift & LIMB_MASK);
        addNonzeroDigit(limbIndex + 1, group, value >> LIMB_BITS - shift);
    }

    private void addNonzeroDigit(int limbIndex, int group, long digit) {
        if (digit != 0) {
            addDigit(getLimb(limbIndex), limbIndex, group, digit);
        }
    }

    /** The magnitude of {@code digit} is at most 2^62. */
    private void addDigit(long[] limb, int limbIndex, int group, long digit) {
        long sum = limb[group] + digit;
        limb[group] = sum;
        if (sum + (1L << 62) < 0) {
            limb[group] = sum & LIMB_MASK;
            addNonzeroDigit(limbIndex + 1, group, sum >> LIMB_BITS);
        }
    }

    private long[] getLimb(int limbIndex) {
        if (limbIndex < firstLimb || limbIndex >= firstLimb + limbs.length) {
            extendRange(limbIndex);
        }
        return limbs[limbIndex - firstLimb];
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
                extended[index] = new long[capacity];
            }
        }
        limbs = extended;
        firstLimb = start;
    }
}
