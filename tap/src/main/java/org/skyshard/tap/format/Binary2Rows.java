package org.skyshard.tap.format;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static org.skyshard.tap.format.BinaryValues.BLOCK_ROW_COUNT;

import java.util.Arrays;
import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.GeometryType;
import org.skyshard.common.vector.ArrayView;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.coordinator.protocol.OutputColumn;

/** Appends rows in the BINARY2 layout, before Base64: each row's NULL flags and then its values. For one thread. */
final class Binary2Rows {
    private final List<ColumnSchema> columns;
    private final VoTableColumns outputColumns;
    private final List<DataType> types;
    private final OutputBuffer rows;
    private final int flagByteCount;
    private final int[] rowStarts;
    private final int[] positions;

    /** The encoded values of the current block, by column and row. Null for a column that is neither a geometry nor an array. */
    private final byte[][][] encodedValues;

    private Binary2Rows(
            List<ColumnSchema> columns, VoTableColumns outputColumns, OutputBuffer rows, int blockRowCount) {
        this.columns = columns;
        encodedValues = new byte[columns.size()][][];
        this.outputColumns = outputColumns;
        types = outputColumns.types();
        this.rows = rows;
        flagByteCount = (types.size() + 7) / 8;
        rowStarts = new int[blockRowCount];
        positions = new int[blockRowCount];
    }

    static void appendBatch(Batch batch, List<ColumnSchema> columns, VoTableColumns outputColumns, OutputBuffer rows) {
        List<DataType> types = outputColumns.types();
        ColumnVector[] vectors = new ColumnVector[types.size()];
        Arrays.setAll(
                vectors,
                index -> OutputTypes.convertVector(batch.getColumn(index), types.get(index), batch.rowCount()));
        Binary2Rows encoder =
                new Binary2Rows(columns, outputColumns, rows, Math.min(BLOCK_ROW_COUNT, batch.rowCount()));
        for (int firstRow = 0; firstRow < batch.rowCount(); firstRow += BLOCK_ROW_COUNT) {
            encoder.encodeBlock(vectors, firstRow, Math.min(BLOCK_ROW_COUNT, batch.rowCount() - firstRow));
        }
    }

    private void encodeBlock(ColumnVector[] vectors, int firstRow, int rowCount) {
        allocateRows(vectors, firstRow, rowCount);
        byte[] target = rows.getArray();
        // A row's next field is at positions[index] + fixedOffset; only strings advance positions.
        int fixedOffset = flagByteCount;
        for (int column = 0; column < vectors.length; column++) {
            setNullFlags(vectors[column], column, firstRow, rowCount);
            if (encodedValues[column] != null) {
                for (int index = 0; index < rowCount; index++) {
                    byte[] value = encodedValues[column][index];
                    System.arraycopy(value, 0, target, positions[index] + fixedOffset, value.length);
                    positions[index] += value.length;
                }
            } else if (vectors[column] instanceof BytesColumn strings) {
                boolean wide = isUnicode(column);
                for (int index = 0; index < rowCount; index++) {
                    positions[index] += putString(strings, firstRow + index, wide, positions[index] + fixedOffset);
                }
                fixedOffset += Integer.BYTES;
            } else {
                int width = BinaryValues.getWidth(types.get(column));
                long nullValue = types.get(column) == DataType.BOOLEAN ? '?' : 0;
                BinaryValues.putColumn(
                        vectors[column], width, nullValue, firstRow, rowCount, target, positions, fixedOffset);
                fixedOffset += width;
            }
        }
    }

