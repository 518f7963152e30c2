package org.skyshard.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;

/** Hung disks of a coordinator and of a starting worker. */
class HungDiskTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final String COUNT = "SELECT COUNT(*) FROM object";

    @TempDir
    private Path directory;

    private ProcessCluster cluster;
    private TapClient client;

    @BeforeEach
    void startCluster() throws Exception {
        cluster =
                ProcessCluster.startCluster(directory.resolve("cluster"), 1, 2, 1, Map.of(), NodeDebugger.AGENT_OPTION);
        client = new TapClient(cluster.getUrl(0));
    }

    @AfterEach
    void stopCluster() {
        client.close();
        cluster.close();
    }

    private void publishRelease() throws Exception {
        ProcessCluster.runCommand(
                        "release",
                        "generate",
                        "dr1",
                        "--url=" + cluster.getUrl(1),
                        "--objects=1000",
                        "--replication=1",
                        "--publish")
                .getSuccessfulOutput();
    }

    @Test
    void servesAReleaseWhoseManifestItCannotStore() throws Exception {
        try (NodeDebugger debugger = new NodeDebugger(cluster.getNode("coordinator-0"))) {
            debugger.addBreakpoint("cluster.file.LocalFileStore.writeFile");
            publishRelease();
            debugger.waitForBreakpoint("writeFile");
            assertThat(CompletableFuture.supplyAsync(() -> client.submitJob(new TapQuery(COUNT, "csv")))
                            .thenApply(id -> client.waitForJob(id).phase()))
                    .succeedsWithin(TIMEOUT)
                    .isEqualTo("COMPLETED");
            assertThat(client.getText("/health/ready")).isEqualTo("ready\n");
        }
    }

    @Test
    void leavesTheMembershipUntilItsDiskResponds() throws Exception {
        cluster.stopNodes("coordinator-0");
        cluster.restartNode("coordinator-0", Map.of("disk.timeout", "4s"));
        publishRelease();
        try (NodeDebugger debugger = new NodeDebugger(cluster.getNode("coordinator-0"))) {
            debugger.addBreakpoint("cluster.DiskWatchdog.writeProbe");
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThatThrownBy(() -> client.getText("/health/ready"))
                            .hasMessageContaining("status 503"));
            String jobId = client.submitJob(new TapQuery(COUNT, "csv"));
            client.waitForJob(jobId).checkCompleted();
            assertThat(client.openResult(jobId).readCsvRows()).containsExactly(List.of("1000"));
        }
        await().atMost(TIMEOUT).ignoreExceptions().until(() -> client.getText("/health/ready"), "ready\n"::equals);
    }

    /** Opening a named pipe without a reader blocks like a hung disk. */
    @Test
    void startsAWorkerWithoutAHungExtraDisk() throws Exception {
        Path disk = Files.createDirectories(directory.resolve("disk/worker-0"));
        for (String name : List.of("skyshard-probe", "lock")) {
            assertThat(new ProcessBuilder("mkfifo", disk.resolve(name).toString())
                            .start()
                            .waitFor())
                    .isZero();
        }
        cluster.stopNodes("worker-0");
        cluster.restartWithSettings(
                Map.of("disk.extra_directories", disk.getParent().toString(), "disk.timeout", "4s"), "worker-0");
        await().atMost(TIMEOUT)
                .until(() -> new ObjectMapper()
                                .readTree(client.getText("/admin/counters"))
                                .at("/worker-0/disks_failed")
                                .asInt()
                        == 1);
        assertThat(cluster.getNode("worker-0").getLogFile()).content().contains("has exceeded disk.timeout");
    }
}
