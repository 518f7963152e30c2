package org.skyshard.common.vector;

import java.util.Arrays;

final class IntColumnBuilder extends BitmapColumnBuilder {
    private static final int[] EMPTY = {};

    private int[] values = EMPTY;

    @Override
    public void appendRange(ColumnVector source, int firstRow, int count) {
        IntColumn column = (IntColumn) source;
        reserve(count);
        System.arraycopy(column.values(), firstRow, values, rowCount, count);
        finishRange(column.nulls(), firstRow, count);
    }

    @Override
    public void appendRows(ColumnVector source, int[] rows, int offset, int count) {
        IntColumn column = (IntColumn) source;
        reserve(count);
        boolean hasMissingRow = GatherKernels.gather(column.values(), rows, offset, values, rowCount, count);
        finishRows(column.nulls(), hasMissingRow, rows, offset, count);
    }

    @Override
    public void appendRow(ColumnVector source, int row) {
        IntColumn column = (IntColumn) source;
        if (column.isNull(row)) {
            appendNull();
        } else {
            appendLong(column.values()[row]);
        }
    }

    @Override
    public void appendLong(long value) {
        reserve(1);
        values[rowCount++] = (int) value;
    }

    @Override
    public ColumnVector getVector() {
        return new IntColumn(values, nulls);
    }

    @Override
    public long getRetainedBytes() {
        return (long) capacity * Integer.BYTES;
    }

    @Override
    void resize() {
        super.resize();
        values = Arrays.copyOf(values, capacity);
    }

    @Override
    void releaseArrays() {
        super.releaseArrays();
        values = EMPTY;
    }
}
