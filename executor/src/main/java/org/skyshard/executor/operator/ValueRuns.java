package org.skyshard.executor.operator;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;

/**
 * Finds long runs of equal values in a column, such as the bands of light curves that are stored in band order. Adjacent runs may
 * have equal values too, as with two dictionary codes of one string.
 */
public final class ValueRuns {
    private static final int MINIMUM_MEAN_LENGTH = 8;

    /** The search ends once the run count exceeds what {@link #MINIMUM_MEAN_LENGTH} allows by this number. */
    private static final int EXCESS_RUN_COUNT = 24;

    private ValueRuns() {}

    private record SharedKey(Object columnKey) {}

    private record SharedRuns(RowBatch.@Nullable Runs runs) {}

    /** As the other overload, once for all queries that share the column. The runs also cover the unselected rows. */
    public static RowBatch.@Nullable Runs findRuns(RowBatch batch, int columnIndex) {
        ColumnVector column = batch.getColumn(columnIndex);
        int rowCount = batch.getRowCount();
        Object columnKey = batch.isFullyDefined(columnIndex) ? batch.getColumnKey(columnIndex) : null;
        return columnKey == null
                ? findRuns(column, rowCount)
                : batch.getShared(
                                new SharedKey(columnKey),
                                SharedRuns.class,
                                () -> new SharedRuns(findRuns(column, rowCount)))
                        .runs();
    }

    /** Returns null if the runs are short, and for BOOLEAN, REAL and DECIMAL columns and integers with NULLs. */
    public static RowBatch.@Nullable Runs findRuns(ColumnVector column, int rowCount) {
        boolean isSupported = switch (column) {
            case BytesColumn _, DoubleColumn _ -> true;
            case IntColumn(int[] _, long[] nulls) -> nulls == null || Bitmaps.countBits(nulls, rowCount) == 0;
            case LongColumn(long[] _, long[] nulls) -> nulls == null || Bitmaps.countBits(nulls, rowCount) == 0;
            default -> false;
        };
        if (!isSupported) {
            return null;
        }
        IntArrayList offsets = new IntArrayList(128);
        for (int row = 0; row < rowCount; ) {
            if (offsets.size() > EXCESS_RUN_COUNT + row / MINIMUM_MEAN_LENGTH) {
                return null;
            }
            offsets.add(row);
            int distance = findChange(column, row, rowCount);
            row = distance < 0 ? rowCount : row + distance + 1;
        }
        offsets.add(rowCount);
        return new RowBatch.Runs(offsets.elements(), offsets.size() - 1);
    }

    /** Returns the distance from {@code start} to the first row that differs from its successor below {@code end}, or -1. */
    private static int findChange(ColumnVector column, int start, int end) {
        return switch (column) {
            case BytesColumn strings ->
                Arrays.mismatch(strings.codes(), start, end - 1, strings.codes(), start + 1, end);
            case IntColumn(int[] values, long[] _) -> Arrays.mismatch(values, start, end - 1, values, start + 1, end);
            case LongColumn(long[] values, long[] _) -> Arrays.mismatch(values, start, end - 1, values, start + 1, end);
            case DoubleColumn(double[] values) -> Arrays.mismatch(values, start, end - 1, values, start + 1, end);
            default -> 0;
        };
    }
}
