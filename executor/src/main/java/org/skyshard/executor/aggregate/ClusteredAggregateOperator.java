package org.skyshard.executor.aggregate;

import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.executor.ExecutionContext;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;

/**
 * A COMPLETE aggregate over input that is clustered on one key. It needs no state between batches of whole clusters,
 * so it accumulates a call only when, and for the groups that, the downstream operator reads.
 */
final class ClusteredAggregateOperator implements Operator {

    private final AggregateLayout layout;
    private final Operator downstream;
    private final int clusteredColumn;
    private final ClusterAligner aligner;
    private final ClusterDivider divider;
    private final RunDeduplicator[] deduplicators;

    ClusteredAggregateOperator(PlanNode node, ExecutionContext context, Operator downstream) {
        this.layout = new AggregateLayout(node);
        this.downstream = downstream;
        clusteredColumn = node.getAggregate().getClusteredColumn();
        List<DataType> inputTypes = PlanTypes.getOutputTypes(node.getInputs(0));
        divider = new ClusterDivider(inputTypes, layout.getKeyColumns(), clusteredColumn);
        deduplicators = new RunDeduplicator[layout.getStates().size()];
        for (int state = 0; state < deduplicators.length; state++) {
            if (layout.getStates().get(state).isDistinct()) {
                deduplicators[state] =
                        new RunDeduplicator(layout.getStates().get(state).getArgumentTypes());
            }
        }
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

    private void emitGroups(RowBatch batch, Clusters clusters) {
        ClusterGroups groups = divider.hasSubkey()
                ? ClusterGroups.createFromDivision(divider.divideClusters(batch, clusters))
                : ClusterGroups.createFromClusters(batch, clusters);
        downstream.consume(new ClusteredResultBatch(layout, clusteredColumn, deduplicators, batch, groups));
    }
}
