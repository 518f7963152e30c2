package org.skyshard.storage.parquet;

import org.skyshard.common.DataType;
import org.skyshard.common.vector.ArrayView;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.storage.parquet.encoding.ByteSink;
import org.skyshard.storage.parquet.encoding.LevelRuns;
import org.skyshard.storage.parquet.encoding.LittleEndian;

/** Encodes arrays as the body of a Parquet LIST's page: repetition levels, definition levels and PLAIN values. */
final class ArrayPageEncoder {
    private final DataType elementType;
    private final ArrayView array;
    private final ByteSink values = new ByteSink();
    private int bitCount;
    private long valueCount;

    ArrayPageEncoder(DataType type) {
        elementType = type.getElementType();
        array = new ArrayView(type);
    }

    /** Appends the rows {@code [firstRow, endRow)} to {@code body}, and returns the count of their levels. */
    int encodePage(ColumnVector arrays, int firstRow, int endRow, ByteSink body) {
        LevelRuns.Writer repetitions = new LevelRuns.Writer();
        LevelRuns.Writer definitions = new LevelRuns.Writer();
        values.reset();
        bitCount = 0;
        int levelCount = 0;
        for (int row = firstRow; row < endRow; row++) {
            boolean isPresent = array.selectRow(arrays, row);
            int elementCount = array.getElementCount();
            levelCount += Math.max(1, elementCount);
            repetitions.appendLevels(0, 1);
            repetitions.appendLevels(1, Math.max(0, elementCount - 1));
            if (elementCount == 0) {
                definitions.appendLevels(isPresent ? LevelRuns.EMPTY_ARRAY : LevelRuns.NULL_ARRAY, 1);
            }
            for (int from = 0, to = 0; from < elementCount; from = to) {
                boolean isNull = array.isNull(to++);
                while (to < elementCount && array.isNull(to) == isNull) {
                    to++;
                }
                definitions.appendLevels(isNull ? LevelRuns.NULL_ELEMENT : LevelRuns.ELEMENT, to - from);
                if (!isNull) {
                    writeValues(from, to);
                }
            }
        }
        repetitions.writeTo(body);
        definitions.writeTo(body);
        body.write(values.getArray(), 0, values.size());
        return levelCount;
    }

    /** Returns the count of non-NULL elements in all pages so far. */
    long getValueCount() {
        return valueCount;
    }

    private void writeValues(int from, int to) {
        valueCount += to - from;
        byte[] data = array.getData();
        if (ArrayView.getStride(elementType) == ArrayView.getValueBytes(elementType)) {
            values.write(data, array.getOffset(from), array.getOffset(to) - array.getOffset(from));
            return;
        }
        for (int index = from; index < to; index++) {
            switch (elementType) {
                case BOOLEAN -> {
                    if (bitCount % Byte.SIZE == 0) {
                        values.writeByte(0);
                    }
                    values.getArray()[values.size() - 1] |= (byte) (data[array.getOffset(index)] << (bitCount++ & 7));
                }
                case SMALLINT, INTEGER -> values.writeInt((int) array.getLong(index));
                case DECIMAL -> {
                    values.writeLong(
                            Long.reverseBytes(LittleEndian.getLong(data, array.getOffset(index) + Long.BYTES)));
                    values.writeLong(Long.reverseBytes(array.getLong(index)));
                }
                default -> values.writeLong(array.getLong(index));
            }
        }
    }
}
