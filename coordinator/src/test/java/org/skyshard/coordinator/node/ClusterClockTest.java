package org.skyshard.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.ClusterRuntime;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.metadata.MemberAddress;
import org.skyshard.cluster.metadata.MemberConfiguration;
import org.skyshard.cluster.metadata.MetadataMember;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.exchange.protocol.LeaseRequest;
import org.skyshard.exchange.protocol.LeaseResponse;
import org.skyshard.exchange.protocol.TaskServiceGrpc;

/** One wrong clock, the coordinator's or a worker's, must neither shorten a new job's lifetime nor expire an old job. */
class ClusterClockTest {
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    private final String metadataAddress = MemberAddress.allocateLocalAddresses(1);
    private final List<ClusterRuntime> nodes = new ArrayList<>();
    private volatile long firstWorkerErrorMillis;

    @TempDir
    Path directory;

    private ClusterRuntime startNode(String id, NodeRole role) {
        ClusterRuntime node = new ClusterRuntime(NodeConfiguration.createLocal(
                id, role, directory.resolve(id), metadataAddress, new Settings(Map.of())));
        nodes.add(node);
        node.getServer().addService(new TaskServiceGrpc.TaskServiceImplBase() {
            @Override
            public void updateLeases(LeaseRequest request, StreamObserver<LeaseResponse> observer) {
                RpcErrors.sendResponse(
                        observer,
                        () -> LeaseResponse.newBuilder()
                                .setEpochMillis(System.currentTimeMillis()
                                        + (id.equals("worker-0") ? firstWorkerErrorMillis : 0))
                                .build());
            }
        });
        node.registerNode();
        await().until(() -> nodes.getFirst().getMembership().findNode(id).isPresent());
        return node;
    }

    private ClusterClock createClock(long errorMillis) {
        return createClock(nodes.getFirst(), errorMillis);
    }

    /** The clock has the failure domain of {@code machine}. */
    private ClusterClock createClock(ClusterRuntime machine, long errorMillis) {
        ClusterRuntime runtime = nodes.getFirst();
        return new ClusterClock(
                machine.getConfiguration(),
                runtime.getMembership(),
                new NodeHealth(
                        runtime.getConfiguration(),
                        runtime.getLocalNode(),
                        runtime.getCounters(),
                        runtime.getMembership(),
                        runtime.getChannels()),
                () -> runtime.getReleaseCatalog().createReplicaPolicy().countMinimumDomains(2),
                () -> System.currentTimeMillis() + errorMillis);
    }

    private static void assertExpiresNothingEarly(ClusterClock clock) {
        long millis = System.currentTimeMillis();
        assertThat(await().ignoreExceptions().pollDelay(Duration.ZERO).until(clock::getLatestMillis, _ -> true))
                .isGreaterThan(millis - DAY_MILLIS);
        assertThat(clock.hasPassed(millis + DAY_MILLIS)).isFalse();
        assertThat(clock.hasPassed(millis - 31 * DAY_MILLIS)).isTrue();
    }

    @Test
    void doesNotConfirmAClockByAWorkerOfItsOwnFailureDomain() throws IOException {
        try (MetadataMember _ = new MetadataMember(
                MemberConfiguration.createLocal(metadataAddress, 0, directory.resolve("metadata")))) {
            try {
                Membership membership =
                        startNode("coordinator", NodeRole.COORDINATOR).getMembership();
                ClusterRuntime machine = startNode("worker-0", NodeRole.WORKER);
                assertExpiresNothingEarly(createClock(machine, 0));

                startNode("worker-1", NodeRole.WORKER);
                nodes.removeLast().close();
                await().until(() -> membership.getWorkers().size() == 1);
                for (long errorMillis : List.of(30 * DAY_MILLIS, -30 * DAY_MILLIS)) {
                    firstWorkerErrorMillis = errorMillis;
                    // A coordinator with another failure domain on the worker's host.
                    assertThatThrownBy(createClock(errorMillis)::getLatestMillis)
                            .hasMessageContaining("confirm this coordinator's clock");
                    ClusterClock clock = createClock(machine, errorMillis);
                    clock.synchronize();
                    assertThat(clock.hasPassed(System.currentTimeMillis() + DAY_MILLIS))
                            .isFalse();
                    assertThatThrownBy(clock::getLatestMillis).hasMessageContaining("confirm this coordinator's clock");
                }
            } finally {
                nodes.forEach(ClusterRuntime::close);
            }
        }
    }

    @Test
    void expiresNothingEarlyWithOneWrongClock() throws IOException {
        try (MetadataMember _ = new MetadataMember(
                MemberConfiguration.createLocal(metadataAddress, 0, directory.resolve("metadata")))) {
            try {
                startNode("coordinator", NodeRole.COORDINATOR);
                assertThatThrownBy(createClock(-30 * DAY_MILLIS)::getLatestMillis)
                        .hasMessageContaining("confirm this coordinator's clock");
                assertThat(createClock(30 * DAY_MILLIS).hasPassed(System.currentTimeMillis()))
                        .isFalse();
                for (int index = 0; index < 3; index++) {
                    startNode("worker-" + index, NodeRole.WORKER);
                    for (long errorMillis : List.of(-30 * DAY_MILLIS, 30 * DAY_MILLIS)) {
                        firstWorkerErrorMillis = 0;
                        assertExpiresNothingEarly(createClock(errorMillis));
                        firstWorkerErrorMillis = errorMillis;
                        assertExpiresNothingEarly(createClock(0));
                    }
                }
            } finally {
                nodes.forEach(ClusterRuntime::close);
            }
        }
    }
}
