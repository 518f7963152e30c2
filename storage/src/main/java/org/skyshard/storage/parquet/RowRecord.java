package org.skyshard.storage.parquet;

import org.skyshard.common.DataType;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.storage.parquet.encoding.LittleEndian;

/**
 * A verified record of the row copy.
 *
 * @param positions of each column's value in {@code bytes}; -1 for NULL
 */
record RowRecord(byte[] bytes, int[] positions) {
    /** {@code widths} are those of {@link RowCopyWriter#getWidth}, and 0 for strings. */
    static RowRecord parse(byte[] bytes, int start, int[] widths) {
        int[] positions = new int[widths.length];
        int position = start + RowCopyWriter.getHeaderBytes(widths.length);
        for (int column = 0; column < widths.length; column++) {
            if ((bytes[start + Integer.BYTES + (column >>> 3)] >>> (column & 7) & 1) != 0) {
                positions[column] = -1;
            } else {
                positions[column] = position;
                position += widths[column] > 0 ? widths[column] : Integer.BYTES + LittleEndian.getInt(bytes, position);
            }
        }
        return new RowRecord(bytes, positions);
    }

    float getFloat(int column) {
        return positions[column] < 0 ? Float.NaN : Float.intBitsToFloat(LittleEndian.getInt(bytes, positions[column]));
    }

    void appendValue(int column, DataType type, ColumnBuilder target) {
        int position = positions[column];
        if (position < 0) {
            target.appendNull();
            return;
        }
        switch (type) {
            case BOOLEAN -> target.appendBoolean(bytes[position] != 0);
            case SMALLINT -> target.appendLong(bytes[position] & 0xFF | bytes[position + 1] << Byte.SIZE);
            case INTEGER -> target.appendLong(LittleEndian.getInt(bytes, position));
            case BIGINT, TIMESTAMP -> target.appendLong(LittleEndian.getLong(bytes, position));
            case REAL -> target.appendDouble(getFloat(column));
            case DOUBLE -> target.appendDouble(Double.longBitsToDouble(LittleEndian.getLong(bytes, position)));
            case DECIMAL ->
                target.appendDecimal(
                        LittleEndian.getLong(bytes, position + Long.BYTES), LittleEndian.getLong(bytes, position));
            default -> target.appendBytes(bytes, position + Integer.BYTES, LittleEndian.getInt(bytes, position));
        }
    }
}
