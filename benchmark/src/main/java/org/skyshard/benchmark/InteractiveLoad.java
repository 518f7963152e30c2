package org.skyshard.benchmark;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * Open-loop traffic: queries are sent on schedule whatever their predecessors do, and timed from the scheduled moment. Each idle sender
 * takes the next query of the schedule and sleeps until it is due. One thread that dispatched them all would fall behind on a busy
 * machine (journal/peak-day-tail.md).
 */
final class InteractiveLoad {
    private static final int MAX_PENDING_COUNT = 10_000;

    /** Starting a request can take 30 microseconds, so a backlog at higher rates needs several threads. */
    private static final int RATE_PER_DISPATCHER = 10_000;

    private static final int SENDER_COUNT = 256;
    private static final int RETAINED_ANSWER_COUNT = 1000;
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(30);

    /** The latency of a failed query is infinite. */
    record Timing(QueryGroup group, double scheduledSeconds, double latencyMillis) {}

    private record PendingQuery(InteractiveQuery query, double scheduledSeconds) {}

    record Answer(InteractiveQuery query, List<List<@Nullable String>> rows) {}

    /** {@code answers} is a uniform sample, for verification by a reference engine. */
    record Outcome(List<Timing> timings, List<Answer> answers) {}

    private final Coordinators coordinators;
    private final Problems problems;
    private final QuerySchedule schedule;
    private final ExecutorService virtualThreads = Executors.newVirtualThreadPerTaskExecutor();
    private final ExecutorService platformThreads = Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().daemon().name("interactive-request").factory());
    private final Queue<Thread> scheduleThreads = new ConcurrentLinkedQueue<>();
    private final Map<Thread, PendingQuery> pendingQueries = new ConcurrentHashMap<>();
    private final Semaphore pendingPermits = new Semaphore(MAX_PENDING_COUNT);
    private final long startNanos;
    private final Queue<Timing> timings = new ConcurrentLinkedQueue<>();
    private final AtomicInteger answerCount = new AtomicInteger();
    private final Map<Integer, Answer> answersBySlot = new ConcurrentHashMap<>();
    private volatile boolean stopping;

    /** Starts the traffic. */
    InteractiveLoad(
            Coordinators coordinators,
            InteractiveGenerator generator,
            double rate,
            Duration rampDuration,
            Problems problems) {
        this.schedule = new QuerySchedule(generator, rate, rampDuration);
        this.coordinators = coordinators;
        this.problems = problems;
        // Starting a thread waits until it has run, which on a busy machine would delay the schedule.
        CompletableFuture<Boolean> start = new CompletableFuture<>();
        for (int index = 0; index <= SENDER_COUNT + (int) rate / RATE_PER_DISPATCHER; index++) {
            Runnable loop = index < SENDER_COUNT ? this::sendQueries : this::dispatchBacklog;
            platformThreads.execute(() -> {
                scheduleThreads.add(Thread.currentThread());
                start.join();
                loop.run();
            });
        }
        startNanos = System.nanoTime();
        start.complete(true);
    }

    /** Ends the schedule and waits for the pending queries. Those that exceed the timeout have failed. */
    Outcome stop() throws InterruptedException {
        stopping = true;
        scheduleThreads.forEach(LockSupport::unpark);
        long deadlineNanos = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
        for (ExecutorService threads : List.of(platformThreads, virtualThreads)) {
            threads.shutdown();
            threads.awaitTermination(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        }
        synchronized (this) {
            // Their threads end when the clients are closed.
            pendingQueries
                    .keySet()
                    .forEach(thread -> recordFailure(
                            thread,
                            new SkyshardException(
                                    ErrorCode.CANCELLED,
                                    "no response within " + DRAIN_TIMEOUT.toSeconds() + " s of the end of the run")));
            return new Outcome(List.copyOf(timings), List.copyOf(answersBySlot.values()));
        }
    }

    private void sendQueries() {
        while (!stopping) {
            QuerySchedule.Entry next = schedule.takeEntry();
            if (sleepUntil(startNanos + next.offsetNanos())) {
                sendQuery(next.query(), startNanos + next.offsetNanos());
            }
        }
    }

    /** A response wakes one platform thread, but a virtual one only through two pollers. So those send only while all senders are busy. */
    private void dispatchBacklog() {
        while (!stopping) {
            QuerySchedule.Entry first = schedule.peekEntry();
            long delayNanos = first == null ? 0 : startNanos + first.offsetNanos() - System.nanoTime();
            if (delayNanos > 0) {
                LockSupport.parkNanos(delayNanos);
                continue;
            }
            QuerySchedule.Entry next = schedule.takeEntry();
            if (sleepUntil(startNanos + next.offsetNanos())) {
                virtualThreads.execute(() -> sendQuery(next.query(), startNanos + next.offsetNanos()));
            }
        }
    }

    /** Returns false if the traffic stops before {@code nanos}. */
    private boolean sleepUntil(long nanos) {
        while (nanos - System.nanoTime() > 0) {
            if (stopping) {
                return false;
            }
            LockSupport.parkNanos(nanos - System.nanoTime());
        }
        return true;
    }

    private void sendQuery(InteractiveQuery query, long scheduledNanos) {
        QueryGroup group = query.template().group();
        double scheduledSeconds = (scheduledNanos - startNanos) / 1e9;
        pendingQueries.put(Thread.currentThread(), new PendingQuery(query, scheduledSeconds));
        try {
            List<List<@Nullable String>> rows = fetchRows(query.sql());
            double latencyMillis = (System.nanoTime() - scheduledNanos) / 1e6;
            ResultCheck check = query.template().check();
            if (check != null && !check.isSatisfied(query.objects(), rows)) {
                problems.recordWrongAnswer(rows.size() + " rows do not satisfy " + check, query.sql());
            }
            recordAnswer(new Timing(group, scheduledSeconds, latencyMillis), new Answer(query, rows));
        } catch (RuntimeException e) {
            recordFailure(Thread.currentThread(), e);
        }
    }

    private void recordAnswer(Timing timing, Answer answer) {
        if (pendingQueries.remove(Thread.currentThread()) != null) {
            timings.add(timing);
            int index = answerCount.getAndIncrement();
            int slot = index < RETAINED_ANSWER_COUNT
                    ? index
                    : ThreadLocalRandom.current().nextInt(index + 1);
            if (slot < RETAINED_ANSWER_COUNT) {
                answersBySlot.put(slot, answer);
            }
        }
    }

    private synchronized void recordFailure(Thread thread, RuntimeException failure) {
        PendingQuery pending = pendingQueries.remove(thread);
        if (pending != null) {
            problems.recordFailure(failure, pending.query().sql());
            timings.add(new Timing(
                    pending.query().template().group(), pending.scheduledSeconds(), Double.POSITIVE_INFINITY));
        }
    }

    private List<List<@Nullable String>> fetchRows(String sql) {
        if (!pendingPermits.tryAcquire()) {
            throw new SkyshardException(ErrorCode.LIMIT_EXCEEDED, MAX_PENDING_COUNT + " queries are already pending");
        }
        try {
            return coordinators.sendRequest(Duration.ZERO, client -> client.fetchRows(sql));
        } finally {
            pendingPermits.release();
        }
    }
}
