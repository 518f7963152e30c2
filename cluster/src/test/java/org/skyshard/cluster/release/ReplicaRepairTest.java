package org.skyshard.cluster.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.ClusterAdministration;
import org.skyshard.cluster.ClusterRuntime;
import org.skyshard.cluster.InProcessCluster;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.file.FileReference;
import org.skyshard.cluster.file.FileStore;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.file.ReplicaState;
import org.skyshard.cluster.file.ReplicatedFiles;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.placement.PlacementPlanner;
import org.skyshard.cluster.proto.DegradedUnit;
import org.skyshard.cluster.proto.LeaseRecord;
import org.skyshard.cluster.proto.ReleaseReplication;
import org.skyshard.cluster.proto.WorkerReplication;
import org.skyshard.cluster.replica.WorkerReleases;
import org.skyshard.cluster.rpc.GrpcChannels;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.release.StoredFile;

@Tag("process")
class ReplicaRepairTest {
    private static final int UNIT_COUNT = 48;
    private static final int FILE_BYTES = 20_000;

    /** One file takes longer than any test, and yet the copy does not stall. */
    private static final Map<String, String> SLOW_COPIES = Map.of("repair.bytes_per_second", "50");

    @TempDir
    Path directory;

    private InProcessCluster cluster;
    private ClusterAdministration administration;
    private ReleaseManifest manifest;

    private void startCluster(int workerCount, int replicationFactor, Map<String, String> settings) throws IOException {
        cluster = new InProcessCluster(directory, settings);
        cluster.startNode("coordinator-0");
        cluster.startWorkers(workerCount);
        administration = new ClusterAdministration(cluster.getMetadataAddresses(), null);
        manifest = TestReleases.loadRelease(cluster, "dr1", UNIT_COUNT, replicationFactor, FILE_BYTES);
    }

    @AfterEach
    void stopCluster() {
        administration.close();
        cluster.close();
    }

    private static void waitUntil(Callable<Boolean> condition) {
        await().atMost(Duration.ofSeconds(60)).until(condition);
    }

    private Placement getPlacement() {
        try (PinnedRelease pin =
                cluster.getNode("coordinator-0").getReleaseCatalog().pinReleaseByHash(manifest.getHash())) {
            return pin.getPlacement();
        }
    }

    private ReleaseReplication fetchRelease() {
        return administration.fetchReplicationReport().getReleases(0);
    }

    private WorkerReplication fetchWorker(String workerId) {
        return administration.fetchReplicationReport().getWorkersList().stream()
                .filter(worker -> worker.getId().equals(workerId))
                .findAny()
                .orElseThrow();
    }

    private String getFileName(int unit) {
        return manifest.getUnitFiles(unit).getFirst().name();
    }

    private boolean hasFile(String workerId, int unit) {
        return Files.exists(directory.resolve(workerId, "files", getFileName(unit)));
    }

    @Test
    void reportCountsOnlyVerifiedReplicas() throws IOException {
        startCluster(3, 2, Map.of());
        Placement placement = getPlacement();
        waitUntil(() -> fetchRelease().getDegradedUnitsCount() == 0);

        cluster.wipeNode("worker-0");
        // Without a live source, the worker registers at once.
        cluster.stopNode("worker-1");
        cluster.stopNode("worker-2");
        cluster.startNode("worker-0", SLOW_COPIES);
        cluster.startNode("worker-1");
        cluster.startNode("worker-2");
        int[] wipedUnits = placement.findUnits("worker-0");
        assertThat(fetchWorker("worker-0").getMissingUnitCount()).isEqualTo(wipedUnits.length);
        assertThat(fetchRelease().getUnderReplicatedUnitCount()).isEqualTo(wipedUnits.length);

        cluster.stopNode("worker-1");
        int deletedUnit = placement.findUnits("worker-2")[0];
        cluster.getNode("worker-2").getFileStore().deleteByPrefix(getFileName(deletedUnit));
        assertThat(fetchRelease().getDegradedUnitsList())
                .filteredOn(unit -> unit.getReplicaCount() == 0)
                .extracting(DegradedUnit::getUnit)
                .isEqualTo(IntStream.range(0, UNIT_COUNT)
                        .filter(unit -> unit == deletedUnit || !placement.isAssigned(unit, "worker-2"))
                        .boxed()
                        .toList());
    }

