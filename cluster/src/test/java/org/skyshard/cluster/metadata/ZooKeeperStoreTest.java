package org.skyshard.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.ClusterRuntime;
import org.skyshard.cluster.InProcessCluster;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.MetadataOperation.Check;
import org.skyshard.cluster.metadata.MetadataOperation.Create;
import org.skyshard.cluster.metadata.MetadataOperation.Delete;
import org.skyshard.cluster.metadata.MetadataOperation.Update;
import org.skyshard.cluster.registry.NodeRegistration;
import org.skyshard.common.SkyshardException;

class ZooKeeperStoreTest {
    private static final byte[] DATA = {1};

    private InProcessCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, Map.of("metadata.session_timeout", "3s"));
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void commitsAtomically() {
        MetadataStore store = cluster.startNode("coordinator-0").getMetadataStore();
        store.commit(new Create("/a/b/c", DATA), new Create("/a/b/c/d", DATA), new Create("/e/f", DATA));
        assertThatThrownBy(() -> store.commit(new Update("/e/f", new byte[] {2}, 0), new Check("/a/b/c", 1)))
                .isInstanceOfSatisfying(
                        CommitConflictException.class,
                        conflict -> assertThat(conflict.getOperationIndex()).isEqualTo(1));
        assertThat(store.getValue("/e/f").orElseThrow().data()).isEqualTo(DATA);
        assertThatThrownBy(() -> store.commit(new Delete("/a/b/c", 0))).isInstanceOf(CommitConflictException.class);
        assertThatThrownBy(() -> store.commit(new Check("/absent", -1), new Create("/absent/child", DATA)))
                .isInstanceOf(CommitConflictException.class);
        assertThat(store.getValue("/absent")).isEmpty();
        assertThatThrownBy(() -> store.commit(new Create("/large", new byte[1 << 20])))
                .hasMessageContaining("exceeds the limit");
    }

    @Test
    void keepsMembershipWithoutQuorumAndRecoversAfterSessionExpiry() throws IOException {
        ClusterRuntime coordinator = cluster.startNode("coordinator-0");
        NodeInfo worker = cluster.startNode("worker-0").getLocalNode();
        Membership workerView = cluster.getNode("worker-0").getMembership();
        assertThat(workerView.getCoordinators()).containsExactly(coordinator.getLocalNode());
        assertThat(cluster.startNode("worker-1").getLocalNode())
                .isEqualTo(workerView.findNode("worker-1").orElseThrow());
        await().until(() -> workerView.getWorkers().size() == 2);
        cluster.stopNode("worker-1");
        await().until(() -> workerView.findNode("worker-1").isEmpty());
        Set<String> changedPaths = ConcurrentHashMap.newKeySet();
        MetadataStore store = coordinator.getMetadataStore();
        store.watchSubtree("/watched", changedPaths::add);
        store.createEphemeral("/session", DATA);

        cluster.stopMetadata();
        await().until(() -> !coordinator.getMembership().isConnected());
        assertThatThrownBy(() -> store.commit(new Create("/unsent", DATA)))
                .isExactlyInstanceOf(SkyshardException.class)
                .hasMessageContaining("no metadata quorum");
        assertThat(coordinator.getMembership().getWorkers()).containsExactly(worker);

        cluster.startMetadata();
        await().atMost(Duration.ofSeconds(30))
                .ignoreExceptions()
                .until(() -> store.getValue("/session").isEmpty());
        await().untilAsserted(() ->
                assertThat(NodeRegistration.listNodeIds(store)).containsExactly("coordinator-0", "worker-0"));
        store.commit(new Create("/watched/child", DATA));
        await().untilAsserted(() -> assertThat(changedPaths).contains("/watched", "/watched/child"));
        assertThat(coordinator.getMembership().getWorkers()).containsExactly(worker);
    }
}
