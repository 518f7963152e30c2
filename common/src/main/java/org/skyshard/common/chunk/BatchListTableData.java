package org.skyshard.common.chunk;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnBuilder;

/** A table in memory that is read from its batches, so that any number of scans share one copy. */
public final class BatchListTableData implements TableData {
    private final List<DataType> types;
    private final NavigableMap<Integer, Batch> batchesByFirstRow = new TreeMap<>();
    private final int rowCount;

    public BatchListTableData(List<DataType> types, List<Batch> batches) {
        this.types = types;
        int firstRow = 0;
        for (Batch batch : batches) {
            batchesByFirstRow.put(firstRow, batch);
            firstRow = Math.addExact(firstRow, batch.rowCount());
        }
        rowCount = firstRow;
    }

    @Override
    public int getRowCount() {
        return rowCount;
    }

    @Override
    public ColumnReader openColumn(int columnIndex) {
        return (firstRow, count) -> {
            int endRow = Objects.checkFromIndexSize(firstRow, count, rowCount) + count;
            ColumnBuilder values = ColumnBuilder.create(types.get(columnIndex));
            values.reserve(count);
            for (int row = firstRow; row < endRow; ) {
                Map.Entry<Integer, Batch> entry = Objects.requireNonNull(batchesByFirstRow.floorEntry(row));
                int copiedCount =
                        Math.min(endRow, entry.getKey() + entry.getValue().rowCount()) - row;
                values.appendRange(entry.getValue().getColumn(columnIndex), row - entry.getKey(), copiedCount);
                row += copiedCount;
            }
            return values.getVector();
        };
    }
}
