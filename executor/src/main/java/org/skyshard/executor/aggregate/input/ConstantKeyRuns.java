package org.skyshard.executor.aggregate.input;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.ValueRuns;

/** Finds runs of a batch's rows, selected or not, in which all keys are constant. */
public final class ConstantKeyRuns {
    private ConstantKeyRuns() {}

    /** Returns null if a key has no long runs. It does not evaluate a key whose runs the batch knows. */
    public static RowBatch.@Nullable Runs findRuns(RowBatch batch, List<Integer> keyColumns, ArrayLease lease) {
        RowBatch.Runs combined = null;
        for (int column : keyColumns) {
            RowBatch.Runs runs = batch.findConstantRuns(column);
            runs = runs == null ? ValueRuns.findRuns(batch, column) : runs;
            if (runs == null) {
                return null;
            }
            combined = combined == null ? runs : intersectRuns(combined, runs, lease);
        }
        return combined;
    }

    private static RowBatch.Runs intersectRuns(RowBatch.Runs left, RowBatch.Runs right, ArrayLease lease) {
        int[] offsets = lease.takeInts(left.count() + right.count());
        offsets[0] = 0;
        int count = 0;
        for (int leftIndex = 1, rightIndex = 1; leftIndex <= left.count(); ) {
            int leftEnd = left.offsets()[leftIndex];
            int rightEnd = right.offsets()[rightIndex];
            offsets[++count] = Math.min(leftEnd, rightEnd);
            leftIndex += leftEnd <= rightEnd ? 1 : 0;
            rightIndex += rightEnd <= leftEnd ? 1 : 0;
        }
        return new RowBatch.Runs(offsets, count);
    }
}
