package org.skyshard.executor.kernel.numeric;

import org.skyshard.common.DataType;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.kernel.Kernel;
import org.skyshard.executor.kernel.Nulls;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.executor.kernel.VectorBuffer;
import org.skyshard.plan.Function;

/** The DECIMAL operations that need no BigInteger for usual values. A batch with any other value goes to the exact operation. */
final class DecimalKernels {
    /** A value whose high word is within this bound is below 10^38. */
    private static final long MAXIMUM_HIGH_WORD = 1L << 61;

    private DecimalKernels() {}

    static Operation createArithmetic(Function function, Operation exact) {
        Kernel kernel = (arguments, rowCount, output) -> {
            DecimalColumn left = (DecimalColumn) arguments[0];
            DecimalColumn right = (DecimalColumn) arguments[1];
            DecimalColumn result = new DecimalColumn(
                    new long[rowCount], new long[rowCount], Nulls.unite(left.nulls(), right.nulls(), rowCount));
            boolean isValid = function == Function.MULTIPLY
                    ? multiply(left, right, rowCount, result)
                    : add(left, right, function == Function.SUBTRACT ? -1 : 0, rowCount, result);
            for (int row = 0; row < rowCount; row++) {
                isValid &= result.high()[row] < MAXIMUM_HIGH_WORD && result.high()[row] > -MAXIMUM_HIGH_WORD;
            }
            return isValid ? result : exact.kernel().apply(arguments, rowCount, output);
        };
        return new Operation(kernel, DataType.DECIMAL, 4 * Operation.SCALAR_NANOS);
    }

    /** {@code longCast} converts BIGINT to the type of {@code exact}. */
    static Operation createCast(Kernel longCast, Operation exact) {
        Kernel kernel = (arguments, rowCount, output) -> {
            DecimalColumn column = (DecimalColumn) arguments[0];
            return fitsLongs(column, rowCount)
                    ? longCast.apply(
                            new ColumnVector[] {new LongColumn(column.low(), column.nulls())}, rowCount, output)
                    : exact.kernel().apply(arguments, rowCount, output);
        };
        return new Operation(kernel, exact.type(), 2 * Operation.SCALAR_NANOS);
    }

    static ColumnVector convertLongs(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        LongColumn column = (LongColumn) arguments[0];
        long[] high = new long[rowCount];
        long[] low = output.getLongs(rowCount);
        for (int row = 0; row < rowCount; row++) {
            low[row] = column.values()[row];
            high[row] = low[row] >> 63;
        }
        return new DecimalColumn(high, low, column.nulls());
    }

    /** Subtracts if {@code inversion} is -1. Returns false if a sum may have wrapped around. */
    private static boolean add(
            DecimalColumn left, DecimalColumn right, long inversion, int rowCount, DecimalColumn result) {
        long signs = 0;
        for (int row = 0; row < rowCount; row++) {
            long first = left.low()[row];
            long second = right.low()[row] ^ inversion;
            long low = first + second - inversion;
            long carry = ((first & second) | ((first | second) & ~low)) >>> 63;
            long secondHigh = right.high()[row] ^ inversion;
            long high = left.high()[row] + secondHigh + carry;
            signs |= (left.high()[row] ^ high) & (secondHigh ^ high);
            result.low()[row] = low;
            result.high()[row] = high;
        }
        return signs >= 0;
    }

    /** Returns false unless all factors have 64 bits. */
    private static boolean multiply(DecimalColumn left, DecimalColumn right, int rowCount, DecimalColumn result) {
        for (int row = 0; row < rowCount; row++) {
            result.low()[row] = left.low()[row] * right.low()[row];
            result.high()[row] = Math.multiplyHigh(left.low()[row], right.low()[row]);
        }
        return fitsLongs(left, rowCount) && fitsLongs(right, rowCount);
    }

    private static boolean fitsLongs(DecimalColumn column, int rowCount) {
        long excess = 0;
        for (int row = 0; row < rowCount; row++) {
            excess |= column.high()[row] ^ (column.low()[row] >> 63);
        }
        return excess == 0;
    }
}
