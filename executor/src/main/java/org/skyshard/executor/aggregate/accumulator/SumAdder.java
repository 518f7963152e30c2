package org.skyshard.executor.aggregate.accumulator;

import static org.skyshard.executor.aggregate.state.ExactSums.LIMB_BITS;
import static org.skyshard.executor.aggregate.state.ExactSums.LIMB_MASK;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Prefetch;
import org.skyshard.executor.aggregate.input.Addends;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.aggregate.state.ExactSums;
import org.skyshard.executor.aggregate.state.SumKernels;
import org.skyshard.executor.operator.ArrayLease;

/**
 * Adds the values of one batch, or their products, to {@link ExactSums}. It takes blocks of positions whose temporary
 * arrays fit the first-level cache, and extracts two digits from a block in each pass, from the most significant down,
 * until nothing remains.
 */
final class SumAdder {
    private static final int BLOCK_LENGTH = 1024;
    private static final int SPARSE_DIGITS_PER_WORD = 6;

    private final Grouping grouping;
    private final double[] terms;
    private final double[] factors;
    private final long[] highDigits;
    private final long[] lowDigits;

    /** For each block, the range of runs that intersect it. */
    private final int[] firstRuns;

    private final int[] endRuns;

    /** The current block's positions, and the runs that intersect it. */
    private int blockStart;

    private int blockLength;
    private int firstRun;
    private int endRun;

    /** Valid until the lease is closed. */
    SumAdder(Grouping grouping, ArrayLease lease) {
        this.grouping = grouping;
        int length = Math.min(BLOCK_LENGTH, grouping.getCount());
        terms = lease.takeDoubles(length);
        factors = lease.takeDoubles(length);
        highDigits = lease.takeLongs(length);
        lowDigits = lease.takeLongs(length);
        firstRuns = new int[Math.ceilDiv(grouping.getCount(), BLOCK_LENGTH)];
        endRuns = new int[firstRuns.length];
        for (int block = 0, end = 0, first = 0; block < firstRuns.length; block++) {
            // Long runs are disjoint, so only the last one can continue in the next block.
            first = grouping.hasShortRuns() ? first : Math.max(0, end - 1);
            first = Indexes.findFirstGreater(
                    grouping.getRunEnds(), first, grouping.getRunCount(), block * BLOCK_LENGTH);
            end = Indexes.findFirstGreater(
                    grouping.getRunStarts(), end, grouping.getRunCount(), (block + 1) * BLOCK_LENGTH - 1);
            firstRuns[block] = first;
            endRuns[block] = end;
        }
    }

    void addValues(Addends addends, ExactSums sums) {
        if (Double.isFinite(addends.bound())) {
            addTerms(addends, null, false, addends.bound(), addends.unitExponent(), sums);
        } else {
            grouping.visitPositions((group, position) -> sums.addProduct(group, addends.getValue(position), 1));
        }
    }

    void addProducts(Addends left, Addends right, ExactSums sums) {
        double bound = left.bound() * right.bound();
        if (!Double.isFinite(bound)) {
            grouping.visitPositions(
                    (group, position) -> sums.addProduct(group, left.getValue(position), right.getValue(position)));
            return;
        }
        int unitExponent = left.unitExponent() + right.unitExponent();
        // The last bit of a rounded product is at most 52 bits below its first.
        int roundedUnitExponent = Math.max(unitExponent, left.minimumExponent() + right.minimumExponent() - 52);
        addTerms(left, right, false, bound, roundedUnitExponent, sums);
        if (bound > 0 && left.precision() + right.precision() > Double.PRECISION) {
            addTerms(left, right, true, Math.ulp(bound), unitExponent, sums);
        }
    }

