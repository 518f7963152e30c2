package org.skyshard.tap.format;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;

/** Transposes columns into the big-endian rows that BINARY2 and FITS share, one column at a time. */
final class BinaryValues {
    private static final VarHandle SHORTS = MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    /** The rows to transpose together, so that the output that every column touches stays in the L1 or L2 cache. */
    static final int BLOCK_ROW_COUNT = 256;

    private BinaryValues() {}

    /** Returns the bytes of one value, or 0 for a type that is written as text. */
    static int getWidth(DataType type) {
        return switch (type) {
            case BOOLEAN -> 1;
            case SMALLINT -> 2;
            case INTEGER, REAL -> 4;
            case BIGINT, DOUBLE -> 8;
            default -> 0;
        };
    }

    static void putInt(byte[] target, int offset, int value) {
        INTS.set(target, offset, value);
    }

    /**
     * Writes row {@code firstRow + i} at {@code positions[i] + offset} for each i below {@code rowCount}. A NULL integer
     * or Boolean becomes {@code nullValue}, and a NULL floating-point value the canonical NaN.
     */
    static void putColumn(
            ColumnVector vector,
            int width,
            long nullValue,
            int firstRow,
            int rowCount,
            byte[] target,
            int[] positions,
            int offset) {
        switch (vector) {
            case FloatColumn(float[] values) -> {
                for (int index = 0; index < rowCount; index++) {
                    INTS.set(target, positions[index] + offset, Float.floatToIntBits(values[firstRow + index]));
                }
            }
            case DoubleColumn(double[] values) -> {
                for (int index = 0; index < rowCount; index++) {
                    LONGS.set(target, positions[index] + offset, Double.doubleToLongBits(values[firstRow + index]));
                }
            }
            case LongColumn column -> {
                for (int index = 0, row = firstRow; index < rowCount; index++, row++) {
                    LONGS.set(target, positions[index] + offset, column.isNull(row) ? nullValue : column.values()[row]);
                }
            }
            case IntColumn column -> {
                for (int index = 0, row = firstRow; index < rowCount; index++, row++) {
                    long value = column.isNull(row) ? nullValue : column.values()[row];
                    switch (width) {
                        case 2 -> SHORTS.set(target, positions[index] + offset, (short) value);
                        case 4 -> INTS.set(target, positions[index] + offset, (int) value);
                        default -> LONGS.set(target, positions[index] + offset, value);
                    }
                }
            }
            case BooleanColumn column -> {
                for (int index = 0, row = firstRow; index < rowCount; index++, row++) {
                    target[positions[index] + offset] =
                            (byte) (column.isNull(row) ? nullValue : column.isTrue(row) ? 'T' : 'F');
                }
            }
            default -> throw new IllegalArgumentException("not a fixed-width vector: " + vector.getClass());
        }
    }
}
