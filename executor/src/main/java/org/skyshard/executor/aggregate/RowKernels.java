package org.skyshard.executor.aggregate;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.skyshard.common.vector.Bitmaps;

/** Vector loops over row indexes and small integer codes. */
final class RowKernels {
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    static final int LANES = INTS.length();

    private RowKernels() {}

    /** Returns the bitmap of the first {@code count} codes that equal {@code code}. */
    static long[] findCode(int[] codes, int count, int code) {
        long[] bitmap = Bitmaps.allocate(count);
        for (int word = 0; word < count >>> 6; word++) {
            long bits = 0;
            for (int i = 0; i < Long.SIZE; i += LANES) {
                bits |= IntVector.fromArray(INTS, codes, (word << 6) + i)
                                .eq(code)
                                .toLong()
                        << i;
            }
            bitmap[word] = bits;
        }
        for (int i = count & -Long.SIZE; i < count; i++) {
            bitmap[i >>> 6] |= (codes[i] == code ? 1L : 0) << i;
        }
        return bitmap;
    }

    /**
     * As {@link KeyKernels#rankKeys}, with twice as many lanes, for prefixes that are not negative. Summing the sign bits
     * of four differences at a time keeps the latency of the accumulation off the critical path.
     */
    static void rankPrefixes(int[] prefixes, int start, int end, int[] ranks) {
        int unrolledEnd = end - (end - start & 3);
        for (int i = start; i < end; i += LANES) {
            IntVector vector = IntVector.fromArray(INTS, prefixes, i);
            IntVector counts = IntVector.zero(INTS);
            int other = start;
            for (; other < unrolledEnd; other += 4) {
                IntVector firstPair = testLess(prefixes[other], vector).add(testLess(prefixes[other + 1], vector));
                IntVector secondPair = testLess(prefixes[other + 2], vector).add(testLess(prefixes[other + 3], vector));
                counts = counts.add(firstPair.add(secondPair));
            }
            for (; other < end; other++) {
                counts = counts.add(testLess(prefixes[other], vector));
            }
            counts.intoArray(ranks, i - start);
        }
    }

    private static IntVector testLess(int value, IntVector vector) {
        return IntVector.broadcast(INTS, value).sub(vector).lanewise(VectorOperators.LSHR, 31);
    }
}
