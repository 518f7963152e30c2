package org.skyshard.executor.aggregate;

import java.util.Arrays;
import org.skyshard.common.vector.Prefetch;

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

    private static final int MINIMUM_MEAN_RUN_LENGTH = 12;
    private static final int SPARSE_DIGITS_PER_WORD = 6;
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
        double[] values = addends.values();
        if (Double.isFinite(addends.bound())) {
            addTerms(SumKernels.Term.VALUE, values, values, addends.bound(), addends.unitExponent(), grouping);
        } else {
            grouping.visitPositions((group, position) -> addProduct(group, values[position], 1));
        }
    }

    void addProducts(Addends left, Addends right, Grouping grouping) {
        double bound = left.bound() * right.bound();
        if (!Double.isFinite(bound)) {
            grouping.visitPositions(
                    (group, position) -> addProduct(group, left.values()[position], right.values()[position]));
            return;
        }
        int unitExponent = left.unitExponent() + right.unitExponent();
        // The last bit of a rounded product is at most 52 bits below its first.
        int roundedUnitExponent = Math.max(unitExponent, left.minimumExponent() + right.minimumExponent() - 52);
        addTerms(SumKernels.Term.PRODUCT, left.values(), right.values(), bound, roundedUnitExponent, grouping);
        if (bound > 0 && left.precision() + right.precision() > Double.PRECISION) {
            addTerms(
                    SumKernels.Term.PRODUCT_ERROR,
                    left.values(),
                    right.values(),
                    Math.ulp(bound),
                    unitExponent,
                    grouping);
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

    /** The terms are multiples of 2^unitExponent, of magnitude at most {@code bound}. */
    private void addTerms(
            SumKernels.Term term, double[] left, double[] right, double bound, int unitExponent, Grouping grouping) {
        if (bound == 0) {
            return;
        }
        int count = grouping.getCount();
        Workspace workspace = Workspace.getInstance(count);
        int topLimb = getLimbIndex(Math.getExponent(bound));
        int limbCount = topLimb - getLimbIndex(unitExponent) + 1;
        boolean longRuns = grouping.hasRuns() && grouping.getRunCount() <= count / MINIMUM_MEAN_RUN_LENGTH;
        if (longRuns && limbCount <= SumKernels.RUN_LIMB_COUNT) {
            int exponent = origin + LIMB_BITS * topLimb;
            if (term == SumKernels.Term.VALUE && limbCount < SumKernels.RUN_LIMB_COUNT) {
                SumKernels.sumShortValues(left, exponent, grouping, workspace.digits);
            } else {
                SumKernels.sumRuns(term, left, right, exponent, grouping, workspace.digits);
            }
            for (int index = 0; index < limbCount; index++) {
                addRunSums(topLimb - index, workspace.digits, index, grouping);
            }
        } else if (term == SumKernels.Term.VALUE) {
            addLimbByLimb(left, bound, grouping, workspace);
        } else {
            SumKernels.multiplyValues(term, left, right, count, workspace.residuals);
            addLimbByLimb(workspace.residuals, bound, grouping, workspace);
        }
    }

    /** Extracts one limb from all values in each pass, from the most significant down, until nothing remains. */
    private void addLimbByLimb(double[] values, double magnitudeBound, Grouping grouping, Workspace workspace) {
        int count = grouping.getCount();
        long[] digits = workspace.digits;
        double[] remaining = values;
        for (double bound = magnitudeBound; bound != 0; remaining = workspace.residuals) {
            int limbIndex = getLimbIndex(Math.getExponent(bound));
            bound = SumKernels.splitValues(
                    remaining, count, origin + LIMB_BITS * limbIndex, workspace.residuals, digits);
            if (grouping.hasRuns()) {
                addRunDigits(limbIndex, digits, grouping);
            } else if (Long.bitCount(SumKernels.findNonzeroDigits(digits, 0)) <= SPARSE_DIGITS_PER_WORD) {
                addSparseDigits(limbIndex, digits, grouping.getGroupIds(), count);
            } else {
                addRowDigits(limbIndex, digits, grouping.getGroupIds(), count);
            }
        }
    }

    private void addRunSums(int limbIndex, long[] sums, int offset, Grouping grouping) {
        long[] limb = getLimb(limbIndex);
        int[] groups = grouping.getRunGroups();
        for (int run = 0; run < grouping.getRunCount(); run++) {
            addDigit(limb, limbIndex, groups[run], sums[SumKernels.RUN_LIMB_COUNT * run + offset]);
        }
    }

    /** Takes differences of prefix sums, which may wrap around, so short and overlapping runs need no branch. */
    private void addRunDigits(int limbIndex, long[] digits, Grouping grouping) {
        long prefixSum = 0;
        for (int i = 0; i <= grouping.getCount(); i++) {
            long digit = digits[i];
            digits[i] = prefixSum;
            prefixSum += digit;
        }
        long[] limb = getLimb(limbIndex);
        int[] starts = grouping.getRunStarts();
        int[] ends = grouping.getRunEnds();
        int[] groups = grouping.getRunGroups();
        for (int run = 0; run < grouping.getRunCount(); run++) {
            addDigit(limb, limbIndex, groups[run], digits[ends[run]] - digits[starts[run]]);
        }
    }

    private void addSparseDigits(int limbIndex, long[] digits, int[] groupIds, int count) {
        for (int start = 0; start < count; start += Long.SIZE) {
            long bits = SumKernels.findNonzeroDigits(digits, start) & -1L >>> Math.max(0, start + Long.SIZE - count);
            for (; bits != 0; bits &= bits - 1) {
                int i = start + Long.numberOfTrailingZeros(bits);
                addDigit(getLimb(limbIndex), limbIndex, groupIds[i], digits[i]);
            }
        }
    }

    private void addRowDigits(int limbIndex, long[] digits, int[] groupIds, int count) {
        long[] limb = getLimb(limbIndex);
        Prefetch.loadArray(limb, count);
        for (int i = 0; i < count; i++) {
            addDigit(limb, limbIndex, groupIds[i], digits[i]);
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
        int limbIndex = getLimbIndex(exponent);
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

    private int getLimbIndex(int exponent) {
        return Math.floorDiv(exponent - origin, LIMB_BITS);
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
