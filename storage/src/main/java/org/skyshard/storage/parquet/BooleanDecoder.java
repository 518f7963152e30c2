package org.skyshard.storage.parquet;

import java.util.Arrays;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.storage.parquet.encoding.LittleEndian;

/** Decodes bit-packed BOOLEAN values, 32 rows at a time. */
final class BooleanDecoder extends ColumnDecoder {
    private long[] values = new long[0];

    BooleanDecoder() {
        super(DataType.BOOLEAN);
    }

    @Override
    void allocate(int rowCapacity) {
        values = Bitmaps.allocate(rowCapacity + 1);
    }

    @Override
    void beginRead(int rowCount) {
        Arrays.fill(values, 0);
    }

    @Override
    void decodeSpan(int targetRow, int rowCount) {
        boolean hasNulls = page.getValueCount() < rowCount;
        int value = page.getFirstValue();
        for (int row = 0; row < rowCount; row += Integer.SIZE) {
            long valid = (hasNulls ? page.getValidity()[row >>> 6] >>> row : -1)
                    & getRowMask(Math.min(Integer.SIZE, rowCount - row));
            long bits =
                    LittleEndian.getLong(page.getPlainBytes(), page.getPlainOffset() + (value >>> 3)) >>> (value & 7);
            orBits(values, targetRow + row, Long.expand(bits, valid));
            value += Long.bitCount(valid);
        }
        recordNulls(targetRow, rowCount);
    }

    @Override
    ColumnVector createVector(int rowCount) {
        return new BooleanColumn(values, getNulls());
    }
}
