package org.skyshard.common.chunk;

import org.skyshard.common.vector.ColumnVector;

/** Decodes one column for one thread. Access is random, and fastest in ascending order. */
public interface ColumnReader {
    /** Returns rows {@code [firstRow, firstRow + rowCount)}. The next call may overwrite the vector's arrays. */
    ColumnVector read(int firstRow, int rowCount);

    /** Drops the references to the table. The reader is then usable only in {@link TableData#reopenColumn}. */
    default void detach() {}
}
