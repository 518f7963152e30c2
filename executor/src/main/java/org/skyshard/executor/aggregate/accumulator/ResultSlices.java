package org.skyshard.executor.aggregate.accumulator;

import java.util.Arrays;
import org.skyshard.common.Preemption;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.operator.ArrayLease;

/** Finalizes exact sums for a few groups at a time, because the digits of their products are many times larger than the states. */
final class ResultSlices {
    /** The digits of a slice take up to about 16 times as much. */
    private static final int SLICE_STATE_BYTES = 512 << 10;

    private static final int MINIMUM_SLICE_GROUP_COUNT = 64;

    @FunctionalInterface
    interface Finalizer {
        ColumnVector computeResults(int[] groups, int count);
    }

    private ResultSlices() {}

    /** @param stateBytes the size of one group's sums */
    static ColumnVector computeResults(int[] groups, int count, long stateBytes, Finalizer finalizer) {
        int sliceCount = (int) Math.max(MINIMUM_SLICE_GROUP_COUNT, SLICE_STATE_BYTES / Math.max(1, stateBytes));
        if (count <= sliceCount) {
            return finalizer.computeResults(groups, count);
        }
        ColumnVector first = finalizer.computeResults(groups, sliceCount);
        ColumnBuilder results = Vectors.createBuilder(first);
        results.reserve(count + ArrayLease.PADDING);
        results.appendRange(first, 0, sliceCount);
        for (int start = sliceCount; start < count; start += sliceCount) {
            int length = Math.min(sliceCount, count - start);
            Preemption.countSteps(length * stateBytes);
            results.appendRange(
                    finalizer.computeResults(
                            Arrays.copyOfRange(groups, start, start + length + ArrayLease.PADDING), length),
                    0,
                    length);
        }
        return results.build();
    }
}
