package org.skyshard.coordinator.query;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.AdmissionQueue;

/**
 * A coordinator's policy for new synchronous queries. Only a few at once may wait for a processor, fairly between
 * users, so that an overload queues here and not in front of the steps of running queries. A burst may fill a long queue.
 * In a lasting overload the queue is short, and the excess is refused on arrival.  Thread-safe.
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

    private static final Duration BURST_DURATION = Duration.ofSeconds(10);
    private static final int BURST_TO_OVERLOAD_QUEUE_RATIO = 10;

    /** A new JVM lags until it has compiled the lookup path, and then catches up. Its first queries may wait for a whole burst. */
    private static final int COLD_QUERY_COUNT = 10_000;

    private final AdmissionQueue slots;
    private final AtomicInteger remainingColdCount;
    private final int minimumSlotCount;
    private final AtomicInteger slotCount;
    private final BooleanSupplier hasProcessorBacklog;
    private final Runnable processorWait;
    private final int maximumWaitingCount;
    private final Duration queueTimeout;
    private final LongAdder refusalCount;
    private final Queue<Runnable> updates = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean updating = new AtomicBoolean();
    private volatile int waitingCount;
    private volatile long burstEndNanos = System.nanoTime();

    QueryGate(int coreCount, LongAdder refusalCount) {
        this(
                ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class),
                Math.max(8, 2 * coreCount),
                refusalCount);
    }

    private QueryGate(VirtualThreadSchedulerMXBean scheduler, int slotCount, LongAdder refusalCount) {
        this(
                slotCount,
                Math.clamp(
                        Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_WAITING_QUERY,
                        MINIMUM_QUEUE_CAPACITY,
                        QUEUE_CAPACITY_PER_SLOT * slotCount),
                QUEUE_TIMEOUT,
                COLD_QUERY_COUNT,
                () -> scheduler.getQueuedVirtualThreadCount() > 0,
                Thread::yield,
                refusalCount);
    }

    QueryGate(
            int minimumSlotCount,
            int maximumWaitingCount,
            Duration queueTimeout,
            int coldQueryCount,
            BooleanSupplier hasProcessorBacklog,
            Runnable processorWait,
            LongAdder refusalCount) {
        this.hasProcessorBacklog = hasProcessorBacklog;
        this.processorWait = processorWait;
        this.minimumSlotCount = minimumSlotCount;
        this.slotCount = new AtomicInteger(minimumSlotCount);
        this.slots = new AdmissionQueue(slotCount::get, Integer.MAX_VALUE);
        this.maximumWaitingCount = maximumWaitingCount;
        this.queueTimeout = queueTimeout;
        this.remainingColdCount = new AtomicInteger(coldQueryCount);
        this.refusalCount = refusalCount;
    }

    /** Returns true in the user's turn, or false if the query is refused. */
    boolean awaitTurn(String user) {
        Duration timeout = remainingColdCount.get() > 0 && remainingColdCount.getAndDecrement() > 0
                ? BURST_DURATION
                : queueTimeout;
        if (waitingCount == 0) {
            burstEndNanos = System.nanoTime() + BURST_DURATION.toNanos();
            if (!hasProcessorBacklog.getAsBoolean()) {
                return true;
            }
        }
        SlotRequest request = new SlotRequest(user);
        try {
            submitUpdate(request::enqueueTicket);
            if (request.decision.await(timeout.toNanos(), TimeUnit.NANOSECONDS) && !request.refused) {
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

    private void awaitProcessor() {
        long startNanos = System.nanoTime();
        processorWait.run();
        int step = System.nanoTime() - startNanos < TARGET_PROCESSOR_WAIT.toNanos() ? 1 : -1;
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

    /** Only updates write its fields. */
    private final class SlotRequest {
        final CountDownLatch decision = new CountDownLatch(1);
        boolean refused;
        private final String user;
        private AdmissionQueue.@Nullable Ticket ticket;

        SlotRequest(String user) {
            this.user = user;
        }

        void enqueueTicket() {
            int userWaitingCount = slots.getWaitingCount(user);
            // A user with nothing queued keeps the long limit, since the burst of another may still be draining.
            int limit = System.nanoTime() - burstEndNanos < 0 || userWaitingCount == 0
                    ? maximumWaitingCount
                    : maximumWaitingCount / BURST_TO_OVERLOAD_QUEUE_RATIO;
            // One user can fill at most half of the remaining queue.
            refused = slots.getWaitingCount() + userWaitingCount >= limit;
            if (refused) {
                decision.countDown();
            } else {
                ticket = slots.enqueue(user, _ -> decision.countDown());
            }
        }

        void closeTicket() {
            if (ticket != null) {
                ticket.close();
            }
        }
    }
}
