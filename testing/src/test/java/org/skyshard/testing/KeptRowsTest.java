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
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.common.client.Credentials;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.common.client.TapResult;
import org.skyshard.coordinator.release.GenerateRequest;
import org.skyshard.coordinator.release.LoadOptions;

/** Queries that keep rows for later stages, on real processes with slow reads and a small budget, against results computed here. */
class KeptRowsTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final JsonMapper JSON = new JsonMapper();
    private static final String SELECTION = "FROM detection WHERE MOD(visit_id, 50) < 1";

    private record Row(long visitId, double mjd) {}

    @TempDir
    static Path directory;

    private static ProcessCluster cluster;
    private static TapClient client;
    private static List<Row> rows;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = ProcessCluster.startCluster(
                directory.resolve("cluster"),
                1,
                2,
                3,
                Map.of("scan.mode", "buffered", "scan.bytes_per_second", "600k", "planner.exchange_bytes", "64k"));
        client = new TapClient(cluster.getUrl(1), Credentials.NONE);
        ReleaseClient releases = new ReleaseClient(client);
        releases.generateRelease(
                new GenerateRequest("dr1", 20_000, 1L, 40.0, null, null, null, null, new LoadOptions(2, null, 2)),
                _ -> {});
        releases.publishRelease("dr1");
        rows = client.fetchRows("SELECT visit_id, mjd FROM detection").stream()
                .map(row -> new Row(Long.parseLong(row.get(0)), Double.parseDouble(row.get(1))))
                .toList();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
        client.close();
    }

    @Test
    void readsTheTableOnceIfTheRowsFit() {
        List<String> lines = explainQuery("SELECT MEDIAN(mjd), MAD(mjd) " + SELECTION);

        assertThat(lines).filteredOn(line -> line.contains("each chunk of")).hasSize(1);
        assertThat(lines)
                .contains(
                        "Kept " + rows.stream().filter(KeptRowsTest::isSelected).count() + " row(s)",
                        "plan_revisions: 1");
    }

    @Test
    void abandonsRowsThatExceedTheirBudget() throws IOException {
        String sql = createMedianQuery("FROM detection WHERE MOD(visit_id, 50) >= 1");

        String id = submitJob(sql);
        waitForProgress(id, progress -> progress.at("/counters/plan_revisions").asLong() == 1);
        restartOwner();

        assertThat(fetchValue(id)).isEqualTo(computeMedian(row -> !isSelected(row)));
        assertThat(explainQuery(sql)).noneMatch(line -> line.startsWith("Kept"));
    }

    @Test
    void losesAWorkerAndItsOwnerWhileItKeepsRows() throws IOException {
        String id = submitJob(createMedianQuery(SELECTION));

        waitForProgress(id, progress -> progress.path("completed_unit_count").asLong() > 0);
        cluster.killNodes("worker-0");
        restartOwner();
        cluster.restartNodes("worker-0");

        assertThat(fetchValue(id)).isEqualTo(computeMedian(KeptRowsTest::isSelected));
        assertThat(readProgress(id).at("/counters/plan_revisions").asLong()).isOne();
    }

    @Test
    void losesAWorkerAndItsOwnerAfterItsNewPlan() throws IOException {
        String id = submitJob("SELECT COUNT(*) FROM detection WHERE mjd > (" + createMedianQuery(SELECTION) + ")");

        waitForProgress(id, progress -> progress.at("/counters/plan_revisions").asLong() > 0);
        cluster.killNodes("worker-1");
        restartOwner();
        cluster.restartNodes("worker-1");

        double median = computeMedian(KeptRowsTest::isSelected);
        assertThat(fetchValue(id)).isEqualTo((double)
                rows.stream().filter(row -> row.mjd() > median).count());
    }

    /** The scan that would compare with the median has no chunk, so the median's stages never run. */
    @Test
    void finishesIfNoStageNeedsTheRows() {
        String id = submitJob(
                "SELECT COUNT(*) FROM object WHERE object_id = -1 AND ra > (" + createMedianQuery(SELECTION) + ")");

        assertThat(CompletableFuture.supplyAsync(() -> fetchValue(id)))
                .succeedsWithin(TIMEOUT)
                .isEqualTo(0.0);
    }

    @Test
    void skipsTheSecondPassOfAMedianThatItsSampleBrackets() throws IOException {
        String id = submitJob(createMedianQuery("FROM detection"));

        assertThat(fetchValue(id)).isEqualTo(computeMedian(_ -> true));
        assertThat(readProgress(id).at("/counters/skipped_scans").asLong()).isOne();
    }

    /** The sample has few of the selected visits. */
    @Test
    void runsTheSecondPassOfAMedianThatItsSampleMisses() throws IOException {
        String id = submitJob(createMedianQuery("FILTER (WHERE MOD(visit_id, 2000) = 1) FROM detection"));

        assertThat(fetchValue(id)).isEqualTo(computeMedian(row -> row.visitId() % 2000 == 1));
        assertThat(readProgress(id).at("/counters/skipped_scans").asLong()).isZero();
    }

    @Test
    void skipsAScanThatJoinsNoRows() throws IOException {
        String id = submitJob(
                "SELECT COUNT(*) FROM detection WHERE visit_id IN (SELECT tract FROM object WHERE SIN(ra) > 1.5 - COS(dec) / 4 GROUP BY 1)");

        assertThat(fetchValue(id)).isZero();
        assertThat(readProgress(id).at("/counters/skipped_scans").asLong()).isOne();
    }

    private static boolean isSelected(Row row) {
        return row.visitId() % 50 == 0;
    }

    private static String createMedianQuery(String selection) {
        return "SELECT PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY mjd) " + selection;
    }

    private static double computeMedian(Predicate<Row> filter) {
        double[] values =
                rows.stream().filter(filter).mapToDouble(Row::mjd).sorted().toArray();
        return values[(values.length - 1) / 2];
    }

    private static List<String> explainQuery(String sql) {
        return client.fetchRows("EXPLAIN ANALYZE " + sql).stream()
                .map(row -> row.getFirst().strip())
                .toList();
    }

    private static String submitJob(String sql) {
        try (TapClient owner = new TapClient(cluster.getUrl(0), Credentials.NONE)) {
            return owner.submitJob(new TapQuery(sql, "csv"));
        }
    }

    private static void restartOwner() throws IOException {
        cluster.killNodes("coordinator-0");
        cluster.restartNodes("coordinator-0");
    }

    private static void waitForProgress(String id, Predicate<JsonNode> condition) {
        await().atMost(TIMEOUT).until(() -> condition.test(readProgress(id)));
    }

    private static double fetchValue(String id) {
        client.waitForJob(id).checkCompleted();
        try (TapResult result = client.openResult(id)) {
            return Double.parseDouble(result.readCsvRows().getFirst().getFirst());
        }
    }

    private static JsonNode readProgress(String id) throws IOException {
        return JSON.readTree(client.getText("/tap/async/" + id + "/progress"));
    }
}
