package org.skyshard.executor.operator;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.ColumnVector;

/** One query's view of a batch: columns that are computed on demand and shared between queries, and its selection. */
public interface RowBatch {
    /** Returns the number of rows in the columns, selected or not. */
    int getRowCount();

    Selection getSelection();

    /**
     * Returns a column whose values are defined at the selected rows; other rows hold arbitrary values, though always
     * valid dictionary codes. Queries that share an expression receive the same object.
     */
    ColumnVector getColumn(int index);

    /** Returns true if the column is defined at every row, so that values derived from it can be shared. */
    default boolean isFullyDefined(int index) {
        return false;
    }

    /**
     * Returns the runs of equal values of a parent ID column if the scan knows them. No such run continues in
     * another batch.
     */
    default @Nullable Runs getRuns(int index) {
        return null;
    }

    /** Returns the value for the key, computed once for all queries that consume this batch: for example, group IDs. */
    default <T> T getShared(Object key, Class<T> type, Supplier<T> supplier) {
        return supplier.get();
    }

    /** Run i is rows {@code [offsets[i], offsets[i + 1])} and is not empty. The runs cover the batch. */
    record Runs(int[] offsets, int count) {}
}
