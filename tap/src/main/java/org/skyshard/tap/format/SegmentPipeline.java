package org.skyshard.tap.format;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.exchange.memory.MemoryPool;
import org.skyshard.exchange.partial.SegmentReader;
import org.skyshard.exchange.partial.SegmentReader.Segment;
import org.skyshard.tap.format.ResultEncoder.SegmentEncoder;
import org.skyshard.tap.http.BufferBudget;

/**
 * Encodes segments in parallel on a bounded pool of platform threads, because virtual threads are not time-sliced and would
 * delay lookups. Virtual threads meanwhile write earlier segments and read the next, so a stalled client occupies no pool
 * thread. Thread-safe.
 */
final class SegmentPipeline implements AutoCloseable {
    private static final int MAX_TASK_COUNT = 10;

    /** The heap for each byte of a long row: the row and its successor, and its text while that is formatted, buffered and written. */
    private static final int LONG_ROW_BUFFER_RATIO = 16;

    /** From this size, the text of a row may exceed the largest reservation of a small heap. */
    private static final long MIN_STREAMED_ROW_BYTES = 8 << 20;

    /** A smaller reservation is never time-sliced, whatever the budget is. */
    private static final long MIN_TIME_SLICED_BYTES = 32 << 20;

    /** Called in the order of the result's bytes, one call at a time but on any thread. */
    interface Listener {
        /** The encoder has appended bytes to its buffer. */
        void handleBytes() throws IOException;

        /** {@code rowCount} includes the earlier segments. */
        default void handleSegmentEnd(long rowCount) {}

        /** Reading failed after the first segment. */
        default void handleReadFailure(String message) throws IOException {}
    }

    private final ExecutorService encoderPool;
    private final int maxTaskCount;
    private final BufferBudget memory;
    private final BufferBudget interactiveMemory;
    private final TimeSlicedMemory timeSlicedMemory;
    private final Path spillDirectory;
    private final Duration stallTimeout;

    SegmentPipeline(
            int threadCount,
            BufferBudget memory,
            MemoryPool interactivePool,
            Path spillDirectory,
            Duration stallTimeout) {
        this.spillDirectory = spillDirectory;
        timeSlicedMemory = new TimeSlicedMemory(memory);
        this.stallTimeout = stallTimeout;
        this.memory = memory;
        interactiveMemory = new BufferBudget(interactivePool, 2);
        maxTaskCount = Math.clamp(threadCount + 1, EncodingPlan.MIN_TASK_COUNT, MAX_TASK_COUNT);
        encoderPool = Executors.newFixedThreadPool(
                threadCount,
                Thread.ofPlatform().name("result-encoder-", 0).daemon().factory());
    }

    /** Blocks until the run has its memory. All bytes for {@code output} must be written to {@link Run#getOutput}. */
    Run reserveRun(String user, EncodingPlan plan, ResultStreamer.Output output) {
        return new Run(user, plan, output);
    }

    /** Reserves memory as {@link #reserveRun} does, but starts no time slice, so other downloads continue meanwhile. */
    Closeable reserveFooter(String user, EncodingPlan plan) {
        TimeSlicedMemory.Lease lease = acquireLeaseIfNeeded(user, plan);
        return lease == null ? reservePlan(user, plan)::close : lease::close;
    }

    /** Returns null if the plan needs a reservation of its own. */
    private TimeSlicedMemory.@Nullable Lease acquireLeaseIfNeeded(String user, EncodingPlan plan) {
        long byteCount = limitToShare(plan.getRequiredBytes());
        return !plan.interactive() && needsTimeSlices(plan, byteCount)
                ? timeSlicedMemory.acquireLease(user, byteCount, plan.footerBytes())
                : null;
    }

    /**
     * Blocks until the plan's memory is free. A plan with enlarged row groups is refused instead if it could exhaust the heap,
     * or would keep all later downloads queued for the hours that another such download takes.
     */
    private BufferBudget.Reservation reservePlan(String user, EncodingPlan plan) {
        long requiredBytes = plan.getRequiredBytes();
        if (!plan.hasEnlargedRowGroups()) {
            return plan.interactive()
                    ? interactiveMemory.reserveBytes(user, requiredBytes)
                    : memory.reserveBytes(user, limitToShare(requiredBytes));
        }
        boolean fits = requiredBytes <= memory.getTotalBytes();
        BufferBudget.Reservation reservation =
                fits ? memory.tryReserveBytes(user, requiredBytes, stallTimeout.multipliedBy(2)) : null;
        if (reservation == null) {
            throw new SkyshardException(
                    fits ? ErrorCode.RESOURCE_EXHAUSTED : ErrorCode.LIMIT_EXCEEDED,
                    "this result needs " + requiredBytes + " bytes of memory as one Parquet file, more than "
                            + (fits ? "other downloads leave of " : "") + "download_memory_bytes="
                            + memory.getTotalBytes() + ": download the files that the job's results/parts lists");
        }
        return reservation;
    }

