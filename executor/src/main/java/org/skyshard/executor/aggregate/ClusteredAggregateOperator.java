package org.skyshard.executor.aggregate;

import java.util.ArrayList;
import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.executor.ExecutionContext;
import org.skyshard.executor.hash.GroupTable;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.spill.RowCopier;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;

/**
 * A COMPLETE aggregate over input that is clustered on one key. It needs no state between batches of whole clusters,
 * so it accumulates a call only when, and for the groups that, the downstream operator reads.
 */
final class ClusteredAggregateOperator implements Operator {
    private static final int MAXIMUM_RETAINED_SUBKEY_COUNT = 1 << 12;

    private final AggregateLayout layout;
    private final Operator downstream;
    private final int clusteredColumn;
    private final ClusterAligner aligner;
    /** The input columns of the other keys, whose combination is the subkey. */
    private final List<Integer> subkeyColumns = new ArrayList<>();

    private final GroupTable subkeys;

    ClusteredAggregateOperator(PlanNode node, ExecutionContext context, Operator downstream) {
        this.layout = new AggregateLayout(node);
        this.downstream = downstream;
        clusteredColumn = node.getAggregate().getClusteredColumn();
        List<DataType> inputTypes = PlanTypes.getOutputTypes(node.getInputs(0));
        List<DataType> subkeyTypes = new ArrayList<>();
        for (int column : layout.getKeyColumns()) {
            if (column != clusteredColumn) {
                subkeyColumns.add(column);
                subkeyTypes.add(inputTypes.get(column));
            }
        }
        subkeys = new GroupTable(subkeyTypes);
        aligner = new ClusterAligner(inputTypes, List.of(clusteredColumn), context.getMemory(), this::emitGroups);
    }

    @Override
    public void consume(RowBatch batch) {
        aligner.addBatch(batch);
    }

    @Override
    public void finishUnit() {
        aligner.finishInput();
        downstream.finishUnit();
    }

    @Override
    public void flush() {
        downstream.flush();
    }

    @Override
    public boolean isSatisfied() {
        return downstream.isSatisfied();
    }

    @Override
    public void close() {
        aligner.close();
    }

    private void emitGroups(RowBatch batch, Segments clusters) {
        InputRows rows = new InputRows(batch.getSelection(), batch.getRowCount());
        ClusterGroups groups;
        if (subkeyColumns.isEmpty()) {
            groups = ClusterGroups.createFromClusters(clusters);
        } else {
            if (subkeys.getGroupCount() > MAXIMUM_RETAINED_SUBKEY_COUNT) {
                subkeys.clear();
            }
            int[] subkeyIds = new int[rows.getCount()];
            subkeys.insertRows(RowCopier.viewColumns(batch, subkeyColumns), rows.getRows(), rows.getCount(), subkeyIds);
            groups = ClusterGroups.createFromSubkeys(clusters, subkeyIds, subkeys.getGroupCount());
        }
        downstream.consume(new ClusteredResultBatch(layout, clusteredColumn, batch, rows, groups));
    }
}
