package org.skyshard.executor.aggregate;

import static org.skyshard.executor.aggregate.ValueKernels.DOUBLES;
import static org.skyshard.executor.aggregate.ValueKernels.LANES;
import static org.skyshard.executor.aggregate.ValueKernels.LONGS;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;
import org.skyshard.executor.operator.ArrayLease;

/** Vector loops over {@link OrderedKeys}. They read and write whole vectors, so arrays need {@link ArrayLease#PADDING}. */
final class KeyKernels {
    private static final VectorSpecies<Integer> NARROW_INTS =
            VectorSpecies.of(int.class, VectorShape.forBitSize(LANES * Integer.SIZE));
    private static final long[] LANE_INDEXES =
            LongVector.zero(LONGS).addIndex(1).toArray();

    private KeyKernels() {}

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

    /** Writes {@code key ^ inversion} at the positions in {@code valid}, and {@code replacement} at the others. */
    static void maskKeys(long[] keys, int count, long[] valid, long inversion, long replacement, long[] output) {
        for (int i = 0; i < count; i += LANES) {
            LongVector vector = LongVector.fromArray(LONGS, keys, i).lanewise(VectorOperators.XOR, inversion);
            LaneMasks.replaceLanes(vector, valid[i >>> 6] >>> i, replacement).intoArray(output, i);
        }
    }

    /** Returns the greatest key in [start, end), or Long.MIN_VALUE if the range is empty. */
    static long findMaximum(long[] keys, int start, int end) {
        if (!ValueKernels.HAS_LONG_MAXIMUM) {
            long greatest = Long.MIN_VALUE;
            for (int i = start; i < end; i++) {
                greatest = Math.max(greatest, keys[i]);
            }
            return greatest;
        }
        LongVector laneIndexes = LongVector.fromArray(LONGS, LANE_INDEXES, 0);
        LongVector identity = LongVector.broadcast(LONGS, Long.MIN_VALUE);
        LongVector maximum = identity;
        for (int i = start; i < end; i += LANES) {
            maximum = maximum.max(identity.blend(LongVector.fromArray(LONGS, keys, i), laneIndexes.lt(end - i)));
        }
        return maximum.reduceLanes(VectorOperators.MAX);
    }

    /** Returns the number of keys in [start, end) that are less than {@code pivot}. */
    static int countLess(long[] keys, int start, int end, long pivot) {
        LongVector laneIndexes = LongVector.fromArray(LONGS, LANE_INDEXES, 0);
        int count = 0;
        for (int i = start; i < end; i += LANES) {
            count += LongVector.fromArray(LONGS, keys, i)
                    .lt(pivot)
                    .and(laneIndexes.lt(end - i))
                    .trueCount();
        }
        return count;
    }

    /**
     * Copies the keys in [start, end) that exceed {@code pivot}, or with an {@code inversion} of -1 those that are
     * less, to the start of {@code output}, and returns their count. The output may be the input if {@code start} is 0.
     */
    static int copyGreater(long[] keys, int start, int end, long pivot, long inversion, long[] output) {
        LongVector laneIndexes = LongVector.fromArray(LONGS, LANE_INDEXES, 0);
        int count = 0;
        for (int i = start; i < end; i += LANES) {
            LongVector vector = LongVector.fromArray(LONGS, keys, i);
            VectorMask<Long> retained = vector.lanewise(VectorOperators.XOR, inversion)
                    .compare(VectorOperators.GT, pivot ^ inversion)
                    .and(laneIndexes.lt(end - i));
            vector.compress(retained).intoArray(output, count);
            count += retained.trueCount();
        }
        return count;
    }

    /**
     * Writes for each key in [start, end) the number of lesser ones, from index 0 on. This is quadratic but free of
     * branches, and faster than sorting up to a few hundred keys.
     */
    static void rankKeys(long[] keys, int start, int end, long[] ranks) {
        for (int i = start; i < end; i += 2 * LANES) {
            LongVector first = LongVector.fromArray(LONGS, keys, i);
            LongVector second = LongVector.fromArray(LONGS, keys, i + LANES);
            LongVector firstRanks = LongVector.zero(LONGS);
            LongVector secondRanks = firstRanks;
            for (int other = start; other < end; other++) {
                LongVector key = LongVector.broadcast(LONGS, keys[other]);
                firstRanks = firstRanks.add(1, key.lt(first));
                secondRanks = secondRanks.add(1, key.lt(second));
            }
            firstRanks.intoArray(ranks, i - start);
            secondRanks.intoArray(ranks, i - start + LANES);
        }
    }

