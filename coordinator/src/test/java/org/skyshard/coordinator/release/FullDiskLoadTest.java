package org.skyshard.coordinator.release;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.ingest.proto.Phase;

class FullDiskLoadTest {
    /** Leaves space for temporary files, but none for chunks. */
    private static final Map<String, String> FULL_DISK = Map.of("disk.job_reserve_percent", "100");

    @TempDir
    Path directory;

    private LoadRequest createRequest(int replicationFactor) throws IOException {
        Files.writeString(
                directory.resolve("object.csv"),
                IntStream.range(0, 2000)
                        .mapToObj(id -> id + "," + id * 37 % 360 + "," + (id * 11 % 160 - 80))
                        .collect(Collectors.joining("\n", "id,ra,dec\n", "\n")));
        Files.writeString(directory.resolve("visit.csv"), "visit_id,seeing\n1,0.7\n");
        Path manifest = Files.writeString(
                directory.resolve("dr1.yaml"),
                "release: dr1\ntables: [{name: object, kind: partitioned, id_column: id, ra_column: ra, dec_column: dec, files: object.csv},"
                        + " {name: visit, kind: replicated, files: visit.csv}]");
        return new LoadRequest(manifest.toString(), new LoadOptions(replicationFactor, null, 1));
    }

    private static void restartWorker(LoadCluster cluster, String workerId, Map<String, String> settings) {
        cluster.shutDownWorker(workerId);
        cluster.startWorker(workerId, settings);
    }

    private static double sumBytes(StoredRelease release, String workerId) {
        return Arrays.stream(release.placement().findUnits(workerId))
                .boxed()
                .flatMap(unit -> release.manifest().getUnitFiles(unit).stream())
                .mapToDouble(file -> (double) file.size())
                .sum();
    }

    @Test
    void refusesALoadThatCannotFitBeforeItReadsARow() throws IOException {
        try (LoadCluster cluster = new LoadCluster(directory)) {
            restartWorker(cluster, "worker-1", FULL_DISK);

            cluster.getReleases().startLoad(createRequest(3));

            assertThat(cluster.waitForLoad("dr1").message())
                    .containsPattern("release dr1 does not fit: worker worker-1 needs [1-9]\\d+ bytes and has 0 free");
            assertThat(cluster.listUnitFiles("dr1", Phase.READ_KEYS)).isEmpty();
            assertThat(cluster.getReleases().listReleases()).isEmpty();
        }
    }

    @Test
    void refusesAnAppendThatCannotFitAndKeepsItsBase() throws IOException {
        try (LoadCluster cluster = new LoadCluster(directory)) {
            cluster.getReleases().startLoad(createRequest(3));
            cluster.readRelease("dr1");
            restartWorker(cluster, "worker-1", FULL_DISK);
            Files.writeString(directory.resolve("night.csv"), "id,ra,dec\n5000,100,20\n5001,300,-20\n");
            Path manifest = Files.writeString(
                    directory.resolve("dr2.yaml"),
                    "release: dr2\nbase: dr1\ntables: [{name: object, mode: append, files: night.csv}]");

            cluster.getReleases().startLoad(new LoadRequest(manifest.toString(), new LoadOptions(3, null, null)));

            assertThat(cluster.waitForLoad("dr2").message()).contains("release dr2 does not fit: worker worker-1");
            assertThat(cluster.getCoordinator().getReleaseCatalog().verifyRelease("dr1"))
                    .isEmpty();
        }
    }

    @Test
    void placesALoadAroundAFullWorkerAndByWeight() throws IOException {
        try (LoadCluster cluster = new LoadCluster(directory)) {
            restartWorker(cluster, "worker-0", FULL_DISK);
            restartWorker(cluster, "worker-1", Map.of("placement.weight", "1000"));
            restartWorker(cluster, "worker-2", Map.of("placement.weight", "3000t"));

            cluster.getReleases()
                    .startGeneration(GenerateRequest.createDefault("dr1", 2000, new LoadOptions(1, null, 1)));

            StoredRelease release = cluster.readRelease("dr1");
            assertThat(release.placement().getWorkerIds()).containsExactly("worker-1", "worker-2");
            assertThat(sumBytes(release, "worker-2") / sumBytes(release, "worker-1"))
                    .isBetween(2.5, 3.5);
        }
    }

    @Test
    void namesTheFullDiskAndResumesOnAnAddedWorker() throws IOException {
        try (LoadCluster cluster = new LoadCluster(directory)) {
            CompletableFuture<Void> writeStart = new CompletableFuture<>();
            CompletableFuture<Void> restart = new CompletableFuture<>();
            cluster.setUnitListener((workerId, phase) -> {
                if (phase == Phase.WRITE_INDEX && writeStart.complete(null)) {
                    restart.join();
                }
            });
            LoadRequest request = createRequest(3);
            cluster.getReleases().startLoad(request);
            writeStart.join();
            try {
                restartWorker(cluster, "worker-1", FULL_DISK);
            } finally {
                restart.complete(null);
            }
            assertThat(cluster.waitForLoad("dr1").message())
                    .contains(
                            "worker worker-1: the disk is full",
                            directory.resolve("worker-1").toString(),
                            "resume");
            int chunkCount = cluster.listUnitFiles("dr1", Phase.WRITE_CHUNKS).size();

            cluster.startWorker("worker-3");
            cluster.getReleases().startLoad(request);

            Placement placement = cluster.readRelease("dr1").placement();
            assertThat(placement.getReplicas(placement.getUnitCount() - 1))
                    .containsExactlyInAnyOrderElementsOf(List.of("worker-0", "worker-2", "worker-3"));
            assertThat(placement.findUnits("worker-1").length).isBetween(1, chunkCount);
        }
    }
}