    /** Leaves a quarter of the budget to other users, unless the rest would not suffice for a narrow result. */
    private long limitToShare(long byteCount) {
        return Math.min(byteCount, Math.max(EncodingPlan.MIN_REQUIRED_BYTES, memory.getTotalBytes() * 3 / 4));
    }

    /** Returns true if {@code byteCount} would not fit beside the largest reservation that {@link #limitToShare} allows. */
    private boolean needsTimeSlices(EncodingPlan plan, long byteCount) {
        // A narrow Parquet file with a large footer would gain little, and leave few leases to others.
        long maxFooterBytes =
                plan.minTaskCount() == 1 ? TimeSlicedMemory.MAX_RETAINED_BYTES : TimeSlicedMemory.LEASE_SLOT_BYTES;
        return byteCount > Math.max(MIN_TIME_SLICED_BYTES, memory.getTotalBytes() / 4)
                && plan.footerBytes() <= maxFooterBytes
                && !plan.hasEnlargedRowGroups();
    }

    /** Blocks until the memory for a result that is encoded in one piece is free. */
    BufferBudget.Reservation reserveInline(String user, long byteCount) {
        return interactiveMemory.reserveBytes(user, byteCount);
    }

    /** As {@link #reserveInline}, but returns null instead of waiting. */
    BufferBudget.@Nullable Reservation tryReserveInline(String user, long byteCount) {
        return interactiveMemory.tryReserveBytes(user, byteCount, Duration.ZERO);
    }

    /** The memory of one download, for one thread. */
    final class Run implements AutoCloseable {
        private final String user;
        private final EncodingPlan plan;
        private final TimeSlicedOutput output;
        private final List<OutputBuffer> buffers = new ArrayList<>();

        /** Null while {@link #output} has a lease. */
        private BufferBudget.@Nullable Reservation reservation;

        /** The longest row that the reservation covers. */
        private long reservedRowBytes;

        /** A stack, so that no more buffers are allocated than are in use at once. */
        private final Deque<SegmentEncoder> idleEncoders = new ConcurrentLinkedDeque<>();

        private int taskCount;
        private int passIndex;

        /** The rows that this run has started to encode, in all passes. */
        private long precedingRowCount;

        private Run(String user, EncodingPlan plan, ResultStreamer.Output clientOutput) {
            this.user = user;
            this.reservedRowBytes = plan.getRequiredBytes() / LONG_ROW_BUFFER_RATIO;
            this.plan = plan;
            this.output = new TimeSlicedOutput(clientOutput, spillDirectory, stallTimeout);
            this.taskCount = plan.minTaskCount();
            TimeSlicedMemory.Lease lease = acquireLeaseIfNeeded(user, plan);
            if (lease != null) {
                output.attachLease(lease);
                return;
            }
            reservation = reservePlan(user, plan);
            while (!plan.interactive() && taskCount < maxTaskCount && reservation.tryGrowBy(plan.taskBytes())) {
                taskCount++;
            }
        }

        ResultStreamer.Output getOutput() {
            return output;
        }

        /** Call {@link #flushOutput} before each write to it. */
        ResultStreamer.Output getClientOutput() {
            return output.getClientOutput();
        }

        /** Returns a buffer whose unused capacity is released together with the run's memory. */
        OutputBuffer createBuffer() {
            buffers.add(new OutputBuffer());
            return buffers.getLast();
        }

        /** Returns the result for an encoder whose header needs a pass over the rows, which may take several time slices. */
        QueryResult wrapResult(QueryResult result) {
            return reservation == null ? TimeSlicedSource.wrapResult(result, output) : result;
        }

        boolean isSliceExpired() {
            return output.isSliceExpired();
        }

        /** The caller must have no write in progress and retain no rows. */
        void yieldSlice() throws IOException {
            output.yieldSlice();
        }

        void flushOutput() throws IOException {
            output.flushBytes();
        }

        /** The row indexes count the rows of all of the encoder's passes. */
        void encodeRows(QueryResult result, long firstRow, long rowCount, ResultEncoder encoder, Listener listener)
                throws IOException {
            long passRowCount = Math.max(1, result.getRowCount());
            long rowBytes = result.getByteCount() / passRowCount;
            precedingRowCount = 0;
            do {
                if (rowBytes > reservedRowBytes) {
                    reserveLongRows(rowBytes);
                } else if (output.hasExpiredSlice()) {
                    output.yieldSlice();
                }
                long row = firstRow + precedingRowCount;
                long count = Math.min(rowCount - precedingRowCount, passRowCount - row % passRowCount);
                passIndex = (int) (row / passRowCount);
                try {
                    rowBytes = encodePass(result, row % passRowCount, count, encoder, listener);
                } finally {
                    idleEncoders.clear();
                    encoder.trimBuffers();
                    buffers.forEach(OutputBuffer::trimCapacity);
                }
            } while (precedingRowCount < rowCount);
        }

