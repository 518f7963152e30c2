package org.skyshard.common.vector;

import org.jspecify.annotations.Nullable;

/** BIGINT and TIMESTAMP values. {@code nulls} is a bitmap, absent if no row is NULL. */
public record LongColumn(long[] values, long @Nullable [] nulls) implements ColumnVector {
    @Override
    public boolean isNull(int row) {
        return Bitmaps.isSet(nulls, row);
    }

    @Override
    public @Nullable Object getObject(int row) {
        return isNull(row) ? null : values[row];
    }
}
