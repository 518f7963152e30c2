package org.skyshard.common.vector;

import java.util.Arrays;

/** Builds an {@link IntColumn} or a {@link LongColumn}. */
final class IntegerColumnBuilder extends BitmapColumnBuilder {
    private static final int[] NO_INTS = {};
    private static final long[] NO_LONGS = {};

    /** Only the array of this width is used. */
    private final int valueBytes;

    private int[] ints = NO_INTS;
    private long[] longs = NO_LONGS;

    IntegerColumnBuilder(int valueBytes) {
        this.valueBytes = valueBytes;
    }

    @Override
    public void appendRange(ColumnVector source, int firstRow, int count) {
        reserve(count);
        if (source instanceof IntColumn column) {
            System.arraycopy(column.values(), firstRow, ints, rowCount, count);
            finishRange(column.nulls(), firstRow, count);
        } else {
            LongColumn column = (LongColumn) source;
            System.arraycopy(column.values(), firstRow, longs, rowCount, count);
            finishRange(column.nulls(), firstRow, count);
        }
    }

    @Override
    public void appendRows(ColumnVector source, int[] rows, int offset, int count) {
        reserve(count);
        if (source instanceof IntColumn column) {
            boolean hasMissingRow = GatherKernels.gather(column.values(), rows, offset, ints, rowCount, count);
            finishRows(column.nulls(), hasMissingRow, rows, offset, count);
        } else {
            LongColumn column = (LongColumn) source;
            boolean hasMissingRow = GatherKernels.gather(column.values(), rows, offset, longs, rowCount, count);
            finishRows(column.nulls(), hasMissingRow, rows, offset, count);
        }
    }

    @Override
    public void appendRow(ColumnVector source, int row) {
        if (source.isNull(row)) {
            appendNull();
        } else {
            appendLong(source instanceof IntColumn column ? column.values()[row] : ((LongColumn) source).values()[row]);
        }
    }

    @Override
    public void appendLong(long value) {
        reserve(1);
        if (valueBytes == Integer.BYTES) {
            ints[rowCount++] = (int) value;
        } else {
            longs[rowCount++] = value;
        }
    }

    @Override
    public ColumnVector getVector() {
        return valueBytes == Integer.BYTES ? new IntColumn(ints, nulls) : new LongColumn(longs, nulls);
    }

    @Override
    public long getRetainedBytes() {
        return (long) capacity * valueBytes;
    }

    @Override
    void resize() {
        super.resize();
        if (valueBytes == Integer.BYTES) {
            ints = Arrays.copyOf(ints, capacity);
        } else {
            longs = Arrays.copyOf(longs, capacity);
        }
    }

    @Override
    void releaseArrays() {
        super.releaseArrays();
        ints = NO_INTS;
        longs = NO_LONGS;
    }
}
