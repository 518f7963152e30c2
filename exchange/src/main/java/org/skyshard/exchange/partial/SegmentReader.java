package org.skyshard.exchange.partial;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchCodec;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.RowRangeSource;
import org.skyshard.common.vector.Vectors;

/** Groups a result's batches into segments, and checks the row count that the headers have announced. For one thread. */
public final class SegmentReader {
    /** The heap of a vector apart from its values, which dominates in batches of a few rows. */
    private static final int VECTOR_OVERHEAD_BYTES = 32;

    public record Segment(List<Batch> batches, boolean last) {}

    private final BatchSource source;
    private final long expectedRowCount;
    private final long segmentBytes;
    private final long firstRow;
    private final long sectionRowCount;
    private final int paddedRowBytes;
    private long rowCount;
    private long maximumRowBytes;
    private @Nullable Batch sourceBatch;

    /** The first row of {@link #sourceBatch} that no segment has. */
    private int sourceRow;

    public SegmentReader(
            BatchSource source, long firstRow, long expectedRowCount, long segmentBytes, long sectionRowCount) {
        this(source, firstRow, expectedRowCount, segmentBytes, sectionRowCount, 0);
    }

    /**
     * A file's rows are divided into sections, which no segment spans. Each section can therefore be encoded by itself.
     *
     * @param firstRow the index in the file of the source's first row
     * @param paddedRowBytes the bytes that the format pads each row to
     */
    public SegmentReader(
            BatchSource source,
            long firstRow,
            long expectedRowCount,
            long segmentBytes,
            long sectionRowCount,
            int paddedRowBytes) {
        this.paddedRowBytes = paddedRowBytes;
        this.firstRow = firstRow;
        this.sectionRowCount = sectionRowCount;
        this.source = source;
        this.expectedRowCount = expectedRowCount;
        this.segmentBytes = segmentBytes;
    }

    /** Returns the rows of all segments so far. */
    public long getRowCount() {
        return rowCount;
    }

    /** Returns the most bytes of strings, arrays and padding in one row so far. A segment exceeds its size by such a row. */
    public long getMaximumRowBytes() {
        return maximumRowBytes;
    }

    /** Reads until the segment has its size, in which each value counts as 4 bytes at least, and a repeated one for each of its rows. */
    public Segment readSegment() {
        List<Batch> batches = new ArrayList<>();
        for (long byteCount = 0; byteCount < segmentBytes; ) {
            Batch batch = readWithinSection();
            rowCount += batch == null ? 0 : batch.rowCount();
            if (batch == null ? rowCount != expectedRowCount : rowCount > expectedRowCount) {
                throw new SkyshardException(
                        ErrorCode.INTERNAL, "read " + rowCount + " result rows, expected " + expectedRowCount);
            } else if (batch == null) {
                return new Segment(batches, true);
            } else if (batch.rowCount() > 0) {
                // The segments must not depend on whether another coordinator has forwarded the batch.
                batch = BatchCodec.compactDictionaries(batch);
                batches.add(batch);
                byteCount += (long) paddedRowBytes * batch.rowCount();
                for (ColumnVector column : batch.columns()) {
                    byteCount += VECTOR_OVERHEAD_BYTES
                            + Longs.max(
                                    (long) Float.BYTES * batch.rowCount(),
                                    Vectors.getByteSize(column, batch.rowCount()),
                                    sumValueLengths(column, 0, batch.rowCount()));
                }
                if ((firstRow + rowCount) % sectionRowCount == 0) {
                    break;
                }
            }
        }
        return new Segment(batches, false);
    }

    private @Nullable Batch readWithinSection() {
        Batch batch = sourceBatch == null ? source.readBatch() : sourceBatch;
        if (batch == null) {
            return null;
        }
        int startRow = sourceRow;
        int count =
                (int) Math.min(batch.rowCount() - startRow, sectionRowCount - (firstRow + rowCount) % sectionRowCount);
        count = countFittingRows(batch, startRow, count);
        boolean hasRemainder = startRow + count < batch.rowCount();
        sourceBatch = hasRemainder ? batch : null;
        sourceRow = hasRemainder ? startRow + count : 0;
        return count == batch.rowCount() ? batch : RowRangeSource.sliceBatch(batch, startRow, count);
    }

    /**
     * Returns how many of {@code count} rows first fill a segment with their strings, arrays and padding. Earlier rows have no
     * influence, so a reader that starts at any segment forms the same later segments.
     */
    private int countFittingRows(Batch batch, int startRow, int count) {
        List<ColumnVector> columns =
                batch.columns().stream().filter(BytesColumn.class::isInstance).toList();
        long byteCount = 0;
        for (int row = startRow; row < startRow + count && !columns.isEmpty(); row++) {
            long rowBytes = paddedRowBytes;
            for (ColumnVector column : columns) {
                rowBytes += sumValueLengths(column, row, row + 1);
            }
            maximumRowBytes = Math.max(maximumRowBytes, rowBytes);
            byteCount += rowBytes;
            if (byteCount >= segmentBytes) {
                return row + 1 - startRow;
            }
        }
        return count;
    }

    /** Returns the bytes of the strings or arrays in the rows {@code [startRow, endRow)}, or 0 for another type. */
    static long sumValueLengths(ColumnVector column, int startRow, int endRow) {
        long byteCount = 0;
        if (column instanceof BytesColumn(int[] codes, BytesDictionary dictionary)) {
            for (int row = startRow; row < endRow; row++) {
                byteCount += codes[row] == BytesColumn.NULL_CODE ? 0 : dictionary.getLength(codes[row]);
            }
        }
        return byteCount;
    }
}
