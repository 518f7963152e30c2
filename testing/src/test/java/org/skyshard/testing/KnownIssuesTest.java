package org.skyshard.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.coordinator.release.GenerateRequest;
import org.skyshard.coordinator.release.LoadOptions;

/**
 * The README's known issues. Each test asserts the right behavior, and is expected to fail on that assertion. It is an error if
 * one passes, or fails in another way.
 */
class KnownIssuesTest {
    @TempDir
    Path directory;

    private ProcessCluster cluster;
    private TapClient client;

    @AfterEach
    void stopCluster() {
        if (cluster != null) {
            client.close();
            cluster.close();
        }
    }

    @Test
    @ExpectedToFail(value = "K13", withExceptions = AssertionError.class)
    void loadsAParquetFileWithVeryLargePages() throws Exception {
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute("""
                    COPY (SELECT i AS id, (i %% 360)::DOUBLE AS ra, (i %% 89)::DOUBLE AS dec FROM range(20000000) AS t(i))
                    TO '%s' (ROW_GROUP_SIZE 20000000, DICTIONARY_SIZE_LIMIT 0)""".formatted(directory.resolve("t.parquet")));
        }
        Path manifest = Files.writeString(directory.resolve("release.yaml"), """
                release: dr1
                tables: [{name: t, kind: partitioned, files: [t.parquet], id_column: id, ra_column: ra, dec_column: dec}]
                """);
        startCluster(1, Map.of(), "-Xmx256m", "-XX:InitialHeapSize=64m", "-XX:NewSize=32m");
        ProcessCluster.CommandResult load =
                ProcessCluster.runCommand("release", "load", manifest.toString(), "--url", client.getBaseUrl());
        assertThat(load.exitStatus()).as(load.errorOutput()).isZero();
    }

    @Test
    @ExpectedToFail(value = "K20", withExceptions = AssertionError.class)
    void computesARunningMedianBeyondMemory() throws IOException {
        startCluster(1, Map.of("query.scan_memory", "100k"));
        generateRelease(20_000);
        assertAnswered(
                "SELECT MAX(m) FROM (SELECT MEDIAN(mjd) OVER (ORDER BY detection_id) AS m FROM detection) AS t",
                "reading each from disk");
    }

    /** The query has about 10^12 pairs, so no machine enumerates them within the limit. */
    @Test
    @ExpectedToFail(value = "K21", withExceptions = AssertionError.class)
    void countsOverAnInequalityWithoutEnumeratingThePairs() throws IOException {
        startCluster(1, Map.of("query.sync_time_limit", "10s"));
        generateRelease(30_000);
        assertAnswered("SELECT COUNT(*) FROM detection AS a JOIN detection AS b ON a.mjd < b.mjd", "time_limit");
    }

    @Test
    @ExpectedToFail(value = "FAIL15", withExceptions = AssertionError.class)
    void plansALongChainOfDependentSubqueries() throws IOException {
        startCluster(1, Map.of());
        generateRelease(1000);
        assertAnswered(
                "SELECT COUNT(*) FROM (SELECT dec AS v FROM object) AS s0"
                        + IntStream.rangeClosed(1, 14)
                                .mapToObj(index ->
                                        " CROSS JOIN LATERAL (SELECT TOP 1 o.dec AS v FROM object AS o WHERE o.dec + o.ra > s%d.v ORDER BY o.dec) AS s%d"
                                                .formatted(index - 1, index))
                                .collect(Collectors.joining()),
                "relational operators");
    }

    @Test
    @ExpectedToFail(value = "FAIL16", withExceptions = AssertionError.class)
    void guardsASubqueryByACaseInTheConditionOfAnOuterJoin() throws IOException {
        startCluster(1, Map.of());
        generateRelease(1000);
        assertAnswered(
                "SELECT COUNT(*) FROM object AS o LEFT JOIN visit AS v ON CASE WHEN v.visit_id = o.tract AND o.object_class = '1'"
                        + " THEN CAST(o.object_class AS INTEGER) IN (SELECT visit_id FROM visit) END",
                "cannot CAST");
    }

    @Test
    @ExpectedToFail(value = "FAIL17", withExceptions = AssertionError.class)
    void evaluatesNoSubqueryForRowsThatAnEarlierOneExcludes() throws IOException {
        startCluster(1, Map.of());
        generateRelease(300);
        // The fourth subquery has no rows.
        assertAnswered(
                "SELECT COUNT(*) FROM object AS o"
                        + IntStream.rangeClosed(1, 4)
                                .mapToObj(index ->
                                        " CROSS JOIN LATERAL (SELECT TOP 1 CAST(v.band || o.object_class AS VARCHAR) AS x, CAST(v.mjd + o.ra AS INTEGER) AS y FROM visit AS v WHERE v.visit_id + o.ra < %d ORDER BY v.visit_id) AS s%d"
                                                .formatted(index == 4 ? -5 : 370, index))
                                .collect(Collectors.joining())
                        + " CROSS JOIN LATERAL (SELECT TOP 1 CAST(o.object_class || v.band AS INTEGER) AS x FROM visit AS v WHERE v.visit_id < 3 ORDER BY 1) AS t",
                "cannot CAST");
    }

    @Test
    @ExpectedToFail(value = "CRASH12", withExceptions = AssertionError.class)
    void computesARunningArgumentMaximumOfLongText() throws IOException {
        startCluster(1, Map.of());
        Path file = Files.writeString(
                directory.resolve("t.csv"),
                IntStream.range(0, 200_000)
                        .mapToObj(index -> index + "," + "z".repeat(index == 5 ? 20_000 : 1))
                        .collect(Collectors.joining("\n", "id,note\n", "\n")));
        String sql =
                "SELECT MAX(m) FROM (SELECT ARG_MAX(note, CHAR_LENGTH(note)) OVER (ORDER BY id) AS m FROM TAP_UPLOAD.t) AS s";
        assertAnswered(new TapQuery(sql, "csv").withUpload("t", file), "exhausted the heap");
    }

    private void assertAnswered(String sql, String knownMessage) {
        assertAnswered(new TapQuery(sql, "csv"), knownMessage);
    }

    /** Only an error with {@code knownMessage} is an assertion failure. */
    private void assertAnswered(TapQuery query, String knownMessage) {
        try {
            var _ = client.executeQuery(query).readCsvRows();
        } catch (SkyshardException failure) {
            if (!failure.getMessage().contains(knownMessage)) {
                throw failure;
            }
            fail("a valid query failed", failure);
        }
    }

    private void startCluster(int workerCount, Map<String, String> settings, String... jvmOptions) throws IOException {
        cluster = ProcessCluster.startCluster(directory.resolve("cluster"), 1, 1, workerCount, settings, jvmOptions);
        client = new TapClient(cluster.getUrl(0));
    }

    private void generateRelease(int objectCount) {
        ReleaseClient releases = new ReleaseClient(client);
        releases.generateRelease(
                GenerateRequest.createDefault("dr1", objectCount, new LoadOptions(null, 600_000L, null)), _ -> {});
        releases.publishRelease("dr1");
    }
}
