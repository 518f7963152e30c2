package org.skyshard.executor.aggregate.input;

import java.lang.reflect.Array;
import java.util.Arrays;
import java.util.List;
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
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.CompressKernels;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowIndexKernels;
import org.skyshard.executor.operator.Selection;

/**
 * The rows of a batch that an aggregate reads. A row's index in this list is its <em>position</em>; accumulators work
 * on arrays and bitmaps that are indexed by position.
 */
public final class InputRows {
    /** From this fraction of selected rows on, processing the others too costs less than gathering. */
    private static final double MINIMUM_DENSE_FRACTION = 0.6;

    private static final int MINIMUM_ROWS_PER_WORD = 16;
    private static final int UNKNOWN_ROW_COUNT = -1;

    private final int count;
    private final int batchRowCount;
    private final boolean dense;
    private int @Nullable [] rows;

    /** If not empty, the rows are those of one of these disjoint selections after another. */
    private final List<Selection> parts;

    private InputRows(List<Selection> parts, int @Nullable [] rows, int count, int batchRowCount) {
        this.parts = parts;
        this.rows = rows;
        this.count = count;
        this.batchRowCount = batchRowCount;
        dense = count == batchRowCount && parts.size() == 1;
    }

    /** Returns the selected rows, in ascending order. */
    public static InputRows createFromSelection(Selection selection, int batchRowCount) {
        return new InputRows(List.of(selection), null, selection.getCount(), batchRowCount);
    }

    /** Returns the selected rows or, if most are selected, all rows with the others invalid. */
    public static InputRows createForRuns(RowBatch batch) {
        Selection selection = batch.getSelection();
        return selection.getCount() >= MINIMUM_DENSE_FRACTION * batch.getRowCount()
                ? new InputRows(List.of(selection), null, batch.getRowCount(), batch.getRowCount())
                : createFromSelection(selection, batch.getRowCount());
    }

    /** As {@link #createForRuns}, for kernels that skip the empty words of a bitmap and read each value about once. */
    public static InputRows createForLongRuns(RowBatch batch) {
        Selection selection = batch.getSelection();
        long[] words = selection.getBitmap();
        long usedWordCount = 0;
        for (int word = 0, wordCount = Bitmaps.getWordCount(batch.getRowCount()); word < wordCount; word++) {
            usedWordCount += (words[word] | -words[word]) >>> 63;
        }
        return selection.getCount() >= MINIMUM_ROWS_PER_WORD * usedWordCount
                ? new InputRows(List.of(selection), null, batch.getRowCount(), batch.getRowCount())
                : createFromSelection(selection, batch.getRowCount());
    }

    /** Returns the first {@code count} elements of {@code rows}, which are in any order. */
    public static InputRows createFromList(int[] rows, int count) {
        return new InputRows(List.of(), rows, count, UNKNOWN_ROW_COUNT);
    }

    /**
     * Returns the rows of one of the disjoint selections after another.
     *
     * @param rows their list, or null to compute it on demand. Without a list, each column takes one pass for each part.
     */
    public static InputRows createFromParts(List<Selection> parts, int @Nullable [] rows, int batchRowCount) {
        int count = 0;
        for (Selection part : parts) {
            count += part.getCount();
        }
        return new InputRows(parts, rows, count, batchRowCount);
    }

    /** Writes the rows of one selection after another to the output, which needs padding, and returns it. */
    public static int[] listRows(List<Selection> parts, int batchRowCount, int[] output) {
        int end = 0;
        for (Selection part : parts) {
            end = RowIndexKernels.convertBitmap(part.getBitmap(), batchRowCount, output, end);
        }
        return output;
    }

    /** As {@link #createFromList}, but faster to read if {@code rows} is the list of the batch's selection. */
    public static InputRows createFromBatchRows(RowBatch batch, int[] rows, int count) {
        Selection selection = batch.getSelection();
        return selection.isListedBy(rows) && count == selection.getCount()
                ? createFromSelection(selection, batch.getRowCount())
                : createFromList(rows, count);
    }

    /** Returns true if each position is its row. */
    public boolean isDense() {
        return dense;
    }

    public int getRow(int position) {
        return dense ? position : getRows()[position];
    }

    public int getCount() {
        return count;
    }

    public int[] getRows() {
        if (rows == null) {
            if (dense) {
                rows = Indexes.getIdentity(count);
            } else {
                rows = parts.size() == 1
                        ? parts.getFirst().getRows()
                        : listRows(parts, batchRowCount, new int[count + ArrayLease.PADDING]);
            }
        }
        return rows;
    }