    @Test
    void repairsLostWorkerDuringSlowMoveAndCancelsOnReturn() throws IOException {
        startCluster(4, 2, Map.of("repair.delay", "1s"));
        cluster.startNode("worker-4", SLOW_COPIES);
        waitUntil(() -> fetchRelease().getMoving());
        int lostCount = getPlacement().findUnits("worker-0").length;
        cluster.stopNode("worker-0");
        // The moves to the three fast workers are committed while those to the slow one continue.
        waitUntil(() -> getPlacement().findUnits("worker-0").length <= lostCount / 2);

        administration.setDraining("worker-4", true);
        cluster.startNode("worker-0", SLOW_COPIES);
        waitUntil(() -> !fetchRelease().getMoving() && getPlacement().findUnits("worker-0").length >= lostCount - 1);
        assertThat(fetchRelease().getDegradedUnitsList()).isEmpty();
        waitUntil(
                () -> cluster
                        .getNode("coordinator-0")
                        .getFileStore()
                        .listDirectory(manifest.getDirectory() + "/.placements")
                        .stream()
                        .noneMatch(name -> name.endsWith(".intermediate")));
        waitUntil(() -> {
            try (Stream<Path> partialCopies = Files.list(directory.resolve("worker-4/tmp"))) {
                return partialCopies.findAny().isEmpty();
            }
        });
    }

    @Test
    void refusesToStageOnWorkerThatWasDrainedDuringLoad() throws IOException {
        startCluster(3, 1, Map.of());
        Placement placement = getPlacement();
        ReleaseManifest loaded = TestReleases.writeRelease(cluster, "dr2", placement, 10, "");
        administration.setDraining("worker-2", true);
        ReleaseCatalog catalog = cluster.getNode("coordinator-0").getReleaseCatalog();
        assertThatThrownBy(() -> catalog.stageRelease(loaded, placement, catalog::getPlacementWorkers))
                .hasMessageContainingAll("worker-2", "draining");
    }

    @Test
    void stagesInOneOfTwoFailureDomainsOnlyIfTheOtherIsDrained() throws IOException {
        startCluster(2, 2, Map.of());
        ReleaseCatalog catalog = cluster.getNode("coordinator-0").getReleaseCatalog();
        List<NodeInfo> usableWorkers = List.of(cluster.getNode("worker-1").getLocalNode());
        Placement placement = PlacementPlanner.createPlacement(new long[4], usableWorkers, 3);
        ReleaseManifest loaded = TestReleases.writeRelease(cluster, "dr2", placement, 10, "");

        assertThatThrownBy(() -> catalog.stageRelease(loaded, placement, () -> usableWorkers))
                .hasMessageContainingAll("only 1 of 3 failure domains", "start or drain", "worker-0");

        administration.setDraining("worker-0", true);
        catalog.stageRelease(loaded, placement, () -> usableWorkers);
        assertThat(catalog.listReleases()).noneMatch(release -> release.state() == ReleaseState.LOADING);
    }

    @Test
    void stagesValueAddedCatalogOnPresentWorkersOfItsParent() throws IOException {
        startCluster(2, 1, Map.of());
        Placement written = getPlacement();
        ReleaseManifest dependent = TestReleases.writeRelease(cluster, "pz", written, FILE_BYTES, manifest.getHash());
        cluster.startNode("worker-2");
        waitUntil(() -> getPlacement().findUnits("worker-2").length > 0
                && !fetchRelease().getMoving());
        cluster.stopNode("worker-2");
        cluster.startNode("worker-2", SLOW_COPIES);

        ReleaseCatalog catalog = cluster.getNode("coordinator-0").getReleaseCatalog();
        catalog.stageRelease(dependent, written, catalog::getPlacementWorkers);
        for (int unit : getPlacement().findUnits("worker-2")) {
            assertThat(directory
                            .resolve("worker-2/files")
                            .resolve(dependent.getUnitFiles(unit).getFirst().name()))
                    .exists();
        }
    }

