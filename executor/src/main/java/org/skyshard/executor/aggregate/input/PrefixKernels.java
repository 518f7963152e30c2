package org.skyshard.executor.aggregate.input;

import static org.skyshard.executor.aggregate.input.ValueKernels.INTS;
import static org.skyshard.executor.aggregate.input.ValueKernels.LANES;
import static org.skyshard.executor.aggregate.input.ValueKernels.LONGS;
import static org.skyshard.executor.aggregate.input.ValueKernels.NARROW_LANES;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import org.skyshard.executor.hash.LanePacking;
import org.skyshard.executor.operator.ArrayLease;

/**
 * Vector loops over prefixes: integers in [0, 2^31) in the order of some {@link OrderedKeys}, of which twice as many fit a
 * vector. Arrays need {@link ArrayLease#PADDING}.
 */
public final class PrefixKernels {
    /** The bits above these, except the sign, can tell several segments apart. */
    private static final int PREFIX_BITS = 28;

    static final int MAXIMUM_PREFIX = (1 << PREFIX_BITS) - 1;
    static final int TAG_COUNT = 1 << Integer.SIZE - 1 - PREFIX_BITS;

    /** The most prefixes that {@link #rankPrefixes} ranks in one pass. */
    public static final int PASS_LENGTH = 3 * NARROW_LANES;

    private static final int SIGN_BIT = Integer.SIZE - 1;
    private static final int[] LANE_INDEXES = IntVector.zero(INTS).addIndex(1).toArray();

    private PrefixKernels() {}

