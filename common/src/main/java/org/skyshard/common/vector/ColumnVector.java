package org.skyshard.common.vector;

import org.jspecify.annotations.Nullable;

/**
 * The values of one column for a run of rows, starting at array index 0. A vector does not know its row count: its
 * arrays may be longer, with arbitrary contents beyond the last row (in bitmaps too) and at NULL rows.
 */
public sealed interface ColumnVector
        permits BooleanColumn, IntColumn, LongColumn, FloatColumn, DoubleColumn, DecimalColumn, BytesColumn {
    boolean isNull(int row);

    /** Returns a Boolean, Integer, Long, Float, Double, BigInteger or String. Not for inner loops. */
    @Nullable
    Object getObject(int row);
}
