package org.skyshard.executor.window;

import org.skyshard.executor.aggregate.clustered.ClusteredOperator;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.operator.Operator;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;

/** Creates the operator of a Window plan node. */
public final class WindowOperators {
    private WindowOperators() {}

    public static Operator create(PlanNode node, ExecutionContext context, Operator downstream) {
        if (DenseRankOperator.supportsWindow(node.getWindow())) {
            return new DenseRankOperator(node, context, downstream);
        }
        if (!node.getWindow().hasClusteredColumn()) {
            return new SortingWindowOperator(node, context, downstream);
        }
        ClusterSorter sorter = new ClusterSorter(node.getWindow(), PlanTypes.getOutputTypes(node.getInputs(0)));
        WindowEvaluator evaluator = new WindowEvaluator(node, context);
        return new ClusteredOperator(
                node,
                node.getWindow().getClusteredColumn(),
                (batch, clusters, lease) -> evaluator.appendCalls(sorter.sortClusters(batch, clusters, lease)),
                output -> new SortingWindowOperator(node, context, output),
                context,
                downstream);
    }
}
