package org.skyshard.executor.aggregate.accumulator;

import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.executor.aggregate.state.StateReader;

/** An accumulator whose state is a collection of its input values, and so has no bounded size. */
public interface ValueRetainingAccumulator extends Accumulator {
    /** Appends the arguments of each value of a serialized state to the columns, and runs {@code afterValue} for each. */
    void readValues(StateReader input, BatchBuilder output, Runnable afterValue);

    /** Returns true if the rows that {@link #readValues} has appended must be consumed before it appends more. */
    static boolean isBatchFull(BatchBuilder rows) {
        return rows.getRowCount() == Batch.TARGET_ROW_COUNT || rows.getRetainedBytes() > 1 << 20;
    }
}
