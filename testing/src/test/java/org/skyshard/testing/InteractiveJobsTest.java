package org.skyshard.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;

class InteractiveJobsTest {
    /** The jobs cannot end while the worker is down. */
    @Test
    void queuesTheJobsBeyondOneUsersShare(@TempDir Path directory) throws IOException {
        try (ProcessCluster cluster =
                        ProcessCluster.startCluster(directory, 1, 1, 1, Map.of("query.unavailable_grace", "5m"));
                TapClient client = new TapClient(cluster.getUrl(0))) {
            ProcessCluster.runCommand(
                            "release", "generate", "dr1", "--url=" + cluster.getUrl(0), "--objects=1000", "--publish")
                    .getSuccessfulOutput();
            TapQuery query =
                    new TapQuery("SELECT COUNT(*) FROM object WHERE DISTANCE(ra, dec, 266, -29) < 0.01", "csv");
            client.waitForJob(client.submitJob(query)).checkCompleted();
            cluster.stopNodes("worker-0");
            List<String> jobIds =
                    Stream.generate(() -> client.submitJob(query)).limit(40).toList();
            await().during(Duration.ofSeconds(1))
                    .atMost(Duration.ofMinutes(1))
                    .untilAsserted(() -> assertThat(client.listJobs(40))
                            .filteredOn(job -> job.phase().equals("EXECUTING"))
                            .hasSize(18));
            String dropId = client.submitJob(new TapQuery("DROP TABLE IF EXISTS mydb.t", "csv"));
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> !client.getJob(dropId).phase().equals("QUEUED"));
            cluster.restartNodes("worker-0");
            for (String jobId : jobIds) {
                assertThat(client.waitForJob(jobId).checkCompleted().rowCount()).isEqualTo(1);
            }
        }
    }
}
