package org.skyshard.executor.aggregate;

import java.util.List;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.LongColumn;

/**
 * A numeric column as doubles, indexed by position and zero where it is excluded.
 *
 * @param bound the greatest magnitude; infinite if a value is so large or small that splitting it or its products
 *     could overflow or underflow
 * @param minimumExponent no value but zero has a magnitude below 2^minimumExponent
 * @param unitExponent every value is a multiple of 2^unitExponent
 * @param precision an upper bound of the number of significant bits of a value
 */
record Addends(double[] values, double bound, int minimumExponent, int unitExponent, int precision) {
    private static final double LARGEST_REGULAR_VALUE = 0x1p400;
    private static final double SMALLEST_REGULAR_VALUE = 0x1p-400;

    /**
     * Reads a column, using {@code buffer}, and clears its NULL positions in {@code valid}. A value is the exact sum
     * of the returned components: there is one, except for integers that need more than 53 bits.
     */
    static List<Addends> gatherComponents(ColumnVector column, InputRows rows, long[] valid, double[] buffer) {
        int count = rows.getCount();
        if (column instanceof FloatColumn || column instanceof DoubleColumn) {
            ValueKernels.Magnitudes magnitudes = rows.gatherDoubles(column, buffer, valid);
            int precision = column instanceof FloatColumn ? Float.PRECISION : Double.PRECISION;
            boolean regular =
                    magnitudes.maximum() < LARGEST_REGULAR_VALUE && magnitudes.minimum() > SMALLEST_REGULAR_VALUE;
            return List.of(new Addends(
                    buffer,
                    regular ? magnitudes.maximum() : Double.POSITIVE_INFINITY,
                    Math.getExponent(magnitudes.minimum()),
                    Math.getExponent(magnitudes.minimum()) + 1 - precision,
                    precision));
        }
        long[] integers = Workspace.getInstance(count).keys;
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
        int bitCount = ValueKernels.convertIntegers(integers, count, valid, buffer);
        return bitCount <= ValueKernels.CONVERTED_BIT_COUNT
                ? List.of(new Addends(buffer, (double) (1L << bitCount) - 1, 0, 0, bitCount + 1))
                : List.of(
                        extractField(integers, count, valid, 32, true), extractField(integers, count, valid, 0, false));
    }

    /** Returns the 32 bits from {@code exponent} on, of the 64-bit word that contains them. */
    private static Addends extractField(long[] words, int count, long[] valid, int exponent, boolean signed) {
        double weight = Math.scalb(1.0, exponent);
        long mask = signed ? -1L : 0xFFFFFFFFL;
        double[] field = new double[count + Workspace.PADDING];
        for (int i = 0; i < count; i++) {
            field[i] = (double) (words[i] >> (exponent & 32) & mask) * weight;
        }
        ValueKernels.maskDoubles(field, 0, count, valid, field);
        return new Addends(field, 0x1p32 * weight, exponent, exponent, Integer.SIZE);
    }
}
