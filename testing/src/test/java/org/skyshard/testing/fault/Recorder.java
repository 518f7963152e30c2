package org.skyshard.testing.fault;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.cli.release.ReleaseExporter;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.client.TapClient;

/** Runs the load while a fault source works, then reads every job and table again, and leaves a {@link RunRecord} in a directory. */
final class Recorder {
    private static final Duration JOB_TIMEOUT = Duration.ofMinutes(4);
    private static final int AUDIT_THREAD_COUNT = 8;

    /** Causes faults, and returns them once the cluster is whole again. */
    interface FaultSource {
        List<Fault> injectFaults(RecordingClient clock) throws IOException;
    }

    private record Job(String id, int queryIndex) {}

    private final LoadSettings settings;
    private final RecordingClient client;
    private final ReleaseCycler cycler;
    private final int[] scanIndexes;
    private final int[] lookupIndexes;
    private final List<Job> jobs = new CopyOnWriteArrayList<>();
    private final List<Job> completedJobs = new CopyOnWriteArrayList<>();
    private final List<TableLoad> tableLoads;
    private final RepeatLoad repeatLoad;
    private volatile boolean stopped;

    private Recorder(
            LoadSettings settings,
            RecordingClient client,
            ReleaseCycler cycler,
            List<Query> queries,
            String namePrefix) {
        this.settings = settings;
        this.client = client;
        this.cycler = cycler;
        tableLoads = IntStream.range(0, settings.tableClientCount)
                .mapToObj(index -> new TableLoad(client, queries, namePrefix + "_" + index + "_"))
                .toList();
        repeatLoad = new RepeatLoad(client, queries, namePrefix + "_repeated_", () -> stopped);
        scanIndexes = IntStream.range(0, queries.size())
                .filter(index -> queries.get(index).kind() == Query.Kind.SCAN)
                .toArray();
        lookupIndexes = IntStream.range(0, queries.size())
                .filter(index -> queries.get(index).kind() != Query.Kind.SCAN)
                .toArray();
    }

    /** Publishes releases of its own, so it changes the cluster's current release. */
    static void recordRun(
            List<String> urls, Accounts accounts, LoadSettings settings, Path directory, FaultSource faultSource)
            throws Exception {
        Generations generations = new Generations("fault" + Instant.now().getEpochSecond());
        List<Path> exportDirectories = exportVariants(urls.getFirst(), accounts, settings, generations, directory);
        Path uploadFile = directory.resolve(Query.UPLOAD_TABLE + ".csv");
        List<Query> queries = new ArrayList<>(QueryPool.createQueries(
                exportDirectories, uploadFile, settings.templateSets, new Random(settings.seed)));
        AppendedTables appendedTables =
                new AppendedTables(directory.toAbsolutePath().resolve("appended"), settings.seed);
        AppendedQueryPool appendedPool = new AppendedQueryPool(appendedTables, exportDirectories);
        RunRecord.writeLines(directory.resolve(RunRecord.QUERY_FILE), queries);
        try (RecordingClient client = new RecordingClient(
                urls, accounts, queries, generations, uploadFile, directory.resolve(RunRecord.EVENT_FILE), settings)) {
            ReleaseCycler cycler = new ReleaseCycler(client, generations, settings, exportDirectories, appendedTables);
            // Generation 0 lacks the appended tables.
            if (!cycler.replaceRelease() || (settings.appendsRows && !cycler.replaceRelease())) {
                throw new IllegalStateException(
                        "cannot publish the first release; see " + directory.resolve(RunRecord.EVENT_FILE));
            }
            List<Query> appendedQueries = settings.appendsRows ? appendedPool.createQueries(1) : List.of();
            // The choice of lookups favors low indexes.
            queries.addAll(0, appendedQueries);
            System.out.println("The load has started. Time 0 is " + client.getStartTime() + ".");
            Recorder recorder = new Recorder(settings, client, cycler, queries, generations.namePrefix());
            RunRecord.writeLines(directory.resolve(RunRecord.FAULT_FILE), recorder.runLoad(faultSource));
            RunRecord.writeLines(
                    directory.resolve(RunRecord.SUMMARY_FILE),
                    List.of(new RunRecord.Summary(
                            RunRecord.FORMAT_VERSION,
                            generations,
                            client.getStartTime().toString(),
                            client.getMicros())));
            recorder.auditJobs();
            recorder.tableLoads.forEach(load -> load.auditTables(new Random(settings.seed)));
            if (settings.appendsRows) {
                recorder.auditQueries(appendedQueries.size());
                // An unacknowledged publish may have made one more generation current.
                Collections.copy(queries, appendedPool.createQueries(cycler.getCurrentGeneration() + 1));
                RunRecord.writeLines(directory.resolve(RunRecord.QUERY_FILE), queries);
            }
        }
    }

    private static List<Path> exportVariants(
            String url, Accounts accounts, LoadSettings settings, Generations generations, Path directory)
            throws IOException {
        List<Path> exportDirectories = new ArrayList<>();
        try (ReleaseClient releases = new ReleaseClient(new TapClient(url, accounts.operator()))) {
            for (int variant = 0; variant < Generations.VARIANT_COUNT; variant++) {
                String name = generations.namePrefix() + "_export" + variant;
                Path exportDirectory = directory.toAbsolutePath().resolve("export-" + variant);
                releases.generateRelease(settings.createGenerateRequest(name, variant), _ -> {});
                new ReleaseExporter(releases, name, exportDirectory).exportRelease((_, _) -> {});
                releases.dropRelease(name);
                exportDirectories.add(exportDirectory);
            }
        }
        return exportDirectories;
    }

