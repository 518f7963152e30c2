package org.skyshard.cluster.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.ClusterAdministration;
import org.skyshard.cluster.ClusterRuntime;
import org.skyshard.cluster.InProcessCluster;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.release.CatalogStore;
import org.skyshard.cluster.rpc.CounterService;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.io.IoClass;

class ReplicatedFilesTest {
    private final byte[] data = new byte[20_000_001];
    private InProcessCluster cluster;
    private ClusterRuntime coordinator;
    private ReplicatedFiles files;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        new Random(1).nextBytes(data);
        cluster = new InProcessCluster(directory, Map.of());
        coordinator = cluster.startNode("coordinator-0");
        cluster.startWorkers(4);
        files = coordinator.getReplicatedFiles();
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void readsAndRepairsWithOneIntactReplica() throws IOException {
        FileReference reference = files.writeFile("results/a/part", data, 3);
        assertThat(reference.holderIds()).hasSize(3);
        assertThat(files.repairFile(reference, 3)).isEqualTo(reference);
        cluster.stopNode(reference.holderIds().get(0));
        cluster.corruptFile(reference.holderIds().get(1), "results/a/part");
        assertThat(Arrays.mismatch(files.readFile(reference), data)).isEqualTo(-1);

        FileReference repaired = files.repairFile(reference, 3);
        assertThat(repaired.holderIds())
                .hasSize(3)
                .allSatisfy(id -> assertThat(cluster.getNode(id).getFileStore().computeFileInfo("results/a/part"))
                        .isEqualTo(reference.file()));
        for (String id : repaired.holderIds()) {
            cluster.corruptFile(id, "results/a/part");
        }
        assertThatThrownBy(() -> files.readFile(repaired)).hasMessageContainingAll("results/a/part", "damaged");
        assertThat(files.deleteByPrefix("results/a")).isTrue();
        assertThat(cluster.getNode(repaired.holderIds().getFirst())
                        .getFileStore()
                        .listDirectory("results"))
                .isEmpty();
    }

    @Test
    void replacesTheIncompleteReplicaOfAnUnreferencedFile() {
        String name = "results/a/part";
        byte[] expected = Arrays.copyOf(data, 1000);
        cluster.getNode("worker-0").getFileStore().writeFile(name, Arrays.copyOf(data, 10));

        FileReference reference = files.writeUnreferencedFile(name, expected, 4);
        assertThat(reference.holderIds())
                .hasSize(4)
                .allSatisfy(id -> assertThat(cluster.getNode(id).getFileStore().resolvePath(name))
                        .hasBinaryContent(expected));
    }

    @Test
    void resumesStreamOnAnotherHolder() throws IOException {
        FileReference reference = files.writeFile("part", data, 4);
        try (InputStream input = files.openFile(reference)) {
            ByteArrayOutputStream received = new ByteArrayOutputStream();
            received.write(input.readNBytes(1000));
            // Only the stream in progress has the file open, so every holder is truncated to break it.
            for (String id : reference.holderIds()) {
                FileStore store = cluster.getNode(id).getFileStore();
                try (FileChannel previous = FileChannel.open(store.resolvePath("part"), StandardOpenOption.WRITE)) {
                    store.writeFile("part", data);
                    previous.truncate(0);
                }
            }
            input.transferTo(received);
            assertThat(Arrays.mismatch(received.toByteArray(), data)).isEqualTo(-1);
        }
    }

    @Test
    void choosesNoHolderThatIsUnreachable() {
        ClusterRuntime coordinator = cluster.getNode("coordinator-0");
        coordinator.getRemoteFiles().setReachabilityFilter(node -> !node.id().equals("worker-0"));
        for (int index = 0; index < 8; index++) {
            assertThat(coordinator
                            .getReplicatedFiles()
                            .writeFile("jobs/" + index, new byte[1], 3)
                            .holderIds())
                    .hasSizeGreaterThan(1)
                    .doesNotContain("worker-0");
        }
    }

    @Test
    void refusesSingleReplicaInMultiWorkerCluster() {
        cluster.stopNode("worker-0");
        cluster.stopNode("worker-1");
        assertThat(files.readFile(files.writeFile("empty", new byte[0], 3))).isEmpty();
        cluster.stopNode("worker-2");
        assertThatThrownBy(() -> files.writeFile("part", new byte[1], 3))
                .hasMessageContaining("only 1 of 3 failure domains");
    }

