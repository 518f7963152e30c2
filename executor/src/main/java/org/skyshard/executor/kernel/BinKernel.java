package org.skyshard.executor.kernel;

import org.skyshard.common.DataType;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;

/** The key of a histogram in one pass: FLOOR of a REAL or DOUBLE, multiplied or divided by a constant. A divisor is not 0. */
public record BinKernel(boolean divides, double constant) implements Kernel {
    public Operation toOperation() {
        return new Operation(this, DataType.DOUBLE, 2 * Operation.SIMD_NANOS);
    }

    @Override
    public ColumnVector apply(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        double[] results = output.getDoubles(rowCount);
        if (arguments[0] instanceof FloatColumn(float[] values)) {
            computeBins(values, rowCount, results);
        } else {
            computeBins(((DoubleColumn) arguments[0]).values(), rowCount, results);
        }
        return new DoubleColumn(results);
    }

    private void computeBins(float[] values, int rowCount, double[] results) {
        if (divides) {
            for (int row = 0; row < rowCount; row++) {
                results[row] = Math.floor(values[row] / constant);
            }
        } else {
            for (int row = 0; row < rowCount; row++) {
                results[row] = Math.floor(values[row] * constant);
            }
        }
    }

    private void computeBins(double[] values, int rowCount, double[] results) {
        if (divides) {
            for (int row = 0; row < rowCount; row++) {
                results[row] = Math.floor(values[row] / constant);
            }
        } else {
            for (int row = 0; row < rowCount; row++) {
                results[row] = Math.floor(values[row] * constant);
            }
        }
    }
}
