package org.skyshard.tap.format;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.tap.format.ResultEncoder.SegmentEncoder;
import org.skyshard.tap.format.SegmentReader.Segment;
import org.skyshard.tap.http.BufferBudget;

/**
 * Encodes results. A small one is encoded on the calling thread and written once. The segments of a large one are
 * encoded in parallel on a bounded pool of platform threads, because virtual threads are not time-sliced and would delay
 * lookups; virtual threads meanwhile write earlier segments and read the next, so a stalled client occupies no pool thread.
 */
public final class ResultStreamer implements AutoCloseable {
    /** About 1 ms of encoding in the slowest format. */
    private static final long MAX_INLINE_VALUE_COUNT = 16 << 10;

    /** Results of interactive size never queue behind downloads. */
    private static final long MAX_UNRESERVED_VALUE_COUNT = 512 << 10;

    /** Before encoding, for the formats other than Parquet. */
    private static final int SEGMENT_BYTES = 512 << 10;

    /** A segment's rows and their text. */
    private static final int SEGMENT_BUFFER_BYTES = 4 << 20;

    /** A row group exists as rows and as pages, and its last batch exceeds the nominal size. */
    private static final int ROW_GROUP_BUFFER_RATIO = 3;

    /** The segments between reading and writing. A download gets more than the minimum only while memory is plentiful. */
    private static final int MIN_SEGMENT_COUNT = 2;

    private static final int MAX_SEGMENT_COUNT = 10;

    /** A socket write first copies all of its bytes, however few of them the socket accepts. */
    private static final int MAX_WRITE_BYTES = 512 << 10;

    /** Receives the bytes, one call at a time but on any thread, and must be done with each buffer when it returns. */
    public interface Output {
        void writeBytes(ByteBuffer bytes, boolean last) throws IOException;
    }

    private final ExecutorService encoderPool;
    private final int maxSegmentCount;
    private final BufferBudget memory;
    private final Duration stallTimeout;

    /** {@code stallTimeout} limits the write of one segment, but only while other downloads wait for memory. */
    public ResultStreamer(int threadCount, BufferBudget memory, Duration stallTimeout) {
        this.stallTimeout = stallTimeout;
        this.memory = memory;
        maxSegmentCount = Math.clamp(threadCount + 1, MIN_SEGMENT_COUNT, MAX_SEGMENT_COUNT);
        encoderPool = Executors.newFixedThreadPool(
                threadCount,
                Thread.ofPlatform().name("result-encoder-", 0).daemon().factory());
    }

    /** Writes the whole result. After a failure there is no last write, and the caller must break the connection. */
    public void streamResult(QueryResult result, ResultFormat format, Output output) throws IOException {
        long valueCount = result.getRowCount() * result.getColumns().size();
        boolean isParquet = format == ResultFormat.PARQUET;
        int segmentBytes = isParquet ? ParquetEncoder.chooseSegmentBytes(result) : SEGMENT_BYTES;
        long bufferBytes = valueCount <= MAX_UNRESERVED_VALUE_COUNT
                ? 0
                : isParquet ? (long) ROW_GROUP_BUFFER_RATIO * segmentBytes : SEGMENT_BUFFER_BYTES;
        // One more for the segment that is being read and the bytes that are being written.
        try (BufferBudget.Reservation reservation = memory.reserveBytes((MIN_SEGMENT_COUNT + 1) * bufferBytes)) {
            int segmentCount = MIN_SEGMENT_COUNT;
            while (bufferBytes > 0 && segmentCount < maxSegmentCount && reservation.tryGrowBy(bufferBytes)) {
                segmentCount++;
            }
            OutputBuffer buffer = new OutputBuffer();
            ResultEncoder encoder = format.createEncoder(result, buffer);
            try (BatchSource source = result.openRows()) {
                if (valueCount <= MAX_INLINE_VALUE_COUNT) {
                    SegmentEncoder segmentEncoder = encoder.createSegmentEncoder();
                    segmentEncoder.encodeRows(new SegmentReader(source, result.getRowCount(), Long.MAX_VALUE)
                            .readSegment()
                            .batches());
                    segmentEncoder.appendRows();
                    encoder.encodeTrailer();
                    writeBuffer(buffer, output, true);
                } else {
                    streamSegments(
                            new SegmentReader(source, result.getRowCount(), segmentBytes),
                            segmentCount,
                            encoder,
                            buffer,
                            output);
                }
            }
        }
    }

    private void streamSegments(
            SegmentReader reader, int segmentCount, ResultEncoder encoder, OutputBuffer buffer, Output output)
            throws IOException {
        // A stack, so that no more buffers are allocated than are in use at once.
        Deque<SegmentEncoder> idleEncoders = new ConcurrentLinkedDeque<>();
        try (BackgroundWriter writer = new BackgroundWriter(memory, stallTimeout)) {
            for (boolean first = true; ; first = false) {
                Segment segment;
                try {
                    segment = reader.readSegment();
                } catch (RuntimeException failure) {
                    if (!first) {
                        writer.startWrite(() -> {
                            encoder.encodeFailure(
                                    SkyshardException.classify(failure).getMessage());
                            writeBuffer(buffer, output, false);
                        });
                    }
                    throw failure;
                }
                writer.waitForWrites(segmentCount - 1);
                SegmentEncoder segmentEncoder =
                        Objects.requireNonNullElseGet(idleEncoders.poll(), encoder::createSegmentEncoder);
                Future<?> encoding = encoderPool.submit(() -> {
                    segmentEncoder.encodeRows(segment.batches());
                    return null;
                });
                boolean last = segment.last();
                writer.startWrite(() -> {
                    waitForTask(encoding);
                    segmentEncoder.appendRows();
                    idleEncoders.push(segmentEncoder);
                    if (last) {
                        encoder.encodeTrailer();
                    }
                    writeBuffer(buffer, output, last);
                });
                if (last) {
                    writer.waitForWrites(0);
                    return;
                }
            }
        }
    }

    private static void writeBuffer(OutputBuffer buffer, Output output, boolean last) throws IOException {
        int offset = 0;
        do {
            int length = Math.min(MAX_WRITE_BYTES, buffer.getSize() - offset);
            output.writeBytes(
                    ByteBuffer.wrap(buffer.getArray(), offset, length), last && offset + length == buffer.getSize());
            offset += length;
        } while (offset < buffer.getSize());
        buffer.clear();
    }

    private static void waitForTask(Future<?> task) {
        try {
            Uninterruptibles.getUninterruptibly(task);
        } catch (ExecutionException e) {
            throw SkyshardException.classify(e);
        }
    }

    @Override
    public void close() {
        encoderPool.shutdown();
    }
}
