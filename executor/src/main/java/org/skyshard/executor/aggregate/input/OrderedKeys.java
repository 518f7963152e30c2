package org.skyshard.executor.aggregate.input;

import org.skyshard.common.DataType;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.operator.ArrayLease;

/** Maps the values of the types that fit 64 bits to longs with the same order and the same equality. */
public final class OrderedKeys {
    private OrderedKeys() {}

    public static boolean isSupported(DataType type) {
        return !type.isBytes() && type != DataType.DECIMAL;
    }

    /** Returns the key of each position, and clears the NULL positions in {@code valid}. */
    public static long[] gatherKeys(ColumnVector column, InputRows rows, long[] valid, ArrayLease lease) {
        long[] keys = lease.takeLongs(rows.getCount());
        if (column instanceof FloatColumn || column instanceof DoubleColumn) {
            try (ArrayLease temporary = new ArrayLease()) {
                KeyKernels.encodeDoubles(rows.gatherDoubles(column, temporary), rows.getCount(), valid, keys);
            }
        } else {
            rows.gatherLongs(column, keys, valid);
        }
        return keys;
    }

    /** Returns the key of a row that is not NULL. */
    public static long encodeValue(ColumnVector column, int row) {
        return switch (column) {
            case BooleanColumn booleans -> booleans.isTrue(row) ? 1 : 0;
            case IntColumn integers -> integers.values()[row];
            case LongColumn longs -> longs.values()[row];
            case FloatColumn floats -> encodeDouble(floats.values()[row]);
            case DoubleColumn doubles -> encodeDouble(doubles.values()[row]);
            case DecimalColumn _, BytesColumn _ ->
                throw new IllegalArgumentException(column.getClass().getSimpleName() + " has no 64-bit keys");
        };
    }

    public static long encodeDouble(double value) {
        long bits = Double.doubleToRawLongBits(value + 0.0);
        return bits ^ bits >> 63 & Long.MAX_VALUE;
    }

    public static double decodeDouble(long key) {
        return Double.longBitsToDouble(key ^ key >> 63 & Long.MAX_VALUE);
    }

    /** Returns a key's value as the nearest double. */
    public static double convertToDouble(long key, DataType type) {
        return isFloatingPoint(type) ? decodeDouble(key) : (double) key;
    }

    public static void appendValue(long key, DataType type, ColumnBuilder output) {
        if (isFloatingPoint(type)) {
            output.appendDouble(decodeDouble(key));
        } else if (type == DataType.BOOLEAN) {
            output.appendBoolean(key != 0);
        } else {
            output.appendLong(key);
        }
    }

    private static boolean isFloatingPoint(DataType type) {
        return type == DataType.REAL || type == DataType.DOUBLE;
    }
}
