package org.skyshard.executor.kernel;

import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.common.vector.Prefetch;
import org.skyshard.common.vector.Vectors;

/** Looks values up in a table, in loops without a branch. */
public final class LookupKernels {
    private LookupKernels() {}

    /** Row -1 gives NULL. */
    public static ColumnVector lookUpRows(ColumnVector table, int[] rows, int rowCount, VectorBuffer output) {
        if (!Vectors.hasMissingRow(rows, 0, rowCount)) {
            return lookUpCodes(table, rows, rowCount, output);
        }
        Prefetch.loadVector(table, rowCount);
        return output.gatherRows(table, rows, rowCount);
    }

    /** No row is negative. */
    public static ColumnVector lookUpCodes(ColumnVector table, int[] rows, int rowCount, VectorBuffer output) {
        Prefetch.loadVector(table, rowCount);
        return switch (table) {
            case IntColumn(int[] values, long[] nulls)
            when nulls == null -> new IntColumn(lookUpValues(values, rows, rowCount, output.getInts(rowCount)), null);
            case LongColumn(long[] values, long[] nulls)
            when nulls == null -> new LongColumn(lookUpValues(values, rows, rowCount, output.getLongs(rowCount)), null);
            case BytesColumn(int[] values, BytesDictionary dictionary) ->
                new BytesColumn(lookUpValues(values, rows, rowCount, output.getInts(rowCount)), dictionary);
            case FloatColumn(float[] values) ->
                new FloatColumn(lookUpValues(values, rows, rowCount, output.getFloats(rowCount)));
            case DoubleColumn(double[] values) ->
                new DoubleColumn(lookUpValues(values, rows, rowCount, output.getDoubles(rowCount)));
            case BooleanColumn(long[] values, long[] nulls)
            when nulls == null -> {
                long[] bitmap = output.getBitmap(rowCount);
                BitmapKernels.lookUpTable(values, 0, rows, rowCount, bitmap);
                yield new BooleanColumn(bitmap, null);
            }
            default -> output.gatherRows(table, rows, rowCount);
        };
    }

    private static int[] lookUpValues(int[] table, int[] rows, int rowCount, int[] results) {
        for (int index = 0; index < rowCount; index++) {
            results[index] = table[rows[index]];
        }
        return results;
    }

    private static long[] lookUpValues(long[] table, int[] rows, int rowCount, long[] results) {
        for (int index = 0; index < rowCount; index++) {
            results[index] = table[rows[index]];
        }
        return results;
    }

    private static float[] lookUpValues(float[] table, int[] rows, int rowCount, float[] results) {
        for (int index = 0; index < rowCount; index++) {
            results[index] = table[rows[index]];
        }
        return results;
    }

    private static double[] lookUpValues(double[] table, int[] rows, int rowCount, double[] results) {
        for (int index = 0; index < rowCount; index++) {
            results[index] = table[rows[index]];
        }
        return results;
    }
}