        /** Waits without any memory, so that two downloads cannot deadlock. A part of each budget stays free for other downloads. */
        private void reserveLongRows(long rowBytes) throws IOException {
            closeReservation();
            output.detachLease();
            reservedRowBytes = Math.max(rowBytes + rowBytes / 4, 2 * reservedRowBytes);
            taskCount = 1;
            long byteCount = LONG_ROW_BUFFER_RATIO * reservedRowBytes;
            long downloadBytes = plan.hasEnlargedRowGroups()
                    ? Math.max(plan.getRequiredBytes(), limitToShare(byteCount))
                    : limitToShare(Math.max(plan.getRequiredBytes(), byteCount));
            if (plan.interactive() && byteCount <= interactiveMemory.getTotalBytes() / 2) {
                reservation = interactiveMemory.reserveBytes(user, byteCount);
            } else if (needsTimeSlices(plan, downloadBytes)) {
                output.attachLease(timeSlicedMemory.acquireLease(user, downloadBytes, plan.footerBytes()));
            } else {
                reservation = memory.reserveBytes(user, downloadBytes);
            }
        }

        private void closeReservation() {
            if (reservation != null) {
                reservation.close();
                reservation = null;
            }
        }

        /** Stops before a segment with a row that the reservation does not cover, and at the end of a time slice. Returns the bytes of the longest row that it has read. */
        private long encodePass(
                QueryResult result, long firstRow, long rowCount, ResultEncoder encoder, Listener listener)
                throws IOException {
            try (BatchSource source = result.openRows(firstRow, rowCount);
                    BackgroundWriter writer = createWriter()) {
                SegmentReader reader = new SegmentReader(
                        source,
                        firstRow,
                        rowCount,
                        plan.segmentBytes(),
                        plan.sectionRowCount(),
                        encoder.getPaddedRowBytes());
                for (boolean last = false; !last; ) {
                    last = startSegment(reader, result.getColumns().size(), encoder, writer, listener)
                            || (reader.getRowCount() < rowCount && output.isSliceExpired());
                }
                writer.waitForWrites(0);
                return reader.getMaximumRowBytes();
            }
        }

        BackgroundWriter createWriter() {
            // With a lease, the output detects a stalled client itself.
            return new BackgroundWriter(() -> reservation != null && reservation.isContended(), stallTimeout, output);
        }

        int getTaskCount() {
            return taskCount;
        }

        /** Returns true for the last segment, and without starting it for one that needs a larger reservation. */
        private boolean startSegment(
                SegmentReader reader,
                int columnCount,
                ResultEncoder encoder,
                BackgroundWriter writer,
                Listener listener)
                throws IOException {
            long previousRowCount = reader.getRowCount();
            Segment segment;
            try {
                segment = reader.readSegment();
            } catch (RuntimeException failure) {
                if (precedingRowCount > 0) {
                    writer.startWrite(() -> listener.handleReadFailure(
                            SkyshardException.classify(failure).getMessage()));
                }
                throw failure;
            }
            if (reader.getMaximumRowBytes() > reservedRowBytes) {
                return true;
            }
            precedingRowCount += reader.getRowCount() - previousRowCount;
            long rowCount = precedingRowCount;
            SegmentEncoder streamingEncoder = reader.getMaximumRowBytes() < MIN_STREAMED_ROW_BYTES
                    ? null
                    : encoder.createStreamingEncoder(listener::handleBytes);
            if (streamingEncoder != null) {
                streamingEncoder.encodeRows(segment.batches(), 0, columnCount);
                writer.startWrite(() -> {
                    streamingEncoder.appendRows();
                    listener.handleBytes();
                    listener.handleSegmentEnd(rowCount);
                });
                // The next row is not read meanwhile.
                writer.waitForWrites(0);
                return segment.last();
            }
            for (int taskIndex = 0; taskIndex < plan.tasksPerSegment(); taskIndex++) {
                int firstColumn = columnCount * taskIndex / plan.tasksPerSegment();
                int endColumn = columnCount * (taskIndex + 1) / plan.tasksPerSegment();
                writer.waitForWrites(taskCount - 1);
                SegmentEncoder segmentEncoder = Objects.requireNonNullElseGet(
                        idleEncoders.poll(), () -> encoder.createSegmentEncoder(passIndex));
                Future<?> encoding = encoderPool.submit(() -> {
                    segmentEncoder.encodeRows(segment.batches(), firstColumn, endColumn);
                    return null;
                });
                writer.startWrite(() -> {
                    waitForTask(encoding);
                    segmentEncoder.appendRows();
                    idleEncoders.push(segmentEncoder);
                    listener.handleBytes();
                    if (endColumn == columnCount) {
                        listener.handleSegmentEnd(rowCount);
                    }
                });
            }
            return segment.last();
        }

        @Override
        public void close() throws IOException {
            closeReservation();
            output.close();
        }
    }

    static void waitForTask(Future<?> task) {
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
