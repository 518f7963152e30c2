package org.skyshard.storage.merge;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;

/**
 * Stores the leading values of each of 2 to 4 sources, in order, in the target's rows whose bits are set in its mask. Each source has 16
 * spare elements, and the target has one for each bit. The vector loops always take four sources, repeating the last one.
 */
final class DepositKernels {
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;

    /** Processors with 128-bit vectors have no expand instruction. */
    static final boolean VECTORIZED = INTS.vectorBitSize() == 256 || INTS.vectorBitSize() == 512;

    static final int MAXIMUM_SOURCE_COUNT = 4;

    private DepositKernels() {}

    static void depositValues(ColumnVector[] sources, long[][] masks, int[] target) {
        int third = Math.min(2, sources.length - 1);
        int fourth = sources.length - 1;
        int[] values0 = ((IntColumn) sources[0]).values();
        int[] values1 = ((IntColumn) sources[1]).values();
        int[] values2 = ((IntColumn) sources[third]).values();
        int[] values3 = ((IntColumn) sources[fourth]).values();
        for (int row = 0, next0 = 0, next1 = 0, next2 = 0, next3 = 0;
                row < Long.SIZE * masks[0].length;
                row += INTS.length()) {
            VectorMask<Integer> rows0 =
                    VectorMask.fromLong(INTS, masks[0][row >>> 6] >>> row & ((1L << INTS.length()) - 1));
            VectorMask<Integer> rows1 =
                    VectorMask.fromLong(INTS, masks[1][row >>> 6] >>> row & ((1L << INTS.length()) - 1));
            VectorMask<Integer> rows2 =
                    VectorMask.fromLong(INTS, masks[third][row >>> 6] >>> row & ((1L << INTS.length()) - 1));
            VectorMask<Integer> rows3 =
                    VectorMask.fromLong(INTS, masks[fourth][row >>> 6] >>> row & ((1L << INTS.length()) - 1));
            IntVector.fromArray(INTS, values0, next0)
                    .expand(rows0)
                    .blend(IntVector.fromArray(INTS, values1, next1).expand(rows1), rows1)
                    .blend(IntVector.fromArray(INTS, values2, next2).expand(rows2), rows2)
                    .blend(IntVector.fromArray(INTS, values3, next3).expand(rows3), rows3)
                    .intoArray(target, row);
            next0 += rows0.trueCount();
            next1 += rows1.trueCount();
            next2 += rows2.trueCount();
            next3 += rows3.trueCount();
        }
    }

    static void depositValues(ColumnVector[] sources, long[][] masks, long[] target) {
        int third = Math.min(2, sources.length - 1);
        int fourth = sources.length - 1;
        long[] values0 = ((LongColumn) sources[0]).values();
        long[] values1 = ((LongColumn) sources[1]).values();
        long[] values2 = ((LongColumn) sources[third]).values();
        long[] values3 = ((LongColumn) sources[fourth]).values();
        for (int row = 0, next0 = 0, next1 = 0, next2 = 0, next3 = 0;
                row < Long.SIZE * masks[0].length;
                row += LONGS.length()) {
            VectorMask<Long> rows0 =
                    VectorMask.fromLong(LONGS, masks[0][row >>> 6] >>> row & ((1L << LONGS.length()) - 1));
            VectorMask<Long> rows1 =
                    VectorMask.fromLong(LONGS, masks[1][row >>> 6] >>> row & ((1L << LONGS.length()) - 1));
            VectorMask<Long> rows2 =
                    VectorMask.fromLong(LONGS, masks[third][row >>> 6] >>> row & ((1L << LONGS.length()) - 1));
            VectorMask<Long> rows3 =
                    VectorMask.fromLong(LONGS, masks[fourth][row >>> 6] >>> row & ((1L << LONGS.length()) - 1));
            LongVector.fromArray(LONGS, values0, next0)
                    .expand(rows0)
                    .blend(LongVector.fromArray(LONGS, values1, next1).expand(rows1), rows1)
                    .blend(LongVector.fromArray(LONGS, values2, next2).expand(rows2), rows2)
                    .blend(LongVector.fromArray(LONGS, values3, next3).expand(rows3), rows3)
                    .intoArray(target, row);
            next0 += rows0.trueCount();
            next1 += rows1.trueCount();
            next2 += rows2.trueCount();
            next3 += rows3.trueCount();
        }
    }

