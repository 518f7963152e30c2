package org.skyshard.executor.aggregate;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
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
import org.skyshard.executor.operator.Selection;

/**
 * The rows of a batch that an aggregate reads. A row's index in this list is its <em>position</em>; accumulators work
 * on arrays and bitmaps that are indexed by position.
 */
final class InputRows {
    private final @Nullable Selection selection;
    private final int batchRowCount;
    private final int count;
    private int @Nullable [] rows;

    /** The selected rows, in ascending order. */
    InputRows(Selection selection, int batchRowCount) {
        this.selection = selection;
        this.batchRowCount = batchRowCount;
        this.count = selection.getCount();
    }

    /** The first {@code count} elements of {@code rows}, in any order. */
    InputRows(int[] rows, int count) {
        this.selection = null;
        this.batchRowCount = 0;
        this.rows = rows;
        this.count = count;
    }

    int getCount() {
        return count;
    }

    int[] getRows() {
        if (rows == null) {
            rows = Objects.requireNonNull(selection).getRows();
        }
        return rows;
    }

    /** Converts a bitmap of rows to a new bitmap of positions. */
    long[] gatherBits(long[] rowBits) {
        long[] bits = new long[Bitmaps.getWordCount(count) + 1];
        if (selection == null) {
            Bitmaps.orRows(rowBits, false, getRows(), 0, bits, 0, count);
            return bits;
        }
        long[] selected = selection.getBitmap();
        int position = 0;
        for (int word = 0; position < count; word++) {
            long packed = Long.compress(rowBits[word], selected[word]);
            bits[position >>> 6] |= packed << position;
            bits[(position >>> 6) + 1] |= packed >>> 1 >>> ~position;
            position += Long.bitCount(selected[word]);
        }
        return bits;
    }

    /** Returns a new bitmap with every position set. */
    long[] createFullBitmap() {
        long[] bits = new long[Bitmaps.getWordCount(count) + 1];
        Arrays.fill(bits, 0, count >>> 6, -1L);
        bits[count >>> 6] = (1L << count) - 1;
        return bits;
    }

    /** Clears the positions in {@code valid} at which the column is NULL. */
    void excludeNulls(ColumnVector column, long[] valid) {
        switch (column) {
            case FloatColumn _, DoubleColumn _ ->
                gatherDoubles(column, Workspace.getInstance(count).firstValues, valid);
            case BooleanColumn(long[] _, long[] nulls) -> excludeRows(nulls, valid);
            case IntColumn(int[] _, long[] nulls) -> excludeRows(nulls, valid);
            case LongColumn(long[] _, long[] nulls) -> excludeRows(nulls, valid);
            case DecimalColumn(long[] _, long[] _, long[] nulls) -> excludeRows(nulls, valid);
            case BytesColumn(int[] codes, BytesDictionary _) -> {
                int[] indexes = getRows();
                for (int i = 0; i < count; i++) {
                    valid[i >>> 6] &= ~((long) (codes[indexes[i]] >>> 31) << i);
                }
            }
        }
    }

    /** Reads a REAL or DOUBLE column, and clears its NULL positions in {@code valid}. */
    void gatherDoubles(ColumnVector column, double[] output, long[] valid) {
        if (column instanceof FloatColumn(float[] values)) {
            gatherFloats(values, output);
        } else if (isDense()) {
            System.arraycopy(((DoubleColumn) column).values(), 0, output, 0, count);
        } else {
            double[] values = ((DoubleColumn) column).values();
            int[] indexes = getRows();
            for (int i = 0; i < count; i++) {
                output[i] = values[indexes[i]];
            }
        }
        ValueKernels.excludeNaNs(output, count, valid);
    }

    /** Reads a BOOLEAN, integer or TIMESTAMP column, and clears its NULL positions in {@code valid}. */
    void gatherLongs(ColumnVector column, long[] output, long[] valid) {
        int[] indexes = getRows();
        if (column instanceof IntColumn(int[] values, long[] _)) {
            for (int i = 0; i < count; i++) {
                output[i] = values[indexes[i]];
            }
        } else if (column instanceof LongColumn(long[] values, long[] _)) {
            for (int i = 0; i < count; i++) {
                output[i] = values[indexes[i]];
            }
        } else {
            long[] values = ((BooleanColumn) column).values();
            for (int i = 0; i < count; i++) {
                output[i] = values[indexes[i] >>> 6] >>> indexes[i] & 1;
            }
        }
        excludeNulls(column, valid);
    }

    private boolean isDense() {
        return count == batchRowCount;
    }

    private void gatherFloats(float[] values, double[] output) {
        if (isDense()) {
            for (int i = 0; i < count; i++) {
                output[i] = values[i];
            }
            return;
        }
        int[] indexes = getRows();
        for (int i = 0; i < count; i++) {
            output[i] = values[indexes[i]];
        }
    }

    private void excludeRows(long @Nullable [] rowBits, long[] valid) {
        if (rowBits != null) {
            long[] bits = gatherBits(rowBits);
            for (int word = 0; word < bits.length; word++) {
                valid[word] &= ~bits[word];
            }
        }
    }
}
