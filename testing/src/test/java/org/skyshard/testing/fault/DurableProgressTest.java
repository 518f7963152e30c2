package org.skyshard.testing.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.TapClient;
import org.skyshard.testing.fault.RepeatedWorkRun.Measurement;
import org.skyshard.testing.fault.RepeatedWorkRun.Scenario;

/** A {@link RepeatedWorkRun} whose passes are too short for percentages, so it checks which accepted work is discarded. */
class DurableProgressTest {
    @Test
    void discardsOnlyTheOutputThatIsGone(@TempDir Path directory) throws IOException {
        try (RepeatedWorkRun run = new RepeatedWorkRun(
                directory,
                8000,
                300_000,
                Duration.ofSeconds(5),
                Map.of(
                        "scan.bytes_per_second",
                        "170k",
                        "planner.exchange_bytes",
                        "256k",
                        "query.partial_lease",
                        "4s"))) {
            Measurement restarts = run.measureFaults(
                    0.3, List.of(Scenario.PAUSED_WORKER, Scenario.COORDINATOR_OUTAGE, Scenario.CLUSTER_RESTART));
            System.out.println(restarts);
            assertThat(restarts.jobCounters())
                    .containsKeys("abandoned_tasks", "resumed_chunks")
                    .doesNotContainKeys("revoked_chunks", "reset_chunks");

            Measurement losses = run.measureFaults(0.5, List.of(Scenario.DAMAGED_PARTIALS, Scenario.REPLACED_DISK));
            System.out.println(losses);
            assertThat(losses.jobCounters()).containsKey("revoked_chunks").doesNotContainKey("reset_chunks");
            assertThat(losses.answers()).isEqualTo(restarts.answers());

            Measurement takeover = run.measureFaults(0.2, List.of(Scenario.KILLED_COORDINATOR));
            System.out.println(takeover);
            assertThat(run.readCounters().findValues("adopted_chunks")).anyMatch(count -> count.asLong() > 0);
            assertThat(takeover.answers()).isEqualTo(restarts.answers());

            await().atMost(Duration.ofMinutes(1))
                    .untilAsserted(() -> assertThat(run.getCluster().listNodeIds(NodeRole.WORKER))
                            .flatMap(id -> NodeDisks.listFiles(run.getCluster()
                                    .getNode(id)
                                    .getDataDirectory()
                                    .resolve("partials")))
                            .isEmpty());
        }
    }

    /** The self-join repeats each value equally often, in one group of over a million rows. */
    private static void verifyLargeGroupAndLongLiteral(TapClient client) {
        String objectId = client.fetchRows(
                        "SELECT TOP 1 object_id FROM object WHERE detection_count > 100 ORDER BY detection_count")
                .getFirst()
                .getFirst();
        String sql = "SELECT a.object_id, MEDIAN(a.mjd) FROM detection a %s WHERE MOD(a.object_id, 1000003) = MOD("
                + objectId + ", 1000003) GROUP BY a.object_id";
        assertThat(client.fetchRows(sql.formatted(
                        "JOIN detection b ON a.object_id = b.object_id JOIN detection c ON a.object_id = c.object_id")))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(client.fetchRows(sql.formatted("")));
        assertThatThrownBy(() ->
                        client.fetchRows("SELECT MAX(detection_id || '" + "x".repeat(500_000) + "') FROM detection"))
                .isInstanceOfSatisfying(
                        SkyshardException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));
    }

    @Test
    void runsManyMediansWithinTheHeap(@TempDir Path directory) throws IOException {
        try (RepeatedWorkRun run = new RepeatedWorkRun(
                directory, 3000, 1_000_000, Duration.ZERO, Map.of("planner.exchange_bytes", "64m"))) {
            assertThat(run.runMedians(150)).isEqualTo(run.runMedians(1));
            try (TapClient client = new TapClient(run.getCluster().getUrl(0))) {
                verifyLargeGroupAndLongLiteral(client);
            }
            assertThat(NodeDisks.listFiles(directory.resolve("logs")))
                    .isNotEmpty()
                    .allSatisfy(log -> assertThat(log).content().doesNotContain("OutOfMemoryError", "out of memory"));
            await().atMost(Duration.ofMinutes(1))
                    .untilAsserted(() -> assertThat(List.of("inline_partial_bytes", "reserved_memory_bytes"))
                            .flatMap(run.readCounters()::findValuesAsText)
                            .containsOnly("0"));
        }
    }
}
