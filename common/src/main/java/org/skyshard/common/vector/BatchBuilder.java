package org.skyshard.common.vector;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;

/** A growable batch for one thread. It copies what it is given, and allocates on first use. */
public final class BatchBuilder {
    private final ColumnBuilder[] columns;
    private int rowCount;

    public BatchBuilder(List<DataType> types) {
        columns = new ColumnBuilder[types.size()];
        Arrays.setAll(columns, index -> ColumnBuilder.create(types.get(index)));
    }

    public int getRowCount() {
        return rowCount;
    }

    public int getColumnCount() {
        return columns.length;
    }

    /** For appending column by column; call {@link #commitRows} once every column has the new rows. */
    public ColumnBuilder getColumn(int index) {
        return columns[index];
    }

    /** Counts rows that were appended through {@link #getColumn}. */
    public void commitRows(int count) {
        rowCount += count;
    }

    /** Makes room for {@code additionalRowCount} more rows. */
    public void reserve(int additionalRowCount) {
        for (ColumnBuilder column : columns) {
            column.reserve(additionalRowCount);
        }
    }

    public void append(Batch source) {
        appendRange(source, 0, source.rowCount());
    }

    public void appendRange(Batch source, int firstRow, int count) {
        for (int index = 0; index < columns.length; index++) {
            columns[index].appendRange(source.getColumn(index), firstRow, count);
        }
        rowCount += count;
    }

    /** Appends the source rows {@code rows[offset, offset + count)}; row -1 gives NULLs. */
    public void appendRows(Batch source, int[] rows, int offset, int count) {
        for (int index = 0; index < columns.length; index++) {
            columns[index].appendRows(source.getColumn(index), rows, offset, count);
        }
        rowCount += count;
    }

    public void appendRow(Batch source, int row) {
        for (int index = 0; index < columns.length; index++) {
            columns[index].appendRow(source.getColumn(index), row);
        }
        rowCount++;
    }

    /** Appends one row of values that {@link ColumnBuilder#appendObject} accepts. */
    public void appendObjects(@Nullable Object... values) {
        if (values.length != columns.length) {
            throw new IllegalArgumentException("expected " + columns.length + " values, got " + values.length);
        }
        for (int index = 0; index < columns.length; index++) {
            columns[index].appendObject(values[index]);
        }
        rowCount++;
    }

    /** Returns the rows so far without copying. They stay valid across appends, until {@link #clear}. */
    public Batch getBatch() {
        ColumnVector[] vectors = new ColumnVector[columns.length];
        Arrays.setAll(vectors, index -> columns[index].getVector());
        return new Batch(rowCount, Arrays.asList(vectors));
    }

    /** Returns the rows, which the caller may retain, and restarts empty with new arrays. */
    public Batch build() {
        ColumnVector[] vectors = new ColumnVector[columns.length];
        Arrays.setAll(vectors, index -> columns[index].build());
        Batch batch = new Batch(rowCount, Arrays.asList(vectors));
        rowCount = 0;
        return batch;
    }

    /** Restarts empty, and keeps the arrays for reuse. */
    public void clear() {
        for (ColumnBuilder column : columns) {
            column.clear();
        }
        rowCount = 0;
    }

    /** Returns the bytes allocated, unused capacity included. */
    public long getRetainedBytes() {
        long bytes = 0;
        for (ColumnBuilder column : columns) {
            bytes += column.getRetainedBytes();
        }
        return bytes;
    }
}
