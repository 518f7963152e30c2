package org.skyshard.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.common.client.Credentials;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.common.client.TapResult;
import org.skyshard.common.sky.Sphere;
import org.skyshard.coordinator.release.GenerateRequest;
import org.skyshard.coordinator.release.LoadOptions;

/** Joins with uploads that are split by chunk, on real processes, against the same joins computed here. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class UploadRoutingTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final JsonMapper JSON = new JsonMapper();
    private static final double RADIUS = 0.3;
    private static final int TARGET_COUNT = 4_000;
    private static final String MATCH = "DISTANCE(u.ra, u.dec, o.ra, o.dec) < " + RADIUS;
    private static final String CROSS_MATCH =
            "SELECT u.n, o.object_id FROM TAP_UPLOAD.u AS u JOIN object AS o ON " + MATCH;

    private record Row(String id, double ra, double dec) {}

    @TempDir
    static Path directory;

    private static ProcessCluster cluster;
    private static TapClient client;
    private static List<Row> objects;
    private static List<Row> targets;
    private static Path upload;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = ProcessCluster.startCluster(
                directory.resolve("cluster"), 1, 2, 3, Map.of("scan.mode", "buffered", "scan.bytes_per_second", "40k"));
        client = new TapClient(cluster.getUrl(1), Credentials.NONE);
        ReleaseClient releases = new ReleaseClient(client);
        releases.generateRelease(
                new GenerateRequest("dr1", 5_000, 1L, 3.0, null, null, null, null, new LoadOptions(2, null, 2)),
                _ -> {});
        releases.publishRelease("dr1");
        objects = fetchPositions("SELECT object_id, ra, dec FROM object");
        SplittableRandom random = new SplittableRandom(1);
        targets = new ArrayList<>();
        for (int index = 0; index < TARGET_COUNT; index++) {
            Row object = objects.get(random.nextInt(objects.size()));
            double ra = object.ra() + random.nextDouble(-0.4, 0.4);
            double dec = object.dec() + random.nextDouble(-0.4, 0.4);
            // Some positions are written from beyond the pole, and some IDs are unknown.
            String id = index % 7 == 0 ? "-1" : object.id();
            targets.add(index % 50 == 0 ? new Row(id, ra - 180, 180 - dec) : new Row(id, ra, dec));
        }
        upload = writeUpload(targets);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
        client.close();
    }

    @Test
    void sendsEachWorkerOnlyItsShare() throws IOException {
        List<Long> before = readCounter("routed_rows_received");
        assertThat(fetchRows(CROSS_MATCH, upload)).isEqualTo(matchPositions(targets, objects));
        List<Long> after = readCounter("routed_rows_received");
        List<Long> shares = IntStream.range(0, after.size())
                .mapToObj(node -> after.get(node) - before.get(node))
                .toList();
        assertThat(shares).allMatch(share -> share < TARGET_COUNT);
        assertThat(shares.stream().mapToLong(Long::longValue).sum()).isBetween((long) TARGET_COUNT, 2L * TARGET_COUNT);
    }

    /** The stage that adds the unmatched rows reads the upload a second time. */
    @Test
    void reservesNoMemoryForTheUploadOfARunningScan() throws IOException {
        String sql =
                "SELECT COUNT(o.object_id), COUNT(DISTINCT u.padding), MAX(o.g_psf_flux + o.r_psf_flux + o.i_psf_flux)"
                        + " FROM TAP_UPLOAD.u AS u LEFT JOIN object AS o ON " + MATCH;
        String id = client.submitJob(new TapQuery(sql, "csv").withUpload("u", upload));

        await().atMost(TIMEOUT)
                .until(() -> readProgress(id).path("completed_unit_count").asLong() > 0);

        assertThat(readCounter("memory_job_scans_bytes")).isNotEmpty();
        assertThat(sumCounter("memory_job_scans_bytes")).isLessThan(Files.size(upload) / 4);
        client.waitForJob(id).checkCompleted();
        try (TapResult result = client.openResult(id)) {
            assertThat(result.readCsvRows().getFirst())
                    .startsWith("" + matchPositions(targets, objects).size(), "" + TARGET_COUNT);
        }
    }

    /** The workers' read limit makes the scan of 24 columns take several seconds. */
    @Test
    void releasesTheUploadOfARunningSynchronousScan() throws IOException {
        String fluxSum = Stream.of("u", "g", "r", "i", "z", "y")
                .map("o.%1$s_psf_flux + o.%1$s_psf_flux_err + o.%1$s_model_flux + o.%1$s_model_flux_err"::formatted)
                .collect(Collectors.joining(" + "));
        String sql = "SELECT COUNT(o.object_id), COUNT(DISTINCT u.padding), MAX(" + fluxSum
                + ") FROM TAP_UPLOAD.u AS u LEFT JOIN object AS o ON " + MATCH;
        CompletableFuture<List<String>> rows = CompletableFuture.supplyAsync(() -> fetchRows(sql, upload));

        await().atMost(TIMEOUT).until(() -> sumCounter("running_scans") > 0);
        await().atMost(TIMEOUT).until(() -> sumCounter("memory_uploads_bytes") == 0);

        assertThat(readCounter("memory_uploads_bytes")).isNotEmpty();
        assertThat(sumCounter("running_scans")).isPositive();
        assertThat(rows.join().getFirst())
                .startsWith(matchPositions(targets, objects).size() + "," + TARGET_COUNT + ",");
    }

    @Test
    void keepsAFewThousandIdsInteractive() throws IOException {
        long scanCount = sumCounter("scan_queries");

        List<String> rows = fetchRows(
                "SELECT COUNT(o.ra) FROM TAP_UPLOAD.u AS u JOIN object AS o ON o.object_id = u.id",
                writeUpload(objects.subList(0, 2_500)));

        assertThat(rows).containsExactly("2500");
        assertThat(sumCounter("scan_queries")).isEqualTo(scanCount);
    }

    @Test
    void readsOnlyTheChunksThatReceiveRows() throws IOException {
        List<Row> crowded = Collections.nCopies(TARGET_COUNT, objects.getFirst());
        Path file = writeUpload(crowded);
        long before = sumCounter("chunk_executions");
        assertThat(fetchRows(CROSS_MATCH, file)).isEqualTo(matchPositions(crowded, objects));
        // A join with fewer IDs would be interactive, which the counter omits.
        Path idFile = writeUpload(Collections.nCopies(3 * TARGET_COUNT, objects.getFirst()));
        assertThat(fetchRows("SELECT COUNT(*) FROM TAP_UPLOAD.u JOIN object ON id = object_id", idFile))
                .containsExactly("" + 3 * TARGET_COUNT);
        assertThat(sumCounter("chunk_executions") - before).isBetween(2L, 5L);
        assertThat(fetchRows("SELECT COUNT(*) FROM TAP_UPLOAD.u JOIN object ON -id = object_id", file))
                .containsExactly("0");
    }

    @Test
    void matchesChildRowsByPositionAndById() {
        List<Row> detections = fetchPositions("SELECT object_id, ra, dec FROM detection");
        assertThat(fetchRows(CROSS_MATCH.replace("JOIN object", "JOIN detection"), upload))
                .isEqualTo(matchPositions(targets, detections));
        Map<String, Long> counts = detections.stream().collect(Collectors.groupingBy(Row::id, Collectors.counting()));
        assertThat(fetchRows(
                        "SELECT n, COUNT(object_id) FROM TAP_UPLOAD.u LEFT JOIN detection ON id = object_id GROUP BY n",
                        upload))
                .isEqualTo(IntStream.range(0, TARGET_COUNT)
                        .mapToObj(n ->
                                n + "," + counts.getOrDefault(targets.get(n).id(), 0L))
                        .sorted()
                        .toList());
    }

    @Test
    void prunesOnComputedIdsAndCenters() {
        Row center = objects.get(17);
        String cone =
                "SELECT 0, o.object_id FROM object AS u JOIN object AS o ON DISTANCE(u.ra, u.dec, o.ra, o.dec) < 0.3 WHERE u.object_id = "
                        + center.id();
        String id =
                "SELECT o.object_id FROM object AS o WHERE object_id = (SELECT id + 0 FROM TAP_UPLOAD.u WHERE n = 1)";
        assertThat(fetchRows(cone, upload)).isEqualTo(matchPositions(List.of(center), objects));
        assertThat(fetchRows(id, upload)).containsExactly(targets.get(1).id());
        assertThat(List.of(cone, id))
                .allSatisfy(
                        sql -> assertThat(fetchRows("EXPLAIN " + sql, upload)).contains("Class: interactive"));
    }

    @Test
    void keepsAHundredScatteredRowsInteractive() throws IOException {
        List<Row> scattered = IntStream.range(0, 100)
                .mapToObj(index -> new Row("0", 3.6 * index, 80 * Math.sin(index)))
                .toList();
        Path file = writeUpload(scattered);
        long before = sumCounter("scan_queries");
        assertThat(fetchRows(CROSS_MATCH + " LIMIT 5000", file)).isEqualTo(matchPositions(scattered, objects));
        assertThat(sumCounter("scan_queries")).isEqualTo(before);
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void keepsItsAcceptedChunksWhenTheCoordinatorAndAWorkerDie() throws IOException {
        // The wide select list makes the throttled scan slow, and the padding makes the routed rows a file.
        String columns = client
                .fetchRows(
                        "SELECT column_name FROM TAP_SCHEMA.columns WHERE table_name = 'dr1.object' AND datatype IN ('float', 'double')")
                .stream()
                .map(row -> "o." + row.getFirst())
                .collect(Collectors.joining(", "));
        String sql = CROSS_MATCH.replace("SELECT u.n, o.object_id", "SELECT u.n, o.object_id, u.padding, " + columns);
        String id;

        try (TapClient owner = new TapClient(cluster.getUrl(0), Credentials.NONE)) {
            id = owner.submitJob(new TapQuery(sql, "csv").withUpload("u", upload));
        }
        await().atMost(TIMEOUT)
                .until(() -> readProgress(id).path("completed_unit_count").asLong() > 120);
        cluster.killNodes("coordinator-0");
        // A dead worker can delay a checkpoint, so it dies only after the job has resumed from one.
        await().atMost(TIMEOUT)
                .until(() -> readProgress(id).at("/counters/resumed_chunks").asLong() > 0);
        cluster.killNodes("worker-0");
        client.waitForJob(id).checkCompleted();
        try (TapResult result = client.openResult(id)) {
            assertThat(result.readCsvRows().stream()
                            .map(row -> row.get(0) + "," + row.get(1))
                            .sorted()
                            .toList())
                    .isEqualTo(matchPositions(targets, objects));
        }
        assertThat(readProgress(id).at("/counters/revoked_partitions").asLong()).isEqualTo(1);
    }

    private static List<String> matchPositions(List<Row> uploaded, List<Row> stored) {
        List<String> pairs = new ArrayList<>();
        for (int n = 0; n < uploaded.size(); n++) {
            Row target = uploaded.get(n);
            double dec = Math.toDegrees(Math.asin(Math.sin(Math.toRadians(target.dec()))));
            for (Row row : stored) {
                if (Math.abs(row.dec() - dec) < 2 * RADIUS
                        && Sphere.getDistance(target.ra(), target.dec(), row.ra(), row.dec()) < RADIUS) {
                    pairs.add(n + "," + row.id());
                }
            }
        }
        return pairs.stream().sorted().toList();
    }

    private static List<Row> fetchPositions(String sql) {
        return client.fetchRows(sql).stream()
                .map(row -> new Row(row.get(0), Double.parseDouble(row.get(1)), Double.parseDouble(row.get(2))))
                .toList();
    }

    private static Path writeUpload(List<Row> rows) throws IOException {
        List<String> lines = new ArrayList<>(List.of("n,id,ra,dec,padding"));
        for (Row row : rows) {
            lines.add(lines.size() - 1 + "," + row.id() + "," + row.ra() + "," + row.dec() + "," + "x".repeat(300)
                    + lines.size());
        }
        return Files.write(Files.createTempFile(directory, "upload", ".csv"), lines);
    }

    private static List<String> fetchRows(String sql, Path file) {
        try (TapResult result = client.executeQuery(new TapQuery(sql, "csv").withUpload("u", file))) {
            return result.readCsvRows().stream()
                    .map(row -> String.join(",", row))
                    .sorted()
                    .toList();
        }
    }

    private static JsonNode readProgress(String id) throws IOException {
        return JSON.readTree(client.getText("/tap/async/" + id + "/progress"));
    }

    private static List<Long> readCounter(String name) throws IOException {
        return JSON.readTree(client.getText("/admin/counters")).findValues(name).stream()
                .map(JsonNode::asLong)
                .toList();
    }

    private static long sumCounter(String name) throws IOException {
        return readCounter(name).stream().mapToLong(Long::longValue).sum();
    }
}
