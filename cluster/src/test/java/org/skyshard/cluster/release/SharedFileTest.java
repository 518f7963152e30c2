package org.skyshard.cluster.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.skyshard.cluster.ClusterAdministration;
import org.skyshard.cluster.ClusterRuntime;
import org.skyshard.cluster.InProcessCluster;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.file.FileStore;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.proto.CatalogRecord;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.cluster.proto.WorkerReplication;
import org.skyshard.cluster.replica.WorkerReleases;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.release.StoredFile;

@Tag("process")
class SharedFileTest {
    private static final int UNIT_COUNT = 24;
    private static final int FILE_BYTES = 10_000;
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @TempDir
    Path directory;

    private InProcessCluster cluster;
    private ReleaseCatalog catalog;
    private final List<ReleaseManifest> versions = new ArrayList<>();

    private void startCluster(int workerCount, int replicationFactor, Map<String, String> settings) throws IOException {
        cluster = new InProcessCluster(directory, settings);
        cluster.startNode("coordinator-0");
        cluster.startWorkers(workerCount);
        catalog = cluster.getNode("coordinator-0").getReleaseCatalog();
        versions.add(TestReleases.loadRelease(cluster, "v0", UNIT_COUNT, replicationFactor, FILE_BYTES));
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void keepsExactlyTheListedFilesInAnyOrderOfDrops() throws IOException {
        startCluster(3, 2, Map.of("repair.deletion_delay", "0s"));
        Random random = new Random(1);
        for (int step = 1; step <= 8; step++) {
            if (step == 3) {
                stopWorker("worker-2");
            }
            int divisor = 2 + random.nextInt(4);
            deriveVersion("v" + step, versions.get(random.nextInt(versions.size())), unit -> unit % divisor == 0);
            if (step % 3 != 1) {
                dropVersion(random.nextInt(versions.size()));
            }
        }
        cluster.startNode("worker-2");
        while (!versions.isEmpty()) {
            awaitExactFiles();
            dropVersion(random.nextInt(versions.size()));
        }
        await().atMost(TIMEOUT)
                .untilAsserted(() ->
                        assertThat(directory.resolve("worker-2/files/releases")).isEmptyDirectory());
    }

    @Test
    void keepsADroppedBaseAndFollowsItsMovesUntilTheDerivedReleaseIsStaged() throws IOException {
        startCluster(2, 1, Map.of("repair.deletion_delay", "0s"));
        ReleaseManifest base = versions.removeFirst();
        Placement written = getPlacement(base);
        ReleaseManifest derived = TestReleases.writeDerivedRelease(cluster, "v1", base, written, unit -> unit % 2 == 0);
        cluster.startNode("worker-2");
        await().atMost(TIMEOUT).until(() -> getPlacement(base).findUnits("worker-2").length > 0);
        assertThat(catalog.dropRelease("v0", Duration.ofSeconds(2))).isFalse();

        catalog.stageRelease(derived, written, catalog::getPlacementWorkers);
        versions.add(derived);

        assertThat(getPlacement(derived).findUnits("worker-2")).isNotEmpty();
        assertThat(catalog.verifyRelease("v1")).isEmpty();
        await().atMost(TIMEOUT).until(() -> catalog.listReleases().size() == 1);
        awaitExactFiles();
    }

    @Test
    void movesAndRepairsASharedFileOnceForAllVersions() throws IOException {
        startCluster(3, 2, Map.of("repair.deletion_delay", "0s", "repair.delay", "2s"));
        for (int step = 1; step <= 5; step++) {
            int remainder = step;
            deriveVersion("v" + step, versions.getLast(), unit -> unit % 8 == remainder);
        }
        cluster.startNode("worker-3");
        await().atMost(TIMEOUT).until(() -> getPlacement(versions.getLast()).findUnits("worker-3").length > 0);
        awaitExactFiles();
        assertThat(cluster.getNode("worker-3")
                        .getCounters()
                        .getCounter("repaired_files")
                        .sum())
                .isEqualTo(listStoredNames("worker-3").size());

        stopWorker("worker-0");
        await().atMost(TIMEOUT)
                .until(() -> versions.stream()
                        .allMatch(version -> getPlacement(version).findUnits("worker-0").length == 0));
        awaitExactFiles();
        dropVersion(0);
        awaitExactFiles();
        assertThat(catalog.verifyRelease("v5")).isEmpty();
        long fileCount = versions.stream()
                .flatMap(ReleaseManifest::streamFiles)
                .filter(file -> file.size() == FILE_BYTES)
                .distinct()
                .count();
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(catalog.getReplicationReport().getWorkersList().stream()
                                .mapToLong(WorkerReplication::getStoredBytes)
                                .sum())
                        .isEqualTo(2 * fileCount * FILE_BYTES));
    }

