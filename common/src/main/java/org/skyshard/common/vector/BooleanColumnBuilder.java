package org.skyshard.common.vector;

import java.util.Arrays;

final class BooleanColumnBuilder extends BitmapColumnBuilder {
    private static final long[] EMPTY = {};

    /** Clear beyond the last row. */
    private long[] values = EMPTY;

    @Override
    public void appendRange(ColumnVector source, int firstRow, int count) {
        BooleanColumn column = (BooleanColumn) source;
        reserve(count);
        Bitmaps.orRange(column.values(), firstRow, values, rowCount, count);
        finishRange(column.nulls(), firstRow, count);
    }

    @Override
    public void appendRows(ColumnVector source, int[] rows, int offset, int count) {
        BooleanColumn column = (BooleanColumn) source;
        reserve(count);
        Bitmaps.orRows(column.values(), false, rows, offset, values, rowCount, count);
        finishRows(column.nulls(), Vectors.hasMissingRow(rows, offset, count), rows, offset, count);
    }

    @Override
    public void appendRow(ColumnVector source, int row) {
        if (source.isNull(row)) {
            appendNull();
        } else {
            appendBoolean(((BooleanColumn) source).isTrue(row));
        }
    }

    @Override
    public void appendBoolean(boolean value) {
        reserve(1);
        if (value) {
            Bitmaps.set(values, rowCount);
        }
        rowCount++;
    }

    @Override
    public ColumnVector getVector() {
        return new BooleanColumn(values, nulls);
    }

    @Override
    public void clear() {
        Arrays.fill(values, 0, Bitmaps.getWordCount(rowCount), 0);
        super.clear();
    }

    @Override
    public long getRetainedBytes() {
        return 2L * Long.BYTES * values.length;
    }

    @Override
    void resize() {
        super.resize();
        values = Arrays.copyOf(values, Bitmaps.getWordCount(capacity));
    }

    @Override
    void releaseArrays() {
        super.releaseArrays();
        values = EMPTY;
    }
}
