package org.skyshard.coordinator.query;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Bounds the scans that run at once, and shares the slots fairly: a free slot goes to the waiting user who has the
 * fewest, and no user gets the last quarter, so that a newcomer never waits for another user's eight-hour scans.
 * Thread-safe.
 */
public final class AdmissionQueue {
    private static final int AVERAGED_SCAN_COUNT = 32;

    private final IntSupplier slotCount;
    private final int maximumUserSlotCount;
    private final Map<String, UserScans> users = new HashMap<>();
    private final LongSupplier nanoClock;

    private final Set<Ticket> runningTickets = new HashSet<>();

    /** The moving average of the time for which a scan holds its slot; 0 until one has ended. */
    private long meanScanNanos;

    private long nextSequence;
    private int waitingCount;

    private static final class UserScans {
        final Queue<Ticket> waiting = new ArrayDeque<>();
        int runningCount;
    }

    /** A position in the queue, and then a slot. Closing gives up either. */
    public final class Ticket implements AutoCloseable {
        private final String user;
        private final UserScans scans;
        private final long sequence;
        private final CountDownLatch admission = new CountDownLatch(1);
        private long admissionNanos;
        private boolean closed;

        private Ticket(String user, UserScans scans, long sequence) {
            this.user = user;
            this.scans = scans;
            this.sequence = sequence;
        }

        public void awaitAdmission() throws InterruptedException {
            admission.await();
        }

        public boolean isAdmitted() {
            return admission.getCount() == 0;
        }

        /** Returns the position from 1 if the waiting users take turns, or 0 once admitted. */
        public int getPosition() {
            synchronized (AdmissionQueue.this) {
                int rank = 0;
                for (Iterator<Ticket> tickets = scans.waiting.iterator(); tickets.hasNext(); ) {
                    rank++;
                    if (tickets.next() == this) {
                        int ownRank = rank;
                        return users.values().stream()
                                .mapToInt(other -> Math.min(ownRank, other.waiting.size()))
                                .sum();
                    }
                }
                return 0;
            }
        }

        /** Estimates the time until this scan ends, from the duration of recent and running scans. Returns 0 if it is unknown. */
        public long estimateRemainingNanos() {
            synchronized (AdmissionQueue.this) {
                long nanos = nanoClock.getAsLong();
                if (isAdmitted()) {
                    return Math.max(0, admissionNanos + meanScanNanos - nanos);
                }
                // A scan at a random moment has on average half of its duration left.
                long scanNanos = Math.max(
                        meanScanNanos,
                        2
                                * Math.round(runningTickets.stream()
                                        .mapToLong(ticket -> nanos - ticket.admissionNanos)
                                        .average()
                                        .orElse(0)));
                return Math.round(scanNanos * (1 + (double) getPosition() / Math.max(1, runningTickets.size())));
            }
        }

        @Override
        public void close() {
            removeTicket(this);
        }
    }

    /**
     * @param slotCount this coordinator's share of the cluster's slots; call {@link #admitScans} when it changes
     * @param maximumUserSlotCount a further limit for one user
     */
    public AdmissionQueue(IntSupplier slotCount, int maximumUserSlotCount) {
        this(slotCount, maximumUserSlotCount, System::nanoTime);
    }

    AdmissionQueue(IntSupplier slotCount, int maximumUserSlotCount, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.slotCount = slotCount;
        this.maximumUserSlotCount = maximumUserSlotCount;
    }

    public synchronized Ticket enqueue(String user) {
        UserScans scans = users.computeIfAbsent(user, _ -> new UserScans());
        Ticket ticket = new Ticket(user, scans, nextSequence++);
        scans.waiting.add(ticket);
        waitingCount++;
        admitScans();
        return ticket;
    }

    public synchronized void admitScans() {
        int slots = slotCount.getAsInt();
        int userSlots = Math.min(maximumUserSlotCount, slots - slots / 4);
        while (runningTickets.size() < slots && waitingCount > 0) {
            UserScans next = null;
            for (UserScans scans : users.values()) {
                if (!scans.waiting.isEmpty()
                        && scans.runningCount < userSlots
                        && (next == null || isBefore(scans, next))) {
                    next = scans;
                }
            }
            if (next == null) {
                return;
            }
            next.runningCount++;
            waitingCount--;
            Ticket ticket = next.waiting.remove();
            ticket.admissionNanos = nanoClock.getAsLong();
            runningTickets.add(ticket);
            ticket.admission.countDown();
        }
    }

    private static boolean isBefore(UserScans first, UserScans second) {
        return first.runningCount != second.runningCount
                ? first.runningCount < second.runningCount
                : first.waiting.element().sequence < second.waiting.element().sequence;
    }

    private synchronized void removeTicket(Ticket ticket) {
        if (ticket.closed) {
            return;
        }
        ticket.closed = true;
        if (ticket.isAdmitted()) {
            ticket.scans.runningCount--;
            runningTickets.remove(ticket);
            long scanNanos = nanoClock.getAsLong() - ticket.admissionNanos;
            meanScanNanos =
                    meanScanNanos == 0 ? scanNanos : meanScanNanos + (scanNanos - meanScanNanos) / AVERAGED_SCAN_COUNT;
        } else {
            ticket.scans.waiting.remove(ticket);
            waitingCount--;
        }
        if (ticket.scans.runningCount == 0 && ticket.scans.waiting.isEmpty()) {
            users.remove(ticket.user);
        }
        admitScans();
    }

    public synchronized int getRunningCount() {
        return runningTickets.size();
    }

    public synchronized int getWaitingCount() {
        return waitingCount;
    }
}
