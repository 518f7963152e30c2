package org.skyshard.testing.tap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.testing.NodeDebugger;

/** Statements whose coordinator is suspended at a chosen step and then killed. The other coordinator serves {@code alice}. */
class TableStatementFaultTest {
    private static final String PARENT = " WITH (parent = dr1.object, parent_id_column = object_id)";
    private static final String POSITION = " WITH (id_column = object_id, ra_column = ra, dec_column = dec)";
    private static final String ROWS = "SELECT object_id, ra, dec FROM object";
    private static final String DIGEST = "SELECT COUNT(*), SUM(object_id), SUM(ra) FROM ";
    private static final String DURING_LOAD = "release.ReleaseWriter.writeIndex";
    private static final String AFTER_COMMIT = "job.JobObserver.close";

    @TempDir
    static Path directory;

    private static UserCluster cluster;
    private static TapClient alice;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new UserCluster(directory);
        alice = cluster.connect("alice", 1);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    /** One crash interrupts a creation and an insert of each layout at each step. */
    @Test
    void appliesEachStatementOnceWhenItsOwnerAndAWorkerAreKilled() throws Exception {
        Map<String, String> jobIdsByTable = new LinkedHashMap<>();
        List<List<String>> initialDigest = alice.fetchRows(DIGEST + "object WHERE ra < 100");
        try (NodeDebugger debugger = new NodeDebugger(cluster.processes.getNode("coordinator-0"))) {
            for (String layout : List.of("", PARENT, POSITION)) {
                List<String> steps = layout.isEmpty()
                        ? List.of("job.store.TableDirectory.createUpdate", AFTER_COMMIT)
                        : List.of("job.store.TableDirectory.createUpdate", AFTER_COMMIT, DURING_LOAD);
                for (String step : steps) {
                    String created = "t" + jobIdsByTable.size();
                    jobIdsByTable.put(
                            created,
                            suspendStatement(debugger, step, "CREATE TABLE mydb." + created + layout + " AS " + ROWS));
                    assertThat(alice.fetchRows(
                                    "SELECT 1 FROM TAP_SCHEMA.tables WHERE table_name = 'mydb." + created + "'"))
                            .hasSize(step.equals(AFTER_COMMIT) ? 1 : 0);

                    String extended = "t" + jobIdsByTable.size();
                    alice.fetchRows("CREATE TABLE mydb." + extended + layout + " AS " + ROWS + " WHERE ra < 100");
                    jobIdsByTable.put(
                            extended,
                            suspendStatement(
                                    debugger, step, "INSERT INTO mydb." + extended + " " + ROWS + " WHERE ra >= 100"));
                    assertThat(alice.fetchRows(DIGEST + "mydb." + extended))
                            .isEqualTo(step.equals(AFTER_COMMIT) ? alice.fetchRows(DIGEST + "object") : initialDigest);
                }
            }
            cluster.processes.killNodes("coordinator-0", "worker-0");
        }

        jobIdsByTable.values().forEach(jobId -> alice.waitForJob(jobId).checkCompleted());
        checkDigests(jobIdsByTable.keySet());
        cluster.processes.restartNodes();
        checkDigests(jobIdsByTable.keySet());
        jobIdsByTable.keySet().forEach(table -> alice.fetchRows("DROP TABLE mydb." + table));
        await().atMost(UserCluster.TIMEOUT)
                .untilAsserted(
                        () -> assertThat(cluster.listCatalogFiles("t\\d+")).isEmpty());
    }