    /**
     * Adds the left values, their rounded products with the right ones, or the rounding errors of those. The terms are
     * multiples of 2^unitExponent, of magnitude at most {@code bound}.
     */
    @SuppressWarnings("ReferenceEquality") // A square has the same object as both factors.
    private void addTerms(
            Addends left, @Nullable Addends right, boolean errors, double bound, int unitExponent, ExactSums sums) {

        for (blockStart = 0; bound > 0 && blockStart < grouping.getCount(); blockStart += BLOCK_LENGTH) {
            blockLength = Math.min(BLOCK_LENGTH, grouping.getCount() - blockStart);
            firstRun = firstRuns[blockStart / BLOCK_LENGTH];
            endRun = endRuns[blockStart / BLOCK_LENGTH];
            if (right == null && left.floats() == null) {
                addBlock(left.doubles(), blockStart, bound, unitExponent, sums);
                continue;
            }
            left.copyValues(blockStart, blockLength, terms);
            if (right != null) {
                if (right != left) {
                    right.copyValues(blockStart, blockLength, factors);
                }
                SumKernels.multiplyValues(terms, right == left ? terms : factors, blockLength, errors, terms);
            }
            addBlock(terms, 0, bound, unitExponent, sums);
        }
    }

    private void addBlock(double[] values, int start, double bound, int unitExponent, ExactSums sums) {
        int endExponent = Math.getExponent(bound) + 1;
        int limbIndex = sums.getLimbIndex(endExponent - 1);
        int exponent = sums.getLimbExponent(limbIndex);
        boolean hasLongRuns = grouping.hasRuns() && !grouping.hasShortRuns();
        if (exponent <= unitExponent) {
            SumKernels.convertValues(values, start, blockLength, exponent, hasLongRuns, highDigits);
            addDigits(highDigits, limbIndex, endExponent - exponent, sums);
            return;
        }
        // Shifting the sum of a run is cheap, so its digits may start at the first bit instead of at a limb.
        boolean aligned = !hasLongRuns || exponent - LIMB_BITS <= unitExponent;
        exponent = aligned ? exponent : endExponent - LIMB_BITS;
        boolean inexact = SumKernels.splitValues(
                values,
                start,
                blockLength,
                exponent,
                hasLongRuns,
                exponent - LIMB_BITS > unitExponent,
                highDigits,
                lowDigits);
        if (aligned) {
            addDigits(highDigits, limbIndex, endExponent - exponent, sums);
            addDigits(lowDigits, limbIndex - 1, LIMB_BITS - 1, sums);
        } else {
            addShiftedRuns(exponent - LIMB_BITS, sums);
        }
        if (inexact) {
            addBlock(
                    terms,
                    0,
                    SumKernels.computeResiduals(values, start, blockLength, exponent, terms),
                    unitExponent,
                    sums);
        }
    }

    /** The magnitude of a digit is at most 2^digitBitCount. */
    private void addDigits(long[] digits, int limbIndex, int digitBitCount, ExactSums sums) {
        if (grouping.hasShortRuns()) {
            addShortRunDigits(digits, limbIndex, sums);
        } else if (grouping.hasRuns()) {
            addRunDigits(digits, limbIndex, sums);
        } else if (Long.bitCount(SumKernels.findNonzeroDigits(digits, 0)) <= SPARSE_DIGITS_PER_WORD) {
            addSparseDigits(digits, limbIndex, sums);
        } else {
            addRowDigits(digits, limbIndex, digitBitCount, sums);
        }
    }

    /** Takes differences of prefix sums, which replace the digits. */
    private void addShortRunDigits(long[] digits, int limbIndex, ExactSums sums) {
        long prefixSum = 0;
        for (int i = 0, end = blockLength; i <= end; i++) {
            long digit = digits[i];
            digits[i] = prefixSum;
            prefixSum += digit;
        }
        int[] starts = grouping.getRunStarts();
        int[] ends = grouping.getRunEnds();
        int[] groups = grouping.getRunGroups();
        long[] limb = sums.getLimb(limbIndex);
        long carryBits = 0;
        for (int run = firstRun; run < endRun; run++) {
            long digit = digits[Math.min(ends[run] - blockStart, blockLength)]
                    - digits[Math.max(starts[run] - blockStart, 0)];
            carryBits |= ExactSums.addWithoutCarry(limb, groups[run], digit);
        }
        if (ExactSums.needsCarry(carryBits)) {
            sums.propagateCarries(limbIndex, groups, firstRun, endRun);
        }
    }

