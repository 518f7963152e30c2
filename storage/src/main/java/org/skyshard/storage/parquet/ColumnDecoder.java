package org.skyshard.storage.parquet;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.ColumnReader;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.ColumnVector;

/** Assembles a range of rows from the spans of the pages that it touches, in arrays that the next read reuses. */
abstract class ColumnDecoder implements ColumnReader {
    /** Vector loops, in decoding and in the consumers, may pass the last row by this much. */
    static final int SPARE_ROW_COUNT = 64;

    final PageCursor page = new PageCursor();
    final DataType type;

    private int capacity = -1;
    private long[] nulls = new long[0];
    private boolean hasNulls;

    ColumnDecoder(DataType type) {
        this.type = type;
    }

    static ColumnDecoder create(DataType type) {
        return switch (type) {
            case SMALLINT, INTEGER, BIGINT, TIMESTAMP, REAL, DOUBLE -> new NumberDecoder(type);
            case BOOLEAN -> new BooleanDecoder();
            case DECIMAL -> new DecimalDecoder();
            case VARCHAR, BINARY -> new BytesDecoder(type);
            default -> new ArrayDecoder(type);
        };
    }

    @Override
    public void detach() {
        page.attach(null, 0);
    }

    @Override
    public final ColumnVector read(int firstRow, int rowCount) {
        prepareRange(firstRow, rowCount);
        for (int decoded = 0; decoded < rowCount; ) {
            int count = page.seekSpan(firstRow + decoded, rowCount - decoded);
            if (decoded == 0) {
                beginRead(rowCount);
            }
            decodeSpan(decoded, count);
            decoded += count;
        }
        return createVector(rowCount);
    }

    final void prepareRange(int firstRow, int rowCount) {
        page.checkRange(firstRow, rowCount);
        if (rowCount > capacity) {
            // Batches that end on a parent's last row vary in size; the slack avoids most reallocations.
            capacity = Bitmaps.getWordCount(rowCount + (rowCount >> 3)) * Long.SIZE;
            allocate(capacity + SPARE_ROW_COUNT);
        }
        hasNulls = false;
    }

    abstract void allocate(int rowCapacity);

    /** Called with the cursor at the first span of a read of {@code rowCount} rows. */
    void beginRead(int rowCount) {}

    /** Stores the cursor's span at {@code targetRow}. */
    abstract void decodeSpan(int targetRow, int rowCount);

    abstract ColumnVector createVector(int rowCount);

    /** Adds the span's NULL rows to {@link #getNulls}. */
    final void recordNulls(int targetRow, int rowCount) {
        if (page.getValueCount() == rowCount) {
            return;
        }
        if (!hasNulls) {
            nulls = nulls.length * Long.SIZE > capacity ? nulls : Bitmaps.allocate(capacity + 1);
            Arrays.fill(nulls, 0);
            hasNulls = true;
        }
        for (int row = 0; row < rowCount; row += Long.SIZE) {
            orBits(nulls, targetRow + row, ~page.getValidity()[row >>> 6] & getRowMask(rowCount - row));
        }
    }

    final long @Nullable [] getNulls() {
        return hasNulls ? nulls : null;
    }

    /** Returns a word with the low {@code rowCount} bits set, or all 64. */
    static long getRowMask(int rowCount) {
        return rowCount >= Long.SIZE ? -1 : (1L << rowCount) - 1;
    }

    /** The bitmap has a spare word. */
    static void orBits(long[] bitmap, int row, long bits) {
        bitmap[row >>> 6] |= bits << row;
        bitmap[(row >>> 6) + 1] |= bits >>> 1 >>> ~row;
    }
}
