package org.skyshard.executor.aggregate.accumulator;

import static org.skyshard.executor.aggregate.state.ExactSums.LIMB_BITS;

import java.util.Arrays;
import org.skyshard.executor.aggregate.input.Addends;
import org.skyshard.executor.aggregate.input.ValueKernels;
import org.skyshard.executor.aggregate.state.ExactSums;
import org.skyshard.executor.aggregate.state.SumKernels;
import org.skyshard.executor.operator.ArrayLease;

/**
 * Adds the values of one batch, or their products, to {@link ExactSums}. It takes blocks of positions whose temporary arrays
 * fit the first-level cache, and extracts digits from a block, from the most significant down, until nothing remains.
 */
abstract sealed class SumAdder permits RowSumAdder, RunSumAdder {
    static final int BLOCK_LENGTH = 1024;

    final Grouping grouping;

    /** The digits of one pass, the most significant first. */
    final long[][] digits;

    int blockStart;
    int blockLength;

    /** Whether {@link #digits} has running sums, which need not be aligned with the limbs. */
    private final boolean cumulative;

    private final double[] terms;
    private final double[] leftFactors;
    private final double[] rightFactors;

    SumAdder(Grouping grouping, boolean cumulative, ArrayLease lease) {
        this.grouping = grouping;
        this.cumulative = cumulative;
        terms = lease.takeDoubles(BLOCK_LENGTH);
        leftFactors = lease.takeDoubles(BLOCK_LENGTH);
        rightFactors = lease.takeDoubles(BLOCK_LENGTH);
        digits = new long[3][];
        for (int index = 0; index < digits.length; index++) {
            digits[index] = lease.takeLongs(BLOCK_LENGTH);
            Arrays.fill(digits[index], 0, ValueKernels.LANES, 0);
        }
    }

    /** Valid until the lease is closed. */
    static SumAdder create(Grouping grouping, ArrayLease lease) {
        return grouping.hasRuns() ? new RunSumAdder(grouping, lease) : new RowSumAdder(grouping, lease);
    }

    /**
     * Adds the first {@code digitCount} arrays of {@link #digits}, of which the first has the weight 2^exponent and
     * magnitudes of at most 2^highBitCount.
     */
    abstract void addDigits(int digitCount, int exponent, int highBitCount, ExactSums sums);

    final void addValues(Addends addends, ExactSums sums) {
        if (!Double.isFinite(addends.bound())) {
            grouping.visitPositions((group, position) -> sums.addProduct(group, addends.getValue(position), 1));
            return;
        }
        for (blockStart = 0; addends.bound() > 0 && blockStart < grouping.getCount(); blockStart += BLOCK_LENGTH) {
            blockLength = Math.min(BLOCK_LENGTH, grouping.getCount() - blockStart);
            if (addends.floats() == null) {
                addTerms(addends.doubles(), blockStart, addends.bound(), addends.unitExponent(), sums);
            } else {
                addends.copyValues(blockStart, blockLength, terms);
                addTerms(terms, 0, addends.bound(), addends.unitExponent(), sums);
            }
        }
    }

    @SuppressWarnings("ReferenceEquality") // A square has the same object as both factors.
    final void addProducts(Addends left, Addends right, ExactSums sums) {
        double bound = left.bound() * right.bound();
        if (!Double.isFinite(bound)) {
            grouping.visitPositions(
                    (group, position) -> sums.addProduct(group, left.getValue(position), right.getValue(position)));
            return;
        }
        int unitExponent = left.unitExponent() + right.unitExponent();
        boolean copies = left.floats() != null || right.floats() != null;
        double[] first = copies ? leftFactors : left.doubles();
        double[] second = right == left ? first : copies ? rightFactors : right.doubles();
        for (blockStart = 0; bound > 0 && blockStart < grouping.getCount(); blockStart += BLOCK_LENGTH) {
            blockLength = Math.min(BLOCK_LENGTH, grouping.getCount() - blockStart);
            if (copies) {
                left.copyValues(blockStart, blockLength, first);
                if (right != left) {
                    right.copyValues(blockStart, blockLength, second);
                }
            }
            int start = copies ? 0 : blockStart;
            if (left.precision() + right.precision() <= Double.PRECISION) {
                SumKernels.multiplyValues(first, second, start, blockLength, false, terms);
                addTerms(terms, 0, bound, unitExponent, sums);
            } else {
                addWideProducts(first, second, start, bound, unitExponent, sums);
            }
        }
    }

    /** The products are multiples of 2^unitExponent, of magnitude at most {@code bound}. */
    private void addWideProducts(
            double[] left, double[] right, int start, double bound, int unitExponent, ExactSums sums) {
        int exponent = chooseExponent(bound, unitExponent, 3, sums);
        int remainders = SumKernels.splitProducts(left, right, start, blockLength, exponent, cumulative, digits);
        addDigits(3, exponent, Math.getExponent(bound) + 1 - exponent, sums);
        if (remainders != 0) {
            addProductResiduals(left, right, start, exponent, unitExponent, remainders, sums);
        }
    }

    private void addProductResiduals(
            double[] left, double[] right, int start, int exponent, int unitExponent, int remainders, ExactSums sums) {
        for (int part = SumKernels.PRODUCT_REMAINS; part <= SumKernels.ERROR_REMAINS; part++) {
            if ((remainders & part) != 0) {
                SumKernels.computeProductResiduals(
                        left, right, start, blockLength, exponent, part == SumKernels.ERROR_REMAINS, terms);
                addTerms(terms, 0, Math.scalb(0.5, exponent - 2 * LIMB_BITS), unitExponent, sums);
            }
        }
    }

    /** The terms are multiples of 2^unitExponent, of magnitude at most {@code bound}. */
    private void addTerms(double[] values, int start, double bound, int unitExponent, ExactSums sums) {
        int endExponent = Math.getExponent(bound) + 1;
        int exponent = chooseExponent(bound, unitExponent, 1, sums);
        if (exponent <= unitExponent) {
            SumKernels.convertValues(values, start, blockLength, exponent, cumulative, digits[0]);
            addDigits(1, exponent, endExponent - exponent, sums);
            return;
        }
        exponent = chooseExponent(bound, unitExponent, 2, sums);
        boolean inexact = SumKernels.splitValues(
                values,
                start,
                blockLength,
                exponent,
                cumulative,
                exponent - LIMB_BITS > unitExponent,
                digits[0],
                digits[1]);
        addDigits(2, exponent, endExponent - exponent, sums);
        if (inexact) {
            addTerms(
                    terms,
                    0,
                    SumKernels.computeResiduals(values, start, blockLength, exponent, terms),
                    unitExponent,
                    sums);
        }
    }

    /** Returns the exponent of the first digit. Shifting the sum of a run is cheap, so its digits may start at the first bit instead of at a limb. */
    private int chooseExponent(double bound, int unitExponent, int digitCount, ExactSums sums) {
        int exponent = sums.getLimbExponent(sums.getLimbIndex(Math.getExponent(bound)));
        return !cumulative || exponent - (digitCount - 1) * LIMB_BITS <= unitExponent
                ? exponent
                : Math.getExponent(bound) + 1 - LIMB_BITS;
    }
}
