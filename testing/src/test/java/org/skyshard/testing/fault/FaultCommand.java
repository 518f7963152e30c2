package org.skyshard.testing.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.testing.ProcessCluster;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The fault test as a program; docs/fault-testing.md shows its use. The exit status is 1 after a violation. */
@Command(
        name = "faults",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        scope = CommandLine.ScopeType.INHERIT)
public final class FaultCommand {
    /** Forces exchanges between workers on small data, and makes background repair quick. Timeouts keep their defaults. */
    static final Map<String, String> CLUSTER_SETTINGS = Map.of(
            "download.port",
            "0",
            "planner.exchange_bytes",
            "64k",
            "scrub.interval",
            "5s",
            "job.verification_interval",
            "20s",
            "job.sweep_interval",
            "3s",
            "repair.deletion_delay",
            "10s");

    private static final int METADATA_COUNT = 3;
    private static final int COORDINATOR_COUNT = 2;
    private static final int WORKER_COUNT = 4;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new FaultCommand()).execute(arguments));
    }

    /** Runs the load and the planned faults on a new local cluster. */
    static RunRecord recordLocalRun(
            Path directory,
            Map<String, String> clusterSettings,
            LoadSettings settings,
            Sandbox sandbox,
            Function<FaultInjector, List<FaultInjector.Step>> planner,
            Duration timeLimit)
            throws Exception {
        try (ProcessCluster cluster = ProcessCluster.startCluster(
                directory.resolve("cluster"),
                METADATA_COUNT,
                COORDINATOR_COUNT,
                WORKER_COUNT,
                Accounts.configureLocalAccounts(directory, clusterSettings))) {
            FaultInjector injector = new FaultInjector(cluster, sandbox, settings.seed, settings.gapSeconds);
            List<String> urls = IntStream.range(0, COORDINATOR_COUNT)
                    .mapToObj(cluster::getUrl)
                    .toList();
            Recorder.recordRun(urls, Accounts.LOCAL, settings, directory, clock -> {
                injector.saveDisks();
                return injector.injectFaults(planner.apply(injector), timeLimit, clock);
            });
        }
        return RunRecord.readRecord(directory);
    }

    @Command(name = "run", description = "Start a local cluster, inject faults under load, and check the record.")
    int runFaults(
            @Option(names = "--dir", required = true) Path directory,
            @Option(names = "--faults", defaultValue = "100") int faultCount,
            @Option(names = "--seconds", defaultValue = "86400", description = "Start no fault after this time.")
                    int seconds,
            @Option(
                            names = "--kinds",
                            split = ",",
                            defaultValue =
                                    "KILL,KILL,KILL,PAUSE,PAUSE,PAUSE,EMPTY_DISK,EMPTY_DISK,OLD_DISK,OLD_DISK,FLIPPED_BYTES,FLIPPED_BYTES,FULL_DISK,FULL_DISK,PARTITION,PARTITION,WORKER_PARTITION,CLOCK_JUMP,DRAIN,QUORUM_LOSS,CLUSTER_RESTART")
                    List<Fault.Kind> kinds,
            @Option(names = "--roles", split = ",", defaultValue = "WORKER,WORKER,COORDINATOR,METADATA")
                    List<NodeRole> roles,
            @Option(names = "--duration-factor", defaultValue = "1", description = "Multiplies each fault's duration.")
                    int durationFactor,
            @Option(names = "--set", description = "A setting for all nodes.") Map<String, String> extraSettings,
            @Mixin LoadSettings settings)
            throws Exception {
        Sandbox sandbox = Sandbox.openSandbox();
        for (Map.Entry<String, Integer> role : Map.of(
                        "metadata", METADATA_COUNT, "coordinator", COORDINATOR_COUNT, "worker", WORKER_COUNT)
                .entrySet()) {
            for (int index = 0; index < role.getValue(); index++) {
                Path dataDirectory = directory.resolve("cluster/data/" + role.getKey() + "-" + index);
                if (role.getKey().equals("worker")
                        && (kinds.contains(Fault.Kind.READ_ONLY_DISK) || kinds.contains(Fault.Kind.FAILED_DISK))) {
                    Ext4Disks.createDisk(sandbox, dataDirectory);
                } else {
                    sandbox.mountSmallDisk(dataDirectory);
                }
            }
        }
        Map<String, String> clusterSettings = new HashMap<>(CLUSTER_SETTINGS);
        clusterSettings.putAll(Objects.requireNonNullElse(extraSettings, Map.of()));
        recordLocalRun(
                directory.toAbsolutePath(),
                clusterSettings,
                settings,
                sandbox,
                injector -> injector.planSteps(faultCount, kinds, roles, durationFactor),
                Duration.ofSeconds(seconds));
        return checkRecord(directory, false);
    }

    @Command(
            name = "record",
            description = "Run the load on a cluster whose faults come from outside. It publishes releases of its own.")
    int recordLoad(
            @Option(names = "--dir", required = true) Path directory,
            @Option(names = "--url", required = true, split = ",") List<String> urls,
            @Option(
                            names = "--seconds",
                            required = true,
                            description =
                                    "The load ends after this time, or once DIR/stop exists. All faults must be over by then.")
                    int seconds,
            @Mixin LoadSettings settings)
            throws Exception {
        Recorder.recordRun(urls, Accounts.readEnvironment(), settings, directory, clock -> {
            long startMicros = clock.getMicros();
            Concurrency.waitUntil(() -> Files.exists(directory.resolve("stop")), Duration.ofSeconds(seconds));
            return List.of(new Fault(
                    Fault.Kind.EXTERNAL, List.of(), startMicros, clock.getMicros() - ErrorChecker.RECOVERY_MICROS, ""));
        });
        return checkRecord(directory, false);
    }

    @Command(name = "repeated-work", description = "Measure the work that each kind of fault repeats late in six jobs.")
    int measureRepeatedWork(
            @Option(names = "--dir", required = true) Path directory,
            @Option(names = "--objects", defaultValue = "100000") long objectCount,
            @Option(names = "--chunk-size", defaultValue = "600000") long chunkBytes,
            @Option(names = "--outage-seconds", defaultValue = "600") int outageSeconds,
            @Option(
                            names = "--scenarios",
                            split = ",",
                            description = "Any of ${COMPLETION-CANDIDATES}; all by default.")
                    List<RepeatedWorkRun.Scenario> scenarios,
            @Option(
                            names = "--set",
                            defaultValue = "scan.bytes_per_second=400k",
                            description = "A setting for all nodes.")
                    Map<String, String> settings)
            throws IOException {
        int violationCount = 0;
        try (RepeatedWorkRun run = new RepeatedWorkRun(
                directory.toAbsolutePath(), objectCount, chunkBytes, Duration.ofSeconds(outageSeconds), settings)) {
            RepeatedWorkRun.Measurement baseline = run.measureScenario(RepeatedWorkRun.Scenario.NONE);
            System.out.println(baseline);
            for (RepeatedWorkRun.Scenario scenario :
                    scenarios != null ? scenarios : EnumSet.complementOf(EnumSet.of(RepeatedWorkRun.Scenario.NONE))) {
                RepeatedWorkRun.Measurement measurement = run.measureScenario(scenario);
                String violation = !measurement.answers().equals(baseline.answers())
                        ? "WRONG_ANSWER "
                        : measurement.exceedsLimit() ? "REPEATED_WORK " : "";
                violationCount += violation.isEmpty() ? 0 : 1;
                System.out.println(violation + measurement);
            }
        }
        return violationCount == 0 ? 0 : 1;
    }

    @Command(name = "check", description = "Check a record.")
    int checkRecord(
            @Option(names = "--dir", required = true) Path directory,
            @Option(names = "--latency", description = "Also fail on slow lookups.") boolean checksLatency)
            throws IOException {
        RunRecord record = DeclaredFaults.applyDeclarations(RunRecord.readRecord(directory), directory);
        List<Violation> violations = Checker.findViolations(record, checksLatency);
        RunRecord.writeLines(directory.resolve("violations.jsonl"), violations);
        System.out.println(Checker.formatReport(record, violations));
        return violations.isEmpty() ? 0 : 1;
    }
}
