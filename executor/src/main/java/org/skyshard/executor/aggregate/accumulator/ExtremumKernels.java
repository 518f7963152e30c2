package org.skyshard.executor.aggregate.accumulator;

import static org.skyshard.executor.aggregate.input.ValueKernels.DOUBLES;
import static org.skyshard.executor.aggregate.input.ValueKernels.FLOATS;
import static org.skyshard.executor.aggregate.input.ValueKernels.LANES;
import static org.skyshard.executor.aggregate.input.ValueKernels.NARROW_LANES;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorOperators;
import org.skyshard.executor.aggregate.input.LaneMasks;
import org.skyshard.executor.operator.ArrayLease;

/**
 * Finds the least and the greatest value of each run, ignoring NaN and the positions that are not in {@code valid}. A
 * run without a value has a minimum above its maximum. The values need {@link ArrayLease#PADDING}.
 */
final class ExtremumKernels {
    private ExtremumKernels() {}

    static void findExtrema(double[] values, long[] valid, Grouping grouping, double[] minima, double[] maxima) {
        int[] starts = grouping.getRunStarts();
        int[] ends = grouping.getRunEnds();
        for (int run = 0; run < grouping.getRunCount(); run++) {
            DoubleVector minimum = DoubleVector.broadcast(DOUBLES, Double.POSITIVE_INFINITY);
            DoubleVector maximum = DoubleVector.broadcast(DOUBLES, Double.NEGATIVE_INFINITY);
            for (int start = starts[run], end = ends[run]; start < end; start += Long.SIZE) {
                long bits = extractBits(valid, start, end);
                for (int i = start; bits != 0; i += LANES, bits >>>= LANES) {
                    DoubleVector vector = LaneMasks.nullifyLanes(DoubleVector.fromArray(DOUBLES, values, i), bits);
                    minimum = minimum.blend(vector, vector.lt(minimum));
                    maximum = maximum.blend(vector, maximum.lt(vector));
                }
            }
            minima[run] = minimum.reduceLanes(VectorOperators.MIN);
            maxima[run] = maximum.reduceLanes(VectorOperators.MAX);
        }
    }

    static void findExtrema(float[] values, long[] valid, Grouping grouping, double[] minima, double[] maxima) {
        int[] starts = grouping.getRunStarts();
        int[] ends = grouping.getRunEnds();
        for (int run = 0; run < grouping.getRunCount(); run++) {
            FloatVector minimum = FloatVector.broadcast(FLOATS, Float.POSITIVE_INFINITY);
            FloatVector maximum = FloatVector.broadcast(FLOATS, Float.NEGATIVE_INFINITY);
            for (int start = starts[run], end = ends[run]; start < end; start += Long.SIZE) {
                long bits = extractBits(valid, start, end);
                for (int i = start; bits != 0; i += NARROW_LANES, bits >>>= NARROW_LANES) {
                    FloatVector vector = LaneMasks.nullifyLanes(FloatVector.fromArray(FLOATS, values, i), bits);
                    minimum = minimum.blend(vector, vector.lt(minimum));
                    maximum = maximum.blend(vector, maximum.lt(vector));
                }
            }
            minima[run] = minimum.reduceLanes(VectorOperators.MIN);
            maxima[run] = maximum.reduceLanes(VectorOperators.MAX);
        }
    }

    /** Returns up to 64 bits of [start, end), which is not empty. The bitmap has one word to spare. */
    static long extractBits(long[] bitmap, int start, int end) {
        long bits = bitmap[start >>> 6] >>> start | bitmap[(start >>> 6) + 1] << 1 << ~start;
        return bits & -1L >>> Math.max(0, start + Long.SIZE - end);
    }
}
