package org.skyshard.exchange;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import org.skyshard.exchange.memory.MemoryPool;
import org.skyshard.exchange.memory.MemoryPriority;
import org.skyshard.exchange.memory.SlotMemory;

/**
 * Bounds the requests that run at once, and shares the slots fairly: a free slot goes to the waiting user who has the
 * fewest, and no user gets the last quarter, so that a newcomer never waits for another user's eight-hour scans.
 * A request may need several slots; one that exceeds a user's share runs as that user's only request. Thread-safe.
 */
public final class AdmissionQueue {
    private static final int AVERAGED_REQUEST_COUNT = 32;
    private static final long RESUMED_SEQUENCE = -1;

    private final IntSupplier slotCount;
    private final int maximumUserSlotCount;
    private boolean keepsHeadroom;
    private volatile ToDoubleFunction<String> userWeights = _ -> 1;
    private @Nullable SlotMemory memory;
    private final Runnable memoryListener = this::admitRequests;
    private final Map<String, UserRequests> users = new HashMap<>();
    private final LongSupplier nanoClock;

    private final Set<Ticket> runningTickets = new HashSet<>();

    /** The moving average of the time for which a request holds its slot; 0 until one has ended. */
    private long meanHeldNanos;

    private long nextSequence;
    private int waitingCount;
    private int usedSlotCount;

    private static final class UserRequests {
        final Deque<Ticket> waiting = new ArrayDeque<>();
        int usedSlotCount;

        /** As of the user's latest request. */
        double userWeight = 1;

        double getWeightedSlotCount() {
            return usedSlotCount / userWeight;
        }
    }

    /** A position in the queue, and then a slot. Closing gives up either. */
    public final class Ticket implements AutoCloseable {
        private final String user;
        private final UserRequests requests;
        private final long sequence;
        private final Consumer<Ticket> admissionListener;
        private final CountDownLatch admission = new CountDownLatch(1);
        private int weight;
        private long admissionNanos;
        private boolean hasOvertaken;
        private boolean closed;

        private Ticket(
                String user, UserRequests requests, long sequence, int weight, Consumer<Ticket> admissionListener) {
            this.weight = weight;
            this.admissionListener = admissionListener;
            this.user = user;
            this.requests = requests;
            this.sequence = sequence;
        }

        public void awaitAdmission() throws InterruptedException {
            admission.await();
        }

        public boolean awaitAdmission(Duration timeout) throws InterruptedException {
            return admission.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
        }

        public boolean isAdmitted() {
            return admission.getCount() == 0;
        }

        /** Closes a ticket that still waits, and returns whether it did. */
        public boolean tryWithdraw() {
            synchronized (AdmissionQueue.this) {
                boolean isWaiting = !closed && !isAdmitted();
                if (isWaiting) {
                    close();
                }
                return isWaiting;
            }
        }

        /** Returns true if another request waits in this ticket's queue. */
        public boolean isContended() {
            return getWaitingCount() > 0;
        }

        /** Gives up the slots of an admitted request beyond {@code maximumWeight}, which is at least 1. */
        public void reduceWeight(int maximumWeight) {
            synchronized (AdmissionQueue.this) {
                int releasedCount = closed ? 0 : Math.max(0, weight - maximumWeight);
                weight -= releasedCount;
                requests.usedSlotCount -= releasedCount;
                usedSlotCount -= releasedCount;
                admitRequests();
            }
        }

