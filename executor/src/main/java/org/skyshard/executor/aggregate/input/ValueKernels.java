package org.skyshard.executor.aggregate.input;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.executor.operator.ArrayLease;

/**
 * Vector loops that load numbers into arrays indexed by position. Arrays need {@link ArrayLease#PADDING}. All kernels
 * of this package are exact, so no result depends on the vector width.
 */
public final class ValueKernels {
    public static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
    public static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
    public static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
    public static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    public static final long LOW_WORD = 0xFFFFFFFFL;

    /** The lane counts of 64-bit and of 32-bit elements. */
    public static final int LANES = LONGS.length();

    public static final int NARROW_LANES = INTS.length();

    /** The magnitude, in bits, up to which {@link #convertIntegers} is exact. */
    static final int CONVERTED_BIT_COUNT = 51;

    /** Without AVX-512, reducing long lanes to their maximum has no instruction, and allocates the vector. */
    static final boolean HAS_LONG_MAXIMUM = LONGS.vectorBitSize() >= 512;

    private static final VectorSpecies<Float> HALF_FLOATS =
            VectorSpecies.of(float.class, VectorShape.forBitSize(LANES * Float.SIZE));
    private static final double INTEGER_OFFSET = 0x1.8p52;

    private ValueKernels() {}

    /**
     * Bounds of the magnitudes of some values, within 2^-19: an upper one, which is zero if all values are, and a lower
     * one for those that are not zero, which is infinite if all are.
     */
    record Magnitudes(double maximum, double minimum) {
        static final Magnitudes ZEROS = new Magnitudes(0, Double.POSITIVE_INFINITY);
    }

    /**
     * Copies the values, clears the bit in {@code valid} of each NaN, and writes zero at the positions that are not in
     * {@code valid}. The output may be the input. Only the high 32 bits of magnitudes are compared, which takes one
     * instruction on every processor.
     */
    static Magnitudes maskValues(double[] values, int count, long[] valid, double[] output) {
        IntVector maxima = IntVector.zero(INTS);
        IntVector minima = IntVector.broadcast(INTS, Integer.MAX_VALUE);
        for (int start = 0; start < count; start += Long.SIZE) {
            long bits = valid[start >>> 6];
            long numbers = 0;
            for (int i = 0; i < Long.SIZE; i += LANES) {
                DoubleVector vector =
                        LaneMasks.nullifyLanes(DoubleVector.fromArray(DOUBLES, values, start + i), bits >>> i);
                VectorMask<Double> isNumber = vector.eq(vector);
                numbers |= isNumber.toLong() << i;
                vector = DoubleVector.zero(DOUBLES).blend(vector, isNumber);
                vector.intoArray(output, start + i);
                LongVector magnitude = vector.reinterpretAsLongs().and(Long.MAX_VALUE);
                maxima = maxima.max(magnitude.reinterpretAsInts());
                // The addition turns zero into the greatest value, and keeps the order of the others.
                minima = minima.min(magnitude.add(Long.MAX_VALUE).reinterpretAsInts());
            }
            valid[start >>> 6] = numbers;
        }
        IntVector highWords = LongVector.broadcast(LONGS, ~LOW_WORD).reinterpretAsInts();
        long maximum = maxima.and(highWords).reduceLanes(VectorOperators.MAX);
        long minimum = minima.blend(Integer.MAX_VALUE, highWords.eq(0)).reduceLanes(VectorOperators.MIN);
        return minimum == Integer.MAX_VALUE
                ? Magnitudes.ZEROS
                : new Magnitudes(
                        Double.longBitsToDouble(
                                Math.min(maximum + 1 << 32, Double.doubleToRawLongBits(Double.POSITIVE_INFINITY))),
                        Double.longBitsToDouble((minimum << 32) - Long.MAX_VALUE));
    }