    @Test
    void survivesTheLossOfTheOnlyAssignedWorkerThatWasUpDuringStaging() throws IOException {
        startCluster(3, 2, Map.of("repair.deletion_delay", "0s"));
        stopWorker("worker-0");
        deriveVersion("v1", versions.getFirst(), _ -> true);

        cluster.wipeNode("worker-1");
        cluster.startNode("worker-0");
        cluster.startNode("worker-1");

        awaitExactFiles();
        assertThat(catalog.verifyRelease("v1")).isEmpty();
    }

    @Test
    void deletesNothingOfALineageWithAnOutdatedSnapshotOrAnUnreadableManifest() throws IOException {
        startCluster(2, 2, Map.of());
        ClusterRuntime worker = cluster.getNode("worker-0");
        deriveVersion("v1", versions.getFirst(), unit -> unit == 0);
        dropVersion(0);
        awaitExactFiles();
        CatalogSnapshot emptySnapshot = new CatalogSnapshot(CatalogRecord.getDefaultInstance(), 0);
        List<String> deletedNames = new ArrayList<>();
        Predicate<Function<ReleaseRecord, ReleaseManifest>> collector = loader -> new DroppedFileCollector(
                        worker.getMetadataStore(),
                        (LocalFileStore) worker.getFileStore(),
                        loader,
                        _ -> List.of(),
                        _ -> false,
                        deletedNames::add)
                .deleteDroppedFiles(emptySnapshot);

        assertThat(collector.test(_ -> versions.getFirst())).isTrue();
        assertThat(collector.test(_ -> {
                    throw new SkyshardException(ErrorCode.UNAVAILABLE, "no replica");
                }))
                .isFalse();
        assertThat(deletedNames).noneMatch(name -> name.contains("chunk") || name.contains("visit"));
    }

    @Test
    void keepsTheFilesThatAReleaseOfNewerMetadataSharesWithADroppedBase() throws IOException {
        startCluster(2, 2, Map.of());
        MetadataStore metadata = cluster.getNode("coordinator-0").getMetadataStore();
        byte[] olderCatalog =
                metadata.getValue(CatalogStore.CATALOG_PATH).orElseThrow().data();
        deriveVersion("v1", versions.getFirst(), unit -> unit == 0);
        metadata.commit(
                new MetadataOperation.Update(CatalogStore.CATALOG_PATH, olderCatalog, MetadataOperation.ANY_VERSION));
        String unsharedName = versions.getFirst().getUnitFiles(0).getFirst().name();

        dropVersion(0);

        await().atMost(TIMEOUT).until(() -> !listStoredNames("worker-0").contains(unsharedName));
        cluster.stopNode("worker-0");
        versions.getFirst()
                .streamFiles()
                .forEach(file -> assertThat(directory.resolve("worker-0/files").resolve(file.name()))
                        .exists());
    }

    @Test
    void keepsSharedFilesOnAWorkerThatMissedTheReleaseOfNewerMetadata() throws IOException {
        startCluster(3, 2, Map.of());
        MetadataStore metadata = cluster.getNode("coordinator-0").getMetadataStore();
        byte[] olderCatalog =
                metadata.getValue(CatalogStore.CATALOG_PATH).orElseThrow().data();
        ReleaseManifest base = versions.getFirst();
        int[] units = getPlacement(base).findUnits("worker-0");
        stopWorker("worker-0");
        deriveVersion("v1", base, unit -> unit == units[0]);
        metadata.commit(
                new MetadataOperation.Update(CatalogStore.CATALOG_PATH, olderCatalog, MetadataOperation.ANY_VERSION));

        dropVersion(0);
        cluster.startNode("worker-0");

        await().atMost(TIMEOUT).until(() -> Files.notExists(getFirstFilePath("worker-0", base, units[0])));
        cluster.stopNode("worker-0");
        Arrays.stream(units)
                .skip(1)
                .forEach(unit ->
                        assertThat(getFirstFilePath("worker-0", base, unit)).exists());
    }

