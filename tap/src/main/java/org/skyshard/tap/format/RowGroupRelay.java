package org.skyshard.tap.format;

import com.google.common.base.Preconditions;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.zip.CRC32C;
import org.skyshard.common.client.ResultSegment;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.api.RowGroupSource;
import org.skyshard.coordinator.protocol.ResultLayout;
import org.skyshard.coordinator.protocol.SeekPoint;
import org.skyshard.exchange.protocol.MeasuredRowGroup;
import org.skyshard.exchange.protocol.StoredRowGroup;

/**
 * Writes a Parquet file from the row groups that workers have stored. It encodes only the rows between them: those of small partials, and those of a row
 * group that the file's first or last row divides. For one thread and one download.
 */
final class RowGroupRelay {
    /** The row groups that are being received or written. */
    private static final int MAX_BUFFER_COUNT = 5;

    /** Up to this many values are encoded twice, so that the response can have a length. */
    private static final long MAX_MEASURED_VALUE_COUNT = 1 << 20;

    /** That second encoding covers at most one in this many of the file's rows. */
    private static final int MEASURED_ROW_DIVISOR = 16;

    /** Receives the stored row groups of a file in order. */
    interface RowGroupSink {
        void writeRows(ByteBuffer bytes) throws IOException;

        /** Returns whether the response contains all bytes of the row group, so that a link can replace them. */
        boolean containsRowGroup(StoredRowGroup rowGroup);

        /** Writes the bytes that precede a row group whose link follows. */
        void skipRowGroup(StoredRowGroup rowGroup) throws IOException;
    }

    /** Either consecutive stored row groups, or rows without any. */
    private record RowSpan(long firstRow, long rowCount, List<StoredRowGroup> rowGroups) {}

    private final QueryResult result;
    private final SegmentPipeline.Run run;
    private final ResultStreamer.Output output;
    private final List<RowSpan> spans = new ArrayList<>();
    private final Deque<byte[]> idleBuffers = new ConcurrentLinkedDeque<>();

    /** Prepares the rows {@code [firstRow, firstRow + rowCount)}, which are all rows or those between two seek points. */
    RowGroupRelay(QueryResult result, long firstRow, long rowCount, SegmentPipeline.Run run) {
        this.result = result;
        this.run = run;
        output = run.getOutput();
        // More row groups would make the footer too large, so the file gets larger ones instead.
        List<StoredRowGroup> rowGroups = getSource()
                .listRowGroups(
                        firstRow,
                        rowCount,
                        EncodingPlan.TARGET_COLUMN_CHUNK_COUNT
                                / result.getColumns().size());
        int index = 0;
        for (long row = firstRow; row < firstRow + rowCount; ) {
            int firstIndex = index;
            long endRow = row;
            while (index < rowGroups.size() && rowGroups.get(index).getFirstRow() == endRow) {
                endRow += rowGroups.get(index++).getContents().getRowCount();
            }
            if (index == firstIndex) {
                endRow = index < rowGroups.size() ? rowGroups.get(index).getFirstRow() : firstRow + rowCount;
            }
            Preconditions.checkState(endRow > row, "stored row groups overlap at row %s", row);
            spans.add(new RowSpan(row, endRow - row, rowGroups.subList(firstIndex, index)));
            row = endRow;
        }
    }

    /** Returns false if no stored row group can be part of the file. */
    static boolean isApplicable(QueryResult result, ResultFormat format) {
        return format == ResultFormat.PARQUET && result.getRowGroups() != null && !ResultStreamer.hasFewValues(result);
    }

    boolean hasRowGroups() {
        return spans.stream().anyMatch(span -> !span.rowGroups().isEmpty());
    }

    private RowGroupSource getSource() {
        return Objects.requireNonNull(result.getRowGroups());
    }

    /** Writes the whole file, and returns its layout. */
    ResultLayout writeFile() throws IOException {
        long encodedRowCount = spans.stream()
                .filter(span -> span.rowGroups().isEmpty())
                .mapToLong(RowSpan::rowCount)
                .sum();
        if (!(run.getClientOutput() instanceof SegmentOutput)
                && encodedRowCount * result.getColumns().size() <= MAX_MEASURED_VALUE_COUNT
                && encodedRowCount <= result.getRowCount() / MEASURED_ROW_DIVISOR) {
            ResultLayout layout = measureFile();
            output.announceLength(ResultStreamer.getLength(layout));
            RangeWriter range = ResultStreamer.createRangeWriter(layout, 0, ResultStreamer.getLength(layout), output);
            writeRows(range);
            range.finishRange();
            return layout;
        }
        ResultLayout layout = new LayoutPass(true).buildLayout();
        ResultStreamer.writeTrailer(layout, output);
        return layout;
    }

    /** Returns the layout of the whole file, without reading a stored row group. */
    ResultLayout measureFile() throws IOException {
        return new LayoutPass(false).buildLayout();
    }

    void writeRows(RangeWriter range) throws IOException {
        OutputBuffer buffer = run.createBuffer();
        ParquetEncoder encoder = new ParquetEncoder(result, buffer);
        buffer.clear();
        encoder.resumeEncoding(ByteString.EMPTY);
        for (RowSpan span : spans) {
            if (span.rowGroups().isEmpty()) {
                run.encodeRows(
                        result, span.firstRow(), span.rowCount(), encoder, () -> range.writeRows(buffer.drainBytes()));
            } else {
                copyRowGroups(span.rowGroups(), range);
            }
        }
    }

