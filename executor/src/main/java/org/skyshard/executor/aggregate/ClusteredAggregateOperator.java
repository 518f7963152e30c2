package org.skyshard.executor.aggregate;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.aggregate.accumulator.AggregateLayout;
import org.skyshard.executor.aggregate.clustered.ClusterAggregator;
import org.skyshard.executor.aggregate.clustered.ClusteredOperator;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.operator.ForwardingOperator;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;

/** A COMPLETE aggregate over clustered input. Each cluster arrives entirely as rows or entirely as groups. */
final class ClusteredAggregateOperator extends ForwardingOperator implements GroupSink {
    private final PlanNode node;
    private final ExecutionContext context;
    private final ClusterAggregator aggregator;
    private final ClusteredOperator rows;
    private @Nullable ClusteredGroups groups;

    ClusteredAggregateOperator(PlanNode node, ExecutionContext context, Operator downstream) {
        super(downstream);
        this.node = node;
        this.context = context;
        aggregator = new ClusterAggregator(node, context::checkCancelled);
        rows = new ClusteredOperator(
                node,
                getClusteredColumn(),
                aggregator,
                output -> new HashAggregateOperator(node, context, output),
                context,
                downstream);
    }

    @Override
    public void consume(RowBatch batch) {
        rows.consume(batch);
    }

    @Override
    public void finishUnit() {
        // Groups remain only if the downstream operator was satisfied.
        groups = null;
        rows.finishUnit();
    }

    @Override
    public boolean prefersLargeBatches() {
        return rows.prefersLargeBatches();
    }

    @Override
    public boolean prefersCompactBatches() {
        return rows.prefersCompactBatches();
    }

    @Override
    public void close() {
        rows.close();
    }

    @Override
    public AggregateLayout getLayout() {
        return aggregator.getLayout();
    }

    /** The calls whose argument is constant in a group follow the keys. */
    @Override
    public List<Integer> listKeyColumns() {
        AggregateLayout layout = getLayout();
        List<Integer> columns = new ArrayList<>(layout.getKeyColumns());
        IntStream.range(layout.getKeyCount(), layout.getOutputColumnCount())
                .filter(layout::isConstantInGroup)
                .forEach(column -> columns.add(layout.getCall(column).getArgumentColumns(0)));
        return columns;
    }

    @Override
    public boolean readsState(int stateIndex) {
        return getLayout().getStates().get(stateIndex).getCalls().stream().anyMatch(call -> !call.getConstantInGroup());
    }

    @Override
    public int getClusteredColumn() {
        return node.getAggregate().getClusteredColumn();
    }

    @Override
    public void addGroups(List<ColumnVector> keys, int count, long rowCount, StateUpdater updater) {
        if (groups == null) {
            List<DataType> inputTypes = PlanTypes.getOutputTypes(node.getInputs(0));
            groups = new ClusteredGroups(
                    getLayout(), listKeyColumns().stream().map(inputTypes::get).toList(), getClusteredColumn());
        }
        groups.addGroups(keys, count, updater);
    }

    @Override
    public void finishGroups() {
        ClusteredGroups finished = groups;
        groups = null;
        if (finished != null) {
            finished.emitResults(downstream, context);
        }
    }
}
