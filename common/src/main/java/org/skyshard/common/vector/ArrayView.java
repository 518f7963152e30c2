package org.skyshard.common.vector;

import com.google.common.primitives.Ints;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;

/**
 * A reusable view of one array, for one thread. An array is the concatenation of its elements, in little-endian order:
 *
 * <ul>
 *   <li>REAL and DOUBLE: the value, or the canonical NaN for NULL.
 *   <li>VARCHAR: a 32-bit length, which is -1 for NULL, and the UTF-8 bytes.
 *   <li>Other types: {@link #getValueBytes} of the value, or zeros for NULL, and a byte that is 1 for NULL.
 * </ul>
 */
public final class ArrayView {
    static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final DataType elementType;
    private final int stride;
    private byte[] data = {};
    private int start;
    private int elementCount;
    private @Nullable BytesDictionary selectedDictionary;
    private int selectedCode;

    /** The offset of each VARCHAR element, and then of the array's end. */
    private int[] textOffsets = {};

    public ArrayView(DataType arrayType) {
        elementType = arrayType.getElementType();
        stride = getStride(elementType);
    }

    /** Returns the bytes of an element's value; for VARCHAR, those of its length. */
    public static int getValueBytes(DataType elementType) {
        return switch (elementType) {
            case BOOLEAN -> 1;
            case SMALLINT, INTEGER, REAL, VARCHAR -> Integer.BYTES;
            case BIGINT, TIMESTAMP, DOUBLE -> Long.BYTES;
            case DECIMAL -> 2 * Long.BYTES;
            default -> throw new IllegalArgumentException(elementType + " is no element type");
        };
    }

    /** Returns the bytes of an element, without the text of a VARCHAR. */
    public static int getStride(DataType elementType) {
        return getValueBytes(elementType)
                + switch (elementType) {
                    case REAL, DOUBLE, VARCHAR -> 0;
                    default -> 1;
                };
    }

    /** Selects the array of a row. If that is NULL, it selects an empty array and returns false. */
    public boolean selectRow(ColumnVector arrays, int row) {
        BytesColumn column = (BytesColumn) arrays;
        int code = column.codes()[row];
        if (code == BytesColumn.NULL_CODE) {
            selectBytes(data, 0, 0);
            return false;
        }
        BytesDictionary dictionary = column.dictionary();
        if (dictionary != selectedDictionary || code != selectedCode) {
            selectBytes(
                    dictionary.data(), dictionary.offsets()[code], dictionary.offsets()[code + 1]);
            selectedDictionary = dictionary;
            selectedCode = code;
        }
        return true;
    }

    public void selectBytes(byte[] bytes, int newStart, int end) {
        selectedDictionary = null;
        data = bytes;
        start = newStart;
        if (elementType != DataType.VARCHAR) {
            elementCount = (end - start) / stride;
            return;
        }
        elementCount = 0;
        for (int offset = start; ; elementCount++) {
            textOffsets = Ints.ensureCapacity(textOffsets, elementCount + 1, elementCount);
            textOffsets[elementCount] = offset;
            if (offset == end) {
                return;
            }
            offset += Integer.BYTES + Math.max(0, (int) INTS.get(data, offset));
        }
    }

    public int getElementCount() {
        return elementCount;
    }

    public byte[] getData() {
        return data;
    }

    /** Returns the offset in {@link #getData} of an element, or of the array's end for the element count. */
    public int getOffset(int index) {
        return elementType == DataType.VARCHAR ? textOffsets[index] : start + index * stride;
    }

    public boolean isNull(int index) {
        return switch (elementType) {
            case REAL, DOUBLE -> Double.isNaN(getDouble(index));
            case VARCHAR -> (int) INTS.get(data, textOffsets[index]) < 0;
            default -> data[start + (index + 1) * stride - 1] != 0;
        };
    }

    /** For REAL and DOUBLE. NULL is NaN. */
    public double getDouble(int index) {
        return elementType == DataType.REAL
                ? Float.intBitsToFloat((int) INTS.get(data, start + index * Float.BYTES))
                : Double.longBitsToDouble((long) LONGS.get(data, start + index * Double.BYTES));
    }

    /** For SMALLINT, INTEGER, BIGINT and TIMESTAMP, and the low half of a DECIMAL. */
    public long getLong(int index) {
        int offset = start + index * stride;
        return stride < Long.BYTES ? (int) INTS.get(data, offset) : (long) LONGS.get(data, offset);
    }

    /** Appends the elements {@code [from, to)} to a builder of the element type. */
    public void copyElements(int from, int to, ColumnBuilder target) {
        if (target instanceof FloatingColumnBuilder numbers) {
            numbers.appendLittleEndian(data, getOffset(from), to - from);
            return;
        }
        for (int index = from; index < to; index++) {
            if (isNull(index)) {
                target.appendNull();
                continue;
            }
            int offset = getOffset(index);
            switch (elementType) {
                case BOOLEAN -> target.appendBoolean(data[offset] != 0);
                case VARCHAR -> target.appendBytes(data, offset + Integer.BYTES, (int) INTS.get(data, offset));
                case DECIMAL -> target.appendDecimal((long) LONGS.get(data, offset + Long.BYTES), getLong(index));
                default -> target.appendLong(getLong(index));
            }
        }
    }

    /** Returns the elements in a new vector. */
    public ColumnVector toVector() {
        return toVector(0, elementCount);
    }

    private ColumnVector toVector(int from, int to) {
        ColumnBuilder elements = ColumnBuilder.create(elementType);
        elements.reserve(to - from);
        copyElements(from, to, elements);
        return elements.getVector();
    }

    /** Returns the elements as {@link ColumnVector#getObject} gives them. Not for inner loops. */
    public List<@Nullable Object> toList() {
        return toList(0, elementCount);
    }

    /** As {@link #toList()}, for the elements {@code [from, to)}. */
    List<@Nullable Object> toList(int from, int to) {
        ColumnVector elements = toVector(from, to);
        List<@Nullable Object> values = new ArrayList<>(to - from);
        for (int index = 0; index < to - from; index++) {
            values.add(elements.getObject(index));
        }
        return values;
    }
}
