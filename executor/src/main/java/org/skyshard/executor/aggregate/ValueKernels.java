package org.skyshard.executor.aggregate;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Vector loops over arrays that are indexed by position. They read and write whole vectors, so each array needs {@link
 * Workspace#PADDING}. All are exact, so their results do not depend on the vector width.
 */
final class ValueKernels {
    static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
    static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
    static final int LANES = LONGS.length();

    private static final long LARGEST_REGULAR_BITS = Double.doubleToRawLongBits(0x1p400);
    private static final long SMALLEST_REGULAR_BITS = Double.doubleToRawLongBits(0x1p-400);

    private ValueKernels() {}

    /** Clears the bit in {@code valid} of each NaN. */
    static void excludeNaNs(double[] values, int count, long[] valid) {
        for (int start = 0; start < count; start += Long.SIZE) {
            long numbers = 0;
            for (int i = 0; i < Long.SIZE; i += LANES) {
                DoubleVector vector = DoubleVector.fromArray(DOUBLES, values, start + i);
                numbers |= vector.eq(vector).toLong() << i;
            }
            valid[start >>> 6] &= numbers;
        }
    }

    /**
     * Replaces the values that are not in {@code valid}, and the padding, by zero. Returns the greatest magnitude, or
     * infinity if a value is so large or small that splitting it or its products could overflow or underflow.
     */
    static double zeroInvalidValues(double[] values, int count, long[] valid) {
        LongVector maximum = LongVector.zero(LONGS);
        LongVector minimum = LongVector.broadcast(LONGS, Long.MAX_VALUE);
        for (int i = 0; i < count; i += LANES) {
            VectorMask<Double> mask = VectorMask.fromLong(DOUBLES, valid[i >>> 6] >>> i);
            DoubleVector vector = DoubleVector.zero(DOUBLES).blend(DoubleVector.fromArray(DOUBLES, values, i), mask);
            vector.intoArray(values, i);
            LongVector magnitude = vector.reinterpretAsLongs().and(Long.MAX_VALUE);
            maximum = maximum.max(magnitude);
            // The subtraction turns zero into the greatest value, which the minimum ignores.
            minimum = minimum.min(magnitude.sub(1).and(Long.MAX_VALUE));
        }
        long maximumBits = maximum.reduceLanes(VectorOperators.MAX);
        boolean regular =
                maximumBits < LARGEST_REGULAR_BITS && minimum.reduceLanes(VectorOperators.MIN) > SMALLEST_REGULAR_BITS;
        return regular ? Double.longBitsToDouble(maximumBits) : Double.POSITIVE_INFINITY;
    }

    /** Writes the rounded products and their rounding errors, and returns the greatest magnitude of an error. */
    static double multiplyExactly(double[] left, double[] right, int count, double[] products, double[] errors) {
        LongVector maximum = LongVector.zero(LONGS);
        for (int i = 0; i < count; i += LANES) {
            DoubleVector leftVector = DoubleVector.fromArray(DOUBLES, left, i);
            DoubleVector rightVector = DoubleVector.fromArray(DOUBLES, right, i);
            DoubleVector product = leftVector.mul(rightVector);
            DoubleVector error = leftVector.fma(rightVector, product.neg());
            product.intoArray(products, i);
            error.intoArray(errors, i);
            maximum = maximum.max(error.reinterpretAsLongs().and(Long.MAX_VALUE));
        }
        return Double.longBitsToDouble(maximum.reduceLanes(VectorOperators.MAX));
    }

    /**
     * Splits each value into an integer multiple of 2^exponent and a residual, and returns the greatest magnitude of a
     * residual. Adding 1.5 * 2^(exponent + 52) rounds to that multiple and leaves the integer in the low bits.
     *
     * @param digits receives the integers from index {@link #LANES} on
     * @param cumulative whether to write each lane's running sum instead, for {@link #sumRange}
     */
    static double splitValues(
            double[] values, int count, int exponent, double[] residuals, long[] digits, boolean cumulative) {
        long offsetBits = (long) (exponent + 52 + Double.MAX_EXPONENT) << 52 | 1L << 51;
        DoubleVector offset = DoubleVector.broadcast(DOUBLES, Double.longBitsToDouble(offsetBits));
        long retainedBits = cumulative ? -1 : 0;
        LongVector sums = LongVector.zero(LONGS);
        LongVector maximum = LongVector.zero(LONGS);
        sums.intoArray(digits, 0);
        for (int i = 0; i < count; i += LANES) {
            DoubleVector vector = DoubleVector.fromArray(DOUBLES, values, i);
            DoubleVector shifted = vector.add(offset);
            DoubleVector residual = vector.sub(shifted.sub(offset));
            sums = sums.and(retainedBits).add(shifted.reinterpretAsLongs().sub(offsetBits));
            sums.intoArray(digits, i + LANES);
            residual.intoArray(residuals, i);
            maximum = maximum.max(residual.reinterpretAsLongs().and(Long.MAX_VALUE));
        }
        return Double.longBitsToDouble(maximum.reduceLanes(VectorOperators.MAX));
    }

    /**
     * Returns the sum of positions [start, end) from the running sums of {@link #splitValues}. The vector that ends
     * before a position holds every lane's latest sum, so a range of any length costs two loads and no branch.
     */
    static long sumRange(long[] runningSums, int start, int end) {
        return LongVector.fromArray(LONGS, runningSums, end)
                .sub(LongVector.fromArray(LONGS, runningSums, start))
                .reduceLanes(VectorOperators.ADD);
    }

    /** Applies {@link OrderedKeys#encodeDouble} to each value. */
    static void encodeDoubles(double[] values, int count, long[] keys) {
        for (int i = 0; i < count; i += LANES) {
            LongVector bits =
                    DoubleVector.fromArray(DOUBLES, values, i).add(0.0).reinterpretAsLongs();
            bits.lanewise(
                            VectorOperators.XOR,
                            bits.lanewise(VectorOperators.ASHR, 63).and(Long.MAX_VALUE))
                    .intoArray(keys, i);
        }
    }

    /** Writes {@code key ^ inversion} at the positions in {@code valid}, and Long.MIN_VALUE at the others. */
    static void maskKeys(long[] keys, int count, long[] valid, long inversion, long[] output) {
        LongVector identity = LongVector.broadcast(LONGS, Long.MIN_VALUE);
        for (int i = 0; i < count; i += LANES) {
            LongVector vector = LongVector.fromArray(LONGS, keys, i).lanewise(VectorOperators.XOR, inversion);
            identity.blend(vector, VectorMask.fromLong(LONGS, valid[i >>> 6] >>> i))
                    .intoArray(output, i);
        }
    }

    /** Returns the greatest key in [start, end), or Long.MIN_VALUE if the range is empty. */
    static long findMaximum(long[] keys, int start, int end) {
        LongVector maximum = LongVector.broadcast(LONGS, Long.MIN_VALUE);
        int i = start;
        for (; i + LANES < end; i += LANES) {
            maximum = maximum.max(LongVector.fromArray(LONGS, keys, i));
        }
        VectorMask<Long> tail = VectorMask.fromLong(LONGS, (1L << end - i) - 1);
        return maximum.max(maximum.blend(LongVector.fromArray(LONGS, keys, i), tail))
                .reduceLanes(VectorOperators.MAX);
    }

    /** Returns 64 bits, of which bit i is set if key {@code start + i} differs from the one before it. */
    static long findChanges(long[] keys, int start) {
        long changes = start > 0 && keys[start] == keys[start - 1] ? 0 : 1;
        for (int i = 0; i < Long.SIZE; i += LANES) {
            LongVector next = LongVector.fromArray(LONGS, keys, start + i + 1);
            changes |= next.compare(VectorOperators.NE, LongVector.fromArray(LONGS, keys, start + i))
                            .toLong()
                    << i
                    << 1;
        }
        return changes;
    }
}