    @Test
    void writesSingleReplicaOnceOtherFailureDomainsAreRenamedOrDrained() {
        IntStream.range(0, 4).forEach(index -> cluster.stopNode("worker-" + index));
        cluster.startNode("worker-0", "host", Map.of());
        cluster.startNode("worker-1", "host", Map.of());
        drainWorkers("worker-2", "worker-3");
        assertThat(files.writeFile("part", new byte[1], 3).holderIds()).hasSize(1);
    }

    @Test
    void neverWritesOnlyToDrainingWorkers() {
        drainWorkers("worker-1", "worker-2", "worker-3");
        for (int index = 0; index < 20; index++) {
            assertThat(files.writeFile("part-" + index, new byte[1], 2).holderIds())
                    .hasSize(2)
                    .contains("worker-0");
        }
    }

    @Test
    void reportsRepairThatRestoresNothing() throws IOException {
        FileReference reference = files.writeFile("part", new byte[1], 4);
        cluster.getNode("worker-0").getFileStore().deleteByPrefix("part");
        // The directory makes every new replica on this worker fail.
        cluster.getNode("worker-0").getFileStore().writeFile("part/obstacle", new byte[1]);
        RepairOutcome outcome = files.maintainFile(reference, 4, false);
        assertThat(outcome.state()).isEqualTo(ReplicaState.DEGRADED);
        assertThat(outcome.reference().holderIds()).containsExactlyInAnyOrder("worker-1", "worker-2", "worker-3");
    }

    @Test
    void findsFileThatHasMovedSinceItsReferenceWasSaved() {
        FileReference reference = files.writeFile("part", new byte[1], 2);
        List<String> otherIds = IntStream.range(0, 4)
                .mapToObj(index -> "worker-" + index)
                .filter(id -> !reference.holderIds().contains(id))
                .toList();
        RepairOutcome outcome = files.maintainFile(new FileReference(reference.file(), otherIds), 2, false);
        assertThat(outcome.state()).isEqualTo(ReplicaState.SAFE);
        assertThat(outcome.reference().holderIds()).containsExactlyInAnyOrderElementsOf(reference.holderIds());
    }

    @Test
    void findsDamageOfAnEarlierReadByCheckingSizes() throws IOException {
        FileReference reference = files.writeFile("jobs/a/result-1/part", new byte[10], 2);
        String damagedId = reference.holderIds().getFirst();
        cluster.corruptFile(damagedId, reference.file().name());
        assertThatThrownBy(() -> files.readFile(new FileReference(reference.file(), List.of(damagedId))))
                .hasMessageContaining("damaged");
        cluster.stopNode(damagedId);
        cluster.startNode(damagedId);

        RepairOutcome outcome =
                cluster.startNode("coordinator-1").getReplicatedFiles().maintainFile(reference, 2, false);
        assertThat(outcome.damagedHolderIds()).containsExactly(damagedId);
        assertThat(files.maintainFile(outcome.reference(), 2, false))
                .isEqualTo(new RepairOutcome(outcome.reference(), ReplicaState.SAFE, Set.of()));
    }

    @Test
    void continuesStreamOnHolderThatHasRestartedSinceItWasOpened() throws IOException {
        FileReference reference = files.writeFile("part", new byte[] {7}, 2);
        try (InputStream input = files.openFile(reference)) {
            reference.holderIds().forEach(cluster::stopNode);
            cluster.startNode(reference.holderIds().getFirst());
            assertThat(input.readAllBytes()).containsExactly(7);
        }
    }

    @Test
    void forgetsDeadHolderOnceItsFailureDomainHasAnotherReplica() {
        IntStream.range(1, 4).forEach(index -> cluster.stopNode("worker-" + index));
        cluster.startNode("worker-1", "rack", Map.of());
        FileReference reference = files.writeFile("part", new byte[1], 3);
        cluster.stopNode("worker-1");
        cluster.startNode("worker-2", "rack", Map.of());
        RepairOutcome outcome = files.maintainFile(reference, 3, false);
        assertThat(outcome.state()).isEqualTo(ReplicaState.SAFE);
        assertThat(outcome.reference().holderIds()).containsExactlyInAnyOrder("worker-0", "worker-2");
    }

