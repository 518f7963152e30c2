package org.skyshard.executor.kernel;

import java.util.Arrays;
import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.executor.hash.KeyHashes;

/** Functions that accept arguments of any type. */
public final class ControlKernels {
    private ControlKernels() {}

    /** Returns an operation that fails for any row, with its VARCHAR argument as the message. */
    public static Operation createFailure(DataType type) {
        Kernel kernel = (arguments, rowCount, output) -> {
            throw new SkyshardException(ErrorCode.INVALID_QUERY, String.valueOf(arguments[0].getObject(0)));
        };
        return new Operation(kernel, type, Operation.CALL_NANOS, true);
    }

    /** Returns a hash of all arguments, uniform in [0, 1). */
    public static Operation createRandom() {
        Kernel kernel = (arguments, rowCount, output) -> {
            int[] rows = output.getInts(rowCount);
            Arrays.setAll(rows, row -> row);
            long[] hashes = output.getLongs(rowCount);
            KeyHashes.hashRows(List.of(arguments), rows, rowCount, hashes);
            double[] results = output.getDoubles(rowCount);
            for (int row = 0; row < rowCount; row++) {
                results[row] = (hashes[row] >>> 11) * 0x1p-53;
            }
            return new DoubleColumn(results);
        };
        return new Operation(kernel, DataType.DOUBLE, 4 * Operation.SCALAR_NANOS);
    }
}
