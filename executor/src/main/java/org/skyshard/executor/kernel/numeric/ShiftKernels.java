package org.skyshard.executor.kernel.numeric;

import org.skyshard.common.DataType;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.kernel.Kernel;
import org.skyshard.executor.kernel.Nulls;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.plan.Function;

/** Arithmetic shifts of BIGINT values. Bits that leave the word are discarded, so no row fails. */
public final class ShiftKernels {
    private ShiftKernels() {}

    /** {@code function} is SHIFT_LEFT or SHIFT_RIGHT. */
    public static Operation createShift(Function function) {
        int direction = function == Function.SHIFT_LEFT ? 1 : -1;
        Kernel kernel = (arguments, rowCount, output) -> {
            LongColumn operands = (LongColumn) arguments[0];
            LongColumn bitCounts = (LongColumn) arguments[1];
            long[] results = output.getLongs(rowCount);
            long[] values = operands.values();
            long[] counts = bitCounts.values();
            if (!hasUsualCounts(counts, rowCount)) {
                for (int row = 0; row < rowCount; row++) {
                    results[row] = shiftLeft(values[row], direction * Math.clamp(counts[row], -Long.SIZE, Long.SIZE));
                }
            } else if (direction > 0) {
                for (int row = 0; row < rowCount; row++) {
                    results[row] = values[row] << counts[row];
                }
            } else {
                for (int row = 0; row < rowCount; row++) {
                    results[row] = values[row] >> counts[row];
                }
            }
            return new LongColumn(results, Nulls.unite(operands.nulls(), bitCounts.nulls(), rowCount));
        };
        return new Operation(kernel, DataType.BIGINT, Operation.SCALAR_NANOS);
    }

    /** Returns true if all counts are from 0 to 63. */
    private static boolean hasUsualCounts(long[] counts, int rowCount) {
        long usedBits = 0;
        for (int row = 0; row < rowCount; row++) {
            usedBits |= counts[row];
        }
        return (usedBits & -Long.SIZE) == 0;
    }

    private static long shiftLeft(long value, int bitCount) {
        if (bitCount < 0) {
            return value >> Math.min(-bitCount, Long.SIZE - 1);
        }
        return bitCount == Long.SIZE ? 0 : value << bitCount;
    }
}
