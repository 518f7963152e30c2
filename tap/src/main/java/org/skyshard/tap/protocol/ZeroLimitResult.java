package org.skyshard.tap.protocol;

import java.util.List;
import java.util.OptionalLong;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.coordinator.api.QueryResult;

/** The answer to {@code MAXREC=0}, which DALI defines as the columns, no rows and an overflow marker. */
record ZeroLimitResult(QueryResult source) implements QueryResult {
    /** Returns the result itself for any other limit. */
    static QueryResult applyLimit(QueryResult result, OptionalLong rowLimit) {
        return rowLimit.orElse(-1) == 0 ? new ZeroLimitResult(result) : result;
    }

    @Override
    public String getRelease() {
        return source.getRelease();
    }

    @Override
    public List<ColumnSchema> getColumns() {
        return source.getColumns();
    }

    @Override
    public long getRowCount() {
        return 0;
    }

    @Override
    public boolean isOverflow() {
        return true;
    }

    @Override
    public BatchSource openRows(long firstRow, long rowCount) {
        return BatchSource.of(List.of());
    }

    @Override
    public void close() {
        source.close();
    }
}