    private void allocateRows(ColumnVector[] vectors, int firstRow, int rowCount) {
        int fixedBytes = flagByteCount;
        Arrays.fill(positions, 0);
        for (int column = 0; column < vectors.length; column++) {
            GeometryType geometryType = columns.get(column).geometryType();
            if (geometryType != null && geometryType.isNumeric()) {
                encodedValues[column] = new byte[rowCount][];
                for (int index = 0; index < rowCount; index++) {
                    byte[] value =
                            GeometryArrays.encodeValue((BytesColumn) vectors[column], firstRow + index, geometryType);
                    encodedValues[column][index] = value;
                    positions[index] += value.length;
                }
            } else if (BinaryValues.isBinaryArray(types.get(column))) {
                encodeArrays(vectors[column], column, firstRow, rowCount);
            } else if (vectors[column] instanceof BytesColumn strings) {
                fixedBytes += Integer.BYTES;
                int unitBytes = isUnicode(column) ? 2 : 1;
                for (int index = 0; index < rowCount; index++) {
                    positions[index] += unitBytes * countUtf16Units(strings, firstRow + index);
                }
            } else {
                fixedBytes += BinaryValues.getWidth(types.get(column));
            }
        }
        for (int index = 0; index < rowCount; index++) {
            int start = rows.extendBy(fixedBytes + positions[index]);
            Arrays.fill(rows.getArray(), start, start + flagByteCount, (byte) 0);
            rowStarts[index] = start;
            positions[index] = start;
        }
    }

    private boolean isUnicode(int column) {
        return types.get(column) == DataType.VARCHAR || types.get(column).isArray();
    }

    private void encodeArrays(ColumnVector arrays, int column, int firstRow, int rowCount) {
        DataType type = types.get(column);
        OutputColumn layout = outputColumns.describeColumn(column);
        long nullValue = type == DataType.BOOLEAN_ARRAY ? '?' : layout.getNullValue();
        ArrayView array = new ArrayView(type);
        encodedValues[column] = new byte[rowCount][];
        for (int index = 0; index < rowCount; index++) {
            array.selectRow(arrays, firstRow + index);
            byte[] value = new byte[Integer.BYTES + array.getElementCount() * layout.getElementWidth()];
            BinaryValues.putInt(value, 0, array.getElementCount());
            BinaryValues.putElements(array, type, layout.getElementWidth(), nullValue, value, Integer.BYTES);
            encodedValues[column][index] = value;
            positions[index] += value.length;
        }
    }

    private void setNullFlags(ColumnVector vector, int column, int firstRow, int rowCount) {
        byte[] target = rows.getArray();
        int byteIndex = column >> 3;
        int flag = 0x80 >> (column & 7);
        for (int index = 0, row = firstRow; index < rowCount; index++, row++) {
            target[rowStarts[index] + byteIndex] |= (byte) (BinaryValues.isNull(vector, row) ? flag : 0);
        }
    }

    private static int countUtf16Units(BytesColumn strings, int row) {
        int code = strings.codes()[row];
        if (code == BytesColumn.NULL_CODE) {
            return 0;
        }
        BytesDictionary dictionary = strings.dictionary();
        return isAscii(dictionary, code)
                ? dictionary.getLength(code)
                : dictionary.getString(code).length();
    }

    /** Writes a length prefix and the characters, and returns the bytes of the characters. */
    private int putString(BytesColumn strings, int row, boolean wide, int position) {
        byte[] target = rows.getArray();
        BytesDictionary dictionary = strings.dictionary();
        int code = strings.codes()[row];
        int start = position + Integer.BYTES;
        int length;
        if (code == BytesColumn.NULL_CODE) {
            length = 0;
        } else if (!wide) {
            length = dictionary.getLength(code);
            System.arraycopy(dictionary.data(), dictionary.offsets()[code], target, start, length);
        } else if (isAscii(dictionary, code)) {
            length = dictionary.getLength(code);
            for (int index = 0; index < length; index++) {
                target[start + 2 * index] = 0;
                target[start + 2 * index + 1] = dictionary.data()[dictionary.offsets()[code] + index];
            }
        } else {
            byte[] units = dictionary.getString(code).getBytes(UTF_16BE);
            System.arraycopy(units, 0, target, start, units.length);
            length = units.length / 2;
        }
        BinaryValues.putInt(target, position, length);
        return wide ? 2 * length : length;
    }

    private static boolean isAscii(BytesDictionary dictionary, int code) {
        for (int index = dictionary.offsets()[code]; index < dictionary.offsets()[code + 1]; index++) {
            if (dictionary.data()[index] < 0) {
                return false;
            }
        }
        return true;
    }
}
