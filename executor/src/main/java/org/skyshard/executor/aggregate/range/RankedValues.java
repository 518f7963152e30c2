package org.skyshard.executor.aggregate.range;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.IntFunction;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.plan.AggregateCall;

/** The arguments of a call at each position of a window, and their ranks among the distinct arguments. */
public interface RankedValues {
    /** The rank of a position that has a NULL argument or does not pass the call's filter. Other ranks start at 1. */
    int NO_VALUE = 0;

    int getRank(int position);

    int getMaximumRank();

    /** Returns the first argument for each of {@code ranks}; NULL for NO_VALUE. */
    ColumnVector gatherByRank(int[] ranks);

    /** Returns the arguments at each of {@code positions}. */
    Batch gatherByPosition(int[] positions);

    /** Returns the number of positions whose arguments fit in one batch. */
    default int getBatchRowCount() {
        return Batch.TARGET_ROW_COUNT;
    }

    /** Returns {@code size} zeros, which are valid as long as this object. */
    IntList createArray(int size);

    /** Returns true if {@code row} of the call's input passes its filter and has no NULL argument. */
    static boolean hasValue(AggregateCall call, IntFunction<ColumnVector> columns, int row) {
        for (int index = 0; index < call.getArgumentColumnsCount(); index++) {
            if (columns.apply(call.getArgumentColumns(index)).isNull(row)) {
                return false;
            }
        }
        return !call.hasFilterColumn()
                || Boolean.TRUE.equals(columns.apply(call.getFilterColumn()).getObject(row));
    }
}
