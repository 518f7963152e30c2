package org.skyshard.executor.hash;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Vector loops that add one key's term to the cell indexes of a {@link DenseGroupCache}: {@code stride} times 0 for
 * NULL, or times 1 + value - minimum for an integer in the range. Any other value makes the index negative.
 */
final class DenseKernels {
    /** Outweighs the terms of all other keys. */
    static final int OUT_OF_RANGE = -(1 << 24);

    private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;

    /** Exceeds the size of every dimension. */
    private static final long OFFSET_MASK = (1 << 30) - 1;

    private static final double INTEGER_OFFSET = 0x1.8p52;
    private static final long INTEGER_OFFSET_BITS = Double.doubleToRawLongBits(INTEGER_OFFSET);

    private static final double OFF_GRID = 0.5;

    private DenseKernels() {}

    /** The integers {@code [minimum, minimum + size)}, of magnitude below 2^51, and the distance between their cells. A DOUBLE key stands for its index in the grid. */
    record Dimension(long minimum, int size, int stride, KeyGrid grid) {
        int computeTerm(long value) {
            long offset = value - minimum;
            return offset >= 0 && offset < size ? (int) (offset + 1) * stride : OUT_OF_RANGE;
        }
    }

    static void addIntegers(int[] values, int count, Dimension dimension, int[] cells) {
        IntVector outOfRange = IntVector.broadcast(INTS, OUT_OF_RANGE);
        int i = 0;
        for (; i + INTS.length() <= count; i += INTS.length()) {
            IntVector offset = IntVector.fromArray(INTS, values, i).sub((int) dimension.minimum());
            outOfRange
                    .blend(offset.add(1).mul(dimension.stride()), offset.compare(VectorOperators.ULT, dimension.size()))
                    .add(IntVector.fromArray(INTS, cells, i))
                    .intoArray(cells, i);
        }
        for (; i < count; i++) {
            cells[i] += dimension.computeTerm(values[i]);
        }
    }

    static void addLongs(long[] values, int count, Dimension dimension, int[] cells) {
        int i = 0;
        for (; i < INTS.loopBound(count); i += INTS.length()) {
            addOffsets(
                    computeOffsets(LongVector.fromArray(LONGS, values, i), dimension.minimum()),
                    computeOffsets(LongVector.fromArray(LONGS, values, i + LONGS.length()), dimension.minimum()),
                    dimension,
                    cells,
                    i);
        }
        for (; i < count; i++) {
            cells[i] += dimension.computeTerm(values[i]);
        }
    }

    static void addDoubles(double[] values, int count, Dimension dimension, int[] cells) {
        double bias = INTEGER_OFFSET - dimension.minimum();

        int i = 0;
        for (; i < INTS.loopBound(count); i += INTS.length()) {
            addOffsets(
                    computeOffsets(DoubleVector.fromArray(DOUBLES, values, i), bias),
                    computeOffsets(DoubleVector.fromArray(DOUBLES, values, i + DOUBLES.length()), bias),
                    dimension,
                    cells,
                    i);
        }
        for (; i < count; i++) {
            double value = values[i];
            if (!Double.isNaN(value)) {
                cells[i] += value == Math.rint(value) ? dimension.computeTerm((long) value) : OUT_OF_RANGE;
            }
        }
    }

    /** Writes the index of each value in the grid: NaN for NaN, and a fraction for a value that the grid does not contain. */
    static void findGridIndexes(double[] values, int count, KeyGrid grid, double[] indexes) {
        double scale = grid.getScale();
        int i = 0;
        for (; i < DOUBLES.loopBound(count); i += DOUBLES.length()) {
            DoubleVector value = DoubleVector.fromArray(DOUBLES, values, i);
            DoubleVector index = value.mul(scale).add(INTEGER_OFFSET).sub(INTEGER_OFFSET);
            value.blend(OFF_GRID, value.eq(value))
                    .blend(
                            index,
                            index.mul(grid.multiplier()).div(grid.divisor()).eq(value))
                    .intoArray(indexes, i);
        }
        for (; i < count; i++) {
            double index = grid.findIndex(values[i]);
            indexes[i] = Double.isNaN(index) && !Double.isNaN(values[i]) ? OFF_GRID : index;
        }
    }

