package org.skyshard.executor.aggregate;

import java.util.stream.IntStream;
import org.skyshard.executor.aggregate.accumulator.AggregateLayout;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.operator.ForwardingOperator;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.spill.MemoryReservation;
import org.skyshard.plan.Aggregate;
import org.skyshard.plan.PlanNode;

/**
 * Merges the serialized states with equal keys that an Expand node has copied to its grouping sets. It never spills: when its table
 * is full it emits the states and starts again.
 */
public final class StateCombiner extends ForwardingOperator {
    private final AggregateLayout layout;
    private final MemoryReservation memory;
    private GroupStates states;

    /** The input of {@code expand} is a PARTIAL aggregate. */
    public StateCombiner(PlanNode expand, ExecutionContext context, Operator downstream) {
        super(downstream);
        Aggregate.Builder aggregate =
                expand.getInputs(0).getAggregate().toBuilder().clearKeyColumns();
        IntStream.range(0, expand.getOutputTypesCount() - aggregate.getCallsCount())
                .forEach(aggregate::addKeyColumns);
        layout = new AggregateLayout(expand.toBuilder().setAggregate(aggregate).build());
        memory = new MemoryReservation(context.getMemory());
        states = new GroupStates(layout);
    }

    @Override
    public void consume(RowBatch batch) {
        states.mergeStates(batch);
        long bytes = states.getRetainedBytes();
        if (bytes > PartialAggregateOperator.MAXIMUM_BYTES || !memory.tryResize(bytes)) {
            emitStates();
        }
    }

    @Override
    public void flush() {
        if (states.getRowCount() > 0) {
            emitStates();
        }
        downstream.flush();
    }

    @Override
    public void close() {
        memory.close();
    }

    private void emitStates() {
        states.writeStates(batch -> downstream.consume(new PlainRowBatch(batch)));
        states = new GroupStates(layout);
        memory.close();
    }
}
