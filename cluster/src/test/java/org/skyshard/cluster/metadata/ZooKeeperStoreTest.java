package org.skyshard.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.ClusterRuntime;
import org.skyshard.cluster.InProcessCluster;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.concurrent.Subscription;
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

    /** Virtual threads share requests, so a conflict or a missing parent of one commit rolls back the others. */
    @Test
    void isolatesConcurrentCommits() {
        MetadataStore store = cluster.startNode("coordinator-0").getMetadataStore();
        IntStream.range(0, 8).forEach(index -> store.commit(new Create("/counters/" + index, DATA)));
        int incrementCount =
                Concurrency.mapInParallel(
                                IntStream.range(0, 40).boxed().toList(), seed -> runRandomCommits(store, seed))
                        .stream()
                        .mapToInt(Integer::intValue)
                        .sum();
        assertThat(IntStream.range(0, 8)
                        .map(index -> store.getValue("/counters/" + index)
                                .orElseThrow()
                                .version())
                        .sum())
                .isPositive()
                .isEqualTo(incrementCount);
    }

    /** Returns the number of successful updates of a counter. */
    private static int runRandomCommits(MetadataStore store, int seed) {
        assertThat(Thread.currentThread().isVirtual()).isTrue();
        Random random = new Random(seed);
        int incrementCount = 0;
        for (int round = 0; round < 10; round++) {
            String path = "/rounds/" + round + "/" + seed;
            byte[] data = {(byte) round, (byte) seed};
            store.commit(new Create(path, data));
            assertThat(store.getValue(path).orElseThrow().data()).isEqualTo(data);
            String counterPath = "/counters/" + random.nextInt(8);
            int version = store.getValue(counterPath).orElseThrow().version();
            try {
                store.commit(new Delete(path, 0), new Update(counterPath, DATA, version));
                assertThat(store.getValue(path)).isEmpty();
                incrementCount++;
            } catch (CommitConflictException conflict) {
                assertThat(conflict.getOperationIndex()).isEqualTo(1);
                assertThat(store.getValue(counterPath).orElseThrow().version()).isGreaterThan(version);
                store.awaitWriteBarrier();
                assertThat(store.getValue(path)).isPresent();
            }
        }
        return incrementCount;
    }

    /** The transaction that ends this session has 3 MB; ZooKeeper reads 2 MB by default. */
    @Test
    void opensStoreAfterSessionWithManyEphemeralEntries() throws IOException {
        MetadataStore store = cluster.startNode("coordinator-0").getMetadataStore();
        for (int index = 0; index < 30; index++) {
            store.createEphemeral("/pins/" + "p".repeat(100_000) + index, DATA);
        }
        cluster.stopNode("coordinator-0");
        cluster.stopMetadata();
        cluster.startMetadata();
        assertThat(cluster.startNode("coordinator-0").getMetadataStore().listChildren("/pins"))
                .isEmpty();
    }

    @Test
    void listsDirectoryOfOverOneMebibyte() {
        MetadataStore store = cluster.startNode("coordinator-0").getMetadataStore();
        for (int index = 0; index < 20; index++) {
            store.commit(new Create("/jobs/" + "j".repeat(100_000) + index, DATA));
        }
        assertThat(store.listChildren("/jobs")).hasSize(20);
    }

    @Test
    void sharesEphemeralChildAndBoundsTheirPaths() {
        MetadataStore store = cluster.startNode("coordinator-0").getMetadataStore();
        List<Subscription> holders = IntStream.range(0, 3)
                .mapToObj(_ -> store.holdEphemeralChild("/pins/a"))
                .toList();
        holders.get(0).close();
        holders.get(0).close();
        holders.get(1).close();
        assertThat(store.listChildren("/pins/a")).hasSize(1);
        holders.get(2).close();
        assertThat(store.listChildren("/pins/a")).isEmpty();

        String prefix = "/pins/" + "p".repeat(SharedEphemerals.MAX_PATH_CHARACTERS / 32);
        List<Subscription> largeHolders = IntStream.range(0, 31)
                .mapToObj(index -> store.holdEphemeralChild(prefix + index))
                .toList();
        assertThatThrownBy(() -> store.holdEphemeralChild(prefix))
                .hasMessageContaining("already pin 31 different results");
        largeHolders.getFirst().close();
        store.holdEphemeralChild(prefix).close();
    }

    @Test
    void restoresHeldChildAfterSessionExpiry() throws IOException {
        MetadataStore store = cluster.startNode("coordinator-0").getMetadataStore();
        store.createEphemeral("/session", DATA);
        Subscription held = store.holdEphemeralChild("/pins/held");
        Subscription released = store.holdEphemeralChild("/pins/released");
        cluster.stopMetadata();
        // This waits for a connection for longer than the session lasts.
        released.close();
        assertThatThrownBy(store::awaitWriteBarrier).hasMessageContaining("no metadata quorum");
        cluster.startMetadata();
        await().atMost(Duration.ofSeconds(30))
                .ignoreExceptions()
                .until(() -> store.getValue("/session").isEmpty());
        await().untilAsserted(() -> assertThat(store.listChildren("/pins/held")).hasSize(1));
        assertThat(store.listChildren("/pins/released")).isEmpty();
        held.close();
        assertThat(store.listChildren("/pins/held")).isEmpty();
    }

    @Test
    void namesRejectionInsteadOfMissingQuorum() {
        MetadataStore store = cluster.startNode("coordinator-0").getMetadataStore();
        store.createEphemeral("/session", DATA);
        assertThatThrownBy(() -> store.createEphemeral("/session/child", DATA))
                .hasMessageContaining("rejected a request")
                .hasMessageContaining("NoChildrenForEphemerals");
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
