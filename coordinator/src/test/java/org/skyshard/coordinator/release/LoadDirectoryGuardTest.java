package org.skyshard.coordinator.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.release.CatalogFiles;
import org.skyshard.cluster.release.CatalogStore;
import org.skyshard.cluster.release.LoadRecord;
import org.skyshard.cluster.release.ReleaseState;
import org.skyshard.common.ErrorCode;
import org.skyshard.coordinator.job.store.StoreGeneration;
import org.skyshard.ingest.proto.LoadSettings;
import org.skyshard.ingest.proto.Phase;

/** Older metadata shows a release as LOADING that newer metadata has staged. */
class LoadDirectoryGuardTest {
    private static final String GENERATION_PATH = "/job-generation";

    @TempDir
    static Path directory;

    private static LoadCluster cluster;
    private static MetadataStore metadata;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new LoadCluster(directory);
        metadata = cluster.getCoordinator().getMetadataStore();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void repeatedCommandKeepsStagedFiles() throws IOException {
        LoadRequest request = createRequest("repeated");
        StoredRelease staged = loadAndRollBack("repeated", request);
        endGeneration();
        writeRows("repeated", 3);

        cluster.getReleases().startLoad(request);

        assertThat(cluster.readRelease("repeated").readRows("t")).containsExactly(List.of(1L, 2.5, 3.5));
        staged.assertReplicasIntact();
    }

    @Test
    void takeoverKeepsStagedFiles() throws IOException {
        LoadRequest request = createRequest("resumed");
        StoredRelease staged = loadAndRollBack("resumed", request);
        endGeneration();

        new StoredLoads(metadata)
                .putLoad(StoredLoads.encodeOptions(LoadOptions.DEFAULT)
                        .setManifestPath(request.manifest())
                        .setRelease("resumed")
                        .setOwner("former-coordinator@1")
                        .setDirectory(staged.manifest().getDirectory())
                        .build());

        await().atMost(Duration.ofMinutes(1))
                .until(() -> cluster.getCoordinator()
                        .getReleaseCatalog()
                        .findLoad("resumed")
                        .isEmpty());
        assertThat(cluster.readRelease("resumed").manifest().getDirectory())
                .isNotEqualTo(staged.manifest().getDirectory());
        staged.assertReplicasIntact();
    }

    @Test
    void invalidInputKeepsStagedFiles() throws IOException {
        LoadRequest request = createRequest("invalid");
        StoredRelease staged = loadAndRollBack("invalid", request);
        endGeneration();
        writeRows("invalid", 99);

        cluster.getReleases().startLoad(request);

        assertThat(cluster.waitForLoad("invalid").errorCode()).isEqualTo(ErrorCode.INVALID_INPUT);
        assertThat(hasTombstone(staged)).isFalse();
        staged.assertReplicasIntact();
    }

    @Test
    void dropKeepsStagedFiles() throws IOException {
        StoredRelease staged = loadAndRollBack("dropped", createRequest("dropped"));
        endGeneration();

        assertThat(cluster.getReleases().dropRelease("dropped")).isTrue();

        assertThat(hasTombstone(staged)).isFalse();
        staged.assertReplicasIntact();
    }

    @Test
    void workerThatJoinsTheResumedLoadKeepsItsReplicatedTable() throws IOException {
        createRequest("joined");
        Path manifest = Files.writeString(
                directory.resolve("joined.yaml"),
                "- {name: r, kind: replicated, files: joined.csv}\n",
                StandardOpenOption.APPEND);
        LoadRequest request = new LoadRequest(manifest.toString(), null);
        StoredRelease staged = loadAndRollBack("joined", request);
        Path table = cluster.getFileRoot("worker-2")
                .resolve(staged.manifest().getReplicatedFiles().getFirst().name());
        byte[] expectedBytes = Files.readAllBytes(table);
        keepManifestOnlyOnStoppedWorkers(staged, List.of("worker-2"));
        writeRows("joined", 3);
        AtomicBoolean hasJoined = new AtomicBoolean();
        cluster.setUnitListener((_, phase) -> {
            if (phase == Phase.WRITE_CHUNKS && !hasJoined.getAndSet(true)) {
                cluster.startWorker("worker-2");
            }
        });

        cluster.getReleases().startLoad(request);

        assertThat(cluster.readRelease("joined").manifest().getDirectory())
                .isNotEqualTo(staged.manifest().getDirectory());
        assertThat(table).hasBinaryContent(expectedBytes);
    }

    @Test
    void dropKeepsFilesThatOnlyAbsentWorkersHaveStaged() throws IOException {
        StoredRelease staged = loadAndRollBack("absent", createRequest("absent"));
        List<String> stoppedIds = List.of("worker-1", "worker-2");
        keepManifestOnlyOnStoppedWorkers(staged, stoppedIds);

        boolean isDropped = cluster.getReleases().dropRelease("absent");
        stoppedIds.forEach(cluster::startWorker);

        assertThat(isDropped).isTrue();
        assertThat(hasTombstone(staged)).isFalse();
    }

    /** The drop of a base deletes its manifest, and keeps the files that derived releases share. */
    @Test
    void dropKeepsStagedFilesWhoseManifestWasDeleted() throws IOException {
        StoredRelease staged = loadAndRollBack("shared", createRequest("shared"));
        keepManifestOnlyOnStoppedWorkers(staged, List.of());

        assertThat(cluster.getReleases().dropRelease("shared")).isTrue();

        assertThat(hasTombstone(staged)).isFalse();
    }

