package org.skyshard.storage.parquet;

import org.skyshard.common.DataType;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.storage.parquet.encoding.LittleEndian;

/** Decodes 16-byte big-endian integers. */
final class DecimalDecoder extends ColumnDecoder {
    private long[] high = new long[0];
    private long[] low = high;

    DecimalDecoder() {
        super(DataType.DECIMAL);
    }

    @Override
    void allocate(int rowCapacity) {
        high = new long[rowCapacity];
        low = new long[rowCapacity];
    }

    @Override
    void decodeSpan(int targetRow, int rowCount) {
        byte[] bytes = page.getPlainBytes();
        int offset = page.getPlainOffset() + page.getFirstValue() * 2 * Long.BYTES;
        for (int row = 0; row < rowCount; row++) {
            if (page.getValueCount() == rowCount || Bitmaps.isSet(page.getValidity(), row)) {
                high[targetRow + row] = Long.reverseBytes(LittleEndian.getLong(bytes, offset));
                low[targetRow + row] = Long.reverseBytes(LittleEndian.getLong(bytes, offset + Long.BYTES));
                offset += 2 * Long.BYTES;
            }
        }
        recordNulls(targetRow, rowCount);
    }

    @Override
    ColumnVector createVector(int rowCount) {
        return new DecimalColumn(high, low, getNulls());
    }
}
