package org.skyshard.common.vector;

import java.util.Arrays;

/** Builds a {@link FloatColumn} or a {@link DoubleColumn}. */
final class FloatingColumnBuilder extends ColumnBuilder {
    private static final float[] NO_FLOATS = {};
    private static final double[] NO_DOUBLES = {};

    /** Only the array of this width is used. */
    private final int valueBytes;

    private float[] floats = NO_FLOATS;
    private double[] doubles = NO_DOUBLES;

    FloatingColumnBuilder(int valueBytes) {
        this.valueBytes = valueBytes;
    }

    @Override
    public void appendRange(ColumnVector source, int firstRow, int count) {
        reserve(count);
        if (source instanceof FloatColumn column) {
            System.arraycopy(column.values(), firstRow, floats, rowCount, count);
        } else {
            System.arraycopy(((DoubleColumn) source).values(), firstRow, doubles, rowCount, count);
        }
        rowCount += count;
    }

    @Override
    public void appendRows(ColumnVector source, int[] rows, int offset, int count) {
        reserve(count);
        if (source instanceof FloatColumn column) {
            GatherKernels.gather(column.values(), rows, offset, floats, rowCount, count);
        } else {
            GatherKernels.gather(((DoubleColumn) source).values(), rows, offset, doubles, rowCount, count);
        }
        rowCount += count;
    }

    @Override
    public void appendRow(ColumnVector source, int row) {
        appendDouble(
                source instanceof FloatColumn column ? column.values()[row] : ((DoubleColumn) source).values()[row]);
    }

    @Override
    public void appendNull() {
        appendDouble(Double.NaN);
    }

    @Override
    public void appendDouble(double value) {
        reserve(1);
        if (valueBytes == Float.BYTES) {
            floats[rowCount++] = (float) value;
        } else {
            doubles[rowCount++] = value;
        }
    }

    void appendLittleEndian(byte[] data, int offset, int count) {
        reserve(count);
        if (valueBytes == Float.BYTES) {
            for (int index = 0; index < count; index++) {
                floats[rowCount + index] =
                        Float.intBitsToFloat((int) ArrayView.INTS.get(data, offset + index * Float.BYTES));
            }
        } else {
            for (int index = 0; index < count; index++) {
                doubles[rowCount + index] =
                        Double.longBitsToDouble((long) ArrayView.LONGS.get(data, offset + index * Double.BYTES));
            }
        }
        rowCount += count;
    }

    @Override
    public ColumnVector getVector() {
        return valueBytes == Float.BYTES ? new FloatColumn(floats) : new DoubleColumn(doubles);
    }

    @Override
    public long getRetainedBytes() {
        return (long) capacity * valueBytes;
    }

    @Override
    void resize() {
        if (valueBytes == Float.BYTES) {
            floats = Arrays.copyOf(floats, capacity);
        } else {
            doubles = Arrays.copyOf(doubles, capacity);
        }
    }

    @Override
    void releaseArrays() {
        floats = NO_FLOATS;
        doubles = NO_DOUBLES;
    }
}
