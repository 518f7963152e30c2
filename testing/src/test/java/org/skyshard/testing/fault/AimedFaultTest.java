package org.skyshard.testing.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.JobSummary;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.coordinator.release.GenerateRequest;
import org.skyshard.coordinator.release.LoadOptions;
import org.skyshard.testing.NodeDebugger;
import org.skyshard.testing.ProcessCluster;

/**
 * Faults at moments that a random run rarely hits: during planning, and while routed matches have tasks to adopt. A job must
 * give the answer that its query has without faults, on the release that it names and on one version of the personal table.
 */
class AimedFaultTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final String[] WORKER_IDS = {"worker-0", "worker-1", "worker-2"};
    private static final int TABLE_VERSION_COUNT = 2;

    /** Workers scan a table above 100,000 rows themselves, and route its rows in several tasks. */
    private static final int TABLE_ROW_COUNT = 110_000;

    private static final String MATCH_CONDITION = "DISTANCE(o.ra, o.dec, t.ra, t.dec) < 0.1";
    private static final List<String> QUERIES = List.of(
            "SELECT t.table_version, COUNT(*), SUM(o.object_id) FROM @object AS o JOIN mydb.# AS t ON "
                    + MATCH_CONDITION + " GROUP BY t.table_version",
            "SELECT t.table_version, COUNT(*), COUNT(o.object_id) FROM mydb.# AS t LEFT JOIN @object AS o ON "
                    + MATCH_CONDITION + " GROUP BY t.table_version",
            "SELECT t.table_version, COUNT(*), MAX(o.ra + o.dec) FROM @object AS o JOIN mydb.# AS t ON o.object_id = t.object_id GROUP BY t.table_version");

    @TempDir
    static Path directory;

    private static ProcessCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = ProcessCluster.startCluster(
                directory,
                1,
                2,
                WORKER_IDS.length,
                Map.of(),
                NodeDebugger.AGENT_OPTION,
                // A virtual thread at a breakpoint occupies its carrier.
                "-Djdk.virtualThreadScheduler.parallelism=16");
        try (ReleaseClient releases = new ReleaseClient(cluster.getUrl(1))) {
            for (long seed = 1; seed <= 2; seed++) {
                releases.generateRelease(
                        new GenerateRequest(
                                "dr" + seed, 150_000, seed, 1.0, null, null, null, null, new LoadOptions(2, null, 2)),
                        _ -> {});
            }
        }
        publishRelease("dr1");
        for (int version = 0; version < TABLE_VERSION_COUNT; version++) {
            fetchRows(
                    "CREATE TABLE mydb.version_%d AS SELECT TOP %d %d AS table_version, object_id, ra, dec FROM object ORDER BY RAND(1)"
                            .formatted(version, TABLE_ROW_COUNT, version));
        }
    }

    @BeforeEach
    void resetCluster() throws IOException {
        cluster.restartNodes();
        publishRelease("dr1");
        replaceTable(0);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void adoptsPartOfRoutedMatches() throws IOException {
        limitScanRate();
        List<String> jobIds = QUERIES.stream().map(AimedFaultTest::submitJob).toList();
        await().atMost(TIMEOUT).until(() -> jobIds.stream().allMatch(AimedFaultTest::isScanningChunks));

        cluster.killNodes("coordinator-0", "worker-0");
        jobIds.forEach(AimedFaultTest::waitForJob);

        assertThat(sumCounter("adopted_chunks")).isPositive();
        checkAnswers(jobIds);
    }

    /** The next owner plans again after the table has been replaced, and the workers may have tasks of the first plan. */
    @Test
    void readsOneTableAfterOwnerIsLostDuringPlanning() throws Exception {
        limitScanRate();
        List<String> jobIds;
        try (NodeDebugger successor = new NodeDebugger(cluster.getNode("coordinator-1"))) {
            successor.addBreakpoint("coordinator.job.JobSupervisor.takeOverJob");
            try (NodeDebugger owner = new NodeDebugger(cluster.getNode("coordinator-0"))) {
                jobIds = submitJobsUntil(owner, "coordinator.job.JobObserver", "recordRelease");
                // Tasks that did not wait for the commit of the pins would run meanwhile.
                Concurrency.sleepFor(Duration.ofSeconds(2));
                cluster.killNodes("coordinator-0", "worker-0");
            }
            successor.waitForBreakpoint("takeOverJob");
            replaceTable(1);
        }
        checkAnswers(jobIds);
    }

    /** The same owner plans again after a publish and a replacement, and may have the ledgers of its first attempt. */
    @Test
    void readsOneReleaseAfterOutageDuringPlanning() throws Exception {
        List<String> jobIds;
        try (NodeDebugger owner = new NodeDebugger(cluster.getNode("coordinator-0"))) {
            jobIds = submitJobsUntil(owner, "coordinator.query.QueryRunner", "runQuery");
            cluster.killNodes("metadata-0");
            owner.removeBreakpoints();
            owner.addBreakpoint("coordinator.job.JobRun.runAttempt");
            owner.resumeAllThreads();
            for (int index = 0; index < jobIds.size(); index++) {
                owner.waitForBreakpoint("runAttempt");
                owner.detachThread();
            }
            cluster.restartNodes("metadata-0");
            await().atMost(TIMEOUT)
                    .ignoreExceptionsInstanceOf(SkyshardException.class)
                    .untilAsserted(() -> publishRelease("dr2"));
            replaceTable(1);
        }
        checkAnswers(jobIds);
    }

    /** Returns acknowledged jobs whose threads are suspended at the method. */
    private static List<String> submitJobsUntil(NodeDebugger owner, String className, String methodName)
            throws Exception {
        owner.addBreakpoint(className + "." + methodName);
        List<String> jobIds = new ArrayList<>();
        for (String query : QUERIES) {
            jobIds.add(submitJob(query));
            owner.waitForBreakpoint(methodName);
            owner.detachThread();
        }
        return jobIds;
    }

    /** Makes the scans last until the fault. */
    private static void limitScanRate() throws IOException {
        cluster.stopNodes(WORKER_IDS);
        cluster.restartWithSettings(Map.of("scan.mode", "buffered", "scan.bytes_per_second", "100k"), WORKER_IDS);
    }

    /** Restarts the workers without a limit for the reference queries. */
    private static void checkAnswers(List<String> jobIds) throws IOException {
        jobIds.forEach(AimedFaultTest::waitForJob);
        cluster.stopNodes(WORKER_IDS);
        cluster.restartNodes();
        SoftAssertions.assertSoftly(softly -> {
            for (int index = 0; index < QUERIES.size(); index++) {
                String query = QUERIES.get(index);
                JobSummary job = waitForJob(jobIds.get(index));
                List<List<List<String>>> expectedAnswers = IntStream.range(0, TABLE_VERSION_COUNT)
                        .mapToObj(version -> fetchRows(formatSql(query, job.release() + ".", "version_" + version)))
                        .toList();
                softly.assertThat((Object)
                                callPeer(client -> client.openResult(job.id()).readCsvRows()))
                        .as("%s on %s", query, job.release())
                        .isIn(expectedAnswers);
            }
        });
    }

    private static String formatSql(String query, String releasePrefix, String tableName) {
        return query.replace("@", releasePrefix).replace("#", tableName);
    }

    private static String submitJob(String query) {
        try (TapClient owner = new TapClient(cluster.getUrl(0))) {
            return owner.submitJob(new TapQuery(formatSql(query, "", "targets"), "csv"));
        }
    }

    private static boolean isScanningChunks(String jobId) {
        return callPeer(client -> client.getJob(jobId)).completedUnitCount() > 20;
    }

    private static JobSummary waitForJob(String jobId) {
        return await().atMost(TIMEOUT)
                .until(() -> callPeer(client -> client.getJob(jobId)), JobSummary::isFinal)
                .checkCompleted();
    }

    /** Repeats the statements while the cluster recovers. */
    private static void replaceTable(int version) {
        await().atMost(TIMEOUT)
                .ignoreExceptionsInstanceOf(SkyshardException.class)
                .untilAsserted(() -> {
                    fetchRows("DROP TABLE IF EXISTS mydb.targets");
                    fetchRows("CREATE TABLE mydb.targets AS SELECT * FROM mydb.version_" + version);
                });
    }

    private static void publishRelease(String name) {
        try (ReleaseClient releases = new ReleaseClient(cluster.getUrl(1))) {
            releases.publishRelease(name);
        }
    }

    private static List<List<String>> fetchRows(String sql) {
        return callPeer(client -> client.fetchRows(sql));
    }

    private static long sumCounter(String name) throws IOException {
        return new JsonMapper()
                        .readTree(AimedFaultTest.<String>callPeer(client -> client.getText("/admin/counters")))
                        .findValues(name)
                        .stream()
                        .mapToLong(JsonNode::asLong)
                        .sum();
    }

    private static <T> T callPeer(Function<TapClient, T> call) {
        try (TapClient client = new TapClient(cluster.getUrl(1))) {
            return call.apply(client);
        }
    }
}
