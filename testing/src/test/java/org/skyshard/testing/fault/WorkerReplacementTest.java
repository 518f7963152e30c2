package org.skyshard.testing.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.testing.ProcessCluster;

/** Adds a worker and drains another under the recorded load. No fault is declared, so no request may fail. */
class WorkerReplacementTest {
    @TempDir
    Path directory;

    @Test
    void failsNoRequestWhileAWorkerIsAddedAndAnotherDrained() throws Exception {
        String clusterOption = "--dir=" + directory.resolve("cluster");
        try (ProcessCluster cluster =
                ProcessCluster.startCluster(directory.resolve("cluster"), 1, 1, 3, FaultCommand.CLUSTER_SETTINGS)) {
            try {
                Recorder.recordRun(List.of(cluster.getUrl(0)), new LoadSettings(), directory, _ -> {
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
