package org.skyshard.exchange.partial;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchCodec;
import org.skyshard.common.vector.BatchSource;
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
    private long rowCount;
    private @Nullable Batch remainder;

    /**
     * A file's rows are divided into sections, which no segment spans. Each section can therefore be encoded by itself.
     *
     * @param firstRow the index in the file of the source's first row
     */
    public SegmentReader(
            BatchSource source, long firstRow, long expectedRowCount, long segmentBytes, long sectionRowCount) {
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

    /** Reads until the segment has its size, in which each value counts as 4 bytes at least. */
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
                for (ColumnVector column : batch.columns()) {
                    byteCount += VECTOR_OVERHEAD_BYTES
                            + Math.max(
                                    (long) Float.BYTES * batch.rowCount(),
                                    Vectors.getByteSize(column, batch.rowCount()));
                }
                if ((firstRow + rowCount) % sectionRowCount == 0) {
                    break;
                }
            }
        }
        return new Segment(batches, false);
    }

    private @Nullable Batch readWithinSection() {
        Batch batch = remainder == null ? source.readBatch() : remainder;
        remainder = null;
        long remainingRowCount = sectionRowCount - (firstRow + rowCount) % sectionRowCount;
        if (batch == null || batch.rowCount() <= remainingRowCount) {
            return batch;
        }
        remainder =
                RowRangeSource.sliceBatch(batch, (int) remainingRowCount, batch.rowCount() - (int) remainingRowCount);
        return RowRangeSource.sliceBatch(batch, 0, (int) remainingRowCount);
    }
}