    private static void checkDigests(Set<String> tables) {
        List<List<String>> expected = alice.fetchRows(DIGEST + "object");
        tables.forEach(table ->
                assertThat(alice.fetchRows(DIGEST + "mydb." + table)).as(table).isEqualTo(expected));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", PARENT})
    void answersARepeatedInsertWithItsFirstOutcome(String layout) {
        alice.fetchRows("CREATE OR REPLACE TABLE mydb.repeated" + layout + " AS " + ROWS + " WHERE ra < 0");
        TapQuery insert = new TapQuery("INSERT INTO mydb.repeated VALUES (1, 2, 3)", "csv");
        String key = UUID.randomUUID().toString();
        alice.executeQuery(insert).readCsvRows();
        List<List<String>> outcome = alice.executeQuery(insert, key).readCsvRows();
        alice.executeQuery(insert).readCsvRows();

        assertThat(cluster.connect("alice", 0).executeQuery(insert, key).readCsvRows())
                .isEqualTo(outcome);
        assertThat(outcome.getFirst().get(1)).isEqualTo("1");
        assertThat(alice.fetchRows("SELECT COUNT(*) FROM mydb.repeated")).containsExactly(List.of("3"));
    }

    @Test
    void resumesAJobWithTheVersionsThatItPinned() throws Exception {
        TapClient bob = cluster.connect("bob", 1);
        Map<String, String> layouts = Map.of("plain", "", "beside", PARENT, "indexed", POSITION);
        layouts.forEach((name, layout) -> {
            bob.fetchRows("CREATE TABLE mydb." + name + layout + " AS " + ROWS + " WHERE ra < 100");
            bob.fetchRows("INSERT INTO mydb." + name + " " + ROWS + " WHERE ra >= 100 AND ra < 200");
            bob.fetchRows("GRANT SELECT ON mydb." + name + " TO alice");
        });
        String query = DIGEST
                + "(SELECT * FROM user_bob.plain UNION ALL SELECT * FROM user_bob.beside UNION ALL SELECT * FROM user_bob.indexed) AS t";
        List<List<String>> expected = alice.fetchRows(query);
        String jobId;
        try (NodeDebugger debugger = new NodeDebugger(cluster.processes.getNode("coordinator-0"))) {
            jobId = suspendStatement(debugger, "job.JobObserver.handleResult", "CREATE TABLE mydb.total AS " + query);
            layouts.keySet()
                    .forEach(name -> bob.fetchRows("INSERT INTO mydb." + name + " " + ROWS + " WHERE ra >= 200"));
            assertThat(alice.fetchRows(query)).isNotEqualTo(expected);
            layouts.keySet().forEach(name -> bob.fetchRows("DROP TABLE mydb." + name));
            cluster.processes.killNodes("coordinator-0", "worker-0", "worker-1");
        }
        cluster.processes.restartNodes();

        alice.waitForJob(jobId).checkCompleted();
        assertThat(alice.fetchRows("SELECT * FROM mydb.total")).isEqualTo(expected);
        await().atMost(UserCluster.TIMEOUT)
                .untilAsserted(() ->
                        assertThat(cluster.listCatalogFiles("(beside|indexed)")).isEmpty());
    }

    @Test
    void appliesNoDelayedStatementToALaterTableOrAfterALaterRevocation() throws Exception {
        String step = "job.TableChangeRun.commitChange";
        alice.fetchRows("CREATE TABLE mydb.revoked AS SELECT 1 AS x");
        alice.fetchRows("CREATE TABLE mydb.reused AS SELECT 1 AS x");
        String grantId;
        List<String> refusedIds = new ArrayList<>();
        try (NodeDebugger debugger = new NodeDebugger(cluster.processes.getNode("coordinator-0"))) {
            grantId = suspendStatement(debugger, step, "GRANT SELECT ON mydb.revoked TO bob, carol");
            refusedIds.add(suspendStatement(debugger, step, "GRANT SELECT ON mydb.reused TO bob"));
            refusedIds.add(suspendStatement(debugger, step, "INSERT INTO mydb.reused VALUES (2)"));
            alice.fetchRows("REVOKE SELECT ON mydb.revoked FROM bob");
            alice.fetchRows("DROP TABLE mydb.reused");
            alice.fetchRows("CREATE TABLE mydb.reused AS SELECT 3 AS x");
            cluster.processes.killNodes("coordinator-0");
        }
        cluster.processes.restartNodes();

        alice.waitForJob(grantId).checkCompleted();
        refusedIds.forEach(
                jobId -> assertThatThrownBy(() -> alice.waitForJob(jobId).checkCompleted())
                        .hasMessageContaining("was created or replaced after"));
        assertThat(cluster.connect("carol", 0).fetchRows("SELECT * FROM user_alice.revoked"))
                .hasSize(1);
        assertThatThrownBy(() -> cluster.connect("bob", 0).fetchRows("SELECT * FROM user_alice.revoked"))
                .hasMessageContaining("available: none");
        assertThat(alice.fetchRows("SELECT * FROM mydb.reused")).containsExactly(List.of("3"));
    }

    @Test
    void deletesTheCatalogOfAnAbortedJob() throws Exception {
        try (NodeDebugger debugger = new NodeDebugger(cluster.processes.getNode("coordinator-0"))) {
            String jobId = suspendStatement(
                    debugger,
                    "job.table.TableOutput.prepareTable",
                    "CREATE TABLE mydb.aborted" + PARENT + " AS " + ROWS);
            assertThat(cluster.listCatalogFiles("aborted")).isNotEmpty();
            alice.abortJob(jobId);
            await().atMost(UserCluster.TIMEOUT)
                    .untilAsserted(() ->
                            assertThat(cluster.listCatalogFiles("aborted")).isEmpty());
        }
        assertThatThrownBy(() -> alice.fetchRows("SELECT * FROM mydb.aborted")).hasMessageContaining("unknown table");
    }

    @Test
    void ignoresTheLoadsOfAPausedFormerOwner() throws Exception {
        List<String> steps =
                List.of("release.LoadJob.reserveName", DURING_LOAD, "job.store.TableDirectory.createUpdate");
        List<String> jobIds = new ArrayList<>();
        try (NodeDebugger debugger = new NodeDebugger(cluster.processes.getNode("coordinator-0"))) {
            for (String step : steps) {
                String table = "mydb.paused" + jobIds.size();
                alice.fetchRows("CREATE TABLE " + table + PARENT + " AS " + ROWS + " WHERE ra < 100");
                jobIds.add(suspendStatement(debugger, step, "INSERT INTO " + table + " " + ROWS + " WHERE ra >= 100"));
            }
            cluster.processes.pauseNode("coordinator-0");
            try {
                jobIds.forEach(jobId -> alice.waitForJob(jobId).checkCompleted());
            } finally {
                cluster.processes.resumeNode("coordinator-0");
            }
        }
        TapClient operator = cluster.connect("admin", 0);
        await().atMost(UserCluster.TIMEOUT)
                .ignoreExceptions()
                .untilAsserted(() -> assertThat(operator.getText("/metrics/cluster"))
                        .contains("skyshard_node_active_jobs{node=\"coordinator-0\"} 0"));

        Set<String> tables = Set.of("paused0", "paused1", "paused2");
        checkDigests(tables);
        tables.forEach(table -> alice.fetchRows("DROP TABLE mydb." + table));
        await().atMost(UserCluster.TIMEOUT)
                .untilAsserted(
                        () -> assertThat(cluster.listCatalogFiles("paused\\d")).isEmpty());
    }

    @Test
    void runsInteractiveJobsBesideInsertsThatWaitForALoad() throws Exception {
        alice.fetchRows("CREATE TABLE mydb.waiting WITH (id_column = id) AS SELECT 0 AS id");
        TapClient owner = cluster.connect("alice", 0);
        try (NodeDebugger debugger = new NodeDebugger(cluster.processes.getNode("coordinator-0"))) {
            suspendStatement(debugger, DURING_LOAD, "INSERT INTO mydb.waiting VALUES (1)");
            // A coordinator of this cluster runs 24 interactive jobs at once.
            List<String> jobIds = IntStream.range(2, 32)
                    .mapToObj(
                            id -> owner.submitJob(new TapQuery("INSERT INTO mydb.waiting VALUES (" + id + ")", "csv")))
                    .toList();
            await().atMost(UserCluster.TIMEOUT)
                    .until(() -> jobIds.stream()
                            .allMatch(jobId -> owner.getJob(jobId).phase().equals("EXECUTING")));

            cluster.connect("bob", 0).fetchRows("CREATE TABLE mydb.unblocked AS SELECT 1");
            jobIds.forEach(owner::abortJob);
        }
        await().atMost(UserCluster.TIMEOUT)
                .untilAsserted(() -> assertThat(alice.fetchRows("SELECT id FROM mydb.waiting ORDER BY id"))
                        .containsExactly(List.of("0"), List.of("1")));
    }

    /** Returns the ID of the statement's job, whose thread stays suspended at the start of the coordinator's {@code method}. */
    private static String suspendStatement(NodeDebugger debugger, String method, String statement) throws Exception {
        debugger.addBreakpoint("coordinator." + method);
        String jobId = cluster.connect("alice", 0).submitJob(new TapQuery(statement, "csv"));
        debugger.waitForBreakpoint("runAttempt");
        debugger.keepThreadSuspended();
        return jobId;
    }
}
