package org.skyshard.executor.operator;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.ColumnVector;

/**
 * A batch restricted to a subset of its selected rows.
 *
 * @param keepsRuns false if the consumer also receives the other rows, since a run must not continue in another batch
 */
public record SubsetRowBatch(RowBatch source, Selection selection, boolean keepsRuns) implements RowBatch {
    public SubsetRowBatch(RowBatch source, Selection selection) {
        this(source, selection, true);
    }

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
        return keepsRuns ? source.getRuns(index) : null;
    }
}