    private List<Fault> runLoad(FaultSource faultSource) throws Exception {
        List<Consumer<Random>> steps =
                new ArrayList<>(List.of(this::sendLookups, this::cycleReleases, this::rereadResult));
        for (int index = 0; index < settings.scanClientCount; index++) {
            steps.add(this::runScan);
            steps.add(this::runJob);
        }
        tableLoads.forEach(load -> steps.add(load::runStep));
        if (!tableLoads.isEmpty()) {
            steps.add(repeatLoad::runStep);
        }
        List<Future<?>> futures = new ArrayList<>();
        List<Fault> faults;
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            for (Consumer<Random> step : steps) {
                Random random = new Random(settings.seed * 1000 + futures.size());
                futures.add(executor.submit(() -> {
                    while (!stopped) {
                        step.accept(random);
                        Concurrency.sleepFor(Duration.ofMillis(random.nextInt(400)));
                    }
                }));
            }
            try {
                faults = faultSource.injectFaults(client);
            } finally {
                stopped = true;
            }
        }
        for (Future<?> future : futures) {
            future.get();
        }
        return faults;
    }

    private void cycleReleases(Random random) {
        boolean succeeded = cycler.replaceRelease();
        Concurrency.waitUntil(
                () -> stopped,
                succeeded ? Duration.ofSeconds(random.nextInt(settings.releaseSeconds)) : Duration.ofDays(1));
    }

    /** Open loop, with Poisson arrivals and a skewed choice of queries. */
    private void sendLookups(Random random) {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            long nextMicros = client.getMicros();
            while (!stopped) {
                nextMicros += (long) (random.nextExponential() * 1e6 / settings.lookupRate);
                long scheduledMicros = nextMicros;
                Request request = createQuery(
                        lookupIndexes[(int) (Math.pow(random.nextDouble(), 3) * lookupIndexes.length)], random);
                while (client.getMicros() < scheduledMicros) {
                    LockSupport.parkNanos((scheduledMicros - client.getMicros()) * 1000);
                }
                executor.execute(() -> client.sendRequest(request, scheduledMicros));
            }
        }
    }

    /** A tenth of the queries name the current or the previous release. */
    private Request createQuery(int queryIndex, Random random) {
        int generation = random.nextInt(10) == 0 ? cycler.getCurrentGeneration() - random.nextInt(2) : -1;
        return new Request(Request.Operation.QUERY, client.chooseCoordinator(random), queryIndex, generation, "");
    }

    private void runScan(Random random) {
        client.sendRequest(createQuery(scanIndexes[random.nextInt(scanIndexes.length)], random), client.getMicros());
    }

    private void runJob(Random random) {
        int queryIndex = scanIndexes[random.nextInt(scanIndexes.length)];
        Reply reply = sendJobRequest(Request.Operation.SUBMIT, new Job("", queryIndex), random);
        if (reply.hasError()) {
            return;
        }
        Job job = new Job(reply.jobId(), queryIndex);
        jobs.add(job);
        if (random.nextInt(8) == 0) {
            Concurrency.sleepFor(Duration.ofMillis(random.nextInt(600)));
            sendJobRequest(Request.Operation.ABORT, job, random);
        }
        if (waitForCompletion(job, random, () -> stopped)) {
            sendJobRequest(Request.Operation.RESULT, job, random);
            completedJobs.add(job);
        }
    }

    private void rereadResult(Random random) {
        if (!completedJobs.isEmpty()) {
            sendJobRequest(Request.Operation.RESULT, completedJobs.get(random.nextInt(completedJobs.size())), random);
        }
    }

    private boolean waitForCompletion(Job job, Random random, BooleanSupplier cancellation) {
        long deadlineMicros = client.getMicros()
                + JOB_TIMEOUT.multipliedBy(settings.timeoutFactor).toNanos() / 1000;
        while (client.getMicros() < deadlineMicros && !cancellation.getAsBoolean()) {
            Reply reply = sendJobRequest(Request.Operation.STATUS, job, random);
            if (reply.hasFinalPhase() || reply.errorCode().equals(ErrorCode.NOT_FOUND.name())) {
                return reply.phase().equals("COMPLETED");
            }
            Concurrency.sleepFor(Duration.ofMillis(reply.hasError() ? 300 : 0));
        }
        return false;
    }

    private void auditJobs() {
        Random random = new Random(settings.seed);
        try (ExecutorService executor = Executors.newFixedThreadPool(AUDIT_THREAD_COUNT)) {
            for (Job job : jobs) {
                executor.execute(() -> {
                    if (waitForCompletion(job, random, () -> false)) {
                        sendJobRequest(Request.Operation.RESULT, job, random);
                    }
                });
            }
        }
    }

    /** Sends each of the first {@code queryCount} queries, so that even a short run checks them all. */
    private void auditQueries(int queryCount) {
        Random random = new Random(settings.seed);
        for (int queryIndex = 0; queryIndex < queryCount; queryIndex++) {
            client.sendRequest(
                    new Request(Request.Operation.QUERY, client.chooseCoordinator(random), queryIndex, -1, ""),
                    client.getMicros());
        }
    }

    private Reply sendJobRequest(Request.Operation operation, Job job, Random random) {
        return client.sendRequest(
                new Request(operation, client.chooseCoordinator(random), job.queryIndex(), -1, job.id()),
                client.getMicros());
    }
}
