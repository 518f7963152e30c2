package org.skyshard.executor.hash;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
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
    private static final VectorSpecies<Integer> NARROW_INTS =
            VectorSpecies.of(int.class, VectorShape.forBitSize(LONGS.length() * Integer.SIZE));
    private static final double INTEGER_OFFSET = 0x1.8p52;

    private DenseKernels() {}

    /** The integers {@code [minimum, minimum + size)}, of magnitude below 2^51, and the distance between their cells. */
    record Dimension(long minimum, int size, int stride) {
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
        for (; i + LONGS.length() <= count; i += LONGS.length()) {
            LongVector offset = LongVector.fromArray(LONGS, values, i).sub(dimension.minimum());
            VectorMask<Long> inRange = offset.compare(VectorOperators.ULT, dimension.size());
            addSteps(LongVector.broadcast(LONGS, -1).blend(offset.add(1), inRange), dimension.stride(), cells, i);
        }
        for (; i < count; i++) {
            cells[i] += dimension.computeTerm(values[i]);
        }
    }

    static void addDoubles(double[] values, int count, Dimension dimension, int[] cells) {
        long minimumBits = Double.doubleToRawLongBits(INTEGER_OFFSET) + dimension.minimum();
        int i = 0;
        for (; i + LONGS.length() <= count; i += LONGS.length()) {
            DoubleVector value = DoubleVector.fromArray(DOUBLES, values, i);
            DoubleVector shifted = value.add(INTEGER_OFFSET);
            LongVector offset = shifted.reinterpretAsLongs().sub(minimumBits);
            VectorMask<Long> inRange = offset.compare(VectorOperators.ULT, dimension.size())
                    .and(shifted.sub(INTEGER_OFFSET).eq(value).cast(LONGS));
            LongVector steps = LongVector.zero(LONGS)
                    .blend(-1, value.eq(value).cast(LONGS))
                    .blend(offset.add(1), inRange);
            addSteps(steps, dimension.stride(), cells, i);
        }
        for (; i < count; i++) {
            double value = values[i];
            if (!Double.isNaN(value)) {
                cells[i] += value == Math.rint(value) ? dimension.computeTerm((long) value) : OUT_OF_RANGE;
            }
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

    static boolean hasNegative(int[] values, int count) {
        IntVector vectorBits = IntVector.zero(INTS);
        int i = 0;
        for (; i + INTS.length() <= count; i += INTS.length()) {
            vectorBits = vectorBits.or(IntVector.fromArray(INTS, values, i));
        }
        int bits = vectorBits.reduceLanes(VectorOperators.OR);
        for (; i < count; i++) {
            bits |= values[i];
        }
        return bits < 0;
    }

    static int getPadding() {
        return INTS.length();
    }

    /** A negative step is out of range. */
    private static void addSteps(LongVector steps, int stride, int[] cells, int index) {
        IntVector narrow = (IntVector) steps.convertShape(VectorOperators.L2I, NARROW_INTS, 0);
        narrow.mul(stride)
                .blend(OUT_OF_RANGE, narrow.lt(0))
                .add(IntVector.fromArray(NARROW_INTS, cells, index))
                .intoArray(cells, index);
    }
}