    /** Adds {@code terms[code + 1]} for each code. {@code terms} has {@code termCount} elements and padding. */
    static void addCodes(int[] codes, int count, int[] terms, int termCount, int[] cells) {
        int i = 0;
        if (termCount <= INTS.length()) {
            IntVector table = IntVector.fromArray(INTS, terms, 0);
            for (; i + INTS.length() <= count; i += INTS.length()) {
                IntVector.fromArray(INTS, codes, i)
                        .add(1)
                        .selectFrom(table)
                        .add(IntVector.fromArray(INTS, cells, i))
                        .intoArray(cells, i);
            }
        }
        for (; i < count; i++) {
            cells[i] += terms[codes[i] + 1];
        }
    }

    /** The array needs padding. */
    static void zeroNegatives(int[] values, int count) {
        for (int i = 0; i < count; i += INTS.length()) {
            IntVector.fromArray(INTS, values, i).max(0).intoArray(values, i);
        }
    }

    /** Writes the indexes of the negative values, and returns their count. */
    static int listNegatives(int[] values, int count, int[] indexes) {
        int negativeCount = 0;
        for (int start = 0; start < count; start += Long.SIZE) {
            if (start + Long.SIZE > count || hasNegative(values, start)) {
                for (int i = start, end = Math.min(count, start + Long.SIZE); i < end; i++) {
                    indexes[negativeCount] = i;
                    negativeCount += values[i] >>> 31;
                }
            }
        }
        return negativeCount;
    }

    /** The array needs padding, which this overwrites. */
    static boolean arePositive(int[] values, int count) {
        IntVector minimum = IntVector.broadcast(INTS, 1);
        minimum.intoArray(values, count);
        for (int i = 0; i < count; i += INTS.length()) {
            minimum = minimum.min(IntVector.fromArray(INTS, values, i));
        }
        return minimum.reduceLanes(VectorOperators.MIN) > 0;
    }

    /** Tests the 64 values from {@code start} on. */
    private static boolean hasNegative(int[] values, int start) {
        IntVector bits = IntVector.zero(INTS);
        for (int i = 0; i < Long.SIZE; i += INTS.length()) {
            bits = bits.or(IntVector.fromArray(INTS, values, start + i));
        }
        return bits.lt(0).anyTrue();
    }

    /** Adds the terms of two vectors of offsets from the minimum, which are below 2^31, or -1 for NULL. */
    private static void addOffsets(LongVector first, LongVector second, Dimension dimension, int[] cells, int index) {

        IntVector steps = LanePacking.packLowWords(first, second).add(1);
        steps.mul(dimension.stride())
                .blend(OUT_OF_RANGE, steps.compare(VectorOperators.GT, dimension.size()))
                .add(IntVector.fromArray(INTS, cells, index))
                .intoArray(cells, index);
    }

    private static LongVector computeOffsets(LongVector values, long minimum) {
        LongVector offsets = values.sub(minimum);
        return LongVector.broadcast(LONGS, OFFSET_MASK)
                .blend(offsets, offsets.and(~OFFSET_MASK).eq(0));
    }

    /** Adding {@code bias} leaves an integer's offset in the low bits, from which only such an integer can be restored. */
    private static LongVector computeOffsets(DoubleVector values, double bias) {
        LongVector offsets = values.add(bias).reinterpretAsLongs().and(OFFSET_MASK);
        DoubleVector restored =
                offsets.or(INTEGER_OFFSET_BITS).reinterpretAsDoubles().sub(bias);
        return LongVector.broadcast(LONGS, -1)
                .blend(OFFSET_MASK, values.eq(values).cast(LONGS))
                .blend(offsets, restored.eq(values).cast(LONGS));
    }
}
