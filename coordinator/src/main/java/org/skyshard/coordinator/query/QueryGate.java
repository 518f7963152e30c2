package org.skyshard.coordinator.query;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.PollingScheduler;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.AdmissionQueue;

/**
 * A coordinator's policy for new synchronous queries. Only a few at once may wait for a processor, fairly between
 * users, so that an overload queues here and not in front of the steps of running queries. While the {@link ConcurrencyLimit} is
 * active, executing lookups occupy slots too. A query that would wait for more than a second is refused on arrival. Thread-safe.
 */
final class QueryGate {
    /** Each waiting query holds a connection, 7 kB of heap and an input buffer of 8 kB. */
    private static final int HEAP_BYTES_PER_WAITING_QUERY = 256 << 10;

    private static final int MINIMUM_QUEUE_CAPACITY = 4000;
    private static final int QUEUE_CAPACITY_PER_SLOT = 1000;

    /**
     * The gate admits about one query for each slot and processor wait. It adds slots while that wait is shorter than this, since
     * jobs, which do not pass the gate, would otherwise take the processors from lookups.
     */
    private static final Duration TARGET_PROCESSOR_WAIT = Duration.ofMillis(10);

    private static final int MAXIMUM_SLOT_MULTIPLE = 32;

    /** Leaves an admitted lookup a quarter of its 2 s. */
    static final Duration QUEUE_TIMEOUT = Duration.ofMillis(1500);

    private static final int MINIMUM_OVERLOAD_QUEUE_CAPACITY = 100;
    private static final int MINIMUM_CONCURRENCY = 128;
    private static final int MINIMUM_CONCURRENCY_PER_WORKER = 2;

    /** A user waits only for processors while the mean of all users' executing lookups is this many times that user's. */
    private static final int SMALL_SHARE_DIVISOR = 4;

    private static final Duration BACKLOG_POLL_INTERVAL = Duration.ofMillis(20);

    /** A new JVM lags until it has compiled the lookup path, and then catches up. Its first queries may wait longer, and slow workers do not hold them back. */
    private static final int COLD_QUERY_COUNT = 10_000;

    private static final Duration COLD_QUEUE_TIMEOUT = Duration.ofSeconds(30);

    /** Later queries that queue behind the backlog of the first ones wait as long, until this has passed: the load may exceed a warm cluster's capacity too. */
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(30);

    private final AdmissionQueue slots;
    private final AtomicInteger remainingColdCount;
    private final Duration catchUpTimeout;
    private volatile long catchUpEndNanos;
    private volatile boolean isCatchingUp;
    private final int minimumSlotCount;
    private final AtomicInteger slotCount;
    private final BooleanSupplier hasProcessorBacklog;

    /** Closes the gate in a sudden overload, in which too few lookups end for the concurrency limit to notice it. */
    private final BooleanSupplier areWorkersSaturated;

    private final Runnable processorWait;
    private final int maximumWaitingCount;
    private final Duration queueTimeout;
    private final LongAdder refusalCount;

    /** Measures latencies and rates. The timeout of a blocked thread uses the system's clock. */
    private final LongSupplier nanoClock;

    private final Queue<Runnable> updates = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean updating = new AtomicBoolean();
    private final ConcurrencyLimit concurrencyLimit;
    private final AtomicInteger executionCount = new AtomicInteger();
    private final Multiset<String> executingUsers = ConcurrentHashMultiset.create();
    private volatile int waitingCount;

    /** Only updates use this and the next field. */
    private final DrainRate drainRate = new DrainRate();

    private int occupyingExecutionCount;

    QueryGate(int coreCount, IntSupplier workerCount, LookupLoads loads, LongAdder refusalCount) {
        int slotCount = Math.max(8, 2 * coreCount);
        this(
                slotCount,
                Math.clamp(
                        Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_WAITING_QUERY,
                        MINIMUM_QUEUE_CAPACITY,
                        QUEUE_CAPACITY_PER_SLOT * slotCount),
                QUEUE_TIMEOUT,
                COLD_QUERY_COUNT,
                CATCH_UP_TIMEOUT,
                PollingScheduler.CARRIERS::hasBacklog,
                Thread::yield,
                () -> Math.max(MINIMUM_CONCURRENCY, MINIMUM_CONCURRENCY_PER_WORKER * workerCount.getAsInt()),
                loads::areMostWorkersSaturated,
                refusalCount,
                System::nanoTime);
    }

