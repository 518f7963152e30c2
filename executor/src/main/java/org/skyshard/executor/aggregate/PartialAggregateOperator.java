package org.skyshard.executor.aggregate;

import org.skyshard.executor.ExecutionContext;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.spill.MemoryReservation;

/**
 * A PARTIAL aggregate. It never spills: when its table is full it emits the states and starts again. If a full table
 * hardly reduced its input, the following tables are kept small enough for the cache, with an occasional full one to
 * notice a change in the data.
 */
final class PartialAggregateOperator implements Operator {
    private static final long MAXIMUM_BYTES = 48 << 20;
    private static final long CACHED_BYTES = 256 << 10;
    /** Bounds the size of one serialized list of values. */
    private static final long VALUE_LIST_BYTES = 4 << 20;

    private static final double MAXIMUM_GROUPS_PER_ROW = 0.8;
    /** The rows that pass through small tables for each row of the full table that did not reduce. */
    private static final int RETRY_FACTOR = 16;

    private final AggregateLayout layout;
    private final Operator downstream;
    private final MemoryReservation memory;
    private final long maximumBytes;
    private GroupStates states;
    private long rowsUntilRetry;

    PartialAggregateOperator(AggregateLayout layout, ExecutionContext context, Operator downstream) {
        this.layout = layout;
        this.downstream = downstream;
        memory = new MemoryReservation(context.getMemory());
        boolean hasValueList = layout.getStates().stream().anyMatch(StateDefinition::isValueList);
        maximumBytes = hasValueList ? VALUE_LIST_BYTES : MAXIMUM_BYTES;
        states = new GroupStates(layout);
    }

    @Override
    public void consume(RowBatch batch) {
        states.addRows(batch);
        long bytes = states.getRetainedBytes();
        if (bytes <= (rowsUntilRetry > 0 ? CACHED_BYTES : maximumBytes) && memory.tryResize(bytes)) {
            return;
        }
        if (rowsUntilRetry > 0) {
            rowsUntilRetry -= states.getRowCount();
        } else if (states.getGroupCount() > MAXIMUM_GROUPS_PER_ROW * states.getRowCount()) {
            rowsUntilRetry = RETRY_FACTOR * states.getRowCount();
        }
        emitStates();
    }

    @Override
    public void finishUnit() {
        downstream.finishUnit();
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
