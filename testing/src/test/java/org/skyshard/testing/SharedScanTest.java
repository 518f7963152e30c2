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
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.common.client.TapResult;

/** Convoys and their recovery, on workers whose reads are throttled so that a pass takes about ten seconds. */
class SharedScanTest {
    private static final String SCAN =
            "SELECT band, COUNT(*), SUM(psf_flux), VAR_POP(ra) FROM detection WHERE mjd > %d GROUP BY band ORDER BY band";
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final ObjectMapper JSON = new ObjectMapper();

    private static ProcessCluster cluster;
    private static TapClient client;
    private static List<List<String>> expectedRows;
    private static long passBytes;
    private static long chunkCount;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = ProcessCluster.startCluster(
                directory,
                1,
                2,
                3,
                Map.of(
                        "scan.mode",
                        "buffered",
                        "scan.bytes_per_second",
                        "600k",
                        "query.direct_producers",
                        "1",
                        "planner.exchange_bytes",
                        "1m",
                        "query.duplicated_percent",
                        "0"));
        client = new TapClient(cluster.getUrl(1));
        ProcessCluster.runCommand(
                        "release",
                        "generate",
                        "dr1",
                        "--url",
                        cluster.getUrl(0),
                        "--objects",
                        "20000",
                        "--chunk-size",
                        "600000",
                        "--publish")
                .getSuccessfulOutput();
        expectedRows = client.fetchRows(SCAN.formatted(0));
        passBytes = sumCounter("scan_bytes_read");
        chunkCount = sumCounter("chunk_executions");
        assertThat(expectedRows.stream()
                        .mapToLong(row -> Long.parseLong(row.get(1)))
                        .sum())
                .isEqualTo(Long.parseLong(client.fetchRows("SELECT COUNT(*) FROM detection")
                        .getFirst()
                        .getFirst()));
    }

    @AfterEach
    void restartNodes() throws IOException {
        cluster.restartNodes();
    }

    @AfterAll
    static void stopCluster() {
        client.close();
        cluster.close();
    }

    @Test
    void readsEachChunkOnceForScansThatStartTogether() throws Exception {
        long bytesBefore = sumCounter("scan_bytes_read");
        List<Future<List<List<String>>>> results = new ArrayList<>();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int i = 0; i < 40; i++) {
                String sql = SCAN.formatted(i);
                results.add(threads.submit(() -> client.fetchRows(sql)));
            }
        }
        for (Future<List<List<String>>> result : results) {
            assertThat(result.get()).isEqualTo(expectedRows);
        }
        // However late within the first pass a scan attaches, two passes serve all 40.
        assertThat(sumCounter("scan_bytes_read") - bytesBefore).isBetween(passBytes, 2 * passBytes);
    }

    @Test
    void answersAScanThatAttachesMidwayBesideOneThatFails() throws IOException {
        long bytesBefore = sumCounter("scan_bytes_read");
        String first = submitScan(1);
        waitUntilAccepted(first, 0.2);
        String failing =
                client.submitJob(new TapQuery("SELECT SUM(CAST(mjd * 1e30 AS INTEGER)) FROM detection", "csv"));
        assertThat(client.fetchRows(SCAN.formatted(1))).isEqualTo(expectedRows);
        assertThat(readResult(first)).isEqualTo(expectedRows);
        assertThat(client.waitForJob(failing).phase()).isEqualTo("ERROR");
        assertThat(sumCounter("scan_bytes_read") - bytesBefore)
                .isGreaterThan(passBytes)
                .isLessThan(2 * passBytes);
    }

    @Test
    void coalescesPartitionsThatAreFarSmallerThanEstimated() {
        String sql = "SELECT DISTINCT visit_id FROM detection WHERE MOD(detection_id, 30011) < 1";
        assertThat(client.fetchRows("EXPLAIN ANALYZE " + sql).toString()).contains("coalesced_partitions");
        assertThat(client.fetchRows(sql))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(Set.copyOf(client.fetchRows(sql.replace("DISTINCT", ""))));
    }

    @Test
    void packsSmallPartialsOnTheWorkersInTheirOrder() throws IOException {
        TapQuery query = new TapQuery("SELECT detection_id FROM detection ORDER BY detection_id", "csv")
                .withParameter("MAXREC", "700001");
        long packedCount = sumCounter("packed_partials");
        assertThat(readResult(client.submitJob(query))
                        .equals(client.executeQuery(query).readCsvRows()))
                .as("the job has the rows of the synchronous query")
                .isTrue();
        assertThat(sumCounter("packed_partials")).isGreaterThan(packedCount);
    }

    @Test
    void exchangesRowsThroughRelays() throws IOException {
        List<List<String>> rows = client.fetchRows(
                "SELECT SUM(n) FROM (SELECT psf_flux, COUNT(*) AS n FROM detection GROUP BY psf_flux) AS g");
        assertThat(Long.parseLong(rows.getFirst().getFirst()))
                .isEqualTo(expectedRows.stream()
                        .mapToLong(row -> Long.parseLong(row.get(1)))
                        .sum());
        assertThat(sumCounter("relayed_transfers")).isPositive();
    }

    @Test
    void movesTheChunksOfASlowWorkerToItsPeers() throws IOException {
        cluster.killNodes("worker-0");
        cluster.restartNode("worker-0", Map.of("scan.bytes_per_second", "100k"));
        try {
            long executionsBefore = sumCounter("chunk_executions");
            String id = submitScan(1);
            assertThat(readResult(id)).isEqualTo(expectedRows);
            assertThat(readProgress(id).at("/counters/transferred_chunks").asLong())
                    .isPositive();
            assertThat(sumCounter("chunk_executions") - executionsBefore).isEqualTo(chunkCount);
            assertThat(readCounters().at("/worker-0/chunk_executions").asLong()).isLessThan(chunkCount / 4);
        } finally {
            cluster.killNodes("worker-0", "coordinator-1");
        }
    }

    @Test
    void rerunsOnlyTheChunksOfAKilledWorker() throws IOException {
        String id = submitScan(1);
        waitUntilAccepted(id, 0.5);
        long acceptedCount = readProgress(id).get("completed_unit_count").asLong();
        JsonNode before = readCounters();
        cluster.killNodes("worker-0");
        assertThat(readResult(id)).isEqualTo(expectedRows);
        JsonNode after = readCounters();
        long survivorExecutions = List.of("worker-1", "worker-2").stream()
                .mapToLong(
                        worker -> after.at("/" + worker + "/chunk_executions").asLong()
                                - before.at("/" + worker + "/chunk_executions").asLong())
                .sum();
        JsonNode counters = readProgress(id).get("counters");
        assertThat(counters.path("rerun_chunks").asLong()).isBetween(1L, chunkCount / 3);
        assertThat(counters.path("revoked_chunks").asLong()).isZero();
        assertThat(survivorExecutions).isLessThanOrEqualTo(chunkCount - acceptedCount);
    }

    @Test
    void resumesFromTheCheckpointOfAKilledCoordinator() throws IOException {
        String id = submitScan(0);
        waitUntilAccepted(id, 0.7);
        cluster.killNodes("coordinator-0");
        assertThat(readResult(id)).isEqualTo(expectedRows);
        assertThat(readProgress(id).at("/counters/resumed_chunks").asLong()).isPositive();
    }

    @Test
    void freesTheWorkersWhenAJobIsAborted() throws IOException {
        long executionsBefore = sumCounter("chunk_executions");
        String id = submitScan(0);
        waitUntilAccepted(id, 0.05);
        client.abortJob(id);
        await().atMost(TIMEOUT)
                .until(() ->
                        sumCounter("running_tasks") + sumCounter("running_scans") + sumCounter("reserved_memory_bytes")
                                == 0);
        assertThat(client.getJob(id).phase()).isEqualTo("ABORTED");
        assertThat(sumCounter("chunk_executions") - executionsBefore).isLessThan(chunkCount);
    }

    private static String submitScan(int coordinatorIndex) {
        try (TapClient owner = new TapClient(cluster.getUrl(coordinatorIndex))) {
            return owner.submitJob(new TapQuery(SCAN.formatted(0), "csv"));
        }
    }

    private static void waitUntilAccepted(String id, double fraction) {
        await().atMost(TIMEOUT)
                .until(() -> readProgress(id).get("completed_unit_count").asLong() >= fraction * chunkCount);
    }

    private static List<List<String>> readResult(String id) {
        client.waitForJob(id).checkCompleted();
        try (TapResult result = client.openResult(id)) {
            return result.readCsvRows();
        }
    }

    private static JsonNode readProgress(String id) throws IOException {
        return JSON.readTree(client.getText("/tap/async/" + id + "/progress"));
    }

    private static JsonNode readCounters() throws IOException {
        return JSON.readTree(client.getText("/admin/counters"));
    }

    private static long sumCounter(String name) throws IOException {
        return readCounters().findValues(name).stream()
                .mapToLong(JsonNode::asLong)
                .sum();
    }
}
