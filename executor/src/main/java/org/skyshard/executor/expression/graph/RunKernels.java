package org.skyshard.executor.expression.graph;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Fills run i of {@code target}, rows {@code [runOffsets[i], runOffsets[i + 1])}, with {@code values[runRows[i]]}. Whole
 * vectors are stored, and the next run overwrites the excess, so the target needs {@link #SPARE_ROW_COUNT} more rows.
 */
final class RunKernels {
    static final int SPARE_ROW_COUNT = IntVector.SPECIES_PREFERRED.length();

    private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;

    private RunKernels() {}

    static double[] expandValues(double[] values, int[] runRows, int[] runOffsets, int runCount, double[] target) {
        for (int run = 0; run < runCount; run++) {
            DoubleVector vector = DoubleVector.broadcast(DOUBLES, values[runRows[run]]);
            for (int row = runOffsets[run]; row < runOffsets[run + 1]; row += DOUBLES.length()) {
                vector.intoArray(target, row);
            }
        }
        return target;
    }

    static float[] expandValues(float[] values, int[] runRows, int[] runOffsets, int runCount, float[] target) {
        for (int run = 0; run < runCount; run++) {
            FloatVector vector = FloatVector.broadcast(FLOATS, values[runRows[run]]);
            for (int row = runOffsets[run]; row < runOffsets[run + 1]; row += FLOATS.length()) {
                vector.intoArray(target, row);
            }
        }
        return target;
    }

    static long[] expandValues(long[] values, int[] runRows, int[] runOffsets, int runCount, long[] target) {
        for (int run = 0; run < runCount; run++) {
            LongVector vector = LongVector.broadcast(LONGS, values[runRows[run]]);
            for (int row = runOffsets[run]; row < runOffsets[run + 1]; row += LONGS.length()) {
                vector.intoArray(target, row);
            }
        }
        return target;
    }

    static int[] expandValues(int[] values, int[] runRows, int[] runOffsets, int runCount, int[] target) {
        for (int run = 0; run < runCount; run++) {
            IntVector vector = IntVector.broadcast(INTS, values[runRows[run]]);
            for (int row = runOffsets[run]; row < runOffsets[run + 1]; row += INTS.length()) {
                vector.intoArray(target, row);
            }
        }
        return target;
    }
}
