package org.skyshard.common.vector;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;

/**
 * A growable column for one thread. It copies what it is given. A typed append method throws
 * UnsupportedOperationException if the builder has another type.
 */
public abstract sealed class ColumnBuilder permits BitmapColumnBuilder, FloatingColumnBuilder, BytesColumnBuilder {
    private static final int MINIMUM_CAPACITY = 8;

    int rowCount;
    int capacity;

    /** Returns an empty builder, which allocates on first use. */
    public static ColumnBuilder create(DataType type) {
        return switch (type) {
            case BOOLEAN -> new BooleanColumnBuilder();
            case SMALLINT, INTEGER -> new IntegerColumnBuilder(Integer.BYTES);
            case BIGINT, TIMESTAMP -> new IntegerColumnBuilder(Long.BYTES);
            case REAL -> new FloatingColumnBuilder(Float.BYTES);
            case DOUBLE -> new FloatingColumnBuilder(Double.BYTES);
            case DECIMAL -> new DecimalColumnBuilder();
            case VARCHAR -> new BytesColumnBuilder(true);
            // Arrays and serialized aggregate states hardly ever repeat.
            default -> new BytesColumnBuilder(false);
        };
    }

    public final int getRowCount() {
        return rowCount;
    }

    /** Makes room for {@code additionalRowCount} more rows. The append methods call it themselves. */
    public final void reserve(int additionalRowCount) {
        if (additionalRowCount > capacity - rowCount) {
            int required = Math.addExact(rowCount, additionalRowCount);
            int grown = (int) Math.min(Integer.MAX_VALUE - 64, capacity + (capacity >> 1) + (long) MINIMUM_CAPACITY);
            capacity = Math.max(required, grown);
            resize();
        }
    }

    /** Appends rows {@code [firstRow, firstRow + count)} of the source. */
    public abstract void appendRange(ColumnVector source, int firstRow, int count);

    /** Appends the source rows {@code rows[offset, offset + count)}; row -1 gives NULL. */
    public abstract void appendRows(ColumnVector source, int[] rows, int offset, int count);

    public abstract void appendRow(ColumnVector source, int row);

    public abstract void appendNull();

    public void appendBoolean(boolean value) {
        throw rejectValue("boolean");
    }

    /** For SMALLINT, INTEGER, BIGINT, TIMESTAMP and DECIMAL. The caller checks the range. */
    public void appendLong(long value) {
        throw rejectValue("long");
    }

    /** For REAL and DOUBLE. NaN is NULL. */
    public void appendDouble(double value) {
        throw rejectValue("double");
    }

    public void appendDecimal(long high, long low) {
        throw rejectValue("decimal");
    }

    /** For VARCHAR (UTF-8), BINARY and arrays. */
    public void appendBytes(byte[] data, int offset, int length) {
        throw rejectValue("bytes");
    }

    /** Appends null, a Boolean, Number, String, byte array or ByteBuffer. Not for inner loops. */
    public final void appendObject(@Nullable Object value) {
        switch (value) {
            case null -> appendNull();
            case Boolean flag -> appendBoolean(flag);
            case String text -> appendObject(text.getBytes(StandardCharsets.UTF_8));
            case byte[] bytes -> appendBytes(bytes, 0, bytes.length);
            case ByteBuffer bytes ->
                appendBytes(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
            case BigInteger integer -> appendDecimal(integer.shiftRight(64).longValueExact(), integer.longValue());
            case Number number when this instanceof FloatingColumnBuilder -> appendDouble(number.doubleValue());
            case Long _, Integer _, Short _, Byte _ -> appendLong(((Number) value).longValue());
            default -> throw rejectValue(value.getClass().getSimpleName());
        }
    }

    /** Returns the rows so far without copying. They stay valid across appends, until {@link #clear}. */
    public abstract ColumnVector getVector();

    /** Returns the rows, which the caller may retain, and restarts empty with new arrays. */
    public final ColumnVector build() {
        ColumnVector vector = getVector();
        rowCount = 0;
        capacity = 0;
        releaseArrays();
        return vector;
    }

    /** Restarts empty, and keeps the arrays for reuse. */
    public void clear() {
        rowCount = 0;
    }

    /** Returns the bytes allocated, unused capacity included. */
    public abstract long getRetainedBytes();

    /** Resizes the arrays to {@link #capacity} rows. */
    abstract void resize();

    abstract void releaseArrays();

    private UnsupportedOperationException rejectValue(String valueType) {
        return new UnsupportedOperationException(getClass().getSimpleName() + " cannot append a " + valueType);
    }
}