    /** A drained worker may return with its directory, and the operator may then restore the newer metadata. */
    @Test
    void keepsSharedFilesWhileTheHolderOfANewerManifestIsDrainedAndStopped() throws IOException {
        startCluster(2, 2, Map.of());
        ReleaseManifest forgotten = deriveForgottenVersion(unit -> unit == 1);
        LocalFileStore.deleteTree(directory.resolve("worker-0/files").resolve(forgotten.getDirectory()));
        ReleaseManifest base = versions.getFirst();
        MetadataStore metadata = cluster.getNode("coordinator-0").getMetadataStore();
        dropVersion(0);
        await().atMost(TIMEOUT).until(() -> Files.notExists(getFirstFilePath("worker-0", base, 1)));

        stopWorker("worker-1");
        new CatalogStore(metadata).setDraining("worker-1", true);

        String entriesPath = base.getLineage().replace(CatalogStore.RELEASES_DIRECTORY, "/releases/unknown-manifests");
        await().during(Duration.ofSeconds(10)).atMost(TIMEOUT).untilAsserted(() -> {
            assertThat(metadata.listChildren(entriesPath)).containsExactly(forgotten.getHash());
            assertThat(getFirstFilePath("worker-0", base, 2)).exists();
        });
    }

    /** The successor has no such manifest, and deletes its copies if the base is dropped while the drained worker is down. */
    @Test
    void keepsSharedFilesOnADrainedHolderOfANewerManifest() throws IOException {
        startCluster(2, 2, Map.of("repair.deletion_delay", "0s"));
        ReleaseManifest base = versions.getFirst();
        deriveForgottenVersion(unit -> unit % 2 == 1);
        cluster.startNode("worker-2");

        new CatalogStore(cluster.getNode("coordinator-0").getMetadataStore()).setDraining("worker-0", true);

        await().atMost(TIMEOUT)
                .until(() -> IntStream.range(0, UNIT_COUNT)
                        .allMatch(unit -> unit % 2 == 0 || Files.notExists(getFirstFilePath("worker-0", base, unit))));
        cluster.stopNode("worker-0");
        for (int unit = 0; unit < UNIT_COUNT; unit += 2) {
            assertThat(getFirstFilePath("worker-0", base, unit)).exists();
        }
    }

    /** Stages a version of the only release, and restores the older catalog. */
    private ReleaseManifest deriveForgottenVersion(IntPredicate isReplaced) throws IOException {
        MetadataStore metadata = cluster.getNode("coordinator-0").getMetadataStore();
        byte[] olderCatalog =
                metadata.getValue(CatalogStore.CATALOG_PATH).orElseThrow().data();
        deriveVersion("v1", versions.getFirst(), isReplaced);
        metadata.commit(
                new MetadataOperation.Update(CatalogStore.CATALOG_PATH, olderCatalog, MetadataOperation.ANY_VERSION));
        return versions.removeLast();
    }

    /** After the workers have been emptied in turn, only copies of the forgotten release's manifest are left. */
    @Test
    @ExpectedToFail(value = "FAIL71", withExceptions = AssertionError.class)
    void deletesADroppedBaseOnceTheReleaseOfNewerMetadataHasNoFiles() throws IOException {
        startCluster(2, 2, Map.of());
        deriveVersion("v1", versions.getFirst(), unit -> unit == 0);
        ReleaseManifest base = versions.getLast();
        MetadataStore metadata = cluster.getNode("coordinator-0").getMetadataStore();
        byte[] olderCatalog =
                metadata.getValue(CatalogStore.CATALOG_PATH).orElseThrow().data();
        deriveVersion("v2", base, unit -> unit == 1);
        metadata.commit(
                new MetadataOperation.Update(CatalogStore.CATALOG_PATH, olderCatalog, MetadataOperation.ANY_VERSION));
        ReleaseManifest forgotten = versions.removeLast();
        dropVersion(0);
        for (StoredFile file : forgotten.streamFiles().toList()) {
            if (forgotten.isOwnFile(file.name())) {
                Files.deleteIfExists(directory.resolve("worker-0/files").resolve(file.name()));
                Files.deleteIfExists(directory.resolve("worker-1/files").resolve(file.name()));
            }
        }

        dropVersion(0);

        await().atMost(TIMEOUT).until(() -> Files.notExists(getFirstFilePath("worker-0", base, 1)));
        cluster.stopNode("worker-0");
        assertThat(getFirstFilePath("worker-0", base, 2)).doesNotExist();
    }

