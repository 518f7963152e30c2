package org.skyshard.executor.aggregate;

import org.skyshard.common.vector.BatchBuilder;

/** An accumulator whose state is a collection of its input values, and so has no bounded size. */
interface ValueRetainingAccumulator extends Accumulator {
    /** Appends the arguments of each value of a serialized state to the columns, and runs {@code afterValue} for each. */
    void readValues(StateReader input, BatchBuilder output, Runnable afterValue);
}
