package org.skyshard.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.common.client.TapResult;

/**
 * Selective queries of light curves, against DuckDB and with bounds on their bytes. Each of 40 fields has 100 objects and 500
 * visits, every other night. A later release has appended one more night of all fields.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SelectiveScanTest {
    private static final String SELECT = "SELECT COUNT(*), SUM(d.flux), SUM(d.x), SUM(d.y), SUM(d.sky) FROM ";
    private static final String VISIT_JOIN = "detection AS d JOIN visit AS v ON v.visit_id = d.visit_id WHERE ";
    private static final String OBJECT_JOIN = "detection AS d JOIN object AS o ON o.object_id = d.object_id WHERE ";

    /** @param maximumByteShare relative to a scan of the selected columns */
    record SelectiveQuery(String source, double maximumByteShare) {}

    @TempDir
    static Path directory;

    private static ProcessCluster cluster;
    private static TapClient client;
    private static Connection reference;
    private static long fullBytes;

    static List<SelectiveQuery> listQueries() {
        return List.of(
                new SelectiveQuery("detection AS d WHERE visit_id = 4007", 0.06),
                new SelectiveQuery("detection AS d WHERE visit_id IN (87, 19887) OR visit_id IS NULL", 0.1),
                new SelectiveQuery("detection AS d WHERE FLOOR(mjd * 64) = 60100 * 64 + 7", 0.1),
                new SelectiveQuery(VISIT_JOIN + "v.mjd BETWEEN 60100.1 AND 60100.115", 0.06),
                new SelectiveQuery("detection AS d WHERE visit_id = (SELECT MIN(visit_id) + 9 FROM visit)", 0.06),
                new SelectiveQuery("detection AS d WHERE mjd >= 61000", 0.01),
                new SelectiveQuery(VISIT_JOIN + "v.mjd >= 61000", 0.04),
                new SelectiveQuery(OBJECT_JOIN + "MOD(o.color * 7, 997) = 5", 0.02),
                new SelectiveQuery(OBJECT_JOIN + "MOD(o.color, 2) = 1 AND MOD(d.visit_id, 19001) = 5", 0.06),
                new SelectiveQuery("detection AS d WHERE MOD(d.flux, 400009) = 5", 0.3),
                new SelectiveQuery(
                        "detection AS d WHERE MOD(d.flux, 400009) = 5 AND MOD(d.x + d.y + d.sky, 999) <> 1", 0.3),
                new SelectiveQuery("detection AS d JOIN TAP_UPLOAD.ids AS u ON u.id = d.object_id", 0.05),
                new SelectiveQuery(
                        "object AS o LEFT JOIN detection AS d ON d.object_id = o.object_id AND d.visit_id = 4007",
                        0.08),
                new SelectiveQuery(OBJECT_JOIN + "o.color > (SELECT MAX(color) - 5 FROM object)", 0.02),
                new SelectiveQuery(
                        OBJECT_JOIN
                                + "((MOD(o.color * 7, 997) = 5 AND d.x > 9) OR (MOD(o.color, 1999) = 3 AND d.y > 9))",
                        0.03),
                // These reject too little, and cost only their trials.
                new SelectiveQuery("detection AS d WHERE MOD(d.flux, 3) = 1", 1.1),
                new SelectiveQuery(OBJECT_JOIN + "MOD(o.color, 3) <> 1", 1.1));
    }

    @BeforeAll
    static void startCluster() throws IOException, SQLException {
        cluster = ProcessCluster.startCluster(
                directory.resolve("cluster"),
                1,
                1,
                3,
                Map.of("scan.page_cache", "0", "scan.mode", "direct", "query.duplicated_percent", "0"));
        client = new TapClient(cluster.getUrl(0));
        reference = DriverManager.getConnection("jdbc:duckdb:");
        try (Statement statement = reference.createStatement()) {
            statement.execute("""
                    CREATE TABLE object AS SELECT i + 1 AS object_id, i // 100 AS field, i::INTEGER AS color,
                        (9 * (i // 100) + i %% 10 / 5)::DOUBLE AS ra, (i %% 100 // 10 / 5)::DOUBLE AS "dec" FROM range(4000) AS r(i);
                    CREATE TABLE visit AS SELECT i::INTEGER AS visit_id, i %% 40 AS field,
                        (60000 + 2 * (i // 40) + i %% 40 / 64)::DOUBLE AS mjd FROM range(20040) AS r(i);
                    CREATE TABLE detection AS SELECT object_id, NULLIF(visit_id, 19887 + object_id - 750)::INTEGER AS visit_id, mjd,
                        (hash(object_id, visit_id, 1) >> 34)::INTEGER AS flux, (hash(object_id, visit_id, 2) >> 34)::INTEGER AS x,
                        (hash(object_id, visit_id, 3) >> 34)::INTEGER AS y, (hash(object_id, visit_id, 4) >> 34)::INTEGER AS sky
                        FROM object JOIN visit USING (field) ORDER BY object_id, mjd;
                    CREATE SCHEMA TAP_UPLOAD;
                    CREATE TABLE TAP_UPLOAD.ids AS SELECT 499 * i AS id FROM range(6000) AS r(i);
                    COPY TAP_UPLOAD.ids TO '%1$s/ids.parquet';
                    COPY object TO '%1$s/object.parquet';
                    COPY visit TO '%1$s/visit.parquet';
                    COPY (FROM detection WHERE mjd < 61000) TO '%1$s/detection.parquet';
                    COPY (FROM detection WHERE mjd >= 61000) TO '%1$s/night.parquet';
                    """.formatted(directory));
        }
        loadRelease("""
                release: dr1
                tables:
                  - {name: object, kind: partitioned, id_column: object_id, ra_column: ra, dec_column: dec, files: [object.parquet]}
                  - {name: detection, kind: child, parent: object, parent_id_column: object_id, order_by: [mjd], files: [detection.parquet]}
                  - {name: visit, kind: replicated, files: [visit.parquet]}
                """, "--chunk-size=3MB", "--replication=2");
        loadRelease("release: dr2\nbase: dr1\ntables: [{name: detection, files: night.parquet, mode: append}]");
        long startBytes = readScannedBytes();
        assertThat(readResult(submitQuery("detection AS d"))).isEqualTo(queryReference("detection AS d"));
        fullBytes = readScannedBytes() - startBytes;
    }

    @AfterAll
    static void stopCluster() throws SQLException {
        client.close();
        cluster.close();
        reference.close();
    }

    @ParameterizedTest
    @MethodSource("listQueries")
    void readsOnlyThePagesOfSelectedRows(SelectiveQuery query) throws IOException, SQLException {
        long startBytes = readScannedBytes();

        List<String> result = readResult(submitQuery(query.source));

        assertThat(result).isEqualTo(queryReference(query.source)).first().isNotEqualTo("0");
        assertThat((double) (readScannedBytes() - startBytes) / (double) fullBytes)
                .isPositive()
                .isLessThan(query.maximumByteShare);
    }

    @Test
    @Order(Integer.MAX_VALUE - 1)
    void answersWhileAWorkerDies() throws IOException, SQLException {
        List<String> jobIds = submitAllQueries();
        cluster.killNodes("worker-1");

        verifyResults(jobIds);
        cluster.restartNodes("worker-1");
    }

    /** Damages the value sets, the dictionaries and the pages of one replica, but not the roots of its page directories. */
    @Test
    @Order(Integer.MAX_VALUE)
    void answersFromOtherReplicasIfAPrefilterCannotRead() throws IOException, SQLException {
        List<Path> files;
        try (Stream<Path> paths = Files.walk(cluster.getNode("worker-0").getDataDirectory())) {
            files = paths.filter(path -> path.toString().matches(".*/detection/rows/\\d+\\.parquet"))
                    .toList();
        }
        assertThat(files).isNotEmpty();
        for (Path file : files) {
            byte[] bytes = Files.readAllBytes(file);
            for (int offset = 0; offset < bytes.length * 0.98; offset += 97) {
                bytes[offset] ^= 1;
            }
            Files.write(file, bytes, StandardOpenOption.WRITE);
        }

        verifyResults(submitAllQueries());
    }

    private static List<String> submitAllQueries() {
        return listQueries().stream().map(query -> submitQuery(query.source)).toList();
    }

    private static void verifyResults(List<String> jobIds) throws SQLException {
        for (int index = 0; index < jobIds.size(); index++) {
            String source = listQueries().get(index).source;
            assertThat(readResult(jobIds.get(index))).as(source).isEqualTo(queryReference(source));
        }
    }

    private static void loadRelease(String manifest, String... options) throws IOException {
        Path file = Files.writeString(directory.resolve("manifest.yaml"), manifest);
        List<String> arguments =
                new ArrayList<>(List.of("release", "load", file.toString(), "--url", cluster.getUrl(0), "--publish"));
        arguments.addAll(List.of(options));
        var _ = ProcessCluster.runCommand(arguments.toArray(String[]::new)).getSuccessfulOutput();
    }

    private static String submitQuery(String source) {
        TapQuery query = new TapQuery(SELECT + source, "csv");
        return client.submitJob(
                source.contains("TAP_UPLOAD") ? query.withUpload("ids", directory.resolve("ids.parquet")) : query);
    }

    private static List<String> readResult(String jobId) {
        client.waitForJob(jobId).checkCompleted();
        try (TapResult result = client.openResult(jobId)) {
            return result.readCsvRows().getFirst();
        }
    }

    private static List<String> queryReference(String source) throws SQLException {
        try (Statement statement = reference.createStatement();
                ResultSet rows = statement.executeQuery(SELECT + source)) {
            rows.next();
            List<String> values = new ArrayList<>();
            for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
                values.add(rows.getString(column));
            }
            return values;
        }
    }

    private static long readScannedBytes() throws IOException {
        JsonNode counters = new ObjectMapper().readTree(client.getText("/admin/counters"));
        return Stream.of("scan_bytes_read", "lookup_bytes_read")
                .flatMap(name -> counters.findValues(name).stream())
                .mapToLong(JsonNode::asLong)
                .sum();
    }
}
