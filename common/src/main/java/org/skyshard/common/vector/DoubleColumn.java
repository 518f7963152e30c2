package org.skyshard.common.vector;

import org.jspecify.annotations.Nullable;

/** DOUBLE values. Any NaN is NULL, so arithmetic propagates NULL without a bitmap. */
public record DoubleColumn(double[] values) implements ColumnVector {
    @Override
    public boolean isNull(int row) {
        return Double.isNaN(values[row]);
    }

    @Override
    public @Nullable Object getObject(int row) {
        return isNull(row) ? null : values[row];
    }
}
