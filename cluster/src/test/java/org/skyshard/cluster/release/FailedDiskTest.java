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
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.ClusterAdministration;
import org.skyshard.cluster.InProcessCluster;
import org.skyshard.cluster.file.DataDirectory;
import org.skyshard.cluster.file.FileReference;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.file.ReplicaState;
import org.skyshard.cluster.file.ReplicatedFiles;
import org.skyshard.cluster.proto.WorkerReplication;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.storage.release.ReleaseManifest;

/** The probes of a disk of worker-0 fail, while its files keep their sizes. */
@Tag("process")
class FailedDiskTest {
    private static final int UNIT_COUNT = 8;
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @TempDir
    Path directory;

    private InProcessCluster cluster;
    private ClusterAdministration administration;
    private ReleaseManifest manifest;
    private ReplicatedFiles files;
    private FileReference jobFile;

    private void startCluster(int replicationFactor) throws IOException {
        cluster = new InProcessCluster(directory, Map.of());
        files = cluster.startNode("coordinator-0").getReplicatedFiles();
        cluster.startWorkers(2);
        administration = new ClusterAdministration(cluster.getMetadataAddresses(), null);
        manifest = TestReleases.loadRelease(cluster, "dr1", UNIT_COUNT, replicationFactor, 1000);
        jobFile = files.writeFile("jobs/job/part", new byte[1], 2);
    }

    @AfterEach
    void stopCluster() {
        administration.close();
        cluster.close();
    }

    /** Moves all files of worker-0 to an extra disk, and returns its data directory there. */
    private Path moveFilesToExtraDisk() throws IOException {
        cluster.stopNode("worker-0");
        Path disk = Files.createDirectories(directory.resolve("disk/worker-0"));
        Files.move(directory.resolve("worker-0/files"), disk.resolve("files"));
        cluster.startNode(
                "worker-0", Map.of("disk.extra_directories", disk.getParent().toString(), "disk.timeout", "12s"));
        return disk;
    }

    /** Address 0 of a process is not mapped, so a read of it gives EIO. */
    private static void failReadProbe(Path disk) throws IOException {
        Files.delete(disk.resolve(DataDirectory.IDENTITY_FILE_NAME));
        Files.createSymbolicLink(disk.resolve(DataDirectory.IDENTITY_FILE_NAME), Path.of("/proc/self/mem"));
    }

    private WorkerReplication fetchWorker() {
        return administration.fetchReplicationReport().getWorkers(0);
    }

    @Test
    void countsNoReplicaOnTheOnlyDiskOnceItFailsReads() throws IOException {
        startCluster(2);

        failReadProbe(directory.resolve("worker-0"));

        assertThat(fetchWorker().getMissingUnitCount()).isEqualTo(UNIT_COUNT);
        assertThat(files.maintainFile(jobFile, 2, false).damagedHolderIds()).containsExactly("worker-0");
        assertThatThrownBy(() -> cluster.getNode("worker-1")
                        .getRemoteFiles()
                        .copyFile(
                                cluster.getNode("worker-0").getLocalNode(),
                                jobFile.file(),
                                List.of(cluster.getNode("worker-1").getLocalNode())))
                .isInstanceOfSatisfying(
                        SkyshardException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.RESOURCE_EXHAUSTED));
    }

    @Test
    void repairsADamagedManifestOnceItsDiskIsWritableAgain() throws IOException {
        startCluster(2);
        Path manifestFile;
        try (Stream<Path> paths =
                Files.list(directory.resolve("worker-0/files/" + manifest.getDirectory() + "/.manifests"))) {
            manifestFile = paths.findFirst().orElseThrow();
        }
        byte[] contents = Files.readAllBytes(manifestFile);
        Path temporaryDirectory = directory.resolve("worker-0/tmp");
        await().ignoreExceptions().untilAsserted(() -> LocalFileStore.deleteTree(temporaryDirectory));
        Files.write(manifestFile, new byte[contents.length]);

        assertThat(cluster.getNode("coordinator-0").getReleaseCatalog().verifyRelease("dr1"))
                .anyMatch(problem -> problem.contains("cannot be repaired"));
        Files.createDirectory(temporaryDirectory);

        await().atMost(TIMEOUT).untilAsserted(() -> assertThat(manifestFile).hasBinaryContent(contents));
    }

    @Test
    void copiesTheReplicasOfAnUnreadableDiskFromPeers() throws IOException {
        startCluster(2);

        failReadProbe(moveFilesToExtraDisk());

        await().atMost(TIMEOUT)
                .until(() -> fetchWorker().getMissingUnitCount() == 0
                        && !fetchWorker().getLacksReplicatedTables());
        assertThat(files.maintainFile(jobFile, 2, false).state()).isEqualTo(ReplicaState.SAFE);
        Path healthyRoot = directory.resolve("worker-0/files");
        assertThat(manifest.streamFiles())
                .allSatisfy(file -> assertThat(healthyRoot.resolve(file.name())).exists());
        assertThat(healthyRoot.resolve(jobFile.file().name())).exists();
    }

    @Test
    void copiesTheLastReplicasOffAReadOnlyDisk() throws IOException {
        startCluster(1);
        cluster.getNode("worker-1").getFileStore().deleteByPrefix("jobs");
        Path disk = moveFilesToExtraDisk();

        await().ignoreExceptions().untilAsserted(() -> LocalFileStore.deleteTree(disk.resolve("tmp")));

        await().atMost(TIMEOUT)
                .until(() -> ((LocalFileStore) cluster.getNode("worker-0").getFileStore()).hasReadOnlyDisk());
        await().atMost(TIMEOUT).until(() -> fetchWorker().getMissingUnitCount() == 0);
        assertThat(files.maintainFile(jobFile, 2, false).state()).isEqualTo(ReplicaState.SAFE);
        assertThat(directory.resolve("worker-0/files").resolve(jobFile.file().name()))
                .exists();
        assertThat(manifest.streamFiles()
                        .filter(file -> Files.exists(disk.resolve("files").resolve(file.name()))
                                && file.name().contains("chunk")))
                .isNotEmpty()
                .allSatisfy(
                        file -> assertThat(directory.resolve("worker-0/files").resolve(file.name()))
                                .exists());
    }
}
