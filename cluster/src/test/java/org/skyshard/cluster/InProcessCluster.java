package org.skyshard.cluster;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.MemberAddress;
import org.skyshard.cluster.metadata.MemberConfiguration;
import org.skyshard.cluster.metadata.MetadataMember;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.setting.Settings;

/** One metadata member and any number of node runtimes in the test's JVM, with real sockets and files. */
public final class InProcessCluster implements AutoCloseable {
    private final Path directory;
    private final Settings settings;
    private final String metadataAddresses = MemberAddress.allocateLocalAddresses(1);
    private final Map<String, ClusterRuntime> nodes = new ConcurrentHashMap<>();
    private MetadataMember member;

    public InProcessCluster(Path directory, Map<String, String> settings) throws IOException {
        this.directory = directory;
        this.settings = new Settings(settings);
        startMetadata();
    }

    public void startMetadata() throws IOException {
        member = new MetadataMember(
                MemberConfiguration.createLocal(metadataAddresses, 0, directory.resolve("metadata")));
        await().atMost(Duration.ofSeconds(60)).until(member::isServing);
    }

    public void stopMetadata() {
        member.close();
        member = null;
    }

    public String getMetadataAddresses() {
        return metadataAddresses;
    }

    /** Starts a coordinator or a worker, depending on the prefix of the ID, and waits until all coordinators see it. */
    public ClusterRuntime startNode(String id) {
        return startNode(id, Map.of());
    }

    public ClusterRuntime startNode(String id, Map<String, String> settingOverrides) {
        return startNode(id, id, settingOverrides);
    }

    public ClusterRuntime startNode(String id, String failureDomain, Map<String, String> settingOverrides) {
        Map<String, String> values = new HashMap<>(settings.values());
        values.putAll(settingOverrides);
        NodeRole role = id.startsWith("worker") ? NodeRole.WORKER : NodeRole.COORDINATOR;
        ClusterRuntime node = new ClusterRuntime(new NodeConfiguration(
                id,
                role,
                directory.resolve(id),
                "127.0.0.1",
                "127.0.0.1",
                0,
                0,
                metadataAddresses,
                failureDomain,
                2,
                256L << 20,
                null,
                new Settings(values)));
        node.registerNode();
        nodes.put(id, node);
        awaitMembership(id, Optional.of(node.getLocalNode()));
        return node;
    }

    public void startWorkers(int workerCount) {
        Concurrency.mapInParallel(
                IntStream.range(0, workerCount).boxed().toList(), index -> startNode("worker-" + index));
    }

    public ClusterRuntime getNode(String id) {
        return nodes.get(id);
    }

    public void stopNode(String id) {
        nodes.remove(id).close();
        awaitMembership(id, Optional.empty());
    }

    public void wipeNode(String id) throws IOException {
        stopNode(id);
        LocalFileStore.deleteTree(directory.resolve(id));
    }

    public void corruptFile(String id, String name) throws IOException {
        Path path = getNode(id).getFileStore().resolvePath(name);
        byte[] data = Files.readAllBytes(path);
        data[data.length / 2] ^= 1;
        Files.write(path, data);
    }

    @Override
    public void close() {
        nodes.values().parallelStream().forEach(ClusterRuntime::close);
        if (member != null) {
            member.close();
        }
    }

    private void awaitMembership(String id, Optional<NodeInfo> expected) {
        await().pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(50))
                .atMost(Duration.ofMinutes(2))
                .until(() -> nodes.values().stream()
                        .filter(node -> node.getLocalNode().role() == NodeRole.COORDINATOR)
                        .allMatch(node -> node.getMembership().findNode(id).equals(expected)));
    }
}
