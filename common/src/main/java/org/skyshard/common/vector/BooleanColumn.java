package org.skyshard.common.vector;

import org.jspecify.annotations.Nullable;

/** BOOLEAN values as bitmaps. A NULL row's bit in {@code values} is clear, so {@code values} is the set of TRUE rows. */
public record BooleanColumn(long[] values, long @Nullable [] nulls) implements ColumnVector {
    public boolean isTrue(int row) {
        return Bitmaps.isSet(values, row);
    }

    @Override
    public boolean isNull(int row) {
        return Bitmaps.isSet(nulls, row);
    }

    @Override
    public @Nullable Object getObject(int row) {
        return isNull(row) ? null : isTrue(row);
    }
}
