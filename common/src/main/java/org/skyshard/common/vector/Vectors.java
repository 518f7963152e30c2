package org.skyshard.common.vector;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;

/** Copies of column vectors. */
public final class Vectors {
    private Vectors() {}

    /** Returns rows {@code rows[0, count)} in new arrays; row -1 gives NULL. The dictionary is shared, not copied. */
    public static ColumnVector gather(ColumnVector source, int[] rows, int count) {
        return gather(source, rows, 0, count, null);
    }

    /**
     * Returns rows {@code rows[offset, offset + count)}; row -1 gives NULL. The dictionary is shared, not copied.
     *
     * @param reusable an earlier result of this method, whose arrays are overwritten if they are long enough
     */
    public static ColumnVector gather(
            ColumnVector source, int[] rows, int offset, int count, @Nullable ColumnVector reusable) {
        return switch (source) {
            case FloatColumn column -> {
                float[] values =
                        reusable instanceof FloatColumn(float[] old) && old.length >= count ? old : new float[count];
                GatherKernels.gather(column.values(), rows, offset, values, 0, count);
                yield new FloatColumn(values);
            }
            case DoubleColumn column -> {
                double[] values =
                        reusable instanceof DoubleColumn(double[] old) && old.length >= count ? old : new double[count];
                GatherKernels.gather(column.values(), rows, offset, values, 0, count);
                yield new DoubleColumn(values);
            }
            case IntColumn column -> {
                int[] values = reusable instanceof IntColumn old && old.values().length >= count
                        ? old.values()
                        : new int[count];
                boolean hasMissingRow = GatherKernels.gather(column.values(), rows, offset, values, 0, count);
                yield new IntColumn(values, gatherNulls(column.nulls(), hasMissingRow, rows, offset, count));
            }
            case LongColumn column -> {
                long[] values = reusable instanceof LongColumn old && old.values().length >= count
                        ? old.values()
                        : new long[count];
                boolean hasMissingRow = GatherKernels.gather(column.values(), rows, offset, values, 0, count);
                yield new LongColumn(values, gatherNulls(column.nulls(), hasMissingRow, rows, offset, count));
            }
            case BytesColumn column -> {
                int[] codes = reusable instanceof BytesColumn old && old.codes().length >= count
                        ? old.codes()
                        : new int[count];
                GatherKernels.gatherCodes(column.codes(), rows, offset, codes, 0, count);
                yield new BytesColumn(codes, column.dictionary());
            }
            case BooleanColumn _, DecimalColumn _ -> {
                ColumnBuilder builder = createBuilder(source);
                builder.appendRows(source, rows, offset, count);
                yield builder.getVector();
            }
        };
    }

    /** Returns rows {@code [firstRow, firstRow + count)} in new arrays. The dictionary is shared, not copied. */
    public static ColumnVector slice(ColumnVector source, int firstRow, int count) {
        if (source instanceof BytesColumn(int[] codes, BytesDictionary dictionary)) {
            return new BytesColumn(Arrays.copyOfRange(codes, firstRow, firstRow + count), dictionary);
        }
        return copyRange(source, firstRow, count);
    }

    /** Returns rows {@code [firstRow, firstRow + count)}, sharing nothing, with only the dictionary entries in use. */
    public static ColumnVector copyRange(ColumnVector source, int firstRow, int count) {
        ColumnBuilder builder = createBuilder(source);
        builder.appendRange(source, firstRow, count);
        return builder.getVector();
    }

    /** Returns an empty builder for vectors of the same class as the example. */
    public static ColumnBuilder createBuilder(ColumnVector example) {
        return switch (example) {
            case BooleanColumn _ -> new BooleanColumnBuilder();
            case IntColumn _ -> new IntegerColumnBuilder(Integer.BYTES);
            case LongColumn _ -> new IntegerColumnBuilder(Long.BYTES);
            case FloatColumn _ -> new FloatingColumnBuilder(Float.BYTES);
            case DoubleColumn _ -> new FloatingColumnBuilder(Double.BYTES);
            case DecimalColumn _ -> new DecimalColumnBuilder();
            case BytesColumn _ -> new BytesColumnBuilder(true);
        };
    }

    /** Returns the bytes of the first {@code rowCount} rows and of the whole dictionary, without NULL bitmaps. */
    public static long getByteSize(ColumnVector vector, int rowCount) {
        return switch (vector) {
            case BooleanColumn _ -> (long) Long.BYTES * Bitmaps.getWordCount(rowCount);
            case IntColumn _, FloatColumn _ -> 4L * rowCount;
            case LongColumn _, DoubleColumn _ -> 8L * rowCount;
            case DecimalColumn _ -> 16L * rowCount;
            case BytesColumn(int[] _, BytesDictionary dictionary) ->
                4L * rowCount
                        + 4L * dictionary.size()
                        + (dictionary.size() == 0 ? 0 : dictionary.offsets()[dictionary.size()]);
        };
    }

    /** As {@link ColumnVector#getObject}, with a ByteBuffer for an array, so that {@link ColumnBuilder#appendObject} restores any value. */
    public static @Nullable Object getValue(ColumnVector vector, DataType type, int row) {
        return type.isArray() ? ((BytesColumn) vector).copyBytes(row) : vector.getObject(row);
    }

    /** Turns -0.0 into 0.0 in place, by adding zero. */
    public static void normalizeZeros(ColumnVector vector, int rowCount) {
        if (vector instanceof DoubleColumn(double[] values)) {
            for (int row = 0; row < rowCount; row++) {
                values[row] += 0.0;
            }
        } else if (vector instanceof FloatColumn(float[] values)) {
            for (int row = 0; row < rowCount; row++) {
                values[row] += 0.0f;
            }
        }
    }

    public static boolean hasMissingRow(int[] rows, int offset, int count) {
        int signs = 0;
        for (int index = 0; index < count; index++) {
            signs |= rows[offset + index];
        }
        return signs < 0;
    }

    private static long @Nullable [] gatherNulls(
            long @Nullable [] source, boolean hasMissingRow, int[] rows, int offset, int count) {
        if (source == null && !hasMissingRow) {
            return null;
        }
        long[] nulls = Bitmaps.allocate(count);
        Bitmaps.orRows(source, true, rows, offset, nulls, 0, count);
        return nulls;
    }
}
