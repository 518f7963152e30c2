package org.skyshard.tap.format;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.protocol.ResultLayout;
import org.skyshard.coordinator.protocol.SeekPoint;
import org.skyshard.exchange.memory.MemoryPool;
import org.skyshard.exchange.partial.SegmentReader;
import org.skyshard.tap.format.ResultEncoder.SegmentEncoder;
import org.skyshard.tap.http.BufferBudget;

/**
 * Encodes results. A small one is encoded on the calling thread and written once, and a large one by the {@link
 * SegmentPipeline}. After a failure there is no last write, and the caller must break the connection. Thread-safe.
 */
public final class ResultStreamer implements AutoCloseable {
    /** About 4 ms of encoding in the slowest format, which is less than the wait behind a download's segment. */
    private static final long MAX_INLINE_VALUE_COUNT = 64 << 10;

    /** A result whose values are longer on average is streamed, unless it is below {@link #MIN_INLINE_SEGMENT_BYTES}. */
    private static final int INLINE_BYTES_PER_VALUE = 24;

    private static final int MIN_INLINE_SEGMENT_BYTES = 1 << 20;

    /** More than any result that fits in one inline segment. */
    private static final long MAX_INLINE_STORED_BYTES = 8 << 20;

    /** A socket write first copies all of its bytes, however few of them the socket accepts. */
    private static final int MAX_WRITE_BYTES = 512 << 10;

    /** Receives the bytes, one call at a time but on any thread, and must be done with each buffer when it returns. */
    public interface Output {
        void writeBytes(ByteBuffer bytes, boolean last) throws IOException;

        /** Receives the total length before the first bytes, if it is known by then. */
        default void announceLength(long byteCount) {}

        /** Receives the format's error marker. A resumable download omits it, since it would remain in the client's file. */
        default void writeErrorMarker(ByteBuffer bytes) throws IOException {}

        /** Called once a segment's write has lasted {@code timeout}. Returns false if the client is not the cause. */
        default boolean isClientStalled(Duration timeout) {
            return true;
        }
    }

    private final SegmentPipeline pipeline;
    private final BufferBudget memory;
    private final Duration stallTimeout;

    /** {@code stallTimeout} limits the write of one segment, but only while other downloads wait for memory. {@code spillDirectory} is created on demand. */
    public ResultStreamer(
            int threadCount,
            BufferBudget memory,
            MemoryPool interactivePool,
            Path spillDirectory,
            Duration stallTimeout) {
        this.memory = memory;
        this.stallTimeout = stallTimeout;
        pipeline = new SegmentPipeline(threadCount, memory, interactivePool, spillDirectory, stallTimeout);
    }

    public static long getLength(ResultLayout layout) {
        return layout.getSeekPointsList().getLast().getByteOffset()
                + layout.getTrailer().size();
    }

    /** Returns true if encoding the result now would make no download queue. */
    public boolean hasMemoryFor(QueryResult result, ResultFormat format) {
        return memory.hasFreeBytes(EncodingPlan.createPlan(result, format).getRequiredBytes());
    }

    /** Blocks until the memory of a download is reserved. The caller may use only that of the footer, since it gets no time slice. */
    public Closeable reserveMemory(String user, QueryResult result, ResultFormat format) {
        return pipeline.reserveFooter(user, EncodingPlan.createPlan(result, format));
    }

    /** Writes the whole result, and returns its layout. */
    public ResultLayout streamResult(String user, QueryResult result, ResultFormat format, Output output)
            throws IOException {
        ResultLayout layout = hasFewValues(result) ? tryStreamInline(user, result, format, output) : null;
        if (layout != null) {
            return layout;
        }
        try (SegmentPipeline.Run run = pipeline.reserveRun(user, EncodingPlan.createPlan(result, format), output)) {
            if (RowGroupRelay.isApplicable(result, format)) {
                RowGroupRelay relay = new RowGroupRelay(result, 0, result.getRowCount(), run);
                if (relay.hasRowGroups()) {
                    return relay.writeFile();
                }
            }
            OutputBuffer buffer = run.createBuffer();
            return streamSegments(result, run, format.createEncoder(run.wrapResult(result), List.of(), buffer), buffer);
        }
    }

