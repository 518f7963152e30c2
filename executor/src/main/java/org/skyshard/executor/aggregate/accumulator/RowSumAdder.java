package org.skyshard.executor.aggregate.accumulator;

import static org.skyshard.executor.aggregate.state.ExactSums.LIMB_BITS;

import org.skyshard.executor.aggregate.state.ExactSums;
import org.skyshard.executor.aggregate.state.SumKernels;
import org.skyshard.executor.operator.ArrayLease;

/** Adds digits row by row, for a grouping without runs. */
final class RowSumAdder extends SumAdder {
    private static final int SPARSE_DIGITS_PER_WORD = 10;

    RowSumAdder(Grouping grouping, ArrayLease lease) {
        super(grouping, false, lease);
    }

    @Override
    void addDigits(int digitCount, int exponent, int highBitCount, ExactSums sums) {
        for (int index = 0; index < digitCount; index++) {
            int limbIndex = sums.getLimbIndex(exponent) - index;
            if (isSparse(digits[index])) {
                addSparseDigits(digits[index], limbIndex, sums);
            } else if (index + 1 < digitCount
                    && !isSparse(digits[index + 1])
                    && sums.reserveHeadroom(blockLength, LIMB_BITS)) {
                addDigitPairs(index++, limbIndex, sums);
            } else {
                addDenseDigits(digits[index], limbIndex, index == 0 ? highBitCount : LIMB_BITS, sums);
            }
        }
    }

    private static boolean isSparse(long[] values) {
        return Long.bitCount(SumKernels.findNonzeroDigits(values, 0)) <= SPARSE_DIGITS_PER_WORD;
    }

    /** Adds the digits at {@code index} and the next ones, for which the sums have headroom. */
    private void addDigitPairs(int index, int limbIndex, ExactSums sums) {
        long[] highLimb = sums.getLimb(limbIndex);
        long[] lowLimb = sums.getLimb(limbIndex - 1);
        if (blockStart == 0) {
            grouping.prefetchStates(highLimb);
            grouping.prefetchStates(lowLimb);
        }
        PackKernels.scatterPairs(
                digits[index], digits[index + 1], blockLength, grouping.getGroupIds(), blockStart, highLimb, lowLimb);
    }

    private void addSparseDigits(long[] values, int limbIndex, ExactSums sums) {
        int[] groupIds = grouping.getGroupIds();
        for (int start = 0; start < blockLength; start += Long.SIZE) {
            long bits =
                    SumKernels.findNonzeroDigits(values, start) & -1L >>> Math.max(0, start + Long.SIZE - blockLength);
            for (; bits != 0; bits &= bits - 1) {
                int i = start + Long.numberOfTrailingZeros(bits);
                sums.addDigit(limbIndex, groupIds[blockStart + i], values[i]);
            }
        }
    }

    private void addDenseDigits(long[] values, int limbIndex, int digitBitCount, ExactSums sums) {
        int[] groupIds = grouping.getGroupIds();
        long[] limb = sums.getLimb(limbIndex);
        if (blockStart == 0) {
            grouping.prefetchStates(limb);
        }
        if (sums.reserveHeadroom(blockLength, digitBitCount)) {
            scatterDigits(values, blockLength, groupIds, blockStart, limb);
        } else if (scatterDigitsChecked(values, blockLength, groupIds, blockStart, limb)) {
            sums.propagateCarries(limbIndex, groupIds, blockStart, blockStart + blockLength);
        }
    }

    static void scatterDigits(long[] values, int count, int[] groupIds, int start, long[] limb) {
        for (int i = 0; i < count; i++) {
            limb[groupIds[start + i]] += values[i];
        }
    }

    /** Returns true if an element of the limb now needs a carry. */
    private static boolean scatterDigitsChecked(long[] values, int count, int[] groupIds, int start, long[] limb) {
        long carryBits = 0;
        for (int i = 0; i < count; i++) {
            carryBits |= ExactSums.addWithoutCarry(limb, groupIds[start + i], values[i]);
        }
        return ExactSums.needsCarry(carryBits);
    }
}