    @Test
    void stagesADerivedReleaseOnlyWithVerifiedReplicasOfItsInheritedFiles() throws IOException {
        // The limit keeps the background repair from restoring a file.
        startCluster(2, 2, Map.of("repair.bytes_per_second", "1"));
        ReleaseManifest base = versions.getFirst();
        Files.delete(getFirstFilePath("worker-0", base, 1));
        deriveVersion("v1", base, unit -> unit == 0);
        assertThat(getFirstFilePath("worker-0", base, 1)).hasSameBinaryContentAs(getFirstFilePath("worker-1", base, 1));

        Files.delete(getFirstFilePath("worker-0", base, 2));
        Files.delete(getFirstFilePath("worker-1", base, 2));
        assertThatThrownBy(() -> deriveVersion("v2", base, unit -> unit == 0))
                .hasMessageContainingAll(
                        "no verified replica", base.getUnitFiles(2).getFirst().name());
        deriveVersion("v3", base, unit -> unit == 2);
    }

    @Test
    void repairsTheCopyOfAnAppendedFileForAWorkerThatCannotStoreIt() throws IOException {
        startCluster(3, 2, Map.of("scrub.interval", "100ms"));
        int unit = findSharedUnit("worker-0", "worker-1");
        stopWorker("worker-0");
        appendVersion("v1");
        String name = versions.getLast().getUnitFiles(unit).getLast().name();
        Path copy = directory.resolve("worker-2/files").resolve(name);
        byte[] expectedBytes = Files.readAllBytes(copy);
        // Without a coordinator, no move assigns the unit to worker-2.
        cluster.stopNode("coordinator-0");
        cluster.startNode("worker-0", Map.of("disk.reserved_bytes", Long.toString(Long.MAX_VALUE / 2)));

        cluster.corruptFile("worker-2", name);

        await().atMost(TIMEOUT).untilAsserted(() -> assertThat(copy).hasBinaryContent(expectedBytes));
    }

    @Test
    void ordersSiblingVersionsByTheirStagingIfAClockIsWrong() throws IOException {
        startCluster(2, 2, Map.of());
        ReleaseManifest base = versions.getFirst();
        Instant laterClockTime = Instant.now().plus(Duration.ofHours(2)).truncatedTo(ChronoUnit.MILLIS);
        catalog.stageRelease(
                TestReleases.writeDerivedRelease(cluster, "v1", base, getPlacement(base), _ -> false),
                getPlacement(base),
                catalog::getPlacementWorkers,
                ReleaseRecord.newBuilder().setLastInputChangeMillis(7).build());
        new CatalogStore(cluster.getNode("coordinator-0").getMetadataStore())
                .updateCatalog(snapshot ->
                        List.of(snapshot.createUpdate(snapshot.putRelease(snapshot.getByName("v1").toBuilder()
                                .setStagedAtMillis(laterClockTime.toEpochMilli())
                                .build()))));

        deriveVersion("v2", base, _ -> false);

        assertThat(catalog.listReleases())
                .filteredOn(release -> !release.base().isEmpty())
                .extracting(ReleaseStatus::stagedAt)
                .containsExactly(laterClockTime, laterClockTime.plusMillis(1));
        assertThat(catalog.listReleases())
                .filteredOn(release -> release.name().equals("v1"))
                .map(catalog::getLastInputChangeTime)
                .containsExactly(Instant.ofEpochMilli(7));
    }

    private Path getFirstFilePath(String workerId, ReleaseManifest manifest, int unit) {
        return directory
                .resolve(workerId + "/files")
                .resolve(manifest.getUnitFiles(unit).getFirst().name());
    }

