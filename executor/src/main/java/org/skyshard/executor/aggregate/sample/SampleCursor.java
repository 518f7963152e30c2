package org.skyshard.executor.aggregate.sample;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.DoubleColumn;

/** One pass over a {@link Sample}. It starts before the first row. */
public final class SampleCursor implements AutoCloseable {
    private final @Nullable BatchSource source;
    private double[][] columns;
    private int rowCount;
    private int row = -1;

    /** Closing the cursor closes {@code source}. */
    public SampleCursor(BatchSource source) {
        this.source = source;
        columns = new double[0][];
    }

    SampleCursor(double[][] columns, int rowCount) {
        source = null;
        this.columns = columns;
        this.rowCount = rowCount;
    }

    /** Returns false after the last row. */
    boolean advanceRow() {
        return ++row < rowCount || loadBatch();
    }

    void advanceRows(long count) {
        for (long remaining = count; remaining > 0; remaining--) {
            advanceRow();
        }
    }

    /** Copies the next {@code maximumCount} rows, or all that remain, to the first arrays of {@code target}. Returns their number. */
    int copyRows(double[][] target, int maximumCount) {
        int count = 0;
        while (count < maximumCount && advanceRow()) {
            int length = Math.min(maximumCount - count, rowCount - row);
            for (int column = 0; column < columns.length; column++) {
                System.arraycopy(columns[column], row, target[column], count, length);
            }
            count += length;
            row += length - 1;
        }
        return count;
    }

    double getValue(int column) {
        return columns[column][row];
    }

    @Override
    public void close() {
        if (source != null) {
            source.close();
        }
    }

    private boolean loadBatch() {
        Batch batch = source == null ? null : source.readBatch();
        if (batch == null) {
            return false;
        }
        columns = batch.columns().stream()
                .map(column -> ((DoubleColumn) column).values())
                .toArray(double[][]::new);
        rowCount = batch.rowCount();
        row = -1;
        return advanceRow();
    }
}
