package org.skyshard.cluster.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.ClusterAdministration;
import org.skyshard.cluster.InProcessCluster;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.file.FileStore;
import org.skyshard.cluster.metadata.CommitConflictException;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.metadata.ZooKeeperStore;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.proto.LeaseRecord;
import org.skyshard.cluster.proto.PendingSwitch;
import org.skyshard.cluster.proto.QuorumFlag;
import org.skyshard.common.SkyshardException;
import org.skyshard.storage.release.ReleaseManifest;

class ReleaseCatalogTest {
    private static final int UNIT_COUNT = 24;
    private static final int FILE_BYTES = 2500;
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private InProcessCluster cluster;
    private ReleaseCatalog catalog;
    private ReleaseCatalog otherCatalog;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(
                directory,
                Map.of(
                        "repair.delay",
                        "3s",
                        "repair.stall_timeout",
                        "1s",
                        "repair.deletion_delay",
                        "0s",
                        "release.lease",
                        "2s",
                        "scrub.interval",
                        "500ms"));
        catalog = cluster.startNode("coordinator-0").getReleaseCatalog();
        otherCatalog = cluster.startNode("coordinator-1").getReleaseCatalog();
        cluster.startWorkers(4);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    private void writeFile(String workerId, String directory, String name) {
        TestReleases.writeFile(cluster.getNode(workerId).getFileStore(), directory, name, FILE_BYTES);
    }

    private ReleaseManifest loadRelease(String name) {
        return TestReleases.loadRelease(cluster, name, UNIT_COUNT, 3, FILE_BYTES);
    }

    private Placement getPlacement(ReleaseManifest manifest) {
        try (PinnedRelease pin = otherCatalog.pinReleaseByHash(manifest.getHash())) {
            return pin.getPlacement();
        }
    }

    /** Asserts that exactly these workers are in the placement, and that each stores exactly its intact files. */
    private void assertReplicas(ReleaseManifest manifest, String... workerIds) {
        Placement placement = getPlacement(manifest);
        assertThat(placement.getWorkerIds()).containsExactly(workerIds);
        for (String workerId : workerIds) {
            FileStore store = cluster.getNode(workerId).getFileStore();
            List<FileInfo> expected = Stream.concat(
                            manifest.getReplicatedFiles().stream(),
                            Arrays.stream(placement.findUnits(workerId))
                                    .boxed()
                                    .flatMap(unit -> manifest.getUnitFiles(unit).stream()))
                    .map(CatalogFiles::describeFile)
                    .toList();
            assertThat(store.listDirectory(manifest.getDirectory()).stream()
                            .map(name -> manifest.getDirectory() + "/" + name)
                            .filter(store::containsFile)
                            .map(store::computeFileInfo))
                    .containsExactlyInAnyOrderElementsOf(expected);
        }
    }

    private void awaitReplicas(ReleaseManifest manifest, String... workerIds) {
        await().atMost(TIMEOUT)
                .ignoreException(SkyshardException.class)
                .untilAsserted(() -> assertReplicas(manifest, workerIds));
    }

    private static String getCurrentName(ReleaseCatalog catalog) {
        try (PinnedRelease pin = catalog.pinRelease(null)) {
            return pin.getManifest().getName();
        }
    }

