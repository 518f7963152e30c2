package org.skyshard.coordinator.query;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.coordinator.api.QueryResult;

/** A result that consists of exactly the first {@code rowCount} rows of a source. A shorter source is an error. */
public final class StreamedResult implements QueryResult {
    private final String release;
    private final List<ColumnSchema> columns;
    private final long rowCount;
    private final boolean overflow;
    private final Supplier<BatchSource> sources;
    private final Runnable closeAction;

    public StreamedResult(
            String release,
            List<ColumnSchema> columns,
            long rowCount,
            boolean overflow,
            Supplier<BatchSource> sources,
            Runnable closeAction) {
        this.release = release;
        this.columns = columns;
        this.rowCount = rowCount;
        this.overflow = overflow;
        this.sources = sources;
        this.closeAction = closeAction;
    }

    @Override
    public String getRelease() {
        return release;
    }

    @Override
    public List<ColumnSchema> getColumns() {
        return columns;
    }

    @Override
    public long getRowCount() {
        return rowCount;
    }

    @Override
    public boolean isOverflow() {
        return overflow;
    }

    @Override
    public BatchSource openRows() {
        BatchSource source = sources.get();
        return new BatchSource() {
            private long remainingCount = rowCount;

            @Override
            public @Nullable Batch readBatch() {
                if (remainingCount == 0) {
                    return null;
                }
                Batch batch = source.readBatch();
                if (batch == null) {
                    throw new SkyshardException(
                            ErrorCode.CORRUPT_DATA,
                            "the result ends " + remainingCount + " rows before its " + rowCount + " rows");
                }
                int count = (int) Math.min(remainingCount, batch.rowCount());
                remainingCount -= count;
                return count == batch.rowCount() ? batch : new Batch(count, batch.columns());
            }

            @Override
            public void close() {
                source.close();
            }
        };
    }

    @Override
    public void close() {
        closeAction.run();
    }
}
