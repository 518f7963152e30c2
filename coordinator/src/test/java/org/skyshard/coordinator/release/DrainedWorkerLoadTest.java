package org.skyshard.coordinator.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.cluster.release.CatalogStore;

class DrainedWorkerLoadTest {
    @TempDir
    Path directory;

    @Test
    void runsNoUnitOfAnAppendOnADrainedWorker() throws IOException {
        Files.writeString(directory.resolve("base.csv"), "id,ra,dec\n1,10,10\n2,200,-10\n");
        Files.writeString(directory.resolve("night.csv"), "id,ra,dec\n3,100,20\n4,300,-20\n");
        try (LoadCluster cluster = new LoadCluster(directory)) {
            loadRelease(
                    cluster,
                    "v1",
                    "tables: [{name: object, kind: partitioned, id_column: id, ra_column: ra, dec_column: dec, files: base.csv}]");
            new CatalogStore(cluster.getCoordinator().getMetadataStore()).setDraining("worker-2", true);
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> cluster.getCoordinator()
                                    .getReleaseCatalog()
                                    .getDrainingWorkerIds()
                                    .contains("worker-2")
                            && cluster.readRelease("v1").placement().findUnits("worker-2").length == 0);
            List<String> workerIds = new CopyOnWriteArrayList<>();
            cluster.setUnitListener((workerId, _) -> workerIds.add(workerId));

            loadRelease(cluster, "v2", "base: v1\ntables: [{name: object, mode: append, files: night.csv}]");

            assertThat(workerIds).isNotEmpty().doesNotContain("worker-2");
        }
    }

    @Test
    void runsNoUnitOfAnAppendOnAWorkerWithAFullDisk() throws IOException {
        Files.writeString(directory.resolve("base.csv"), "id,ra,dec\n1,10,10\n2,200,-10\n");
        Files.writeString(directory.resolve("night.csv"), "id,ra,dec\n3,100,20\n4,300,-20\n");
        try (LoadCluster cluster = new LoadCluster(directory)) {
            loadRelease(
                    cluster,
                    "v1",
                    "tables: [{name: object, kind: partitioned, id_column: id, ra_column: ra, dec_column: dec, files: base.csv}]");
            cluster.shutDownWorker("worker-1");
            cluster.startWorker("worker-1", Map.of("disk.reserved_bytes", Long.toString(Long.MAX_VALUE / 2)));
            List<String> workerIds = new CopyOnWriteArrayList<>();
            cluster.setUnitListener((workerId, _) -> workerIds.add(workerId));
            Path manifest = Files.writeString(
                    directory.resolve("v2.yaml"),
                    "release: v2\nbase: v1\ntables: [{name: object, mode: append, files: night.csv}]");

            cluster.getReleases().startLoad(new LoadRequest(manifest.toString(), new LoadOptions(2, null, null)));

            assertThat(cluster.waitForLoad("v2").state()).isEqualTo(LoadStatus.State.STAGED);
            assertThat(workerIds).isNotEmpty().doesNotContain("worker-1");
        }
    }

    /** With three workers, each is a holder of the manifest. */
    @ParameterizedTest
    @ValueSource(strings = {"append", "replace"})
    void copiesNoReplicatedTableToAWorkerWithAFullDisk(String mode) throws IOException {
        Files.writeString(directory.resolve("base.csv"), "id,ra,dec\n1,10,10\n2,200,-10\n");
        Files.writeString(directory.resolve("night.csv"), "id,ra,dec\n3,100,20\n4,300,-20\n");
        Files.writeString(directory.resolve("visit.csv"), "visit_id,seeing\n1,0.7\n");
        Files.writeString(directory.resolve("new_visit.csv"), "visit_id,seeing\n2,0.8\n");
        try (LoadCluster cluster = new LoadCluster(directory)) {
            loadRelease(
                    cluster,
                    "v1",
                    "tables: [{name: object, kind: partitioned, id_column: id, ra_column: ra, dec_column: dec, files: base.csv},"
                            + " {name: visit, kind: replicated, files: visit.csv}]");
            cluster.shutDownWorker("worker-1");
            cluster.startWorker("worker-1", Map.of("disk.reserved_bytes", Long.toString(Long.MAX_VALUE / 2)));
            Path manifest = Files.writeString(
                    directory.resolve("v2.yaml"),
                    "release: v2\nbase: v1\ntables: [{name: object, mode: append, files: night.csv}, {name: visit, mode: "
                            + mode + ", files: new_visit.csv}]");

            cluster.getReleases().startLoad(new LoadRequest(manifest.toString(), new LoadOptions(2, null, null)));

            assertThat(cluster.waitForLoad("v2").state()).isEqualTo(LoadStatus.State.STAGED);
            String fileName = cluster.readRelease("v2")
                    .manifest()
                    .getReplicatedFiles()
                    .getFirst()
                    .name();
            for (String workerId : List.of("worker-0", "worker-2")) {
                assertThat(cluster.getFileRoot(workerId).resolve(fileName)).isRegularFile();
            }
        }
    }

    private void loadRelease(LoadCluster cluster, String name, String manifest) throws IOException {
        Path path = Files.writeString(directory.resolve(name + ".yaml"), "release: " + name + "\n" + manifest);
        cluster.getReleases().startLoad(new LoadRequest(path.toString(), new LoadOptions(2, null, null)));
        cluster.readRelease(name);
    }
}