    /** Returns the greatest key in [start, end) whose element of {@link #rankKeys} is at most {@code rank}. */
    static long findRankedKey(long[] keys, int start, int end, long[] ranks, long rank) {
        if (!ValueKernels.HAS_LONG_MAXIMUM) {
            long greatest = Long.MIN_VALUE;
            for (int i = start; i < end; i++) {
                long exceeds = rank - ranks[i - start] >> 63;
                greatest = Math.max(greatest, keys[i] & ~exceeds | Long.MIN_VALUE & exceeds);
            }
            return greatest;
        }
        LongVector laneIndexes = LongVector.fromArray(LONGS, LANE_INDEXES, 0);
        LongVector identity = LongVector.broadcast(LONGS, Long.MIN_VALUE);
        LongVector maximum = identity;
        for (int i = start; i < end; i += LANES) {
            VectorMask<Long> candidates =
                    LongVector.fromArray(LONGS, ranks, i - start).lt(rank + 1).and(laneIndexes.lt(end - i));
            maximum = maximum.max(identity.blend(LongVector.fromArray(LONGS, keys, i), candidates));
        }
        return maximum.reduceLanes(VectorOperators.MAX);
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

    /** Returns true if each key in [start, end) is less than the next. */
    static boolean isIncreasing(long[] keys, int start, int end) {
        LongVector laneIndexes = LongVector.fromArray(LONGS, LANE_INDEXES, 0);
        for (int i = start + 1; i < end; i += LANES) {
            LongVector previous = LongVector.fromArray(LONGS, keys, i - 1);
            if (LongVector.fromArray(LONGS, keys, i)
                    .compare(VectorOperators.LE, previous)
                    .and(laneIndexes.lt(end - i))
                    .anyTrue()) {
                return false;
            }
        }
        return true;
    }

    /**
     * Writes 31-bit prefixes in the order of the keys: their leading bits within the range that they span. Long.MIN_VALUE
     * and Long.MAX_VALUE, which stand for NULL, do not widen the range, and take the extreme prefixes.
     *
     * @return true if only equal keys have equal prefixes
     */
    static boolean computePrefixes(long[] keys, int count, int[] prefixes) {
        LongVector laneIndexes = LongVector.fromArray(LONGS, LANE_INDEXES, 0);
        LongVector minima = LongVector.broadcast(LONGS, Long.MAX_VALUE - 1);
        LongVector maxima = LongVector.broadcast(LONGS, Long.MIN_VALUE + 1);
        for (int i = 0; i < count; i += LANES) {
            LongVector key = LongVector.fromArray(LONGS, keys, i);
            VectorMask<Long> ordinary = key.lt(Long.MAX_VALUE)
                    .and(key.compare(VectorOperators.GT, Long.MIN_VALUE))
                    .and(laneIndexes.lt(count - i));
            minima = minima.min(minima.blend(key, ordinary));
            maxima = maxima.max(maxima.blend(key, ordinary));
        }
        long minimum = minima.reduceLanes(VectorOperators.MIN);
        long maximum = Math.max(minimum, maxima.reduceLanes(VectorOperators.MAX));
        int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum) - (Integer.SIZE - 2));
        for (int i = 0; i < count; i += LANES) {
            LongVector key = LongVector.fromArray(LONGS, keys, i);
            LongVector prefix = key.sub(minimum)
                    .lanewise(VectorOperators.LSHR, shift)
                    .add(1)
                    .blend(0, key.eq(Long.MIN_VALUE))
                    .blend(Integer.MAX_VALUE, key.eq(Long.MAX_VALUE));
            ((IntVector) prefix.convertShape(VectorOperators.L2I, NARROW_INTS, 0)).intoArray(prefixes, i);
        }
        return shift == 0;
    }
}
