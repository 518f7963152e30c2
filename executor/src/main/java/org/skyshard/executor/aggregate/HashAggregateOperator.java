package org.skyshard.executor.aggregate;

import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.operator.ForwardingOperator;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.plan.Aggregate;
import org.skyshard.plan.PlanNode;

/** A COMPLETE or FINAL aggregate over input in any order. It emits its groups at the end of each unit. */
final class HashAggregateOperator extends ForwardingOperator {
    private final boolean merging;
    private final OperandLayout operands;
    private final RadixAggregation aggregation;

    HashAggregateOperator(PlanNode node, ExecutionContext context, Operator downstream) {
        super(downstream);
        merging = node.getAggregate().getMode() == Aggregate.Mode.FINAL;
        operands = new OperandLayout(node);
        aggregation = new RadixAggregation(operands, context, 1);
    }

    @Override
    public void consume(RowBatch batch) {
        if (!merging) {
            aggregation.addRows(operands.selectOperands(batch));
        } else if (batch instanceof PlainRowBatch received && !operands.hasStates(received.batch())) {
            aggregation.addRows(batch);
        } else {
            aggregation.mergeStates(batch);
        }
    }

    @Override
    public void finishUnit() {
        aggregation.emitResults(downstream);
        downstream.finishUnit();
    }

    @Override
    public void close() {
        aggregation.close();
    }
}