    @Test
    void dropsOnlyTheVersionThatTheConditionDescribes() throws IOException {
        startCluster(2, 2, Map.of());
        DropCondition condition = new DropCondition(versions.getFirst().getHash(), true);
        catalog.publishRelease("v0");
        assertThatThrownBy(() -> catalog.dropRelease("v0", condition, TIMEOUT)).hasMessage("release v0 is current");

        deriveVersion("v1", versions.getFirst(), _ -> false);
        catalog.publishRelease("v1");
        assertThat(catalog.dropRelease("v0", condition, TIMEOUT)).isTrue();

        deriveVersion("v0", versions.getLast(), _ -> false);
        assertThatThrownBy(() -> catalog.dropRelease("v0", condition, TIMEOUT)).hasMessageContaining("is not the one");
        assertThat(catalog.listReleases()).hasSize(2);
    }

    @Test
    void requiresAndRepairsTheCopiesOfAppendedFilesForAnAbsentWorker() throws IOException {
        startCluster(3, 2, Map.of("scrub.interval", "100ms"));
        int unit = findSharedUnit("worker-0", "worker-1");
        stopWorker("worker-0");
        appendVersion("v1");
        StoredFile file = versions.getLast().getUnitFiles(unit).getLast();
        Path copy = directory.resolve("worker-2/files").resolve(file.name());
        byte[] expectedBytes = Files.readAllBytes(copy);

        try (ClusterAdministration administration = new ClusterAdministration(cluster.getMetadataAddresses(), null)) {
            IntSupplier requiredCount =
                    () -> administration.fetchReplicationReport().getWorkers(2).getRequiredSurplusCount();
            assertThat(requiredCount.getAsInt()).isPositive();

            cluster.corruptFile("worker-2", file.name());
            await().atMost(TIMEOUT).untilAsserted(() -> assertThat(copy).hasBinaryContent(expectedBytes));
            Files.delete(copy);
            await().atMost(TIMEOUT).until(() -> requiredCount.getAsInt() > 0 && Files.exists(copy));

            stopWorker("worker-2");
            administration.setDraining("worker-2", true);
            await().atMost(TIMEOUT).until(() -> requiredCount.getAsInt() > 0);
            cluster.startNode("worker-2");

            cluster.startNode("worker-0");
            await().atMost(TIMEOUT).until(() -> requiredCount.getAsInt() == 0);
        }
    }

    @Test
    void repairsAUnitWhoseFilesAreOnDifferentWorkers() throws IOException {
        startCluster(3, 2, Map.of("repair.delay", "10s"));
        int unit = findSharedUnit("worker-0", "worker-1");
        stopWorker("worker-0");
        appendVersion("v1");
        dropVersion(0);
        stopWorker("worker-1");
        // worker-0 returns with the old files, and cannot store the new ones, which only worker-2 has.
        cluster.startNode("worker-0", Map.of("disk.reserved_bytes", Long.toString(Long.MAX_VALUE / 2)));

        await().atMost(TIMEOUT).until(() -> getPlacement(versions.getFirst()).isAssigned(unit, "worker-2"));
    }

    @Test
    void deletesMovedReplicasWhileNewVersionsArrive() throws IOException {
        startCluster(3, 2, Map.of("repair.deletion_delay", "5s"));
        new CatalogStore(cluster.getNode("coordinator-0").getMetadataStore()).setDraining("worker-0", true);
        await().atMost(TIMEOUT).until(() -> getPlacement(versions.getFirst()).findUnits("worker-0").length == 0);

        await().pollInterval(Duration.ofSeconds(1)).atMost(TIMEOUT).until(() -> {
            deriveVersion("v" + versions.size(), versions.getLast(), _ -> false);
            return listStoredNames("worker-0").stream().noneMatch(name -> name.contains("chunk"));
        });
    }

    @Test
    void copiesNewFilesToAnotherWorkerIfOneHasNoSpace() throws IOException {
        startCluster(2, 2, Map.of());
        cluster.startNode("worker-2", Map.of("disk.reserved_bytes", Long.toString(Long.MAX_VALUE / 2)));
        cluster.startNode("worker-3", Map.of("repair.bytes_per_second", "50"));
        stopWorker("worker-0");
        Placement placement = getPlacement(versions.getFirst());
        ReleaseManifest derived =
                TestReleases.writeDerivedRelease(cluster, "v1", versions.getFirst(), placement, _ -> true);

        catalog.stageRelease(derived, placement, catalog::getPlacementWorkers);

        assertThat(listStoredNames("worker-3")).filteredOn(derived::isOwnFile).hasSize(UNIT_COUNT);
    }