    @Test
    void neverDefaultsToOldReleaseOnceNewOneWasSeen() throws Exception {
        loadRelease("r0");
        assertThatThrownBy(() -> otherCatalog.pinRelease("r0")).hasMessageContaining("no published release");
        catalog.publishRelease("r0");
        AtomicInteger newestSeen = new AtomicInteger();
        AtomicBoolean finished = new AtomicBoolean();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            List<Future<?>> readers = Stream.of(catalog, otherCatalog)
                    .<Future<?>>map(reader -> executor.submit(() -> {
                        while (!finished.get()) {
                            int seenBefore = newestSeen.get();
                            int current =
                                    Integer.parseInt(getCurrentName(reader).substring(1));
                            assertThat(current).isGreaterThanOrEqualTo(seenBefore);
                            newestSeen.accumulateAndGet(current, Math::max);
                            LockSupport.parkNanos(20_000);
                        }
                    }))
                    .toList();
            try {
                for (int number = 1; number <= 5; number++) {
                    loadRelease("r" + number);
                    // A concurrent drop's mark must not stand in for the publish's.
                    String droppedName = "r" + (number - 2);
                    Future<?> drop = executor.submit(
                            () -> droppedName.equals("r-1") || otherCatalog.dropRelease(droppedName, TIMEOUT));
                    catalog.publishRelease("r" + number);
                    drop.get();
                    assertThat(getCurrentName(otherCatalog)).isEqualTo("r" + number);
                }
            } finally {
                finished.set(true);
            }
            for (Future<?> reader : readers) {
                reader.get();
            }
        }
    }

    @Test
    void publishTakesEffectOnlyAfterTheExpiryOfASilentLease() {
        loadRelease("dr0");
        catalog.publishRelease("dr0");
        loadRelease("dr1");
        MetadataStore metadata = cluster.getNode("coordinator-0").getMetadataStore();
        String leasePath = LeaseTable.LEASES_PATH + "/paused";
        metadata.commit(new MetadataOperation.Create(
                leasePath,
                LeaseRecord.newBuilder().setDurationMillis(1500).build().toByteArray()));
        CompletableFuture<Void> publication = CompletableFuture.runAsync(() -> catalog.publishRelease("dr1"));
        while (!publication.isDone()) {
            boolean visible = getCurrentName(otherCatalog).equals("dr1");
            assertThat(visible && metadata.getValue(leasePath).isPresent())
                    .as("visible while the silent lease is valid")
                    .isFalse();
        }
        publication.join();
        assertThat(metadata.getValue(leasePath)).isEmpty();
    }

    @Test
    void publishWaitsForACoordinatorThatIsLoadingTheManifest() {
        loadRelease("dr0");
        catalog.publishRelease("dr0");
        loadRelease("dr1");
        MetadataStore metadata = cluster.getNode("coordinator-0").getMetadataStore();
        String leasePath = LeaseTable.LEASES_PATH + "/loading";
        LeaseRecord.Builder lease = LeaseRecord.newBuilder()
                .setCatalogVersion(Integer.MAX_VALUE)
                .setDurationMillis(60_000)
                .addUnloadedNames("dr1");
        metadata.commit(new MetadataOperation.Create(leasePath, lease.build().toByteArray()));
        CompletableFuture<Void> publication = CompletableFuture.runAsync(() -> catalog.publishRelease("dr1"));
        await().during(Duration.ofSeconds(1))
                .until(() -> getCurrentName(otherCatalog).equals("dr0"));

        metadata.commit(new MetadataOperation.Update(
                leasePath, lease.clearUnloadedNames().build().toByteArray(), MetadataOperation.ANY_VERSION));
        publication.join();
        assertThat(getCurrentName(otherCatalog)).isEqualTo("dr1");
        assertThat(new LeaseTable(metadata).listValidLeases()).allMatch(found -> found.getUnloadedNamesCount() == 0);
    }

    @Test
    void publishWaitsForCoordinatorThatHasNotSeenTheStaging() {
        loadRelease("dr1");
        MetadataStore metadata = cluster.getNode("coordinator-0").getMetadataStore();
        String leasePath = LeaseTable.LEASES_PATH + "/outdated";
        LeaseRecord.Builder lease = LeaseRecord.newBuilder().setDurationMillis(60_000);
        metadata.commit(new MetadataOperation.Create(leasePath, lease.build().toByteArray()));
        CompletableFuture<Void> publication = CompletableFuture.runAsync(() -> catalog.publishRelease("dr1"));
        try {
            // A pending switch would take effect with the next renewal, whether or not the manifest is loaded by then.
            await().during(Duration.ofSeconds(1))
                    .until(() ->
                            !new CatalogStore(metadata).readCatalog().catalog().hasPendingSwitch());
        } finally {
            metadata.commit(new MetadataOperation.Delete(leasePath, MetadataOperation.ANY_VERSION));
        }
        publication.join();
        assertThat(getCurrentName(otherCatalog)).isEqualTo("dr1");
    }

    @Test
    void completesTheSwitchOfACrashedPublish() {
        loadRelease("dr1");
        CatalogStore store = new CatalogStore(cluster.getNode("coordinator-0").getMetadataStore());
        // No running member can confirm that this flag is unset, so queries wait for the switch.
        store.updateCatalog(snapshot -> List.of(snapshot.createUpdate(snapshot.catalog().toBuilder()
                .setPendingSwitch(PendingSwitch.newBuilder()
                        .setFlag(QuorumFlag.newBuilder().setId(1))
                        .setReleaseName("dr1")
                        .setState("PUBLISHED")
                        .setCurrentName("dr1")))));
        await().atMost(TIMEOUT).until(() -> !store.readCatalog().catalog().hasPendingSwitch());
        assertThat(getCurrentName(otherCatalog)).isEqualTo("dr1");
    }

    @Test
    void doesNotRepeatAPublishThatOthersHaveCompletedAndReplacedDuringAPause() {
        loadRelease("dr1");
        loadRelease("dr2");
        ZooKeeperStore metadata =
                (ZooKeeperStore) cluster.getNode("coordinator-0").getMetadataStore();
        AtomicBoolean hasPaused = new AtomicBoolean();
        MetadataStore pausingStore = Reflection.newProxy(MetadataStore.class, (_, method, arguments) -> {
            Object result = method.invoke(metadata, arguments);
            if (method.getName().equals("commit") && arguments[0] instanceof List<?> && !hasPaused.getAndSet(true)) {
                await().atMost(TIMEOUT)
                        .ignoreExceptions()
                        .until(() -> getCurrentName(otherCatalog).equals("dr1"));
                otherCatalog.publishRelease("dr2");
            }
            return result;
        });

        new ReleaseTransitions(pausingStore, metadata.createFlags(), null).publishRelease("dr1");

        assertThat(getCurrentName(otherCatalog)).isEqualTo("dr2");
    }

    @Test
    void dropWaitsForQueryAndJobPins() {
        ReleaseManifest manifest = loadRelease("dr1");
        catalog.publishRelease("dr1");
        MetadataStore metadata = cluster.getNode("coordinator-1").getMetadataStore();
        try (PinnedRelease _ = otherCatalog.pinRelease(null)) {
            assertThat(catalog.dropRelease("dr1", Duration.ofMillis(500))).isFalse();
            assertThatThrownBy(() -> otherCatalog.pinRelease("dr1")).hasMessageContaining("no published release");
            metadata.commit(otherCatalog.createPinOperations(manifest.getHash(), "job"));
        }
        assertThat(catalog.dropRelease("dr1", Duration.ofSeconds(1))).isFalse();
        assertReplicas(manifest, "worker-0", "worker-1", "worker-2", "worker-3");

        cluster.stopNode("worker-3");
        metadata.commit(otherCatalog.createUnpinOperations(manifest.getHash(), "job"));
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(
                                cluster.getNode("worker-0").getFileStore().listDirectory("releases"))
                        .isEmpty());
        assertThatThrownBy(() -> metadata.commit(otherCatalog.createPinOperations(manifest.getHash(), "late")))
                .isInstanceOf(CommitConflictException.class);
        assertThat(cluster.startNode("worker-3").getFileStore().listDirectory("releases"))
                .isEmpty();
        assertThat(loadRelease("dr1").getHash()).isNotEqualTo(manifest.getHash());
    }

    @Test
    void resumesLoadAndKeepsDirectoriesWithoutTombstone() {
        catalog.beginLoad("dr1", new LoadRecord("releases/first", new byte[] {7}));
        assertThat(otherCatalog
                        .beginLoad("dr1", new LoadRecord("releases/second", new byte[0]))
                        .data())
                .containsExactly(7);
        assertThatThrownBy(() -> catalog.publishRelease("dr1")).hasMessageContaining("LOADING");
        writeFile("worker-0", "releases/first", "chunk");
        writeFile("worker-0", "releases/unknown", "chunk");
        assertThat(catalog.dropRelease("dr1", TIMEOUT)).isTrue();
        await().untilAsserted(() -> assertThat(
                        cluster.getNode("worker-0").getFileStore().listDirectory("releases"))
                .containsExactly("unknown"));
    }

    @Test
    void repairsDamagedAndWipedWorkers() throws IOException {
        ReleaseManifest manifest = loadRelease("dr1");
        awaitReplicas(manifest, "worker-0", "worker-1", "worker-2", "worker-3");
        assertThat(catalog.verifyRelease("dr1")).isEmpty();
        cluster.corruptFile(
                getPlacement(manifest).getReplicas(0).getFirst(),
                manifest.getUnitFiles(0).getFirst().name());
        awaitReplicas(manifest, "worker-0", "worker-1", "worker-2", "worker-3");

        cluster.wipeNode("worker-2");
        assertThat(cluster.startNode("worker-2").getCounters().createSnapshot().get("repaired_files"))
                .isPositive();
        awaitReplicas(manifest, "worker-0", "worker-1", "worker-2", "worker-3");

        for (String workerId : getPlacement(manifest).getReplicas(1)) {
            cluster.getNode(workerId)
                    .getFileStore()
                    .deleteByPrefix(manifest.getUnitFiles(1).getFirst().name());
        }
        assertThat(catalog.verifyRelease("dr1"))
                .hasSize(3)
                .allSatisfy(problem -> assertThat(problem).contains("chunk-101", "cannot be repaired"));
    }

    @Test
    void replacesLostWorkerAndMovesReplicasToAddedAndFromDrainedWorkers() {
        ReleaseManifest manifest = loadRelease("dr1");
        cluster.stopNode("worker-0");
        awaitReplicas(manifest, "worker-1", "worker-2", "worker-3");
        cluster.startNode("worker-4");
        awaitReplicas(manifest, "worker-1", "worker-2", "worker-3", "worker-4");
        try (ClusterAdministration administration = new ClusterAdministration(cluster.getMetadataAddresses(), null)) {
            administration.setDraining("worker-1", true);
            awaitReplicas(manifest, "worker-2", "worker-3", "worker-4");
            await().untilAsserted(() -> assertThat(administration
                            .fetchReplicationReport()
                            .getReleases(0)
                            .getUnderReplicatedUnitCount())
                    .isZero());
        }
    }

    @Test
    void movesOtherUnitsPastOneWithoutIntactSource() {
        ReleaseManifest manifest = loadRelease("dr1");
        int lostUnit = getPlacement(manifest).findUnits("worker-0")[0];
        for (String workerId : getPlacement(manifest).getReplicas(lostUnit)) {
            cluster.getNode(workerId)
                    .getFileStore()
                    .deleteByPrefix(manifest.getUnitFiles(lostUnit).getFirst().name());
        }
        CatalogStore store = new CatalogStore(cluster.getNode("coordinator-0").getMetadataStore());
        store.setDraining("worker-0", true);
        await().atMost(TIMEOUT)
                .untilAsserted(() ->
                        assertThat(getPlacement(manifest).findUnits("worker-0")).containsExactly(lostUnit));
        await().atMost(TIMEOUT)
                .until(() -> !store.readCatalog().getByName("dr1").hasTargetPlacement());
        int version = store.readCatalog().version();
        await().during(Duration.ofSeconds(4)).until(() -> store.readCatalog().version() == version);
    }

    @Test
    void servesNamedReleaseWithoutQuorum() {
        loadRelease("dr1");
        catalog.publishRelease("dr1");
        assertThat(getCurrentName(catalog)).isEqualTo("dr1");
        cluster.stopMetadata();
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThatThrownBy(() -> getCurrentName(catalog))
                        .hasMessageContaining("without a metadata quorum"));
        try (PinnedRelease pin = catalog.pinRelease("dr1")) {
            assertThat(pin.getPlacement().getUnitCount()).isEqualTo(UNIT_COUNT);
        }
    }
}
