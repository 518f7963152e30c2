package org.skyshard.common.vector;

import java.util.Arrays;

final class FloatColumnBuilder extends ColumnBuilder {
    private static final float[] EMPTY = {};

    private float[] values = EMPTY;

    @Override
    public void appendRange(ColumnVector source, int firstRow, int count) {
        FloatColumn column = (FloatColumn) source;
        reserve(count);
        System.arraycopy(column.values(), firstRow, values, rowCount, count);
        rowCount += count;
    }

    @Override
    public void appendRows(ColumnVector source, int[] rows, int offset, int count) {
        FloatColumn column = (FloatColumn) source;
        reserve(count);
        GatherKernels.gather(column.values(), rows, offset, values, rowCount, count);
        rowCount += count;
    }

    @Override
    public void appendRow(ColumnVector source, int row) {
        appendDouble(((FloatColumn) source).values()[row]);
    }

    @Override
    public void appendNull() {
        appendDouble(Double.NaN);
    }

    @Override
    public void appendDouble(double value) {
        reserve(1);
        values[rowCount++] = (float) value;
    }

    @Override
    public ColumnVector getVector() {
        return new FloatColumn(values);
    }

    @Override
    public long getRetainedBytes() {
        return (long) capacity * Float.BYTES;
    }

    @Override
    void resize() {
        values = Arrays.copyOf(values, capacity);
    }

    @Override
    void releaseArrays() {
        values = EMPTY;
    }
}
