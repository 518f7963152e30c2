package org.skyshard.cli.node;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.ClusterRuntime;
import org.skyshard.cluster.MemberDiskMonitor;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.metadata.MemberAddress;
import org.skyshard.cluster.metadata.MemberConfiguration;
import org.skyshard.cluster.metadata.MetadataMember;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.release.ReleaseStatus;
import org.skyshard.cluster.security.NodeCredentials;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.coordinator.CoordinatorNode;
import org.skyshard.tap.DownloadServer;
import org.skyshard.tap.TapServer;
import org.skyshard.worker.WorkerNode;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code skyshard node}. */
@Command(name = "node", description = "Run one node in the foreground.")
public final class NodeCommand {
    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec specification;

    @Command(
            name = "metadata",
            description = "Run a metadata member. It uses its port in --metadata and the next three.")
    void runMetadata(
            @Mixin NodeOptions options,
            @Option(
                            names = "--index",
                            required = true,
                            paramLabel = "N",
                            description = "This member's position in --metadata, from 0.")
                    int index)
            throws IOException {
        NodeProcess.runNode(
                NodeRole.METADATA, options, specification.commandLine().getOut(), components -> {
                    MemberConfiguration configuration = new MemberConfiguration(
                            MemberAddress.parseAddresses(options.metadataAddresses),
                            index,
                            options.directory,
                            options.bindHost,
                            NodeCredentials.loadCredentials(options.credentialsDirectory));
                    MetadataMember member = new MetadataMember(configuration);
                    components.accept(member);
                    components.accept(new MemberDiskMonitor(
                            member, configuration, new Settings(options.settings).getValue(NodeSettings.DISK_TIMEOUT)));
                    while (!member.isServing()) {
                        Concurrency.sleepFor(Duration.ofMillis(50));
                    }
                });
    }

    @Command(name = "coordinator", description = "Run a coordinator, which serves TAP.")
    void runCoordinator(
            @Mixin NodeOptions options,
            @Mixin ServingNodeOptions servingOptions,
            @Option(
                            names = "--port",
                            defaultValue = "8080",
                            paramLabel = "PORT",
                            description = "The HTTP port (default: ${DEFAULT-VALUE}).")
                    int httpPort)
            throws IOException {
        NodeProcess.runNode(
                NodeRole.COORDINATOR, options, specification.commandLine().getOut(), components -> {
                    ClusterRuntime runtime = new ClusterRuntime(
                            servingOptions.createConfiguration(NodeRole.COORDINATOR, options, httpPort));
                    components.accept(runtime);
                    CoordinatorNode coordinator = new CoordinatorNode(runtime);
                    components.accept(coordinator);
                    coordinator.start();
                    components.accept(TapServer.start(runtime, coordinator));
                    components.accept(new IdleHeapReleaser(runtime.getConfiguration()));
                    runtime.registerNode();
                    components.accept(runtime::deregisterNode);
                    components.accept(coordinator::beginShutdown);
                    components.accept(new NodeWarmUp(
                                    runtime.getConfiguration(),
                                    runtime.getCounters(),
                                    () -> coordinator
                                            .getQueryService()
                                            .getNodeCounters()
                                            .values(),
                                    () -> runtime.getReleaseCatalog().listReleases().stream()
                                            .anyMatch(ReleaseStatus::current),
                                    servingOptions.warmUpFile)
                            .start());
                });
    }

    @Command(name = "worker", description = "Run a worker, which stores and scans chunks.")
    void runWorker(
            @Mixin NodeOptions options,
            @Mixin ServingNodeOptions servingOptions,
            @Option(
                            names = "--weight",
                            paramLabel = "W",
                            description =
                                    "Its share of the replicas: a number, where 1 equals disks of 1 TiB, or a size (default: its disks' capacity).")
                    @Nullable
                    String weight)
            throws IOException {
        if (weight != null) {
            options.settings.put(NodeSettings.PLACEMENT_WEIGHT.name(), weight);
        }
        NodeProcess.runNode(
                NodeRole.WORKER, options, specification.commandLine().getOut(), components -> {
                    ClusterRuntime runtime =
                            new ClusterRuntime(servingOptions.createConfiguration(NodeRole.WORKER, options, 0));
                    components.accept(runtime);
                    WorkerNode worker = new WorkerNode(runtime);
                    components.accept(worker);
                    worker.start();
                    IdleHeapReleaser.releaseHeap();
                    components.accept(new HeapPreToucher());
                    components.accept(new IdleHeapReleaser(runtime.getConfiguration()));
                    runtime.registerNode(startDownloadServer(runtime, components));
                    components.accept(runtime::deregisterNode);
                    components.accept(worker::beginShutdown);
                    components.accept(new NodeWarmUp(
                                    runtime.getConfiguration(),
                                    runtime.getCounters(),
                                    List::of,
                                    () -> !runtime.getFileStore()
                                            .listDirectory("releases")
                                            .isEmpty(),
                                    servingOptions.warmUpFile)
                            .start());
                });
    }

    /** Returns the server's base URL, or an empty string without the setting {@code download.port}. */
    private static String startDownloadServer(ClusterRuntime runtime, Consumer<AutoCloseable> components) {
        Optional<Integer> port = runtime.getConfiguration().settings().findValue(NodeSettings.DOWNLOAD_PORT);
        if (port.isEmpty()) {
            return "";
        }
        DownloadServer server = new DownloadServer(
                runtime.getConfiguration(),
                port.get(),
                runtime.getMetadataStore(),
                runtime.getFileStore(),
                runtime.getReplicatedFiles(),
                runtime.getCounters());
        components.accept(server);
        return server.getUrl();
    }
}