    QueryGate(
            int minimumSlotCount,
            int maximumWaitingCount,
            Duration queueTimeout,
            int coldQueryCount,
            Duration catchUpTimeout,
            BooleanSupplier hasProcessorBacklog,
            Runnable processorWait,
            IntSupplier minimumConcurrency,
            BooleanSupplier areWorkersSaturated,
            LongAdder refusalCount,
            LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.hasProcessorBacklog = hasProcessorBacklog;
        this.areWorkersSaturated = areWorkersSaturated;
        this.processorWait = processorWait;
        this.minimumSlotCount = minimumSlotCount;
        this.slotCount = new AtomicInteger(minimumSlotCount);
        this.slots = new AdmissionQueue(this::computeSlotCount, Integer.MAX_VALUE);
        this.concurrencyLimit = new ConcurrencyLimit(minimumConcurrency, executionCount::get, nanoClock.getAsLong());
        this.maximumWaitingCount = maximumWaitingCount;
        this.queueTimeout = queueTimeout;
        this.remainingColdCount = new AtomicInteger(coldQueryCount);
        this.catchUpTimeout = catchUpTimeout;
        this.refusalCount = refusalCount;
    }

    /** Returns true in the user's turn, or false if the query is refused. */
    boolean awaitTurn(String user) {
        boolean isCold = countColdQuery();
        boolean isOpen = waitingCount == 0
                && !areWorkersSaturated.getAsBoolean()
                && !concurrencyLimit.isActive(nanoClock.getAsLong());
        if ((isOpen || hasSmallShare(user)) && !hasProcessorBacklog.getAsBoolean()) {
            return true;
        }
        Duration timeout = isCold ? COLD_QUEUE_TIMEOUT : queueTimeout;
        SlotRequest request = new SlotRequest(user, isCold);
        try {
            submitUpdate(request::enqueueTicket);
            if (request.awaitAdmission(timeout)) {
                awaitProcessor();
                return true;
            }
        } catch (InterruptedException e) {
            throw SkyshardException.classify(e);
        } finally {
            submitUpdate(request::closeTicket);
        }
        refusalCount.increment();
        return false;
    }

    /** Returns whether a new query is among the first ones, or queues behind their backlog. */
    private boolean countColdQuery() {
        if (remainingColdCount.get() > 0 && remainingColdCount.getAndDecrement() > 0) {
            catchUpEndNanos = nanoClock.getAsLong() + catchUpTimeout.toNanos();
            isCatchingUp = true;
            return true;
        }
        if (isCatchingUp && (waitingCount == 0 || nanoClock.getAsLong() - catchUpEndNanos >= 0)) {
            isCatchingUp = false;
        }
        return isCatchingUp;
    }

    /** Counts an admitted query as an executing lookup until the result is closed. */
    Execution beginExecution(String user) {
        Execution execution = new Execution(user);
        executingUsers.add(user);
        executionCount.incrementAndGet();
        if (execution.occupiesSlot) {
            submitUpdate(execution::occupySlot);
        }
        return execution;
    }

    /**
     * Such a user is not the cause of the workers' queues, and does not wait in them, since workers share their slots fairly. Each
     * further user lowers the mean, so the lookups that this admits stay a fraction of the others.
     */
    private boolean hasSmallShare(String user) {
        long userCount = executingUsers.elementSet().size();
        return userCount > 0
                && SMALL_SHARE_DIVISOR * (executingUsers.count(user) + 1L) * userCount <= executionCount.get();
    }

    private int computeSlotCount() {
        if (remainingColdCount.get() <= 0 && areWorkersSaturated.getAsBoolean() && executionCount.get() > 0) {
            return 0;
        }
        // AdmissionQueue gives one user only three quarters of all slots.
        int count = slotCount.get() + Math.ceilDiv(4 * occupyingExecutionCount, 3);
        return concurrencyLimit.isActive(nanoClock.getAsLong())
                ? Math.min(count, concurrencyLimit.getLimit() - (executionCount.get() - occupyingExecutionCount))
                : count;
    }