    static void depositValues(ColumnVector[] sources, long[][] masks, float[] target) {
        int third = Math.min(2, sources.length - 1);
        int fourth = sources.length - 1;
        float[] values0 = ((FloatColumn) sources[0]).values();
        float[] values1 = ((FloatColumn) sources[1]).values();
        float[] values2 = ((FloatColumn) sources[third]).values();
        float[] values3 = ((FloatColumn) sources[fourth]).values();
        for (int row = 0, next0 = 0, next1 = 0, next2 = 0, next3 = 0;
                row < Long.SIZE * masks[0].length;
                row += FLOATS.length()) {
            VectorMask<Float> rows0 =
                    VectorMask.fromLong(FLOATS, masks[0][row >>> 6] >>> row & ((1L << FLOATS.length()) - 1));
            VectorMask<Float> rows1 =
                    VectorMask.fromLong(FLOATS, masks[1][row >>> 6] >>> row & ((1L << FLOATS.length()) - 1));
            VectorMask<Float> rows2 =
                    VectorMask.fromLong(FLOATS, masks[third][row >>> 6] >>> row & ((1L << FLOATS.length()) - 1));
            VectorMask<Float> rows3 =
                    VectorMask.fromLong(FLOATS, masks[fourth][row >>> 6] >>> row & ((1L << FLOATS.length()) - 1));
            FloatVector.fromArray(FLOATS, values0, next0)
                    .expand(rows0)
                    .blend(FloatVector.fromArray(FLOATS, values1, next1).expand(rows1), rows1)
                    .blend(FloatVector.fromArray(FLOATS, values2, next2).expand(rows2), rows2)
                    .blend(FloatVector.fromArray(FLOATS, values3, next3).expand(rows3), rows3)
                    .intoArray(target, row);
            next0 += rows0.trueCount();
            next1 += rows1.trueCount();
            next2 += rows2.trueCount();
            next3 += rows3.trueCount();
        }
    }

    static void depositValues(ColumnVector[] sources, long[][] masks, double[] target) {
        int third = Math.min(2, sources.length - 1);
        int fourth = sources.length - 1;
        double[] values0 = ((DoubleColumn) sources[0]).values();
        double[] values1 = ((DoubleColumn) sources[1]).values();
        double[] values2 = ((DoubleColumn) sources[third]).values();
        double[] values3 = ((DoubleColumn) sources[fourth]).values();
        for (int row = 0, next0 = 0, next1 = 0, next2 = 0, next3 = 0;
                row < Long.SIZE * masks[0].length;
                row += DOUBLES.length()) {
            VectorMask<Double> rows0 =
                    VectorMask.fromLong(DOUBLES, masks[0][row >>> 6] >>> row & ((1L << DOUBLES.length()) - 1));
            VectorMask<Double> rows1 =
                    VectorMask.fromLong(DOUBLES, masks[1][row >>> 6] >>> row & ((1L << DOUBLES.length()) - 1));
            VectorMask<Double> rows2 =
                    VectorMask.fromLong(DOUBLES, masks[third][row >>> 6] >>> row & ((1L << DOUBLES.length()) - 1));
            VectorMask<Double> rows3 =
                    VectorMask.fromLong(DOUBLES, masks[fourth][row >>> 6] >>> row & ((1L << DOUBLES.length()) - 1));
            DoubleVector.fromArray(DOUBLES, values0, next0)
                    .expand(rows0)
                    .blend(DoubleVector.fromArray(DOUBLES, values1, next1).expand(rows1), rows1)
                    .blend(DoubleVector.fromArray(DOUBLES, values2, next2).expand(rows2), rows2)
                    .blend(DoubleVector.fromArray(DOUBLES, values3, next3).expand(rows3), rows3)
                    .intoArray(target, row);
            next0 += rows0.trueCount();
            next1 += rows1.trueCount();
            next2 += rows2.trueCount();
            next3 += rows3.trueCount();
        }
    }
}
