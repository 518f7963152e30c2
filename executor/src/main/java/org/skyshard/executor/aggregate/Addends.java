package org.skyshard.executor.aggregate;

import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.LongColumn;

/**
 * A numeric column as doubles, indexed by position and zero where it is excluded. A value is the exact sum of its
 * components: there is one, except for integers that need more than 53 bits.
 */
final class Addends {
    private final double[][] components;
    private final double[] bounds;

    private Addends(double[]... components) {
        this.components = components;
        this.bounds = new double[components.length];
    }

    /** Reads a column into {@code buffer}, and clears its NULL positions in {@code valid}. */
    static Addends gatherColumn(ColumnVector column, InputRows rows, long[] valid, double[] buffer) {
        if (column instanceof FloatColumn || column instanceof DoubleColumn) {
            rows.gatherDoubles(column, buffer, valid);
            return new Addends(buffer);
        }
        int count = rows.getCount();
        long[] integers = Workspace.getInstance(count).keys;
        if (column instanceof DecimalColumn decimal) {
            rows.gatherLongs(new LongColumn(decimal.high(), decimal.nulls()), integers, valid);
            double[] first = extractField(integers, count, 32, -1L, 0x1p96);
            double[] second = extractField(integers, count, 0, 0xFFFFFFFFL, 0x1p64);
            rows.gatherLongs(new LongColumn(decimal.low(), null), integers, valid);
            return new Addends(
                    first,
                    second,
                    extractField(integers, count, 32, 0xFFFFFFFFL, 0x1p32),
                    extractField(integers, count, 0, 0xFFFFFFFFL, 1));
        }
        rows.gatherLongs(column, integers, valid);
        long magnitudeBits = 0;
        for (int i = 0; i < count; i++) {
            magnitudeBits |= integers[i] ^ integers[i] >> 63;
            buffer[i] = (double) integers[i];
        }
        return magnitudeBits >>> 53 == 0
                ? new Addends(buffer)
                : new Addends(
                        extractField(integers, count, 32, -1L, 0x1p32),
                        extractField(integers, count, 0, 0xFFFFFFFFL, 1));
    }

    /** Zeroes the positions that are not in {@code valid}. Call it before the getters. */
    void applyMask(long[] valid, int count) {
        for (int index = 0; index < components.length; index++) {
            bounds[index] = ValueKernels.zeroInvalidValues(components[index], count, valid);
        }
    }

    int getComponentCount() {
        return components.length;
    }

    double[] getComponent(int index) {
        return components[index];
    }

    /** Returns the result of {@link ValueKernels#zeroInvalidValues} for a component. */
    double getBound(int index) {
        return bounds[index];
    }

    private static double[] extractField(long[] integers, int count, int shift, long mask, double weight) {
        double[] field = new double[count + Workspace.PADDING];
        for (int i = 0; i < count; i++) {
            field[i] = (double) (integers[i] >> shift & mask) * weight;
        }
        return field;
    }
}
