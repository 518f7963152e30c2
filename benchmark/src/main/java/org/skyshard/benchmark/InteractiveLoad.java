package org.skyshard.benchmark;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** Open-loop traffic: queries are sent on schedule whatever their predecessors do, and timed from the scheduled moment. */
final class InteractiveLoad {
    private static final int MAX_PENDING_COUNT = 10_000;

    /** Starting a request can take 30 microseconds, so higher rates need several threads. */
    private static final int RATE_PER_SCHEDULER = 10_000;

    private static final int PLATFORM_THREAD_COUNT = 256;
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
    private final ExecutorService virtualThreads = Executors.newVirtualThreadPerTaskExecutor();

    /** A response wakes one platform thread, but a virtual one only through two pollers. So only a backlog uses virtual threads. */
    private final ThreadPoolExecutor requests = new ThreadPoolExecutor(
            PLATFORM_THREAD_COUNT,
            PLATFORM_THREAD_COUNT,
            1,
            TimeUnit.MINUTES,
            new SynchronousQueue<>(),
            Thread.ofPlatform().daemon().name("interactive-request").factory(),
            (request, _) -> virtualThreads.execute(request));

    private final Map<Thread, PendingQuery> pendingQueries = new ConcurrentHashMap<>();
    private final Semaphore pendingPermits = new Semaphore(MAX_PENDING_COUNT);
    private final long startNanos;
    private final List<Timing> timings = new ArrayList<>();
    private final List<Answer> answers = new ArrayList<>();
    private final Random reservoirRandom = new Random(0);
    private final List<Thread> schedulers;

    /** Guarded by the generator. */
    private long lastScheduledNanos;

    private volatile boolean stopping;

    /** Starts the traffic. */
    InteractiveLoad(Coordinators coordinators, InteractiveGenerator generator, double rate, Problems problems) {
        this.coordinators = coordinators;
        this.problems = problems;
        // Starting a thread waits until it has run, which on a busy machine would delay the schedule.
        requests.prestartAllCoreThreads();
        startNanos = System.nanoTime();
        lastScheduledNanos = startNanos;
        schedulers = Stream.generate(() -> Thread.ofPlatform()
                        .daemon()
                        .name("interactive-schedule")
                        .start(() -> sendQueries(generator, rate)))
                .limit(1 + (long) rate / RATE_PER_SCHEDULER)
                .toList();
    }

    /** Ends the schedule and waits for the pending queries. Those that exceed the timeout have failed. */
    Outcome stop() throws InterruptedException {
        stopping = true;
        for (Thread scheduler : schedulers) {
            LockSupport.unpark(scheduler);
            scheduler.join();
        }
        requests.shutdown();
        virtualThreads.shutdown();
        long deadlineNanos = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
        requests.awaitTermination(DRAIN_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
        virtualThreads.awaitTermination(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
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

    private void sendQueries(InteractiveGenerator generator, double rate) {
        while (true) {
            long scheduled;
            InteractiveQuery query;
            synchronized (generator) {
                lastScheduledNanos += generator.drawIntervalNanos(rate);
                scheduled = lastScheduledNanos;
                query = generator.generateQuery();
            }
            while (!stopping && scheduled - System.nanoTime() > 0) {
                LockSupport.parkNanos(scheduled - System.nanoTime());
            }
            if (stopping) {
                return;
            }
            requests.execute(() -> sendQuery(query, scheduled));
        }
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
