package org.skyshard.executor.window;

import org.skyshard.executor.ExecutionContext;
import org.skyshard.executor.operator.Operator;
import org.skyshard.plan.PlanNode;

/** Creates the operator of a Window plan node. */
public final class WindowOperators {
    private WindowOperators() {}

    public static Operator create(PlanNode node, ExecutionContext context, Operator downstream) {
        return node.getWindow().hasClusteredColumn()
                ? new ClusteredWindowOperator(node, context, downstream)
                : new SortingWindowOperator(node, context, downstream);
    }
}
