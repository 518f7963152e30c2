package org.skyshard.cli.cluster;

import static java.util.Objects.requireNonNullElse;
import static org.skyshard.cli.node.JvmOptions.computeHeapBytes;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.cli.terminal.ByteSizeConverter;
import org.skyshard.cli.terminal.Terminal;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.metadata.MemberAddress;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code skyshard cluster start}. */
@Command(
        name = "start",
        sortOptions = false,
        description = {
            "Start a cluster of local processes, or the nodes of an existing one that are down.",
            "Options are stored, and apply to the nodes that start from then on."
        })
final class StartCommand implements Callable<Integer> {
    private static final Duration WARM_UP_TIMEOUT = Duration.ofSeconds(55);

    @Option(names = "--dir", required = true, paramLabel = "DIRECTORY", description = "The cluster's data and logs.")
    private Path directory = Path.of("");

    @Option(names = "--workers", paramLabel = "N", description = "Default: 3. A larger number adds workers.")
    private @Nullable Integer workerCount;

    @Option(names = "--coordinators", paramLabel = "N", description = "Default: 2.")
    private @Nullable Integer coordinatorCount;

    @Option(names = "--metadata", paramLabel = "N", description = "Metadata members. Default: 3.")
    private @Nullable Integer metadataCount;

    @Option(
            names = "--port",
            paramLabel = "P",
            description = "Coordinator i, from 0, serves HTTP on P + i. Default: 8080.")
    private @Nullable Integer httpPort;

    @Option(names = "--worker-cores", paramLabel = "N", description = "Default: an equal share of the cores.")
    private @Nullable Integer workerCores;

    @Option(
            names = "--worker-memory",
            paramLabel = "SIZE",
            converter = ByteSizeConverter.class,
            description = "The memory of each worker's process, such as 2g. Default: a share of the memory.")
    private @Nullable Long workerMemoryBytes;

    @Option(
            names = "--coordinator-memory",
            paramLabel = "SIZE",
            converter = ByteSizeConverter.class,
            description = "The memory of each coordinator's process. Default: a share of the memory.")
    private @Nullable Long coordinatorMemoryBytes;

    @Option(
            names = "--set",
            paramLabel = "KEY=VALUE",
            description = "A setting for all nodes; repeatable. An empty value restores the default.")
    private Map<String, String> settings = new LinkedHashMap<>();

    @Option(
            names = "--jvm-option",
            paramLabel = "OPTION",
            description = "An option for every node's JVM; repeatable. Replaces the stored ones.")
    private @Nullable List<String> jvmOptions;

    @Option(names = "--node", paramLabel = "ID", description = "Start only this node; repeatable.")
    private List<String> nodeIds = new ArrayList<>();

    @Option(
            names = "--no-wait-for-warm-up",
            description = "After a start of the whole cluster, return once the nodes serve, while they still warm up.")
    private boolean skipsWarmUpWait;

    @Override
    public Integer call() throws IOException {
        LocalCluster cluster = new LocalCluster(directory, createLayout());

        boolean awaitsWarmUp = !skipsWarmUpWait && nodeIds.isEmpty() && cluster.isDown();
        Stopwatch stopwatch = Stopwatch.createStarted();
        cluster.startNodes(ClusterCommand.selectNodes(cluster, nodeIds), Terminal::showProgress);
        BooleanSupplier isWarm = () -> cluster.listNodes().stream().noneMatch(LocalNode::isWarmingUp);
        if (awaitsWarmUp && !isWarm.getAsBoolean()) {
            Terminal.showProgress("the nodes serve, and are warming up");
            var _ = Concurrency.waitUntil(isWarm, WARM_UP_TIMEOUT.minus(stopwatch.elapsed()));
        }
        Terminal.showProgress("");
        ClusterLayout layout = cluster.getLayout();
        System.out.println("Cluster in " + directory + ": metadata members " + layout.countNodes(NodeRole.METADATA)
                + ", coordinators " + layout.coordinatorCount() + ", workers " + layout.workerCount());
        cluster.listNodes().stream()
                .filter(node -> node.role() == NodeRole.COORDINATOR)
                .forEach(node -> System.out.println("  " + node.getId() + "  " + node.getUrl()));
        return 0;
    }

