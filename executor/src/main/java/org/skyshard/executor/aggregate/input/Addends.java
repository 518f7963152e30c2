package org.skyshard.executor.aggregate.input;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.operator.ArrayLease;

/**
 * A numeric column as floats or as doubles, indexed by position and zero where it is excluded.
 *
 * @param floats the values, or null if they are in {@code doubles}
 * @param bound the greatest magnitude; infinite if a value is so large or small that splitting it or its products
 *     could overflow or underflow
 * @param minimumExponent no value but zero has a magnitude below 2^minimumExponent
 * @param unitExponent every value is a multiple of 2^unitExponent
 * @param precision an upper bound of the number of significant bits of a value
 */
public record Addends(
        float @Nullable [] floats,
        double[] doubles,
        double bound,
        int minimumExponent,
        int unitExponent,
        int precision) {
    private static final double LARGEST_REGULAR_VALUE = 0x1p400;
    private static final double SMALLEST_REGULAR_VALUE = 0x1p-400;
    private static final double[] NO_DOUBLES = {};

    /**
     * Reads a column, and clears its NULL positions in {@code valid}. A value is the exact sum of the returned
     * components: there is one, except for integers that need more than 53 bits.
     */
    public static List<Addends> gatherComponents(ColumnVector column, InputRows rows, long[] valid, ArrayLease lease) {
        int count = rows.getCount();
        if (column instanceof FloatColumn(float[] values)) {
            float[] floats = lease.takeFloats(count);
            ValueKernels.Magnitudes magnitudes =
                    ValueKernels.maskValues(rows.gatherValues(values, floats), count, valid, floats);
            return List.of(createFromMagnitudes(floats, NO_DOUBLES, magnitudes, Float.PRECISION));
        }
        if (column instanceof IntColumn(int[] values, long[] _)) {
            rows.excludeNulls(column, valid);
            float[] floats = lease.takeFloats(count);
            ValueKernels.convertToFloats(rows.gatherValues(values, lease.takeInts(count)), count, floats);
            double bound = ValueKernels.maskValues(floats, count, valid, floats).maximum();
            if (bound < 1 << Float.PRECISION) {
                return List.of(new Addends(floats, NO_DOUBLES, bound, 0, 0, Float.PRECISION));
            }
        }
        double[] doubles = lease.takeDoubles(count);
        if (column instanceof DoubleColumn(double[] values)) {
            ValueKernels.Magnitudes magnitudes =
                    ValueKernels.maskValues(rows.gatherValues(values, doubles), count, valid, doubles);
            return List.of(createFromMagnitudes(null, doubles, magnitudes, Double.PRECISION));
        }
        long[] integers = lease.takeLongs(count);
        if (column instanceof DecimalColumn decimal) {
            rows.gatherLongs(new LongColumn(decimal.high(), decimal.nulls()), integers, valid);
            Addends first = extractField(integers, count, valid, 96, true);
            Addends second = extractField(integers, count, valid, 64, false);
            rows.gatherLongs(new LongColumn(decimal.low(), null), integers, valid);
            return List.of(
                    first,
                    second,
                    extractField(integers, count, valid, 32, false),
                    extractField(integers, count, valid, 0, false));
        }
        rows.gatherLongs(column, integers, valid);
        int bitCount = ValueKernels.convertIntegers(integers, count, valid, doubles);
        return bitCount <= ValueKernels.CONVERTED_BIT_COUNT
                ? List.of(new Addends(null, doubles, (double) (1L << bitCount) - 1, 0, 0, bitCount + 1))
                : List.of(
                        extractField(integers, count, valid, 32, true), extractField(integers, count, valid, 0, false));
    }

    /** Takes over {@code values}, which are indexed by position and have at most {@code precision} significant bits. */
    public static Addends createFromDoubles(double[] values, int count, long[] valid, int precision) {
        return createFromMagnitudes(null, values, ValueKernels.maskValues(values, count, valid, values), precision);
    }

    /** Writes zero at the positions that are not in {@code valid}. */
    public void excludeValues(int count, long[] valid) {
        if (floats == null) {
            ValueKernels.maskValues(doubles, count, valid, doubles);
        } else {
            ValueKernels.maskValues(floats, count, valid, floats);
        }
    }

    public double getValue(int position) {
        return floats == null ? doubles[position] : floats[position];
    }

    /** Writes {@code count} values from position {@code start} on to the start of the output. */
    public void copyValues(int start, int count, double[] output) {
        if (floats == null) {
            System.arraycopy(doubles, start, output, 0, count + ValueKernels.LANES);
        } else {
            ValueKernels.widenFloats(floats, start, count, output);
        }
    }

    private static Addends createFromMagnitudes(
            float @Nullable [] floats, double[] doubles, ValueKernels.Magnitudes magnitudes, int precision) {
        boolean regular = magnitudes.maximum() < LARGEST_REGULAR_VALUE && magnitudes.minimum() > SMALLEST_REGULAR_VALUE;
        int minimumExponent = Math.getExponent(magnitudes.minimum());
        return new Addends(
                floats,
                doubles,
                regular ? magnitudes.maximum() : Double.POSITIVE_INFINITY,
                minimumExponent,
                minimumExponent + 1 - precision,
                precision);
    }

    /** Returns the 32 bits from {@code exponent} on, of the 64-bit word that contains them. */
    private static Addends extractField(long[] words, int count, long[] valid, int exponent, boolean signed) {
        double weight = Math.scalb(1.0, exponent);
        long mask = signed ? -1L : 0xFFFFFFFFL;
        double[] field = new double[count + ArrayLease.PADDING];
        for (int i = 0; i < count; i++) {
            field[i] = (double) (words[i] >> (exponent & 32) & mask) * weight;
        }
        ValueKernels.maskValues(field, count, valid, field);
        return new Addends(null, field, 0x1p32 * weight, exponent, exponent, Integer.SIZE);
    }
}
