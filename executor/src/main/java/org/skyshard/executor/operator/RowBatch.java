package org.skyshard.executor.operator;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.chunk.CodeMasks;
import org.skyshard.common.chunk.DictionaryCodes;
import org.skyshard.common.vector.ColumnVector;

/** One query's view of a batch: columns that are computed on demand and shared between queries, and its selection. */
public interface RowBatch {
    /** Returns the number of rows in the columns, selected or not. */
    int getRowCount();

    Selection getSelection();

    /**
     * Returns a column whose values are defined at the selected rows; other rows hold arbitrary values, though always
     * valid dictionary codes. Its arrays may hold another column once this query has consumed the batch, so a vector
     * never identifies a column: {@link #getColumnKey} does.
     */
    ColumnVector getColumn(int index);

    /** Returns a column that need be defined only at {@code rows}, a subset of the selection. */
    default ColumnVector getColumn(int index, Selection rows) {
        return getColumn(index);
    }

    /**
     * Returns an object that is the same for all queries whose column has the same expression, for use in the keys of
     * {@link #getShared}; or null if this batch shares nothing.
     */
    default @Nullable Object getColumnKey(int index) {
        return null;
    }

    /** After {@link #getColumn}, returns true if the column is defined at every row, so that derived values can be shared. */
    default boolean isFullyDefined(int index) {
        return false;
    }

    /** If the column is known to be 1 where a condition holds and 0 elsewhere, returns the bitmap of that condition. */
    default long @Nullable [] findIndicator(int index) {
        return null;
    }

    /**
     * Returns the runs of equal values of a parent ID column if the scan knows them. No such run continues in
     * another batch.
     */
    default @Nullable Runs getRuns(int index) {
        return null;
    }

    /** Returns runs in each of which the column is constant, if some are known without evaluating it. */
    default @Nullable Runs findConstantRuns(int index) {
        return null;
    }

    /** Returns the value for the key, computed once for all queries that consume this batch: for example, group IDs. */
    default <T> T getShared(Object key, Class<T> type, Supplier<T> supplier) {
        return supplier.get();
    }

    /** Returns the value of each of {@link #getRuns} if the column is a BIGINT without NULLs and that is cheaper than {@link #getColumn}. */
    default long @Nullable [] findRunValues(int index) {
        return null;
    }

    /** Returns the codes of a numeric column at all rows, if it has a small dictionary and no NULLs. */
    default @Nullable DictionaryCodes findDictionaryCodes(int index) {
        return null;
    }

    /** As {@link #findDictionaryCodes}, for a view's column, which may be computed. An entry may be NULL. */
    default @Nullable DictionaryCodes requestCodes(int index) {
        return null;
    }

    /** Returns {@link #findDictionaryCodes} as masks, if the column is stored in that form. */
    default @Nullable CodeMasks findCodeMasks(int index) {
        return null;
    }

    /** Run i is rows {@code [offsets[i], offsets[i + 1])} and is not empty. The runs cover the batch. */
    record Runs(int[] offsets, int count) {}
}
