package org.skyshard.storage.parquet;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ArrayEncoder;
import org.skyshard.common.vector.ArrayView;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.storage.parquet.encoding.LevelRuns;
import org.skyshard.storage.parquet.encoding.LittleEndian;
import org.skyshard.storage.parquet.encoding.PageEntry;

/** Decodes the pages of {@link ArrayPageEncoder}. Its vectors hold only the requested rows' arrays. */
final class ArrayDecoder extends ColumnDecoder {
    private final DataType elementType;
    private final int valueBytes;
    private int[] codes = {};
    private ArrayEncoder arrays;
    private int requestedRowCount;
    private @Nullable RowCursor cursor;

    ArrayDecoder(DataType type) {
        super(type);
        elementType = type.getElementType();
        valueBytes = ArrayView.getValueBytes(elementType);
        arrays = new ArrayEncoder(type);
    }

    @Override
    public void detach() {
        super.detach();
        cursor = null;
    }

    @Override
    public int limitRowCount(int firstRow, int rowCount) {
        return page.limitRowCount(firstRow, rowCount, Batch.TARGET_ARRAY_BYTES, 0);
    }

    @Override
    void allocate(int rowCapacity) {
        codes = new int[rowCapacity];
    }

    @Override
    void beginRead(int rowCount) {
        arrays = new ArrayEncoder(type);
        requestedRowCount = rowCount;
    }

    @Override
    void decodeSpan(int targetRow, int rowCount) {
        if (cursor == null || cursor.entry != page.getEntry() || cursor.row > page.getFirstRow()) {
            cursor = new RowCursor(page.getEntry(), page.getPlainBytes());
        }
        long pageBytes = (long) cursor.entry.length() * ArrayView.getStride(elementType) / valueBytes;
        long expectedBytes = pageBytes * (requestedRowCount - targetRow) / Math.max(1, cursor.entry.valueCount());
        arrays.reserveBytes(
                Math.min(expectedBytes + (targetRow == 0 ? expectedBytes / 8 : 0), 2L * Batch.TARGET_ARRAY_BYTES));
        while (cursor.row < page.getFirstRow() + rowCount) {
            cursor.readRow(cursor.row >= page.getFirstRow());
        }
    }

    @Override
    ColumnVector createVector(int rowCount) {
        ColumnVector vector = arrays.getVector(codes);
        arrays = new ArrayEncoder(type);
        return vector;
    }

    /** Reads the rows of one page in order. */
    private final class RowCursor {
        final PageEntry entry;
        private final byte[] body;
        private final LevelRuns.Reader repetitions;
        private final LevelRuns.Reader definitions;

        /** Counts the bytes of the preceding values, or their bits if they are Booleans. */
        private int position;

        int row;

        RowCursor(PageEntry entry, byte[] body) {
            this.entry = entry;
            this.body = body;
            repetitions = new LevelRuns.Reader(body, 0);
            definitions = new LevelRuns.Reader(body, repetitions.getEndOffset());
        }

        void readRow(boolean isRequested) {
            row++;
            int levelCount = repetitions.skipLevels(1);
            if (repetitions.getLevel() == 1) {
                levelCount += repetitions.skipLevels(Integer.MAX_VALUE);
            }
            boolean isNull = definitions.getLevel() == LevelRuns.NULL_ARRAY;
            while (levelCount > 0) {
                int level = definitions.getLevel();
                int count = definitions.skipLevels(levelCount);
                levelCount -= count;
                if (level == LevelRuns.ELEMENT) {
                    int start = position;
                    skipValues(count);
                    if (isRequested) {
                        copyValues(start, count);
                    }
                }
                for (int index = 0; level == LevelRuns.NULL_ELEMENT && isRequested && index < count; index++) {
                    arrays.appendNull();
                }
            }
            if (isRequested && isNull) {
                arrays.appendNullArray();
            } else if (isRequested) {
                arrays.finishArray();
            }
        }

        private void skipValues(int count) {
            if (elementType != DataType.VARCHAR) {
                position += count * valueBytes;
                return;
            }
            for (int index = 0; index < count; index++) {
                position += valueBytes + LittleEndian.getInt(body, definitions.getEndOffset() + position);
            }
        }

        /** Copies the {@code count} values from {@code start} to {@link #position}. */
        private void copyValues(int start, int count) {
            int base = definitions.getEndOffset();
            if (ArrayView.getStride(elementType) == valueBytes) {
                arrays.appendEncoded(body, base + start, base + position, count);
                return;
            }
            for (int offset = start; offset < position; offset += valueBytes) {
                switch (elementType) {
                    case BOOLEAN -> arrays.appendLong(body[base + (offset >>> 3)] >>> (offset & 7) & 1);
                    case SMALLINT, INTEGER -> arrays.appendLong(LittleEndian.getInt(body, base + offset));
                    case DECIMAL ->
                        arrays.appendDecimal(
                                Long.reverseBytes(LittleEndian.getLong(body, base + offset)),
                                Long.reverseBytes(LittleEndian.getLong(body, base + offset + Long.BYTES)));
                    default -> arrays.appendLong(LittleEndian.getLong(body, base + offset));
                }
            }
        }
    }
}
