package org.skyshard.executor.aggregate.clustered;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.executor.aggregate.accumulator.AggregateLayout;
import org.skyshard.executor.aggregate.accumulator.StateDefinition;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;

/**
 * A COMPLETE aggregate over input that is clustered on one key. It needs no state between batches of whole clusters,
 * so it accumulates a call only when, and for the groups that, the downstream operator reads. If that saves nothing and a batch has
 * few groups, it collects them in {@link PendingGroups} instead.
 */
public final class ClusterAggregator implements ClusteredOperator.ClusterTransform {

    /** Groups become pending once the fully aggregated batches outnumber the others by this many. */
    private static final int EAGER_BATCH_COUNT = 2;

    private final AggregateLayout layout;
    private final List<DataType> outputTypes;
    private final boolean hasSmallStates;

    private final int clusteredColumn;

    private final ClusterDivider divider;
    private final RunDeduplicator[] deduplicators;
    private final Runnable cancellationCheck;
    private int eagerBatchCount;
    private @Nullable PendingGroups pendingGroups;

    public ClusterAggregator(PlanNode node, Runnable cancellationCheck) {
        this.cancellationCheck = cancellationCheck;
        this.layout = new AggregateLayout(node);
        outputTypes = PlanTypes.getOutputTypes(node);
        hasSmallStates = layout.getStates().stream().allMatch(StateDefinition::isSmall);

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
        return new ClusteredResultBatch(
                layout,
                clusteredColumn,
                deduplicators,
                cancellationCheck,
                batch,
                findGroups(batch, clusters, lease),
                lease);
    }

    @Override
    public void pushClusters(RowBatch batch, Clusters clusters, ArrayLease lease, Operator downstream) {
        ClusterGroups groups = findGroups(batch, clusters, lease);
        ClusteredResultBatch results = new ClusteredResultBatch(
                layout, clusteredColumn, deduplicators, cancellationCheck, batch, groups, lease);
        boolean mayDefer = hasSmallStates && groups.count() <= PendingGroups.CAPACITY / 3;
        if (pendingGroups != null && !(mayDefer && pendingGroups.acceptsGroups(groups.count()))) {
            flushClusters(downstream);
        }
        if (mayDefer && eagerBatchCount >= EAGER_BATCH_COUNT) {
            pendingGroups = pendingGroups == null ? new PendingGroups(layout, outputTypes) : pendingGroups;
            pendingGroups.addGroups(batch, groups, results, lease);
            return;
        }
        downstream.consume(results);
        if (mayDefer) {
            eagerBatchCount += results.isFullyAggregated() ? 1 : -1;
        }
    }

    @Override
    public void flushClusters(Operator downstream) {
        if (pendingGroups != null) {
            RowBatch results = pendingGroups.createResults(clusteredColumn);
            pendingGroups = null;
            downstream.consume(results);
        }
    }

    private ClusterGroups findGroups(RowBatch batch, Clusters clusters, ArrayLease lease) {
        RunDivision runs = divider.divideByRuns(batch, clusters, lease);
        return runs == null
                ? ClusterGroups.createFromDivision(divider.divideClusters(batch, clusters, lease), lease)
                : ClusterGroups.createFromRuns(
                        layout.selectRunRows(batch, runs.groups().getCount()), runs, lease);
    }

    @Override
    public boolean prefersCompactBatches() {
        return false;
    }
}
