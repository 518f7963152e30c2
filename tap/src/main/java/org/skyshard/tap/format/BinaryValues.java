package org.skyshard.tap.format;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ArrayView;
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

    /** Returns the bytes of one value, or 0 for an array and for a type that is written as text. */
    static int getWidth(DataType type) {
        return switch (type) {
            case BOOLEAN -> 1;
            case SMALLINT -> 2;
            case INTEGER, REAL -> 4;
            case BIGINT, DOUBLE -> 8;
            default -> 0;
        };
    }

    /** Returns false for arrays of strings, timestamps and decimals, which are written as text. */
    static boolean isBinaryArray(DataType type) {
        return type.isArray() && getWidth(type.getElementType()) > 0;
    }

    /** Writes the elements of an array of {@code type} with {@code width} bytes each. NULLs are as in {@link #putColumn}. */
    static void putElements(ArrayView array, DataType type, int width, long nullValue, byte[] target, int offset) {
        for (int index = 0, position = offset; index < array.getElementCount(); index++, position += width) {
            long bits = switch (type) {
                case REAL_ARRAY -> Float.floatToIntBits((float) array.getDouble(index));
                case DOUBLE_ARRAY -> Double.doubleToLongBits(array.getDouble(index));
                case BOOLEAN_ARRAY ->
                    array.isNull(index) ? nullValue : array.getData()[array.getOffset(index)] != 0 ? 'T' : 'F';
                default -> array.isNull(index) ? nullValue : array.getLong(index);
            };
            putInteger(bits, width, target, position);
        }
    }

    /** In a loop, the type tests are invariant, and spare the most common columns a megamorphic call. */
    static boolean isNull(ColumnVector vector, int row) {
        return vector instanceof FloatColumn floats
                ? floats.isNull(row)
                : vector instanceof DoubleColumn doubles ? doubles.isNull(row) : vector.isNull(row);
    }

    static void putInteger(long value, int width, byte[] target, int offset) {
        switch (width) {
            case 1 -> target[offset] = (byte) value;
            case 2 -> SHORTS.set(target, offset, (short) value);
            case 4 -> INTS.set(target, offset, (int) value);
            default -> LONGS.set(target, offset, value);
        }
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
                    putInteger(value, width, target, positions[index] + offset);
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
