package org.skyshard.testing.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.coordinator.release.GenerateRequest;
import org.skyshard.coordinator.release.LoadOptions;
import org.skyshard.testing.ProcessCluster;

class WorkerReplacementTest {
    @TempDir
    Path directory;

    /** The only other replicas are damaged without a change of size, and no scrub or query reads them. */
    @Test
    void deletesDrainedReplicasOnlyAfterAllOthersAreIntact() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.startCluster(
                        directory, 1, 1, 3, Map.of("repair.deletion_delay", "0s", "repair.bytes_per_second", "300k"));
                ReleaseClient releases = new ReleaseClient(cluster.getUrl(0))) {
            releases.generateRelease(
                    GenerateRequest.createDefault("dr1", 1000, new LoadOptions(2, 300_000L, null)), _ -> {});
            releases.publishRelease("dr1");
            List<Path> roots = cluster.listNodeIds(NodeRole.WORKER).stream()
                    .map(id -> cluster.getNode(id).getDataDirectory().resolve("files/releases"))
                    .toList();
            Map<Path, byte[]> contentsByName = new HashMap<>();
            List<Path> damagedFiles = new ArrayList<>();
            for (Path file : NodeDisks.listFiles(roots.getFirst())) {
                // Every worker keeps the replicated table.
                if (file.toString().endsWith(".parquet") && !file.toString().contains("/visit")) {
                    Path name = roots.getFirst().relativize(file);
                    contentsByName.put(name, Files.readAllBytes(file));
                    if (Files.exists(roots.get(1).resolve(name))) {
                        damagedFiles.add(roots.get(1).resolve(name));
                        NodeDisks.flipMiddleBit(damagedFiles.getLast());
                    }
                }
            }
            assertThat(damagedFiles).isNotEmpty();
            CompletableFuture<Void> deletion = CompletableFuture.runAsync(() -> await().atMost(Duration.ofMinutes(2))
                    .pollInterval(Duration.ofMillis(10))
                    .until(() -> {
                        List<Path> deletedNames = contentsByName.keySet().stream()
                                .filter(name -> !Files.exists(roots.getFirst().resolve(name)))
                                .toList();
                        for (Path root : roots.subList(1, 3)) {
                            deletedNames.forEach(
                                    name -> assertThat(root.resolve(name)).hasBinaryContent(contentsByName.get(name)));
                        }
                        return deletedNames.size() == contentsByName.size();
                    }));
            var _ = ProcessCluster.runCommand("cluster", "drain", "--dir=" + directory, "worker-0")
                    .getSuccessfulOutput();
            contentsByName.forEach(
                    (name, contents) -> assertThat(roots.get(2).resolve(name)).hasBinaryContent(contents));
            deletion.join();
        }
    }

    /** No fault is declared, so no request of the recorded load may fail. */
    @Test
    void failsNoRequestWhileAWorkerIsAddedAndAnotherDrained() throws Exception {
        String clusterOption = "--dir=" + directory.resolve("cluster");
        try (ProcessCluster cluster = ProcessCluster.startCluster(
                directory.resolve("cluster"),
                1,
                1,
                3,
                Accounts.configureLocalAccounts(directory, FaultCommand.CLUSTER_SETTINGS))) {
            try {
                Recorder.recordRun(List.of(cluster.getUrl(0)), Accounts.LOCAL, new LoadSettings(), directory, _ -> {
                    var _ = ProcessCluster.runCommand("cluster", "start", clusterOption, "--workers=4")
                            .getSuccessfulOutput();
                    assertThat(ProcessCluster.runCommand("cluster", "drain", clusterOption, "worker-0")
                                    .getSuccessfulOutput())
                            .contains("holds no replica");
                    Concurrency.sleepFor(Duration.ofSeconds(5));
                    return List.of();
                });
                assertThat(NodeDisks.listFiles(directory.resolve("cluster/data/worker-3/files/releases")))
                        .anyMatch(file -> file.toString().contains("/rows/"));
            } finally {
                ProcessCluster.runCommand("cluster", "stop", clusterOption);
            }
        }
        assertThat(Checker.findViolations(RunRecord.readRecord(directory), false))
                .isEmpty();
    }
}
