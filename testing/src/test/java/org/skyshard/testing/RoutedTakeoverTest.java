package org.skyshard.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.common.client.Credentials;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.coordinator.release.GenerateRequest;
import org.skyshard.coordinator.release.LoadOptions;

/** A positional match with a personal table that the workers route, while its next owner adopts part of the workers' tasks. */
class RoutedTakeoverTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final String MATCH =
            "SELECT COUNT(*), SUM(o.object_id) FROM object AS o JOIN mydb.t AS t ON DISTANCE(o.ra, o.dec, t.ra, t.dec) < 0.1";

    @Test
    void findsEachPairOnce(@TempDir Path directory) throws IOException {
        try (ProcessCluster cluster = ProcessCluster.startCluster(directory, 1, 2, 3, Map.of());
                TapClient owner = new TapClient(cluster.getUrl(0), Credentials.NONE);
                TapClient client = new TapClient(cluster.getUrl(1), Credentials.NONE)) {
            ReleaseClient releases = new ReleaseClient(client);
            releases.generateRelease(
                    new GenerateRequest("dr1", 250_000, 1L, 1.0, null, null, null, null, new LoadOptions(2, null, 2)),
                    _ -> {});
            releases.publishRelease("dr1");
            var _ = client.fetchRows("CREATE TABLE mydb.t AS SELECT TOP 110000 ra, dec FROM object ORDER BY RAND(1)");
            List<List<String>> expected = client.fetchRows(MATCH);

            // The limit makes the scan last until the fault.
            String[] workerIds = {"worker-0", "worker-1", "worker-2"};
            cluster.stopNodes(workerIds);
            cluster.restartWithSettings(Map.of("scan.mode", "buffered", "scan.bytes_per_second", "100k"), workerIds);
            String jobId = owner.submitJob(new TapQuery(MATCH, "csv"));
            await().atMost(TIMEOUT).until(() -> sumCounter(client, "chunk_executions") > 20);
            cluster.killNodes("coordinator-0", "worker-0");

            client.waitForJob(jobId).checkCompleted();
            assertThat(client.openResult(jobId).readCsvRows()).isEqualTo(expected);
        }
    }

    private static long sumCounter(TapClient client, String name) throws IOException {
        return new JsonMapper()
                .readTree(client.getText("/admin/counters")).findValues(name).stream()
                        .mapToLong(JsonNode::asLong)
                        .sum();
    }
}
