package org.skyshard.executor.window;

import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.executor.aggregate.clustered.ClusterDivider;
import org.skyshard.executor.aggregate.clustered.Clusters;
import org.skyshard.executor.aggregate.input.SegmentSorter;
import org.skyshard.executor.aggregate.input.Segments;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.plan.SortKey;
import org.skyshard.plan.Window;

/** Divides the clusters of a batch into partitions, and brings each into window order. */
final class ClusterSorter {
    private final List<SortKey> orderKeys;
    private final ClusterDivider divider;

    ClusterSorter(Window window, List<DataType> inputTypes) {
        orderKeys = window.getOrderKeysList();
        divider = new ClusterDivider(inputTypes, window.getPartitionColumnsList(), window.getClusteredColumn());
    }

    OrderedRows sortClusters(RowBatch batch, Clusters clusters, ArrayLease lease) {
        if (divider.hasSubkey()) {
            ClusterDivider.Division division = divider.divideClusters(batch, clusters, lease);
            return sortPartitions(batch, division.rows(), division.segments(), lease);
        }
        return sortPartitions(batch, batch.getSelection().getRows(), clusters.segments(), lease);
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
