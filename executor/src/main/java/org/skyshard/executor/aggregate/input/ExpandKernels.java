package org.skyshard.executor.aggregate.input;

import static org.skyshard.executor.aggregate.input.ValueKernels.DOUBLES;
import static org.skyshard.executor.aggregate.input.ValueKernels.FLOATS;
import static org.skyshard.executor.aggregate.input.ValueKernels.LANES;
import static org.skyshard.executor.aggregate.input.ValueKernels.NARROW_LANES;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorMask;
import org.skyshard.executor.operator.ArrayLease;

/** Copies consecutive values to the rows that are set in a bitmap. Arrays need {@link ArrayLease#PADDING}. */
public final class ExpandKernels {
    private ExpandKernels() {}

    /** Returns true if these loops beat a scalar one over the selected rows. */
    public static boolean isFaster(int selectedCount, int rowCount) {
        return LaneMasks.HAS_MASK_REGISTERS && 4L * selectedCount > rowCount;
    }

    public static float[] expandValues(float[] values, long[] selected, int rowCount, float[] output) {
        for (int row = 0, position = 0; row < rowCount; row += NARROW_LANES) {
            VectorMask<Float> mask = VectorMask.fromLong(FLOATS, selected[row >>> 6] >>> row);
            FloatVector.fromArray(FLOATS, values, position).expand(mask).intoArray(output, row);
            position += mask.trueCount();
        }
        return output;
    }

    public static double[] expandValues(double[] values, long[] selected, int rowCount, double[] output) {
        for (int row = 0, position = 0; row < rowCount; row += LANES) {
            VectorMask<Double> mask = VectorMask.fromLong(DOUBLES, selected[row >>> 6] >>> row);
            DoubleVector.fromArray(DOUBLES, values, position).expand(mask).intoArray(output, row);
            position += mask.trueCount();
        }
        return output;
    }
}