    @Test
    void forgetsDeadHolderOfThreeOnceItsFailureDomainHasAnotherReplica() {
        cluster.stopNode("worker-3");
        FileReference reference = files.writeFile("part", new byte[1], 3);
        cluster.stopNode("worker-2");
        cluster.startNode("worker-2", "worker-1", Map.of());
        cluster.stopNode("worker-2");

        RepairOutcome outcome = files.maintainFile(reference, 3, false);

        assertThat(outcome.state()).isEqualTo(ReplicaState.SAFE);
        assertThat(outcome.reference().holderIds()).containsExactlyInAnyOrder("worker-0", "worker-1");
    }

    @Test
    void keepsDeadHolderWhoseFailureDomainHasNoOtherReplica() {
        cluster.stopNode("worker-3");
        FileReference reference = files.writeFile("part", new byte[1], 3);
        cluster.stopNode("worker-2");

        assertThat(files.maintainFile(reference, 3, false))
                .isEqualTo(new RepairOutcome(reference, ReplicaState.DEGRADED, Set.of()));
    }

    @Test
    void leavesReservedBytesToOtherFilesThanRequests() {
        IntStream.range(0, 4).forEach(index -> cluster.stopNode("worker-" + index));
        drainWorkers("worker-1", "worker-2", "worker-3");
        cluster.startNode("worker-0", Map.of("disk.repair_reserve_percent", "100"));
        assertThat(files.writeFile("upload-1", List.of(new byte[1]), 1).holderIds())
                .hasSize(1);
        cluster.stopNode("worker-0");
        cluster.startNode("worker-0", Map.of("disk.reserved_bytes", Long.toString(1L << 60)));

        assertThatThrownBy(() -> files.writeFile("upload-2", List.of(new byte[1]), 1))
                .hasMessageContaining("the disk is full");
        assertThat(files.writeFile("checkpoint", new byte[1], 1).holderIds()).hasSize(1);
    }

    @Test
    void inspectionAcceptsSurplusHolderInSameFailureDomain() {
        FileReference reference = files.writeFile("part", new byte[1], 3);
        List<String> holderIds = reference.holderIds();
        cluster.stopNode(holderIds.get(1));
        cluster.startNode(holderIds.get(1), holderIds.get(0), Map.of());

        try (ClusterAdministration administration = new ClusterAdministration(cluster.getMetadataAddresses(), null)) {
            assertThat(administration.createReplicatedFiles().inspectFile(reference, false))
                    .isEqualTo(ReplicaState.SAFE);
            cluster.stopNode(holderIds.get(2));
            cluster.startNode(holderIds.get(2), holderIds.get(0), Map.of());
            assertThat(administration.createReplicatedFiles().inspectFile(reference, false))
                    .isEqualTo(ReplicaState.UNSAFE);
        }
    }

    private void drainWorkers(String... workerIds) {
        Arrays.stream(workerIds).forEach(id -> new CatalogStore(coordinator.getMetadataStore()).setDraining(id, true));
        await().until(() ->
                coordinator.getReleaseCatalog().getDrainingWorkerIds().size() == workerIds.length);
    }

    @Test
    void transfersRangesAndErrorCodes() throws IOException {
        NodeInfo worker = cluster.getNode("worker-0").getLocalNode();
        RemoteFiles remoteFiles = coordinator.getRemoteFiles();
        remoteFiles.putFile(worker, "part", data);
        try (InputStream range = remoteFiles.openRange(worker, "part", 5, 300_000, IoClass.RESULT);
                InputStream missing = remoteFiles.openRange(worker, "absent", 0, -1, IoClass.RESULT)) {
            assertThat(range.readAllBytes()).isEqualTo(Arrays.copyOfRange(data, 5, 300_005));
            assertThatThrownBy(missing::read)
                    .isInstanceOfSatisfying(
                            SkyshardException.class,
                            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.CORRUPT_DATA));
        }
        assertThatThrownBy(() -> remoteFiles.putFile(worker, "../outside", data))
                .hasMessageContaining("outside the file store");
        NodeInfo formerOwnerOfAddress = NodeInfo.fromMessage(
                worker.toMessage().toBuilder().setId("worker-9").build());
        assertThatThrownBy(() -> CounterService.fetchCounters(coordinator.getChannels(), formerOwnerOfAddress))
                .hasMessageContaining("expected node worker-9");
        assertThat(CounterService.fetchCounters(coordinator.getChannels(), worker)
                        .get("cpu_nanos"))
                .isPositive();
    }
}
