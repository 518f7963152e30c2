package org.skyshard.common.vector;

import java.util.Arrays;

final class DoubleColumnBuilder extends ColumnBuilder {
    private static final double[] EMPTY = {};

    private double[] values = EMPTY;

    @Override
    public void appendRange(ColumnVector source, int firstRow, int count) {
        DoubleColumn column = (DoubleColumn) source;
        reserve(count);
        System.arraycopy(column.values(), firstRow, values, rowCount, count);
        rowCount += count;
    }

    @Override
    public void appendRows(ColumnVector source, int[] rows, int offset, int count) {
        DoubleColumn column = (DoubleColumn) source;
        reserve(count);
        GatherKernels.gather(column.values(), rows, offset, values, rowCount, count);
        rowCount += count;
    }

    @Override
    public void appendRow(ColumnVector source, int row) {
        appendDouble(((DoubleColumn) source).values()[row]);
    }

    @Override
    public void appendNull() {
        appendDouble(Double.NaN);
    }

    @Override
    public void appendDouble(double value) {
        reserve(1);
        values[rowCount++] = value;
    }

    @Override
    public ColumnVector getVector() {
        return new DoubleColumn(values);
    }

    @Override
    public long getRetainedBytes() {
        return (long) capacity * Double.BYTES;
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