    /** Returns the layout that {@link #streamResult} would, if the file contains stored row groups. */
    public Optional<ResultLayout> measureStoredRowGroups(String user, QueryResult result, ResultFormat format)
            throws IOException {
        if (!RowGroupRelay.isApplicable(result, format)) {
            return Optional.empty();
        }
        try (SegmentPipeline.Run run =
                pipeline.reserveRun(user, EncodingPlan.createPlan(result, format), (_, _) -> {})) {
            RowGroupRelay relay = new RowGroupRelay(result, 0, result.getRowCount(), run);
            return relay.hasRowGroups() ? Optional.of(relay.measureFile()) : Optional.empty();
        }
    }

    public static boolean hasFewValues(QueryResult result) {
        return result.getRowCount() * result.getColumns().size() <= MAX_INLINE_VALUE_COUNT;
    }

    /** Writes the bytes {@code [firstOffset, endOffset)}, and reads only the rows between the seek points around them. */
    public void streamRange(
            String user,
            QueryResult result,
            ResultFormat format,
            ResultLayout layout,
            long firstOffset,
            long endOffset,
            Output output)
            throws IOException {
        RangeWriter range = createRangeWriter(layout, firstOffset, endOffset, output);
        if (range.getRowCount() == 0) {
            range.finishRange();
            return;
        }
        try (SegmentPipeline.Run run = pipeline.reserveRun(user, EncodingPlan.createPlan(result, format), output)) {
            streamRows(result, format, layout, createRangeWriter(layout, firstOffset, endOffset, run.getOutput()), run);
        }
    }

    private static void streamRows(
            QueryResult result, ResultFormat format, ResultLayout layout, RangeWriter range, SegmentPipeline.Run run)
            throws IOException {
        if (layout.getHasStoredRowGroups()) {
            new RowGroupRelay(result, range.getFirstSeekPoint().getRowIndex(), range.getRowCount(), run)
                    .writeRows(range);
        } else {
            OutputBuffer buffer = run.createBuffer();
            ResultEncoder encoder = format.createEncoder(run.wrapResult(result), layout.getColumnsList(), buffer);
            buffer.clear();
            SeekPoint start = range.getFirstSeekPoint();
            encoder.resumeEncoding(start.getPendingBytes());
            run.encodeRows(
                    result,
                    start.getRowIndex(),
                    range.getRowCount(),
                    encoder,
                    () -> range.writeRows(buffer.drainBytes()));
        }
        range.finishRange();
    }

    static RangeWriter createRangeWriter(ResultLayout layout, long firstOffset, long endOffset, Output output) {
        return new RangeWriter(layout, firstOffset, endOffset, (bytes, last) -> writeSlices(bytes, output, last));
    }

    /** Writes nothing, and returns null, if the values are too long for one segment. */
    private @Nullable ResultLayout tryStreamInline(String user, QueryResult result, ResultFormat format, Output output)
            throws IOException {
        long segmentBytes = Math.max(
                MIN_INLINE_SEGMENT_BYTES,
                INLINE_BYTES_PER_VALUE
                        * result.getRowCount()
                        * result.getColumns().size());
        // The attempt would read the first row, however long it is, without a reservation.
        if (result.getByteCount() > MAX_INLINE_STORED_BYTES) {
            return null;
        }
        ByteBuffer bytes = tryEncodeInline(result, format, segmentBytes);
        if (bytes == null) {
            return null;
        } else if (bytes.remaining() <= BufferBudget.MAX_UNRESERVED_BYTES) {
            writeSlices(bytes, output, true);
            return createInlineLayout(bytes);
        }
        int heapBytes = bytes.capacity();
        try (BufferBudget.Reservation reservation = pipeline.tryReserveInline(user, heapBytes)) {
            if (reservation != null) {
                return writeInline(bytes, reservation, output);
            }
        }
        // A queued result must hold no buffer, so it is encoded again.
        bytes = null;
        try (BufferBudget.Reservation reservation = pipeline.reserveInline(user, heapBytes)) {
            bytes = tryEncodeInline(result, format, segmentBytes);
            return bytes == null ? null : writeInline(bytes, reservation, output);
        }
    }