    @Test
    void reportsAndSeparatesReplicasInOneFailureDomain() throws IOException {
        startCluster(3, 2, Map.of());
        cluster.stopNode("worker-2");
        cluster.startNode("worker-2", SLOW_COPIES);
        cluster.stopNode("worker-1");
        cluster.startNode("worker-1", "worker-0", Map.of());
        assertThat(fetchRelease().getUnsafeUnitCount()).isPositive();

        cluster.stopNode("worker-2");
        cluster.startNode("worker-2");
        waitUntil(() ->
                fetchRelease().getUnsafeUnitCount() == 0 && getPlacement().findUnits("worker-2").length == UNIT_COUNT);
    }

    @Test
    void repairsWhileFirstCoordinatorIsCutOffFromWorkers() throws IOException {
        startCluster(3, 2, Map.of("repair.delay", "1s"));
        ClusterRuntime second = cluster.startNode("coordinator-1");
        ((GrpcChannels) cluster.getNode("coordinator-0").getChannels()).close();
        cluster.stopNode("worker-0");
        waitUntil(() -> {
            try (PinnedRelease pin = second.getReleaseCatalog().pinReleaseByHash(manifest.getHash())) {
                return pin.getPlacement().findUnits("worker-0").length == 0;
            }
        });
        assertThat(second.getReleaseCatalog().listMaintainers()).containsExactly(second.getLocalNode());
    }

    @Test
    void repairsWhileCoordinatorCannotWriteToItsDisk() throws IOException {
        startCluster(3, 2, Map.of("repair.delay", "1s"));
        // The running coordinator can create a file during the deletion.
        await().atMost(Duration.ofSeconds(60))
                .ignoreExceptions()
                .untilAsserted(() -> LocalFileStore.deleteTree(directory.resolve("coordinator-0/tmp")));
        cluster.stopNode("worker-0");
        waitUntil(() -> getPlacement().findUnits("worker-0").length == 0);
    }

    @Test
    void verifiesAndScrubsStoredManifests() throws IOException {
        startCluster(2, 2, Map.of());
        String name = manifest.getDirectory() + "/.manifests/" + manifest.getHash();
        cluster.corruptFile("worker-0", name);
        assertThat(cluster.getNode("coordinator-0").getReleaseCatalog().verifyRelease("dr1"))
                .singleElement()
                .asString()
                .contains(name, "is repaired");
        assertThat(directory.resolve("worker-0/files").resolve(name)).hasBinaryContent(manifest.toBytes());

        cluster.stopNode("worker-1");
        cluster.startNode("worker-1", Map.of("scrub.interval", "100ms"));
        cluster.corruptFile("worker-1", name);
        waitUntil(() -> Arrays.equals(
                Files.readAllBytes(directory.resolve("worker-1/files").resolve(name)), manifest.toBytes()));
    }

    @Test
    void scrubsAFormerPlacement() throws IOException {
        startCluster(2, 2, Map.of("scrub.interval", "100ms"));
        String placementDirectory = manifest.getDirectory() + "/.placements";
        String name = placementDirectory + "/"
                + cluster.getNode("worker-0")
                        .getFileStore()
                        .listDirectory(placementDirectory)
                        .getFirst();
        Path path = directory.resolve("worker-0/files").resolve(name);
        byte[] expected = Files.readAllBytes(path);
        cluster.startNode("worker-2");
        waitUntil(() -> getPlacement().findUnits("worker-2").length > 0
                && !fetchRelease().getMoving());

        cluster.corruptFile("worker-0", name);

        waitUntil(() -> Arrays.equals(Files.readAllBytes(path), expected));
    }

