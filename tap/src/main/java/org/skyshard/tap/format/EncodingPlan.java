package org.skyshard.tap.format;

import java.util.Set;
import org.skyshard.common.vector.ArrayView;
import org.skyshard.common.vector.Batch;
import org.skyshard.coordinator.api.QueryResult;

/**
 * How a result is divided for encoding. It depends on no setting, so all coordinators produce the same bytes.
 *
 * @param segmentBytes the size of a segment before encoding; in Parquet, a segment is a row group
 * @param sectionRowCount see {@link org.skyshard.exchange.partial.SegmentReader}
 * @param tasksPerSegment each task encodes a range of a segment's columns
 * @param minTaskCount the tasks between reading and writing; a download gets more only while memory is plentiful
 * @param taskBytes the heap of one task between reading and writing
 * @param sharedBytes the heap that does not depend on the number of tasks in progress
 * @param footerBytes the part of {@code sharedBytes} that is retained between segments
 * @param interactive whether the result is small enough not to queue behind downloads
 */
record EncodingPlan(
        int segmentBytes,
        long sectionRowCount,
        int tasksPerSegment,
        int minTaskCount,
        long taskBytes,
        long sharedBytes,
        long footerBytes,
        boolean interactive) {
    static final int MIN_TASK_COUNT = 2;

    private static final long MAX_INTERACTIVE_VALUE_COUNT = 512 << 10;

    /** An array or a string is one value, however long it is. */
    private static final long MAX_INTERACTIVE_BYTES = 16 << 20;

    private static final int ROW_SEGMENT_BYTES = 512 << 10;

    /** A segment's rows and their text. */
    private static final int ROW_TASK_BYTES = 4 << 20;

    static final long MIN_REQUIRED_BYTES = (MIN_TASK_COUNT + 1L) * ROW_TASK_BYTES;

    private static final int MIN_ROW_GROUP_BYTES = 3 << 20;

    /** Row groups grow beyond this only to keep the footer within {@link #TARGET_COLUMN_CHUNK_COUNT}. */
    private static final int USUAL_MAX_ROW_GROUP_BYTES = 32 << 20;

    private static final int MAX_ROW_GROUP_BYTES = 256 << 20;
    private static final int TARGET_ROW_GROUP_COUNT = 2000;
    private static final int MIN_ROW_GROUPS_PER_SECTION = 8;
    static final int TARGET_COLUMN_CHUNK_COUNT = 500_000;
    private static final int FOOTER_BYTES_PER_COLUMN_CHUNK = 80;
    private static final int COLUMN_TASK_INPUT_BYTES = 8 << 20;

    /** Columns exist as vectors and as pages, and the last batch exceeds the nominal size. */
    private static final int COLUMN_TASK_BUFFER_RATIO = 3;

    /** BINARY2 rows exist as vectors, as bytes and in Base64, the last two in growing buffers. */
    private static final int BASE64_TASK_BUFFER_RATIO = 5;

    /** The formats whose bytes do not depend on the segments. BINARY2 ends a line with each segment. */
    private static final Set<ResultFormat> SEGMENT_INDEPENDENT_FORMATS =
            Set.of(ResultFormat.CSV, ResultFormat.TSV, ResultFormat.VOTABLE_TABLEDATA, ResultFormat.FITS);

    /** The batch whose rows are being encoded, its successor, and the frame from which that is decoded. */
    private static final int SOURCE_BATCH_COUNT = 3;

    static boolean isInteractive(QueryResult result) {
        return isInteractive(result.getRowCount(), result.getColumns().size())
                && result.getByteCount() <= MAX_INTERACTIVE_BYTES;
    }

    /** The sizes of the result and of its batches select only the memory and the segments of {@link #SEGMENT_INDEPENDENT_FORMATS}, so they cannot change the file. */
    static EncodingPlan createPlan(QueryResult result, ResultFormat format) {
        EncodingPlan plan = createPlan(result.getRowCount(), result.getColumns().size(), format);
        long rowBytes = result.getColumns().stream()
                .mapToLong(column -> column.type().isBytes()
                        ? Integer.BYTES
                        : Math.max(Float.BYTES, ArrayView.getValueBytes(column.type())))
                .sum();
        long batchBytes = rowBytes * Math.min(result.getRowCount(), Batch.TARGET_ROW_COUNT);
        long sectionRowCount = plan.sectionRowCount;
        int minTaskCount = plan.minTaskCount;
        long taskBytes = plan.taskBytes;
        long sharedBytes = plan.sharedBytes;
        if (batchBytes > plan.segmentBytes && !RowGroupRelay.isApplicable(result, format)) {
            long wholeBatchBytes = batchBytes
                    * (format == ResultFormat.PARQUET || format == ResultFormat.ARROW
                            ? COLUMN_TASK_BUFFER_RATIO
                            : BASE64_TASK_BUFFER_RATIO);
            if (SEGMENT_INDEPENDENT_FORMATS.contains(format)) {
                sectionRowCount = Math.max(1, plan.segmentBytes / rowBytes);
                sharedBytes += isInteractive(result) ? 0 : SOURCE_BATCH_COUNT * (batchBytes - plan.segmentBytes);
            } else if (!isInteractive(result) && wholeBatchBytes > plan.tasksPerSegment * taskBytes) {
                // A segment is a whole batch.
                minTaskCount = 1;
                taskBytes = wholeBatchBytes / plan.tasksPerSegment;
                sharedBytes += plan.tasksPerSegment == 1 ? 0 : SOURCE_BATCH_COUNT * (batchBytes - plan.segmentBytes);
            }
        }
        return new EncodingPlan(
                plan.segmentBytes,
                sectionRowCount,
                plan.tasksPerSegment,
                minTaskCount,
                taskBytes,
                sharedBytes,
                plan.footerBytes,
                isInteractive(result));
    }

    private static boolean isInteractive(long rowCount, int columnCount) {
        return rowCount * columnCount <= MAX_INTERACTIVE_VALUE_COUNT;
    }

    static EncodingPlan createPlan(long rowCount, int columnCount, ResultFormat format) {
        long valueCount = rowCount * columnCount;
        boolean interactive = isInteractive(rowCount, columnCount);
        if (format != ResultFormat.PARQUET) {
            return new EncodingPlan(
                    ROW_SEGMENT_BYTES, Long.MAX_VALUE, 1, MIN_TASK_COUNT, ROW_TASK_BYTES, 0, 0, interactive);
        } else if (interactive) {
            return new EncodingPlan(MIN_ROW_GROUP_BYTES, Long.MAX_VALUE, 1, MIN_TASK_COUNT, ROW_TASK_BYTES, 0, 0, true);
        }
        long estimatedBytes = valueCount * Float.BYTES;
        int rowGroupBytes = Math.clamp(
                estimatedBytes / TARGET_COLUMN_CHUNK_COUNT * columnCount,
                Math.clamp(estimatedBytes / TARGET_ROW_GROUP_COUNT, MIN_ROW_GROUP_BYTES, USUAL_MAX_ROW_GROUP_BYTES),
                MAX_ROW_GROUP_BYTES);
        int taskCount = Math.min(columnCount, Math.ceilDiv(rowGroupBytes, COLUMN_TASK_INPUT_BYTES));
        long footerBytes = Math.ceilDiv(estimatedBytes, rowGroupBytes) * columnCount * FOOTER_BYTES_PER_COLUMN_CHUNK;
        // The next row group is read while the last columns of one are encoded.
        long rowBytes = taskCount == 1 ? 0 : 2L * rowGroupBytes;
        return new EncodingPlan(
                rowGroupBytes,
                Math.ceilDiv((long) MIN_ROW_GROUPS_PER_SECTION * rowGroupBytes, (long) Float.BYTES * columnCount),
                taskCount,
                MIN_TASK_COUNT,
                (long) COLUMN_TASK_BUFFER_RATIO * rowGroupBytes / taskCount,
                rowBytes + footerBytes,
                footerBytes,
                false);
    }

    /** Includes one more task, for the rows that are being read and the bytes that are being written. */
    long getRequiredBytes() {
        return sharedBytes + (minTaskCount + 1) * taskBytes;
    }

    boolean hasEnlargedRowGroups() {
        return segmentBytes > USUAL_MAX_ROW_GROUP_BYTES;
    }
}