    private ResultLayout writeInline(ByteBuffer bytes, BufferBudget.Reservation reservation, Output output)
            throws IOException {
        try (BackgroundWriter writer = new BackgroundWriter(reservation::isContended, stallTimeout, output)) {
            writer.startWrite(() -> writeSlices(bytes, output, true));
            writer.waitForWrites(0);
        }
        return createInlineLayout(bytes);
    }

    private static @Nullable ByteBuffer tryEncodeInline(QueryResult result, ResultFormat format, long segmentBytes)
            throws IOException {
        SegmentReader.Segment segment;
        try (BatchSource source = result.openRows()) {
            segment = new SegmentReader(source, 0, result.getRowCount(), segmentBytes, Long.MAX_VALUE).readSegment();
        }
        if (!segment.last()) {
            return null;
        }
        OutputBuffer buffer = new OutputBuffer();
        ResultEncoder encoder = format.createEncoder(result, List.of(), buffer);
        if (result.getRowCount() * encoder.getPaddedRowBytes() > segmentBytes) {
            return null;
        }
        for (int passIndex = 0; passIndex < encoder.getPassCount(); passIndex++) {
            SegmentEncoder segmentEncoder = encoder.createSegmentEncoder(passIndex);
            segmentEncoder.encodeRows(segment.batches(), 0, result.getColumns().size());
            segmentEncoder.appendRows();
        }
        encoder.encodeTrailer().writeTo(buffer);
        return buffer.drainBytes();
    }

    /** The layout has all bytes in its header. */
    private static ResultLayout createInlineLayout(ByteBuffer bytes) {
        return ResultLayout.newBuilder()
                .setHeader(UnsafeByteOperations.unsafeWrap(bytes))
                .addSeekPoints(SeekPoint.newBuilder().setByteOffset(bytes.remaining()))
                .build();
    }

    private static ResultLayout streamSegments(
            QueryResult result, SegmentPipeline.Run run, ResultEncoder encoder, OutputBuffer buffer)
            throws IOException {
        Output output = run.getOutput();
        ByteString header = ByteString.copyFrom(buffer.drainBytes());
        LayoutRecorder recorder = new LayoutRecorder(encoder, header);
        long totalRowCount = result.getRowCount() * encoder.getPassCount();
        run.encodeRows(result, 0, totalRowCount, encoder, new SegmentPipeline.Listener() {
            // The header waits for the first rows, so that an unreadable result gets an error status.
            private boolean headerWritten;

            @Override
            public void handleBytes() throws IOException {
                if (!headerWritten) {
                    headerWritten = true;
                    writeSlices(header.asReadOnlyByteBuffer(), output, false);
                }
                ByteBuffer bytes = buffer.drainBytes();
                recorder.addBytes(bytes);
                writeSlices(bytes, output, false);
            }

            @Override
            public void handleSegmentEnd(long rowCount) {
                if (rowCount < totalRowCount) {
                    recorder.endSegment(rowCount);
                }
            }

            @Override
            public void handleReadFailure(String message) throws IOException {
                encoder.encodeFailure(message);
                output.writeErrorMarker(buffer.drainBytes());
            }
        });
        ResultLayout layout = recorder.buildLayout(totalRowCount);
        writeTrailer(layout, output);
        return layout;
    }

    static void writeTrailer(ResultLayout layout, Output output) throws IOException {
        for (ByteBuffer bytes : layout.getTrailer().asReadOnlyByteBufferList()) {
            writeSlices(bytes, output, false);
        }
        output.writeBytes(ByteBuffer.allocate(0), true);
    }

    /** Leaves the position of {@code bytes} unchanged. */
    static void writeSlices(ByteBuffer bytes, Output output, boolean last) throws IOException {
        for (int offset = bytes.position(); offset < bytes.limit(); ) {
            int length = Math.min(MAX_WRITE_BYTES, bytes.limit() - offset);
            output.writeBytes(bytes.slice(offset, length), last && offset + length == bytes.limit());
            offset += length;
        }
    }

    @Override
    public void close() {
        pipeline.close();
    }
}
