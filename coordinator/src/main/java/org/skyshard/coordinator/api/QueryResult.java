package org.skyshard.coordinator.api;

import java.util.List;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.BatchSource;

/** A complete result. Reading can still fail if its parts become unreachable; the caller then breaks the connection. */
public interface QueryResult extends AutoCloseable {
    /** Returns the name of the release that the query saw; empty if it read none. */
    String getRelease();

    List<ColumnSchema> getColumns();

    long getRowCount();

    /** Returns the approximate size of the rows without compression, or 0 if it is unknown. */
    default long getByteCount() {
        return 0;
    }

    /** Returns true if the request's row limit removed rows. */
    boolean isOverflow();

    /** Returns the share of the scanned rows from which a job's preview derives, and nothing for a complete result. */
    default OptionalDouble getCompletedFraction() {
        return OptionalDouble.empty();
    }

    /** Streams the rows with read-ahead. Every call, on any coordinator, gives the same batches in the same order. */
    default BatchSource openRows() {
        return openRows(0, getRowCount());
    }

    /** Streams the batches of {@link #openRows()} that hold a range of rows, with the first and the last cut to it. */
    BatchSource openRows(long firstRow, long rowCount);

    /** Returns null unless some rows are stored as row groups. */
    default @Nullable RowGroupSource getRowGroups() {
        return null;
    }

    @Override
    void close();
}
