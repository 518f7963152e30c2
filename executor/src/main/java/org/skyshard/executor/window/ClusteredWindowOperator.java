package org.skyshard.executor.window;

import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.executor.ExecutionContext;
import org.skyshard.executor.aggregate.ClusterAligner;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;

/** A window over input that is clustered on one partition column. It streams, and does not copy its input columns. */
final class ClusteredWindowOperator implements Operator {
    private final ClusterAligner aligner;
    private final Operator downstream;

    ClusteredWindowOperator(PlanNode node, ExecutionContext context, Operator downstream) {
        this.downstream = downstream;
        List<DataType> inputTypes = PlanTypes.getOutputTypes(node.getInputs(0));
        ClusterSorter sorter = new ClusterSorter(node.getWindow(), inputTypes);
        WindowEvaluator evaluator = new WindowEvaluator(node, context);
        aligner = new ClusterAligner(
                inputTypes,
                List.of(node.getWindow().getClusteredColumn()),
                context.getMemory(),
                (batch, clusters) -> downstream.consume(evaluator.appendCalls(sorter.sortClusters(batch, clusters))));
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
}
