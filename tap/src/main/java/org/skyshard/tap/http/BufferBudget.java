package org.skyshard.tap.http;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.AdmissionQueue;
import org.skyshard.exchange.memory.MemoryPool;
import org.skyshard.exchange.memory.MemoryPriority;

/**
 * Bounds the heap that transfers hold, and shares it fairly between users. Small transfers have a queue of their own, with an
 * additional eighth of the total, so that they never wait behind a large one. Thread-safe.
 */
public final class BufferBudget {
    /** Any connection may hold as much in its request headers. */
    public static final int MAX_UNRESERVED_BYTES = 256 << 10;

    private static final int MAX_SMALL_BYTES = 4 << 20;
    private static final int DEFAULT_SMALL_DIVISOR = 8;
    private static final int SLOT_BYTES = 64 << 10;

    private final int slotCount;
    private final MemoryPool largeMemory;
    private final AdmissionQueue largeQueue;
    private final AdmissionQueue smallQueue;

    public BufferBudget(MemoryPool pool) {
        this(pool, DEFAULT_SMALL_DIVISOR);
    }

    /** Small transfers get {@code getTotalBytes() / smallDivisor} instead of an eighth. */
    public BufferBudget(MemoryPool pool, int smallDivisor) {
        this(pool, smallDivisor, false);
    }

    private BufferBudget(MemoryPool pool, int smallDivisor, boolean keepsHeadroom) {
        long smallBytes = pool.getMaximumBytes() / (smallDivisor + 1);
        largeMemory = pool.createPartition(pool.getMaximumBytes() - smallBytes);
        slotCount = Math.clamp(largeMemory.getMaximumBytes() / SLOT_BYTES, 1, Integer.MAX_VALUE / 4);
        largeQueue = keepsHeadroom
                ? AdmissionQueue.createWithHeadroom(largeMemory, SLOT_BYTES)
                : AdmissionQueue.createForMemory(largeMemory, SLOT_BYTES);
        smallQueue = AdmissionQueue.createForMemory(pool.createPartition(smallBytes), SLOT_BYTES);
    }

    /** Returns a budget in which a user's further large transfers leave a quarter of what all others leave. */
    public static BufferBudget createWithHeadroom(MemoryPool pool) {
        return new BufferBudget(pool, DEFAULT_SMALL_DIVISOR, true);
    }

    /** Returns 0 if no large transfer is queued. */
    public long getLargestQueuedBytes() {
        return (long) largeQueue.getLargestWaitingWeight() * SLOT_BYTES;
    }

    public long getTotalBytes() {
        return (long) slotCount * SLOT_BYTES;
    }

    /** Blocks until the memory is free. A request beyond the total runs alone. */
    public Reservation reserveBytes(String user, long byteCount) {
        return Objects.requireNonNull(
                tryReserveBytes(user, byteCount, ChronoUnit.CENTURIES.getDuration()), "no timeout");
    }

    /** As {@link #reserveBytes}, but leaves the queue and returns null after {@code timeout}. */
    public @Nullable Reservation tryReserveBytes(String user, long byteCount, Duration timeout) {
        Reservation reservation = new Reservation(user, byteCount <= MAX_SMALL_BYTES ? smallQueue : largeQueue);
        return byteCount <= MAX_UNRESERVED_BYTES || reservation.tryAddTicket(byteCount, timeout) ? reservation : null;
    }

    /** Returns true if a large transfer of any user would not queue. */
    public boolean hasFreeBytes(long byteCount) {
        return fitsWithin(byteCount, slotCount - slotCount / 4);
    }

    private boolean fitsWithin(long byteCount, int maxSlotCount) {
        return largeQueue.getWaitingCount() == 0
                && largeQueue.getUsedSlotCount() + countSlots(byteCount) <= maxSlotCount
                && byteCount <= largeMemory.getAvailableBytes(MemoryPriority.LOW);
    }

    private int countSlots(long byteCount) {
        return Math.clamp(Math.ceilDiv(byteCount, SLOT_BYTES), 0, slotCount);
    }

    /** Reserved memory, for one thread. */
    public final class Reservation implements AutoCloseable {
        private final String user;
        private final AdmissionQueue queue;
        private final List<AdmissionQueue.Ticket> tickets = new ArrayList<>(0);

        private Reservation(String user, AdmissionQueue queue) {
            this.user = user;
            this.queue = queue;
        }

        private boolean tryAddTicket(long byteCount, Duration timeout) {
            AdmissionQueue.Ticket ticket = queue.enqueueWeighted(user, countSlots(byteCount));
            try {
                if (ticket.awaitAdmission(timeout)) {
                    return tickets.add(ticket);
                }
            } catch (InterruptedException e) {
                ticket.close();
                throw SkyshardException.classify(e);
            }
            ticket.close();
            return false;
        }

        /** Returns false if the size needed no reservation. */
        boolean holdsMemory() {
            return !tickets.isEmpty();
        }

        /** Returns true if another transfer waits for the memory that this one holds. */
        public boolean isContended() {
            return holdsMemory() && queue.getWaitingCount() > 0;
        }

        /** Reserves more if nobody is queued and half of the budget remains free, which keeps room for later transfers. */
        public boolean tryGrowBy(long byteCount) {
            return fitsWithin(byteCount, slotCount / 2) && tryAddTicket(byteCount, Duration.ZERO);
        }

        /** For a reservation that has not grown. */
        public void shrinkTo(long byteCount) {
            if (byteCount <= MAX_UNRESERVED_BYTES) {
                close();
            }
            tickets.forEach(ticket -> ticket.reduceWeight(countSlots(byteCount)));
        }

        @Override
        public void close() {
            tickets.forEach(AdmissionQueue.Ticket::close);
            tickets.clear();
        }
    }
}
