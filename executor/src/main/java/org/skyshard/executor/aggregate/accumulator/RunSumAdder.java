package org.skyshard.executor.aggregate.accumulator;

import static org.skyshard.executor.aggregate.state.ExactSums.LIMB_MASK;

import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.aggregate.input.ValueKernels;
import org.skyshard.executor.aggregate.state.ExactSums;
import org.skyshard.executor.aggregate.state.SumKernels;
import org.skyshard.executor.operator.ArrayLease;

/** Adds digits run by run, as differences of prefix sums. */
final class RunSumAdder extends SumAdder {
    /** For each digit, its sums up to the end of each run of the block, after a zero. */
    private final long[][] prefixes = new long[3][];

    /** For each block, the range of runs that intersect it. */
    private final int[] firstRuns;

    private final int[] endRuns;
    private final long[] parts;

    RunSumAdder(Grouping grouping, ArrayLease lease) {
        super(grouping, !grouping.hasShortRuns(), lease);
        firstRuns = new int[Math.ceilDiv(grouping.getCount(), BLOCK_LENGTH)];
        endRuns = new int[firstRuns.length];
        int largestRunCount = 0;
        for (int block = 0, end = 0, first = 0; block < firstRuns.length; block++) {
            // Long runs are disjoint, so only the last one can continue in the next block.
            first = grouping.hasShortRuns() ? first : Math.max(0, end - 1);
            first = Indexes.findFirstGreater(
                    grouping.getRunEnds(), first, grouping.getRunCount(), block * BLOCK_LENGTH);
            end = Indexes.findFirstGreater(
                    grouping.getRunStarts(), end, grouping.getRunCount(), (block + 1) * BLOCK_LENGTH - 1);
            firstRuns[block] = first;
            endRuns[block] = end;
            largestRunCount = Math.max(largestRunCount, end - first);
        }
        parts = lease.takeLongs(largestRunCount);
        for (int index = 0; index < prefixes.length; index++) {
            prefixes[index] = lease.takeLongs(largestRunCount);
        }
    }

    @Override
    void addDigits(int digitCount, int exponent, int highBitCount, ExactSums sums) {
        int firstRun = firstRuns[blockStart / BLOCK_LENGTH];
        int runCount = endRuns[blockStart / BLOCK_LENGTH] - firstRun;
        int limbIndex = sums.getLimbIndex(exponent);
        if (grouping.hasShortRuns()) {
            for (int index = 0; index < digitCount; index++) {
                addShortRuns(digits[index], firstRun, firstRun + runCount, limbIndex - index, sums);
            }
            return;
        }
        for (int index = 0; index < digitCount; index++) {
            SumKernels.sumPrefixes(
                    digits[index], grouping.getRunEnds(), firstRun, runCount, blockStart, blockLength, prefixes[index]);
        }
        int shift = exponent - sums.getLimbExponent(limbIndex);
        if (shift == 0) {
            for (int index = 0; index < digitCount; index++) {
                addDifferences(prefixes[index], firstRun, runCount, limbIndex - index, sums);
            }
            return;
        }
        // Each limb receives the high bits of one digit's sums and the low bits of the previous one's.

        for (int index = 0; index <= digitCount; index++) {
            SumKernels.joinParts(
                    prefixes[Math.max(index - 1, 0)],
                    index == 0 ? 0 : LIMB_MASK,
                    prefixes[Math.min(index, digitCount - 1)],
                    index == digitCount ? 0 : -1,
                    shift,
                    runCount + 1,
                    parts);
            addDifferences(parts, firstRun, runCount, limbIndex + 1 - index, sums);
        }
    }

    private void addDifferences(long[] runPrefixes, int firstRun, int runCount, int limbIndex, ExactSums sums) {
        int[] groups = grouping.getRunGroups();
        long[] limb = sums.getLimb(limbIndex);
        long carryBits = 0;
        if (Indexes.isIdentity(groups) && firstRun + runCount + ValueKernels.LANES <= limb.length) {
            carryBits = SumKernels.addDifferences(runPrefixes, runCount, limb, firstRun);
        } else {
            for (int run = 0; run < runCount; run++) {
                carryBits |= ExactSums.addWithoutCarry(
                        limb, groups[firstRun + run], runPrefixes[run + 1] - runPrefixes[run]);
            }
        }
        if (ExactSums.needsCarry(carryBits)) {
            sums.propagateCarries(limbIndex, groups, firstRun, firstRun + runCount);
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
