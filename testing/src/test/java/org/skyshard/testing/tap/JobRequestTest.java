package org.skyshard.testing.tap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.Writer;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.common.client.Credentials;
import org.skyshard.common.client.JobSummary;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.common.client.TapResult;
import org.skyshard.coordinator.release.GenerateRequest;
import org.skyshard.coordinator.release.LoadOptions;
import org.skyshard.testing.ProcessCluster;

/** The parameters, uploads, roles and quotas of jobs, on real processes. Each user's token is the user's name. */
class JobRequestTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final HttpClient HTTP = HttpClient.newHttpClient();
    private static final Map<String, TapClient> CLIENTS = new HashMap<>();

    @TempDir
    static Path directory;

    private static ProcessCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = ProcessCluster.startCluster(
                directory.resolve("cluster"), 1, 1, 2, Map.of("http.configuration", writeAccounts("admin|demoted")));
        ReleaseClient releases = new ReleaseClient(signIn("admin"));
        releases.generateRelease(GenerateRequest.createDefault("dr1", 2000, LoadOptions.DEFAULT), _ -> {});
        releases.generateRelease(GenerateRequest.createDefault("staged", 100, LoadOptions.DEFAULT), _ -> {});
        releases.publishRelease("dr1");
    }

    @AfterAll
    static void stopCluster() {
        CLIENTS.values().forEach(TapClient::close);
        HTTP.close();
        cluster.close();
    }

    private static String writeAccounts(String operatorPattern) throws IOException {
        String users = Stream.of(
                        "admin",
                        "demoted",
                        "user",
                        "one_job",
                        "ten_jobs",
                        "few_rows",
                        "few_bytes",
                        "lost_request",
                        "lost_table",
                        "at_quota")
                .map(name -> "- {name: %s, token_sha256: '%s', operator: %s}\n"
                        .formatted(
                                name,
                                Hashing.sha256().hashString(name, StandardCharsets.UTF_8),
                                name.matches(operatorPattern)))
                .collect(Collectors.joining());
        return Files.writeString(directory.resolve("http.yaml"), """
                        user_quotas:
                          one_job: {max_stored_jobs: 1}
                          ten_jobs: {max_active_jobs: 10}
                          few_rows: {max_stored_rows: 1}
                          few_bytes: {max_stored_bytes: 100000}
                          at_quota: {max_stored_rows: 1, max_stored_jobs: 1}
                          lost_request: {max_active_jobs: 10}
                        users:
                        """ + users).toString();
    }

    private static TapClient signIn(String user) {
        return CLIENTS.computeIfAbsent(user, _ -> new TapClient(cluster.getUrl(0), Credentials.createBearer(user)));
    }

    private static HttpResponse<String> sendPost(String user, String path, String contentType, String body)
            throws Exception {
        return HTTP.send(
                HttpRequest.newBuilder(URI.create(cluster.getUrl(0) + "/tap/async" + path))
                        .headers("Authorization", "Bearer " + user, "Content-Type", contentType)
                        .POST(HttpRequest.BodyPublishers.ofString(body))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }

    private static HttpResponse<String> sendForm(String user, String path, String form) throws Exception {
        return sendPost(user, path, "application/x-www-form-urlencoded", form.replace(' ', '+'));
    }

    private static String createPendingJob(String user, String sql) throws Exception {
        return sendForm(user, "", "FORMAT=csv&QUERY=" + sql)
                .headers()
                .firstValue("Location")
                .orElseThrow()
                .replaceFirst(".*/", "");
    }

    private static JobSummary runPendingJob(String user, String jobId) throws Exception {
        assertThat(sendForm(user, "/" + jobId + "/phase", "PHASE=RUN").statusCode())
                .isEqualTo(303);
        return signIn(user).waitForJob(jobId);
    }

    private static void sendUpload(String jobId, String name, String csv) throws Exception {
        String body = """
                --part
                Content-Disposition: form-data; name="UPLOAD"

                %s,param:file
                --part
                Content-Disposition: form-data; name="file"; filename="table.csv"

                %s
                --part--
                """.formatted(name, csv).replace("\n", "\r\n");
        assertThat(sendPost("user", "/" + jobId + "/parameters", "multipart/form-data; boundary=part", body)
                        .statusCode())
                .isEqualTo(303);
    }

    private static List<Path> listJobDirectories(String jobId, String kind) {
        return cluster.listNodeIds(NodeRole.WORKER).stream()
                .map(id -> cluster.getNode(id).getDataDirectory().resolve("files/jobs/" + jobId + "/" + kind))
                .filter(Files::exists)
                .toList();
    }

    private static void deleteJobFiles(String jobId, String kind) throws IOException {
        for (Path path : listJobDirectories(jobId, kind)) {
            MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private static void restartCoordinator() throws IOException {
        cluster.stopNodes("coordinator-0");
        cluster.restartNodes();
        CLIENTS.values().forEach(TapClient::close);
        CLIENTS.clear();
    }

    @Test
    void admitsExactlyTheQuotaOfSimultaneousSubmissions() throws Exception {
        Callable<HttpResponse<String>> submission = () -> sendForm("ten_jobs", "", "QUERY=SELECT 1");
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            assertThat(threads.invokeAll(Collections.nCopies(40, submission)))
                    .map(Future::resultNow)
                    .filteredOn(response -> response.statusCode() != 303)
                    .hasSize(30)
                    .allMatch(response -> response.body().contains("max_active_jobs=10"));
        }
        assertThat(signIn("ten_jobs").listJobs(40)).hasSize(10);
    }

    @Test
    void replacesAnUploadOfTheSameName() throws Exception {
        String jobId = createPendingJob("user", "SELECT a, c FROM TAP_UPLOAD.t, TAP_UPLOAD.other");
        sendUpload(jobId, "t", "a,b\n1,2");
        sendUpload(jobId, "other", "c,d\n7,8");
        sendUpload(jobId, "T", "b,a\n3,4\n5,6");
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(listJobDirectories(jobId, "upload"))
                        .isNotEmpty()
                        .allSatisfy(
                                path -> assertThat(MoreFiles.listFiles(path)).hasSize(2)));
        runPendingJob("user", jobId).checkCompleted();
        assertThat(signIn("user").openResult(jobId).readCsvRows())
                .containsExactlyInAnyOrder(List.of("4", "7"), List.of("6", "7"));
    }

    @Test
    void runsAPendingJobWithThePresentRole() throws Exception {
        String sql = "SELECT COUNT(*) FROM staged.object";
        runPendingJob("demoted", createPendingJob("demoted", sql)).checkCompleted();
        String jobId = createPendingJob("demoted", sql);
        writeAccounts("admin");
        restartCoordinator();
        assertThat(runPendingJob("demoted", jobId).error()).hasMessageContaining("unknown release staged");
    }

    @Test
    void appliesJobQuotasToASynchronousCreateButNotToADrop() throws Exception {
        TapClient client = signIn("one_job");
        client.fetchRows("CREATE TABLE mydb.first AS SELECT 1 AS x");
        client.fetchRows("CREATE TABLE mydb.second AS SELECT 1 AS x");
        createPendingJob("one_job", "SELECT 1");
        assertThatThrownBy(() -> client.fetchRows("CREATE TABLE mydb.third AS SELECT 1 AS x"))
                .hasMessageContaining("max_stored_jobs=1");
        client.fetchRows("DROP TABLE mydb.first");
    }

    @Test
    void refusesToStartAPendingJobBeyondTheRowQuota() throws Exception {
        String jobId = createPendingJob("few_rows", "SELECT 1");
        runPendingJob("few_rows", createPendingJob("few_rows", "SELECT 1")).checkCompleted();
        HttpResponse<String> response = sendForm("few_rows", "/" + jobId + "/phase", "PHASE=RUN");
        assertThat(response.statusCode()).isEqualTo(400);
        assertThat(response.body()).contains("max_stored_rows=1");
    }

    @Test
    void storesOnlyTheRowsWithinMaxrec() {
        TapClient client = signIn("few_bytes");
        String sql = "SELECT * FROM detection ORDER BY detection_id";
        String jobId = client.submitJob(new TapQuery(sql, "csv").withParameter("MAXREC", "10"));
        client.waitForJob(jobId).checkCompleted();
        TapResult result = client.openResult(jobId);
        assertThat(result.overflow()).isTrue();
        assertThat(result.readCsvRows()).isEqualTo(client.fetchRows(sql + " LIMIT 10"));
        assertThat(client.getText("/tap/async/" + jobId)).containsPattern("<storedBytes>\\d{1,4}<");
    }

    @Test
    void namesNoReleaseForTheRowsOfAPersonalTable() {
        TapClient client = signIn("user");
        client.fetchRows("CREATE TABLE mydb.saved AS SELECT object_id FROM object");
        try (TapResult result = client.executeQuery(new TapQuery("SELECT COUNT(*) FROM mydb.saved", "csv"))) {
            assertThat(result.release()).isEmpty();
        }
    }

    @Test
    void keepsColumnNamesThatDifferOnlyInCase() {
        TapClient client = signIn("user");
        client.fetchRows("CREATE TABLE mydb.cased AS SELECT 1 AS b, 2 AS \"B\", 3 AS b");
        assertThat(client.fetchRows("SELECT \"b\", \"B\", b_2 FROM mydb.cased"))
                .containsExactly(List.of("1", "2", "3"));
    }

    @Test
    void failsAQueryOnTheColumnsOfAnUnreadableTable() throws IOException {
        TapClient client = signIn("lost_table");
        String jobId = client.submitJob(new TapQuery("CREATE TABLE mydb.lost AS SELECT TOP 1 * FROM object", "csv"));
        client.waitForJob(jobId).checkCompleted();
        deleteJobFiles(jobId, "payload");
        restartCoordinator();
        assertThatThrownBy(() -> signIn("lost_table").fetchRows("SELECT COUNT(*) FROM TAP_SCHEMA.columns"))
                .hasMessageContaining(jobId);
        assertThat(signIn("lost_table").fetchRows("SELECT table_name FROM TAP_SCHEMA.tables"))
                .contains(List.of("mydb.lost"));
    }

    @Test
    void servesAJobWhoseRequestFileIsLost() throws IOException {
        TapClient client = signIn("lost_request");
        String sql = "SELECT 2 -- " + "x".repeat(20_000);
        String jobId = client.submitJob(new TapQuery(sql, "csv").withParameter("RUNID", "long"));
        assertThat(client.waitForJob(jobId).query()).isEqualTo(sql);
        assertThat(client.getText("/api/jobs")).hasSizeLessThan(2000);
        deleteJobFiles(jobId, "payload");
        assertThat(client.listJobs(10)).extracting(JobSummary::runId).containsExactly("long");
        assertThat(client.getJob(jobId).query()).startsWith("SELECT 2").endsWith("x...");
        assertThat(client.openResult(jobId).readCsvRows()).containsExactly(List.of("2"));
        client.waitForJob(client.submitJob(new TapQuery("SELECT 1", "csv"))).checkCompleted();
        client.deleteJob(jobId);
    }

    /** Each upload takes nearly a quarter of the coordinator's heap. */
    @Test
    void storesAndLoadsLargeUploadsWithoutCopies() throws IOException {
        TapClient client = signIn("user");
        Path file = directory.resolve("large.csv");
        try (Writer writer = Files.newBufferedWriter(file)) {
            writer.write("id,note\n");
            for (int index = 0; index < 190_000; index++) {
                writer.write(index + "," + "x".repeat(1000) + index + "\n");
            }
        }
        String endlessId = client.submitJob(new TapQuery(
                        "SELECT COUNT(*) FROM TAP_UPLOAD.t, detection d, object o WHERE SIN(t.id + d.ra + o.ra) > 0.5",
                        "csv")
                .withUpload("t", file));
        await().atMost(TIMEOUT).until(() -> client.getJob(endlessId).phase().equals("EXECUTING"));
        String jobId = client.submitJob(
                new TapQuery("SELECT COUNT(*), MAX(id) FROM TAP_UPLOAD.t", "csv").withUpload("t", file));
        client.deleteJob(endlessId);
        client.waitForJob(jobId).checkCompleted();
        assertThat(client.openResult(jobId).readCsvRows()).containsExactly(List.of("190000", "189999"));
        client.deleteJob(jobId);
    }

    @Test
    void keepsTheTablesOfAJobThatWaitsForMemory() {
        TapClient client = signIn("user");
        String comment = " -- " + "x".repeat(3_500_000);
        String endlessId = client.submitJob(new TapQuery(
                "SELECT COUNT(*) FROM detection a, detection b, object c WHERE SIN(a.ra + b.ra + c.ra) > 0.5" + comment,
                "csv"));
        await().atMost(TIMEOUT).until(() -> client.getJob(endlessId).phase().equals("EXECUTING"));
        client.fetchRows("CREATE TABLE mydb.pinned AS SELECT 1 AS x");
        String waitingId = client.submitJob(
                new TapQuery("SELECT COUNT(*) FROM object, mydb.pinned WHERE SIN(ra) < 2" + comment, "csv"));
        await().atMost(TIMEOUT).until(() -> client.getJob(waitingId).release().equals("dr1"));
        client.fetchRows("DROP TABLE mydb.pinned");
        client.waitForJob(client.submitJob(new TapQuery("SELECT 1", "csv"))).checkCompleted();
        String lookupId = client.submitJob(new TapQuery("SELECT ra FROM object WHERE object_id = 1" + comment, "csv"));
        await().atMost(TIMEOUT).until(() -> client.getJob(lookupId).phase().equals("COMPLETED"));
        assertThat(client.getJob(waitingId).phase()).isEqualTo("QUEUED");
        client.abortJob(endlessId);
        client.waitForJob(waitingId).checkCompleted();
        assertThat(client.openResult(waitingId).readCsvRows()).containsExactly(List.of("2000"));
    }

    /** The polygons are disjoint, so folding their test compares billions of edges. */
    @Test
    void plansAListOfIdsBesideACostlyStatement() {
        TapClient client = signIn("user");
        String costlyId = client.submitJob(
                new TapQuery("SELECT INTERSECTS(" + formatPolygon(100) + ", " + formatPolygon(120.5) + ")", "csv"));
        await().atMost(TIMEOUT)
                .until(() -> signIn("admin").getText("/admin/queries").contains(costlyId));
        String lookupId = client.submitJob(
                new TapQuery("SELECT ra FROM object WHERE object_id IN (" + "1, ".repeat(2000) + "2)", "csv"));
        await().atMost(TIMEOUT).until(() -> client.getJob(lookupId).phase().equals("COMPLETED"));
        client.abortJob(costlyId);
    }

    private static String formatPolygon(double centerRa) {
        int vertexCount = 90_000;
        return IntStream.range(0, vertexCount)
                .mapToDouble(index -> 2 * Math.PI * index / vertexCount)
                .mapToObj(angle ->
                        String.format(Locale.ROOT, "%.6f,%.6f", centerRa + 10 * Math.cos(angle), 10 * Math.sin(angle)))
                .collect(Collectors.joining(",", "POLYGON(", ")"));
    }

    @Test
    void refusesAStatementWhoseTokensExceedTheHeapByName() {
        TapClient client = signIn("user");
        String jobId = client.submitJob(new TapQuery("SELECT COALESCE(" + "1,".repeat(1_990_000) + "1)", "csv"));
        assertThat(client.waitForJob(jobId).error()).hasMessageContaining("tokens, which the coordinator's heap sets");
    }

    @Test
    void dropsTableAsJobAtTheQuotasThatTheTableUses() throws Exception {
        TapClient client = signIn("at_quota");
        client.waitForJob(client.submitJob(new TapQuery("CREATE TABLE mydb.t AS SELECT 1 AS x", "csv")))
                .checkCompleted();
        assertThatThrownBy(() -> client.submitJob(new TapQuery("SELECT 1", "csv")))
                .hasMessageContaining("quota");

        String jobId = createPendingJob("at_quota", "DROP TABLE mydb.t");

        assertThatThrownBy(() -> client.submitJob(new TapQuery("DROP TABLE mydb.t", "csv")))
                .hasMessageContaining("max_stored_jobs");
        runPendingJob("at_quota", jobId).checkCompleted();
        assertThatThrownBy(() -> client.fetchRows("SELECT x FROM mydb.t")).hasMessageContaining("unknown table");
    }
}
