package org.skyshard.executor.operator;

import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;

/** A batch whose columns are already computed at every row. */
public record PlainRowBatch(Batch batch, Selection selection) implements RowBatch {
    /** Selects every row. */
    public PlainRowBatch(Batch batch) {
        this(batch, RowSelection.createAll(batch.rowCount()));
    }

    @Override
    public int getRowCount() {
        return batch.rowCount();
    }

    @Override
    public Selection getSelection() {
        return selection;
    }

    @Override
    public ColumnVector getColumn(int index) {
        return batch.getColumn(index);
    }

    @Override
    public boolean isFullyDefined(int index) {
        return true;
    }
}
