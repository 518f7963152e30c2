package org.skyshard.ingest.reader.input;

import java.util.List;
import java.util.function.Consumer;
import org.skyshard.common.vector.Batch;

/**
 * Consecutive rows of a file that can be read without the others.
 *
 * @param startByte with {@code endByte}, the range of a Parquet file's row groups or of a text file's lines
 * @param decimalComma whether the numbers of a delimited text file have a decimal comma
 * @param rowGroupRowCount a bound on the rows in one row group of a columnar file; 0 for other formats
 * @param headerOffset the offset of the header of the FITS extension that holds the first row; 0 in the first table
 */
public record FileSplit(
        long firstRow,
        long rowCount,
        long startByte,
        long endByte,
        boolean decimalComma,
        DateOrder dateOrder,
        long rowGroupRowCount,
        long headerOffset) {
    /** A dictionary, two decoded pages of the usual size, which is at most 1 MB, and two ranges of the file. */
    private static final long COLUMN_BUFFER_BYTES = 5 << 20;

    private static final int DECODED_VALUE_BYTES = 24;

    public FileSplit(
            long firstRow,
            long rowCount,
            long startByte,
            long endByte,
            boolean decimalComma,
            DateOrder dateOrder,
            long rowGroupRowCount) {
        this(firstRow, rowCount, startByte, endByte, decimalComma, dateOrder, rowGroupRowCount, 0);
    }

    public static FileSplit createWholeFile(long rowCount) {
        return new FileSplit(0, rowCount, 0, Long.MAX_VALUE, false, DateOrder.UNKNOWN, 0);
    }

    /** Passes the rows to {@code consumer} as batches without columns. */
    public void emitEmptyBatches(Consumer<Batch> consumer) {
        for (long row = 0; row < rowCount; row += Batch.TARGET_ROW_COUNT) {
            consumer.accept(new Batch((int) Math.min(Batch.TARGET_ROW_COUNT, rowCount - row), List.of()));
        }
    }

    /** Returns the heap that reading each column takes, in bytes; at least 1. */
    public long estimateColumnMemory() {
        return Math.clamp(DECODED_VALUE_BYTES * rowGroupRowCount, 1, COLUMN_BUFFER_BYTES);
    }
}
