package org.skyshard.executor.fragment;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.kernel.Operation;

/**
 * A join that finds at most one right row for each left row, and so is a set of expressions over the left rows instead
 * of an operator.
 */
sealed interface ViewJoin {
    int NO_KEY = -1;

    /** Returns the index, among the join's key pairs, of the pair that finds the right row; or NO_KEY. */
    int keyIndex();

    /** Joins without keys to a right input of one row, such as a scalar subquery, whose values become constants. */
    record SingleRow(List<@Nullable Object> values) implements ViewJoin {
        @Override
        public int keyIndex() {
            return NO_KEY;
        }
    }

    /**
     * Joins on its only key to a computed right input: see {@link BroadcastLookups}.
     *
     * @param signature equal for equal lookups
     * @param rowLookup maps a key to a row of {@code values}
     * @param values the right input's columns, without the key
     * @param presentRows if present, has bit i + 1 set if row i of {@code values} is a row of the right input
     * @param markerColumn an INTEGER column of {@code values} that is negative exactly at the absent rows, or -1
     */
    record Broadcast(
            Object signature,
            Operation rowLookup,
            Batch values,
            long @Nullable [] presentRows,
            int markerColumn,
            long indexBytes)
            implements ViewJoin {
        @Override
        public int keyIndex() {
            return 0;
        }
    }

    /** Joins a child table's slice to its parent's on the parent ID. */
    record Parent(int keyIndex) implements ViewJoin {}

    /**
     * Joins to a replicated table on a unique integer key.
     *
     * @param rowLookup maps a key to its row
     * @param columns all rows of each column of the right input's scan
     * @param selectedRows if present, has bit i + 1 set if the right input selects row i
     */
    record Dimension(
            int keyIndex, Operation rowLookup, List<ColumnVector> columns, int rowCount, long @Nullable [] selectedRows)
            implements ViewJoin {}
}
