package org.skyshard.coordinator.job;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.exchange.AdmissionQueue;
import org.skyshard.exchange.memory.MemoryPool;
import org.skyshard.executor.api.FrameCodec;

/**
 * Packs the rows of small partials into result parts, within a memory limit that all jobs of a coordinator share. Readers and
 * parts have separate queues, so that a reader that waits for a part's memory cannot block the writes that free it. Thread-safe.
 */
final class PartPacker {
    private static final int PART_BYTES = 4 << 20;
    private static final int CONCURRENT_PART_COUNT = 16;
    private static final int SLOT_BYTES = 256 << 10;

    /** The read-ahead of the transfers, and the frames of the next part. */
    private static final long MAXIMUM_READER_BYTES = 24 << 20;

    /** A byte is in a message or an array, and in a frame or a network buffer. */
    private static final int COPY_COUNT = 2;

    private final AdmissionQueue readers;
    private final AdmissionQueue parts;

    PartPacker(MemoryPool pool) {
        readers = AdmissionQueue.createForMemory(pool.createPartition(pool.getMaximumBytes() / 2), SLOT_BYTES);
        parts = AdmissionQueue.createForMemory(pool.createPartition(pool.getMaximumBytes() / 2), SLOT_BYTES);
    }

    /** Returns the started writes in the order of the rows. {@code inputBytes} is the stored size of the rows. */
    <T> List<CompletableFuture<T>> packRows(
            String user,
            long inputBytes,
            Supplier<BatchSource> openRows,
            Function<byte[], CompletableFuture<T>> startWrite)
            throws InterruptedException {
        List<CompletableFuture<T>> writes = new ArrayList<>();
        Semaphore writePermits = new Semaphore(CONCURRENT_PART_COUNT);
        Runnable releaseReader = reserveBytes(readers, user, Math.min(MAXIMUM_READER_BYTES, COPY_COUNT * inputBytes));
        try (BatchSource reader = openRows.get()) {
            for (ByteString frames = readPart(reader);
                    !frames.isEmpty();
                    frames = frames.size() < PART_BYTES ? ByteString.EMPTY : readPart(reader)) {
                writePermits.acquire();
                Runnable releasePart = reserveBytes(parts, user, (long) COPY_COUNT * frames.size());
                try {
                    writes.add(startWrite.apply(frames.toByteArray()));
                } catch (RuntimeException | Error failure) {
                    releasePart.run();
                    throw failure;
                }
                var _ = writes.getLast().whenComplete((_, _) -> {
                    releasePart.run();
                    writePermits.release();
                });
            }
        } finally {
            releaseReader.run();
        }
        return writes;
    }

    private static ByteString readPart(BatchSource reader) {
        ByteString frames = ByteString.EMPTY;
        for (Batch batch; frames.size() < PART_BYTES && (batch = reader.readBatch()) != null; ) {
            frames = frames.concat(FrameCodec.encodeFrame(batch));
        }
        return frames;
    }

    /** Returns the action that releases the bytes. Less than one slot is not reserved, so a small result never waits. */
    private static Runnable reserveBytes(AdmissionQueue queue, String user, long byteCount)
            throws InterruptedException {
        if (byteCount < SLOT_BYTES) {
            return () -> {};
        }
        return queue.acquireSlots(user, (int) Math.ceilDiv(byteCount, SLOT_BYTES))::close;
    }
}