    /** If a worker is stopped, the others lose the whole directory, as if they had missed the load. Also ends the generation. */
    private static void keepManifestOnlyOnStoppedWorkers(StoredRelease staged, List<String> stoppedIds) {
        stoppedIds.forEach(cluster::shutDownWorker);
        await().until(() ->
                cluster.getCoordinator().getMembership().getWorkers().size()
                        == LoadCluster.WORKER_IDS.size() - stoppedIds.size());
        String releaseDirectory = staged.manifest().getDirectory();
        assertThat(cluster.getCoordinator()
                        .getReplicatedFiles()
                        .deleteByPrefix(
                                stoppedIds.isEmpty()
                                        ? CatalogFiles.getManifestDirectory(releaseDirectory)
                                        : releaseDirectory))
                .isTrue();
        endGeneration();
    }

    /** The same state follows a coordinator's crash between the manifest's write and the commit. */
    @Test
    void dropWithinOneGenerationDeletesFiles() throws IOException {
        StoredRelease staged = loadAndRollBack("crashed", createRequest("crashed"));

        assertThat(cluster.getReleases().dropRelease("crashed")).isTrue();

        assertThat(hasTombstone(staged)).isTrue();
    }

    @Test
    void loadWithoutManifestKeepsItsDirectoryInANewGeneration() throws IOException {
        LoadDirectoryGuard guard = new LoadDirectoryGuard(
                metadata,
                cluster.getCoordinator().getReplicatedFiles(),
                cluster.getCoordinator().getReleaseCatalog());
        cluster.getCoordinator()
                .getReleaseCatalog()
                .beginLoad(
                        "unstaged",
                        new LoadRecord("releases/unstaged", guard.createRecordData(LoadSettings.getDefaultInstance())));
        endGeneration();

        assertThat(guard.relocateIfStaged(
                        "unstaged", cluster.getCoordinator().getMembership().getWorkers()))
                .map(LoadRecord::directory)
                .contains("releases/unstaged");
    }

    /** Stages a release, and then restores the catalog and the load's record as they were during the load. */
    private static StoredRelease loadAndRollBack(String name, LoadRequest request) {
        Map<String, byte[]> backup = new ConcurrentHashMap<>();
        cluster.setUnitListener((_, phase) -> {
            if (phase == Phase.WRITE_CHUNKS) {
                LoadRecord load = cluster.getCoordinator()
                        .getReleaseCatalog()
                        .findLoad(name)
                        .orElseThrow();
                backup.put(getMetadataPath("loads", load.directory()), load.data());
                backup.put(
                        CatalogStore.CATALOG_PATH,
                        metadata.getValue(CatalogStore.CATALOG_PATH)
                                .orElseThrow()
                                .data());
            }
        });
        cluster.getReleases().startLoad(request);
        StoredRelease staged = cluster.readRelease(name);
        cluster.setUnitListener((_, _) -> {});
        await().atMost(Duration.ofMinutes(1))
                .until(() -> new StoredLoads(metadata).listEntries().isEmpty());
        await().atMost(Duration.ofMinutes(1))
                .until(() -> cluster.listUnitFiles(name, Phase.WRITE_CHUNKS).isEmpty());
        String loadPath = getMetadataPath("loads", staged.manifest().getDirectory());
        metadata.commit(
                new MetadataOperation.Update(
                        CatalogStore.CATALOG_PATH,
                        backup.get(CatalogStore.CATALOG_PATH),
                        MetadataOperation.ANY_VERSION),
                new MetadataOperation.Create(loadPath, backup.get(loadPath)),
                new MetadataOperation.Delete(
                        "/releases/pins/" + staged.manifest().getHash(), MetadataOperation.ANY_VERSION));
        await().atMost(Duration.ofMinutes(1))
                .until(() -> cluster.getReleases().listReleases().stream()
                        .anyMatch(release -> release.name().equals(name) && release.state() == ReleaseState.LOADING));
        return staged;
    }

    private static void endGeneration() {
        new StoreGeneration(metadata).fetchCurrentToken();
        metadata.commit(
                new MetadataOperation.Delete(
                        GENERATION_PATH + "/"
                                + metadata.listChildren(GENERATION_PATH).getFirst(),
                        MetadataOperation.ANY_VERSION),
                new MetadataOperation.Create(GENERATION_PATH + "/" + UUID.randomUUID(), new byte[0]));
    }

    private static boolean hasTombstone(StoredRelease release) {
        return metadata.getValue(
                        getMetadataPath("tombstones", release.manifest().getDirectory()))
                .isPresent();
    }

    private static String getMetadataPath(String kind, String releaseDirectory) {
        return "/releases/" + kind + "/" + Path.of(releaseDirectory).getFileName();
    }

    private static LoadRequest createRequest(String name) throws IOException {
        writeRows(name, 2);
        String manifest = "release: " + name + "\ntables:\n- {name: t, kind: partitioned, files: " + name
                + ".csv, id_column: id, ra_column: ra, dec_column: dec}\n";
        return new LoadRequest(
                Files.writeString(directory.resolve(name + ".yaml"), manifest).toString(), null);
    }

    /** Keeps the file's size and modification time, so that the load can be resumed. */
    private static void writeRows(String name, int declination) throws IOException {
        Path file = Files.writeString(
                directory.resolve(name + ".csv"),
                "id,ra,dec\n1,2.5," + declination + (declination < 10 ? ".50\n" : ".5\n"));
        Files.setLastModifiedTime(file, FileTime.fromMillis(1_000_000));
    }
}
