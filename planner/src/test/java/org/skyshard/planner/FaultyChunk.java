package org.skyshard.planner;

import java.util.List;
import java.util.function.Supplier;
import org.skyshard.common.chunk.ChunkData;
import org.skyshard.common.chunk.ColumnReader;
import org.skyshard.common.chunk.TableData;

/** A chunk that runs {@code beforeRead}, which may throw, before each read of a column's rows. */
record FaultyChunk(ChunkData chunk, Runnable beforeRead) implements ChunkData {
    @Override
    public int getChunkId() {
        return chunk.getChunkId();
    }

    @Override
    public TableData getTable(String table) {
        return wrapTable(chunk.getTable(table));
    }

    @Override
    public TableData getOverlap(String table) {
        return wrapTable(chunk.getOverlap(table));
    }

    @Override
    public int[] getChildOffsets(String childTable) {
        return chunk.getChildOffsets(childTable);
    }

    @Override
    public List<Integer> getOrderColumns(String childTable) {
        return chunk.getOrderColumns(childTable);
    }

    @Override
    public <T> T getShared(Object key, Class<T> type, Supplier<T> supplier) {
        return chunk.getShared(key, type, supplier);
    }

    private TableData wrapTable(TableData table) {
        return new TableData() {
            @Override
            public int getRowCount() {
                return table.getRowCount();
            }

            @Override
            public ColumnReader openColumn(int columnIndex) {
                ColumnReader reader = table.openColumn(columnIndex);
                return (firstRow, rowCount) -> {
                    beforeRead.run();
                    return reader.read(firstRow, rowCount);
                };
            }
        };
    }
}
