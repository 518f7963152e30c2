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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.coordinator.release.GenerateRequest;
import org.skyshard.coordinator.release.LoadOptions;

class HungWorkerTest {
    private static final String SCAN = "SELECT COUNT(*), SUM(psf_flux) FROM detection";
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private static JsonNode readCounters(TapClient client) throws IOException {
        return new ObjectMapper().readTree(client.getText("/admin/counters"));
    }

    private static String submitScan(TapClient client) {
        return client.submitJob(new TapQuery(SCAN, "csv"));
    }

    @Test
    void avoidsAWorkerWhoseScansHangInAllLaterScans(@TempDir Path directory) throws IOException {
        try (ProcessCluster cluster = ProcessCluster.startCluster(
                        directory, 1, 1, 2, Map.of("scan.mode", "buffered", "query.progress_timeout", "5s"));
                TapClient client = new TapClient(cluster.getUrl(0))) {
            ReleaseClient releases = new ReleaseClient(client);
            releases.generateRelease(
                    GenerateRequest.createDefault("dr1", 3000, new LoadOptions(null, 600_000L, null)), _ -> {});
            releases.publishRelease("dr1");
            List<List<String>> expectedRows = client.fetchRows(SCAN);
            List<String> ids = client.fetchRows("SELECT object_id FROM object ORDER BY object_id LIMIT 50").stream()
                    .map(List::getFirst)
                    .toList();
            String lookup = "SELECT ra FROM object WHERE object_id IN (" + String.join(", ", ids) + ")";

            // The limit applies to scans only, so this worker's scans hang while its lookups and heartbeats go on.
            cluster.stopNodes("worker-0");
            ProcessCluster.runCommand(
                            "cluster",
                            "start",
                            "--dir",
                            cluster.getDirectory().toString(),
                            "--node",
                            "worker-0",
                            "--set",
                            "scan.bytes_per_second=1")
                    .getSuccessfulOutput();
            await().atMost(TIMEOUT).until(() -> readCounters(client).has("worker-0"));

            // Neither lookups nor the arrival of further scans may count as progress.
            List<String> jobIds = new ArrayList<>(List.of(submitScan(client)));
            await().pollInterval(Duration.ofSeconds(1)).atMost(TIMEOUT).until(() -> {
                assertThat(client.fetchRows(lookup)).hasSize(50);
                jobIds.add(submitScan(client));
                return client.getJob(jobIds.getFirst()).isFinal();
            });
            jobIds.add(submitScan(client));
            for (String jobId : jobIds) {
                client.waitForJob(jobId).checkCompleted();
                assertThat(client.openResult(jobId).readCsvRows()).isEqualTo(expectedRows);
            }
            assertThat(client.getText("/tap/async/" + jobIds.getFirst() + "/progress"))
                    .contains("abandoned_tasks");
            assertThat(client.getText("/tap/async/" + jobIds.getLast() + "/progress"))
                    .doesNotContain("abandoned_tasks");
            assertThat(readCounters(client).at("/coordinator-0/stalled_workers").asLong())
                    .isOne();
        }
    }
}
