package org.skyshard.common.chunk;

/** The rows of one table in one chunk, overlap file or replicated file. Thread-safe; columns load on demand. */
public interface TableData {
    int getRowCount();

    ColumnReader openColumn(int columnIndex);
}
