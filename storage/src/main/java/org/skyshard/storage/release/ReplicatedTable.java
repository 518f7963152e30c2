package org.skyshard.storage.release;

import java.util.function.Supplier;
import org.skyshard.common.chunk.ColumnReader;
import org.skyshard.common.chunk.TableData;

/** A long-lived table that holds no file: each reader opens it through the cache, and so sees a repaired replica. */
public final class ReplicatedTable implements TableData {
    private final int rowCount;
    private final Supplier<TableData> opener;

    public ReplicatedTable(int rowCount, Supplier<TableData> opener) {
        this.rowCount = rowCount;
        this.opener = opener;
    }

    @Override
    public int getRowCount() {
        return rowCount;
    }

    @Override
    public ColumnReader openColumn(int columnIndex) {
        return opener.get().openColumn(columnIndex);
    }
}
