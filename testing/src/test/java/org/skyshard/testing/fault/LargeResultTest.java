package org.skyshard.testing.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import java.io.BufferedReader;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.common.client.ResultPartList;
import org.skyshard.common.client.ResultSegment;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.common.client.TapResult;
import org.skyshard.coordinator.release.GenerateRequest;
import org.skyshard.coordinator.release.LoadOptions;
import org.skyshard.tap.http.Json;
import org.skyshard.testing.ProcessCluster;

/** Results of several blocks and parts on real processes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LargeResultTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    /** About 48 MB, of a quota of 80 MB. */
    private static final String EXTRACTION =
            "SELECT d.detection_id, d.mjd, v.visit_id + 0 AS visit_id FROM detection AS d, (SELECT TOP 80 visit_id FROM visit ORDER BY visit_id) AS v";

    private ProcessCluster cluster;
    private TapClient client;

    @BeforeAll
    void startCluster(@TempDir Path directory) throws IOException {
        Path configuration = Files.writeString(directory.resolve("http.yaml"), "quota: {max_stored_bytes: 80000000}");
        cluster = ProcessCluster.startCluster(
                directory.resolve("cluster"),
                1,
                2,
                2,
                Map.of(
                        "http.configuration",
                        configuration.toString(),
                        "job.sweep_interval",
                        "1s",
                        "job.verification_interval",
                        "1s",
                        "job.scrub_bytes_per_second",
                        "100m",
                        "download.port",
                        "0"));
        client = new TapClient(cluster.getUrl(0));
        ReleaseClient releases = new ReleaseClient(client);
        releases.generateRelease(GenerateRequest.createDefault("dr1", 500, new LoadOptions(2, null, null)), _ -> {});
        releases.publishRelease("dr1");
    }

    @AfterEach
    void deleteJobs() {
        client.listJobs(100).forEach(job -> client.deleteJob(job.id()));
    }

    @AfterAll
    void stopCluster() {
        client.close();
        cluster.close();
    }

    private String runExtraction() {
        return runJob(new TapQuery(EXTRACTION, "csv"));
    }

    private String runJob(TapQuery query) {
        return client.waitForJob(client.submitJob(query)).checkCompleted().id();
    }

    private List<Path> listReplicas(String workerId, String jobId) {
        return NodeDisks.listFiles(cluster.getNode(workerId)
                .getDataDirectory()
                .resolve("files/jobs")
                .resolve(jobId));
    }

    /** The rows share one array of 80 kB, which each has in a downloaded file. */
    @Test
    void dividesAResultByTheSizeOfItsRepeatedValues() throws IOException {
        String jobId = runJob(new TapQuery(
                "SELECT d.mjd, a.times FROM (SELECT TOP 4000 mjd FROM detection) AS d, (SELECT ARRAY_AGG(mjd) AS times FROM (SELECT TOP 10000 mjd FROM detection) AS t) AS a",
                "parquet"));

        assertThat(Json.MAPPER
                        .readValue(client.getPartListJson(jobId, "parquet"), ResultPartList.class)
                        .parts())
                .allSatisfy(part -> assertThat(part.rowCount() * 80_000).isLessThanOrEqualTo(256 << 20));
    }

    @Test
    void downloadsAllPartsWhileACoordinatorIsDown(@TempDir Path directory) throws IOException {
        String jobId = runExtraction();
        assertThat(client.getPartListJson(jobId, "csv")).contains(cluster.getUrl(0), cluster.getUrl(1));
        Path outputDirectory = directory.resolve("result");
        cluster.killNodes("coordinator-1");
        try {
            ProcessCluster.runCommand(
                            "job",
                            "result",
                            jobId,
                            "--url",
                            cluster.getUrl(0),
                            "-f",
                            "csv",
                            "-d",
                            outputDirectory.toString())
                    .getSuccessfulOutput();
        } finally {
            cluster.restartNodes("coordinator-1");
        }

        assertThat(MoreFiles.listFiles(directory)).containsExactly(outputDirectory);
        List<Path> parts =
                MoreFiles.listFiles(outputDirectory).stream().sorted().toList();
        assertThat(parts).hasSizeGreaterThan(1);
        try (BufferedReader expected = new BufferedReader(
                new InputStreamReader(client.openResult(jobId).body(), StandardCharsets.UTF_8))) {
            String header = expected.readLine();
            for (Path part : parts) {
                try (BufferedReader actual = Files.newBufferedReader(part)) {
                    assertThat(actual.readLine()).isEqualTo(header);
                    for (String line; (line = actual.readLine()) != null; ) {
                        assertThat(line).isEqualTo(expected.readLine());
                    }
                }
            }
            assertThat(expected.readLine()).isNull();
        }
    }

    @Test
    void createsNoOutputDirectoryUntilEveryPartIsReadable(@TempDir Path directory) throws IOException {
        String jobId = runExtraction();
        Path fileName = listReplicas("worker-0", jobId).getFirst().getFileName();
        List<Path> replicas = Stream.of("worker-0", "worker-1")
                .flatMap(workerId -> listReplicas(workerId, jobId).stream())
                .filter(file -> file.endsWith(fileName))
                .toList();
        byte[] contents = Files.readAllBytes(replicas.getFirst());
        for (Path replica : replicas) {
            Files.delete(replica);
        }
        Path outputDirectory = directory.resolve("result");
        String[] command = {"job", "result", jobId, "--url", cluster.getUrl(0), "-d", outputDirectory.toString()};

        ProcessCluster.CommandResult failed = ProcessCluster.runCommand(command);
        assertThat(failed.exitStatus()).isNotZero();
        assertThat(failed.errorOutput()).contains("incomplete");
        assertThat(outputDirectory).doesNotExist();

        Files.write(replicas.getFirst(), contents);
        ProcessCluster.runCommand(command).getSuccessfulOutput();
        List<Path> parts = MoreFiles.listFiles(outputDirectory);
        assertThat(parts)
                .isNotEmpty()
                .allMatch(part -> part.toString().endsWith("-of-0000" + parts.size() + ".parquet"));
    }

    /** The coordinator rewrites a partial that MAXREC cuts without row groups, so the workers must measure its bytes. */
    @ParameterizedTest
    @ValueSource(strings = {"result?FORMAT=parquet", "parts/part-00002-of-00002.parquet"})
    void servesTheFirstRangeOfAParquetFileOfSeveralSections(String name) throws Exception {
        String jobId =
                runJob(new TapQuery(createWideQuery("(SELECT TOP 20000 * FROM detection ORDER BY detection_id)"), "csv")
                        .withParameter("MAXREC", "499999"));
        long sectionCount = countMeasuredSections();
        downloadAfterRange(jobId, name, 1);
        assertThat(countMeasuredSections()).isGreaterThan(sectionCount);
    }

    @Test
    void relaysStoredRowGroupsPastADamagedReplica(@TempDir Path directory) throws Exception {
        TapQuery query = new TapQuery(createWideQuery("detection"), "parquet");
        try (TapResult result = client.executeQuery(query)) {
            Files.copy(result.body(), directory.resolve("expected.parquet"));
        }
        String jobId = runJob(query);
        for (Path replica : listReplicas("worker-0", jobId)) {
            if (replica.toString().contains("/result-")) {
                byte[] bytes = Files.readAllBytes(replica);
                bytes[bytes.length / 3] ^= 1;
                Files.write(replica, bytes, StandardOpenOption.WRITE);
            }
        }
        long sectionCount = countMeasuredSections();
        Files.write(directory.resolve("whole.parquet"), downloadAfterRange(jobId, "result", 1_000_000));
        for (int number = 1; number <= 3; number++) {
            String name = "part-0000" + number + "-of-00003.parquet";
            Files.write(directory.resolve(name), downloadAfterRange(jobId, "parts/" + name, number * 100_000));
        }
        assertThat(countMeasuredSections()).isEqualTo(sectionCount);

        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            for (String name : List.of("whole", "part-*")) {
                try (ResultSet differences = statement.executeQuery(
                        "WITH a AS (FROM '%s/expected.parquet'), b AS (FROM '%s/%s.parquet') (FROM a EXCEPT ALL FROM b) UNION ALL (FROM b EXCEPT ALL FROM a)"
                                .formatted(directory, directory, name))) {
                    assertThat(differences.next()).as(name).isFalse();
                }
            }
        }
    }

    private static String createWideQuery(String detections) {
        String flags = IntStream.range(0, 28)
                .mapToObj(bit -> ", MOD(d.detection_id, %d) = 0 AS f%d".formatted(bit + 2, bit))
                .collect(Collectors.joining());
        return EXTRACTION
                .replace("TOP 80", "TOP 25")
                .replace("FROM detection", "FROM " + detections)
                .replace("d.mjd", "d.psf_flux, d.band, CAST(d.object_id AS VARCHAR) AS label" + flags);
    }

    private void checkLinkedDownload(String jobId, String name, byte[] expected) throws IOException {
        try (TapResult result = name.startsWith("parts/")
                ? client.openResultPart(jobId, name.substring("parts/".length()), "parquet", TIMEOUT)
                : client.openResult(jobId, "parquet")) {
            assertThat(Arrays.mismatch(result.body().readAllBytes(), expected))
                    .as(name)
                    .isEqualTo(-1);
        }
    }

    @Test
    void downloadsRowGroupsFromTheWorkersUntilTheJobIsDeleted() throws Exception {
        String jobId = runJob(new TapQuery(createWideQuery("detection"), "parquet"));
        String path = "/tap/async/" + jobId + "/results/result";
        long initialBytes = sumCounter("link_bytes_sent");
        byte[] expected = downloadAfterRange(jobId, "result", 1);
        assertThat(sumCounter("link_bytes_sent") - initialBytes).isGreaterThan(expected.length * 9L / 10);
        List<ResultSegment.Link> links = new ArrayList<>();
        try (HttpClient http = HttpClient.newHttpClient();
                DataInputStream segments = new DataInputStream(client.openStream(path + "?LINKS=true&OFFSET=1000"))) {
            ByteBuffer assembled = ByteBuffer.allocate(expected.length).put(expected, 0, 1000);
            for (ResultSegment segment; (segment = ResultSegment.readSegment(segments)) != null; ) {
                switch (segment) {
                    case ResultSegment.Bytes(ByteBuffer bytes) -> assembled.put(bytes);
                    case ResultSegment.Link link -> {
                        links.add(link);
                        assembled.put(fetchUrl(http, link.baseUrls().getLast() + link.target())
                                .body());
                    }
                }
            }
            assertThat(Arrays.mismatch(assembled.array(), expected)).isEqualTo(-1);
            cluster.killNodes("worker-0");
            try {
                checkLinkedDownload(jobId, "result", expected);
            } finally {
                cluster.restartNodes("worker-0");
            }
            String url = findLink(path);
            assertThat(fetchUrl(http, url.replace("length=", "length=1")).statusCode())
                    .isEqualTo(403);
            assertThat(fetchUrl(http, url).statusCode()).isEqualTo(200);
            client.deleteJob(jobId);
            await().atMost(TIMEOUT).until(() -> fetchUrl(http, url).statusCode() == 404);
        }
        assertThat(links).hasSizeGreaterThan(1).allMatch(link -> link.baseUrls().size() == 2);
    }

    private String findLink(String path) throws IOException {
        try (DataInputStream segments = new DataInputStream(client.openStream(path + "?LINKS=true"))) {
            while (true) {
                if (ResultSegment.readSegment(segments) instanceof ResultSegment.Link link) {
                    return link.baseUrls().getFirst() + link.target();
                }
            }
        }
    }

    private static HttpResponse<byte[]> fetchUrl(HttpClient http, String url) throws IOException, InterruptedException {
        return http.send(HttpRequest.newBuilder(URI.create(url)).build(), HttpResponse.BodyHandlers.ofByteArray());
    }

    private long countMeasuredSections() {
        return sumCounter("measured_sections");
    }

    private long sumCounter(String name) {
        return Pattern.compile("\"" + name + "\" ?: ?(\\d+)")
                .matcher(client.getText("/admin/counters"))
                .results()
                .mapToLong(match -> Long.parseLong(match.group(1)))
                .sum();
    }

    /** The range comes first, and from another coordinator, which therefore has not seen the bytes of the download. */
    private byte[] downloadAfterRange(String jobId, String name, int offset) throws Exception {
        String path = "/tap/async/" + jobId + "/results/" + name;
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpResponse<byte[]> range = http.send(
                    HttpRequest.newBuilder(URI.create(cluster.getUrl(1) + path))
                            .header("Range", "bytes=" + offset + "-")
                            .build(),
                    HttpResponse.BodyHandlers.ofByteArray());
            assertThat(range.statusCode()).isEqualTo(206);
            try (InputStream download = client.openStream(path)) {
                byte[] bytes = download.readAllBytes();
                assertThat(Arrays.mismatch(range.body(), Arrays.copyOfRange(bytes, offset, bytes.length)))
                        .isEqualTo(-1);
                checkLinkedDownload(jobId, name, bytes);
                return bytes;
            }
        }
    }

    @Test
    void scrubsAReplicaThatNoClientReads() throws IOException {
        Path replica = listReplicas("worker-1", runExtraction()).getFirst();
        byte[] expected = Files.readAllBytes(replica);
        byte[] damaged = expected.clone();
        damaged[damaged.length - 1] ^= 1;
        Files.write(replica, damaged, StandardOpenOption.WRITE);

        await().atMost(TIMEOUT).until(() -> Arrays.equals(Files.readAllBytes(replica), expected));
    }

    @Test
    void failsJobsBeyondTheByteQuotaAndDeletesTheirOutput() {
        String storedId = runExtraction();
        assertThatThrownBy(this::runExtraction).hasMessageContaining("max_stored_bytes=80000000");
        client.deleteJob(storedId);

        String jobId = client.submitJob(new TapQuery(EXTRACTION.replace("TOP 80", "TOP 400"), "csv"));
        assertThat(client.waitForJob(jobId).error()).hasMessageContaining("and 0 in others");
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(listReplicas("worker-0", jobId)).isEmpty());
        assertThat(listReplicas("worker-0", runExtraction())).isNotEmpty();
    }
}