    @Test
    void scrubsEveryFileAlthoughRestartsInterruptEachPass() throws IOException {
        startCluster(2, 2, Map.of());
        ReleaseManifest loaded = TestReleases.loadRelease(cluster, "dr2", 40, 2, FILE_BYTES);
        cluster.getNode("coordinator-0").getReleaseCatalog().dropRelease("dr1", Duration.ofMinutes(1));
        List<StoredFile> files = IntStream.range(0, loaded.getUnitCount())
                .boxed()
                .flatMap(unit -> loaded.getUnitFiles(unit).stream())
                .toList();
        for (StoredFile file : files) {
            cluster.corruptFile("worker-0", file.name());
        }
        long totalBytes = files.stream().mapToLong(StoredFile::size).sum();
        Map<String, String> settings =
                Map.of("scrub.interval", "100ms", "scrub.bytes_per_second", Long.toString(totalBytes / 8));

        cluster.stopNode("worker-0");
        for (long scrubbedBytes = 0; scrubbedBytes <= totalBytes; ) {
            LongAdder counter =
                    cluster.startNode("worker-0", settings).getCounters().getCounter("scrubbed_bytes");
            waitUntil(() -> counter.sum() > totalBytes / 4);
            cluster.stopNode("worker-0");
            scrubbedBytes += counter.sum();
        }

        FileStore store = cluster.startNode("worker-0").getFileStore();
        waitUntil(() -> files.stream()
                .allMatch(file -> store.computeFileInfo(file.name()).equals(CatalogFiles.describeFile(file))));
    }

    @Test
    void scrubRaisesItsRateToEndAPassWithinThePeriod() throws IOException {
        startCluster(2, 2, Map.of("scrub.period", "2s", "scrub.bytes_per_second", "1"));
        LongAdder counter = cluster.getNode("worker-0").getCounters().getCounter("scrubbed_bytes");
        waitUntil(() -> counter.sum() >= 2L * UNIT_COUNT * FILE_BYTES);
    }

    @Test
    void scrubContinuesAnOverduePassWithoutAPauseAfterARestart() throws IOException {
        startCluster(2, 2, Map.of());
        cluster.corruptFile("worker-0", getFileName(0));
        cluster.stopNode("worker-0");
        Files.writeString(directory.resolve("worker-0/skyshard-scrub-pass"), "0");

        FileStore store = cluster.startNode("worker-0").getFileStore();

        waitUntil(() -> store.computeFileInfo(getFileName(0))
                .equals(CatalogFiles.describeFile(manifest.getUnitFiles(0).getFirst())));
    }

    @Test
    void repairLeavesTheJobReserveAndContinuesOnAnAddedWorker() throws IOException {
        startCluster(3, 2, Map.of("repair.delay", "1s", "disk.job_reserve_percent", "100"));
        cluster.stopNode("worker-0");

        waitUntil(() -> administration.fetchReplicationReport().getBlockedBytes() > 0);
        assertThat(cluster.getNode("coordinator-0")
                        .getReplicatedFiles()
                        .writeOutsideReserve("result", new byte[FILE_BYTES], 2)
                        .holderIds())
                .hasSize(2);

        cluster.startNode("worker-3", Map.of("disk.job_reserve_percent", "5"));
        waitUntil(() -> fetchRelease().getDegradedUnitsCount() == 0
                && administration.fetchReplicationReport().getBlockedBytes() == 0);
    }

    /** The repair of another worker shows that the restarted coordinator has planned after the repair delay. */
    @Test
    void domainUnderMaintenanceCausesNoRepairAcrossACoordinatorRestart() throws IOException {
        startCluster(6, 3, Map.of("repair.delay", "1s"));
        ReplicatedFiles files = cluster.getNode("coordinator-0").getReplicatedFiles();
        FileReference result = files.writeFile("result", new byte[FILE_BYTES], 3);
        String maintainedId = result.holderIds().getFirst();
        String failedId = getPlacement().getWorkerIds().stream()
                .filter(id -> !result.holderIds().contains(id))
                .findFirst()
                .orElseThrow();
        int[] units = getPlacement().findUnits(maintainedId);
        administration.setMaintenanceEnd(maintainedId, Instant.now().plus(Duration.ofHours(4)));
        cluster.stopNode(maintainedId);
        cluster.stopNode("coordinator-0");
        files = cluster.startNode("coordinator-0").getReplicatedFiles();

        cluster.stopNode(failedId);
        waitUntil(() -> getPlacement().findUnits(failedId).length == 0
                && !fetchRelease().getMoving());
        assertThat(getPlacement().findUnits(maintainedId)).isEqualTo(units);
        assertThat(files.maintainFile(result, 3, false).reference()).isEqualTo(result);
        assertThat(administration.fetchReplicationReport().getMaintenanceEndMillisMap())
                .containsOnlyKeys(maintainedId);

        administration.setMaintenanceEnd(maintainedId, Instant.now().plusSeconds(1));
        waitUntil(() -> fetchRelease().getDegradedUnitsCount() == 0);
        assertThat(files.maintainFile(result, 3, false).reference().holderIds()).doesNotContain(maintainedId);
    }

