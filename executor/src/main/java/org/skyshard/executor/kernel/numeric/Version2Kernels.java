package org.skyshard.executor.kernel.numeric;

import static org.skyshard.executor.kernel.Operation.CALL_NANOS;

import org.skyshard.common.DataType;
import org.skyshard.common.sky.Sphere;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.executor.kernel.VectorBuffer;
import org.skyshard.plan.Function;

/** The functions whose last bit has changed since 0.1.0. All workers of a query must agree on it, or equal keys would form two groups. */
public final class Version2Kernels {
    private Version2Kernels() {}

    public static Operation createOperation(Function function) {
        return switch (function) {
            case VERSION_2_ATAN2 -> DoubleKernels.createBinaryCall(CALL_NANOS, StrictMath::atan2);
            case VERSION_2_POWER -> DoubleKernels.createBinaryCall(CALL_NANOS, Power::computeWithoutMultiplication);
            case VERSION_2_DISTANCE -> new Operation(Version2Kernels::computeDistances, DataType.DOUBLE, CALL_NANOS);
            default -> throw new IllegalArgumentException("function " + function + " is not of plan version 2");
        };
    }

    private static ColumnVector computeDistances(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        double[] firstRa = ((DoubleColumn) arguments[0]).values();
        double[] firstDec = ((DoubleColumn) arguments[1]).values();
        double[] secondRa = ((DoubleColumn) arguments[2]).values();
        double[] secondDec = ((DoubleColumn) arguments[3]).values();
        double[] results = output.getDoubles(rowCount);
        for (int row = 0; row < rowCount; row++) {
            results[row] = Sphere.getVersion2Distance(firstRa[row], firstDec[row], secondRa[row], secondDec[row]);
        }
        return new DoubleColumn(results);
    }
}
