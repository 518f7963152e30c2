package org.skyshard.testing.tap;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapHeaders;
import org.skyshard.common.client.TapQuery;
import org.skyshard.coordinator.release.LoadOptions;
import org.skyshard.coordinator.release.LoadRequest;
import org.skyshard.testing.ProcessCluster;

/** Each chunk is one HEALPix cell. The workers' reads are limited, so that a scan would take several minutes. */
class PreviewTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final int ROW_COUNT = 200_000;
    private static final int GRID_ORDER = 3;
    private static final String CELL = "ivo_healpix_index(" + GRID_ORDER + ", ra, dec)";
    private static final Map<String, String> SLOW_SCANS =
            Map.of("scan.bytes_per_second", "4000", "query.partial_lease", "2s");

    private record Row(long id, long cell) {}

    private static final List<Row> ROWS = new ArrayList<>();
    private static final HttpClient HTTP = HttpClient.newHttpClient();
    private static ProcessCluster cluster;
    private static TapClient client;

    private final List<String> jobIds = new ArrayList<>();

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = ProcessCluster.startCluster(directory.resolve("cluster"), 1, 2, 3, Map.of());
        client = new TapClient(cluster.getUrl(0));
        Random random = new Random(1);
        StringBuilder text = new StringBuilder("id,ra,dec\n");
        for (int id = 0; id < ROW_COUNT; id++) {
            text.append(id + "," + random.nextDouble(360) + "," + Math.toDegrees(Math.asin(random.nextDouble(-1, 1)))
                    + "\n");
        }
        Files.writeString(directory.resolve("object.csv"), text);
        Path manifest = Files.writeString(
                directory.resolve("dr1.yaml"),
                "release: dr1\ntables: [{name: object, kind: partitioned, id_column: id, ra_column: ra, dec_column: dec, files: object.csv}]");
        ReleaseClient releases = new ReleaseClient(client);
        releases.loadRelease(new LoadRequest(manifest.toString(), new LoadOptions(2, null, GRID_ORDER)), _ -> {});
        releases.publishRelease("dr1");
        client.fetchRows("SELECT id, " + CELL + " FROM object ORDER BY id")
                .forEach(row -> ROWS.add(new Row(Long.parseLong(row.get(0)), Long.parseLong(row.get(1)))));
        cluster.restartWorkers(SLOW_SCANS);
    }

    @AfterAll
    static void stopCluster() {
        client.close();
        cluster.close();
    }

    @AfterEach
    void deleteJobs() {
        jobIds.forEach(client::deleteJob);
    }

    private String submitJob(String sql) {
        jobIds.add(client.submitJob(new TapQuery(sql, "csv")));
        return jobIds.getLast();
    }

    /** Asks the coordinator that does not own the job. */
    private static HttpResponse<String> fetchPreview(String jobId, String parameters) throws Exception {
        return HTTP.send(
                HttpRequest.newBuilder(URI.create(cluster.getUrl(1) + "/tap/async/" + jobId + "/preview" + parameters))
                        .build(),
                HttpResponse.BodyHandlers.ofString(ISO_8859_1));
    }

    private static double getFraction(HttpResponse<String> response) {
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        return Double.parseDouble(
                response.headers().firstValue(TapHeaders.COMPLETED_FRACTION).orElseThrow());
    }

    private static HttpResponse<String> awaitPreview(String jobId, double minimumFraction) {
        return await().atMost(TIMEOUT)
                .pollInterval(Duration.ofMillis(500))
                .until(() -> fetchPreview(jobId, ""), response -> getFraction(response) > minimumFraction);
    }

    private static List<Row> parseRows(HttpResponse<String> response) {
        return response.body()
                .lines()
                .skip(1)
                .map(line -> line.split(",", -1))
                .map(values -> new Row(Long.parseLong(values[0]), Long.parseLong(values[1])))
                .toList();
    }

    /** Returns all rows of the cells that the preview has, and checks that they are its stated fraction. */
    private static List<Row> selectCompletedRows(HttpResponse<String> response) {
        Set<Long> cells = parseRows(response).stream().map(Row::cell).collect(Collectors.toSet());
        List<Row> rows = ROWS.stream().filter(row -> cells.contains(row.cell())).toList();
        assertThat(getFraction(response)).isLessThan(1).isCloseTo((double) rows.size() / ROW_COUNT, within(1e-5));
        return rows;
    }

    @Test
    void answersExactlyOverTheCompletedChunks() {
        String aggregationId = submitJob("SELECT SUM(id), " + CELL + " AS cell FROM object GROUP BY cell");
        String extractionId = submitJob("SELECT id, " + CELL + " FROM object");
        String sortId = submitJob("SELECT id, " + CELL + " FROM object ORDER BY id DESC");

        HttpResponse<String> aggregation = awaitPreview(aggregationId, 0);
        assertThat(parseRows(aggregation).stream().collect(Collectors.toMap(Row::cell, Row::id)))
                .isEqualTo(selectCompletedRows(aggregation).stream()
                        .collect(Collectors.toMap(Row::cell, Row::id, Long::sum)));
        HttpResponse<String> extraction = awaitPreview(extractionId, 0);
        assertThat(parseRows(extraction).stream().sorted(Comparator.comparingLong(Row::id)))
                .containsExactlyElementsOf(selectCompletedRows(extraction));
        HttpResponse<String> sort = awaitPreview(sortId, 0);
        assertThat(parseRows(sort)).isEqualTo(selectCompletedRows(sort).reversed());
        assertThatThrownBy(() -> client.openResult(sortId)).hasMessageContaining("has no result");
    }

    @Test
    void abortedJobHasAPartialAnswerInEveryFormatUntilItIsDeleted() throws Exception {
        String jobId = submitJob("SELECT id, " + CELL + " FROM object");
        double runningFraction = getFraction(awaitPreview(jobId, 0));
        client.abortJob(jobId);
        cluster.stopNodes("coordinator-0");
        cluster.restartNodes("coordinator-0");

        HttpResponse<String> preview = fetchPreview(jobId, "");
        assertThat(getFraction(preview)).isGreaterThanOrEqualTo(runningFraction);
        assertThat(parseRows(preview)).hasSameSizeAs(selectCompletedRows(preview));
        String fraction =
                preview.headers().firstValue(TapHeaders.COMPLETED_FRACTION).orElseThrow();
        for (String format : List.of("votable", "votable/b2", "fits", "parquet", "arrow")) {
            assertThat(fetchPreview(jobId, "?RESPONSEFORMAT=" + format).body())
                    .as(format)
                    .contains(format.startsWith("votable") ? "COMPLETED_FRACTION" : "PARTIAL", fraction);
        }
        HttpResponse<String> limited = fetchPreview(jobId, "?RESPONSEFORMAT=tsv&MAXREC=3");
        assertThat(limited.body()).hasLineCount(4);
        assertThat(limited.headers().firstValue(TapHeaders.OVERFLOW)).isPresent();
        assertThat(client.getText("/tap/async/" + jobId + "/results")).doesNotContain("preview");

        client.deleteJob(jobIds.removeLast());
        await().atMost(TIMEOUT)
                .until(() -> Stream.of("worker-0", "worker-1", "worker-2")
                        .map(id -> cluster.getNode(id).getDataDirectory().resolve("partials/async/" + jobId))
                        .noneMatch(Files::exists));
    }

    @Test
    void statesWhyAPlanHasNoPreview() throws Exception {
        HttpResponse<String> union = fetchPreview(
                submitJob("SELECT MAX(ra) FROM object UNION ALL SELECT MIN(dec) FROM object WHERE ra > id"), "");
        assertThat(union.statusCode()).isEqualTo(400);
        assertThat(union.body()).contains("has no preview: it combines several scans");
    }

    @Test
    void previewOfACompletedJobIsItsResult() throws Exception {
        String jobId = submitJob("SELECT 6, 7");
        client.waitForJob(jobId).checkCompleted();
        HttpResponse<String> preview = fetchPreview(jobId, "");
        assertThat(getFraction(preview)).isOne();
        assertThat(parseRows(preview)).containsExactly(new Row(6, 7));
    }

    @Test
    void waitingJobNamesTheFullDisk() throws IOException {
        cluster.restartWorkers(Map.of("disk.reserved_bytes", "1000t"));
        try {
            String jobId = submitJob("SELECT id, ra, dec, ra * dec, ra + dec, ra - dec FROM object");
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(client.getJob(jobId).waitReason())
                            .containsPattern("disk.* is full")
                            .contains("worker-"));
            assertThat(ProcessCluster.runCommand("cluster", "health", "--dir=" + cluster.getDirectory())
                            .errorOutput())
                    .contains("no disk space for results and spills: worker-0, worker-1, worker-2");
        } finally {
            cluster.restartWorkers(SLOW_SCANS);
        }
    }
}