    /** As {@link #maskValues(double[], int, long[], double[])}. */
    static Magnitudes maskValues(float[] values, int count, long[] valid, float[] output) {
        IntVector maxima = IntVector.zero(INTS);
        IntVector minima = IntVector.broadcast(INTS, Integer.MAX_VALUE);
        for (int start = 0; start < count; start += Long.SIZE) {
            long bits = valid[start >>> 6];
            long numbers = 0;
            for (int i = 0; i < Long.SIZE; i += NARROW_LANES) {
                FloatVector vector =
                        LaneMasks.nullifyLanes(FloatVector.fromArray(FLOATS, values, start + i), bits >>> i);
                VectorMask<Float> isNumber = vector.eq(vector);
                numbers |= isNumber.toLong() << i;
                vector = FloatVector.zero(FLOATS).blend(vector, isNumber);
                vector.intoArray(output, start + i);
                IntVector magnitude = vector.reinterpretAsInts().and(Integer.MAX_VALUE);
                maxima = maxima.max(magnitude);
                minima = minima.min(magnitude.add(Integer.MAX_VALUE));
            }
            valid[start >>> 6] = numbers;
        }
        int maximum = maxima.reduceLanes(VectorOperators.MAX);
        int minimum = minima.reduceLanes(VectorOperators.MIN) - Integer.MAX_VALUE;
        return maximum == 0
                ? Magnitudes.ZEROS
                : new Magnitudes(Float.intBitsToFloat(maximum), Float.intBitsToFloat(minimum));
    }

    /** Rounds the integers whose magnitude exceeds 2^24. */
    static void convertToFloats(int[] integers, int count, float[] output) {
        for (int i = 0; i < count; i += NARROW_LANES) {
            ((FloatVector) IntVector.fromArray(INTS, integers, i).convert(VectorOperators.I2F, 0)).intoArray(output, i);
        }
    }

    /** Converts {@code count} values from {@code offset} on, to the start of the output. */
    static void widenFloats(float[] values, int offset, int count, double[] output) {
        for (int i = 0; i < count; i += LANES) {
            loadWidened(values, offset + i).intoArray(output, i);
        }
    }

    /** Loads from {@code floats}, or from {@code doubles} if that is empty. */
    public static DoubleVector loadValues(float[] floats, double[] doubles, int index) {
        // The compiler does not inline a call in a branch that was rare so far, and then allocates each of its vectors.
        return floats.length > 0
                ? (DoubleVector)
                        FloatVector.fromArray(HALF_FLOATS, floats, index).convertShape(VectorOperators.F2D, DOUBLES, 0)
                : DoubleVector.fromArray(DOUBLES, doubles, index);
    }

    public static DoubleVector loadWidened(float[] values, int index) {
        return (DoubleVector)
                FloatVector.fromArray(HALF_FLOATS, values, index).convertShape(VectorOperators.F2D, DOUBLES, 0);
    }

    /**
     * Converts the integers at the positions in {@code valid}, and writes zero at the others. Returns the number of
     * bits that their magnitudes need; the output is undefined if it exceeds {@link #CONVERTED_BIT_COUNT}.
     */
    static int convertIntegers(long[] integers, int count, long[] valid, double[] output) {
        LongVector usedBits = LongVector.zero(LONGS);
        for (int i = 0; i < count; i += LANES) {
            LongVector vector =
                    LaneMasks.replaceLanes(LongVector.fromArray(LONGS, integers, i), valid[i >>> 6] >>> i, 0);
            usedBits = usedBits.or(vector.blend(vector.neg(), vector.lt(0)));
            vector.add(Double.doubleToRawLongBits(INTEGER_OFFSET))
                    .reinterpretAsDoubles()
                    .sub(INTEGER_OFFSET)
                    .intoArray(output, i);
        }
        return Long.SIZE - Long.numberOfLeadingZeros(usedBits.reduceLanes(VectorOperators.OR));
    }

    /** Clears the positions in {@code valid} at which {@code left} is less than {@code right}, and returns them. */
    public static long[] removeLess(double[] left, double[] right, int count, long[] valid) {
        long[] removed = new long[Bitmaps.getWordCount(count) + 1];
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