    private ClusterLayout createLayout() throws IOException {
        if (metadataCount != null && (metadataCount < 1 || metadataCount > 9)) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT, "--metadata must be between 1 and 9, but is " + metadataCount);
        }
        Optional<ClusterLayout> stored = ClusterLayout.findLayout(directory);
        stored.ifPresent(this::checkCompatibility);
        int firstHttpPort = requireNonNullElse(httpPort, 8080);
        int httpPortCount = requireNonNullElse(coordinatorCount, 2);
        ClusterLayout base = stored.orElseGet(() -> new ClusterLayout(
                ClusterLayout.FORMAT_VERSION,
                MemberAddress.allocateLocalAddresses(
                        requireNonNullElse(metadataCount, 3),
                        port -> port >= firstHttpPort && port < firstHttpPort + httpPortCount),
                httpPortCount,
                3,
                firstHttpPort,
                0,
                0,
                0,
                Map.of(),
                List.of()));
        Map<String, String> mergedSettings = new HashMap<>(base.settings());
        mergedSettings.putAll(settings);
        mergedSettings.values().removeIf(String::isEmpty);
        Settings.validateValues(mergedSettings);
        // The nodes have another working directory.
        mergedSettings.computeIfPresent(
                "http.configuration",
                (_, file) -> Path.of(file).toAbsolutePath().toString());
        return new ClusterLayout(
                ClusterLayout.FORMAT_VERSION,
                base.metadataAddresses(),
                requireNonNullElse(coordinatorCount, base.coordinatorCount()),
                requireNonNullElse(workerCount, base.workerCount()),
                requireNonNullElse(httpPort, base.httpPort()),
                requireNonNullElse(workerCores, base.workerCores()),
                workerMemoryBytes != null ? computeHeapBytes(workerMemoryBytes) : base.workerMemoryBytes(),
                coordinatorMemoryBytes != null
                        ? computeHeapBytes(coordinatorMemoryBytes)
                        : base.coordinatorMemoryBytes(),
                mergedSettings,
                requireNonNullElse(jvmOptions, base.jvmOptions()));
    }

    private void checkCompatibility(ClusterLayout stored) {
        int storedMetadataCount = stored.countNodes(NodeRole.METADATA);
        if (metadataCount != null && metadataCount != storedMetadataCount) {
            throw new SkyshardException(
                    ErrorCode.CONFLICT,
                    "the cluster in " + directory + " has " + storedMetadataCount
                            + " metadata members, which --metadata cannot change");
        }
        for (LocalNode node : new LocalCluster(directory, stored).listNodes()) {
            Integer nodeCount = node.role() == NodeRole.WORKER
                    ? workerCount
                    : node.role() == NodeRole.COORDINATOR ? coordinatorCount : null;
            boolean removed = nodeCount != null && node.index() >= nodeCount;
            if (removed && node.role() == NodeRole.WORKER && Files.exists(node.getDataDirectory())) {
                throw new SkyshardException(
                        ErrorCode.CONFLICT,
                        "--workers " + workerCount + " would remove " + node.getId() + "; drain it, stop it and delete "
                                + node.getDataDirectory() + " first");
            }
            boolean moved = node.role() == NodeRole.COORDINATOR && httpPort != null && httpPort != stored.httpPort();
            if ((removed || moved) && node.findProcess().isPresent()) {
                throw new SkyshardException(
                        ErrorCode.CONFLICT,
                        node.getId() + " is running; stop it before " + (removed ? "removing it" : "changing --port"));
            }
        }
    }
}
