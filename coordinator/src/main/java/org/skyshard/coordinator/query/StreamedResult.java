package org.skyshard.coordinator.query;

import java.util.List;
import java.util.Objects;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.RowRangeSource;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.api.RowGroupSource;
import org.skyshard.exchange.partial.PartialFetcher;
import org.skyshard.exchange.protocol.QueryKey;

/** A result whose rows are read from other nodes each time that they are opened. */
public final class StreamedResult implements QueryResult {
    /** See {@link QueryResult#openRows(long, long)}. */
    public interface RowReader {
        BatchSource openRows(long firstRow, long rowCount);
    }

    private final String release;
    private final List<ColumnSchema> columns;
    private final long rowCount;
    private final boolean overflow;
    private final RowReader reader;
    private final @Nullable RowGroupSource rowGroups;
    private final Runnable closeAction;
    private volatile long byteCount;
    private volatile OptionalDouble completedFraction = OptionalDouble.empty();

    public StreamedResult(
            String release,
            List<ColumnSchema> columns,
            long rowCount,
            boolean overflow,
            RowReader reader,
            Runnable closeAction) {
        this(release, columns, rowCount, overflow, reader, null, closeAction);
    }

    public StreamedResult(
            String release,
            List<ColumnSchema> columns,
            long rowCount,
            boolean overflow,
            RowReader reader,
            @Nullable RowGroupSource rowGroups,
            Runnable closeAction) {
        this.rowGroups = rowGroups;
        this.release = release;
        this.columns = columns;
        this.rowCount = rowCount;
        this.overflow = overflow;
        this.reader = reader;
        this.closeAction = closeAction;
    }

    /** Returns the result that reads {@code output} from its holders, and releases the query's files when it is closed. */
    public static StreamedResult streamOutput(
            QueryKey key, String release, QueryOutput output, PartialFetcher fetcher, PartialLeases leases) {
        return new StreamedResult(
                        release,
                        output.columns(),
                        output.rowCount(),
                        output.overflow(),
                        (firstRow, rowCount) -> new RowRangeSource(
                                fetcher.openResult(key.getId(), output.partials()), firstRow, rowCount),
                        () -> leases.release(key))
                .setByteCount(output.estimateByteCount());
    }

    /** Returns this result. */
    public StreamedResult setCompletedFraction(OptionalDouble fraction) {
        completedFraction = fraction;
        return this;
    }

    @Override
    public OptionalDouble getCompletedFraction() {
        return completedFraction;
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

    /** Returns this result. */
    public StreamedResult setByteCount(long byteCount) {
        this.byteCount = byteCount;
        return this;
    }

    @Override
    public long getByteCount() {
        return byteCount;
    }

    @Override
    public boolean isOverflow() {
        return overflow;
    }

    @Override
    public BatchSource openRows(long firstRow, long rangeRowCount) {
        Objects.checkFromIndexSize(firstRow, rangeRowCount, rowCount);
        return rangeRowCount == 0 ? BatchSource.of(List.of()) : reader.openRows(firstRow, rangeRowCount);
    }

    @Override
    public @Nullable RowGroupSource getRowGroups() {
        return rowGroups;
    }

    @Override
    public void close() {
        closeAction.run();
    }
}
