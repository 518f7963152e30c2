package org.skyshard.executor.aggregate.input;

import static org.skyshard.executor.aggregate.input.ValueKernels.DOUBLES;
import static org.skyshard.executor.aggregate.input.ValueKernels.FLOATS;
import static org.skyshard.executor.aggregate.input.ValueKernels.INTS;
import static org.skyshard.executor.aggregate.input.ValueKernels.LANES;
import static org.skyshard.executor.aggregate.input.ValueKernels.LONGS;
import static org.skyshard.executor.aggregate.input.ValueKernels.NARROW_LANES;

import java.util.stream.IntStream;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * Applies the low bits of a bitmap word to the lanes of a vector. Without mask registers, loading the mask from a table
 * is several times faster than {@link VectorMask#fromLong}.
 */
public final class LaneMasks {
    static final boolean HAS_MASK_REGISTERS = INTS.vectorBitSize() >= 512;

    /** For each combination of bits, a vector with -1 in the lanes whose bit is clear, and 0 in the others. */
    private static final int[] NARROW_TABLE = createTable(NARROW_LANES).toArray();

    private static final long[] TABLE = createTable(LANES).asLongStream().toArray();

    private LaneMasks() {}

    /** Returns the values with NaN in the lanes whose bit is clear. */
    public static DoubleVector nullifyLanes(DoubleVector values, long bits) {
        return HAS_MASK_REGISTERS
                ? DoubleVector.broadcast(DOUBLES, Double.NaN).blend(values, VectorMask.fromLong(DOUBLES, bits))
                : values.reinterpretAsLongs().or(loadClearLanes(bits)).reinterpretAsDoubles();
    }

    /** Returns the values with NaN in the lanes whose bit is clear. */
    public static FloatVector nullifyLanes(FloatVector values, long bits) {
        return HAS_MASK_REGISTERS
                ? FloatVector.broadcast(FLOATS, Float.NaN).blend(values, VectorMask.fromLong(FLOATS, bits))
                : values.reinterpretAsInts()
                        .or(IntVector.fromArray(
                                INTS, NARROW_TABLE, ((int) bits & (1 << NARROW_LANES) - 1) * NARROW_LANES))
                        .reinterpretAsFloats();
    }

    /** Returns the lanes whose bit is set and whose value is not NaN. */
    public static VectorMask<Double> findNumbers(DoubleVector values, long bits) {
        return HAS_MASK_REGISTERS
                ? values.compare(VectorOperators.EQ, values, VectorMask.fromLong(DOUBLES, bits))
                : nullifyLanes(values, bits).eq(values);
    }

    /** Returns the lanes whose bit is set and whose value is not NaN. */
    public static VectorMask<Float> findNumbers(FloatVector values, long bits) {
        return HAS_MASK_REGISTERS
                ? values.compare(VectorOperators.EQ, values, VectorMask.fromLong(FLOATS, bits))
                : nullifyLanes(values, bits).eq(values);
    }

    /** Returns the values with zero in the lanes whose bit is clear. */
    public static DoubleVector zeroLanes(DoubleVector values, long bits) {
        return HAS_MASK_REGISTERS
                ? DoubleVector.zero(DOUBLES).blend(values, VectorMask.fromLong(DOUBLES, bits))
                : values.reinterpretAsLongs().and(loadClearLanes(~bits)).reinterpretAsDoubles();
    }

    /** Returns the values with {@code replacement} in the lanes whose bit is clear. */
    public static LongVector replaceLanes(LongVector values, long bits, long replacement) {
        return HAS_MASK_REGISTERS
                ? LongVector.broadcast(LONGS, replacement).blend(values, VectorMask.fromLong(LONGS, bits))
                : values.bitwiseBlend(replacement, loadClearLanes(bits));
    }

    private static LongVector loadClearLanes(long bits) {
        return LongVector.fromArray(LONGS, TABLE, ((int) bits & (1 << LANES) - 1) * LANES);
    }

    private static IntStream createTable(int laneCount) {
        return IntStream.range(0, HAS_MASK_REGISTERS ? 0 : (1 << laneCount) * laneCount)
                .map(index -> (index / laneCount >>> index % laneCount & 1) - 1);
    }
}
