package org.skyshard.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.cli.release.ReleaseExporter;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.coordinator.release.GenerateRequest;
import org.skyshard.coordinator.release.LoadOptions;
import org.skyshard.coordinator.release.LoadRequest;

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

    /** Each query has about 10^12 pairs, so no machine enumerates them within the limit. */
    @Test
    void countsOverAnInequalityWithoutEnumeratingThePairs() throws IOException {
        startCluster(1, Map.of("query.sync_time_limit", "2m"));
        generateRelease(30_000);
        long rowCount = 0;
        long expectedCount = 0;
        for (List<String> group : client.fetchRows("SELECT COUNT(*) FROM detection GROUP BY mjd ORDER BY mjd")) {
            expectedCount += rowCount * Long.parseLong(group.getFirst());
            rowCount += Long.parseLong(group.getFirst());
        }
        String sql = "SELECT COUNT(*) FROM detection AS a JOIN detection AS b ON a.mjd %s b.mjd";

        assertThat(client.fetchRows("EXPLAIN " + sql.formatted("<")))
                .noneMatch(line -> line.getFirst().matches(".*Join.*mjd.*"));
        assertThat(fetchCount(sql.formatted("<"))).isEqualTo(expectedCount);
        assertThat(fetchCount(sql.formatted(">="))).isEqualTo(rowCount * rowCount - expectedCount);
    }

    /** The query has about 10^11 pairs, and its candidates exceed the size that the workers index. */
    @Test
    @ExpectedToFail(value = "K21", withExceptions = AssertionError.class)
    void findsDistantMatchesInALargeTableWithoutEnumeratingThePairs() throws IOException {
        startCluster(1, Map.of("query.sync_time_limit", "10s", "planner.exchange_bytes", "1m"));
        generateRelease(30_000);
        assertAnswered(
                "SELECT MAX(d) FROM (SELECT MIN(DISTANCE(a.ra, a.dec, b.ra, b.dec)) AS d FROM detection AS a, detection AS b"
                        + " WHERE a.dec > 20 AND b.dec < -20 GROUP BY a.detection_id) AS t",
                "time_limit");
    }

    @Test
    void exportsATableThatIsNamedLikeTheManifest() throws IOException {
        startCluster(1, Map.of());
        Files.writeString(directory.resolve("rows.csv"), "id,ra,dec\n1,10.5,20.5\n");
        Path manifest = Files.writeString(directory.resolve("input.yaml"), """
                release: dr1
                tables:
                  - {name: release.yaml, kind: partitioned, files: [rows.csv], id_column: id, ra_column: ra, dec_column: dec}
                """);
        ReleaseClient releases = new ReleaseClient(client);
        releases.loadRelease(new LoadRequest(manifest.toString(), LoadOptions.DEFAULT), _ -> {});
        releases.publishRelease("dr1");
        try {
            var _ = new ReleaseExporter(releases, "dr1", directory.resolve("export")).exportRelease((_, _) -> {});
        } catch (FileSystemException failure) {
            fail("the export of a valid release failed", failure);
        }
    }

    private long fetchCount(String sql) {
        return Long.parseLong(client.fetchRows(sql).getFirst().getFirst());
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
