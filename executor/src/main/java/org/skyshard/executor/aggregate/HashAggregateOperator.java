package org.skyshard.executor.aggregate;

import org.skyshard.executor.ExecutionContext;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.RowBatch;

/** A COMPLETE or FINAL aggregate over input in any order. It emits its groups at the end of each unit. */
final class HashAggregateOperator implements Operator {
    private final boolean merging;
    private final HashAggregation aggregation;
    private final Operator downstream;

    HashAggregateOperator(AggregateLayout layout, boolean merging, ExecutionContext context, Operator downstream) {
        this.merging = merging;
        this.downstream = downstream;
        aggregation = new HashAggregation(layout, context, 1);
    }

    @Override
    public void consume(RowBatch batch) {
        if (merging) {
            aggregation.mergeStates(batch);
        } else {
            aggregation.addRows(batch);
        }
    }

    @Override
    public void finishUnit() {
        aggregation.emitResults(downstream);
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
        aggregation.close();
    }
}