    @Test
    void replacesFilesOfAnEarlierAttemptThatMissedTheStagingOrArriveAfterIt() throws IOException {
        startCluster(3, 2, Map.of());
        int unit = findSharedUnit("worker-0", "worker-1");
        stopWorker("worker-0");
        deriveVersion("v1", versions.getFirst(), _ -> true);
        FileInfo file =
                CatalogFiles.describeFile(versions.getLast().getUnitFiles(unit).getFirst());
        LocalFileStore stoppedStore = new LocalFileStore(directory.resolve("worker-0"), 0);
        stoppedStore.writeFile(versions.getLast().getDirectory() + WorkerReleases.LOAD_MARKER, new byte[0]);
        stoppedStore.writeFile(file.name(), new byte[FILE_BYTES]);

        FileStore store = cluster.startNode("worker-0").getFileStore();
        await().atMost(TIMEOUT).until(() -> store.computeFileInfo(file.name()).equals(file));

        await().atMost(TIMEOUT)
                .until(
                        catalog::getReplicationReport,
                        report -> report.getReleasesCount() == 2
                                && report.getReleases(1).getDegradedUnitsCount() == 0);
        store.writeFile(file.name(), new byte[FILE_BYTES]);
        await().atMost(TIMEOUT).until(() -> store.computeFileInfo(file.name()).equals(file));
    }

    private int findSharedUnit(String firstId, String secondId) {
        Placement placement = getPlacement(versions.getLast());
        return Arrays.stream(placement.findUnits(firstId))
                .filter(unit -> placement.isAssigned(unit, secondId))
                .findFirst()
                .orElseThrow();
    }

    private void appendVersion(String name) {
        Placement placement = getPlacement(versions.getLast());
        versions.add(TestReleases.writeAppendedRelease(cluster, name, versions.getLast(), placement));
        catalog.stageRelease(versions.getLast(), placement, catalog::getPlacementWorkers);
    }

    private void stopWorker(String workerId) {
        cluster.stopNode(workerId);
        await().atMost(TIMEOUT)
                .until(() -> catalog.getPlacementWorkers().stream()
                        .noneMatch(worker -> worker.id().equals(workerId)));
    }

    private void deriveVersion(String name, ReleaseManifest base, IntPredicate isReplaced) {
        Placement placement = getPlacement(base);
        versions.add(TestReleases.writeDerivedRelease(cluster, name, base, placement, isReplaced));
        catalog.stageRelease(versions.getLast(), placement, catalog::getPlacementWorkers);
    }

    private void dropVersion(int index) {
        assertThat(catalog.dropRelease(versions.remove(index).getName(), TIMEOUT))
                .isTrue();
    }

    private Placement getPlacement(ReleaseManifest manifest) {
        try (PinnedRelease pin = catalog.pinReleaseByHash(manifest.getHash())) {
            return pin.getPlacement();
        }
    }

    private List<String> listStoredNames(String workerId) {
        return ((LocalFileStore) cluster.getNode(workerId).getFileStore())
                .listFiles("releases").stream()
                        .filter(name -> !name.contains("/."))
                        .toList();
    }

    /** Waits until all versions have one placement, and each live worker stores its files of them and no others. */
    private void awaitExactFiles() {
        await().atMost(TIMEOUT)
                .untilAsserted(() -> catalog.getPlacementWorkers().forEach(worker -> {
                    int[] units = getPlacement(versions.getFirst()).findUnits(worker.id());
                    Set<StoredFile> expectedFiles = new HashSet<>();
                    for (ReleaseManifest version : versions) {
                        assertThat(getPlacement(version).findUnits(worker.id())).isEqualTo(units);
                        expectedFiles.addAll(version.getReplicatedFiles());
                        Arrays.stream(units).forEach(unit -> expectedFiles.addAll(version.getUnitFiles(unit)));
                    }
                    assertThat(listStoredNames(worker.id()))
                            .as(worker.id())
                            .hasSameElementsAs(Iterables.transform(expectedFiles, StoredFile::name));
                }));
    }
}
