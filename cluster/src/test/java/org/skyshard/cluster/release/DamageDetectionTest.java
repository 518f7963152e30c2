package org.skyshard.cluster.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.ClusterAdministration;
import org.skyshard.cluster.ClusterRuntime;
import org.skyshard.cluster.InProcessCluster;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.common.io.IoClass;
import org.skyshard.storage.release.ReleaseManifest;

/** Damage that keeps a file's size, on a worker that has the only replica. */
@Tag("process")
class DamageDetectionTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @TempDir
    Path directory;

    private InProcessCluster cluster;
    private ClusterRuntime coordinator;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new InProcessCluster(directory, Map.of());
        coordinator = cluster.startNode("coordinator-0");
        cluster.startWorkers(2);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    /** A directory of the file's size fails each read, as a bad sector does. */
    @Test
    void stopsCountingAReplicaThatFailsAPeersRead() throws IOException {
        Path unreadablePath = Files.createDirectory(directory.resolve("unreadable"));
        Files.createFile(unreadablePath.resolve("entry"));
        String name = loadFile((int) Files.size(unreadablePath));
        Path path = directory.resolve("worker-0/files").resolve(name);
        Files.delete(path);
        Files.move(unreadablePath, path);
        assertThat(fetchMissingUnitCount()).isZero();

        assertThatThrownBy(() -> {
                    try (InputStream input = coordinator
                            .getRemoteFiles()
                            .openRange(cluster.getNode("worker-0").getLocalNode(), name, 0, -1, IoClass.REPAIR)) {
                        var _ = input.readAllBytes();
                    }
                })
                .isNotNull();

        assertThat(fetchMissingUnitCount()).isEqualTo(1);
    }

    @Test
    void remembersDamageWhoseMarkerCannotBeWritten() throws IOException {
        String name = loadFile(1000);
        FileInfo jobFile = cluster.getNode("worker-0").getFileStore().writeFile("jobs/job/result/part", new byte[9]);
        cluster.corruptFile("worker-0", name);
        cluster.corruptFile("worker-0", jobFile.name());
        Path temporaryDirectory = directory.resolve("worker-0/tmp");
        await().atMost(TIMEOUT).ignoreExceptions().until(() -> {
            LocalFileStore.deleteTree(temporaryDirectory);
            return Files.isRegularFile(Files.createFile(temporaryDirectory));
        });
        assertThat(verifyFile(jobFile, true)).isFalse();
        assertThat(coordinator.getReleaseCatalog().verifyRelease("v0")).isNotEmpty();
        await().atMost(TIMEOUT)
                .until(() -> coordinator
                                .getMetadataStore()
                                .listChildren("/cluster/damaged-files/worker-0")
                                .size()
                        == 2);

        cluster.stopNode("worker-0");
        Files.delete(temporaryDirectory);
        cluster.startNode("worker-0");

        assertThat(fetchMissingUnitCount()).isEqualTo(1);
        assertThat(verifyFile(jobFile, false)).isFalse();
    }

    private boolean verifyFile(FileInfo file, boolean verifyChecksum) {
        return coordinator
                .getRemoteFiles()
                .verifyFile(cluster.getNode("worker-0").getLocalNode(), file, verifyChecksum);
    }

    /** Returns the name of a unit's file on worker-0 in a new release. */
    private String loadFile(int fileBytes) throws IOException {
        ReleaseManifest manifest = TestReleases.loadRelease(cluster, "v0", 12, 1, fileBytes);
        try (PinnedRelease pin = coordinator.getReleaseCatalog().pinReleaseByHash(manifest.getHash())) {
            return manifest.getUnitFiles(pin.getPlacement().findUnits("worker-0")[0])
                    .getFirst()
                    .name();
        }
    }

    private int fetchMissingUnitCount() {
        try (ClusterAdministration administration = new ClusterAdministration(cluster.getMetadataAddresses(), null)) {
            return administration.fetchReplicationReport().getWorkers(0).getMissingUnitCount();
        }
    }
}
