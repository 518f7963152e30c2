package org.skyshard.common.vector;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** DECIMAL(38,0) values as two's complement 128-bit integers. */
public record DecimalColumn(long[] high, long[] low, long @Nullable [] nulls) implements ColumnVector {
    public BigInteger getBigInteger(int row) {
        return new BigInteger(
                ByteBuffer.allocate(16).putLong(high[row]).putLong(low[row]).array());
    }

    @Override
    public boolean isNull(int row) {
        return Bitmaps.isSet(nulls, row);
    }

    @Override
    public @Nullable Object getObject(int row) {
        return isNull(row) ? null : getBigInteger(row);
    }
}
