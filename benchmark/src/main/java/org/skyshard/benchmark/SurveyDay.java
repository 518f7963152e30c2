package org.skyshard.benchmark;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterators;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.skyshard.benchmark.BenchmarkOptions.SoloRuns;
import org.skyshard.benchmark.ScanRunner.Completion;
import org.skyshard.common.client.TapQuery;
import org.skyshard.common.client.TapResult;

/** One run of the survey day on the current release: a warm-up, the measurement, and then some scans alone. */
public final class SurveyDay {
    private static final Duration MIN_WARMUP_DURATION = Duration.ofSeconds(3);
    private static final Duration MAX_WARMUP_DURATION = Duration.ofSeconds(10);
    private static final Duration REGIONAL_INTERVAL = Duration.ofSeconds(5);
    private static final Duration SELECTIVE_INTERVAL = Duration.ofSeconds(2);

    private record TableSize(String release, long rowCount) {}

    /** {@code scans} has the {@code listLength} scans of the list, and then the periodic ones. */
    private record Phase(
            List<Completion> scans,
            int listLength,
            double scanSeconds,
            InteractiveLoad.Outcome interactive,
            NodeCounters ninetyPercentCounters) {}

    private final BenchmarkOptions options;
    private final Coordinators coordinators;
    private final RunFiles files;
    private final Consumer<String> progress;
    private final Problems problems = new Problems();
    private ColumnVariants variants = ColumnVariants.NONE;
    private @Nullable SelectiveGenerator selectiveGenerator;

    private SurveyDay(BenchmarkOptions options, Coordinators coordinators, RunFiles files, Consumer<String> progress) {
        this.options = options;
        this.coordinators = coordinators;
        this.files = files;
        this.progress = progress;
    }

