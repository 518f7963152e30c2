package org.skyshard.executor.kernel;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.skyshard.common.vector.Prefetch;

/**
 * SIMD loops that test each of {@code rowCount} values and overwrite a bitmap with the outcomes. NaN passes no test. Each
 * vector's outcomes are shifted into the word from the top; storing the word every time is faster than a nested loop.
 */
public final class BitmapKernels {
    private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;

    private BitmapKernels() {}

    static void testRange(float[] values, float minimum, float maximum, int rowCount, long[] bitmap) {
        int endRow = rowCount & -Long.SIZE;
        if (maximum == Float.POSITIVE_INFINITY) {
            testLowerBound(values, 1, minimum, endRow, bitmap);
        } else if (minimum == Float.NEGATIVE_INFINITY) {
            testLowerBound(values, -1, -maximum, endRow, bitmap);
        } else {
            testBothBounds(values, minimum, maximum, endRow, bitmap);
        }
        if (endRow < rowCount) {
            long bits = 0;
            for (int row = endRow; row < rowCount; row++) {
                bits |= (values[row] >= minimum && values[row] <= maximum ? 1L : 0L) << row;
            }
            bitmap[endRow >>> 6] = bits;
        }
    }

    /** Tests {@code value * sign >= bound}. */
    private static void testLowerBound(float[] values, float sign, float bound, int endRow, long[] bitmap) {
        FloatVector signs = FloatVector.broadcast(FLOATS, sign);
        FloatVector bounds = FloatVector.broadcast(FLOATS, bound);
        for (int row = 0; row < endRow; row += Long.SIZE) {
            long bits = 0;
            for (int lane = 0; lane < Long.SIZE; lane += FLOATS.length()) {
                bits |= FloatVector.fromArray(FLOATS, values, row + lane)
                                .mul(signs)
                                .compare(VectorOperators.GE, bounds)
                                .toLong()
                        << lane;
            }
            bitmap[row >>> 6] = bits;
        }
    }

    private static void testBothBounds(float[] values, float minimum, float maximum, int endRow, long[] bitmap) {
        FloatVector minima = FloatVector.broadcast(FLOATS, minimum);
        FloatVector maxima = FloatVector.broadcast(FLOATS, maximum);
        for (int row = 0; row < endRow; row += Long.SIZE) {
            long bits = 0;
            for (int lane = 0; lane < Long.SIZE; lane += FLOATS.length()) {
                FloatVector vector = FloatVector.fromArray(FLOATS, values, row + lane);
                bits |= vector.compare(VectorOperators.GE, minima)
                                .and(vector.compare(VectorOperators.LE, maxima))
                                .toLong()
                        << lane;
            }
            bitmap[row >>> 6] = bits;
        }
    }

    static void testRange(double[] values, double minimum, double maximum, int rowCount, long[] bitmap) {
        int endRow = rowCount & -Long.SIZE;
        if (maximum == Double.POSITIVE_INFINITY) {
            testLowerBound(values, 1, minimum, endRow, bitmap);
        } else if (minimum == Double.NEGATIVE_INFINITY) {
            testLowerBound(values, -1, -maximum, endRow, bitmap);
        } else {
            testBothBounds(values, minimum, maximum, endRow, bitmap);
        }
        if (endRow < rowCount) {
            long bits = 0;
            for (int row = endRow; row < rowCount; row++) {
                bits |= (values[row] >= minimum && values[row] <= maximum ? 1L : 0L) << row;
            }
            bitmap[endRow >>> 6] = bits;
        }
    }

    /** Tests {@code value * sign >= bound}. */
    private static void testLowerBound(double[] values, double sign, double bound, int endRow, long[] bitmap) {
        DoubleVector signs = DoubleVector.broadcast(DOUBLES, sign);
        DoubleVector bounds = DoubleVector.broadcast(DOUBLES, bound);
        for (int row = 0; row < endRow; row += Long.SIZE) {
            long bits = 0;
            for (int lane = 0; lane < Long.SIZE; lane += DOUBLES.length()) {
                bits |= DoubleVector.fromArray(DOUBLES, values, row + lane)
                                .mul(signs)
                                .compare(VectorOperators.GE, bounds)
                                .toLong()
                        << lane;
            }
            bitmap[row >>> 6] = bits;
        }
    }

    private static void testBothBounds(double[] values, double minimum, double maximum, int endRow, long[] bitmap) {
        DoubleVector minima = DoubleVector.broadcast(DOUBLES, minimum);
        DoubleVector maxima = DoubleVector.broadcast(DOUBLES, maximum);
        for (int row = 0; row < endRow; row += Long.SIZE) {
            long bits = 0;
            for (int lane = 0; lane < Long.SIZE; lane += DOUBLES.length()) {
                DoubleVector vector = DoubleVector.fromArray(DOUBLES, values, row + lane);
                bits |= vector.compare(VectorOperators.GE, minima)
                                .and(vector.compare(VectorOperators.LE, maxima))
                                .toLong()
                        << lane;
            }
            bitmap[row >>> 6] = bits;
        }
    }

    /** Tests {@code (value & mask) - minimum <= width}, without sign. */
    static void testRange(int[] values, int mask, int minimum, int width, int rowCount, long[] bitmap) {
        int wordCount = rowCount >>> 6;
        // Flipping the sign bits makes the comparison a signed one, for which AVX2 has an instruction.
        IntVector masks = IntVector.broadcast(INTS, mask);
        IntVector minima = IntVector.broadcast(INTS, minimum ^ Integer.MIN_VALUE);
        IntVector widths = IntVector.broadcast(INTS, width ^ Integer.MIN_VALUE);
        for (int word = 0; word < wordCount; word++) {
            long outside = 0;
            for (int lane = 0; lane < Long.SIZE; lane += INTS.length()) {
                outside |= IntVector.fromArray(INTS, values, (word << 6) + lane)
                                .and(masks)
                                .sub(minima)
                                .compare(VectorOperators.GT, widths)
                                .toLong()
                        << lane;
            }
            bitmap[word] = ~outside;
        }
        if ((rowCount & 63) != 0) {
            long bits = 0;
            for (int row = wordCount << 6; row < rowCount; row++) {
                bits |= (Integer.compareUnsigned((values[row] & mask) - minimum, width) <= 0 ? 1L : 0L) << row;
            }
            bitmap[wordCount] = bits;
        }
    }

