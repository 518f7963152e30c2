package org.skyshard.testing.scale;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Ascii;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.skyshard.cli.cluster.ClusterLayout;
import org.skyshard.cli.cluster.LocalCluster;
import org.skyshard.cli.cluster.LocalNode;
import org.skyshard.cluster.ClusterRuntime;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.MemberAddress;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.node.Ports;
import org.skyshard.cluster.release.PinnedRelease;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.common.sky.Healpix;
import org.skyshard.storage.release.ReleaseManifest;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Runs real coordinators and metadata members as processes against simulated workers in this JVM, and prints their
 * resource use. The phases are lookups alone, the dispatch of single scans, a pass of all scans, and a pass during which
 * every worker restarts. The exit status is 1 if a scan fails or any answer is wrong. See docs/metadata-scale.md.
 */
@Command(name = "MetadataLoad", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class MetadataLoad implements Callable<Integer> {
    /** One scan in this many returns rows, of which most stay on the workers until the end. The others aggregate. */
    private static final int SCANS_PER_EXTRACTION = 4;

    @Option(names = "--dir", required = true, description = "A new directory for the nodes' data and logs.")
    private Path directory = Path.of("");

    @Option(names = "--port", description = "The first coordinator's HTTP port; 0 selects a free one.")
    private int httpPort;

    @Option(names = "--metadata-members")
    private int memberCount = 1;

    @Option(names = "--coordinators")
    private int coordinatorCount = 3;

    @Option(names = "--workers")
    private int workerCount = 1000;

    @Option(names = "--chunks", description = "Rounded up to a multiple of 3.")
    private int chunkCount = 200_000;

    @Option(names = "--retained-jobs")
    private int retainedJobCount = 1_000_000;

    @Option(names = "--scans")
    private int scanCount = 80;

    @Option(names = "--lookups-per-second")
    private int lookupsPerSecond = 500;

    @Option(names = "--dispatches", description = "The number of single scans whose dispatch is timed.")
    private int dispatchCount = 30;

    @Option(names = "--idle-seconds", description = "The duration of the phase with lookups alone.")
    private int idleSeconds = 30;

    @Option(names = "--pass-seconds", description = "The time in which an average worker scans its chunks.")
    private int passSeconds = 120;

    @Option(
            names = "--loop-scans",
            description = "Scans of a further phase, in which each that ends is replaced. Use it with a short pass.")
    private int loopScanCount;

    @Option(
            names = "--downtime-seconds",
            description = "The time between the last stop and the first restart of a worker.")
    private int downtimeSeconds = 20;

    @Option(names = "--jvm-option", description = "An option for the JVM of each node.")
    private List<String> jvmOptions = new ArrayList<>();

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new MetadataLoad()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        chunkCount = 3 * Math.ceilDiv(Math.max(chunkCount, Healpix.BASE_CELL_COUNT), 3);
        ClusterLayout layout = new ClusterLayout(
                ClusterLayout.FORMAT_VERSION,
                MemberAddress.allocateLocalAddresses(memberCount),
                coordinatorCount,
                workerCount,
                httpPort == 0 ? Ports.findFreeRange(coordinatorCount) : httpPort,
                0,
                0,
                4L << 30,
                // All scans have one user, who would otherwise get only three quarters of the slots.
                Map.of("admission.scan_slots", Integer.toString(2 * Math.max(scanCount, dispatchCount))),
                jvmOptions);
        LocalCluster cluster = new LocalCluster(directory, layout);
        List<LocalNode> nodes = cluster.listNodes().stream()
                .filter(node -> node.role() != NodeRole.WORKER)
                .toList();
        Thread shutdownHook = new Thread(() -> cluster.killNodes(nodes));
        Runtime.getRuntime().addShutdownHook(shutdownHook);
        try {
            cluster.startNodes(nodes.subList(0, memberCount), _ -> {});
            return runPhases(cluster, nodes) ? 0 : 1;
        } finally {
            cluster.killNodes(nodes);
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        }
    }

    private boolean runPhases(LocalCluster cluster, List<LocalNode> nodes) throws IOException {
        ClusterLayout layout = cluster.getLayout();
        List<TapClient> clients = nodes.stream()
                .map(LocalNode::getUrl)
                .filter(Objects::nonNull)
                .map(TapClient::new)
                .toList();
        // The observer has a coordinator's view of the cluster, but never registers.
        try (WorkerFleet fleet = new WorkerFleet(
                        layout.metadataAddresses(), workerCount, chunkCount, Duration.ofSeconds(passSeconds));
                ClusterRuntime observer = new ClusterRuntime(NodeConfiguration.createLocal(
                        "observer",
                        NodeRole.COORDINATOR,
                        directory.resolve("observer"),
                        layout.metadataAddresses(),
                        Settings.EMPTY))) {
            prepareCluster(observer, fleet);
            // The coordinators find the jobs as they would after a restart.
            cluster.startNodes(nodes, _ -> {});
            LookupLoad lookups = new LookupLoad(clients, fleet, lookupsPerSecond);
            long failedScanCount;
            try (lookups;
                    ResourceMonitor _ = new ResourceMonitor(observer, nodes, fleet, lookups)) {
                measurePhase("lookups alone", nodes, () -> Concurrency.sleepFor(Duration.ofSeconds(idleSeconds)));
                measurePhase("job lists", nodes, () -> measureJobLists(clients.getFirst()));
                measurePhase("single scans", nodes, () -> measureDispatches(clients, fleet));
                LongAdder failedScans = new LongAdder();
                measurePhase("pass", nodes, () -> failedScans.add(runPass(clients, () -> {})));
                if (loopScanCount > 0) {
                    measurePhase("warm-up loop", nodes, () -> failedScans.add(runLoop(clients)));
                    measurePhase("loop", nodes, () -> failedScans.add(runLoop(clients)));
                }
                measurePhase(
                        "pass with restart",
                        nodes,
                        () -> failedScans.add(runPass(clients, () -> restartWorkers(fleet))));
                failedScanCount = failedScans.sum();
            }
            System.out.printf(
                    "failed or wrong scans: %d; wrong lookups: %d%n", failedScanCount, lookups.getWrongAnswerCount());
            return failedScanCount == 0 && lookups.getWrongAnswerCount() == 0;
        } finally {
            clients.forEach(TapClient::close);
        }
    }

    private void prepareCluster(ClusterRuntime observer, WorkerFleet fleet) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        fleet.startWorkers();
        checkState(
                Concurrency.waitUntil(
                        () -> observer.getMembership().getWorkers().size() == workerCount, Duration.ofMinutes(1)),
                "fewer than %s workers are registered",
                workerCount);
        System.out.println("registered " + workerCount + " workers in " + stopwatch);
        stopwatch.reset().start();
        ReleaseManifest manifest = SyntheticRelease.publishRelease(observer.getReleaseCatalog(), chunkCount);
        System.out.println("published " + manifest.getChunkCount() + " chunks with a manifest of "
                + manifest.toBytes().length + " bytes in " + stopwatch);
        try (PinnedRelease release = observer.getReleaseCatalog().pinReleaseByHash(manifest.getHash())) {
            fleet.storeRelease(release);
        }
        stopwatch.reset().start();
        long byteCount = new RetainedJobs(
                        observer.getMetadataStore(),
                        Lists.transform(observer.getMembership().getWorkers(), NodeInfo::id))
                .writeJobs(retainedJobCount);
        System.out.println("wrote " + retainedJobCount + " jobs of " + byteCount + " bytes in " + stopwatch);
    }

    private static void measurePhase(String name, List<LocalNode> nodes, Runnable phase) {
        System.out.println(name + ":");
        long startNanos = System.nanoTime();
        long[] startCpuNanos =
                nodes.stream().mapToLong(ResourceMonitor::getCpuNanos).toArray();
        phase.run();
        double elapsedNanos = (double) (System.nanoTime() - startNanos);
        System.out.printf(Locale.ROOT, "%s took %.1f s; mean cores", name, elapsedNanos / 1e9);
        for (int index = 0; index < nodes.size(); index++) {
            System.out.printf(
                    Locale.ROOT,
                    " %.2f",
                    (ResourceMonitor.getCpuNanos(nodes.get(index)) - startCpuNanos[index]) / elapsedNanos);
        }
        System.out.println();
    }

    private static void measureJobLists(TapClient client) {
        for (String filter : List.of("LAST=100", "PHASE=EXECUTING")) {
            Stopwatch stopwatch = Stopwatch.createStarted();
            var _ = client.getText("/tap/async?" + filter);
            System.out.println("  the list with " + filter + " took " + stopwatch);
        }
    }

    /** Times each scan from the start of its HTTP request until workers have received all its chunks, and aborts it. */
    private void measureDispatches(List<TapClient> clients, WorkerFleet fleet) {
        List<Long> millis = new ArrayList<>();
        for (int index = 0; index < dispatchCount; index++) {
            TapClient client = clients.get(index % clients.size());
            long startNanos = System.nanoTime();
            String jobId = client.submitJob(createScan(index));
            checkState(
                    Concurrency.waitUntil(
                            () -> fleet.getDispatch(jobId).chunkCount() >= chunkCount, Duration.ofMinutes(1)),
                    "job %s was not dispatched",
                    jobId);
            millis.add(TimeUnit.NANOSECONDS.toMillis(fleet.getDispatch(jobId).lastNanos() - startNanos));
            client.deleteJob(jobId);
            Concurrency.sleepFor(Duration.ofMillis(300));
        }
        System.out.println("  milliseconds from submission to the last task: " + millis);
    }

    private static boolean isExtraction(int scanIndex) {
        return scanIndex % SCANS_PER_EXTRACTION == 1;
    }

    private static TapQuery createScan(int index) {
        String columns = isExtraction(index)
                ? "object_id, ra, dec, ra + dec, ra - dec, ra * ra, dec * dec"
                : "COUNT(*), AVG(ra)";
        return new TapQuery(
                "SELECT " + columns + " FROM object WHERE ra * dec > "
                        + ThreadLocalRandom.current().nextInt(30_000),
                "csv");
    }

    /** Starts all scans at once, and returns the number that failed or gave a wrong answer. */
    private long runPass(List<TapClient> clients, Runnable fault) {
        List<Integer> indexes = IntStream.range(0, scanCount).boxed().toList();
        List<String> jobIds = Concurrency.mapInParallel(
                indexes, index -> clients.get(index % clients.size()).submitJob(createScan(index)));
        String activeJobs = clients.getFirst().getText("/tap/async?PHASE=QUEUED&PHASE=EXECUTING");
        jobIds.forEach(id -> checkState(
                activeJobs.contains(id) || clients.getFirst().getJob(id).isFinal(),
                "the list of active jobs omits %s",
                id));
        fault.run();
        return Concurrency.mapInParallel(
                        indexes, index -> verifyScan(clients.get(index % clients.size()), jobIds.get(index), index))
                .stream()
                .filter(correct -> !correct)
                .count();
    }

    /** Keeps {@code scanCount} scans in flight, and returns the number that failed or gave a wrong answer. */
    private long runLoop(List<TapClient> clients) {
        AtomicInteger nextIndex = new AtomicInteger();
        return Concurrency.mapInParallel(IntStream.range(0, scanCount).boxed().toList(), slot -> {
                    Concurrency.sleepFor(
                            Duration.ofSeconds(passSeconds).multipliedBy(slot).dividedBy(scanCount));
                    long failedCount = 0;
                    for (int index; (index = nextIndex.getAndIncrement()) < loopScanCount; ) {
                        TapClient client = clients.get(index % clients.size());
                        String jobId = client.submitJob(createScan(index));
                        failedCount += verifyScan(client, jobId, index) ? 0 : 1;
                        client.deleteJob(jobId);
                    }
                    return failedCount;
                })
                .stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    private boolean verifyScan(TapClient client, String jobId, int index) {
        var _ = client.waitForJob(jobId);
        try {
            long[] values = client.openResult(jobId).readCsvRows().stream()
                    .mapToLong(row -> Long.parseLong(String.valueOf(row.getFirst())))
                    .sorted()
                    .toArray();
            boolean correct = Arrays.equals(
                    values,
                    isExtraction(index) ? LongStream.range(0, chunkCount).toArray() : new long[] {chunkCount});
            if (!correct) {
                System.out.println("  job " + jobId + " has a wrong result of " + values.length + " rows");
            }
            return correct;
        } catch (SkyshardException e) {
            System.out.println("  " + Ascii.truncate(e.getMessage(), 200, "..."));
            return false;
        }
    }

    private void restartWorkers(WorkerFleet fleet) {
        Concurrency.sleepFor(Duration.ofSeconds(passSeconds).dividedBy(3));
        Stopwatch stopwatch = Stopwatch.createStarted();
        fleet.stopWorkers();
        System.out.println("  all workers were down after " + stopwatch);
        Concurrency.sleepFor(Duration.ofSeconds(downtimeSeconds));
        fleet.startWorkers();
        System.out.println("  all workers were registered again after " + stopwatch);
    }
}
