package org.skyshard.executor.aggregate.clustered;

import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.executor.aggregate.accumulator.AggregateLayout;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;

/**
 * A COMPLETE aggregate over input that is clustered on one key. It needs no state between batches of whole clusters,
 * so it accumulates a call only when, and for the groups that, the downstream operator reads.
 */
public final class ClusterAggregator implements ClusteredOperator.ClusterTransform {

    private final AggregateLayout layout;

    private final int clusteredColumn;

    private final ClusterDivider divider;
    private final RunDeduplicator[] deduplicators;

    public ClusterAggregator(PlanNode node) {
        this.layout = new AggregateLayout(node);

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
    }

    @Override
    public RowBatch transformClusters(RowBatch batch, Clusters clusters, ArrayLease lease) {
        RunDivision runs = divider.divideByRuns(batch, clusters, lease);
        ClusterGroups groups = runs == null
                ? ClusterGroups.createFromDivision(divider.divideClusters(batch, clusters, lease), lease)
                : ClusterGroups.createFromRuns(batch, runs, lease);
        return new ClusteredResultBatch(layout, clusteredColumn, deduplicators, batch, groups, lease);
    }

    @Override
    public boolean prefersCompactBatches() {
        return false;
    }
}
