package org.skyshard.executor.aggregate.input;

import static org.skyshard.executor.aggregate.input.ValueKernels.DOUBLES;
import static org.skyshard.executor.aggregate.input.ValueKernels.LANES;
import static org.skyshard.executor.aggregate.input.ValueKernels.LONGS;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.CompressKernels;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;

/** Vector loops over {@link OrderedKeys}. They read and write whole vectors, so arrays need {@link ArrayLease#PADDING}. */
public final class KeyKernels {

    private static final long[] LANE_INDEXES =
            LongVector.zero(LONGS).addIndex(1).toArray();

    private KeyKernels() {}

    /** Applies {@link OrderedKeys#encodeDouble} to each value, and clears the bit in {@code valid} of each NaN. */
    public static void encodeDoubles(double[] values, int count, long[] valid, long[] keys) {
        for (int start = 0; start < count; start += Long.SIZE) {
            long numbers = 0;
            for (int i = 0; i < Long.SIZE; i += LANES) {
                DoubleVector vector = DoubleVector.fromArray(DOUBLES, values, start + i);
                numbers |= vector.eq(vector).toLong() << i;
                LongVector bits = vector.add(0.0).reinterpretAsLongs();
                bits.blend(bits.lanewise(VectorOperators.XOR, Long.MAX_VALUE), bits.lt(0))
                        .intoArray(keys, start + i);
            }
            valid[start >>> 6] &= numbers;
        }
    }

    /** Writes {@code key ^ inversion} at the positions in {@code valid}, and {@code replacement} at the others. */
    public static void maskKeys(long[] keys, int count, long[] valid, long inversion, long replacement, long[] output) {
        for (int i = 0; i < count; i += LANES) {
            LongVector vector = LongVector.fromArray(LONGS, keys, i).lanewise(VectorOperators.XOR, inversion);
            LaneMasks.replaceLanes(vector, valid[i >>> 6] >>> i, replacement).intoArray(output, i);
        }
    }

    /** Returns the greatest key in [start, end), or Long.MIN_VALUE if the range is empty. */
    public static long findMaximum(long[] keys, int start, int end) {
        if (!ValueKernels.HAS_LONG_MAXIMUM) {
            return findMaximumOfFew(keys, start, end);
        }
        LongVector laneIndexes = LongVector.fromArray(LONGS, LANE_INDEXES, 0);
        LongVector identity = LongVector.broadcast(LONGS, Long.MIN_VALUE);
        LongVector maximum = identity;
        for (int i = start; i < end; i += LANES) {
            maximum = maximum.max(identity.blend(LongVector.fromArray(LONGS, keys, i), laneIndexes.lt(end - i)));
        }
        return maximum.reduceLanes(VectorOperators.MAX);
    }

    /** Returns the first index in [start, end) that has {@code key}, or an index from {@code end} on. */
    public static int findKey(long[] keys, int start, int end, long key) {
        for (int i = start; i < end; i += LANES) {
            long matches = LongVector.fromArray(LONGS, keys, i).eq(key).toLong();
            if (matches != 0) {
                return i + Long.numberOfTrailingZeros(matches);
            }
        }
        return end;
    }

    /** The scalar form of {@link #findMaximum}. */
    public static long findMaximumOfFew(long[] keys, int start, int end) {
        long greatest = Long.MIN_VALUE;
        for (int i = start; i < end; i++) {
            // Math.max of longs compiles to a branch. This is the sign of the difference, corrected for overflow.
            long difference = greatest - keys[i];
            greatest -= difference & (difference ^ (greatest ^ keys[i]) & (difference ^ greatest)) >> 63;
        }
        return greatest;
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

    /** Moves the valid keys to the start of the array, and returns their count. */
    public static int compressKeys(long[] keys, int count, long[] valid) {
        Selection positions = new RowSelection().setBitmap(valid, count);
        if (positions.getCount() < count) {
            CompressKernels.compressValues(keys, positions, count, keys, 0);
        }
        return positions.getCount();
    }
}
