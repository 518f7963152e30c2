package org.skyshard.executor.kernel;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.operator.RunKernels;

/** Repeats row {@code sourceRows[i]} of a vector at the rows {@code [runOffsets[i], runOffsets[i + 1])}, for each i below {@code runCount}. */
@SuppressWarnings("ArrayRecordComponent")
public record RunExpander(int[] sourceRows, int[] runOffsets, int runCount) {
    public ColumnVector expandValues(ColumnVector source, VectorBuffer output) {
        int rowCount = runOffsets[runCount];
        int capacity = rowCount + RunKernels.SPARE_ROW_COUNT;
        return switch (source) {
            case DoubleColumn(double[] values) ->
                new DoubleColumn(
                        RunKernels.expandValues(values, sourceRows, runOffsets, runCount, output.getDoubles(capacity)));
            case FloatColumn(float[] values) ->
                new FloatColumn(
                        RunKernels.expandValues(values, sourceRows, runOffsets, runCount, output.getFloats(capacity)));
            case IntColumn(int[] values, long[] nulls) ->
                new IntColumn(expandInts(values, output.getInts(capacity)), expandNulls(nulls));
            case LongColumn(long[] values, long[] nulls) ->
                new LongColumn(expandLongs(values, output.getLongs(capacity)), expandNulls(nulls));
            case DecimalColumn(long[] high, long[] low, long[] nulls) ->
                new DecimalColumn(
                        expandLongs(high, new long[capacity]),
                        expandLongs(low, output.getLongs(capacity)),
                        expandNulls(nulls));
            case BytesColumn column ->
                new BytesColumn(expandInts(column.codes(), output.getInts(capacity)), column.dictionary());
            case BooleanColumn(long[] values, long[] nulls) ->
                new BooleanColumn(expandBits(values, output.getBitmap(rowCount)), expandNulls(nulls));
        };
    }

    private int[] expandInts(int[] values, int[] target) {
        return RunKernels.expandValues(values, sourceRows, runOffsets, runCount, target);
    }

    private long[] expandLongs(long[] values, long[] target) {
        return RunKernels.expandValues(values, sourceRows, runOffsets, runCount, target);
    }

    private long @Nullable [] expandNulls(long @Nullable [] nulls) {
        return nulls == null ? null : expandBits(nulls, Bitmaps.allocate(runOffsets[runCount]));
    }

    public long[] expandBits(long[] bits, long[] target) {
        return RunKernels.expandBits(bits, sourceRows, runOffsets, runCount, target);
    }
}
