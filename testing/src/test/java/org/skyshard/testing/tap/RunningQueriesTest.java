package org.skyshard.testing.tap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.skyshard.testing.tap.SampleReleases.SLOW_QUERY;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.common.client.Credentials;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.tap.http.Json;
import org.skyshard.testing.ProcessCluster;

/** The operator uses coordinator 0, and the anonymous user coordinator 1. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RunningQueriesTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @TempDir
    static Path directory;

    private static ProcessCluster cluster;
    private static String token;
    private static TapClient operator;
    private static TapClient user;

    @BeforeAll
    static void startCluster() throws Exception {
        ProcessCluster.CommandResult account = ProcessCluster.runCommand("user", "admin", "--operator");
        token = account.errorOutput().strip().replaceFirst("(?s).*token: ", "");
        Path file = Files.writeString(
                directory.resolve("http.yaml"), "allow_anonymous: true\nusers:\n" + account.getSuccessfulOutput());
        cluster = ProcessCluster.startCluster(
                directory.resolve("cluster"), 1, 2, 2, Map.of("http.configuration", file.toString()));
        operator = new TapClient(cluster.getUrl(0), Credentials.createBearer(token));
        user = new TapClient(cluster.getUrl(1), Credentials.NONE);
        SampleReleases.publishSurvey(operator);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
        operator.close();
        user.close();
    }

    @Test
    void cancelsASynchronousQuery() throws Exception {
        var response = CompletableFuture.supplyAsync(() -> user.fetchRows(SLOW_QUERY), Thread::startVirtualThread);
        String id = waitForCostlyQuery().get("id").asText();
        assertThat(runAsOperator("list")).containsPattern(id + " +sync +anonymous +EXECUTING");
        assertThat(ProcessCluster.runCommand("job", "list", "--url", user.getBaseUrl())
                        .getSuccessfulOutput())
                .doesNotContain(id);
        assertThat(ProcessCluster.runCommand("job", "cancel", id, "--url", user.getBaseUrl())
                        .exitStatus())
                .isNotZero();
        assertThat(response).isNotDone();
        assertThat(runAsOperator("cancel", id)).contains("ABORTED");
        assertThat(response)
                .failsWithin(TIMEOUT)
                .withThrowableThat()
                .withMessageContaining("an operator cancelled the query");
        waitForLoggedCost("sync", "CANCELLED");
    }

    @Test
    void abortsAJob() throws Exception {
        String id = user.submitJob(new TapQuery(SLOW_QUERY, "csv"));
        assertThat(waitForCostlyQuery().get("id").asText()).isEqualTo(id);
        assertThat(runAsOperator("cancel", id)).contains("ABORTED");
        assertThat(user.getJob(id).phase()).isEqualTo("ABORTED");
        assertThatThrownBy(() -> operator.openResult(id)).hasMessageContaining("belongs to another user");
        waitForLoggedCost("job_end", "CANCELLED");
    }

    @Test
    void logsTheCostOfAnInteractiveQuery() {
        assertThat(user.fetchRows("SELECT TOP 1 g_psf_flux FROM dr1.object")).isNotEmpty();
        waitForLoggedCost("sync", "OK");
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void limitsTheExecutionTime() throws Exception {
        cluster.stopNodes("coordinator-0", "coordinator-1");
        cluster.restartNode("coordinator-1", Map.of("query.sync_time_limit", "500ms", "job.time_limit", "1s"));
        try (TapClient client = new TapClient(cluster.getUrl(1), Credentials.NONE)) {
            assertThatThrownBy(() -> client.fetchRows(SLOW_QUERY))
                    .hasMessageContaining("limit of 0.5 s (query.sync_time_limit)");
            assertThat(client.waitForJob(client.submitJob(new TapQuery(SLOW_QUERY, "csv")))
                            .error())
                    .hasMessageContaining("limit of 1.0 s (job.time_limit)");
        }
    }

    private static JsonNode waitForCostlyQuery() {
        return await().atMost(TIMEOUT)
                .until(
                        () -> Json.MAPPER
                                .readTree(operator.getText("/admin/queries"))
                                .get("queries"),
                        queries -> queries.size() == 1
                                && queries.at("/0/cost/processor_nanos").asLong() > 1_000_000_000
                                && queries.at("/0/cost/bytes_read").asLong() > 0)
                .get(0);
    }

    private static String runAsOperator(String... arguments) throws Exception {
        List<String> command = new ArrayList<>(List.of("job", "--url", operator.getBaseUrl()));
        command.addAll(1, List.of(arguments));
        return ProcessCluster.runCommand(Map.of("SKYSHARD_TOKEN", token), command.toArray(String[]::new))
                .getSuccessfulOutput();
    }

    private static void waitForLoggedCost(String kind, String outcome) {
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(readLog("coordinator-0") + readLog("coordinator-1"))
                        .containsPattern(kind + ".*" + outcome + ".*processor_micros\":[1-9].*bytes_read\":[1-9]"));
    }

    private static String readLog(String nodeId) throws Exception {
        return Files.readString(cluster.getNode(nodeId).getDataDirectory().resolve("http/queries.log"));
    }
}
