package org.skyshard.common.vector;

import static org.skyshard.common.vector.ArrayView.INTS;
import static org.skyshard.common.vector.ArrayView.LONGS;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** Builds a column of arrays element by element, in the layout of {@link ArrayView}. For one thread. */
public final class ArrayEncoder {
    public static final int MAXIMUM_ELEMENT_COUNT = 1_000_000;

    /** Limits the UTF-8 bytes of all elements of a VARCHAR array. */
    public static final int MAXIMUM_TEXT_BYTES = 8 << 20;

    /** Vectors are in no memory budget. */
    public static final int MAXIMUM_COLUMN_BYTES =
            Math.clamp(Runtime.getRuntime().maxMemory() / 8, 64 << 20, 1 << 30);

    private final DataType elementType;
    private final int stride;
    private byte[] data = {};
    private int[] offsets = {0};
    private int[] codes = {};
    private int byteCount;
    private int entryCount;
    private int rowCount;
    private int elementCount;

    public ArrayEncoder(DataType arrayType) {
        elementType = arrayType.getElementType();
        stride = ArrayView.getStride(elementType);
    }

    /** Throws LIMIT_EXCEEDED if an array cannot have {@code count} elements. */
    public static void checkElementCount(long count) {
        if (count > MAXIMUM_ELEMENT_COUNT) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED, "an array exceeds the limit of " + MAXIMUM_ELEMENT_COUNT + " elements");
        }
    }

    /** Makes room for {@code length} more bytes. The append methods call it themselves. */
    public void reserveBytes(long length) {
        long required = byteCount + length;
        if (required > data.length) {
            if (required > MAXIMUM_COLUMN_BYTES) {
                throw new SkyshardException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "the arrays of one batch exceed the limit of " + MAXIMUM_COLUMN_BYTES + " bytes");
            }
            data = Arrays.copyOf(data, (int) Math.clamp(data.length * 3L / 2, required, MAXIMUM_COLUMN_BYTES));
        }
    }

    public void appendNull() {
        switch (elementType) {
            case REAL, DOUBLE -> appendDouble(Double.NaN);
            case VARCHAR -> {
                int offset = allocateElements(1, stride);
                INTS.set(data, offset, -1);
            }
            default -> {
                int offset = allocateElements(1, stride);
                data[offset + stride - 1] = 1;
            }
        }
    }

    /** For REAL and DOUBLE. NaN is NULL. */
    public void appendDouble(double value) {
        appendLong(elementType == DataType.REAL ? Float.floatToIntBits((float) value) : Double.doubleToLongBits(value));
    }

    /** For SMALLINT, INTEGER, BIGINT and TIMESTAMP, and for BOOLEAN as 0 or 1. */
    public void appendLong(long value) {
        int offset = allocateElements(1, stride);
        if (stride >= Long.BYTES) {
            LONGS.set(data, offset, value);
        } else if (stride >= Integer.BYTES) {
            INTS.set(data, offset, (int) value);
        } else {
            data[offset] = (byte) value;
        }
    }

    public void appendDecimal(long high, long low) {
        appendLong(low);
        LONGS.set(data, byteCount - stride + Long.BYTES, high);
    }

    /** Appends {@code count} elements that are already in the layout, from {@code source[start, end)}. */
    public void appendEncoded(byte[] source, int start, int end, int count) {
        int offset = allocateElements(count, end - start);
        System.arraycopy(source, start, data, offset, end - start);
    }

    /** Appends the elements {@code [from, to)} of another array. */
    public void appendElements(ArrayView source, int from, int to) {
        appendEncoded(source.getData(), source.getOffset(from), source.getOffset(to), to - from);
    }

    /** Appends the rows {@code [from, to)} of a vector of the element type. */
    public void appendElements(ColumnVector source, int from, int to) {
        switch (source) {
            case FloatColumn(float[] values) -> {
                int offset = allocateElements(to - from, (long) (to - from) * stride);
                for (int row = from; row < to; row++) {
                    INTS.set(data, offset + (row - from) * Float.BYTES, Float.floatToIntBits(values[row]));
                }
            }
            case DoubleColumn(double[] values) -> {
                int offset = allocateElements(to - from, (long) (to - from) * stride);
                for (int row = from; row < to; row++) {
                    LONGS.set(data, offset + (row - from) * Double.BYTES, Double.doubleToLongBits(values[row]));
                }
            }
            default -> {
                for (int row = from; row < to; row++) {
                    appendElement(source, row);
                }
            }
        }
    }

    /** Adds {@code count} rows to an array of REAL or DOUBLE, each with one element of each vector. No array may be unfinished. */
    public void appendFloatingArrays(ColumnVector[] elements, int count) {
        checkElementCount(elements.length);
        int arrayBytes = elements.length * stride;
        reserveBytes((long) count * arrayBytes);
        for (int index = 0; index < elements.length; index++) {
            int offset = byteCount + index * stride;
            if (elements[index] instanceof FloatColumn(float[] values)) {
                for (int row = 0; row < count; row++) {
                    INTS.set(data, offset + row * arrayBytes, Float.floatToIntBits(values[row]));
                }
            } else {
                double[] values = ((DoubleColumn) elements[index]).values();
                for (int row = 0; row < count; row++) {
                    LONGS.set(data, offset + row * arrayBytes, Double.doubleToLongBits(values[row]));
                }
            }
        }
        offsets = Ints.ensureCapacity(offsets, entryCount + count + 1, 0);
        codes = Ints.ensureCapacity(codes, rowCount + count, 0);
        for (int row = 0; row < count; row++) {
            byteCount += arrayBytes;
            codes[rowCount++] = entryCount++;
            offsets[entryCount] = byteCount;
        }
    }

    public void appendElement(ColumnVector source, int row) {
        if (source.isNull(row)) {
            appendNull();
            return;
        }
        switch (source) {
            case FloatColumn column -> appendDouble(column.values()[row]);
            case DoubleColumn column -> appendDouble(column.values()[row]);
            case IntColumn column -> appendLong(column.values()[row]);
            case LongColumn column -> appendLong(column.values()[row]);
            case BooleanColumn column -> appendLong(column.isTrue(row) ? 1 : 0);
            case DecimalColumn column -> appendDecimal(column.high()[row], column.low()[row]);
            case BytesColumn(int[] textCodes, BytesDictionary texts) -> {
                int length = texts.getLength(textCodes[row]);
                int offset = allocateElements(1, (long) stride + length);
                INTS.set(data, offset, length);
                System.arraycopy(texts.data(), texts.offsets()[textCodes[row]], data, offset + stride, length);
            }
        }
    }

    /** Makes the elements since the previous row the next row's array. */
    public void finishArray() {
        offsets = Ints.ensureCapacity(offsets, entryCount + 2, entryCount);
        appendCode(entryCount++);
        offsets[entryCount] = byteCount;
        elementCount = 0;
    }

    /** Moves the elements since the previous row to {@code target}, as one array. */
    public void finishArray(ColumnBuilder target) {
        int start = offsets[entryCount];
        target.appendBytes(data, start, byteCount - start);
        Arrays.fill(data, start, byteCount, (byte) 0);
        byteCount = start;
        elementCount = 0;
    }

    /** Adds a row that shares the previous row's array. */
    public void repeatArray() {
        appendCode(codes[rowCount - 1]);
    }

    public void appendNullArray() {
        appendCode(BytesColumn.NULL_CODE);
    }

    /** Returns the rows so far, without copying. */
    public BytesColumn getVector() {
        return new BytesColumn(codes, new BytesDictionary(data, offsets, entryCount));
    }

    /** As {@link #getVector()}, with the codes in {@code targetCodes}. */
    public BytesColumn getVector(int[] targetCodes) {
        System.arraycopy(codes, 0, targetCodes, 0, rowCount);
        return new BytesColumn(targetCodes, getVector().dictionary());
    }

    private void appendCode(int code) {
        codes = Ints.ensureCapacity(codes, rowCount + 1, rowCount);
        codes[rowCount++] = code;
    }

    /** Appends {@code length} zero bytes, and returns their offset. It may replace {@link #data}. */
    private int allocateElements(int count, long length) {
        checkElementCount((long) elementCount + count);
        elementCount += count;
        if (byteCount + length - offsets[entryCount] - (long) elementCount * stride > MAXIMUM_TEXT_BYTES) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED, "an array exceeds the limit of " + MAXIMUM_TEXT_BYTES + " bytes of text");
        }
        reserveBytes(length);
        byteCount += (int) length;
        return byteCount - (int) length;
    }
}
