package org.skyshard.executor.spill;

import java.util.ArrayList;
import java.util.List;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.Selection;

/** Copies the selected rows of transient batches. */
public final class RowCopier {
    private RowCopier() {}

    /** Appends the selected rows. */
    public static void appendSelected(RowBatch batch, BatchBuilder builder) {
        appendSubset(batch, batch.getSelection(), builder);
    }

    /** Appends a subset of the selected rows, and computes the columns only for it. */
    public static void appendSubset(RowBatch batch, Selection rows, BatchBuilder builder) {
        for (int index = 0; index < builder.getColumnCount(); index++) {
            appendColumn(computeColumn(batch, index, rows), batch.getRowCount(), rows, builder.getColumn(index));
        }
        builder.commitRows(rows.getCount());
    }

    /** Returns a column that is defined at {@code rows}, a subset of the selected rows. */
    public static ColumnVector computeColumn(RowBatch batch, int index, Selection rows) {
        return rows == batch.getSelection() ? batch.getColumn(index) : batch.getColumn(index, rows);
    }

    /** Appends {@code rows} of a column that has {@code rowCount} rows. */
    public static void appendColumn(ColumnVector column, int rowCount, Selection rows, ColumnBuilder builder) {
        if (rows.getCount() == rowCount) {
            builder.appendRange(column, 0, rowCount);
        } else {
            builder.appendRows(column, rows.getRows(), 0, rows.getCount());
        }
    }

    /** Returns the first {@code columnCount} columns without copying. They are defined only at the selected rows. */
    public static Batch viewColumns(RowBatch batch, int columnCount) {
        List<ColumnVector> columns = new ArrayList<>(columnCount);
        for (int index = 0; index < columnCount; index++) {
            columns.add(batch.getColumn(index));
        }
        return new Batch(batch.getRowCount(), columns);
    }

    /** Returns the listed columns without copying. They are defined only at the selected rows. */
    public static List<ColumnVector> viewColumns(RowBatch batch, List<Integer> columnIndexes) {
        List<ColumnVector> columns = new ArrayList<>(columnIndexes.size());
        for (int index : columnIndexes) {
            columns.add(batch.getColumn(index));
        }
        return columns;
    }
}
