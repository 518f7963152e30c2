package org.skyshard.executor.window;

import java.util.List;
import java.util.stream.IntStream;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.spill.RowCopier;

/**
 * Refuses the rows of a window that would exhaust the heap. Whatever their size, a merge holds about 15 rows at once,
 * and a {@link LargePartition} about 40. For one thread.
 */
final class WideRowLimit {
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    /** A row with more bytes of texts and arrays is wide. Buffers of a fixed size take much of a small heap. */
    private static final long WIDE_ROW_BYTES = HEAP_BYTES / (HEAP_BYTES < 512 << 20 ? 160 : 80);

    /** For one row, and for the wide rows of a large partition together. */
    private static final long MAXIMUM_BYTES = 4 * WIDE_ROW_BYTES;

    private final List<Integer> bytesColumns;
    private long partitionBytes;

    WideRowLimit(List<DataType> types) {
        bytesColumns = IntStream.range(0, types.size())
                .filter(index -> types.get(index).isBytes())
                .boxed()
                .toList();
    }

    /** Fails with LIMIT_EXCEEDED if a selected row is too large. */
    void checkRows(RowBatch batch) {
        int rowCount = batch.getSelection().getCount();
        if (rowCount == 0 || bytesColumns.isEmpty()) {
            return;
        }
        List<ColumnVector> columns = RowCopier.viewColumns(batch, bytesColumns);
        int[] rows = batch.getSelection().getRows();
        for (int index = 0; index < rowCount; index++) {
            checkBytes(computeRowBytes(columns, rows[index]));
        }
    }

    /** Counts the rows [start, end) of a batch, and fails with LIMIT_EXCEEDED if the wide rows so far are too large. */
    void addPartitionRows(Batch batch, int start, int end) {
        List<ColumnVector> columns = bytesColumns.stream().map(batch::getColumn).toList();
        for (int row = start; row < end && !columns.isEmpty(); row++) {
            long rowBytes = computeRowBytes(columns, row);
            partitionBytes += rowBytes > WIDE_ROW_BYTES ? rowBytes : 0;
        }
        checkBytes(partitionBytes);
    }

    private static long computeRowBytes(List<ColumnVector> columns, int row) {
        long rowBytes = 0;
        for (ColumnVector column : columns) {
            rowBytes += ((BytesColumn) column).getLength(row);
        }
        return rowBytes;
    }

    private static void checkBytes(long bytes) {
        if (bytes > MAXIMUM_BYTES) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the rows of a window partition that each have more than " + WIDE_ROW_BYTES
                            + " bytes of strings and arrays exceed the limit of " + MAXIMUM_BYTES + " bytes in total");
        }
    }
}
