package org.skyshard.cluster.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.skyshard.cluster.ClusterRuntime;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.metadata.MemberAddress;
import org.skyshard.cluster.metadata.MemberConfiguration;
import org.skyshard.cluster.metadata.MetadataMember;
import org.skyshard.cluster.metadata.ZooKeeperStore;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.proto.CounterServiceGrpc;
import org.skyshard.cluster.proto.EmptyMessage;
import org.skyshard.cluster.rpc.CounterService;
import org.skyshard.cluster.rpc.GrpcChannels;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.cluster.setting.Settings;

@Isolated("ZooKeeper selects its transport by a system property")
class NodeCredentialsTest {
    private static final Duration SESSION_TIMEOUT = Duration.ofSeconds(10);

    @TempDir
    Path directory;

    private NodeConfiguration configureNode(
            String id, NodeRole role, String bindHost, String addresses, Path credentials) {
        return new NodeConfiguration(
                id,
                role,
                directory.resolve(id),
                bindHost,
                "127.0.0.1",
                0,
                0,
                addresses,
                id,
                1,
                1 << 20,
                credentials,
                Settings.EMPTY);
    }

    @Test
    void refusesToListenBeyondLoopbackWithoutCredentials() {
        assertThatThrownBy(() ->
                        new ClusterRuntime(configureNode("worker", NodeRole.WORKER, "0.0.0.0", "127.0.0.1:1", null)))
                .hasMessageContaining("requires --credentials");
        assertThatThrownBy(() -> MemberConfiguration.createLocal("0.0.0.0:20000", 0, directory))
                .hasMessageContaining("requires --credentials");
    }

    @Test
    void trustsBothAuthoritiesDuringRotation() throws IOException {
        NodeCredentials previous = CredentialsGenerator.generateCredentials(directory.resolve("previous"), List.of());
        NodeCredentials next = CredentialsGenerator.generateCredentials(directory.resolve("next"), List.of());
        String authorities = Files.readString(directory.resolve("previous/ca.crt"))
                + Files.readString(directory.resolve("next/ca.crt"));
        Files.writeString(directory.resolve("previous/ca.crt"), authorities);
        Files.writeString(directory.resolve("next/ca.crt"), authorities);
        String addresses = MemberAddress.allocateLocalAddresses(2);
        List<MemberAddress> members = MemberAddress.parseAddresses(addresses);
        try (MetadataMember _ = new MetadataMember(
                        new MemberConfiguration(members, 0, directory.resolve("member-0"), "127.0.0.1", previous));
                MetadataMember member = new MetadataMember(
                        new MemberConfiguration(members, 1, directory.resolve("member-1"), "127.0.0.1", next));
                ZooKeeperStore store = new ZooKeeperStore(addresses, SESSION_TIMEOUT, previous)) {
            await().atMost(Duration.ofMinutes(1)).until(member::isServing);
            await().atMost(Duration.ofMinutes(1)).ignoreExceptions().untilAsserted(store::awaitWriteBarrier);
        }
    }

    @Test
    void acceptsOnlyPeersWithCertificateOfCluster() throws IOException {
        NodeCredentials credentials = CredentialsGenerator.generateCredentials(directory.resolve("own"), List.of());
        NodeCredentials foreign = CredentialsGenerator.generateCredentials(directory.resolve("foreign"), List.of());
        // The foreign client trusts this cluster, so only the server's check of its certificate can reject it.
        Files.copy(
                credentials.directory().resolve("ca.crt"),
                foreign.directory().resolve("ca.crt"),
                StandardCopyOption.REPLACE_EXISTING);
        String addresses = MemberAddress.allocateLocalAddresses(2);
        List<MemberAddress> members = MemberAddress.parseAddresses(addresses);
        try (MetadataMember _ = new MetadataMember(
                        new MemberConfiguration(members, 0, directory.resolve("member-0"), "127.0.0.1", credentials));
                MetadataMember _ = new MetadataMember(
                        new MemberConfiguration(members, 1, directory.resolve("member-1"), "127.0.0.1", credentials));
                ClusterRuntime worker = new ClusterRuntime(
                        configureNode("worker", NodeRole.WORKER, "127.0.0.1", addresses, credentials.directory()));
                ClusterRuntime coordinator = new ClusterRuntime(configureNode(
                        "coordinator", NodeRole.COORDINATOR, "127.0.0.1", addresses, credentials.directory()))) {
            assertThat(CounterService.fetchCounters(coordinator.getChannels(), worker.getLocalNode()))
                    .containsKey("cpu_nanos");
            Concurrency.mapInParallel(Arrays.asList(null, foreign), rejected -> {
                try (GrpcChannels channels = new GrpcChannels(rejected);
                        ZooKeeperStore store = new ZooKeeperStore(addresses, SESSION_TIMEOUT, rejected)) {
                    assertThatThrownBy(() -> CounterServiceGrpc.newBlockingStub(
                                            channels.getChannel(worker.getLocalNode(), PriorityClass.INTERACTIVE))
                                    .getCounters(EmptyMessage.getDefaultInstance()))
                            .hasMessageContaining("UNAVAILABLE");
                    return assertThatThrownBy(() -> store.listChildren("/")).hasMessageContaining("no metadata quorum");
                }
            });
        }
    }
}
