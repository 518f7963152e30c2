package org.skyshard.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.membership.FormatLevel;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.ZooKeeperStore;
import org.skyshard.cluster.registry.ClusterVersion;
import org.skyshard.cluster.registry.PlannedShutdowns;

/** A plain ZooKeeper client stands for a node of version 0.5.0 or earlier, which has no identity for a format level. */
class ClusterVersionTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final String OUTDATED_PATH = "/nodes/outdated";

    private InProcessCluster cluster;
    private ClusterRuntime worker;
    private ZooKeeperStore store;
    private ZooKeeper outdatedClient;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, Map.of("metadata.session_timeout", "3s"));
        worker = cluster.startNode("worker-0");
        store = (ZooKeeperStore) worker.getMetadataStore();
        outdatedClient = new ZooKeeper(cluster.getMetadataAddresses(), (int) TIMEOUT.toMillis(), _ -> {});
    }

    @AfterEach
    void stopCluster() throws InterruptedException {
        outdatedClient.close();
        cluster.close();
    }

    /** FAIL39: the coordinator has never seen the node. */
    @Test
    void refusesAnOutdatedNodeThatWasPausedBeforeTheCoordinatorStarted() throws Exception {
        var _ = registerOutdatedNode(FormatLevel.PREVIOUS);
        outdatedClient.delete(OUTDATED_PATH, -1);

        var _ = cluster.startNode("coordinator-0");

        await().atMost(TIMEOUT).until(() -> ClusterVersion.readLevel(store) == FormatLevel.CURRENT);
        assertThatThrownBy(() -> registerOutdatedNode(FormatLevel.PREVIOUS))
                .isInstanceOf(KeeperException.NoAuthException.class);
        var _ = cluster.startNode("worker-1");
    }

    @Test
    void admitsAnOutdatedNodeUntilItsPlannedShutdown() throws Exception {
        NodeInfo outdated = registerOutdatedNode(FormatLevel.PREVIOUS);
        ClusterRuntime coordinator = cluster.startNode("coordinator-0");
        outdatedClient.delete(OUTDATED_PATH, -1);
        await().atMost(TIMEOUT)
                .until(() -> coordinator.getMembership().listOutdatedNodes().isEmpty());
        await().atMost(TIMEOUT).during(Duration.ofSeconds(1)).until(() -> ClusterVersion.readLevel(store) == 0);
        var _ = registerOutdatedNode(FormatLevel.PREVIOUS);

        new PlannedShutdowns(store).recordShutdown(outdated);
        outdatedClient.delete(OUTDATED_PATH, -1);

        await().atMost(TIMEOUT).until(() -> ClusterVersion.readLevel(store) == FormatLevel.CURRENT);
    }

    @Test
    void refusesToStartInAClusterOfALaterVersion() {
        assertThat(store.raiseCreationLevel("/nodes", FormatLevel.CURRENT + 1)).isTrue();
        assertThat(store.raiseCreationLevel("/nodes", FormatLevel.CURRENT)).isFalse();

        assertThatThrownBy(() -> cluster.startNode("worker-1"))
                .hasMessageContainingAll("format level " + (FormatLevel.CURRENT + 1), "upgrade this node");
    }

    @Test
    void refusesToStartBesideANodeFromBeforeThePreviousRelease() throws Exception {
        var _ = registerOutdatedNode(FormatLevel.PREVIOUS - 1);

        assertThatThrownBy(() -> cluster.startNode("worker-1"))
                .hasMessageContainingAll("starts from version 0.5.0", "[outdated]");

        outdatedClient.delete(OUTDATED_PATH, -1);
        var _ = cluster.startNode("worker-1");
    }

    private NodeInfo registerOutdatedNode(int level) throws KeeperException, InterruptedException {
        NodeInfo node = NodeInfo.fromMessage(worker.getLocalNode().toMessage().toBuilder()
                .setId("outdated")
                .setFormatLevel(level)
                .build());
        outdatedClient.create(
                OUTDATED_PATH, node.toMessage().toByteArray(), ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.EPHEMERAL);
        return node;
    }
}