    /** Converts a bitmap of rows to a new bitmap of positions, of which only selected ones are set. */
    public long[] gatherBits(long[] rowBits) {
        long[] bits = new long[Bitmaps.getWordCount(count) + 1];
        if (parts.isEmpty()) {
            Bitmaps.orRows(rowBits, false, getRows(), 0, bits, 0, count);
            return bits;
        }
        if (dense) {
            long[] selected = parts.getFirst().getBitmap();
            for (int word = 0; word < bits.length - 1; word++) {
                bits[word] = rowBits[word] & selected[word];
            }
            return bits;
        }
        int position = 0;
        long pending = 0;
        for (Selection part : parts) {
            long[] selected = part.getBitmap();
            for (int word = 0, wordCount = Bitmaps.getWordCount(batchRowCount); word < wordCount; word++) {
                long packed = Long.compress(rowBits[word], selected[word]);
                int end = position + Long.bitCount(selected[word]);
                pending |= packed << position;
                bits[position >>> 6] = pending;
                pending = pending & (end >>> 6) - (position >>> 6) - 1 | packed >>> 1 >>> ~position;
                position = end;
            }
        }
        bits[position >>> 6] = pending;
        return bits;
    }

    /** Returns a bitmap of the positions whose rows are selected, with a clear word to spare. */
    public long[] createValidBitmap(ArrayLease lease) {
        if (!dense || parts.getFirst().getCount() == count) {
            return createFullBitmap(count, lease);
        }
        int wordCount = Bitmaps.getWordCount(count);
        long[] bits = lease.takeLongs(wordCount);
        System.arraycopy(parts.getFirst().getBitmap(), 0, bits, 0, wordCount);
        bits[wordCount] = 0;
        return bits;
    }

    /** Returns a bitmap of {@code count} set bits, with a clear word to spare. */
    public static long[] createFullBitmap(int count, ArrayLease lease) {
        long[] bits = lease.takeLongs(Bitmaps.getWordCount(count));
        Arrays.fill(bits, 0, count >>> 6, -1L);
        bits[count >>> 6] = (1L << count) - 1;
        bits[(count >>> 6) + 1] = 0;
        return bits;
    }

    /** Clears the positions in {@code valid} at which the column is NULL. */
    public void excludeNulls(ColumnVector column, long[] valid) {
        switch (column) {
            case FloatColumn _, DoubleColumn _ -> {
                try (ArrayLease lease = new ArrayLease()) {
                    RealValues.gatherColumn(column, this, lease).excludeNulls(count, valid);
                }
            }
            case BooleanColumn(long[] _, long[] nulls) -> excludeRows(nulls, valid);
            case IntColumn(int[] _, long[] nulls) -> excludeRows(nulls, valid);
            case LongColumn(long[] _, long[] nulls) -> excludeRows(nulls, valid);
            case DecimalColumn(long[] _, long[] _, long[] nulls) -> excludeRows(nulls, valid);
            case BytesColumn(int[] codes, BytesDictionary _) -> {
                if (parts.isEmpty()) {
                    int[] indexes = getRows();
                    for (int i = 0; i < count; i++) {
                        valid[i >>> 6] &= ~((long) (codes[indexes[i]] >>> 31) << i);
                    }
                } else {
                    excludeRows(CodeKernels.findCode(codes, batchRowCount, BytesColumn.NULL_CODE), valid);
                }
            }
        }
    }

    /** Returns the values of a REAL or DOUBLE column by position, with padding. The caller must not modify them. */
    public double[] gatherDoubles(ColumnVector column, ArrayLease lease) {
        double[] doubles = lease.takeDoubles(count);
        if (column instanceof FloatColumn(float[] values)) {
            ValueKernels.widenFloats(gatherValues(values, lease.takeFloats(count)), 0, count, doubles);
            return doubles;
        }
        return gatherValues(((DoubleColumn) column).values(), doubles);
    }

    /**
     * Returns the values by position, with {@link ArrayLease#PADDING}: in the same array if possible, else in the buffer. Both
     * are int[], float[], long[] or double[].
     */
    public <T> T gatherValues(T values, T buffer) {
        if (dense && Array.getLength(values) >= count + ArrayLease.PADDING) {
            return values;
        }
        copyValues(values, buffer);
        return buffer;
    }

    /** Reads a BOOLEAN, integer or TIMESTAMP column, and clears its NULL positions in {@code valid}. */
    public void gatherLongs(ColumnVector column, long[] output, long[] valid) {
        if (column instanceof IntColumn(int[] values, long[] _)) {
            gatherIntegers(values, output);
        } else if (column instanceof LongColumn(long[] values, long[] _)) {
            copyValues(values, output);
        } else {
            long[] bits = gatherBits(((BooleanColumn) column).values());
            for (int i = 0; i < count; i++) {
                output[i] = bits[i >>> 6] >>> i & 1;
            }
        }
        excludeNulls(column, valid);
    }

    private void gatherIntegers(int[] values, long[] output) {
        try (ArrayLease lease = new ArrayLease()) {
            int[] source = gatherValues(values, lease.takeInts(count));
            for (int i = 0; i < count; i++) {
                output[i] = source[i];
            }
        }
    }

    private <T> void copyValues(T values, T output) {
        if (dense) {
            System.arraycopy(values, 0, output, 0, count);
        } else if (parts.size() == 1 || rows == null) {
            for (int part = 0, end = 0; part < parts.size(); part++) {
                end = CompressKernels.compressValues(values, parts.get(part), batchRowCount, output, end);
            }
        } else {
            CompressKernels.gatherValues(values, rows, count, output, 0);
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
