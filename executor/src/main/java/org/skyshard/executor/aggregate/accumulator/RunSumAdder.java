package org.skyshard.executor.aggregate.accumulator;

import static org.skyshard.executor.aggregate.state.ExactSums.LIMB_MASK;

import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.aggregate.state.ExactSums;
import org.skyshard.executor.aggregate.state.SumKernels;
import org.skyshard.executor.operator.ArrayLease;

/** Adds digits run by run, as differences of prefix sums. */
final class RunSumAdder extends SumAdder {
    /** For each digit, sums modulo 2^64 whose difference at indexes r + 1 and r is the pending sum of run r. */
    private final long[][] prefixes = new long[3][];

    /** For each block, the range of runs that intersect it. */
    private final int[] firstRuns;

    private final int[] endRuns;
    private final long[] parts;

    // The consecutive blocks whose sums are in the prefixes. Adding those of many blocks at once makes the loops
    // longer.
    private int pendingDigitCount;
    private int pendingExponent;
    private int pendingFirstRun;
    private int pendingEndRun;
    private int pendingEnd;

    RunSumAdder(Grouping grouping, ArrayLease lease) {
        super(grouping, !grouping.hasShortRuns(), lease);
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
        parts = lease.takeLongs(grouping.hasShortRuns() ? 0 : grouping.getRunCount());
        for (int index = 0; index < prefixes.length; index++) {
            prefixes[index] = lease.takeLongs(grouping.hasShortRuns() ? 0 : grouping.getRunCount());
        }
    }

    @Override
    void addDigits(int digitCount, int exponent, int highBitCount, ExactSums sums) {
        int firstRun = firstRuns[blockStart / BLOCK_LENGTH];
        int endRun = endRuns[blockStart / BLOCK_LENGTH];
        if (firstRun == endRun) {
            return;
        }
        if (grouping.hasShortRuns()) {
            for (int index = 0; index < digitCount; index++) {
                addShortRuns(digits[index], firstRun, endRun, sums.getLimbIndex(exponent) - index, sums);
            }
            return;
        }
        // A run's pending sum covers at most two blocks, and so stays within 2^61.
        if (digitCount != pendingDigitCount
                || exponent != pendingExponent
                || blockStart != pendingEnd
                || firstRun > pendingEndRun
                || grouping.getRunStarts()[firstRun] < blockStart - BLOCK_LENGTH) {
            flushDigits(sums);
            pendingDigitCount = digitCount;
            pendingExponent = exponent;
            pendingFirstRun = firstRun;
            pendingEndRun = firstRun;
            for (int index = 0; index < digitCount; index++) {
                prefixes[index][firstRun] = 0;
            }
        }
        for (int index = 0; index < digitCount; index++) {
            SumKernels.sumPrefixes(
                    digits[index],
                    grouping.getRunEnds(),
                    firstRun,
                    endRun,
                    blockStart,
                    blockLength,
                    prefixes[index][pendingEndRun],
                    prefixes[index]);
        }
        pendingEndRun = endRun;
        pendingEnd = blockStart + blockLength;
    }

    @Override
    void flushDigits(ExactSums sums) {
        int digitCount = pendingDigitCount;
        pendingDigitCount = 0;
        int limbIndex = sums.getLimbIndex(pendingExponent);
        int shift = pendingExponent - sums.getLimbExponent(limbIndex);
        // Each limb receives the low bits of one digit's sums and, if they are shifted, the high bits of the next
        // one's.
        for (int index = shift == 0 || digitCount == 0 ? 0 : -1; index < digitCount; index++) {
            long upperMask = shift == 0 ? -1 : index < 0 ? 0 : LIMB_MASK;
            long lowerMask = shift == 0 || index == digitCount - 1 ? 0 : -1;
            SumKernels.joinParts(
                    prefixes[Math.max(index, 0)],
                    upperMask,
                    prefixes[Math.min(index + 1, digitCount - 1)],
                    lowerMask,
                    shift,
                    pendingFirstRun,
                    pendingEndRun,
                    parts);
            addParts(limbIndex - index, sums);
        }
    }

    private void addParts(int limbIndex, ExactSums sums) {
        int[] groups = grouping.getRunGroups();
        long[] limb = sums.getLimb(limbIndex);
        long carryBits = 0;
        if (Indexes.isIdentity(groups)) {
            for (int run = pendingFirstRun, end = pendingEndRun; run < end; run++) {
                carryBits |= ExactSums.addWithoutCarry(limb, run, parts[run]);
            }
        } else {
            for (int run = pendingFirstRun, end = pendingEndRun; run < end; run++) {
                carryBits |= ExactSums.addWithoutCarry(limb, groups[run], parts[run]);
            }
        }
        if (ExactSums.needsCarry(carryBits)) {
            sums.propagateCarries(limbIndex, groups, pendingFirstRun, pendingEndRun);
        }
    }

    /** The prefix sums replace the digits. */
    private void addShortRuns(long[] values, int firstRun, int endRun, int limbIndex, ExactSums sums) {
        long prefixSum = 0;
        for (int i = 0, end = blockLength; i <= end; i++) {
            long digit = values[i];
            values[i] = prefixSum;
            prefixSum += digit;
        }
        int[] starts = grouping.getRunStarts();
        int[] ends = grouping.getRunEnds();
        int[] groups = grouping.getRunGroups();
        long[] limb = sums.getLimb(limbIndex);
        long carryBits = 0;
        for (int run = firstRun; run < endRun; run++) {
            long digit = values[Math.min(ends[run] - blockStart, blockLength)]
                    - values[Math.max(starts[run] - blockStart, 0)];
            carryBits |= ExactSums.addWithoutCarry(limb, groups[run], digit);
        }
        if (ExactSums.needsCarry(carryBits)) {
            sums.propagateCarries(limbIndex, groups, firstRun, endRun);
        }
    }
}