    /** A row group is passed on only when all of it has matched its checksum, since a client may keep the bytes of a broken response. */
    private void copyRowGroups(List<StoredRowGroup> rowGroups, RowGroupSink sink) throws IOException {
        try (BackgroundWriter writer = run.createWriter()) {
            for (StoredRowGroup rowGroup : rowGroups) {
                if (run.isSliceExpired()) {
                    writer.waitForWrites(0);
                    idleBuffers.clear();
                    run.yieldSlice();
                }
                if (run.getClientOutput() instanceof SegmentOutput segments && sink.containsRowGroup(rowGroup)) {
                    ResultSegment.Link link = segments.createLink(rowGroup).orElse(null);
                    if (link != null) {
                        writer.waitForWrites(0);
                        sink.skipRowGroup(rowGroup);
                        run.flushOutput();
                        segments.writeLink(link);
                        continue;
                    }
                }
                writer.waitForWrites(Math.min(MAX_BUFFER_COUNT - 1, run.getTaskCount()));
                int byteCount = Math.toIntExact(rowGroup.getContents().getByteCount());
                byte[] idleBuffer = idleBuffers.poll();
                byte[] bytes = idleBuffer != null && idleBuffer.length >= byteCount
                        ? idleBuffer
                        : new byte[byteCount + byteCount / 4];
                CompletableFuture<?> read = CompletableFuture.runAsync(
                        () -> getSource().readRowGroup(rowGroup, bytes), Thread::startVirtualThread);
                writer.startWrite(() -> {
                    SegmentPipeline.waitForTask(read);
                    sink.writeRows(ByteBuffer.wrap(bytes, 0, byteCount));
                    idleBuffers.push(bytes);
                });
            }
            writer.waitForWrites(0);
        } finally {
            idleBuffers.clear();
        }
    }

    /** One pass over all spans, which puts a seek point after each row group. */
    private final class LayoutPass implements SegmentPipeline.Listener, RowGroupSink {
        private final boolean writesBytes;
        private final OutputBuffer buffer = run.createBuffer();
        private final ResultLayout.Builder layout = ResultLayout.newBuilder().setHasStoredRowGroups(true);
        private final SeekPoint.Builder point = SeekPoint.newBuilder();
        private final CRC32C checksum = new CRC32C();
        private long spanFirstRow;
        private long segmentBytes;
        private boolean headerWritten;

        LayoutPass(boolean writesBytes) {
            this.writesBytes = writesBytes;
        }

        ResultLayout buildLayout() throws IOException {
            ParquetEncoder encoder = new ParquetEncoder(result, buffer);
            layout.setHeader(ByteString.copyFrom(buffer.drainBytes()));
            addSeekPoint(0, layout.getHeader().size(), 0);
            for (RowSpan span : spans) {
                if (span.rowGroups().isEmpty()) {
                    spanFirstRow = span.firstRow();
                    run.encodeRows(result, span.firstRow(), span.rowCount(), encoder, this);
                } else if (writesBytes) {
                    copyRowGroups(span.rowGroups(), this);
                }
                for (StoredRowGroup rowGroup : span.rowGroups()) {
                    MeasuredRowGroup contents = rowGroup.getContents();
                    encoder.addStoredRowGroup(contents);
                    addSeekPoint(
                            rowGroup.getFirstRow() + contents.getRowCount(),
                            contents.getByteCount(),
                            contents.getChecksum());
                }
            }
            return layout.setTrailer(encoder.encodeTrailer()).build();
        }

        @Override
        public void handleBytes() throws IOException {
            ByteBuffer bytes = buffer.drainBytes();
            segmentBytes += bytes.remaining();
            checksum.update(bytes.duplicate());
            if (writesBytes) {
                writeRows(bytes);
            }
        }

        @Override
        public void handleSegmentEnd(long rowCount) {
            if (segmentBytes > 0) {
                addSeekPoint(spanFirstRow + rowCount, segmentBytes, (int) checksum.getValue());
                segmentBytes = 0;
                checksum.reset();
            }
        }

        private void addSeekPoint(long rowIndex, long byteCount, int bytesChecksum) {
            layout.addSeekPoints(point.setRowIndex(rowIndex)
                    .setByteOffset(point.getByteOffset() + byteCount)
                    .setChecksum(bytesChecksum));
        }

        @Override
        public void writeRows(ByteBuffer bytes) throws IOException {
            writeHeader();
            ResultStreamer.writeSlices(bytes, output, false);
        }

        @Override
        public boolean containsRowGroup(StoredRowGroup rowGroup) {
            return true;
        }

        @Override
        public void skipRowGroup(StoredRowGroup rowGroup) throws IOException {
            writeHeader();
        }

        /** The header waits for the first rows, so that an unreadable result gets an error status. */
        private void writeHeader() throws IOException {
            if (!headerWritten) {
                headerWritten = true;
                ResultStreamer.writeSlices(layout.getHeader().asReadOnlyByteBuffer(), output, false);
            }
        }
    }
}
