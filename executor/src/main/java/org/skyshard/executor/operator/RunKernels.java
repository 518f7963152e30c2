package org.skyshard.executor.operator;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;
import org.skyshard.common.vector.Bitmaps;

/**
 * Fills run i of {@code target}, rows {@code [runOffsets[i], runOffsets[i + 1])}, with {@code values[runRows[i]]}. Whole
 * vectors are stored, and the next run overwrites the excess, so the target needs {@link #SPARE_ROW_COUNT} more rows.
 */
public final class RunKernels {
    public static final int SPARE_ROW_COUNT = IntVector.SPECIES_PREFERRED.length();

    private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;

    private RunKernels() {}

    public static double[] expandValues(
            double[] values, int[] runRows, int[] runOffsets, int runCount, double[] target) {
        for (int run = 0; run < runCount; run++) {
            DoubleVector vector = DoubleVector.broadcast(DOUBLES, values[runRows[run]]);
            for (int row = runOffsets[run]; row < runOffsets[run + 1]; row += DOUBLES.length()) {
                vector.intoArray(target, row);
            }
        }
        return target;
    }

    public static float[] expandValues(float[] values, int[] runRows, int[] runOffsets, int runCount, float[] target) {
        for (int run = 0; run < runCount; run++) {
            FloatVector vector = FloatVector.broadcast(FLOATS, values[runRows[run]]);
            for (int row = runOffsets[run]; row < runOffsets[run + 1]; row += FLOATS.length()) {
                vector.intoArray(target, row);
            }
        }
        return target;
    }

    public static long[] expandValues(long[] values, int[] runRows, int[] runOffsets, int runCount, long[] target) {
        for (int run = 0; run < runCount; run++) {
            LongVector vector = LongVector.broadcast(LONGS, values[runRows[run]]);
            for (int row = runOffsets[run]; row < runOffsets[run + 1]; row += LONGS.length()) {
                vector.intoArray(target, row);
            }
        }
        return target;
    }

    public static int[] expandValues(int[] values, int[] runRows, int[] runOffsets, int runCount, int[] target) {
        for (int run = 0; run < runCount; run++) {
            IntVector vector = IntVector.broadcast(INTS, values[runRows[run]]);
            for (int row = runOffsets[run]; row < runOffsets[run + 1]; row += INTS.length()) {
                vector.intoArray(target, row);
            }
        }
        return target;
    }

    /** The same for bitmaps, which need no spare rows. */
    public static long[] expandBits(long[] bits, int[] runRows, int[] runOffsets, int runCount, long[] target) {
        int wordCount = Bitmaps.getWordCount(runOffsets[runCount]);
        Arrays.fill(target, 0, wordCount, 0);
        // A run whose bit differs from the previous one inverts the rest of its word, and then all later words.
        long previousBit = 0;
        for (int firstRun = 0; firstRun < runCount; firstRun += Long.SIZE) {
            int count = Math.min(Long.SIZE, runCount - firstRun);
            long runBits = 0;
            for (int index = 0; index < count; index++) {
                int row = runRows[firstRun + index];
                runBits |= (bits[row >>> 6] >>> row & 1) << index;
            }
            long changes = (runBits ^ (runBits << 1 | previousBit)) & -1L >>> -count;
            previousBit = runBits >>> 63;
            for (; changes != 0; changes &= changes - 1) {
                int row = runOffsets[firstRun + Long.numberOfTrailingZeros(changes)];
                target[row >>> 6] ^= -1L << row;
            }
        }
        long inversion = 0;
        for (int word = 0; word < wordCount; word++) {
            long wordBits = target[word];
            target[word] = wordBits ^ inversion;
            inversion ^= wordBits >> 63;
        }
        return target;
    }
}
