package org.skyshard.executor.aggregate.clustered;

import java.util.Arrays;
import org.skyshard.executor.aggregate.input.BitRanks;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.aggregate.input.Segments;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.Selection;

/**
 * The selected rows of a batch, divided into clusters of adjacent rows.
 *
 * @param segments the clusters, as segments of the list of selected rows
 * @param firstRows for each cluster, its first selected row
 * @param endRows for each cluster, a row after its last selected one and not after the next cluster's first
 */
public record Clusters(Segments segments, int[] firstRows, int[] endRows) {
    static Clusters createFromSegments(Segments segments, int[] selectedRows) {
        int[] endRows = new int[segments.count()];
        Arrays.setAll(endRows, cluster -> selectedRows[segments.offsets()[cluster + 1] - 1] + 1);
        return new Clusters(
                segments, Indexes.gatherElements(selectedRows, segments.offsets(), segments.count()), endRows);
    }

    /** Returns the runs that have a selected row. */
    public static Clusters createFromRuns(RowBatch.Runs runs, Selection selection, int batchRowCount) {
        int[] runOffsets = runs.offsets();
        if (selection.getCount() == batchRowCount) {
            return new Clusters(
                    new Segments(runOffsets, runs.count()),
                    runOffsets,
                    Arrays.copyOfRange(runOffsets, 1, runs.count() + 1));
        }
        long[] selected = selection.getBitmap();
        BitRanks ranks = new BitRanks(selected, batchRowCount);
        int[] offsets = new int[runs.count() + 1];
        int[] firstRows = new int[runs.count()];
        int[] endRows = new int[runs.count()];
        int count = 0;
        int previousEnd = 0;
        for (int run = 0; run < runs.count(); run++) {
            int end = ranks.countBefore(runOffsets[run + 1]);
            offsets[count + 1] = end;
            firstRows[count] = runOffsets[run];
            endRows[count] = runOffsets[run + 1];
            count += previousEnd - end >>> 31;
            previousEnd = end;
        }
        for (int cluster = 0; cluster < count; cluster++) {
            firstRows[cluster] = BitRanks.findNextBit(selected, firstRows[cluster]);
        }
        return new Clusters(new Segments(offsets, count), firstRows, endRows);
    }

    public int getCount() {
        return segments.count();
    }
}
