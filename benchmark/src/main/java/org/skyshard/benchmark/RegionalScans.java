package org.skyshard.benchmark;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.skyshard.benchmark.ScanRunner.Completion;

/** Submits a cone of 1% of the sky at a fixed interval, beside the scan list and outside its score. */
final class RegionalScans {
    private static final Duration INTERVAL = Duration.ofSeconds(5);

    private final ScheduledExecutorService schedule = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("regional-schedule").daemon().factory());
    private final ExecutorService requests = Executors.newVirtualThreadPerTaskExecutor();
    private final List<Future<Completion>> completions = new CopyOnWriteArrayList<>();

    /** Starts the schedule. The scans are numbered from {@code firstIndex}. */
    RegionalScans(ScanRunner runner, ColumnVariants variants, int firstIndex, long seed, Path resultDirectory) {
        Random random = new Random(seed + firstIndex);
        List<QueryTemplate> templates = QueryTemplate.getTemplates(QueryGroup.REGIONAL, variants);
        Runnable submitScan = () -> {
            int count = completions.size();
            Scan scan = Scan.renderScan(firstIndex + count, templates.get(count % templates.size()), variants, random);
            completions.add(requests.submit(() -> runner.runScan(scan, resultDirectory)));
        };
        var _ = schedule.scheduleAtFixedRate(submitScan, 0, INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Ends the schedule and waits for the submitted scans. */
    List<Completion> stop() {
        schedule.close();
        requests.close();
        return completions.stream().map(Future::resultNow).toList();
    }
}
