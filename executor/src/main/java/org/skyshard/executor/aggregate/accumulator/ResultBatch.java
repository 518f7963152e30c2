package org.skyshard.executor.aggregate.accumulator;

import java.util.Arrays;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;

/** A batch with one row for each group, which finalizes only the columns and rows that are read. */
public abstract class ResultBatch implements RowBatch {
    private final int rowCount;
    private final ArrayLease lease;
    private final Selection selection;
    private final ColumnVector[] columns;
    /** For each computed column, the rows at which it is defined, or null for all. */
    private final long[][] definedRows;

    public ResultBatch(int rowCount, int columnCount) {
        this(rowCount, columnCount, ArrayLease.UNPOOLED);
    }

    /** The batch is valid until the lease is closed. */
    public ResultBatch(int rowCount, int columnCount, ArrayLease lease) {
        this.lease = lease;
        this.rowCount = rowCount;
        selection = new RowSelection(lease).setAll(rowCount);
        columns = new ColumnVector[columnCount];
        definedRows = new long[columnCount][];
    }

    /** Returns a column whose row i is row {@code rows.getRows()[i]} of this batch. */
    public abstract ColumnVector computeColumn(int index, Selection rows);

    @Override
    public final int getRowCount() {
        return rowCount;
    }

    @Override
    public final Selection getSelection() {
        return selection;
    }

    @Override
    public final ColumnVector getColumn(int index) {
        if (!isFullyDefined(index)) {
            columns[index] = computeColumn(index, selection);
            definedRows[index] = null;
        }
        return columns[index];
    }

    @Override
    public final ColumnVector getColumn(int index, Selection rows) {
        if (columns[index] != null && definedRows[index] != null && containsRows(definedRows[index], rows)) {
            return columns[index];
        }
        if (columns[index] != null || 4L * rows.getCount() > 3L * rowCount) {
            return getColumn(index);
        }
        columns[index] = scatterRows(computeColumn(index, rows), rows);
        definedRows[index] = Arrays.copyOf(rows.getBitmap(), Bitmaps.getWordCount(rowCount));
        return columns[index];
    }

    @Override
    public final boolean isFullyDefined(int index) {
        return columns[index] != null && definedRows[index] == null;
    }

    /** Moves row i of the source to row {@code rows.getRows()[i]}. */
    private ColumnVector scatterRows(ColumnVector source, Selection rows) {
        int[] targetRows = rows.getRows();
        if (!(source instanceof DoubleColumn(double[] values))) {
            return lease.gatherColumn(
                    source, Indexes.invertPermutation(targetRows, rows.getCount(), rowCount), rowCount);
        }
        double[] output = lease.takeDoubles(rowCount);
        Arrays.fill(output, 0, rowCount, Double.NaN);
        for (int i = 0, count = rows.getCount(); i < count; i++) {
            output[targetRows[i]] = values[i];
        }
        return new DoubleColumn(output);
    }

    /** Returns true if every selected row is set in {@code bitmap}. */
    static boolean containsRows(long[] bitmap, Selection rows) {
        long[] requested = rows.getBitmap();
        long missing = 0;
        for (int word = 0; word < bitmap.length; word++) {
            missing |= requested[word] & ~bitmap[word];
        }
        return missing == 0;
    }
}
