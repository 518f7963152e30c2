package org.skyshard.executor.expression;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.chunk.DictionaryCodes;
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
import org.skyshard.executor.expression.graph.InputNode;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.CompressKernels;
import org.skyshard.executor.operator.Selection;

/** One column of a {@link ViewBuffer}. Selected rows are compressed directly into its arrays. */
final class BufferedColumn {
    private final InputNode source;
    private final int capacity;
    private final ColumnVector values;
    private long @Nullable [] nulls;
    private @Nullable BytesDictionary dictionary;

    /** Present if the rows are stored as codes, and not in {@link #values}. */
    private @Nullable DictionaryCodes codes;

    private int[] codeArray = new int[0];

    BufferedColumn(InputNode source, int capacity) {
        this.source = source;
        this.capacity = capacity;
        int length = capacity + ArrayLease.PADDING;
        values = switch (source.type) {
            case BOOLEAN -> new BooleanColumn(Bitmaps.allocate(length), null);
            case BIGINT, TIMESTAMP -> new LongColumn(new long[length], null);
            case REAL -> new FloatColumn(new float[length]);
            case DOUBLE -> new DoubleColumn(new double[length]);
            case DECIMAL -> new DecimalColumn(new long[length], new long[length], null);
            default -> new IntColumn(new int[length], null);
        };
    }

    /** Returns false if the source's current batch has another dictionary than the buffered rows, of which there are some. */
    boolean acceptsRows(Selection rows) {
        if (codes != null) {
            DictionaryCodes sourceCodes = source.findCodes();
            return sourceCodes != null && sourceCodes.entries() == codes.entries();
        }
        return dictionary == null || dictionary == ((BytesColumn) source.evaluate(rows)).dictionary();
    }

    /** Stores rows of the source's current batch, from row {@code offset} on. */
    void appendRows(Selection rows, int offset) {
        int rowCount = source.graph.getRowCount();
        DictionaryCodes sourceCodes = offset == 0 || codes != null ? source.findCodes() : null;
        if (sourceCodes != null) {
            codeArray = IntArrays.ensureCapacity(codeArray, capacity + ArrayLease.PADDING);
            CompressKernels.compressValues(sourceCodes.codes(), rows, rowCount, codeArray, offset);
            codes = new DictionaryCodes(codeArray, sourceCodes.entries(), sourceCodes.entryCount());
            return;
        }
        switch (source.evaluate(rows)) {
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

    @Nullable
    DictionaryCodes findCodes() {
        return codes;
    }

    /** Requires that {@link #findCodes} returns null. */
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
        codes = null;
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