        /** Returns the position from 1 if the waiting users take turns, or 0 once admitted. */
        public int getPosition() {
            synchronized (AdmissionQueue.this) {
                int rank = 0;
                for (Iterator<Ticket> tickets = requests.waiting.iterator(); tickets.hasNext(); ) {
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

        /** Estimates the time until this request ends, from the duration of recent and running requests. Returns 0 if it is unknown. */
        public long estimateRemainingNanos() {
            synchronized (AdmissionQueue.this) {
                long nanos = nanoClock.getAsLong();
                if (isAdmitted()) {
                    return Math.max(0, admissionNanos + meanHeldNanos - nanos);
                }
                // A request at a random moment has on average half of its duration left.
                long heldNanos = Math.max(
                        meanHeldNanos,
                        2
                                * Math.round(runningTickets.stream()
                                        .mapToLong(ticket -> nanos - ticket.admissionNanos)
                                        .average()
                                        .orElse(0)));
                return Math.round(heldNanos * (1 + (double) getPosition() / Math.max(1, runningTickets.size())));
            }
        }

        @Override
        public void close() {
            removeTicket(this);
        }
    }

    /**
     * @param slotCount this coordinator's share of the cluster's slots; call {@link #admitRequests} when it changes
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

    /** Returns a queue that divides the maximum of {@code pool} into slots, and admits a request once it has their memory. */
    public static AdmissionQueue createForMemory(MemoryPool pool, long slotBytes) {
        return createForMemory(pool, slotBytes, Integer.MAX_VALUE);
    }

    public static AdmissionQueue createForMemory(MemoryPool pool, long slotBytes, int maximumUserSlotCount) {
        SlotMemory memory = new SlotMemory(pool, slotBytes);
        AdmissionQueue queue = new AdmissionQueue(memory::getSlotCount, maximumUserSlotCount);
        queue.memory = memory;
        return queue;
    }

    /**
     * Returns a queue in which a user's further requests leave a quarter of what all others leave, so that even several
     * users who hold their slots for hours leave room for a newcomer.
     */
    public static AdmissionQueue createWithHeadroom(MemoryPool pool, long slotBytes) {
        AdmissionQueue queue = createForMemory(pool, slotBytes);
        queue.keepsHeadroom = true;
        return queue;
    }

    /** A free slot then goes to the user with the fewest slots relative to this weight. {@code weights} must not block. */
    public void setUserWeights(ToDoubleFunction<String> weights) {
        userWeights = weights;
    }

    public Ticket enqueue(String user) {
        return enqueue(user, _ -> {});
    }

    /** The listener runs under this queue's lock, and must not block. */
    public Ticket enqueue(String user, Consumer<Ticket> admissionListener) {
        return enqueue(user, 1, false, admissionListener);
    }

    /** Requests {@code weight} slots at once. A request for more than all slots waits until it runs alone. */
    public Ticket enqueueWeighted(String user, int weight) {
        return enqueue(user, weight, false, _ -> {});
    }

    /** As {@link #enqueueWeighted}, but blocks until the request is admitted. */
    public Ticket acquireSlots(String user, int weight) throws InterruptedException {
        Ticket ticket = enqueueWeighted(user, weight);
        try {
            ticket.awaitAdmission();
        } catch (InterruptedException interruption) {
            ticket.close();
            throw interruption;
        }
        return ticket;
    }

    /** As {@link #acquireSlots}, for work that has no user: no limit for one user applies. */
    public Ticket acquireSlotsInOrder(int weight) throws InterruptedException {
        return acquireSlots("thread " + Thread.currentThread().threadId(), weight);
    }

    /** Requests a slot ahead of the ordinary requests, for work that has been admitted before. The limits apply as usual. */
    public Ticket enqueueResumed(String user) {
        return enqueueResumed(user, 1);
    }

    public Ticket enqueueResumed(String user, int weight) {
        return enqueue(user, weight, true, _ -> {});
    }

    private synchronized Ticket enqueue(
            String user, int weight, boolean isResumed, Consumer<Ticket> admissionListener) {
        UserRequests requests = users.computeIfAbsent(user, _ -> new UserRequests());
        requests.userWeight = userWeights.applyAsDouble(user);
        Ticket ticket =
                new Ticket(user, requests, isResumed ? RESUMED_SEQUENCE : nextSequence++, weight, admissionListener);
        if (isResumed) {
            requests.waiting.addFirst(ticket);
        } else {
            requests.waiting.addLast(ticket);
        }
        waitingCount++;
        admitRequests();
        return ticket;
    }

    public synchronized void admitRequests() {
        if (memory != null) {
            memory.shrinkTo(usedSlotCount);
        }
        int slots = slotCount.getAsInt();
        while (usedSlotCount < slots && waitingCount > 0) {
            UserRequests next = findNextUser(slots, Integer.MAX_VALUE);
            int weight = next == null ? 0 : Math.min(slots, next.waiting.element().weight);
            boolean overtakes = usedSlotCount + weight > slots;
            if (overtakes) {
                // All overtaking requests together leave room for the next one, which therefore cannot starve.
                next = findNextUser(slots, Math.min(slots - usedSlotCount, slots - weight - countOvertakingSlots()));
            }
            if (next == null || !tryReserveMemory(next)) {
                return;
            }
            waitingCount--;
            Ticket ticket = next.waiting.remove();
            ticket.hasOvertaken = overtakes;
            admitTicket(ticket);
        }
    }

    /** Considers the first waiting request of each user, if it is within that user's share and {@code maximumWeight}. */
    private @Nullable UserRequests findNextUser(int slots, int maximumWeight) {
        int userSlots = Math.min(maximumUserSlotCount, slots - slots / 4);
        UserRequests next = null;
        for (UserRequests requests : users.values()) {
            if (!requests.waiting.isEmpty()
                    && requests.waiting.element().weight <= maximumWeight
                    && requests.usedSlotCount + Math.min(userSlots, requests.waiting.element().weight) <= userSlots
                    && leavesHeadroom(requests, slots)
                    && (next == null || isBefore(requests, next))) {
                next = requests;
            }
        }
        return next;
    }

    private int countOvertakingSlots() {
        return runningTickets.stream()
                .filter(ticket -> ticket.hasOvertaken)
                .mapToInt(ticket -> ticket.weight)
                .sum();
    }

    /** Takes a slot for work that is already running, even if none is free. */
    public synchronized Ticket occupySlot(String user) {
        Ticket ticket =
                new Ticket(user, users.computeIfAbsent(user, _ -> new UserRequests()), nextSequence++, 1, _ -> {});
        admitTicket(ticket);
        return ticket;
    }

    private void admitTicket(Ticket ticket) {
        ticket.requests.usedSlotCount += ticket.weight;
        usedSlotCount += ticket.weight;
        ticket.admissionNanos = nanoClock.getAsLong();
        runningTickets.add(ticket);
        ticket.admission.countDown();
        ticket.admissionListener.accept(ticket);
    }

    private boolean tryReserveMemory(UserRequests requests) {
        return memory == null
                || memory.tryGrowTo(
                        (long) usedSlotCount + requests.waiting.element().weight,
                        requests.usedSlotCount == 0 ? MemoryPriority.HIGH : MemoryPriority.NORMAL,
                        memoryListener);
    }

    private boolean leavesHeadroom(UserRequests requests, int slots) {
        long weight = requests.waiting.element().weight;
        return !keepsHeadroom
                || requests.usedSlotCount == 0
                || requests.usedSlotCount + weight <= 3 * (slots - usedSlotCount - weight);
    }

    private static boolean isBefore(UserRequests first, UserRequests second) {
        long firstSequence = first.waiting.element().sequence;
        long secondSequence = second.waiting.element().sequence;
        return first.getWeightedSlotCount() != second.getWeightedSlotCount()
                        && (firstSequence == RESUMED_SEQUENCE) == (secondSequence == RESUMED_SEQUENCE)
                ? first.getWeightedSlotCount() < second.getWeightedSlotCount()
                : firstSequence < secondSequence;
    }

    private synchronized void removeTicket(Ticket ticket) {
        if (ticket.closed) {
            return;
        }
        ticket.closed = true;
        if (ticket.isAdmitted()) {
            ticket.requests.usedSlotCount -= ticket.weight;
            usedSlotCount -= ticket.weight;
            runningTickets.remove(ticket);
            long heldNanos = nanoClock.getAsLong() - ticket.admissionNanos;
            meanHeldNanos = meanHeldNanos == 0
                    ? heldNanos
                    : meanHeldNanos + (heldNanos - meanHeldNanos) / AVERAGED_REQUEST_COUNT;
        } else {
            ticket.requests.waiting.remove(ticket);
            waitingCount--;
        }
        if (ticket.requests.usedSlotCount == 0 && ticket.requests.waiting.isEmpty()) {
            users.remove(ticket.user);
        }
        admitRequests();
    }

    public synchronized int getUsedSlotCount() {
        return usedSlotCount;
    }

    public synchronized int getRunningCount() {
        return runningTickets.size();
    }

    public synchronized int getUserCount() {
        return users.size();
    }

    public synchronized int getWaitingCount() {
        return waitingCount;
    }

    /** Returns 0 if no request waits. */
    public synchronized int getLargestWaitingWeight() {
        return users.values().stream()
                .flatMap(requests -> requests.waiting.stream())
                .mapToInt(ticket -> ticket.weight)
                .max()
                .orElse(0);
    }

    public synchronized int getWaitingCount(String user) {
        UserRequests requests = users.get(user);
        return requests == null ? 0 : requests.waiting.size();
    }
}