    /** Replaces the file of the probe of worker-0 on {@code disk} by a named pipe without a reader, and returns it. */
    private static Path blockProbe(Path disk) throws IOException, InterruptedException {
        Path pipe = disk.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        return Files.move(pipe, disk.resolve("worker-0/tmp/skyshard-probe"), StandardCopyOption.ATOMIC_MOVE);
    }

    /** As {@link #blockProbe}, but returns only once the successor of the worker's reconciler answers requests. */
    private Path replaceReconciler(Path disk) throws IOException, InterruptedException {
        WorkerReleases releases = cluster.getNode("worker-0").getWorkerReleases();
        // Each reconciler parses the manifest once.
        ReleaseManifest formerManifest = releases.getManifest(manifest.getHash());
        Path probe = blockProbe(disk);
        await().atMost(Duration.ofSeconds(60))
                .untilAsserted(() ->
                        assertThat(releases.getManifest(manifest.getHash())).isNotSameAs(formerManifest));
        return probe;
    }

    @Test
    void restoresUnitFromSurplusReplicaOnDiskThatHasReturned() throws Exception {
        startCluster(2, 1, Map.of());
        int unit = getPlacement().findUnits("worker-0")[0];
        administration.setDraining("worker-0", true);
        waitUntil(() -> getPlacement().findUnits("worker-0").length == 0);
        cluster.stopNode("worker-0");
        Path disk = directory.resolve("disk");
        Path surplusFile = disk.resolve("worker-0/files").resolve(getFileName(unit));
        Files.createDirectories(surplusFile.getParent());
        Files.move(directory.resolve("worker-0/files").resolve(getFileName(unit)), surplusFile);
        cluster.startNode("worker-0", Map.of("disk.extra_directories", disk.toString(), "disk.timeout", "3s"));
        Path probe = replaceReconciler(disk);
        cluster.getNode("worker-1").getFileStore().deleteByPrefix(getFileName(unit));
        assertThat(fetchRelease().getUnavailableUnitCount()).isEqualTo(1);

        try (RandomAccessFile _ = new RandomAccessFile(probe.toFile(), "rw")) {
            waitUntil(() -> hasFile("worker-1", unit));
        }
    }

    @Test
    void keepsLastReplicaOnDiskThatWasAbsentWhenItsDeletionWasDue() throws Exception {
        startCluster(2, 1, Map.of());
        int unit = getPlacement().findUnits("worker-0")[0];
        administration.setDraining("worker-0", true);
        waitUntil(() -> getPlacement().findUnits("worker-0").length == 0);
        cluster.stopNode("worker-1");
        Files.delete(directory.resolve("worker-1/files").resolve(getFileName(unit)));
        cluster.stopNode("worker-0");
        Path disk = directory.resolve("disk");
        Path surplusFile = disk.resolve("worker-0/files").resolve(getFileName(unit));
        Files.createDirectories(surplusFile.getParent());
        Files.move(directory.resolve("worker-0/files").resolve(getFileName(unit)), surplusFile);
        cluster.startNode("worker-0", Map.of("disk.extra_directories", disk.toString(), "repair.deletion_delay", "0s"));

        Path unmountedDisk = Files.move(disk, directory.resolve("unmounted"));
        // The report makes the worker check the sizes. Its deleter runs every second.
        var _ = fetchRelease();
        Thread.sleep(Duration.ofSeconds(3));
        Files.move(unmountedDisk, disk);
        await().during(Duration.ofSeconds(3)).until(() -> Files.exists(surplusFile));

        cluster.startNode("worker-1");
        waitUntil(() -> hasFile("worker-1", unit));
    }

