package org.skyshard.testing;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.skyshard.cli.Main;
import org.skyshard.cli.cluster.ClusterLayout;
import org.skyshard.cli.cluster.LocalCluster;
import org.skyshard.cli.cluster.LocalCredentials;
import org.skyshard.cli.cluster.LocalNode;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.metadata.MemberAddress;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.node.Ports;
import org.skyshard.cluster.security.NodeCredentials;

/**
 * A cluster of real processes for tests, on free loopback ports and small enough for two cores. Node IDs are
 * {@code metadata-N}, {@code coordinator-N} and {@code worker-N}, from 0. Closing it, or the end of the JVM, kills them.
 */
public final class ProcessCluster implements AutoCloseable {
    private static final long WORKER_HEAP_BYTES = 512L << 20;
    private static final long COORDINATOR_HEAP_BYTES = 768L << 20;

    /** Netty tracks every buffer of gRPC, and logs one that is collected without having been released. */
    private static final List<String> TEST_JVM_OPTIONS = List.of(
            "-XX:TieredStopAtLevel=1",
            "-Dio.grpc.netty.shaded.io.netty.leakDetection.level=simple",
            "-Dio.grpc.netty.shaded.io.netty.leakDetection.samplingInterval=1");

    /** The exit status and output of a {@code skyshard} command. */
    public record CommandResult(int exitStatus, String output, String errorOutput) {
        /** Returns the standard output, or fails with the error output if the exit status is not 0. */
        public String getSuccessfulOutput() {
            if (exitStatus != 0) {
                throw new IllegalStateException("the command failed with status " + exitStatus + ": " + errorOutput);
            }
            return output;
        }
    }

    private final Path directory;
    private final LocalCluster cluster;
    private final Thread shutdownHook = new Thread(this::killAllNodes);

    /** Starts a cluster with any layout. */
    public ProcessCluster(Path directory, ClusterLayout layout) throws IOException {
        this.directory = directory;
        cluster = new LocalCluster(directory, layout);
        Runtime.getRuntime().addShutdownHook(shutdownHook);
        restartNodes();
    }

    /** Starts a cluster whose JVMs use only the fast-starting compiler; {@code settings} apply to all nodes. */
    public static ProcessCluster startCluster(
            Path directory,
            int metadataCount,
            int coordinatorCount,
            int workerCount,
            Map<String, String> settings,
            String... jvmOptions)
            throws IOException {
        return new ProcessCluster(
                directory,
                new ClusterLayout(
                        ClusterLayout.FORMAT_VERSION,
                        MemberAddress.allocateLocalAddresses(metadataCount),
                        coordinatorCount,
                        workerCount,
                        Ports.findFreeRange(coordinatorCount),
                        2,
                        WORKER_HEAP_BYTES,
                        COORDINATOR_HEAP_BYTES,
                        settings,
                        ImmutableList.<String>builder()
                                .addAll(TEST_JVM_OPTIONS)
                                .add(jvmOptions)
                                .build()));
    }

    /** Runs the {@code skyshard} command in a new process. */
    public static CommandResult runCommand(String... arguments) throws IOException {
        return runCommand(Map.of(), arguments);
    }

    public static CommandResult runCommand(Map<String, String> environment, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-Xmx1g",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
        command.addAll(List.of(arguments));
        return runProcess(command, environment);
    }

    public Path getDirectory() {
        return directory;
    }

    public String getUrl(int coordinatorIndex) {
        return requireNonNull(cluster.getNode("coordinator-" + coordinatorIndex).getUrl());
    }

    public String getMetadataAddresses() {
        return cluster.getLayout().metadataAddresses();
    }

    /** Returns null unless the cluster has accounts. */
    public @Nullable NodeCredentials findNodeCredentials() {
        return LocalCredentials.findCredentials(directory);
    }

    public List<String> listNodeIds(NodeRole role) {
        return cluster.listNodes().stream()
                .filter(node -> node.role() == role)
                .map(LocalNode::getId)
                .toList();
    }

    /** Returns the node, which gives its data directory, log file and process. */
    public LocalNode getNode(String nodeId) {
        return cluster.getNode(nodeId);
    }

    /** Sends SIGKILL and waits for the processes to end. */
    public void killNodes(String... nodeIds) {
        cluster.killNodes(findNodes(nodeIds));
    }

    /** Sends SIGTERM and waits for the processes to end. */
    public void stopNodes(String... nodeIds) {
        cluster.stopNodes(findNodes(nodeIds));
    }

