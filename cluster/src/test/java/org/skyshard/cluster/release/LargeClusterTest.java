package org.skyshard.cluster.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.ClusterRuntime;
import org.skyshard.cluster.InProcessCluster;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.placement.PlacementPlanner;
import org.skyshard.storage.proto.ChunkEntry;
import org.skyshard.storage.proto.ChunkTableEntry;
import org.skyshard.storage.proto.FileEntry;
import org.skyshard.storage.proto.ManifestEntry;
import org.skyshard.storage.release.ReleaseManifest;

/**
 * Many worker runtimes in one JVM against a real metadata member. It prints the time of each step; for larger sizes
 * set the system properties {@code skyshard.workers}, {@code skyshard.chunks} and {@code skyshard.file_spacing}.
 */
class LargeClusterTest {
    private static final int WORKER_COUNT = Integer.getInteger("skyshard.workers", 12);
    private static final int CHUNK_COUNT = Integer.getInteger("skyshard.chunks", 2400);

    /** Only one chunk in this many has a file, which keeps the number of fsync calls moderate. */
    private static final int FILE_SPACING = Integer.getInteger("skyshard.file_spacing", 20);

    private static void measureStep(String description, Runnable step) {
        long startNanos = System.nanoTime();
        step.run();
        System.out.printf("%s: %d ms%n", description, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    }

    private static ReleaseManifest writeRelease(InProcessCluster cluster, Placement placement) throws IOException {
        ManifestEntry.Builder manifest = ManifestEntry.newBuilder()
                .setFormatVersion(ReleaseManifest.FORMAT_VERSION)
                .setName("dr1")
                .setDirectory("releases/dr1");
        for (int unit = 0; unit < CHUNK_COUNT; unit++) {
            ChunkEntry.Builder chunk = ChunkEntry.newBuilder().setId(unit);
            if (unit % FILE_SPACING == 0) {
                Path path = cluster.getNode(placement.getReplicas(unit).getFirst())
                        .getFileStore()
                        .resolvePath("releases/dr1/" + unit);
                Files.createDirectories(path.getParent());
                Files.write(path, new byte[1]);
                chunk.addTables(ChunkTableEntry.newBuilder()
                        .setRows(FileEntry.newBuilder()
                                .setName(Integer.toString(unit))
                                .setSize(1)
                                .setChecksum(
                                        FileInfo.describeBytes("", new byte[1]).checksum())));
            }
            manifest.addChunks(chunk.build().toByteString());
        }
        return ReleaseManifest.parse(manifest.build().toByteArray());
    }

    @Test
    void recoversFromRestartOfAllWorkersAndLossOfOne(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster =
                new InProcessCluster(directory, Map.of("repair.delay", "1h", "metadata.session_timeout", "30s"))) {
            ClusterRuntime coordinator = cluster.startNode("coordinator-0");
            ReleaseCatalog catalog = coordinator.getReleaseCatalog();
            measureStep("start workers", () -> cluster.startWorkers(WORKER_COUNT));
            catalog.beginLoad("dr1", new LoadRecord("releases/dr1", new byte[0]));
            long[] unitBytes = IntStream.range(0, CHUNK_COUNT)
                    .mapToLong(unit -> unit % FILE_SPACING == 0 ? 1 : 0)
                    .toArray();
            Placement placement = PlacementPlanner.createPlacement(unitBytes, catalog.getPlacementWorkers(), 3);
            ReleaseManifest manifest = writeRelease(cluster, placement);
            measureStep("stage", () -> catalog.stageRelease(manifest, placement, catalog::getPlacementWorkers));
            measureStep("publish", () -> catalog.publishRelease("dr1"));

            measureStep(
                    "stop workers",
                    () -> Concurrency.mapInParallel(placement.getWorkerIds(), id -> {
                        cluster.stopNode(id);
                        return id;
                    }));
            measureStep("restart workers", () -> cluster.startWorkers(WORKER_COUNT));
            assertThat(coordinator.getMembership().getWorkers()).hasSize(WORKER_COUNT);

            cluster.wipeNode("worker-0");
            new CatalogStore(coordinator.getMetadataStore()).setDraining("worker-0", true);
            try (PinnedRelease pin = catalog.pinRelease(null)) {
                measureStep(
                        "replace a worker",
                        () -> await().atMost(Duration.ofMinutes(3))
                                .until(() -> !pin.getPlacement().getWorkerIds().contains("worker-0")));
            }
            assertThat(catalog.verifyRelease("dr1")).isEmpty();
        }
    }
}
