package org.skyshard.executor.aggregate;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * Vector loops that load numbers into arrays indexed by position. Outputs need {@link Workspace#PADDING}. All kernels
 * of this package are exact, so no result depends on the vector width.
 */
final class ValueKernels {
    static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
    static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
    static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    static final long LOW_WORD = 0xFFFFFFFFL;
    static final int LANES = LONGS.length();
    /** The magnitude, in bits, up to which {@link #convertIntegers} is exact. */
    static final int CONVERTED_BIT_COUNT = 51;

    /** Without AVX-512, reducing long lanes to their maximum has no instruction, and allocates the vector. */
    static final boolean HAS_LONG_MAXIMUM = LONGS.vectorBitSize() >= 512;

    private static final VectorSpecies<Float> FLOATS =
            VectorSpecies.of(float.class, VectorShape.forBitSize(LANES * Float.SIZE));
    private static final double INTEGER_OFFSET = 0x1.8p52;

    private ValueKernels() {}

    /**
     * Bounds of the magnitudes of some values, within 2^-19: an upper one, which is zero if all values are, and a lower one
     * for those that are not zero, which is infinite if all are. The kernels compare only the high 32 bits of a double,
     * which takes one instruction on every processor.
     */
    record Magnitudes(double maximum, double minimum) {
        static Magnitudes createFromHighWords(int maximum, int minimum) {
            return new Magnitudes(
                    Double.longBitsToDouble((long) maximum << 32),
                    minimum == Integer.MAX_VALUE
                            ? Double.POSITIVE_INFINITY
                            : Double.longBitsToDouble(((long) minimum << 32) + 1));
        }

        Magnitudes combineWith(Magnitudes other) {
            return new Magnitudes(Math.max(maximum, other.maximum), Math.min(minimum, other.minimum));
        }
    }

    /**
     * Copies the blocks of 64 values that start in [first, end). Clears the bit in {@code valid} of each NaN, and writes
     * zero at the positions that are not in {@code valid}. The output may be the input.
     */
    static Magnitudes maskDoubles(double[] values, int first, int end, long[] valid, double[] output) {
        IntVector maximum = IntVector.zero(INTS);
        IntVector minimum = IntVector.broadcast(INTS, Integer.MAX_VALUE);
        for (int start = first; start < end; start += Long.SIZE) {
            long bits = valid[start >>> 6];
            long numbers = 0;
            for (int i = 0; i < Long.SIZE; i += LANES) {
                DoubleVector vector = DoubleVector.fromArray(DOUBLES, values, start + i);
                VectorMask<Double> mask = vector.eq(vector).and(VectorMask.fromLong(DOUBLES, bits >>> i));
                numbers |= mask.toLong() << i;
                vector = DoubleVector.zero(DOUBLES).blend(vector, mask);
                vector.intoArray(output, start + i);
                LongVector magnitude = vector.reinterpretAsLongs().and(Long.MAX_VALUE);
                maximum = maximum.max(magnitude.add(LOW_WORD).reinterpretAsInts());
                // The subtraction turns zero into the greatest value, which the minimum ignores.
                minimum = minimum.min(magnitude.sub(1).and(Long.MAX_VALUE).reinterpretAsInts());
            }
            valid[start >>> 6] = numbers;
        }
        IntVector highWords = LongVector.broadcast(LONGS, ~LOW_WORD).reinterpretAsInts();
        return Magnitudes.createFromHighWords(
                maximum.and(highWords).reduceLanes(VectorOperators.MAX),
                minimum.blend(Integer.MAX_VALUE, highWords.eq(0)).reduceLanes(VectorOperators.MIN));
    }

    /** Converts the first {@code count} values; the input needs no padding. */
    static void widenFloats(float[] values, int count, double[] output) {
        int i = 0;
        for (; i + LANES <= count; i += LANES) {
            ((DoubleVector) FloatVector.fromArray(FLOATS, values, i).convertShape(VectorOperators.F2D, DOUBLES, 0))
                    .intoArray(output, i);
        }
        for (; i < count; i++) {
            output[i] = values[i];
        }
    }

    /**
     * Converts the integers at the positions in {@code valid}, and writes zero at the others. Returns the number of
     * bits that their magnitudes need; the output is undefined if it exceeds {@link #CONVERTED_BIT_COUNT}.
     */
    static int convertIntegers(long[] integers, int count, long[] valid, double[] output) {
        LongVector usedBits = LongVector.zero(LONGS);
        for (int start = 0; start < count; start += Long.SIZE) {
            long bits = valid[start >>> 6];
            for (int i = 0; i < Long.SIZE; i += LANES) {
                LongVector vector = LongVector.zero(LONGS)
                        .blend(
                                LongVector.fromArray(LONGS, integers, start + i),
                                VectorMask.fromLong(LONGS, bits >>> i));
                usedBits = usedBits.or(vector.blend(vector.neg(), vector.lt(0)));
                vector.add(Double.doubleToRawLongBits(INTEGER_OFFSET))
                        .reinterpretAsDoubles()
                        .sub(INTEGER_OFFSET)
                        .intoArray(output, start + i);
            }
        }
        return Long.SIZE - Long.numberOfLeadingZeros(usedBits.reduceLanes(VectorOperators.OR));
    }

    /** Clears the positions in {@code valid} at which {@code left} is less than {@code right}, and returns them. */
    static long[] removeLess(double[] left, double[] right, int count, long[] valid) {
        long[] removed = new long[valid.length];
        for (int start = 0; start < count; start += Long.SIZE) {
            long bits = 0;
            for (int i = 0; i < Long.SIZE; i += LANES) {
                bits |= DoubleVector.fromArray(DOUBLES, left, start + i)
                                .lt(DoubleVector.fromArray(DOUBLES, right, start + i))
                                .toLong()
                        << i;
            }
            removed[start >>> 6] = valid[start >>> 6] & bits;
            valid[start >>> 6] &= ~bits;
        }
        return removed;
    }
}
