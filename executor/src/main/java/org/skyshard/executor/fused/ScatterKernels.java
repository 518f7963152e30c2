package org.skyshard.executor.fused;

import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Updates one word of the cell of each of {@code count} buffered rows. Any test in these loops would add half of their time. */
final class ScatterKernels {
    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;

    private ScatterKernels() {}

    static void addWords(long[] indexes, long[] addends, int count, long[] cells) {
        for (int row = 0; row < count; row++) {
            cells[(int) indexes[row]] += addends[row];
        }
    }

    static void addConstant(long[] indexes, long addend, int count, long[] cells) {
        for (int row = 0; row < count; row++) {
            cells[(int) indexes[row]] += addend;
        }
    }

    /** Keeps the greatest {@link Word#encodeExtremum} of the values that are not NULL, which are given as bits. */
    static void addExtrema(long[] indexes, long[] values, int count, long[] cells) {
        for (int row = 0; row < count; row++) {
            double value = Double.longBitsToDouble(values[row]);
            long key = Word.encodeExtremum(value);
            if (Long.compareUnsigned(key, cells[(int) indexes[row]]) > 0 && !Double.isNaN(value)) {
                cells[(int) indexes[row]] = key;
            }
        }
    }

    /** Returns a bit for each of the 64 words from {@code start} on that is at least {@code minimum}. */
    static long findLargeWords(long[] words, int start, long minimum) {
        long bits = 0;
        for (int lane = 0; lane < Long.SIZE; lane += LONGS.length()) {
            bits |= LongVector.fromArray(LONGS, words, start + lane)
                            .compare(VectorOperators.GE, minimum)
                            .toLong()
                    << lane;
        }
        return bits;
    }
}
