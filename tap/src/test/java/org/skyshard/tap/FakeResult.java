package org.skyshard.tap;

import java.util.Iterator;
import java.util.List;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.RowRangeSource;
import org.skyshard.coordinator.api.QueryResult;

/** A result in memory. Reading it fails after the last batch if {@code failing} is true. */
record FakeResult(
        List<ColumnSchema> columns, List<Batch> batches, boolean overflow, boolean failing, Runnable closeListener)
        implements QueryResult {
    FakeResult(List<ColumnSchema> columns, List<Batch> batches, boolean overflow, boolean failing) {
        this(columns, batches, overflow, failing, () -> {});
    }

    FakeResult(List<ColumnSchema> columns, List<Batch> batches) {
        this(columns, batches, false, false);
    }

    @Override
    public String getRelease() {
        return "dr1";
    }

    @Override
    public List<ColumnSchema> getColumns() {
        return columns;
    }

    @Override
    public long getRowCount() {
        return batches.stream().mapToLong(Batch::rowCount).sum() + (failing ? 1 : 0);
    }

    @Override
    public boolean isOverflow() {
        return overflow;
    }

    @Override
    public BatchSource openRows(long firstRow, long rowCount) {
        return new RowRangeSource(openBatches(), firstRow, rowCount);
    }

    private BatchSource openBatches() {
        Iterator<Batch> iterator = batches.iterator();
        return () -> {
            if (!iterator.hasNext() && failing) {
                throw new SkyshardException(ErrorCode.UNAVAILABLE, "result part 7 is unreachable");
            }
            return iterator.hasNext() ? iterator.next() : null;
        };
    }

    @Override
    public void close() {
        closeListener.run();
    }
}
