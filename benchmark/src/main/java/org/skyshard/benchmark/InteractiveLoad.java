package org.skyshard.benchmark;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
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

    /** The queries per second that this JVM can send before it has compiled its code. */
    private static final int INITIAL_RATE = 5000;

    private static final int SENDER_COUNT = 256;
    private static final int RETAINED_ANSWER_COUNT = 1000;
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(30);

    /** The latency of a failed query is infinite. */
    record Timing(QueryGroup group, double scheduledSeconds, double latencyMillis) {}

    private record ScheduledQuery(InteractiveQuery query, long nanos) {}

    private record PendingQuery(InteractiveQuery query, double scheduledSeconds) {}

    record Answer(InteractiveQuery query, List<List<@Nullable String>> rows) {}

    /** {@code answers} is a uniform sample, for verification by a reference engine. */
    record Outcome(List<Timing> timings, List<Answer> answers) {}

    private final Coordinators coordinators;
    private final Problems problems;
    private final InteractiveGenerator generator;
    private final double rate;
    private final ExecutorService virtualThreads = Executors.newVirtualThreadPerTaskExecutor();
    private final ExecutorService platformThreads = Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().daemon().name("interactive-request").factory());
    private final Queue<Thread> scheduleThreads = new ConcurrentLinkedQueue<>();
    private final Map<Thread, PendingQuery> pendingQueries = new ConcurrentHashMap<>();
    private final Semaphore pendingPermits = new Semaphore(MAX_PENDING_COUNT);
    private final long startNanos;
    private final long rampNanos;
    private final List<Timing> timings = new ArrayList<>();
    private final List<Answer> answers = new ArrayList<>();
    private final Random reservoirRandom = new Random(0);

    /** Written under the generator's lock. */
    private volatile long lastScheduledNanos;

    private volatile boolean stopping;

    /** Starts the traffic. A {@code rate} above {@link #INITIAL_RATE} is reached within {@code rampDuration}. */
    InteractiveLoad(
            Coordinators coordinators,
            InteractiveGenerator generator,
            double rate,
            Duration rampDuration,
            Problems problems) {
        this.rampNanos = rampDuration.toNanos();
        this.coordinators = coordinators;
        this.problems = problems;
        this.generator = generator;
        this.rate = rate;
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
        lastScheduledNanos = startNanos;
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
            return new Outcome(timings, answers);
        }
    }

    private void sendQueries() {
        while (!stopping) {
            ScheduledQuery next = takeNextQuery();
            if (sleepUntil(next.nanos())) {
                sendQuery(next.query(), next.nanos());
            }
        }
    }

    /** A response wakes one platform thread, but a virtual one only through two pollers. So those send only while all senders are busy. */
    private void dispatchBacklog() {
        while (!stopping) {
            if (sleepUntil(lastScheduledNanos) && lastScheduledNanos - System.nanoTime() <= 0) {
                ScheduledQuery next = takeNextQuery();
                if (sleepUntil(next.nanos())) {
                    virtualThreads.execute(() -> sendQuery(next.query(), next.nanos()));
                }
            }
        }
    }

    private ScheduledQuery takeNextQuery() {
        synchronized (generator) {
            double rampFraction = (double) (lastScheduledNanos - startNanos + 1) / (double) (rampNanos + 1);
            double currentRate = Math.min(rate, INITIAL_RATE + rampFraction * rate);
            long nanos = lastScheduledNanos + generator.drawIntervalNanos(currentRate);
            lastScheduledNanos = nanos;
            return new ScheduledQuery(generator.generateQuery(), nanos);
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

    private synchronized void recordAnswer(Timing timing, Answer answer) {
        if (pendingQueries.remove(Thread.currentThread()) != null) {
            recordTiming(timing, answer);
        }
    }

    private synchronized void recordFailure(Thread thread, RuntimeException failure) {
        PendingQuery pending = pendingQueries.remove(thread);
        if (pending != null) {
            problems.recordFailure(failure, pending.query().sql());
            recordTiming(
                    new Timing(
                            pending.query().template().group(), pending.scheduledSeconds(), Double.POSITIVE_INFINITY),
                    null);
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

    private synchronized void recordTiming(Timing timing, @Nullable Answer answer) {
        timings.add(timing);
        int slot = reservoirRandom.nextInt(timings.size());
        if (answer != null && answers.size() < RETAINED_ANSWER_COUNT) {
            answers.add(answer);
        } else if (answer != null && slot < RETAINED_ANSWER_COUNT) {
            answers.set(slot, answer);
        }
    }
}