    /** Tests {@code value - minimum <= width}, without sign. */
    public static void testRange(long[] values, long minimum, long width, int rowCount, long[] bitmap) {
        int wordCount = rowCount >>> 6;
        long word = 0;
        for (int row = 0; row < wordCount << 6; row += LONGS.length()) {
            long lanes = LongVector.fromArray(LONGS, values, row)
                    .sub(minimum)
                    .compare(VectorOperators.ULE, width)
                    .toLong();
            word = word >>> LONGS.length() | lanes << -LONGS.length();
            bitmap[row >>> 6] = word;
        }
        if ((rowCount & 63) != 0) {
            long bits = 0;
            for (int row = wordCount << 6; row < rowCount; row++) {
                bits |= (Long.compareUnsigned(values[row] - minimum, width) <= 0 ? 1L : 0L) << row;
            }
            bitmap[wordCount] = bits;
        }
    }

    static void testLess(double[] left, double[] right, int rowCount, long[] bitmap) {
        int wordCount = rowCount >>> 6;
        long word = 0;
        for (int row = 0; row < wordCount << 6; row += DOUBLES.length()) {
            long lanes = DoubleVector.fromArray(DOUBLES, left, row)
                    .compare(VectorOperators.LT, DoubleVector.fromArray(DOUBLES, right, row))
                    .toLong();
            word = word >>> DOUBLES.length() | lanes << -DOUBLES.length();
            bitmap[row >>> 6] = word;
        }
        if ((rowCount & 63) != 0) {
            long bits = 0;
            for (int row = wordCount << 6; row < rowCount; row++) {
                bits |= (left[row] < right[row] ? 1L : 0L) << row;
            }
            bitmap[wordCount] = bits;
        }
    }

    static void testLessOrEqual(double[] left, double[] right, int rowCount, long[] bitmap) {
        int wordCount = rowCount >>> 6;
        long word = 0;
        for (int row = 0; row < wordCount << 6; row += DOUBLES.length()) {
            long lanes = DoubleVector.fromArray(DOUBLES, left, row)
                    .compare(VectorOperators.LE, DoubleVector.fromArray(DOUBLES, right, row))
                    .toLong();
            word = word >>> DOUBLES.length() | lanes << -DOUBLES.length();
            bitmap[row >>> 6] = word;
        }
        if ((rowCount & 63) != 0) {
            long bits = 0;
            for (int row = wordCount << 6; row < rowCount; row++) {
                bits |= (left[row] <= right[row] ? 1L : 0L) << row;
            }
            bitmap[wordCount] = bits;
        }
    }

    static void testLess(long[] left, long[] right, int rowCount, long[] bitmap) {
        int wordCount = rowCount >>> 6;
        long word = 0;
        for (int row = 0; row < wordCount << 6; row += LONGS.length()) {
            long lanes = LongVector.fromArray(LONGS, left, row)
                    .compare(VectorOperators.LT, LongVector.fromArray(LONGS, right, row))
                    .toLong();
            word = word >>> LONGS.length() | lanes << -LONGS.length();
            bitmap[row >>> 6] = word;
        }
        if ((rowCount & 63) != 0) {
            long bits = 0;
            for (int row = wordCount << 6; row < rowCount; row++) {
                bits |= (left[row] < right[row] ? 1L : 0L) << row;
            }
            bitmap[wordCount] = bits;
        }
    }

    /** Tests bit {@code code + 1} of {@code table}. */
    static void lookUpSmallTable(int table, int[] codes, int rowCount, long[] bitmap) {
        int wordCount = rowCount >>> 6;
        // Shifting left by a code moves its bit into the sign.
        IntVector tables = IntVector.broadcast(INTS, Integer.reverse(Integer.rotateRight(table, 1)));
        for (int word = 0; word < wordCount; word++) {
            long bits = 0;
            for (int lane = 0; lane < Long.SIZE; lane += INTS.length()) {
                bits |= tables.lanewise(VectorOperators.LSHL, IntVector.fromArray(INTS, codes, (word << 6) + lane))
                                .lt(0)
                                .toLong()
                        << lane;
            }
            bitmap[word] = bits;
        }
        if ((rowCount & 63) != 0) {
            long bits = 0;
            for (int row = wordCount << 6; row < rowCount; row++) {
                bits |= ((table >>> codes[row] + 1 & 1) != 0 ? 1L : 0L) << row;
            }
            bitmap[wordCount] = bits;
        }
    }

    /** Tests bit {@code code + offset} of {@code table}. */
    static void lookUpTable(long[] table, int offset, int[] codes, int rowCount, long[] bitmap) {
        Prefetch.loadArray(table, rowCount);
        for (int firstRow = 0; firstRow < rowCount; firstRow += Long.SIZE) {
            long bits = 0;
            int endRow = Math.min(rowCount, firstRow + Long.SIZE);
            for (int row = firstRow; row < endRow; row++) {
                int index = codes[row] + offset;
                bits |= (table[index >>> 6] >>> index & 1) << row;
            }
            bitmap[firstRow >>> 6] = bits;
        }
    }
}
