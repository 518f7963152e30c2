package org.skyshard.executor.expression.graph;

import org.skyshard.common.vector.Bitmaps;
import org.skyshard.executor.operator.RowBatch.Runs;

/** Converts the runs of a batch to those of its selected rows. Each call overwrites the previous result. */
public final class CompactRuns {
    private int[] offsets = new int[1];
    private int[] earlierWordCounts = new int[1];

    /**
     * Returns the number of selected rows before each of the ascending {@code sourceOffsets[first, first + runCount]},
     * of which the first is the batch's first row.
     */
    int[] convertOffsets(int[] sourceOffsets, int first, int runCount, long[] selectedRows) {
        if (offsets.length <= runCount) {
            offsets = new int[2 * runCount];
        }
        int firstRow = sourceOffsets[first];
        int wordCount = Bitmaps.getWordCount(sourceOffsets[first + runCount] - firstRow);
        if (earlierWordCounts.length < wordCount) {
            earlierWordCounts = new int[2 * wordCount];
        }
        for (int word = 0, count = 0; word < wordCount; word++) {
            earlierWordCounts[word] = count;
            count += Long.bitCount(selectedRows[word]);
        }
        for (int run = 1; run <= runCount; run++) {
            int lastRow = sourceOffsets[first + run] - firstRow - 1;
            offsets[run] = lastRow < 0
                    ? 0
                    : earlierWordCounts[lastRow >>> 6] + Long.bitCount(selectedRows[lastRow >>> 6] << ~lastRow);
        }
        return offsets;
    }

    /** Returns the runs that have a selected row, in positions among those rows. */
    public Runs convertRuns(Runs source, long[] selectedRows) {
        int[] ends = convertOffsets(source.offsets(), 0, source.count(), selectedRows);
        int runCount = 0;
        int previousEnd = 0;
        for (int run = 1; run <= source.count(); run++) {
            int end = ends[run];
            ends[runCount + 1] = end;
            runCount += previousEnd - end >>> 31;
            previousEnd = end;
        }
        return new Runs(ends, runCount);
    }
}
