package org.skyshard.executor.aggregate.clustered;

import java.util.Arrays;
import org.skyshard.executor.aggregate.input.BitRanks;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.aggregate.input.Segments;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.SelectedRuns;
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
    public static Clusters createFromRuns(
            RowBatch.Runs runs, Selection selection, int batchRowCount, ArrayLease lease) {
        int[] runOffsets = runs.offsets();
        if (selection.getCount() == batchRowCount) {
            return new Clusters(
                    new Segments(runOffsets, runs.count()), runOffsets, lease.copyInts(runOffsets, 1, runs.count()));
        }
        long[] selected = selection.getBitmap();
        SelectedRuns clusters = SelectedRuns.findRuns(runs, selected, lease);
        int[] firstRows = lease.takeInts(clusters.count());
        int[] endRows = lease.takeInts(clusters.count());
        for (int cluster = 0; cluster < clusters.count(); cluster++) {
            int run = clusters.sourceIndexes()[cluster];
            firstRows[cluster] = BitRanks.findNextBit(selected, runOffsets[run]);
            endRows[cluster] = runOffsets[run + 1];
        }
        return new Clusters(new Segments(clusters.offsets(), clusters.count()), firstRows, endRows);
    }

    public int getCount() {
        return segments.count();
    }
}
