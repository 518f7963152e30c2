package org.skyshard.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;

/** Workers with three data directories each. */
class DataDirectoriesTest {
    private static final String QUERY =
            "SELECT o.object_id, o.r_psf_flux, COUNT(*), SUM(d.psf_flux) FROM object o JOIN detection d ON d.object_id = o.object_id GROUP BY 1, 2 ORDER BY 1";

    @Test
    void restoresTheReplicasOfALostDiskOnTheOthers(@TempDir Path directory) throws Exception {
        Path second = Files.createDirectory(directory.resolve("second"));
        Path third = Files.createDirectory(directory.resolve("third"));
        try (ProcessCluster cluster = ProcessCluster.startCluster(
                        directory.resolve("cluster"), 1, 1, 2, Map.of("disk.extra_directories", second + "," + third));
                TapClient client = new TapClient(cluster.getUrl(0))) {
            runRelease(client, "generate dr1 --objects 4000 --chunk-size 150kB --publish");
            List<List<String>> expected = client.fetchRows(QUERY);
            String jobId = client.waitForJob(client.submitJob(new TapQuery(QUERY, "csv")))
                    .checkCompleted()
                    .id();
            List<Path> disks = List.of(
                    cluster.getNode("worker-0").getDataDirectory(),
                    second.resolve("worker-0"),
                    third.resolve("worker-0"));
            long fileCount = countChunkFiles(disks);
            for (Path disk : disks) {
                assertThat(countChunkFiles(List.of(disk))).isGreaterThan(fileCount / 10);
            }

            Files.move(disks.getLast(), directory.resolve("lost"));
            Files.createFile(disks.getLast());
            assertThat(client.fetchRows(QUERY)).isEqualTo(expected);
            await().atMost(Duration.ofMinutes(2))
                    .ignoreExceptions()
                    .until(() -> ProcessCluster.runCommand(
                                                    "cluster",
                                                    "health",
                                                    "--dir",
                                                    cluster.getDirectory().toString())
                                            .exitStatus()
                                    == 0
                            && countChunkFiles(disks) == fileCount);

            cluster.killNodes("worker-0");
            cluster.restartNodes("worker-0");
            assertThat(client.openResult(jobId).readCsvRows()).isEqualTo(expected);
            cluster.killNodes("worker-1");
            assertThat(client.fetchRows(QUERY)).hasSizeGreaterThan(3000).isEqualTo(expected);
        }
    }

    private static void runRelease(TapClient client, String arguments) throws IOException {
        var _ = ProcessCluster.runCommand(("release " + arguments + " --url " + client.getBaseUrl()).split(" "))
                .getSuccessfulOutput();
    }

    private static long countChunkFiles(List<Path> disks) throws IOException {
        long count = 0;
        for (Path disk : disks) {
            try (Stream<Path> paths = Files.walk(disk)) {
                count += paths.filter(path -> path.toString().endsWith(".parquet"))
                        .count();
            }
        }
        return count;
    }
}
