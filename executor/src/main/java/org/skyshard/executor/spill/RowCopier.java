package org.skyshard.executor.spill;

import java.util.ArrayList;
import java.util.List;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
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
        int count = rows.getCount();
        for (int index = 0; index < builder.getColumnCount(); index++) {
            ColumnVector column = rows == batch.getSelection() ? batch.getColumn(index) : batch.getColumn(index, rows);
            if (count == batch.getRowCount()) {
                builder.getColumn(index).appendRange(column, 0, count);
            } else {
                builder.getColumn(index).appendRows(column, rows.getRows(), 0, count);
            }
        }
        builder.commitRows(count);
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
