package org.skyshard.tap.format;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.tap.http.BufferBudget;

/**
 * Encodes results. A small one is encoded on the calling thread and written once. A large one is encoded on a bounded
 * pool of platform threads, because virtual threads are not time-sliced and would delay lookups; virtual threads
 * meanwhile write earlier bytes and read the next rows, so a stalled client occupies no pool thread.
 */
public final class ResultStreamer implements AutoCloseable {
    /** About 1 ms of encoding in the slowest format. */
    private static final long MAX_INLINE_VALUE_COUNT = 16 << 10;

    private static final long STEP_VALUE_COUNT = 128 << 10;

    /** About one row group, so that reading the next one overlaps its encoding. */
    private static final long PARQUET_STEP_VALUE_COUNT = 1 << 20;

    /** Two steps as text, and the rows that are read ahead. */
    private static final long STEP_BUFFER_BYTES = 12 << 20;

    /** Results of interactive size never queue behind downloads. */
    private static final long MAX_UNRESERVED_VALUE_COUNT = 512 << 10;

    private static final int MIN_WRITE_BYTES = 64 << 10;

    /** Receives the bytes, one call at a time but on any thread, and must be done with each buffer when it returns. */
    public interface Output {
        void writeBytes(ByteBuffer bytes, boolean last) throws IOException;
    }

    private final ExecutorService encoderPool;
    private final BufferBudget memory;
    private final Duration stallTimeout;

    /** {@code stallTimeout} limits one write of a few megabytes, but only while other downloads wait for memory. */
    public ResultStreamer(int threadCount, BufferBudget memory, Duration stallTimeout) {
        this.stallTimeout = stallTimeout;
        this.memory = memory;
        encoderPool = Executors.newFixedThreadPool(
                threadCount,
                Thread.ofPlatform().name("result-encoder-", 0).daemon().factory());
    }

    /** Writes the whole result. After a failure there is no last write, and the caller must break the connection. */
    public void streamResult(QueryResult result, ResultFormat format, Output output) throws IOException {
        long valueCount = result.getRowCount() * result.getColumns().size();
        boolean isParquet = format == ResultFormat.PARQUET;
        long bufferBytes = isParquet ? ParquetEncoder.estimateMemory(result) : STEP_BUFFER_BYTES;
        try (BufferBudget.Reservation _ =
                memory.reserveBytes(valueCount > MAX_UNRESERVED_VALUE_COUNT ? bufferBytes : 0)) {
            OutputBuffer buffer = new OutputBuffer();
            ResultEncoder encoder = format.createEncoder(result, buffer);
            try (BatchSource source = result.openRows()) {
                StepReader reader =
                        new StepReader(source, result, isParquet ? PARQUET_STEP_VALUE_COUNT : STEP_VALUE_COUNT);
                if (valueCount <= MAX_INLINE_VALUE_COUNT) {
                    encodeStep(encoder, reader.readStep());
                    output.writeBytes(buffer.asByteBuffer(), true);
                } else {
                    streamSteps(reader, encoder, buffer, new BackgroundWriter(output, memory, stallTimeout));
                }
            }
        }
    }

    private void streamSteps(StepReader reader, ResultEncoder encoder, OutputBuffer buffer, BackgroundWriter writer)
            throws IOException {
        try {
            for (Step step = reader.readStep(); ; ) {
                Step current = step;
                Future<?> task = encoderPool.submit(() -> {
                    encodeStep(encoder, current);
                    return null;
                });
                try {
                    step = current.last() ? current : reader.readStep();
                } finally {
                    waitForTask(task);
                }
                if (current.last()) {
                    writer.startWrite(buffer, true);
                    writer.waitForWrite();
                    return;
                } else if (buffer.getSize() >= MIN_WRITE_BYTES) {
                    writer.startWrite(buffer, false);
                }
            }
        } catch (RuntimeException failure) {
            if (writer.hasStarted()) {
                encoder.encodeFailure(SkyshardException.classify(failure).getMessage());
                writer.startWrite(buffer, false);
                writer.waitForWrite();
            }
            throw failure;
        }
    }

    private static void encodeStep(ResultEncoder encoder, Step step) throws IOException {
        for (Batch batch : step.batches()) {
            encoder.encodeBatch(batch);
        }
        if (step.last()) {
            encoder.encodeTrailer();
        }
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

    private record Step(List<Batch> batches, boolean last) {}

    /** Groups batches into steps, and checks the row count that the headers have announced. */
    private static final class StepReader {
        private final BatchSource source;
        private final QueryResult result;
        private final long stepValueCount;
        private long rowCount;

        StepReader(BatchSource source, QueryResult result, long stepValueCount) {
            this.stepValueCount = stepValueCount;
            this.source = source;
            this.result = result;
        }

        Step readStep() {
            List<Batch> batches = new ArrayList<>();
            for (long valueCount = 0; valueCount < stepValueCount; ) {
                Batch batch = source.readBatch();
                rowCount += batch == null ? 0 : batch.rowCount();
                if (batch == null ? rowCount != result.getRowCount() : rowCount > result.getRowCount()) {
                    throw new SkyshardException(
                            ErrorCode.INTERNAL, "read " + rowCount + " result rows, expected " + result.getRowCount());
                } else if (batch == null) {
                    return new Step(batches, true);
                } else if (batch.rowCount() > 0) {
                    batches.add(batch);
                    valueCount += (long) batch.rowCount() * result.getColumns().size();
                }
            }
            return new Step(batches, false);
        }
    }
}
