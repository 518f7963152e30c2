package org.skyshard.executor.aggregate.accumulator;

import java.util.List;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.state.StateReader;
import org.skyshard.executor.aggregate.state.StateWriter;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.plan.AggregateCall;

/** The states of one or more aggregate calls over the same input, for groups 0, 1, 2, ... For one thread. */
public interface Accumulator {
    /** Makes room for the groups below {@code groupCapacity}, which never decreases. New groups are empty. */
    void resize(int groupCapacity);

    /**
     * Adds the positions that are set in {@code valid}, a bitmap from {@link InputRows} that this call may modify.
     * NULL arguments are skipped. No array of the lease is retained.
     */
    void addRows(List<ColumnVector> arguments, InputRows rows, Grouping grouping, long[] valid, ArrayLease lease);

    /**
     * As {@link #addRows}, for the only input of a new accumulator. The state and its results may then use arrays of
     * {@code stateLease}, and are valid until that is closed.
     */
    default void addOnlyRows(
            List<ColumnVector> arguments, InputRows rows, Grouping grouping, long[] valid, ArrayLease stateLease) {
        takeArraysFrom(stateLease);
        try (ArrayLease lease = new ArrayLease()) {
            addRows(arguments, rows, grouping, valid, lease);
        }
    }

    /** Serves {@link #addOnlyRows}. The capacity must not change afterwards. */
    default void takeArraysFrom(ArrayLease lease) {}

    void writeState(int group, StateWriter output);

    void mergeState(int group, StateReader input);

    /** Returns a new column whose row i is the result for {@code groups[i]}. The groups are ascending and distinct. */
    ColumnVector computeResults(AggregateCall call, int[] groups, int count);

    /** As the other overload. A function that takes long calls {@code cancellationCheck}, which throws to end it. */
    default ColumnVector computeResults(AggregateCall call, int[] groups, int count, Runnable cancellationCheck) {
        return computeResults(call, groups, count);
    }

    long getRetainedBytes();

    /** Returns the size of one group's exact sums, which grows with the range of the magnitudes in all groups. */
    default long getSumBytesPerGroup() {
        return 0;
    }

    /**
     * Adds the state of {@code sources[i]} to {@code targets[i]}, in ascending order of i. A group must not be a
     * target after it has been a source. Only states of bounded size support this.
     */
    default void combineGroups(int[] targets, int[] sources, int count) {
        throw new UnsupportedOperationException(getClass().getSimpleName() + " cannot combine groups");
    }
}
