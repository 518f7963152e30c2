package org.skyshard.executor.sort;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.plan.SortKey;

/** The vectorized first test of a top-N on a floating-point key. */
final class ThresholdKernels {
    private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;

    private ThresholdKernels() {}

    /**
     * Sets the bits of rows whose prefix certainly exceeds {@code limitPrefix}, and clears the others. Returns false, and
     * writes nothing, if no kernel applies.
     */
    static boolean markRejectedRows(ColumnVector column, int rowCount, SortKey key, long limitPrefix, long[] mask) {
        if (key.getNullsFirst() || limitPrefix == Long.MAX_VALUE) {
            return false;
        }
        int sign = key.getDescending() ? -1 : 1;
        double limit = sign * SortWords.decodeDouble(key.getDescending() ? ~limitPrefix : limitPrefix);
        int wordCount = rowCount >>> 6;
        if (column instanceof DoubleColumn(double[] values)) {
            markDoubles(values, wordCount, sign, limit, mask);
        } else if (column instanceof FloatColumn(float[] values)) {
            markFloats(values, wordCount, sign, (float) limit, mask);
        } else {
            return false;
        }
        Arrays.fill(mask, wordCount, Bitmaps.getWordCount(rowCount), 0);
        return true;
    }

    private static void markDoubles(double[] values, int wordCount, double sign, double limit, long[] mask) {
        for (int word = 0; word < wordCount; word++) {
            long accepted = 0;
            for (int lane = 0; lane < Long.SIZE; lane += DOUBLES.length()) {
                accepted |= DoubleVector.fromArray(DOUBLES, values, word * Long.SIZE + lane)
                                .mul(sign)
                                .compare(VectorOperators.LE, limit)
                                .toLong()
                        << lane;
            }
            mask[word] = ~accepted;
        }
    }

    private static void markFloats(float[] values, int wordCount, float sign, float limit, long[] mask) {
        for (int word = 0; word < wordCount; word++) {
            long accepted = 0;
            for (int lane = 0; lane < Long.SIZE; lane += FLOATS.length()) {
                accepted |= FloatVector.fromArray(FLOATS, values, word * Long.SIZE + lane)
                                .mul(sign)
                                .compare(VectorOperators.LE, limit)
                                .toLong()
                        << lane;
            }
            mask[word] = ~accepted;
        }
    }
}
