package org.skyshard.executor.operator;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.ColumnVector;

/** A batch restricted to a subset of its selected rows. */
public record SubsetRowBatch(RowBatch source, Selection selection) implements RowBatch {
    @Override
    public int getRowCount() {
        return source.getRowCount();
    }

    @Override
    public Selection getSelection() {
        return selection;
    }

    @Override
    public ColumnVector getColumn(int index) {
        return source.getColumn(index, selection);
    }

    @Override
    public ColumnVector getColumn(int index, Selection rows) {
        return source.getColumn(index, rows);
    }

    @Override
    public @Nullable Runs getRuns(int index) {
        return source.getRuns(index);
    }
}
