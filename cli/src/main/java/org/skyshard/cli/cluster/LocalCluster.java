package org.skyshard.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.skyshard.cli.node.AccountCheck;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.node.DirectoryLock;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.node.Ports;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** A cluster whose nodes are processes on this machine, with all state in one directory. */
public final class LocalCluster {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

    private final Path directory;
    private final ClusterLayout layout;

    public LocalCluster(Path directory, ClusterLayout layout) {
        this.directory = directory.toAbsolutePath().normalize();
        this.layout = layout;
    }

    public static LocalCluster openCluster(Path directory) throws IOException {
        return new LocalCluster(directory, ClusterLayout.readLayout(directory));
    }

    public ClusterLayout getLayout() {
        return layout;
    }

    /** Returns the metadata members, the coordinators and the workers, in that order. */
    public List<LocalNode> listNodes() {
        return Arrays.stream(NodeRole.values())
                .flatMap(role -> IntStream.range(0, layout.countNodes(role))
                        .mapToObj(index -> new LocalNode(directory, layout, role, index)))
                .toList();
    }

    boolean isDown() {
        return listNodes().stream().allMatch(node -> node.findProcess().isEmpty());
    }

    public LocalNode getNode(String nodeId) {
        return listNodes().stream()
                .filter(node -> node.getId().equals(nodeId))
                .findFirst()
                .orElseThrow(() -> new SkyshardException(
                        ErrorCode.NOT_FOUND, "the cluster in " + directory + " has no node " + nodeId));
    }

    /**
     * Stores the layout, starts those of {@code nodes} that are down, and waits until they serve. If that fails and
     * the whole cluster was down, they are stopped again, unless a metadata member waits for an operator's command.
     *
     * @param progress receives a description of each change
     */
    public void startNodes(List<LocalNode> nodes, Consumer<String> progress) throws IOException {
        try (Subscription _ = DirectoryLock.lockDirectory(directory)) {
            boolean wasDown = isDown();
            List<LocalNode> downNodes =
                    nodes.stream().filter(node -> node.findProcess().isEmpty()).toList();
            downNodes.forEach(LocalCluster::checkHttpPort);
            layout.writeLayout(directory);
            if (wasDown) {
                ClassPathSnapshot.deleteSnapshots(directory.resolve("lib"));
                if (AccountCheck.hasAccounts(new Settings(layout.settings()))) {
                    LocalCredentials.createCredentials(directory);
                }
            }
            Optional<String> blockedReason;
            try {
                startProcesses(downNodes);
                blockedReason = awaitReadiness(nodes, progress);
            } catch (IOException | RuntimeException failure) {
                if (wasDown) {
                    downNodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
                }
                throw failure;
            }
            if (blockedReason.isPresent()) {
                throw new SkyshardException(
                        ErrorCode.UNAVAILABLE, blockedReason.get() + " (the nodes are left running)");
            }
        }
    }

    /** Starts those of {@code nodes} that are down, without waiting until they serve. */
    public void launchNodes(List<LocalNode> nodes) throws IOException {
        try (Subscription _ = DirectoryLock.lockDirectory(directory)) {
            startProcesses(nodes);
        }
    }

    private void startProcesses(List<LocalNode> nodes) throws IOException {
        String classPath = ClassPathSnapshot.createSnapshot(directory.resolve("lib"));
        try (ProcessSession session = new ProcessSession(directory)) {
            for (LocalNode node : nodes) {
                if (node.findProcess().isEmpty()) {
                    node.startProcess(session, classPath);
                }
            }
        }
    }

    /** Terminates the nodes, metadata members last, and kills those that do not exit in time. */
    public void stopNodes(List<LocalNode> nodes) {
        for (boolean metadata : new boolean[] {false, true}) {
            List<LocalNode> group = nodes.stream()
                    .filter(node -> (node.role() == NodeRole.METADATA) == metadata)
                    .toList();
            group.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroy));
            if (!awaitExit(group)) {
                killNodes(group);
            }
        }
    }

    /** Sends SIGKILL and waits until the processes have ended. */
    public void killNodes(List<LocalNode> nodes) {
        nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
        if (!awaitExit(nodes)) {
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE,
                    "cannot kill "
                            + nodes.stream()
                                    .filter(node -> node.findProcess().isPresent())
                                    .map(LocalNode::getId)
                                    .toList());
        }
    }

    private static boolean awaitExit(List<LocalNode> nodes) {
        return Concurrency.waitUntil(
                () -> nodes.stream().allMatch(node -> node.findProcess().isEmpty()), STOP_TIMEOUT);
    }

    private static void checkHttpPort(LocalNode node) {
        // A process that was just killed keeps its sockets for a moment.
        if (node.role() == NodeRole.COORDINATOR
                && !Concurrency.waitUntil(() -> Ports.isFree(node.getHttpPort()), Duration.ofSeconds(2))) {
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE, "port " + node.getHttpPort() + " is in use; choose another with --port");
        }
    }

    /** Also waits for nodes that an earlier, interrupted command started. Returns early with the reason of a blocked member. */
    private Optional<String> awaitReadiness(List<LocalNode> nodes, Consumer<String> progress) throws IOException {
        Duration timeout = Duration.ofSeconds(
                120 + 10L * nodes.size() / Runtime.getRuntime().availableProcessors());
        long startNanos = System.nanoTime();
        int lastPendingCount = -1;
        BlockedMemberDetector detector = new BlockedMemberDetector(
                layout.metadataAddresses(), LocalCredentials.findCredentials(directory), listNodes());
        while (true) {
            List<LocalNode> pending =
                    nodes.stream().filter(node -> !node.isReady()).toList();
            for (LocalNode node : pending) {
                if (node.findProcess().isEmpty()) {
                    throw new SkyshardException(
                            ErrorCode.UNAVAILABLE,
                            node.getId() + " failed to start: " + node.readFailure() + " (log: " + node.getLogFile()
                                    + ")");
                }
            }

            if (pending.size() != lastPendingCount) {
                lastPendingCount = pending.size();
                progress.accept((nodes.size() - pending.size()) + " of " + nodes.size() + " nodes are ready");
            }
            Optional<String> blockedReason = detector.findBlockedMember(pending);
            if (pending.isEmpty() || blockedReason.isPresent()) {
                return blockedReason;
            }
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                LocalNode first = pending.getFirst();
                throw new SkyshardException(
                        ErrorCode.UNAVAILABLE,
                        first.getId() + " is not ready after " + timeout.toSeconds() + " s: " + first.readFailure()
                                + " (log: " + first.getLogFile() + ")");
            }
            Concurrency.sleepFor(Duration.ofMillis(50));
        }
    }
}
