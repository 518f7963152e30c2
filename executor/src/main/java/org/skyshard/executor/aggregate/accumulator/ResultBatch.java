package org.skyshard.executor.aggregate.accumulator;

import java.util.Arrays;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;

/** A batch with one row for each group, which finalizes only the columns and rows that are read. */
public abstract class ResultBatch implements RowBatch {
    private final int rowCount;
    private final Selection selection;
    private final ColumnVector[] columns;
    /** For each computed column, the rows at which it is defined, or null for all. */
    private final long[][] definedRows;

    public ResultBatch(int rowCount, int columnCount) {
        this.rowCount = rowCount;
        selection = RowSelection.createAll(rowCount);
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
        int[] positions = Indexes.invertPermutation(rows.getRows(), rows.getCount(), rowCount);
        columns[index] = Vectors.gather(computeColumn(index, rows), positions, rowCount);
        definedRows[index] = Arrays.copyOf(rows.getBitmap(), Bitmaps.getWordCount(rowCount));
        return columns[index];
    }

    @Override
    public final boolean isFullyDefined(int index) {
        return columns[index] != null && definedRows[index] == null;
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
