package org.skyshard.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.coordinator.release.GenerateRequest;
import org.skyshard.coordinator.release.LoadOptions;

/** A worker some of whose threads are suspended, while it answers probes and sends heartbeats. */
class HungWorkerTest {
    private static final String SCAN = "SELECT COUNT(*), SUM(psf_flux) FROM dr1.detection";
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private static ProcessCluster cluster;
    private static TapClient client;
    private static List<List<String>> expectedRows;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = ProcessCluster.startCluster(
                directory, 1, 1, 3, Map.of("query.progress_timeout", "4s"), NodeDebugger.AGENT_OPTION);
        cluster.restartWorkers(Map.of("disk.timeout", "4s"));
        client = new TapClient(cluster.getUrl(0));
        loadRelease("dr1");
        expectedRows = client.fetchRows(SCAN);
    }

    @AfterAll
    static void stopCluster() {
        client.close();
        cluster.close();
    }

    private static void loadRelease(String name) {
        ReleaseClient releases = new ReleaseClient(client);
        releases.generateRelease(
                GenerateRequest.createDefault(name, 3000, new LoadOptions(null, 600_000L, null)), _ -> {});
        releases.publishRelease(name);
    }

    private static JsonNode readCounters() throws IOException {
        return new ObjectMapper().readTree(client.getText("/admin/counters"));
    }

    private static String submitScan() {
        return client.submitJob(new TapQuery(SCAN, "csv"));
    }

    @Test
    void avoidsAWorkerInAllScansUntilItScansAgain() throws Exception {
        List<String> ids = client.fetchRows("SELECT object_id FROM dr1.object ORDER BY object_id LIMIT 50").stream()
                .map(List::getFirst)
                .toList();
        String lookup = "SELECT ra FROM dr1.object WHERE object_id IN (" + String.join(", ", ids) + ")";
        try (NodeDebugger debugger = new NodeDebugger(cluster.getNode("worker-0"))) {
            debugger.addBreakpoint("worker.convoy.SliceRunner.executeSlice");
            // Neither lookups nor the arrival of further scans may count as progress.
            List<String> jobIds = new ArrayList<>(List.of(submitScan()));
            await().pollInterval(Duration.ofSeconds(1)).atMost(TIMEOUT).until(() -> {
                assertThat(client.fetchRows(lookup)).hasSize(50);
                jobIds.add(submitScan());
                return client.getJob(jobIds.getFirst()).isFinal();
            });
            jobIds.add(submitScan());
            for (String jobId : jobIds) {
                client.waitForJob(jobId).checkCompleted();
                assertThat(client.openResult(jobId).readCsvRows()).isEqualTo(expectedRows);
            }
            assertThat(client.getText("/tap/async/" + jobIds.getFirst() + "/progress"))
                    .contains("abandoned_tasks");
            assertThat(client.getText("/tap/async/" + jobIds.getLast() + "/progress"))
                    .doesNotContain("abandoned_tasks");
            assertThat(readCounters().at("/coordinator-0/stalled_workers").asLong())
                    .isOne();
        }
        waitUntilNoWorkerIsStalled();
    }

    private static void waitUntilNoWorkerIsStalled() {
        await().atMost(TIMEOUT).until(() -> {
            assertThat(client.fetchRows(SCAN)).isEqualTo(expectedRows);
            return readCounters().at("/coordinator-0/stalled_workers").asLong() == 0;
        });
    }

    @Test
    void movesABlockedScanWhileOtherScansOfItsWorkerProgress() throws Exception {
        try (NodeDebugger debugger = new NodeDebugger(cluster.getNode("worker-0"))) {
            debugger.addBreakpoint("worker.convoy.SliceRunner.executeSlice");
            String jobId = submitScan();
            debugger.waitForBreakpoint("executeSlice");
            debugger.keepThreadSuspended();
            debugger.resumeUnreportedThreads();
            await().pollInterval(Duration.ofMillis(500)).atMost(TIMEOUT).until(() -> {
                var _ = submitScan();
                return client.getJob(jobId).isFinal();
            });
            assertThat(client.openResult(jobId).readCsvRows()).isEqualTo(expectedRows);
        }
        waitUntilNoWorkerIsStalled();
    }

    @Test
    void loadsWithoutAWorkerOnWhichOneFileHangs() throws Exception {
        try (NodeDebugger debugger = new NodeDebugger(cluster.getNode("worker-0"))) {
            debugger.addBreakpoint("common.io.LoadCalls.finishCall");
            CompletableFuture<Void> load = CompletableFuture.runAsync(() -> loadRelease("dr3"));
            debugger.waitForBreakpoint("runUnit");
            debugger.keepThreadSuspended();
            load.get(2 * TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            assertThat(client.fetchRows(SCAN.replace("dr1", "dr3"))).isEqualTo(expectedRows);
            assertThat(ProcessCluster.runCommand("cluster", "health", "--dir=" + cluster.getDirectory())
                            .errorOutput())
                    .contains("hangs on worker-0");
        }
        await().atMost(TIMEOUT)
                .until(() -> ProcessCluster.runCommand("cluster", "health", "--dir=" + cluster.getDirectory())
                                .exitStatus()
                        == 0);
    }

    @Test
    void loadsWithoutAWorkerOnWhichAUnitHangs() throws Exception {
        try (NodeDebugger debugger = new NodeDebugger(cluster.getNode("worker-0"))) {
            debugger.addBreakpoint("ingest.unit.UnitRunner.runUnit");
            CompletableFuture<Void> load = CompletableFuture.runAsync(() -> loadRelease("dr4"));
            debugger.waitForBreakpoint("runUnit");
            load.get(2 * TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            assertThat(client.fetchRows(SCAN.replace("dr1", "dr4"))).isEqualTo(expectedRows);
        }
    }

    @Test
    void loadsWithoutAWorkerWhoseDiskHangsUntilItRespondsAgain() throws Exception {
        try (NodeDebugger debugger = new NodeDebugger(cluster.getNode("worker-0"))) {
            debugger.addBreakpoint("ingest.unit.UnitRunner.runUnit");
            CompletableFuture<Void> load = CompletableFuture.runAsync(() -> loadRelease("dr2"));
            debugger.waitForBreakpoint("runUnit");
            debugger.addBreakpoint("cluster.DiskWatchdog.writeProbe");
            load.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            assertThat(readCounters().has("worker-0")).isFalse();
            assertThat(client.fetchRows(SCAN.replace("dr1", "dr2"))).isEqualTo(expectedRows);
        }
        await().atMost(TIMEOUT).until(() -> readCounters().has("worker-0"));
    }
}
