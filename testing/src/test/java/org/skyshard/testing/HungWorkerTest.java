package org.skyshard.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.common.client.TapResult;

class HungWorkerTest {
    private static final String SCAN = "SELECT COUNT(*), SUM(psf_flux) FROM detection";

    @Test
    void movesTheScanOfAWorkerThatStillAnswersLookups(@TempDir Path directory) throws IOException {
        try (ProcessCluster cluster = ProcessCluster.startCluster(
                        directory, 1, 1, 2, Map.of("scan.mode", "buffered", "query.progress_timeout", "5s"));
                TapClient client = new TapClient(cluster.getUrl(0))) {
            ProcessCluster.runCommand(
                            "release",
                            "generate",
                            "dr1",
                            "--url",
                            cluster.getUrl(0),
                            "--objects",
                            "3000",
                            "--chunk-size",
                            "600000",
                            "--publish")
                    .getSuccessfulOutput();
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
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> client.getText("/admin/counters").contains("worker-0"));

            String id = client.submitJob(new TapQuery(SCAN, "csv"));
            await().atMost(Duration.ofMinutes(1)).until(() -> {
                assertThat(client.fetchRows(lookup)).hasSize(50);
                return client.getJob(id).isFinal();
            });
            try (TapResult result = client.openResult(id)) {
                assertThat(result.readCsvRows()).isEqualTo(expectedRows);
            }
            assertThat(client.getText("/tap/async/" + id + "/progress")).contains("abandoned_tasks");
        }
    }
}
