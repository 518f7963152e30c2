package org.skyshard.common.vector;

import java.util.Arrays;

final class LongColumnBuilder extends BitmapColumnBuilder {
    private static final long[] EMPTY = {};

    private long[] values = EMPTY;

    @Override
    public void appendRange(ColumnVector source, int firstRow, int count) {
        LongColumn column = (LongColumn) source;
        reserve(count);
        System.arraycopy(column.values(), firstRow, values, rowCount, count);
        finishRange(column.nulls(), firstRow, count);
    }

    @Override
    public void appendRows(ColumnVector source, int[] rows, int offset, int count) {
        LongColumn column = (LongColumn) source;
        reserve(count);
        boolean hasMissingRow = GatherKernels.gather(column.values(), rows, offset, values, rowCount, count);
        finishRows(column.nulls(), hasMissingRow, rows, offset, count);
    }

    @Override
    public void appendRow(ColumnVector source, int row) {
        LongColumn column = (LongColumn) source;
        if (column.isNull(row)) {
            appendNull();
        } else {
            appendLong(column.values()[row]);
        }
    }

    @Override
    public void appendLong(long value) {
        reserve(1);
        values[rowCount++] = value;
    }

    @Override
    public ColumnVector getVector() {
        return new LongColumn(values, nulls);
    }

    @Override
    public long getRetainedBytes() {
        return (long) capacity * Long.BYTES;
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
