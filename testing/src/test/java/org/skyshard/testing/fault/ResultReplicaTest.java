package org.skyshard.testing.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.coordinator.release.GenerateRequest;
import org.skyshard.coordinator.release.LoadOptions;
import org.skyshard.testing.ProcessCluster;

/** Follows the replicas of one result on the workers' disks. No sweep is scheduled, so none can hide a missing repair. */
class ResultReplicaTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private static Path getJobDirectory(ProcessCluster cluster, String workerId, String jobId) {
        return cluster.getNode(workerId)
                .getDataDirectory()
                .resolve("files/jobs")
                .resolve(jobId);
    }

    private static List<String> listHolders(ProcessCluster cluster, String jobId, Path name, byte[] contents)
            throws IOException {
        List<String> holderIds = new ArrayList<>();
        for (String workerId : cluster.listNodeIds(NodeRole.WORKER)) {
            Path file = getJobDirectory(cluster, workerId, jobId).resolve(name);
            if (Files.exists(file) && Arrays.equals(Files.readAllBytes(file), contents)) {
                holderIds.add(workerId);
            }
        }
        return holderIds;
    }

    @Test
    void addsMissingReplicaWhenWorkerReturns(@TempDir Path directory) throws IOException {
        try (ProcessCluster cluster =
                        ProcessCluster.startCluster(directory, 1, 1, 3, Map.of("job.sweep_interval", "1h"));
                TapClient client = new TapClient(cluster.getUrl(0))) {
            cluster.stopNodes("worker-2");
            List<String> jobIds = new ArrayList<>();
            for (int index = 0; index < 20; index++) {
                if (index == 10) {
                    // The new process has to find the earlier jobs in the metadata store.
                    cluster.killNodes("coordinator-0");
                    cluster.restartNodes("coordinator-0");
                }
                jobIds.add(completeJob(client));
            }
            cluster.restartNodes("worker-2");
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(jobIds)
                            .allSatisfy(jobId -> assertThat(
                                            NodeDisks.listFiles(getJobDirectory(cluster, "worker-2", jobId)))
                                    .hasSize(1)));
        }
    }

    /** At the configured rate, one pass over the 30 results takes twice {@link #TIMEOUT}. */
    @Test
    void acceleratesScrubAfterDamage(@TempDir Path directory) throws IOException {
        Map<String, String> settings = Map.of(
                "job.sweep_interval", "1s", "job.verification_interval", "1s", "job.scrub_bytes_per_second", "32k");
        try (ProcessCluster cluster = ProcessCluster.startCluster(directory, 1, 1, 3, settings);
                TapClient client = new TapClient(cluster.getUrl(0))) {
            List<Path> files = new ArrayList<>();
            for (int index = 0; index < 30; index++) {
                String jobId = completeJob(client);
                files.addAll(NodeDisks.listFiles(
                        getJobDirectory(cluster, "worker-0", jobId).resolve("result-1")));
            }
            assertThat(files).hasSize(30);
            byte[] contents = Files.readAllBytes(files.getFirst());
            for (Path file : files) {
                NodeDisks.flipMiddleBit(file);
            }
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(files)
                            .allSatisfy(file -> assertThat(file).hasBinaryContent(contents)));
        }
    }

    /** At the configured rate, a pass over the 200 results of the other workers takes 13 times {@link #TIMEOUT}. */
    @Test
    void scrubsEachHolderIndependently(@TempDir Path directory) throws IOException {
        Map<String, String> settings = Map.of(
                "job.sweep_interval",
                "1s",
                "job.verification_interval",
                "1s",
                "job.scrub_bytes_per_second",
                "32k",
                "job.replication",
                "2");
        try (ProcessCluster cluster = ProcessCluster.startCluster(directory, 1, 1, 3, settings);
                TapClient client = new TapClient(cluster.getUrl(0))) {
            cluster.stopNodes("worker-2");
            for (int index = 0; index < 200; index++) {
                var _ = completeJob(client);
            }
            cluster.restartNodes("worker-2");
            Path file = await().atMost(TIMEOUT)
                    .until(
                            () -> NodeDisks.listFiles(getJobDirectory(cluster, "worker-2", completeJob(client))
                                    .resolve("result-1")),
                            files -> !files.isEmpty())
                    .getFirst();
            String jobId = file.getParent().getParent().getFileName().toString();
            Path name = file.getParent().getParent().relativize(file);
            byte[] contents = Files.readAllBytes(file);
            NodeDisks.flipMiddleBit(file);
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(listHolders(cluster, jobId, name, contents))
                            .hasSize(2));
        }
    }

    private static String completeJob(TapClient client) {
        String jobId = client.submitJob(new TapQuery("SELECT table_name FROM TAP_SCHEMA.tables", "csv"));
        client.waitForJob(jobId).checkCompleted();
        return jobId;
    }

    @Test
    void repairsOnReadMovesOnDrainAndDeletesEveryCopy(@TempDir Path directory) throws IOException {
        try (ProcessCluster cluster = ProcessCluster.startCluster(
                        directory, 1, 2, 3, Map.of("job.sweep_interval", "1h", "job.replication", "2"));
                TapClient client = new TapClient(cluster.getUrl(0))) {
            ReleaseClient releases = new ReleaseClient(client);
            releases.generateRelease(
                    GenerateRequest.createDefault("dr1", 500, new LoadOptions(2, null, null)), _ -> {});
            releases.publishRelease("dr1");
            String jobId = client.submitJob(new TapQuery("SELECT detection_id, mjd FROM detection", "csv"));
            client.waitForJob(jobId).checkCompleted();
            List<List<String>> expectedRows = client.openResult(jobId).readCsvRows();
            List<Path> jobDirectories = cluster.listNodeIds(NodeRole.WORKER).stream()
                    .map(workerId -> getJobDirectory(cluster, workerId, jobId))
                    .toList();
            Path file = jobDirectories.stream()
                    .flatMap(jobDirectory -> NodeDisks.listFiles(jobDirectory.resolve("result-1")).stream())
                    .findFirst()
                    .orElseThrow();
            Path name = file.getParent().getParent().relativize(file);
            byte[] contents = Files.readAllBytes(file);
            assertThat(listHolders(cluster, jobId, name, contents)).hasSize(2);

            NodeDisks.flipMiddleBit(file);
            await().atMost(TIMEOUT).until(() -> {
                assertThat(client.openResult(jobId).readCsvRows()).isEqualTo(expectedRows);
                return listHolders(cluster, jobId, name, contents).size() == 2;
            });

            String drainedId = listHolders(cluster, jobId, name, contents).getFirst();
            ProcessCluster.runCommand("cluster", "drain", "--dir=" + directory, drainedId)
                    .getSuccessfulOutput();
            assertThat(listHolders(cluster, jobId, name, contents))
                    .as("two replicas beside the former one")
                    .hasSize(3);
            assertThat(client.openResult(jobId).readCsvRows()).isEqualTo(expectedRows);

            client.sendJson("DELETE", "/tap/async/" + jobId, "");
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(jobDirectories)
                            .allSatisfy(jobDirectory -> assertThat(jobDirectory).doesNotExist()));
        }
    }
}
