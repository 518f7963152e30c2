package org.skyshard.executor.aggregate;

import java.util.List;
import java.util.function.IntFunction;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.aggregate.accumulator.AggregateLayout;
import org.skyshard.executor.aggregate.state.NumericStates;

/** An aggregate operator that also accepts partial results of groups in place of their rows. */
public interface GroupSink {
    @FunctionalInterface
    interface StateUpdater {
        /** @param states by their index in the layout */
        void updateStates(int[] groupIds, IntFunction<NumericStates> states);
    }

    AggregateLayout getLayout();

    /** Returns the input columns whose values {@link #addGroups} needs. */
    default List<Integer> listKeyColumns() {
        return getLayout().getKeyColumns();
    }

    /** Returns false for a state that needs no update. */
    default boolean readsState(int stateIndex) {
        return true;
    }

    /** Returns the input column whose clusters must be complete at {@link #finishGroups}, or -1. */
    default int getClusteredColumn() {
        return -1;
    }

    /** Returns false while the operator prefers rows. It must accept groups regardless. */
    default boolean prefersGroups() {
        return true;
    }

    /** Finds or creates the groups of {@code count} keys, which may repeat and stand for {@code rowCount} rows, and calls the updater. */
    void addGroups(List<ColumnVector> keys, int count, long rowCount, StateUpdater updater);

    default void finishGroups() {}
}
