package org.skyshard.executor.aggregate;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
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
    static final int LANES = LONGS.length();
    /** The magnitude, in bits, up to which {@link #convertIntegers} is exact. */
    static final int CONVERTED_BIT_COUNT = 51;

    private static final VectorSpecies<Float> FLOATS =
            VectorSpecies.of(float.class, VectorShape.forBitSize(LANES * Float.SIZE));
    private static final double INTEGER_OFFSET = 0x1.8p52;

    private ValueKernels() {}

    /** The greatest magnitude of some values, and the least that is not zero, which is infinite if all are. */
    record Magnitudes(double maximum, double minimum) {
        static Magnitudes createFromBits(long maximumBits, long minimumBitsLessOne) {
            return new Magnitudes(
                    Double.longBitsToDouble(maximumBits),
                    minimumBitsLessOne == Long.MAX_VALUE
                            ? Double.POSITIVE_INFINITY
                            : Double.longBitsToDouble(minimumBitsLessOne + 1));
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
        LongVector maximum = LongVector.zero(LONGS);
        LongVector minimum = LongVector.broadcast(LONGS, Long.MAX_VALUE);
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
                maximum = maximum.max(magnitude);
                // The subtraction turns zero into the greatest value, which the minimum ignores.
                minimum = minimum.min(magnitude.sub(1).and(Long.MAX_VALUE));
            }
            valid[start >>> 6] = numbers;
        }
        return Magnitudes.createFromBits(
                maximum.reduceLanes(VectorOperators.MAX), minimum.reduceLanes(VectorOperators.MIN));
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
                usedBits = usedBits.or(vector.abs());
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
