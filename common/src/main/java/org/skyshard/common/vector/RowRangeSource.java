package org.skyshard.common.vector;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** A range of another source's rows. A source that ends before the range does is an error. For one thread. */
public final class RowRangeSource implements BatchSource {
    private final BatchSource source;
    private final long firstRow;
    private final long endRow;
    private long sourceRowCount;

    public RowRangeSource(BatchSource source, long firstRow, long rowCount) {
        this.source = source;
        this.firstRow = firstRow;
        this.endRow = firstRow + rowCount;
    }

    @Override
    public @Nullable Batch readBatch() {
        while (sourceRowCount < endRow) {
            Batch batch = source.readBatch();
            if (batch == null) {
                throw new SkyshardException(
                        ErrorCode.CORRUPT_DATA,
                        "the result ends " + (endRow - sourceRowCount) + " rows before its " + endRow + " rows");
            }
            int start = Math.clamp(firstRow - sourceRowCount, 0, batch.rowCount());
            int count = Math.clamp(endRow - sourceRowCount, 0, batch.rowCount()) - start;
            sourceRowCount += batch.rowCount();
            if (count > 0) {
                return sliceBatch(batch, start, count);
            }
        }
        return null;
    }

    /** Strings keep their dictionary, so a slice of a slice equals the same slice of the batch. */
    public static Batch sliceBatch(Batch batch, int firstRow, int rowCount) {
        return new Batch(
                rowCount,
                firstRow == 0
                        ? batch.columns()
                        : batch.columns().stream()
                                .map(column -> Vectors.slice(column, firstRow, rowCount))
                                .toList());
    }

    @Override
    public void close() {
        source.close();
    }
}