    /**
     * Writes the prefixes of {@code keys[i] ^ inversion} for {@code count} keys from {@code start} on: their leading bits within the
     * range that they span, which leaves 0 and {@link #MAXIMUM_PREFIX} unused.
     *
     * @param valid the keys that count, from bit 0 on; the others get {@code nullPrefix}
     * @return true if only equal keys have equal prefixes
     */
    public static boolean computePrefixes(
            long[] keys, int start, int count, long[] valid, long inversion, int nullPrefix, int[] prefixes) {
        LongVector minima = LongVector.broadcast(LONGS, Long.MAX_VALUE);
        LongVector maxima = LongVector.broadcast(LONGS, Long.MIN_VALUE);
        for (int i = 0; i < count; i += LANES) {
            LongVector key = LongVector.fromArray(LONGS, keys, start + i).lanewise(VectorOperators.XOR, inversion);
            long bits = valid[i >>> 6] >>> i;
            minima = minima.min(LaneMasks.replaceLanes(key, bits, Long.MAX_VALUE));
            maxima = maxima.max(LaneMasks.replaceLanes(key, bits, Long.MIN_VALUE));
        }
        long[] extrema = new long[2 * LANES];
        minima.intoArray(extrema, 0);
        maxima.intoArray(extrema, LANES);
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int lane = 0; lane < LANES; lane++) {
            minimum = Math.min(minimum, extrema[lane]);
            maximum = Math.max(maximum, extrema[LANES + lane]);
        }
        int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum) - (PREFIX_BITS - 1));
        for (int i = 0; i < count; i += NARROW_LANES) {
            long bits = valid[i >>> 6] >>> i;
            LongVector first = shiftKeys(LongVector.fromArray(LONGS, keys, start + i), inversion, minimum, shift);
            LongVector second =
                    shiftKeys(LongVector.fromArray(LONGS, keys, start + i + LANES), inversion, minimum, shift);
            LanePacking.packLowWords(
                            LaneMasks.replaceLanes(first, bits, nullPrefix),
                            LaneMasks.replaceLanes(second, bits >>> LANES, nullPrefix))
                    .intoArray(prefixes, i);
        }
        return shift == 0;
    }

    /** Copies {@link #PASS_LENGTH} prefixes from {@code start} on, which then follow all those with a lesser tag. */
    static void tagPrefixes(int[] prefixes, int start, int tag, int[] output) {
        for (int i = 0; i < PASS_LENGTH; i += NARROW_LANES) {
            IntVector.fromArray(INTS, prefixes, start + i)
                    .or(tag << PREFIX_BITS)
                    .intoArray(output, start + i);
        }
    }

    /** Returns true if each prefix in [start, end) is less than the next. */
    static boolean isIncreasing(int[] prefixes, int start, int end) {
        for (int i = start + 1; i < end; i += NARROW_LANES) {
            if (IntVector.fromArray(INTS, prefixes, i)
                    .compare(VectorOperators.LE, IntVector.fromArray(INTS, prefixes, i - 1))
                    .and(maskFirstLanes(end - i))
                    .anyTrue()) {
                return false;
            }
        }
        return true;
    }

    /**
     * Writes for each prefix in [start, end) the number of lesser ones, from index 0 on. This is quadratic but free of
     * branches, and faster than sorting up to a few hundred prefixes. The sign of a difference is the comparison.
     */
    public static void rankPrefixes(int[] prefixes, int start, int end, int[] ranks) {
        int i = start;
        for (; end - i > 2 * NARROW_LANES; i += 3 * NARROW_LANES) {
            IntVector first = IntVector.fromArray(INTS, prefixes, i);
            IntVector second = IntVector.fromArray(INTS, prefixes, i + NARROW_LANES);
            IntVector third = IntVector.fromArray(INTS, prefixes, i + 2 * NARROW_LANES);
            IntVector firstRanks = IntVector.zero(INTS);
            IntVector secondRanks = firstRanks;
            IntVector thirdRanks = firstRanks;
            for (int other = start; other < end; other++) {
                IntVector prefix = IntVector.broadcast(INTS, prefixes[other]);
                firstRanks = countIfLess(firstRanks, prefix, first);
                secondRanks = countIfLess(secondRanks, prefix, second);
                thirdRanks = countIfLess(thirdRanks, prefix, third);
            }
            firstRanks.intoArray(ranks, i - start);
            secondRanks.intoArray(ranks, i - start + NARROW_LANES);
            thirdRanks.intoArray(ranks, i - start + 2 * NARROW_LANES);
        }
        if (i < end) {
            IntVector first = IntVector.fromArray(INTS, prefixes, i);
            IntVector second = IntVector.fromArray(INTS, prefixes, i + NARROW_LANES);
            IntVector firstRanks = IntVector.zero(INTS);
            IntVector secondRanks = firstRanks;
            for (int other = start; other < end; other++) {
                IntVector prefix = IntVector.broadcast(INTS, prefixes[other]);
                firstRanks = countIfLess(firstRanks, prefix, first);
                secondRanks = countIfLess(secondRanks, prefix, second);
            }
            firstRanks.intoArray(ranks, i - start);
            secondRanks.intoArray(ranks, i - start + NARROW_LANES);
        }
    }

    /** Returns the greatest prefix in [start, end) whose element of {@link #rankPrefixes} is at most {@code rank}. */
    public static int findRankedPrefix(int[] prefixes, int start, int end, int[] ranks, int rank) {
        IntVector maximum = IntVector.zero(INTS);
        for (int i = start; i < end; i += NARROW_LANES) {
            VectorMask<Integer> candidates =
                    IntVector.fromArray(INTS, ranks, i - start).lt(rank + 1).and(maskFirstLanes(end - i));
            maximum = maximum.max(IntVector.zero(INTS).blend(IntVector.fromArray(INTS, prefixes, i), candidates));
        }
        return maximum.reduceLanes(VectorOperators.MAX);
    }

    /** Returns the number of prefixes in [start, end) that are less than {@code pivot}. */
    public static int countLess(int[] prefixes, int start, int end, int pivot) {
        int count = 0;
        for (int i = start; i < end; i += NARROW_LANES) {
            count += IntVector.fromArray(INTS, prefixes, i)
                    .lt(pivot)
                    .and(maskFirstLanes(end - i))
                    .trueCount();
        }
        return count;
    }

    /**
     * Copies the prefixes in [start, end) that exceed {@code pivot}, or with an {@code inversion} of -1 those that are
     * less, to the start of {@code output}, and returns their count. The output may be the input if {@code start} is 0.
     */
    public static int copyGreater(int[] prefixes, int start, int end, int pivot, int inversion, int[] output) {
        int count = 0;
        for (int i = start; i < end; i += NARROW_LANES) {
            IntVector vector = IntVector.fromArray(INTS, prefixes, i);
            VectorMask<Integer> retained = vector.lanewise(VectorOperators.XOR, inversion)
                    .compare(VectorOperators.GT, pivot ^ inversion)
                    .and(maskFirstLanes(end - i));
            vector.compress(retained).intoArray(output, count);
            count += retained.trueCount();
        }
        return count;
    }

    /** Returns up to 64 bits, of which bit i is set if prefix {@code start + i} is before {@code end} and in [lower, upper]. */
    public static long findBetween(int[] prefixes, int start, int end, int lower, int upper) {
        long bits = 0;
        int length = Math.min(Long.SIZE, end - start);
        for (int i = 0; i < length; i += NARROW_LANES) {
            IntVector vector = IntVector.fromArray(INTS, prefixes, start + i);
            bits |= vector.max(lower).min(upper).eq(vector).toLong() << i;
        }
        return bits & -1L >>> Long.SIZE - length;
    }

    private static LongVector shiftKeys(LongVector keys, long inversion, long minimum, int shift) {
        return keys.lanewise(VectorOperators.XOR, inversion)
                .sub(minimum)
                .lanewise(VectorOperators.LSHR, shift)
                .add(1);
    }

    public static VectorMask<Integer> maskFirstLanes(int laneCount) {
        return IntVector.fromArray(INTS, LANE_INDEXES, 0).lt(laneCount);
    }

    private static IntVector countIfLess(IntVector counts, IntVector left, IntVector right) {
        return LaneMasks.HAS_MASK_REGISTERS
                ? counts.add(1, left.lt(right))
                : counts.add(left.sub(right).lanewise(VectorOperators.LSHR, SIGN_BIT));
    }
}