    @Test
    void countsNoFileAsLostWhileOnlyDiskOfItsHolderIsAbsent() throws IOException {
        startCluster(2, 2, Map.of());
        ReplicatedFiles files = cluster.getNode("coordinator-0").getReplicatedFiles();
        FileReference reference = files.writeFile("jobs/job/part", new byte[1], 2);
        cluster.getNode("worker-1").getFileStore().deleteByPrefix("jobs");

        Path unmountedDisk = Files.move(directory.resolve("worker-0"), directory.resolve("unmounted"));
        assertThat(files.maintainFile(reference, 2, false).state()).isEqualTo(ReplicaState.UNSAFE);
        waitUntil(() -> fetchWorker("worker-0").getReadOnly());
        assertThat(files.maintainFile(reference, 2, false).state()).isEqualTo(ReplicaState.UNSAFE);

        Files.move(unmountedDisk, directory.resolve("worker-0"));
        assertThat(files.maintainFile(reference, 2, false).state()).isEqualTo(ReplicaState.SAFE);
    }

    @Test
    void remembersDamageWhoseMarkerIsOnHungDisk() throws Exception {
        startCluster(2, 2, Map.of());
        cluster.stopNode("worker-1");
        cluster.corruptFile("worker-0", getFileName(0));
        cluster.stopNode("worker-0");
        Path disk = directory.resolve("disk");
        Path marker = disk.resolve("worker-0/files").resolve(getFileName(0) + ".damaged");
        Files.createDirectories(marker.getParent());
        Files.createFile(marker);
        cluster.startNode("worker-0", Map.of("disk.extra_directories", disk.toString(), "disk.timeout", "3s"));
        assertThat(fetchWorker("worker-0").getMissingUnitCount()).isEqualTo(1);

        Path probe = replaceReconciler(disk);

        int missingUnitCount = fetchWorker("worker-0").getMissingUnitCount();
        try (RandomAccessFile _ = new RandomAccessFile(probe.toFile(), "rw")) {
            assertThat(missingUnitCount).isEqualTo(1);
        }
    }

    @Test
    void repairsAfterDiskHasHungDuringMetadataOutage() throws Exception {
        startCluster(2, 2, Map.of());
        Path disk = Files.createDirectory(directory.resolve("disk"));
        cluster.stopNode("worker-0");
        FileStore store = cluster.startNode(
                        "worker-0", Map.of("disk.extra_directories", disk.toString(), "disk.timeout", "3s"))
                .getFileStore();
        cluster.stopMetadata();
        Path probe = blockProbe(disk);
        waitUntil(() -> store.listDataDirectories().size() == 1);
        // An attempt to replace the reconciler fails within this time.
        Thread.sleep(Duration.ofSeconds(15));
        try (RandomAccessFile _ = new RandomAccessFile(probe.toFile(), "rw")) {
            waitUntil(() -> store.listDataDirectories().size() == 2);
            Thread.sleep(Duration.ofSeconds(15));
            cluster.startMetadata();
            Files.delete(store.resolvePath(getFileName(0)));

            waitUntil(() -> store.containsFile(getFileName(0)));
        }
    }

    @Test
    void countsFileAsLostOnlyIfItsHolderHasAllItsDisks() throws IOException {
        startCluster(2, 2, Map.of());
        ReplicatedFiles files = cluster.getNode("coordinator-0").getReplicatedFiles();
        FileReference reference = files.writeFile("jobs/job/part", new byte[1], 2);
        cluster.getNode("worker-1").getFileStore().deleteByPrefix("jobs");
        cluster.stopNode("worker-0");
        Path disk = directory.resolve("disk");
        Files.move(
                directory.resolve("worker-0/files/jobs"),
                Files.createDirectories(directory.resolve("unmounted/worker-0/files"))
                        .resolve("jobs"));
        Map<String, String> settings = Map.of("disk.extra_directories", disk.toString());
        cluster.startNode("worker-0", settings);

        assertThat(files.maintainFile(reference, 2, false).state()).isEqualTo(ReplicaState.UNSAFE);

        cluster.stopNode("worker-0");
        Files.createDirectory(disk);
        cluster.startNode("worker-0", settings);
        assertThat(files.maintainFile(reference, 2, false).state()).isEqualTo(ReplicaState.LOST);
    }

