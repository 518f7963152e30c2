package org.skyshard.executor.aggregate.input;

import static org.skyshard.executor.aggregate.input.ValueKernels.DOUBLES;
import static org.skyshard.executor.aggregate.input.ValueKernels.FLOATS;
import static org.skyshard.executor.aggregate.input.ValueKernels.LANES;
import static org.skyshard.executor.aggregate.input.ValueKernels.NARROW_LANES;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.executor.operator.ArrayLease;

/** The values of a REAL or DOUBLE column by position, with padding. Exactly one array is not empty. NULL is NaN. */
public record RealValues(float[] floats, double[] doubles) {
    private static final float[] NO_FLOATS = {};
    private static final double[] NO_DOUBLES = {};

    public static boolean isSupported(ColumnVector column) {
        return column instanceof FloatColumn || column instanceof DoubleColumn;
    }

    /** The result may have the column's own array, so the caller must not modify it. */
    public static RealValues gatherColumn(ColumnVector column, InputRows rows, ArrayLease lease) {
        return column instanceof FloatColumn(float[] values)
                ? new RealValues(rows.gatherValues(values, lease.takeFloats(rows.getCount())), NO_DOUBLES)
                : new RealValues(
                        NO_FLOATS,
                        rows.gatherValues(((DoubleColumn) column).values(), lease.takeDoubles(rows.getCount())));
    }

    public boolean hasFloats() {
        return floats.length > 0;
    }

    public double getValue(int position) {
        return hasFloats() ? floats[position] : doubles[position];
    }

    /** Clears the bit of each NaN among the first {@code count} positions of {@code valid}. */
    public void excludeNulls(int count, long[] valid) {
        for (int word = 0; word < Bitmaps.getWordCount(count); word++) {
            if (valid[word] != 0) {
                valid[word] &= findNumbers(word);
            }
        }
    }

    /** Returns a word of the bitmap of the positions that are not NaN. */
    public long findNumbers(int word) {
        return hasFloats() ? findNumbers(floats, word << 6) : findNumbers(doubles, word << 6);
    }

    private static long findNumbers(float[] values, int start) {
        long numbers = 0;
        for (int i = 0; i < Long.SIZE; i += NARROW_LANES) {
            FloatVector vector = FloatVector.fromArray(FLOATS, values, start + i);
            numbers |= vector.eq(vector).toLong() << i;
        }
        return numbers;
    }

    private static long findNumbers(double[] values, int start) {
        long numbers = 0;
        for (int i = 0; i < Long.SIZE; i += LANES) {
            DoubleVector vector = DoubleVector.fromArray(DOUBLES, values, start + i);
            numbers |= vector.eq(vector).toLong() << i;
        }
        return numbers;
    }
}
