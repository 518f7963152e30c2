package org.skyshard.tap.format;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.query.StreamedResult;

/** Reads rows in several time slices, between which its source is closed. For one thread. */
final class TimeSlicedSource implements BatchSource {
    private final QueryResult result;
    private final TimeSlicedOutput output;
    private final long endRow;
    private long nextRow;
    private @Nullable BatchSource source;

    private TimeSlicedSource(QueryResult result, TimeSlicedOutput output, long firstRow, long rowCount) {
        this.result = result;
        this.output = output;
        nextRow = firstRow;
        endRow = firstRow + rowCount;
    }

    static QueryResult wrapResult(QueryResult result, TimeSlicedOutput output) {
        return new StreamedResult(
                        result.getRelease(),
                        result.getColumns(),
                        result.getRowCount(),
                        result.isOverflow(),
                        (firstRow, rowCount) -> new TimeSlicedSource(result, output, firstRow, rowCount),
                        () -> {})
                .setByteCount(result.getByteCount())
                .setCompletedFraction(result.getCompletedFraction());
    }

    @Override
    public @Nullable Batch readBatch() {
        if (source != null && nextRow < endRow && output.isSliceExpired()) {
            close();
            try {
                output.yieldSlice();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        if (source == null) {
            source = result.openRows(nextRow, endRow - nextRow);
        }
        Batch batch = source.readBatch();
        nextRow += batch == null ? 0 : batch.rowCount();
        return batch;
    }

    @Override
    public void close() {
        if (source != null) {
            source.close();
            source = null;
        }
    }
}
