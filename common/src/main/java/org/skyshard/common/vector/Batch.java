package org.skyshard.common.vector;

import java.util.List;

/** Rows in columnar form. Whoever produces a batch states whether its arrays are reused. */
public record Batch(int rowCount, List<ColumnVector> columns) {
    /** The usual row count, at which a query's working columns fit the L2 cache. Batches may be larger. */
    public static final int TARGET_ROW_COUNT = 4096;

    /** A batch of long arrays has fewer rows, so that its arrays take about this many bytes. */
    public static final int TARGET_ARRAY_BYTES = 1 << 20;

    /** From this mean size for each row on, texts count toward {@link #TARGET_ARRAY_BYTES} as arrays do. */
    public static final int LONG_TEXT_BYTES = 256;

    public ColumnVector getColumn(int index) {
        return columns.get(index);
    }
}
