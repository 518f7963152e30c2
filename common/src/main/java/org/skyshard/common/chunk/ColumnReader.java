package org.skyshard.common.chunk;

import org.jspecify.annotations.Nullable;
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

    /**
     * As {@link #read}, without looking up the values. Returns null unless the rows are numbers without NULLs from one stored
     * dictionary; also for consecutive integers, which {@link #read} decodes as quickly.
     */
    default @Nullable DictionaryCodes readCodes(int firstRow, int rowCount) {
        return null;
    }

    /** Returns how many of the rows, at least 1, have arrays or long texts of about {@code Batch.TARGET_ARRAY_BYTES}. */
    default int limitRowCount(int firstRow, int rowCount) {
        return rowCount;
    }

    /** As {@link #readCodes}, with the same entries. Returns null unless the codes are stored as masks. */
    default @Nullable CodeMasks readCodeMasks(int firstRow, int rowCount) {
        return null;
    }

    /** Drops the references to the table. The reader is then usable only in {@link TableData#reopenColumn}. */
    default void detach() {}
}
