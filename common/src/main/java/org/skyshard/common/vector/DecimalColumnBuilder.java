package org.skyshard.common.vector;

import java.util.Arrays;

final class DecimalColumnBuilder extends BitmapColumnBuilder {
    private static final long[] EMPTY = {};

    private long[] highWords = EMPTY;
    private long[] lowWords = EMPTY;

    @Override
    public void appendRange(ColumnVector source, int firstRow, int count) {
        DecimalColumn column = (DecimalColumn) source;
        reserve(count);
        System.arraycopy(column.high(), firstRow, highWords, rowCount, count);
        System.arraycopy(column.low(), firstRow, lowWords, rowCount, count);
        finishRange(column.nulls(), firstRow, count);
    }

    @Override
    public void appendRows(ColumnVector source, int[] rows, int offset, int count) {
        DecimalColumn column = (DecimalColumn) source;
        reserve(count);
        GatherKernels.gather(column.high(), rows, offset, highWords, rowCount, count);
        boolean hasMissingRow = GatherKernels.gather(column.low(), rows, offset, lowWords, rowCount, count);
        finishRows(column.nulls(), hasMissingRow, rows, offset, count);
    }

    @Override
    public void appendRow(ColumnVector source, int row) {
        appendRange(source, row, 1);
    }

    @Override
    public void appendLong(long value) {
        appendDecimal(value >> 63, value);
    }

    @Override
    public void appendDecimal(long high, long low) {
        reserve(1);
        highWords[rowCount] = high;
        lowWords[rowCount++] = low;
    }

    @Override
    public ColumnVector getVector() {
        return new DecimalColumn(highWords, lowWords, nulls);
    }

    @Override
    public long getRetainedBytes() {
        return 2L * Long.BYTES * capacity;
    }

    @Override
    void resize() {
        super.resize();
        highWords = Arrays.copyOf(highWords, capacity);
        lowWords = Arrays.copyOf(lowWords, capacity);
    }

    @Override
    void releaseArrays() {
        super.releaseArrays();
        highWords = EMPTY;
        lowWords = EMPTY;
    }
}
