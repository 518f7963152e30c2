package org.skyshard.tap.format;

import java.util.ArrayList;
import java.util.List;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;

/** Groups a result's batches into segments, and checks the row count that the headers have announced. For one thread. */
final class SegmentReader {
    /** The heap of a vector apart from its values, which dominates in batches of a few rows. */
    private static final int VECTOR_OVERHEAD_BYTES = 32;

    record Segment(List<Batch> batches, boolean last) {}

    private final BatchSource source;
    private final long expectedRowCount;
    private final long segmentBytes;
    private long rowCount;

    SegmentReader(BatchSource source, long expectedRowCount, long segmentBytes) {
        this.source = source;
        this.expectedRowCount = expectedRowCount;
        this.segmentBytes = segmentBytes;
    }

    /** Returns the rows of all segments so far. */
    long getRowCount() {
        return rowCount;
    }

    /** Reads until the segment has its size, in which each value counts as 4 bytes at least. */
    Segment readSegment() {
        List<Batch> batches = new ArrayList<>();
        for (long byteCount = 0; byteCount < segmentBytes; ) {
            Batch batch = source.readBatch();
            rowCount += batch == null ? 0 : batch.rowCount();
            if (batch == null ? rowCount != expectedRowCount : rowCount > expectedRowCount) {
                throw new SkyshardException(
                        ErrorCode.INTERNAL, "read " + rowCount + " result rows, expected " + expectedRowCount);
            } else if (batch == null) {
                return new Segment(batches, true);
            } else if (batch.rowCount() > 0) {
                batches.add(batch);
                for (ColumnVector column : batch.columns()) {
                    byteCount += VECTOR_OVERHEAD_BYTES
                            + Math.max(
                                    (long) Float.BYTES * batch.rowCount(),
                                    Vectors.getByteSize(column, batch.rowCount()));
                }
            }
        }
        return new Segment(batches, false);
    }
}
