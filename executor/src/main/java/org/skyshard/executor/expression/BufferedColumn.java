package org.skyshard.executor.expression;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.CompressKernels;
import org.skyshard.executor.operator.Selection;

/** One column of a {@link ViewBuffer}. Selected rows are compressed directly into its arrays. */
final class BufferedColumn {
    private final int capacity;
    private final ColumnVector values;
    private long @Nullable [] nulls;
    private @Nullable BytesDictionary dictionary;

    BufferedColumn(DataType type, int capacity) {
        this.capacity = capacity;
        int length = capacity + ArrayLease.PADDING;
        values = switch (type) {
            case BOOLEAN -> new BooleanColumn(Bitmaps.allocate(length), null);
            case SMALLINT, INTEGER, VARCHAR, BINARY -> new IntColumn(new int[length], null);
            case BIGINT, TIMESTAMP -> new LongColumn(new long[length], null);
            case REAL -> new FloatColumn(new float[length]);
            case DOUBLE -> new DoubleColumn(new double[length]);
            case DECIMAL -> new DecimalColumn(new long[length], new long[length], null);
        };
    }

    /** Returns false if {@code source} has another dictionary than the buffered rows. */
    boolean acceptsVector(ColumnVector source) {
        return dictionary == null || dictionary == ((BytesColumn) source).dictionary();
    }

    /** Stores the selected ones of the {@code rowCount} rows of {@code source}, from row {@code offset} on. */
    void appendRows(ColumnVector source, Selection rows, int rowCount, int offset) {
        switch (source) {
            case FloatColumn(float[] array) ->
                CompressKernels.compressValues(array, rows, rowCount, ((FloatColumn) values).values(), offset);
            case DoubleColumn(double[] array) ->
                CompressKernels.compressValues(array, rows, rowCount, ((DoubleColumn) values).values(), offset);
            case IntColumn(int[] array, long[] sourceNulls) -> {
                CompressKernels.compressValues(array, rows, rowCount, ((IntColumn) values).values(), offset);
                appendNulls(sourceNulls, rows, offset);
            }
            case LongColumn(long[] array, long[] sourceNulls) -> {
                CompressKernels.compressValues(array, rows, rowCount, ((LongColumn) values).values(), offset);
                appendNulls(sourceNulls, rows, offset);
            }
            case BytesColumn strings -> {
                CompressKernels.compressValues(strings.codes(), rows, rowCount, ((IntColumn) values).values(), offset);
                dictionary = strings.dictionary();
            }
            case DecimalColumn(long[] high, long[] low, long[] sourceNulls) -> {
                CompressKernels.compressValues(high, rows, rowCount, ((DecimalColumn) values).high(), offset);
                CompressKernels.compressValues(low, rows, rowCount, ((DecimalColumn) values).low(), offset);
                appendNulls(sourceNulls, rows, offset);
            }
            case BooleanColumn(long[] bits, long[] sourceNulls) -> {
                Bitmaps.orRows(
                        bits, false, rows.getRows(), 0, ((BooleanColumn) values).values(), offset, rows.getCount());
                appendNulls(sourceNulls, rows, offset);
            }
        }
    }

    ColumnVector getVector() {
        return switch (values) {
            case IntColumn column ->
                dictionary == null
                        ? new IntColumn(column.values(), nulls)
                        : new BytesColumn(column.values(), dictionary);
            case LongColumn column -> new LongColumn(column.values(), nulls);
            case DecimalColumn column -> new DecimalColumn(column.high(), column.low(), nulls);
            case BooleanColumn column -> new BooleanColumn(column.values(), nulls);
            default -> values;
        };
    }

    void clearRows() {
        nulls = null;
        dictionary = null;
        if (values instanceof BooleanColumn column) {
            Arrays.fill(column.values(), 0);
        }
    }

    private void appendNulls(long @Nullable [] sourceNulls, Selection rows, int offset) {
        if (sourceNulls != null) {
            if (nulls == null) {
                nulls = Bitmaps.allocate(capacity + ArrayLease.PADDING);
            }
            Bitmaps.orRows(sourceNulls, false, rows.getRows(), 0, nulls, offset, rows.getCount());
        }
    }
}
