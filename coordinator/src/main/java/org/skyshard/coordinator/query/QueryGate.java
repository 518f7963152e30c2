package org.skyshard.coordinator.query;

import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.AdmissionQueue;

/**
 * A coordinator's policy for new synchronous queries. Only a few at once may wait for a processor, fairly between
 * users, so that an overload queues here and not in front of the steps of running queries.
 * A burst may queue for long; a lasting overload
 * is refused after a short wait. Thread-safe.
 */
final class QueryGate {
    /** Each waiting query holds a connection and about 30 kB. */
    private static final int MAXIMUM_WAITING_COUNT = 4000;

    private static final Duration BURST_DURATION = Duration.ofSeconds(10);
    private static final int BURST_TO_OVERLOAD_TIMEOUT_RATIO = 10;

    private final AdmissionQueue slots;
    private final Runnable processorWait;
    private final int maximumWaitingCount;
    private final Duration burstDuration;
    private final LongAdder refusalCount;
    private volatile long emptyNanos = System.nanoTime();

    QueryGate(int coreCount, LongAdder refusalCount) {
        this(Math.max(4, coreCount), MAXIMUM_WAITING_COUNT, BURST_DURATION, Thread::yield, refusalCount);
    }

    QueryGate(
            int slotCount,
            int maximumWaitingCount,
            Duration burstDuration,
            Runnable processorWait,
            LongAdder refusalCount) {
        this.processorWait = processorWait;
        this.slots = new AdmissionQueue(() -> slotCount, Integer.MAX_VALUE);
        this.maximumWaitingCount = maximumWaitingCount;
        this.burstDuration = burstDuration;
        this.refusalCount = refusalCount;
    }

    /** Returns in the user's turn, or throws a retryable error. */
    void awaitTurn(String user) {
        int waitingCount = slots.getWaitingCount();
        if (waitingCount == 0) {
            emptyNanos = System.nanoTime();
        }
        // One user can fill at most half of the remaining queue.
        if (waitingCount + slots.getWaitingCount(user) >= maximumWaitingCount) {
            throw refuseQuery();
        }
        Duration timeout = System.nanoTime() - emptyNanos < burstDuration.toNanos()
                ? burstDuration
                : burstDuration.dividedBy(BURST_TO_OVERLOAD_TIMEOUT_RATIO);
        try (AdmissionQueue.Ticket ticket = slots.enqueue(user)) {
            if (!ticket.awaitAdmission(timeout)) {
                throw refuseQuery();
            }
            processorWait.run();
        } catch (InterruptedException e) {
            throw SkyshardException.classify(e);
        }
    }

    private SkyshardException refuseQuery() {
        refusalCount.increment();
        return new SkyshardException(
                ErrorCode.RESOURCE_EXHAUSTED,
                "this coordinator is overloaded: " + slots.getWaitingCount()
                        + " synchronous queries are queued; send the query again later, or submit it as a job");
    }
}
