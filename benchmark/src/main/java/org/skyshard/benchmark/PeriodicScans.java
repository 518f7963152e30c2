package org.skyshard.benchmark;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.skyshard.benchmark.ScanRunner.Completion;

/** Submits scans at a fixed interval, beside the scan list and outside its score. */
final class PeriodicScans {
    private final ScheduledExecutorService schedule = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("periodic-schedule").daemon().factory());
    private final ExecutorService requests = Executors.newVirtualThreadPerTaskExecutor();
    private final List<Future<Completion>> completions = new CopyOnWriteArrayList<>();

    /** Starts the schedule. One thread calls {@code scans}. */
    PeriodicScans(ScanRunner runner, Duration interval, Supplier<Scan> scans, Path resultDirectory) {
        Runnable submitScan = () -> {
            Scan scan = scans.get();
            completions.add(requests.submit(() -> runner.runScan(scan, resultDirectory)));
        };
        var _ = schedule.scheduleAtFixedRate(submitScan, 0, interval.toMillis(), TimeUnit.MILLISECONDS);
    }

    void stopSubmitting() {
        schedule.close();
    }

    /** Call this after {@link #stopSubmitting}. */
    List<Completion> awaitCompletions() {
        requests.close();
        return completions.stream().map(Future::resultNow).toList();
    }
}
