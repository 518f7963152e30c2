package org.skyshard.common.chunk;

import org.skyshard.common.vector.ColumnVector;

/** Decodes one column for one thread. Access is random, and fastest in ascending order. */
public interface ColumnReader {
    /** Returns rows {@code [firstRow, firstRow + rowCount)}. The next call may overwrite the vector's arrays. */
    ColumnVector read(int firstRow, int rowCount);

    /**
     * As {@link #read}, but the values need be defined only at the ascending indexes {@code rows[0, count)}. Reading the
     * same range again keeps those values.
     */
    default ColumnVector readRows(int firstRow, int rowCount, int[] rows, int count) {
        return read(firstRow, rowCount);
    }

    /** Drops the references to the table. The reader is then usable only in {@link TableData#reopenColumn}. */
    default void detach() {}
}
