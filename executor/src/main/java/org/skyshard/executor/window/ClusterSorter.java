package org.skyshard.executor.window;

import java.util.ArrayList;
import java.util.List;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.aggregate.Indexes;
import org.skyshard.executor.aggregate.Segments;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.sort.RowComparator;
import org.skyshard.executor.sort.RowSorter;
import org.skyshard.executor.spill.RowCopier;
import org.skyshard.plan.SortKey;
import org.skyshard.plan.Window;

/** Brings each cluster of a batch into window order. */
final class ClusterSorter {
    private final List<SortKey> orderKeys;
    /** The partition columns other than the clustered one. */
    private final List<Integer> partitionColumns = new ArrayList<>();

    private final List<SortKey> sortKeys = new ArrayList<>();

    ClusterSorter(Window window) {
        orderKeys = window.getOrderKeysList();
        for (int column : window.getPartitionColumnsList()) {
            if (column != window.getClusteredColumn()) {
                partitionColumns.add(column);
                sortKeys.add(SortKey.newBuilder().setColumn(column).build());
            }
        }
        sortKeys.addAll(orderKeys);
    }

    OrderedRows sortClusters(RowBatch batch, Segments clusters) {
        int[] rows = batch.getSelection().getRows();
        int count = clusters.getPositionCount();
        if (!sortKeys.isEmpty()) {
            List<ColumnVector> columns = new ArrayList<>();
            List<SortKey> keys = new ArrayList<>();
            columns.add(new IntColumn(clusters.computeSegmentIndexes(), null));
            keys.add(SortKey.getDefaultInstance());
            for (SortKey key : sortKeys) {
                columns.add(Vectors.gather(batch.getColumn(key.getColumn()), rows, count));
                keys.add(key);
            }
            int[] order = RowSorter.sortRows(new Batch(count, columns), RowComparator.renumberKeys(keys));
            rows = Indexes.gatherElements(rows, order, count);
        }
        Segments partitions = clusters.splitByKeys(RowCopier.viewColumns(batch, partitionColumns), rows);
        return new OrderedRows(batch, orderKeys, rows, partitions);
    }
}
