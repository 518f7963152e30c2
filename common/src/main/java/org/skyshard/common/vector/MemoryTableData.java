package org.skyshard.common.vector;

import java.util.List;
import java.util.Objects;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.ColumnReader;
import org.skyshard.common.chunk.TableData;

/** A table held in memory, as a copy of some batches. */
public final class MemoryTableData implements TableData {
    private final Batch rows;

    public MemoryTableData(List<DataType> types, List<Batch> batches) {
        rows = Batches.concatenate(types, batches);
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
