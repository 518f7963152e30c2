package org.skyshard.executor.expression;

import org.skyshard.executor.operator.RowBatch.Runs;

/** Converts the runs of a batch to those of its selected rows. */
final class CompactRuns {
    private int[] offsets = new int[1];

    /** Returns the runs that have a selected row, in positions among those rows. The next call overwrites them. */
    Runs convertRuns(Runs source, long[] selectedRows) {
        if (offsets.length <= source.count()) {
            offsets = new int[2 * source.count()];
        }
        int[] sourceOffsets = source.offsets();
        int runCount = 0;
        int word = 0;
        int earlierWordsCount = 0;
        int previousEnd = 0;
        for (int run = 1; run <= source.count(); run++) {
            int lastRow = sourceOffsets[run] - 1;
            for (; word < lastRow >>> 6; word++) {
                earlierWordsCount += Long.bitCount(selectedRows[word]);
            }
            int end = earlierWordsCount + Long.bitCount(selectedRows[word] << ~lastRow);
            offsets[runCount + 1] = end;
            runCount += previousEnd - end >>> 31;
            previousEnd = end;
        }
        return new Runs(offsets, runCount);
    }
}
