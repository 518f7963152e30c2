package org.skyshard.exchange.task;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.ArrayEncoder;
import org.skyshard.exchange.AdmissionQueue;
import org.skyshard.exchange.memory.MemoryPool;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.PartialList;
import org.skyshard.exchange.protocol.TaskEvent;
import org.skyshard.exchange.protocol.TaskRequest;

/**
 * Bounds the memory of a node's rows with megabytes of arrays, which no operator can split or spill. A running task never waits
 * for that memory, since it holds scan threads and permits that the memory's holders need. It stops instead, and the next task of its
 * stage waits before it starts. Thread-safe.
 */
final class WideRows {
    private static final long MINIMUM_ROW_BYTES = 4 << 20;

    /** A row is in a vector, an operator's buffer, an encoded batch and a frame at once. */
    private static final int COPY_COUNT = 4;

    private static final int SLOT_BYTES = 1 << 20;

    private final MemoryPool pool;
    private final long poolBytes;
    private final AdmissionQueue memory;
    /** Half of the pool's maximum in addition, which only interactive tasks take, since one scan may need the whole pool. */
    private final Semaphore interactiveSlots;

    private final Cache<StageKey, Long> refusedRowBytes =
            Caffeine.newBuilder().expireAfterAccess(Duration.ofHours(1)).build();

    private record StageKey(String queryId, int stageId) {}

    WideRows(MemoryPool pool) {
        this.pool = pool;
        poolBytes = pool.getMaximumBytes();
        interactiveSlots = new Semaphore(Math.toIntExact(poolBytes / 2 / SLOT_BYTES));
        memory = AdmissionQueue.createForMemory(pool, SLOT_BYTES);
    }

    /** The memory of one task, which it keeps until it ends. */
    final class Reservation {
        private final TaskRequest request;
        private final TaskEventStream events;
        private final IntSupplier threadCount;
        /** Makes the task's threads take turns if the pool cannot hold a row for each. */
        private final Object rowLock = new Object();

        private final AtomicInteger interactiveSlotCount = new AtomicInteger();
        private volatile long reservedRowBytes;
        private volatile AdmissionQueue.@Nullable Ticket ticket;

        Reservation(TaskRequest request, TaskEventStream events, IntSupplier threadCount) {
            this.request = request;
            this.events = events;
            this.threadCount = threadCount;
        }

        /** Reserves the rows of the inputs, and those that have stopped an earlier task. Call it before the task takes other permits. */
        void reserveKnownRows() {
            long rowBytes = Objects.requireNonNullElse(refusedRowBytes.getIfPresent(getStageKey()), 0L);
            for (PartialList input : request.getInputsMap().values()) {
                for (Partial partial : input.getPartialsList()) {
                    rowBytes = Math.max(rowBytes, partial.getWideRowBytes());
                }
            }
            if (rowBytes >= MINIMUM_ROW_BYTES) {
                reserveRow(rowBytes, !request.getInteractive());
            }
        }

        /** Throws if the task must stop, because the memory for {@code rowBytes} is not free. */
        void runWithRow(long rowBytes, Runnable work) {
            if (rowBytes < MINIMUM_ROW_BYTES) {
                work.run();
                return;
            }
            reserveRow(Math.min(rowBytes, ArrayEncoder.MAXIMUM_COLUMN_BYTES), false);
            if (computeBytes(reservedRowBytes) <= poolBytes) {
                work.run();
                return;
            }
            synchronized (rowLock) {
                work.run();
            }
        }

        long getRowBytes() {
            return reservedRowBytes;
        }

        void releaseMemory() {
            AdmissionQueue.Ticket current = ticket;
            if (current != null) {
                current.close();
            }
            int slotCount = interactiveSlotCount.getAndSet(0);
            if (slotCount > 0) {
                pool.releaseBytes((long) slotCount * SLOT_BYTES);
                interactiveSlots.release(slotCount);
            }
        }

        private synchronized void reserveRow(long rowBytes, boolean waits) {
            if (rowBytes <= reservedRowBytes) {
                return;
            }
            // Doubling bounds the number of times that growing rows stop a stage.
            long requestedBytes = Math.max(rowBytes, 2 * reservedRowBytes);
            if (computeBytes(reservedRowBytes) < poolBytes) {
                releaseMemory();
                int slotCount = Math.toIntExact(Math.min(poolBytes, computeBytes(requestedBytes)) / SLOT_BYTES);
                if (request.getInteractive() && interactiveSlots.tryAcquire(slotCount)) {
                    pool.forceReserve((long) slotCount * SLOT_BYTES);
                    interactiveSlotCount.set(slotCount);
                    reservedRowBytes = requestedBytes;
                    return;
                }
                AdmissionQueue.Ticket next = memory.enqueueWeighted(request.getUser(), slotCount);
                ticket = next;
                if (waits) {
                    var _ = TaskPermits.awaitAdmission(next, events);
                } else if (!next.isAdmitted()) {
                    next.close();
                    refusedRowBytes.asMap().merge(getStageKey(), requestedBytes, Math::max);
                    events.stop(
                            request.getInteractive()
                                    ? TaskEvent.newBuilder().setDemoted(true)
                                    : TaskEvent.newBuilder());
                    throw new SkyshardException(
                            ErrorCode.CANCELLED, "the task has stopped to wait for a row of " + rowBytes + " bytes");
                }
            }
            reservedRowBytes = requestedBytes;
        }

        private long computeBytes(long rowBytes) {
            return rowBytes * COPY_COUNT * threadCount.getAsInt();
        }

        private StageKey getStageKey() {
            return new StageKey(request.getQuery().getId(), request.getStageId());
        }
    }
}