    @Test
    void abortsOnlyTheLoadThatReservedTheName() throws IOException {
        startCluster(2, 2, Map.of());
        ReleaseCatalog catalog = cluster.getNode("coordinator-0").getReleaseCatalog();
        catalog.beginLoad("dr2", new LoadRecord("releases/newer", new byte[0]));
        catalog.abortLoad("dr2", "releases/older", Duration.ZERO);
        catalog.abortLoad("dr1", manifest.getDirectory(), Duration.ZERO);
        assertThat(catalog.listReleases())
                .extracting(ReleaseStatus::state)
                .containsExactly(ReleaseState.STAGED, ReleaseState.LOADING);
        catalog.abortLoad("dr2", "releases/newer", Duration.ofMinutes(1));
        assertThat(catalog.listReleases()).hasSize(1);
    }

    @Test
    void refusesNameThatDiffersOnlyInCase() throws IOException {
        startCluster(2, 2, Map.of());
        assertThatThrownBy(() -> cluster.getNode("coordinator-0")
                        .getReleaseCatalog()
                        .beginLoad("DR1", new LoadRecord("releases/other", new byte[0])))
                .hasMessageContaining("release dr1 already exists");
    }

    @Test
    void repairsDamageThatCoordinatorReadsAndRemembersItAcrossRestart() throws IOException {
        startCluster(2, 2, Map.of());
        FileInfo file = CatalogFiles.describeFile(manifest.getUnitFiles(0).getFirst());
        cluster.stopNode("worker-1");
        cluster.corruptFile("worker-0", file.name());
        assertThatThrownBy(() -> cluster.getNode("coordinator-0")
                        .getReplicatedFiles()
                        .readFile(new FileReference(file, List.of("worker-0"))))
                .hasMessageContaining("damaged");
        Path marker = directory.resolve("worker-0/files").resolve(file.name() + ".damaged");
        waitUntil(() -> Files.exists(marker));

        cluster.stopNode("worker-0");
        cluster.startNode("worker-0");
        assertThat(fetchWorker("worker-0").getMissingUnitCount()).isEqualTo(1);
        cluster.startNode("worker-1");
        waitUntil(() -> !Files.exists(marker));
        assertThat(cluster.getNode("worker-0").getFileStore().computeFileInfo(file.name()))
                .isEqualTo(file);
    }

    @Test
    void drainsDroppedReleaseThatIsStillPinned() throws IOException {
        startCluster(3, 2, Map.of());
        ReleaseCatalog catalog = cluster.getNode("coordinator-0").getReleaseCatalog();
        try (PinnedRelease pin = catalog.pinReleaseByHash(manifest.getHash())) {
            assertThat(catalog.dropRelease("dr1", Duration.ZERO)).isFalse();
            administration.setDraining("worker-0", true);
            waitUntil(() -> pin.getPlacement().findUnits("worker-0").length == 0);
        }
    }

    @Test
    void refusesToStageValueAddedCatalogWhileDropOfItsParentIsPending() throws IOException {
        startCluster(2, 2, Map.of());
        Placement placement = getPlacement();
        ReleaseManifest dependent = TestReleases.writeRelease(cluster, "pz", placement, 10, manifest.getHash());
        // No coordinator completes the switch, because a lease with an older version stays valid.
        MetadataStore metadata = cluster.getNode("coordinator-0").getMetadataStore();
        ReleaseCatalog catalog = cluster.getNode("coordinator-0").getReleaseCatalog();
        catalog.publishRelease("dr1");
        metadata.commit(new MetadataOperation.Create(
                LeaseTable.LEASES_PATH + "/paused",
                LeaseRecord.newBuilder().setDurationMillis(3_600_000).build().toByteArray()));
        Thread drop = Thread.startVirtualThread(new FutureTask<>(() -> catalog.dropRelease("dr1", Duration.ZERO)));
        try {
            waitUntil(() -> new CatalogStore(metadata).readCatalog().catalog().hasPendingSwitch());
            assertThatThrownBy(() -> catalog.stageRelease(dependent, placement, catalog::getPlacementWorkers))
                    .hasMessageContaining("was dropped during the load");
        } finally {
            drop.interrupt();
        }
    }

