package org.skyshard.common.chunk;

import java.util.List;
import java.util.Objects;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;

/** A table held in memory. */
public final class MemoryTableData implements TableData {
    private final Batch rows;

    /** Copies the batches. */
    public MemoryTableData(List<DataType> types, List<Batch> batches) {
        this(Batches.concatenate(types, batches));
    }

    public MemoryTableData(Batch rows) {
        this.rows = rows;
    }

    @Override
    public int getRowCount() {
        return rows.rowCount();
    }

    @Override
    public ColumnReader openColumn(int columnIndex) {
        ColumnVector column = rows.getColumn(columnIndex);
        return (firstRow, rowCount) ->
                Vectors.slice(column, Objects.checkFromIndexSize(firstRow, rowCount, rows.rowCount()), rowCount);
    }
}
