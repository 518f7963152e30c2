package org.skyshard.common.chunk;

import java.util.List;
import org.skyshard.common.sky.SkyRegion;
import org.skyshard.common.vector.Batch;

/** The rows of one table in one chunk, overlap file or replicated file. Thread-safe; columns load on demand. */
public interface TableData {
    int getRowCount();

    ColumnReader openColumn(int columnIndex);

    /** As {@link #openColumn}, but may take over the arrays of a detached reader of any table, which then is invalid. */
    default ColumnReader reopenColumn(int columnIndex, ColumnReader detachedReader) {
        return openColumn(columnIndex);
    }

    /** Returns a superset of the rows whose {@code keyColumns}, which are integers or text, equal a row of {@code keys}. */
    default RowRanges findRows(List<Integer> keyColumns, Batch keys) {
        return RowRanges.createRange(0, getRowCount());
    }

    /** Returns a superset of the rows whose center of {@code BoundsColumns.findSortingBounds} is in one of the {@code regions}. */
    default RowRanges findRegionRows(List<SkyRegion> regions) {
        return RowRanges.createRange(0, getRowCount());
    }
}
