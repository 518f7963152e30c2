package org.skyshard.executor.operator;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;
import org.skyshard.common.vector.Bitmaps;

/** SIMD loops that copy the rows whose bits are set in {@code mask} from {@code source} to {@code target}. */
public final class BlendKernels {
    private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;

    private BlendKernels() {}

    public static void blendRows(double[] source, long[] mask, int rowCount, double[] target) {
        int vectorEnd = DOUBLES.loopBound(rowCount);
        for (int row = 0; row < vectorEnd; row += DOUBLES.length()) {
            DoubleVector.fromArray(DOUBLES, target, row)
                    .blend(
                            DoubleVector.fromArray(DOUBLES, source, row),
                            VectorMask.fromLong(DOUBLES, mask[row >>> 6] >>> row))
                    .intoArray(target, row);
        }
        for (int row = vectorEnd; row < rowCount; row++) {
            target[row] = Bitmaps.isSet(mask, row) ? source[row] : target[row];
        }
    }

    public static void blendRows(float[] source, long[] mask, int rowCount, float[] target) {
        int vectorEnd = FLOATS.loopBound(rowCount);
        for (int row = 0; row < vectorEnd; row += FLOATS.length()) {
            FloatVector.fromArray(FLOATS, target, row)
                    .blend(
                            FloatVector.fromArray(FLOATS, source, row),
                            VectorMask.fromLong(FLOATS, mask[row >>> 6] >>> row))
                    .intoArray(target, row);
        }
        for (int row = vectorEnd; row < rowCount; row++) {
            target[row] = Bitmaps.isSet(mask, row) ? source[row] : target[row];
        }
    }

    public static void blendRows(long[] source, long[] mask, int rowCount, long[] target) {
        int vectorEnd = LONGS.loopBound(rowCount);
        for (int row = 0; row < vectorEnd; row += LONGS.length()) {
            LongVector.fromArray(LONGS, target, row)
                    .blend(
                            LongVector.fromArray(LONGS, source, row),
                            VectorMask.fromLong(LONGS, mask[row >>> 6] >>> row))
                    .intoArray(target, row);
        }
        for (int row = vectorEnd; row < rowCount; row++) {
            target[row] = Bitmaps.isSet(mask, row) ? source[row] : target[row];
        }
    }

    public static void blendRows(int[] source, long[] mask, int rowCount, int[] target) {
        int vectorEnd = INTS.loopBound(rowCount);
        for (int row = 0; row < vectorEnd; row += INTS.length()) {
            IntVector.fromArray(INTS, target, row)
                    .blend(IntVector.fromArray(INTS, source, row), VectorMask.fromLong(INTS, mask[row >>> 6] >>> row))
                    .intoArray(target, row);
        }
        for (int row = vectorEnd; row < rowCount; row++) {
            target[row] = Bitmaps.isSet(mask, row) ? source[row] : target[row];
        }
    }
}
