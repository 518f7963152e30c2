package org.skyshard.testing.tap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Streams;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.cli.release.ReleaseExporter;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.metadata.VersionedValue;
import org.skyshard.cluster.metadata.ZooKeeperStore;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.release.ReleaseState;
import org.skyshard.common.client.Credentials;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.coordinator.job.store.JobFiles;
import org.skyshard.coordinator.job.store.JobIds;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.release.LoadOptions;
import org.skyshard.coordinator.release.LoadRequest;
import org.skyshard.testing.NodeDebugger;
import org.skyshard.testing.ProcessCluster;

/** External catalogs, value-added tables and personal tables on real processes. The Python tests compare answers with DuckDB. */
class ExtraTablesTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final String SELECTION = "SELECT object_id, ra, dec FROM object WHERE flux < 60";
    private static final String DIGEST = "SELECT COUNT(ra), SUM(object_id), SUM(ra) FROM ";
    private static final Map<String, String> ENVIRONMENT = new HashMap<>();

    @TempDir
    static Path directory;

    private static ProcessCluster cluster;
    private static Programs programs;
    private static TapClient operator;
    private static ReleaseClient releases;

    @BeforeAll
    static void startCluster() throws Exception {
        Path configuration = Files.writeString(
                directory.resolve("http.yaml"),
                "allow_anonymous: true\nuser_quotas: {second: {max_table_bytes: 100000}}\nusers:\n"
                        + createAccount("user", "first") + createAccount("user", "second")
                        + createAccount("user", "admin", "--operator"));
        cluster = ProcessCluster.startCluster(
                directory.resolve("cluster"),
                1,
                2,
                3,
                Map.of(
                        "http.configuration",
                        configuration.toString(),
                        "planner.exchange_bytes",
                        "128k",
                        "job.replication",
                        "2",
                        "job.sweep_interval",
                        "500ms",
                        "repair.deletion_delay",
                        "0s",
                        "release.lease",
                        "3s"),
                NodeDebugger.AGENT_OPTION,
                // A virtual thread at a breakpoint occupies its carrier.
                "-Djdk.virtualThreadScheduler.parallelism=16");
        ENVIRONMENT.putAll(Map.of("SKYSHARD_URL", cluster.getUrl(0), "SECOND_URL", cluster.getUrl(1)));
        programs = new Programs(directory, ENVIRONMENT);
        programs.runPythonTests("write_catalogs.py").getSuccessfulOutput();
        operator = signIn("ADMIN", 1);
        releases = new ReleaseClient(operator);
        for (String name : List.of("dr1", "gaia", "pz", "ml")) {
            loadManifest(directory.resolve(name + ".yaml"), name.equals("dr1") ? 1 : 0);
            releases.publishRelease(name);
        }
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
        releases.close();
    }

    @Test
    void joinsCatalogsBeforeAndAfterTheirReplicasMove() throws Exception {
        runPythonTests("test_external_catalogs.py");
        operator.fetchRows("CREATE TABLE mydb.repaired AS " + SELECTION);

        runAdministration("drain", "worker-0");
        cluster.wipeNode("worker-0");
        cluster.wipeNode("worker-1");
        cluster.restartNodes("worker-1");
        try (ZooKeeperStore metadata = new ZooKeeperStore(
                cluster.getMetadataAddresses(), Duration.ofSeconds(30), cluster.findNodeCredentials())) {
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(listDataFiles("worker-1"))
                            .containsAll(listReferencedFiles("worker-2", metadata)));
        }
        cluster.stopNodes("worker-2");

        runPythonTests("test_external_catalogs.py");
        assertThat(operator.fetchRows(DIGEST + "mydb.repaired")).isEqualTo(fetchExpectedDigest());
        cluster.restartNodes();
        runAdministration("undrain", "worker-0");
    }

    @Test
    void servesPersonalTablesToPyvo() throws Exception {
        runPythonTests("test_personal_tables.py");
    }

    @Test
    void showsAStagedReleaseToOperatorsAndKeepsItForItsValueAddedTables() throws IOException {
        loadManifest(renameManifest("dr1", "dr2"), 0);
        loadManifest(renameManifest("ml", "ml2"), 0);
        String sql = "SELECT COUNT(*) FROM dr2.object JOIN ml2.class USING (object_id)";
        assertThat(operator.fetchRows(sql))
                .isEqualTo(operator.fetchRows(sql.replace("dr2.", "").replace("ml2", "ml")));
        try (TapClient user = signIn("FIRST", 0)) {
            assertThatThrownBy(() -> user.fetchRows(sql)).hasMessageContaining("unknown release dr2");
            assertThatThrownBy(() -> user.executeQuery(new TapQuery(SELECTION, "csv").withParameter("RELEASE", "dr2")))
                    .hasMessageContaining("no published release named dr2");
        }
        assertThatThrownBy(() -> operator.fetchRows(sql.replace("ml2", "ml")))
                .hasMessageContaining("ml.class is a value-added table of dr1");
        assertThatThrownBy(() -> releases.publishRelease("ml2")).hasMessageContaining("publish that release first");
        assertThatThrownBy(() -> releases.dropRelease("dr2")).hasMessageContaining("drop their catalogs first: ml2");

        Path exported = new ReleaseExporter(releases, "ml2", directory.resolve("export")).exportRelease((_, _) -> {});
        assertThat(releases.dropRelease("ml2")).isTrue();
        loadManifest(exported, 0);
        assertThat(operator.fetchRows(sql)).containsExactly(List.of("7129"));
        assertThat(releases.dropRelease("ml2")).isTrue();
        assertThat(releases.dropRelease("dr2")).isTrue();
        assertThatThrownBy(() -> loadManifest(exported, 0)).hasMessageContaining("the parent 'dr2.object' is neither");
    }

    /** One crash interrupts several jobs, each at another step. All of them read a table and a catalog that are dropped meanwhile. */
    @Test
    void createsTablesAtomicallyFromPinnedSourcesWhenTheOwnerCrashesAtEachStep() throws Exception {
        loadManifest(renameManifest("gaia", "pinned"), 0);
        String sourceJobId = operator.submitJob(new TapQuery("CREATE TABLE mydb.source AS " + SELECTION, "csv"));
        operator.waitForJob(sourceJobId).checkCompleted();
        List<String> steps = List.of(
                "JobObserver.handleResultPartial",
                "ResultWriter.writeParts",
                "store.JobFiles.writeResult",
                "store.TableDirectory.createUpdate",
                "JobObserver.close");
        List<String> jobIds = new ArrayList<>();
        try (NodeDebugger debugger = new NodeDebugger(cluster.getNode("coordinator-0"));
                TapClient owner = signIn("ADMIN", 0)) {
            for (String step : steps) {
                debugger.addBreakpoint("coordinator.job." + step);
                String jobId = owner.submitJob(new TapQuery(
                        "CREATE TABLE mydb.step" + jobIds.size()
                                + " AS SELECT m.* FROM mydb.source m WHERE dec < 90 + (SELECT MAX(g) FROM pinned.source)",
                        "csv"));
                jobIds.add(jobId);
                debugger.waitForBreakpoint("runAttempt");
                debugger.keepThreadSuspended();
                await().atMost(TIMEOUT)
                        .until(() -> !operator.getJob(jobId).phase().equals("QUEUED"));
            }
            assertThat(operator.fetchRows(
                            "SELECT table_name FROM TAP_SCHEMA.tables WHERE table_name LIKE 'mydb.step%'"))
                    .containsExactly(List.of("mydb.step4"));
            operator.fetchRows("DROP TABLE mydb.source");
            operator.fetchRows("CREATE TABLE mydb.source AS SELECT * FROM visit");
            Thread.startVirtualThread(() -> releases.dropRelease("pinned"));
            await().atMost(TIMEOUT)
                    .until(() -> releases.listReleases().stream()
                            .anyMatch(release -> release.state() == ReleaseState.DROPPING));
            cluster.killNodes("coordinator-0");
        }
        cluster.restartNodes();
        for (int step = 0; step < steps.size(); step++) {
            operator.waitForJob(jobIds.get(step)).checkCompleted();
            assertThat(operator.fetchRows(DIGEST + "mydb.step" + step))
                    .as(steps.get(step))
                    .isEqualTo(fetchExpectedDigest());
        }
        await().atMost(TIMEOUT).untilAsserted(() -> {
            assertThat(releases.listReleases())
                    .noneMatch(release -> release.name().equals("pinned"));
            assertThat(cluster.listNodeIds(NodeRole.WORKER))
                    .allSatisfy(worker -> assertThat(listDataFiles(worker))
                            .noneMatch(file -> file.startsWith("jobs/" + sourceJobId)));
        });
    }

    private static List<List<String>> fetchExpectedDigest() {
        return operator.fetchRows(DIGEST + "(" + SELECTION + ") AS selection");
    }

    /** Returns the worker's data files, with the payloads that their jobs' records refer to. A replaced payload is not repaired. */
    private static List<Path> listReferencedFiles(String workerId, MetadataStore metadata) throws IOException {
        List<Path> files = new ArrayList<>();
        for (Path file : listDataFiles(workerId)) {
            if (file.getParent().endsWith("payload")) {
                String jobId = JobFiles.findJobId(file.toString()).orElseThrow();
                JobRecord record = JobStore.parseRecord(
                        jobId,
                        metadata.getValue(JobIds.getRecordPath(jobId))
                                .map(VersionedValue::data)
                                .orElse(new byte[0]));
                JobFiles.listPayloadFiles(record).forEach(payload -> files.add(Path.of(payload.getName())));
            } else {
                files.add(file);
            }
        }
        return files;
    }

    /** Returns the worker's chunk files, result parts and payloads. */
    private static List<Path> listDataFiles(String workerId) {
        Path root = cluster.getNode(workerId).getDataDirectory().resolve("files");
        return Streams.stream(com.google.common.io.Files.fileTraverser().breadthFirst(root.toFile()))
                .filter(file -> file.getName().endsWith(".parquet")
                        || file.getParentFile().getName().matches("result-.*|payload"))
                .map(file -> root.relativize(file.toPath()))
                .toList();
    }

    private static void runAdministration(String command, String workerId) throws IOException {
        ProcessCluster.runCommand(
                        "cluster",
                        command,
                        workerId,
                        "--dir",
                        cluster.getDirectory().toString())
                .getSuccessfulOutput();
    }

    private static void runPythonTests(String fileName) throws Exception {
        assertThat(programs.runPythonTests(fileName).getSuccessfulOutput()).contains("\nOK");
    }

    /** The copy's value-added tables belong to dr2. */
    private static Path renameManifest(String name, String newName) throws IOException {
        return Files.writeString(
                directory.resolve(newName + ".yaml"),
                Files.readString(directory.resolve(name + ".yaml"))
                        .replaceFirst(name, newName)
                        .replace("parent: dr1", "parent: dr2"));
    }

    private static void loadManifest(Path manifest, int gridOrder) {
        releases.loadRelease(new LoadRequest(manifest.toString(), new LoadOptions(2, null, gridOrder)), _ -> {});
    }

    private static String createAccount(String... arguments) throws IOException {
        ProcessCluster.CommandResult result = ProcessCluster.runCommand(arguments);
        ENVIRONMENT.put(
                arguments[1].toUpperCase(Locale.ROOT) + "_TOKEN",
                result.errorOutput().strip().replaceFirst("(?s).*token: ", ""));
        return result.getSuccessfulOutput();
    }

    private static TapClient signIn(String upperCaseUser, int coordinatorIndex) {
        return new TapClient(
                cluster.getUrl(coordinatorIndex), Credentials.createBearer(ENVIRONMENT.get(upperCaseUser + "_TOKEN")));
    }
}