    private void addRunDigits(long[] runningSums, int limbIndex, ExactSums sums) {
        int[] starts = grouping.getRunStarts();
        int[] ends = grouping.getRunEnds();
        int[] groups = grouping.getRunGroups();
        long[] limb = sums.getLimb(limbIndex);
        long carryBits = 0;
        for (int run = firstRun; run < endRun; run++) {
            long digit = SumKernels.sumRange(
                    runningSums, Math.max(starts[run] - blockStart, 0), Math.min(ends[run] - blockStart, blockLength));
            carryBits |= ExactSums.addWithoutCarry(limb, groups[run], digit);
        }
        if (ExactSums.needsCarry(carryBits)) {
            sums.propagateCarries(limbIndex, groups, firstRun, endRun);
        }
    }

    /** Distributes the sums of two digits, the lower of which has the weight 2^lowExponent, over three limbs. */
    private void addShiftedRuns(int lowExponent, ExactSums sums) {
        int[] starts = grouping.getRunStarts();
        int[] ends = grouping.getRunEnds();
        int[] groups = grouping.getRunGroups();
        int limbIndex = sums.getLimbIndex(lowExponent);
        int shift = lowExponent - sums.getLimbExponent(limbIndex);
        long[] lowLimb = sums.getLimb(limbIndex);
        long[] middleLimb = sums.getLimb(limbIndex + 1);
        long[] highLimb = sums.getLimb(limbIndex + 2);
        long carryBits = 0;
        for (int run = firstRun; run < endRun; run++) {
            int start = Math.max(starts[run] - blockStart, 0);
            int end = Math.min(ends[run] - blockStart, blockLength);
            long low = SumKernels.sumRange(lowDigits, start, end);
            long high = SumKernels.sumRange(highDigits, start, end);
            int group = groups[run];
            carryBits |= ExactSums.addWithoutCarry(lowLimb, group, low << shift & LIMB_MASK)
                    | ExactSums.addWithoutCarry(
                            middleLimb, group, (low >> LIMB_BITS - shift) + (high << shift & LIMB_MASK))
                    | ExactSums.addWithoutCarry(highLimb, group, high >> LIMB_BITS - shift);
        }
        for (int index = 0; ExactSums.needsCarry(carryBits) && index < 3; index++) {
            sums.propagateCarries(limbIndex + index, groups, firstRun, endRun);
        }
    }

    private void addSparseDigits(long[] digits, int limbIndex, ExactSums sums) {
        int[] groupIds = grouping.getGroupIds();
        for (int start = 0; start < blockLength; start += Long.SIZE) {
            long bits =
                    SumKernels.findNonzeroDigits(digits, start) & -1L >>> Math.max(0, start + Long.SIZE - blockLength);
            for (; bits != 0; bits &= bits - 1) {
                int i = start + Long.numberOfTrailingZeros(bits);
                sums.addDigit(limbIndex, groupIds[blockStart + i], digits[i]);
            }
        }
    }

    private void addRowDigits(long[] digits, int limbIndex, int digitBitCount, ExactSums sums) {
        int[] groupIds = grouping.getGroupIds();
        long[] limb = sums.getLimb(limbIndex);
        if (blockStart == 0) {
            Prefetch.loadArray(limb, grouping.getCount());
        }
        if (sums.reserveHeadroom(blockLength, digitBitCount)) {
            scatterDigits(digits, blockLength, groupIds, blockStart, limb);
        } else if (scatterDigitsChecked(digits, blockLength, groupIds, blockStart, limb)) {
            sums.propagateCarries(limbIndex, groupIds, blockStart, blockStart + blockLength);
        }
    }

    private static void scatterDigits(long[] digits, int count, int[] groupIds, int start, long[] limb) {
        for (int i = 0; i < count; i++) {
            limb[groupIds[start + i]] += digits[i];
        }
    }

    /** Returns true if an element of the limb now needs a carry. */
    private static boolean scatterDigitsChecked(long[] digits, int count, int[] groupIds, int start, long[] limb) {
        long carryBits = 0;
        for (int i = 0; i < count; i++) {
            carryBits |= ExactSums.addWithoutCarry(limb, groupIds[start + i], digits[i]);
        }
        return ExactSums.needsCarry(carryBits);
    }
}
