package org.skyshard.common.vector;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A builder with a NULL bitmap, which exists once a row is NULL and is clear beyond the last row. */
abstract sealed class BitmapColumnBuilder extends ColumnBuilder
        permits BooleanColumnBuilder, IntegerColumnBuilder, DecimalColumnBuilder {
    long @Nullable [] nulls;

    @Override
    public final void appendNull() {
        reserve(1);
        Bitmaps.set(getOrCreateNulls(), rowCount++);
    }

    @Override
    public void clear() {
        super.clear();
        nulls = null;
    }

    @Override
    void resize() {
        if (nulls != null) {
            nulls = Arrays.copyOf(nulls, Bitmaps.getWordCount(capacity));
        }
    }

    @Override
    void releaseArrays() {
        nulls = null;
    }

    final long[] getOrCreateNulls() {
        if (nulls == null) {
            nulls = Bitmaps.allocate(capacity);
        }
        return nulls;
    }

    /** Copies the NULL bits of a range whose values were just written, and advances the row count. */
    final void finishRange(long @Nullable [] sourceNulls, int firstRow, int count) {
        if (sourceNulls != null) {
            Bitmaps.orRange(sourceNulls, firstRow, getOrCreateNulls(), rowCount, count);
        }
        rowCount += count;
    }

    /** As {@link #finishRange}, for selected rows; {@code hasMissingRow} says whether one of them is -1. */
    final void finishRows(long @Nullable [] sourceNulls, boolean hasMissingRow, int[] rows, int offset, int count) {
        if (sourceNulls != null || hasMissingRow) {
            Bitmaps.orRows(sourceNulls, true, rows, offset, getOrCreateNulls(), rowCount, count);
        }
        rowCount += count;
    }
}
