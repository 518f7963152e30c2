package org.skyshard.testing.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.common.client.Credentials;
import org.skyshard.common.client.JobSummary;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.common.client.TapResult;
import org.skyshard.testing.ProcessCluster;

/**
 * Overloads a cluster whose disks are slow. Assertions compare the order in which work finishes, never durations, which
 * are only printed.
 */
class OverloadTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final String EXTRACTION = "SELECT * FROM detection";

    @TempDir
    static Path directory;

    private static ProcessCluster cluster;
    private static TapClient heavyUser;
    private static TapClient otherUser;
    private static long detectionCount;
    private static String objectId;

    @BeforeAll
    static void startCluster() throws IOException {
        String accounts = Stream.of("heavy", "other")
                .map(name -> "  - {name: %s, operator: true, token_sha256: '%s'}\n"
                        .formatted(name, Hashing.sha256().hashString(name, UTF_8)))
                .collect(Collectors.joining());
        Path configuration = Files.writeString(directory.resolve("http.yaml"), "users:\n" + accounts);
        cluster = ProcessCluster.startCluster(
                directory.resolve("cluster"),
                1,
                1,
                3,
                Map.of(
                        "http.configuration",
                        configuration.toString(),
                        "admission.scan_slots",
                        "40",
                        "scan.mode",
                        "buffered",
                        "scan.reads_per_second",
                        "100",
                        "job.sweep_interval",
                        "1s"));
        heavyUser = new TapClient(cluster.getUrl(0), Credentials.createBearer("heavy"));
        otherUser = new TapClient(cluster.getUrl(0), Credentials.createBearer("other"));
        ReleaseClient releases = new ReleaseClient(heavyUser);
        detectionCount =
                Long.parseLong(releases.generateRelease(new LoadSettings().createGenerateRequest("dr1", 0), _ -> {})
                        .totals()
                        .get("SELECT COUNT(*) FROM detection"));
        releases.publishRelease("dr1");
        objectId = otherUser
                .fetchRows("SELECT TOP 1 object_id FROM object")
                .getFirst()
                .getFirst();
    }

    @AfterAll
    static void stopCluster() {
        heavyUser.close();
        otherUser.close();
        cluster.close();
    }

    private static String formatScan(int constant) {
        return "SELECT COUNT(*) + " + constant + " FROM detection WHERE SQRT(mjd) > 0";
    }

    private static List<List<String>> getExpectedRows(int constant) {
        return List.of(List.of(Long.toString(detectionCount + constant)));
    }

    private static List<String> submitScans(int scanCount) {
        return IntStream.range(0, scanCount)
                .parallel()
                .mapToObj(constant -> heavyUser.submitJob(new TapQuery(formatScan(constant), "csv")))
                .toList();
    }

    private static List<List<String>> readResult(String jobId) {
        await().atMost(TIMEOUT)
                .pollDelay(Duration.ZERO)
                .until(() -> heavyUser.getJob(jobId).isFinal());
        heavyUser.getJob(jobId).checkCompleted();
        return heavyUser.openResult(jobId).readCsvRows();
    }

    private static void assertResults(List<String> jobIds) {
        for (int constant = 0; constant < jobIds.size(); constant++) {
            assertThat(readResult(jobIds.get(constant))).isEqualTo(getExpectedRows(constant));
        }
    }

    private static void assertOtherUserIsServed(String situation) {
        long startNanos = System.nanoTime();
        assertThat(otherUser.fetchRows("SELECT object_id FROM object WHERE object_id = " + objectId))
                .containsExactly(List.of(objectId));
        long lookupNanos = System.nanoTime();
        assertThat(otherUser.fetchRows(formatScan(7))).isEqualTo(getExpectedRows(7));
        System.out.printf(
                "%s: lookup %.3f s, scan %.3f s%n",
                situation, (lookupNanos - startNanos) / 1e9, (System.nanoTime() - lookupNanos) / 1e9);
    }

    private static void restartCluster(Map<String, String> extraSettings) throws IOException {
        cluster.killAllNodes();
        cluster.restartWithSettings(extraSettings);
    }

    private static List<Path> listJobFiles(String jobId) {
        return NodeDisks.listFiles(cluster.getDirectory().resolve("data")).stream()
                .filter(file -> file.toString().contains(jobId))
                .toList();
    }

    @Test
    void finishesAThousandScansSubmittedAtOnce() throws Exception {
        long startNanos = System.nanoTime();
        List<Future<List<List<String>>>> results = new ArrayList<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int constant = 0; constant < 1000; constant++) {
                String sql = formatScan(constant);
                boolean synchronous = constant % 2 == 0;
                results.add(executor.submit(() -> {
                    if (synchronous) {
                        return heavyUser.fetchRows(sql);
                    }
                    return readResult(heavyUser
                            .waitForJob(heavyUser.submitJob(new TapQuery(sql, "csv")))
                            .id());
                }));
            }
        }
        for (int constant = 0; constant < results.size(); constant++) {
            assertThat(results.get(constant).get()).isEqualTo(getExpectedRows(constant));
        }
        System.out.printf("1000 scans: %.1f s%n", (System.nanoTime() - startNanos) / 1e9);
    }

    @Test
    void servesAnotherUserBeforeQueuedJobsWhichSurviveARestart() throws IOException {
        assertOtherUserIsServed("idle");
        List<String> jobIds = submitScans(400);
        assertOtherUserIsServed("400 jobs of one user");
        assertThat(heavyUser.listJobs(400)).extracting(JobSummary::phase).contains("QUEUED");
        JobSummary queued = heavyUser.getJob(heavyUser.submitJob(new TapQuery(formatScan(0), "csv")));
        await().atMost(TIMEOUT)
                .until(
                        () -> heavyUser.getJob(queued.id()),
                        job -> job.phase().equals("QUEUED")
                                && job.queuePosition() > 1
                                && !job.estimatedCompletion().isEmpty());
        restartCluster(Map.of());
        assertResults(jobIds);
    }

    @Test
    void servesAnotherUserBesideAVeryExpensiveQuery() {
        String jobId = heavyUser.submitJob(new TapQuery(
                "SELECT SUM(SIN(d.mjd * a.seeing + b.seeing * c.airmass)) FROM detection AS d, visit AS a, visit AS b, visit AS c",
                "csv"));
        await().atMost(TIMEOUT).until(() -> !heavyUser.getJob(jobId).phase().equals("QUEUED"));
        try {
            for (int repetition = 0; repetition < 3; repetition++) {
                CompletableFuture.runAsync(() -> assertOtherUserIsServed("an expensive query"))
                        .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                        .join();
            }
            assertThat(heavyUser.getJob(jobId).phase()).isEqualTo("EXECUTING");
        } finally {
            heavyUser.abortJob(jobId);
        }
        await().atMost(TIMEOUT)
                .until(() ->
                        RunRecord.JSON
                                .readTree(heavyUser.getText("/admin/counters"))
                                .findValues("running_tasks")
                                .stream()
                                .allMatch(count -> count.asLong() == 0));
    }

    @Test
    void servesAnotherUserBesideStalledClients() {
        List<TapResult> stalledResults = IntStream.range(0, 6)
                .parallel()
                .mapToObj(_ -> heavyUser.executeQuery(new TapQuery(EXTRACTION, "csv")))
                .toList();
        assertOtherUserIsServed("stalled clients");
        assertThat(otherUser.fetchRows(EXTRACTION)).hasSize((int) detectionCount);
        stalledResults.forEach(result -> assertThat(result.readCsvRows()).hasSize((int) detectionCount));
    }

    @Test
    void losesNothingWhileEveryDiskIsFull() throws IOException {
        List<String> completedIds = submitScans(2);
        assertResults(completedIds);
        restartCluster(Map.of("disk.reserved_bytes", "1000t"));
        List<String> waitingIds;
        try {
            waitingIds = submitScans(2);
            assertOtherUserIsServed("full disks");
            assertResults(completedIds);
        } finally {
            restartCluster(Map.of());
        }
        assertResults(waitingIds);
    }

    @Test
    void storesPartsDuringAnExtractionAndRemovesThemAfterAnAbort() {
        // The rows of one object take hours, while the other workers produce megabytes.
        String joins = Stream.of("a", "b", "c", "e")
                .map(name -> " LEFT JOIN visit AS " + name + " ON d.object_id = x")
                .collect(Collectors.joining());
        String sql = "SELECT d.* FROM detection AS d CROSS JOIN (VALUES (1), (2), (3), (4), (5), (6)) AS copies(copy)"
                + joins + " WHERE d.object_id <> x OR SIN(a.seeing * b.seeing * c.seeing * e.seeing) > 2";
        String slowId = heavyUser
                .fetchRows("SELECT MIN(object_id) FROM object WHERE detection_count > 0")
                .getFirst()
                .getFirst();
        String jobId = heavyUser.submitJob(new TapQuery(sql.replace(" x", " " + slowId), "csv"));
        try {
            await().atMost(TIMEOUT)
                    .until(() -> listJobFiles(jobId).stream()
                            .anyMatch(file -> file.toString().contains("/result-")));
            assertThat(heavyUser.getJob(jobId).phase()).isEqualTo("EXECUTING");
        } finally {
            heavyUser.abortJob(jobId);
        }
        await().atMost(TIMEOUT)
                .until(() -> listJobFiles(jobId).stream()
                        .noneMatch(file -> file.toString().contains("/result-")));
    }

    @Test
    void removesTheFilesOfAnExpiredJobOnly() {
        List<String> jobIds = submitScans(2);
        assertResults(jobIds);
        String expiringId = jobIds.getLast();
        assertThat(listJobFiles(expiringId)).hasSizeGreaterThanOrEqualTo(3);
        heavyUser.sendJson(
                "POST",
                "/tap/async/" + expiringId + "/destruction?DESTRUCTION="
                        + Instant.now().plusSeconds(3),
                "");
        await().atMost(TIMEOUT).until(() -> listJobFiles(expiringId).isEmpty());
        assertThatThrownBy(() -> heavyUser.getJob(expiringId)).hasMessageContaining("there is no job");
        assertResults(jobIds.subList(0, 1));
    }
}