    public void killAllNodes() {
        cluster.killNodes(cluster.listNodes());
    }

    /** Starts one stopped node with some settings replaced; returns when it serves. */
    public void restartNode(String nodeId, Map<String, String> changedSettings) throws IOException {
        restartWithSettings(changedSettings, nodeId);
    }

    /** Stops all workers, and starts them with some settings replaced; returns when they serve. */
    public void restartWorkers(Map<String, String> changedSettings) throws IOException {
        String[] workerIds = listNodeIds(NodeRole.WORKER).toArray(String[]::new);
        stopNodes(workerIds);
        restartWithSettings(changedSettings, workerIds);
    }

    /** Like {@link #restartNodes}, with some settings replaced. */
    public synchronized void restartWithSettings(Map<String, String> changedSettings, String... nodeIds)
            throws IOException {
        ClusterLayout layout = cluster.getLayout();
        Map<String, String> settings = new HashMap<>(layout.settings());
        settings.putAll(changedSettings);
        LocalCluster changed = new LocalCluster(
                directory,
                new ClusterLayout(
                        layout.formatVersion(),
                        layout.metadataAddresses(),
                        layout.coordinatorCount(),
                        layout.workerCount(),
                        layout.httpPort(),
                        layout.workerCores(),
                        layout.workerMemoryBytes(),
                        layout.coordinatorMemoryBytes(),
                        settings,
                        layout.jvmOptions()));
        changed.startNodes(
                nodeIds.length == 0
                        ? changed.listNodes()
                        : Arrays.stream(nodeIds).map(changed::getNode).toList(),
                _ -> {});
    }

    /** Starts the named nodes, or all nodes if none is named, unless they are running; returns when they serve. */
    public synchronized void restartNodes(String... nodeIds) throws IOException {
        cluster.startNodes(nodeIds.length == 0 ? cluster.listNodes() : findNodes(nodeIds), _ -> {});
    }

    /** Like {@link #restartNodes}, but returns at once: a metadata member may wait for another before it serves. */
    public synchronized void launchNodes(String... nodeIds) throws IOException {
        cluster.launchNodes(nodeIds.length == 0 ? cluster.listNodes() : findNodes(nodeIds));
    }

    public void pauseNode(String nodeId) throws IOException {
        sendSignal(nodeId, "STOP");
    }

    public void resumeNode(String nodeId) throws IOException {
        sendSignal(nodeId, "CONT");
    }

    /** Kills a node and deletes its data directory. */
    public void wipeNode(String nodeId) throws IOException {
        killNodes(nodeId);
        LocalFileStore.deleteTree(getNode(nodeId).getDataDirectory());
    }

    /** Fails if a node has logged a leaked network buffer. */
    @Override
    public void close() {
        killAllNodes();
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
        cluster.listNodes().stream()
                .filter(node -> Files.exists(node.getLogFile()))
                .forEach(ProcessCluster::checkLeaks);
    }

    private static void checkLeaks(LocalNode node) {
        try {
            String log = Files.readString(node.getLogFile(), StandardCharsets.ISO_8859_1);
            int index = log.indexOf("LEAK: ");
            if (index >= 0) {
                throw new IllegalStateException(node.getId() + " leaked a network buffer: "
                        + log.substring(index, Math.min(log.length(), index + 4000)));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private List<LocalNode> findNodes(String... nodeIds) {
        return Arrays.stream(nodeIds).map(cluster::getNode).toList();
    }

    private void sendSignal(String nodeId, String signal) throws IOException {
        long pid = getNode(nodeId)
                .findProcess()
                .orElseThrow(() -> new IllegalStateException(nodeId + " is down"))
                .pid();
        var _ = runProcess(List.of("sh", "-c", "kill -" + signal + " " + pid), Map.of())
                .getSuccessfulOutput();
    }

    private static CommandResult runProcess(List<String> command, Map<String, String> environment) throws IOException {
        Path errorFile = Files.createTempFile("skyshard", ".log");
        ProcessBuilder builder = new ProcessBuilder(command).redirectError(errorFile.toFile());
        builder.environment().putAll(environment);
        Process process = builder.start();
        try {
            process.getOutputStream().close();
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            return new CommandResult(process.waitFor(), output, Files.readString(errorFile));
        } catch (InterruptedException interruption) {
            throw Concurrency.restoreInterrupt(interruption);
        } finally {
            process.destroyForcibly();
            Files.delete(errorFile);
        }
    }
}
