package org.skyshard.executor.operator;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;
import org.skyshard.common.vector.Bitmaps;

/**
 * The runs of a batch that have a selected row.
 *
 * @param sourceIndexes for each, its index among all runs
 * @param offsets run i has the selected rows {@code [offsets[i], offsets[i + 1])}, counted among the selected ones
 */
public record SelectedRuns(int[] sourceIndexes, int[] offsets, int count) {
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;

    /** The result's arrays belong to the lease. */
    public static SelectedRuns findRuns(RowBatch.Runs source, long[] selectedRows, ArrayLease lease) {
        int[] ranks = lease.takeInts(source.count() + 1);
        countEarlierRows(source.offsets(), source.count(), selectedRows, ranks, lease);
        long[] nonEmptyRuns = lease.takeLongs(Bitmaps.getWordCount(source.count()));
        findIncreases(ranks, source.count(), nonEmptyRuns);
        int[] indexes = lease.takeInts(source.count());
        int count = RowIndexKernels.convertBitmap(nonEmptyRuns, source.count(), indexes, 0);
        for (int run = 0; count < source.count() && run < count; run++) {
            ranks[run + 1] = ranks[indexes[run] + 1];
        }
        return new SelectedRuns(indexes, ranks, count);
    }

    /** Writes the end of each run plus {@code shift}, from {@code targetIndex} on. The target needs padding. */
    public void copyEnds(int shift, int[] target, int targetIndex) {
        for (int run = 0; run < count; run += INTS.length()) {
            IntVector.fromArray(INTS, offsets, run + 1).add(shift).intoArray(target, targetIndex + run);
        }
    }

    /** Writes the number of selected rows before each offset. */
    private static void countEarlierRows(
            int[] offsets, int runCount, long[] selectedRows, int[] ranks, ArrayLease lease) {
        int wordCount = Bitmaps.getWordCount(offsets[runCount]);
        int[] wordRanks = lease.takeInts(wordCount);
        for (int word = 0, count = 0; word < wordCount; word++) {
            wordRanks[word] = count;
            count += Long.bitCount(selectedRows[word]);
        }
        ranks[0] = 0;
        for (int run = 1; run <= runCount; run++) {
            int lastRow = offsets[run] - 1;
            ranks[run] = wordRanks[lastRow >>> 6] + Long.bitCount(selectedRows[lastRow >>> 6] << ~lastRow);
        }
    }

    /** Sets bit i, for each i below {@code count}, if {@code values[i] < values[i + 1]}. */
    private static void findIncreases(int[] values, int count, long[] bitmap) {
        for (int start = 0; start < count; start += Long.SIZE) {
            long bits = 0;
            for (int lane = 0; lane < Long.SIZE; lane += INTS.length()) {
                bits |= IntVector.fromArray(INTS, values, start + lane)
                                .lt(IntVector.fromArray(INTS, values, start + lane + 1))
                                .toLong()
                        << lane;
            }
            bitmap[start >>> 6] = bits & -1L >>> Math.max(0, start + Long.SIZE - count);
        }
    }
}
