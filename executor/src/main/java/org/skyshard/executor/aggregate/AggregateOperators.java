package org.skyshard.executor.aggregate;

import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.executor.aggregate.clustered.ClusterAggregator;
import org.skyshard.executor.aggregate.clustered.ClusteredOperator;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.operator.Operator;
import org.skyshard.plan.Aggregate;
import org.skyshard.plan.PlanNode;

/** Creates the operator of an Aggregate plan node. */
public final class AggregateOperators {
    private AggregateOperators() {}

    public static Operator create(PlanNode node, ExecutionContext context, Operator downstream) {
        Aggregate aggregate = node.getAggregate();
        return switch (aggregate.getMode()) {
            case PARTIAL -> new PartialAggregateOperator(node, context, downstream);
            case FINAL -> new HashAggregateOperator(node, context, downstream);
            case COMPLETE ->
                aggregate.hasClusteredColumn()
                        ? new ClusteredOperator(
                                node,
                                aggregate.getClusteredColumn(),
                                new ClusterAggregator(node, context::checkCancelled),
                                output -> new HashAggregateOperator(node, context, output),
                                context,
                                downstream)
                        : new HashAggregateOperator(node, context, downstream);
            case UNRECOGNIZED ->
                throw new SkyshardException(ErrorCode.INTERNAL, "unknown aggregate mode " + aggregate.getModeValue());
        };
    }
}