    private void awaitProcessor() {
        long startNanos = nanoClock.getAsLong();
        processorWait.run();
        int step = nanoClock.getAsLong() - startNanos < TARGET_PROCESSOR_WAIT.toNanos() ? 1 : -1;
        slotCount.updateAndGet(
                count -> Math.clamp((long) count + step, minimumSlotCount, MAXIMUM_SLOT_MULTIPLE * minimumSlotCount));
    }

    /**
     * Runs an update of {@link #slots}, or leaves it to the thread that is running one. Virtual threads that block on a lock resume
     * one at a time, each after a processor wait, which would be a second queue without a limit or timeout.
     */
    private void submitUpdate(Runnable update) {
        updates.add(update);
        while (!updates.isEmpty() && updating.compareAndSet(false, true)) {
            try {
                for (Runnable next = updates.poll(); next != null; next = updates.poll()) {
                    next.run();
                }
                waitingCount = slots.getWaitingCount();
            } finally {
                updating.set(false);
            }
        }
    }

    /** For the query's thread. */
    final class Execution implements AutoCloseable {
        private final long startNanos = nanoClock.getAsLong();
        private final boolean occupiesSlot = concurrencyLimit.isActive(startNanos);
        private final String user;
        private boolean closed;

        /** Only updates use this field. */
        private AdmissionQueue.@Nullable Ticket ticket;

        private Execution(String user) {
            this.user = user;
        }

        /** Does nothing after {@link #close}. */
        void recordSuccess() {
            if (!closed && remainingColdCount.get() <= 0) {
                long nanos = nanoClock.getAsLong();
                concurrencyLimit.recordLatency(nanos, nanos - startNanos, waitingCount > 0);
            }
        }

        @Override
        public void close() {
            if (!closed) {
                closed = true;
                executionCount.decrementAndGet();
                executingUsers.remove(user);
                if (occupiesSlot) {
                    submitUpdate(this::releaseSlot);
                } else if (waitingCount > 0) {
                    submitUpdate(slots::admitRequests);
                }
            }
        }

        private void occupySlot() {
            occupyingExecutionCount++;
            ticket = slots.occupySlot(user);
        }

        private void releaseSlot() {
            occupyingExecutionCount--;
            Objects.requireNonNull(ticket).close();
        }
    }

    /** Only updates write its fields. */
    private final class SlotRequest {
        final CountDownLatch decision = new CountDownLatch(1);
        boolean refused;
        private final String user;
        private final boolean isCold;
        private AdmissionQueue.@Nullable Ticket ticket;

        SlotRequest(String user, boolean isCold) {
            this.user = user;
            this.isCold = isCold;
        }

        /** Returns false if the query is refused, or {@code timeout} has passed. */
        boolean awaitAdmission(Duration timeout) throws InterruptedException {
            long deadlineNanos = System.nanoTime() + timeout.toNanos();
            while (hasSmallShare(user)
                    && System.nanoTime() - deadlineNanos < 0
                    && !decision.await(BACKLOG_POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS)) {
                if (!hasProcessorBacklog.getAsBoolean()) {
                    return true;
                }
            }
            return decision.await(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS) && !refused;
        }

        void enqueueTicket() {
            drainRate.recordArrival(nanoClock.getAsLong(), slots.getWaitingCount() == 0);
            long drainedCount = Math.max(MINIMUM_OVERLOAD_QUEUE_CAPACITY, drainRate.getCountPerSecond());
            int userWaitingCount = slots.getWaitingCount(user);
            // One user can fill at most half of the remaining queue.
            int weightedCount = slots.getWaitingCount() + userWaitingCount;
            // Users take turns, so a query does not wait for the whole backlog of another.
            long turnCount = Math.min(weightedCount, (2L * userWaitingCount + 1) * slots.getUserCount());
            refused = weightedCount >= maximumWaitingCount || !isCold && turnCount >= drainedCount;
            if (refused) {
                decision.countDown();
                // The concurrency limit may have expired.
                slots.admitRequests();
            } else {
                ticket = slots.enqueue(user, _ -> {
                    drainRate.recordDeparture();
                    decision.countDown();
                });
            }
        }

        void closeTicket() {
            if (ticket != null) {
                ticket.close();
            }
        }
    }
}