    @Test
    void copiesUnitsWithFewestReplicasFirst() throws IOException {
        startCluster(4, 3, Map.of());
        Placement placement = getPlacement();
        cluster.stopNode("worker-0");
        cluster.wipeNode("worker-2");
        CompletableFuture<?> start = CompletableFuture.runAsync(() ->
                cluster.startNode("worker-2", Map.of("repair.bytes_per_second", Integer.toString(8 * FILE_BYTES))));
        Map<Boolean, List<Integer>> unitsByUrgency = Arrays.stream(placement.findUnits("worker-2"))
                .boxed()
                .collect(Collectors.partitioningBy(unit -> placement.isAssigned(unit, "worker-0")));
        waitUntil(() -> unitsByUrgency.get(true).stream().allMatch(unit -> hasFile("worker-2", unit)));
        assertThat(unitsByUrgency.get(false).stream().filter(unit -> hasFile("worker-2", unit)))
                .hasSizeLessThan(unitsByUrgency.get(false).size() / 2);
        start.join();
    }

    @Test
    void keepsMovedReplicaUntilAssignedReplicasPassTheirChecksums() throws IOException {
        startCluster(3, 2, Map.of());
        int unit = getPlacement().findUnits("worker-0")[0];
        administration.setDraining("worker-0", true);
        waitUntil(() -> fetchWorker("worker-0").getUnitCount() == 0);
        assertThat(fetchWorker("worker-0").getRequiredSurplusCount()).isZero();
        cluster.stopNode("worker-2");
        assertThat(fetchWorker("worker-0").getRequiredSurplusCount()).isPositive();
        cluster.startNode("worker-2");

        cluster.stopNode("worker-0");
        cluster.corruptFile("worker-1", getFileName(unit));
        cluster.corruptFile("worker-2", getFileName(unit));
        cluster.startNode("worker-0", Map.of("repair.deletion_delay", "0s"));
        waitUntil(() -> !hasFile("worker-0", unit));
        for (String workerId : List.of("worker-1", "worker-2")) {
            assertThat(cluster.getNode(workerId).getFileStore().computeFileInfo(getFileName(unit)))
                    .isEqualTo(CatalogFiles.describeFile(
                            manifest.getUnitFiles(unit).getFirst()));
        }
    }

    @Test
    void checksumsSurplusReplicaBeforeADrainMovesItsUnitBack() throws IOException {
        startCluster(2, 1, Map.of());
        int unit = getPlacement().findUnits("worker-0")[0];
        administration.setDraining("worker-0", true);
        waitUntil(() -> fetchWorker("worker-0").getUnitCount() == 0);
        cluster.corruptFile("worker-0", getFileName(unit));

        administration.setDraining("worker-0", false);
        administration.setDraining("worker-1", true);

        waitUntil(() -> fetchWorker("worker-1").getUnitCount() == 0);
        FileInfo expected =
                CatalogFiles.describeFile(manifest.getUnitFiles(unit).getFirst());
        assertThat(cluster.getNode("worker-0").getFileStore().computeFileInfo(expected.name()))
                .isEqualTo(expected);
    }

    @Test
    void reportRestoresMissingManifestAndPlacement() throws IOException {
        startCluster(2, 2, Map.of());
        waitUntil(() -> fetchRelease().getDegradedUnitsCount() == 0);
        Path releaseDirectory = directory.resolve("worker-0/files").resolve(manifest.getDirectory());
        LocalFileStore.deleteTree(releaseDirectory.resolve(".manifests"));
        LocalFileStore.deleteTree(releaseDirectory.resolve(".placements"));

        assertThat(fetchWorker("worker-0").getLacksReplicatedTables()).isFalse();

        assertThat(releaseDirectory.resolve(".manifests/" + manifest.getHash())).hasBinaryContent(manifest.toBytes());
        assertThat(releaseDirectory.resolve(".placements")).isNotEmptyDirectory();
    }

    @Test
    void keepsFailureDomainOfWorkerWhoseEmptyDirectoryWasCopied() throws IOException {
        startCluster(2, 2, Map.of());
        cluster.stopNode("worker-1");
        // This equals a copy of the directory from before the load.
        Files.move(directory.resolve("worker-1"), directory.resolve("worker-2"));
        LocalFileStore.deleteTree(directory.resolve("worker-2/files/releases"));

        cluster.startNode("worker-2", "worker-0", Map.of());

        assertThat(cluster.getNode("coordinator-0")
                        .getReleaseCatalog()
                        .createReplicaPolicy()
                        .listMissingWorkers())
                .containsExactly("worker-1");
    }
}
