package org.skyshard.tap.format;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.AdmissionQueue;
import org.skyshard.tap.http.BufferBudget;

/**
 * One reservation that the downloads of wide or long rows use in alternating time slices. With a reservation for each, one slow
 * client would block the others, and all further downloads of its user. Thread-safe.
 */
final class TimeSlicedMemory {
    /** Bounds the spill files, and the unreserved heap of the downloads that wait for a time slice. */
    private static final int MAX_LEASE_COUNT = 32;

    /** A lease counts once for each such amount that its download retains between time slices. */
    static final long LEASE_SLOT_BYTES = 1 << 20;

    /** One user's share of the leases. */
    static final long MAX_RETAINED_BYTES = LEASE_SLOT_BYTES * MAX_LEASE_COUNT * 3 / 4;

    private static final Duration MIN_SLICE_DURATION = Duration.ofSeconds(1);

    private final BufferBudget memory;
    private final AdmissionQueue leaseQueue = new AdmissionQueue(() -> MAX_LEASE_COUNT, Integer.MAX_VALUE);

    /** Admits one download of each user to {@link #sliceQueue}, which therefore serves the users round-robin. */
    private final AdmissionQueue userQueue = new AdmissionQueue(() -> MAX_LEASE_COUNT, 1);

    private final AdmissionQueue sliceQueue = new AdmissionQueue(() -> 1, 1);
    private final Lock growthLock = new ReentrantLock();
    private final AtomicLong reservationCount = new AtomicLong();
    private SharedReservation currentReservation = new SharedReservation();

    /** Has the size of its largest lease until the last one is closed. The lock of the enclosing instance guards it. */
    private static final class SharedReservation {
        final List<BufferBudget.Reservation> parts = new ArrayList<>();
        long byteCount;
        int leaseCount;

        void releaseIfUnused() {
            if (leaseCount == 0) {
                parts.forEach(BufferBudget.Reservation::close);
                parts.clear();
                byteCount = 0;
            }
        }
    }

    TimeSlicedMemory(BufferBudget memory) {
        this.memory = memory;
    }

    /** Blocks until {@code byteCount} bytes are reserved. The caller may use them only during a time slice, and {@code retainedBytes} always. */
    Lease acquireLease(String user, long byteCount, long retainedBytes) {
        AdmissionQueue.Ticket ticket = acquireSlots(
                leaseQueue, user, Math.clamp(Math.ceilDiv(retainedBytes, LEASE_SLOT_BYTES), 1, MAX_LEASE_COUNT));
        try {
            SharedReservation reservation = tryJoinReservation(byteCount);
            return new Lease(user, ticket, reservation == null ? growReservation(byteCount) : reservation);
        } catch (RuntimeException | Error failure) {
            ticket.close();
            throw failure;
        }
    }

    private synchronized @Nullable SharedReservation tryJoinReservation(long byteCount) {
        if (memory.getLargestQueuedBytes() > memory.getTotalBytes() - currentReservation.byteCount
                && currentReservation.leaseCount > 0) {
            // Further leases would starve that request, so they queue behind it.
            currentReservation = new SharedReservation();
        }
        if (currentReservation.byteCount < byteCount) {
            return null;
        }
        currentReservation.leaseCount++;
        return currentReservation;
    }

    /** The caller has no lease while it waits, since an earlier request may need the reservation to be released. */
    private SharedReservation growReservation(long byteCount) {
        growthLock.lock();
        try {
            SharedReservation reservation = tryJoinReservation(byteCount);
            while (reservation == null) {
                long missingBytes;
                synchronized (this) {
                    missingBytes = byteCount - currentReservation.byteCount;
                }
                // The memory counts towards no user's share.
                BufferBudget.Reservation part =
                        memory.reserveBytes("time-sliced " + reservationCount.incrementAndGet(), missingBytes);
                synchronized (this) {
                    currentReservation.parts.add(part);
                    currentReservation.byteCount += missingBytes;
                    if (currentReservation.byteCount >= byteCount) {
                        reservation = currentReservation;
                        reservation.leaseCount++;
                    }
                    currentReservation.releaseIfUnused();
                }
            }
            return reservation;
        } finally {
            growthLock.unlock();
        }
    }

    private static AdmissionQueue.Ticket acquireSlots(AdmissionQueue queue, String user, int weight) {
        try {
            return queue.acquireSlots(user, weight);
        } catch (InterruptedException e) {
            throw SkyshardException.classify(e);
        }
    }

    /** One download's use of the reservation. One thread starts and ends the time slices, and any thread may query them. */
    final class Lease implements AutoCloseable {
        private final String user;
        private final AdmissionQueue.Ticket ticket;
        private final SharedReservation reservation;
        private final List<AdmissionQueue.Ticket> sliceTickets = new ArrayList<>();
        private volatile boolean hasSlice;
        private long sliceStartNanos;
        private @Nullable Long sliceEndNanos;

        private Lease(String user, AdmissionQueue.Ticket ticket, SharedReservation reservation) {
            this.user = user;
            this.ticket = ticket;
            this.reservation = reservation;
        }

        /** Blocks until no other download uses the memory. */
        void startSlice() {
            sliceTickets.add(acquireSlots(userQueue, user, 1));
            sliceTickets.add(acquireSlots(sliceQueue, user, 1));
            synchronized (this) {
                sliceStartNanos = System.nanoTime();
                sliceEndNanos = null;
            }
            hasSlice = true;
        }

        void endSlice() {
            hasSlice = false;
            sliceTickets.forEach(AdmissionQueue.Ticket::close);
            sliceTickets.clear();
        }

        /**
         * Returns true if another download should get the memory. Call it only after some progress: the slice is measured from the
         * first call, and lasts at least as long as the preceding work, which includes reopening the result.
         */
        synchronized boolean isSliceExpired() {
            long nanos = System.nanoTime();
            if (sliceEndNanos == null) {
                sliceEndNanos = nanos + Math.max(MIN_SLICE_DURATION.toNanos(), nanos - sliceStartNanos);
            }
            return nanos - sliceEndNanos >= 0 && isSliceContended();
        }

        /** As {@link #isSliceExpired}, but does not start the measurement. */
        synchronized boolean hasExpiredSlice() {
            return sliceEndNanos != null && isSliceExpired();
        }

        private boolean isSliceContended() {
            return hasSlice && sliceQueue.getWaitingCount() + userQueue.getWaitingCount() > 0;
        }

        /** Returns true if another transfer waits for something that this lease holds. */
        boolean isContended() {
            return isSliceContended() || ticket.isContended() || memory.getLargestQueuedBytes() > 0;
        }

        @Override
        public void close() {
            endSlice();
            synchronized (TimeSlicedMemory.this) {
                reservation.leaseCount--;
                reservation.releaseIfUnused();
            }
            ticket.close();
        }
    }
}
