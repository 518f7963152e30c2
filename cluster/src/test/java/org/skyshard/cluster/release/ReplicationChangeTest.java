package org.skyshard.cluster.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.ClusterRuntime;
import org.skyshard.cluster.InProcessCluster;
import org.skyshard.cluster.file.FileStore;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.cluster.transfer.FileFetcher;
import org.skyshard.storage.release.ReleaseManifest;

@Tag("process")
class ReplicationChangeTest {
    private static final int UNIT_COUNT = 24;
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @TempDir
    Path directory;

    private InProcessCluster cluster;
    private ReleaseCatalog catalog;
    private CatalogStore store;
    private ReleaseManifest base;

    private void startCluster(int workerCount, int replicationFactor) throws IOException {
        cluster = new InProcessCluster(directory, Map.of("repair.deletion_delay", "0s", "repair.delay", "1h"));
        ClusterRuntime coordinator = cluster.startNode("coordinator-0");
        cluster.startWorkers(workerCount);
        catalog = coordinator.getReleaseCatalog();
        store = new CatalogStore(coordinator.getMetadataStore());
        base = TestReleases.loadRelease(cluster, "v0", UNIT_COUNT, replicationFactor, 10_000);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void keepsVerifiedReplicasAndRefusesToKeepTooFew() throws IOException {
        startCluster(3, 3);
        cluster.stopNode("worker-0");
        cluster.stopNode("worker-1");
        assertThatThrownBy(() -> setReplication("v0", 2))
                .hasMessageContaining(UNIT_COUNT + " of its chunks have verified replicas in fewer than 2");

        cluster.startNode("worker-1");
        setReplication("v0", 2);

        awaitPlacement(base, 2);
        assertThat(getPlacement(base).getWorkerIds()).containsExactly("worker-1", "worker-2");
    }

    /** The kept replicas are damaged without a change of size, and nothing else reads them. */
    @Test
    void deletesAReplicaOnlyAfterTheRemainingOnesAreIntact() throws IOException {
        startCluster(3, 3);
        for (int unit = 0; unit < UNIT_COUNT; unit++) {
            for (String workerId : getPlacement(base).getReplicas(unit).subList(0, 2)) {
                Path file = cluster.getNode(workerId)
                        .getFileStore()
                        .resolvePath(base.getUnitFiles(unit).getFirst().name());
                byte[] data = Files.readAllBytes(file);
                data[0] ^= 1;
                Files.write(file, data);
            }
        }

        setReplication("v0", 2);

        awaitCopyCount(2);
        assertThat(catalog.verifyRelease("v0")).isEmpty();
    }

    @Test
    void raisesAVersionOntoTheWorkersThatHaveItsSharedFiles() throws IOException {
        startCluster(6, 3);
        ReleaseManifest derived = deriveVersion();
        setReplication("v0", 2);
        awaitPlacement(base, 2);

        setReplication("v0", 3);

        awaitPlacement(base, 3);
        awaitCopyCount(3);
        IntStream.range(0, UNIT_COUNT)
                .forEach(unit -> assertThat(getPlacement(base).getReplicas(unit))
                        .hasSameElementsAs(getPlacement(derived).getReplicas(unit)));
    }

    @Test
    void deletesNoSharedFileWhileAnotherVersionIsUnreadable() throws IOException {
        startCluster(3, 3);
        ReleaseManifest derived = deriveVersion();
        String workerId = getPlacement(base).getReplicas(1).getLast();
        FileReferenceMessage placement =
                store.readLatestCatalog().getByName("v1").getPlacement();
        cluster.stopNode(workerId);
        setReplication("v0", 2);
        var _ = store.updateRelease(
                derived.getHash(),
                release -> release.toBuilder()
                        .setPlacement(placement.toBuilder().setName(placement.getName() + "_absent"))
                        .build());
        FileStore files = cluster.startNode(workerId).getFileStore();

        // The successive deletions in other lineages show that the deleter has made its passes.
        for (int pass = 0; pass < 3; pass++) {
            ReleaseManifest other = TestReleases.loadRelease(cluster, "other" + pass, UNIT_COUNT, 3, 10);
            setReplication(other.getName(), 2);
            await().atMost(TIMEOUT).until(() -> other.streamFiles().anyMatch(file -> !files.containsFile(file.name())));
        }

        assertThat(derived.streamFiles()).allMatch(file -> files.containsFile(file.name()));
    }

    @Test
    void keepsTheReadersThatWereSetWhileAMoveWasPlanned() throws IOException {
        startCluster(2, 2);
        ClusterRuntime node = cluster.getNode("coordinator-0");
        LocalFileStore files = (LocalFileStore) node.getFileStore();
        CatalogFiles catalogFiles = new CatalogFiles(new ReleaseServices(
                node.getLocalNode(),
                node.getConfiguration().settings(),
                node.getCounters(),
                node.getMetadataStore(),
                node.getMembership(),
                node.getChannels(),
                files,
                node.getRemoteFiles(),
                new FileFetcher(files, node.getRemoteFiles()),
                node.getReplicatedFiles()));
        CatalogSnapshot snapshot = store.readLatestCatalog();
        ReleaseGroup group = new ReleaseGroup(snapshot, snapshot.listCompleteReleases(), catalogFiles);
        catalog.setReaders("v0", List.of("collaboration"));

        var _ = group.publishMoves(snapshot, group.getUnits().getMoves(), catalogFiles, store);

        ReleaseRecord release = store.readLatestCatalog().getByName("v0");
        assertThat(release.getPlacement()).isNotEqualTo(snapshot.getByName("v0").getPlacement());
        assertThat(release.getReadersList()).containsExactly("collaboration");
    }

    @Test
    void refusesToStageAnAppendWhoseBaseWasLoweredDuringItsLoad() throws IOException {
        startCluster(3, 3);
        Placement placement = getPlacement(base);
        ReleaseManifest derived = TestReleases.writeAppendedRelease(cluster, "v1", base, placement);
        setReplication("v0", 2);

        assertThatThrownBy(() -> catalog.stageRelease(derived, placement, catalog::getPlacementWorkers))
                .hasMessageContaining("the replication factor of release v0 has changed");
    }

    private void setReplication(String name, int replicationFactor) {
        catalog.setReplication(name, replicationFactor, _ -> {});
    }

    private ReleaseManifest deriveVersion() {
        ReleaseManifest derived = TestReleases.writeDerivedRelease(cluster, "v1", base, getPlacement(base), _ -> false);
        catalog.stageRelease(derived, getPlacement(base), catalog::getPlacementWorkers);
        return derived;
    }

    private Placement getPlacement(ReleaseManifest manifest) {
        try (PinnedRelease pin = catalog.pinReleaseByHash(manifest.getHash())) {
            return pin.getPlacement();
        }
    }

    private void awaitPlacement(ReleaseManifest manifest, int replicaCount) {
        await().atMost(TIMEOUT).until(() -> getPlacement(manifest).getReplicaCount() == replicaCount);
    }

    private void awaitCopyCount(int copyCount) {
        await().atMost(TIMEOUT)
                .until(() -> IntStream.range(0, UNIT_COUNT)
                        .allMatch(unit -> catalog.getPlacementWorkers().stream()
                                        .filter(worker -> cluster.getNode(worker.id())
                                                .getFileStore()
                                                .containsFile(base.getUnitFiles(unit)
                                                        .getFirst()
                                                        .name()))
                                        .count()
                                == copyCount));
    }
}