    /** Runs the benchmark and writes its files. {@code progress} receives one-line states, from any thread. */
    public static BenchmarkReport runBenchmark(BenchmarkOptions options, Consumer<String> progress)
            throws IOException, InterruptedException {
        RunFiles files = RunFiles.createDirectory(options.outputDirectory());
        try (Coordinators coordinators = new Coordinators(options.urls())) {
            return new SurveyDay(options, coordinators, files, progress).runPhases();
        } finally {
            if (Files.exists(files.getTemporaryDirectory())) {
                MoreFiles.deleteRecursively(files.getTemporaryDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
            }
        }
    }

    private BenchmarkReport runPhases() throws IOException, InterruptedException {
        progress.accept("sampling objects");
        TableSize objects = countRows("object");
        TableSize detections = countRows("detection");
        variants = ColumnVariants.fetchVariants(coordinators, objects.release);
        ObjectSample sample =
                options.rate() > 0 ? ObjectSample.fetchSample(coordinators, objects.rowCount, options.seed()) : null;
        if (options.selective()) {
            selectiveGenerator = new SelectiveGenerator(
                    coordinators,
                    sample != null ? sample : ObjectSample.fetchSample(coordinators, objects.rowCount, options.seed()),
                    variants,
                    options.seed());
        }
        runWarmup(sample);
        NodeCounters before = NodeCounters.fetchCounters(coordinators);
        Phase measured = runPhase(
                "measuring",
                options.scanCount(),
                options.minimumDuration(),
                Duration.ZERO,
                sample,
                options.seed(),
                files.getResultDirectory());
        NodeCounters after = NodeCounters.fetchCounters(coordinators);
        files.writeScans(measured.scans);
        files.writeAnswers(measured.interactive.answers());
        List<Completion> soloScans = runScansAlone(measured.scans);
        RunStatistics statistics = new RunStatistics(measured.scans, soloScans, measured.interactive.timings());
        Problems.Summary summary = problems.summarize();
        boolean scored = summary.wrongCount() + summary.failedCount() == 0 && !measured.scans.isEmpty();
        BenchmarkReport report = new BenchmarkReport(new BenchmarkReport.Figures(
                BenchmarkReport.FORMAT_VERSION,
                objects.release,
                objects.rowCount,
                detections.rowCount,
                options.seed(),
                options.templates().name().toLowerCase(Locale.ROOT),
                measured.listLength,
                options.concurrency(),
                options.rate(),
                measured.scanSeconds,
                scored ? measured.listLength * 3600 / measured.scanSeconds : 0,
                statistics.summarizeScans(),
                TimeBreakdown.computeBreakdown(
                        measured.scans,
                        measured.listLength,
                        detections.rowCount,
                        new TimeBreakdown.Samples(before, measured.ninetyPercentCounters, after)),
                statistics.getAloneSecondsByTemplate(),
                statistics.summarizeInteractive(),
                statistics.findWorstWindow(),
                statistics.evaluateGuards(),
                after.subtract(before),
                coordinators.getRetryCount(),
                (int) soloScans.stream().filter(Completion::hasSucceeded).count(),
                summary));
        files.writeReport(report);
        return report;
    }

    /** Interactive traffic always warms up, because this JVM's compilation and connections would count as latency. */
    private void runWarmup(@Nullable ObjectSample sample) throws IOException, InterruptedException {
        Duration duration = sample == null
                ? Duration.ZERO
                : Comparators.max(MIN_WARMUP_DURATION, Comparators.min(options.minimumDuration(), MAX_WARMUP_DURATION));
        int scanCount = options.scanCount() == 0 ? 0 : options.warmupScanCount();
        runPhase("warm-up", scanCount, duration, duration, sample, ~options.seed(), files.getTemporaryDirectory());
    }

    private Phase runPhase(
            String name,
            int scanCount,
            Duration minimumDuration,
            Duration rampDuration,
            @Nullable ObjectSample sample,
            long seed,
            Path results)
            throws IOException, InterruptedException {
        List<QueryGroup> groups = options.selectGroups(QueryGroup.getScanGroups());
        List<Scan> scans =
                Scan.generateList(scanCount, options.templates(), options.extractions(), variants, seed).stream()
                        .filter(scan -> groups.contains(scan.group()))
                        .toList();
        progress.accept(name);
        InteractiveLoad load = sample == null
                ? null
                : new InteractiveLoad(
                        coordinators,
                        new InteractiveGenerator(
                                options.selectGroups(QueryGroup.getInteractiveGroups()),
                                sample,
                                variants,
                                options.maximumRadius(),
                                seed),
                        options.rate(),
                        rampDuration,
                        problems);
        long startNanos = System.nanoTime();
        List<PeriodicScans> periodic = scans.isEmpty() ? List.of() : startPeriodicScans(scanCount, seed, results);
        List<Completion> completions = new ArrayList<>();
        CounterSampler sampler = new CounterSampler(coordinators, scans.size());
        InteractiveLoad.Outcome outcome;
        try {
            completions.addAll(runScans(name, scans, options.concurrency(), results, sampler));
            Thread.sleep(minimumDuration.minusNanos(System.nanoTime() - startNanos));
        } finally {
            outcome = load == null ? new InteractiveLoad.Outcome(List.of(), List.of()) : load.stop();
            periodic.forEach(PeriodicScans::stopSubmitting);
            periodic.forEach(each -> completions.addAll(each.awaitCompletions()));
        }
        long scanNanos = completions.stream()
                .limit(scans.size())
                .mapToLong(each -> each.endNanos() - startNanos)
                .max()
                .orElse(0);
        return new Phase(completions, scans.size(), scanNanos / 1e9, outcome, sampler.awaitSample());
    }

    /** The scans are numbered from {@code firstIndex}. */
    private List<PeriodicScans> startPeriodicScans(int firstIndex, long seed, Path results) {
        ScanRunner runner = new ScanRunner(coordinators, problems);
        AtomicInteger nextIndex = new AtomicInteger(firstIndex);
        List<PeriodicScans> periodic = new ArrayList<>();
        if (variants.isWide()) {
            Random random = new Random(seed + firstIndex);
            Iterator<QueryTemplate> templates =
                    Iterators.cycle(QueryTemplate.getTemplates(QueryGroup.REGIONAL, variants));
            periodic.add(new PeriodicScans(
                    runner,
                    REGIONAL_INTERVAL,
                    () -> Scan.renderScan(nextIndex.getAndIncrement(), templates.next(), variants, random),
                    results));
        }
        SelectiveGenerator generator = selectiveGenerator;
        if (generator != null) {
            periodic.add(new PeriodicScans(
                    runner, SELECTIVE_INTERVAL, () -> generator.generateScan(nextIndex.getAndIncrement()), results));
        }
        return periodic;
    }

    /** Results are bit-identical however scans share passes, so a difference from the run alone is a wrong answer. */
    private List<Completion> runScansAlone(List<Completion> shared) throws IOException, InterruptedException {
        Set<String> templates = new HashSet<>();
        List<Scan> scans = new ArrayList<>();
        for (Completion completion : shared) {
            if (options.soloRuns() != SoloRuns.NONE
                    && completion.hasSucceeded()
                    && (templates.add(completion.scan().template()) || options.soloRuns() == SoloRuns.ALL)) {
                scans.add(completion.scan());
            }
        }
        List<Completion> completions =
                runScans("running scans alone", scans, 1, files.getTemporaryDirectory(), _ -> {});
        progress.accept("comparing answers");
        completions.parallelStream()
                .filter(Completion::hasSucceeded)
                .map(Completion::scan)
                .forEach(scan -> {
                    if (ResultDigest.computeDigest(ScanRunner.getResultPath(files.getResultDirectory(), scan))
                            != ResultDigest.computeDigest(
                                    ScanRunner.getResultPath(files.getTemporaryDirectory(), scan))) {
                        problems.recordWrongAnswer("scan " + scan.index() + " differs from its run alone", scan.sql());
                    }
                });
        return completions;
    }

    private List<Completion> runScans(
            String phase, List<Scan> scans, int concurrency, Path results, IntConsumer endListener)
            throws IOException, InterruptedException {
        return new ScanRunner(coordinators, problems)
                .runScans(
                        scans,
                        concurrency,
                        results,
                        endListener.andThen(
                                count -> progress.accept(phase + ": " + count + " of " + scans.size() + " scans")));
    }

    private TableSize countRows(String table) {
        return coordinators.sendRequest(Duration.ZERO, client -> {
            TapResult result = client.executeQuery(new TapQuery("SELECT COUNT(*) AS n FROM " + table, "csv"));
            return new TableSize(
                    result.release(),
                    Long.parseLong(result.readCsvRows().getFirst().getFirst()));
        });
    }
}
