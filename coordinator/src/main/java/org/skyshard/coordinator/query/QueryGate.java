package org.skyshard.coordinator.query;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.AdmissionQueue;

/**
 * A coordinator's policy for new synchronous queries. Only a few at once may wait for a processor, fairly between
 * users, so that an overload queues here and not in front of the steps of running queries. A burst may fill a long queue.
 * In a lasting overload the queue is short, and the excess is refused on arrival. No query waits longer than the queue timeout. Thread-safe.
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

    private final AdmissionQueue slots;
    private final int minimumSlotCount;
    private final AtomicInteger slotCount;
    private final BooleanSupplier hasProcessorBacklog;
    private final Runnable processorWait;
    private final int maximumWaitingCount;
    private final Duration queueTimeout;
    private final LongAdder refusalCount;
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
                () -> scheduler.getQueuedVirtualThreadCount() > 0,
                Thread::yield,
                refusalCount);
    }

    QueryGate(
            int minimumSlotCount,
            int maximumWaitingCount,
            Duration queueTimeout,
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
        this.refusalCount = refusalCount;
    }

    /** Returns true in the user's turn, or false if the query is refused. */
    boolean awaitTurn(String user) {
        int waitingCount = slots.getWaitingCount();
        long nanos = System.nanoTime();
        if (waitingCount == 0) {
            burstEndNanos = nanos + BURST_DURATION.toNanos();
            if (!hasProcessorBacklog.getAsBoolean()) {
                return true;
            }
        }
        int userWaitingCount = slots.getWaitingCount(user);
        // A user with nothing queued keeps the long limit, since the burst of another may still be draining.
        int limit = nanos - burstEndNanos < 0 || userWaitingCount == 0
                ? maximumWaitingCount
                : maximumWaitingCount / BURST_TO_OVERLOAD_QUEUE_RATIO;
        // One user can fill at most half of the remaining queue.
        if (waitingCount + userWaitingCount < limit && awaitSlot(user)) {
            return true;
        }
        refusalCount.increment();
        return false;
    }

    private boolean awaitSlot(String user) {
        try (AdmissionQueue.Ticket ticket = slots.enqueue(user)) {
            boolean admitted = ticket.awaitAdmission(queueTimeout);
            if (admitted) {
                long startNanos = System.nanoTime();
                processorWait.run();
                int step = System.nanoTime() - startNanos < TARGET_PROCESSOR_WAIT.toNanos() ? 1 : -1;
                slotCount.updateAndGet(count ->
                        Math.clamp((long) count + step, minimumSlotCount, MAXIMUM_SLOT_MULTIPLE * minimumSlotCount));
            }
            return admitted;
        } catch (InterruptedException e) {
            throw SkyshardException.classify(e);
        }
    }
}
