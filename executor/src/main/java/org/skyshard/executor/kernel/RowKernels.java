package org.skyshard.executor.kernel;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.Preemption;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;

/** Kernels that call a function for each row, for the functions that have no specialized loop. */
public final class RowKernels {
    private RowKernels() {}

    /** A function of non-NULL values, which are those of {@link ColumnVector#getObject}. */
    @FunctionalInterface
    public interface ObjectFunction {
        @Nullable
        Object apply(Object[] values);
    }

    @FunctionalInterface
    public interface RowTest {
        boolean test(ColumnVector[] arguments, int row);
    }

    /** Returns an operation whose result is NULL if any argument is. */
    public static Operation createFunction(DataType type, ObjectFunction function) {
        Kernel kernel = (arguments, rowCount, output) -> {
            ColumnBuilder builder = ColumnBuilder.create(type);
            builder.reserve(rowCount);
            Object[] values = new Object[arguments.length];
            for (int row = 0; row < rowCount; row++) {
                builder.appendObject(readRow(arguments, row, values) ? function.apply(values) : null);
            }
            return builder.build();
        };
        return new Operation(kernel, type, Operation.CALL_NANOS);
    }

    /** Returns an operation whose result is never NULL. */
    public static Operation createPredicate(double nanosPerRow, RowTest test) {
        Kernel kernel = (arguments, rowCount, output) -> {
            long[] bitmap = output.getBitmap(rowCount);
            Arrays.fill(bitmap, 0, Bitmaps.getWordCount(rowCount), 0);
            for (int row = 0; row < rowCount; row++) {
                bitmap[row >>> 6] |= (test.test(arguments, row) ? 1L : 0L) << row;
            }
            return new BooleanColumn(bitmap, null);
        };
        return new Operation(kernel, DataType.BOOLEAN, nanosPerRow);
    }

    private static boolean readRow(ColumnVector[] arguments, int row, Object[] values) {
        for (int index = 0; index < arguments.length; index++) {
            Object value = arguments[index].getObject(row);
            if (value == null) {
                return false;
            }
            Preemption.countSteps(value instanceof String text ? text.length() : 1);
            values[index] = value;
        }
        return true;
    }
}
