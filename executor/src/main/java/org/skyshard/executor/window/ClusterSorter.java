package org.skyshard.executor.window;

import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.executor.aggregate.clustered.ClusterDivider;
import org.skyshard.executor.aggregate.clustered.Clusters;
import org.skyshard.executor.aggregate.clustered.RunDivision;
import org.skyshard.executor.aggregate.input.LeadingRows;
import org.skyshard.executor.aggregate.input.SegmentSorter;
import org.skyshard.executor.aggregate.input.Segments;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.SubsetRowBatch;
import org.skyshard.plan.SortKey;
import org.skyshard.plan.Window;

/** Divides the clusters of a batch into partitions, and brings each into window order. */
final class ClusterSorter {
    private final List<SortKey> orderKeys;
    private final ClusterDivider divider;
    private final int maximumRank;

    ClusterSorter(Window window, List<DataType> inputTypes) {
        orderKeys = window.getOrderKeysList();
        maximumRank = window.getMaximumRank();
        divider = new ClusterDivider(inputTypes, window.getPartitionColumnsList(), window.getClusteredColumn());
    }

    OrderedRows sortClusters(RowBatch batch, Clusters clusters, ArrayLease lease) {
        RunDivision runs = divider.divideByRuns(batch, clusters, lease);
        if (runs == null) {
            ClusterDivider.Division division = divider.divideClusters(batch, clusters, lease);
            return sortLeadingRows(batch, division.rows(), division.segments(), lease);
        }
        return sortLeadingRows(
                batch, batch.getSelection().getRows(), runs.groups().segments(), lease);
    }

    /** Omits most of the rows whose rank exceeds {@link #maximumRank}. */
    private OrderedRows sortLeadingRows(RowBatch batch, int[] rows, Segments partitions, ArrayLease lease) {
        LeadingRows leading = maximumRank == 0
                ? null
                : LeadingRows.findRows(batch, orderKeys.getFirst(), maximumRank, rows, partitions, lease);
        if (leading == null) {
            return sortPartitions(batch, rows, partitions, lease);
        }
        long[] selected = lease.takeZeroLongs(Bitmaps.getWordCount(batch.getRowCount()));
        for (int i = 0; i < leading.segments().getPositionCount(); i++) {
            Bitmaps.set(selected, leading.rows()[i]);
        }
        RowBatch subset = new SubsetRowBatch(batch, new RowSelection(lease).setBitmap(selected, batch.getRowCount()));
        return sortPartitions(subset, leading.rows(), leading.segments(), lease);
    }

    private OrderedRows sortPartitions(RowBatch batch, int[] rows, Segments partitions, ArrayLease lease) {
        if (orderKeys.isEmpty()) {
            return new OrderedRows(batch, orderKeys, rows, partitions, null, lease);
        }
        SegmentSorter.SortedRows sorted = SegmentSorter.sortSegments(batch, orderKeys, rows, partitions, lease);
        OrderedRows ordered = new OrderedRows(batch, orderKeys, sorted.rows(), partitions, null, lease);
        if (!sorted.mayHaveTies()) {
            ordered.assumeDistinctKeys();
        }
        return ordered;
    }
}
