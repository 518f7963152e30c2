package org.skyshard.testing.release;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.common.client.TapClient;
import org.skyshard.coordinator.release.LoadOptions;
import org.skyshard.coordinator.release.LoadRequest;
import org.skyshard.testing.ProcessCluster;

/** Exports a release as HATS. DuckDB reads the result, and the cluster loads it again. */
class HatsExportTest {
    private static final Map<String, String> QUERIES_BY_TABLE = Map.of(
            "star", """
            SELECT CASE WHEN i = 999 THEN 1e12::BIGINT ELSE i END id, i * 37 % 360 + 0.25::DOUBLE ra, (i * 11 % 181 - 90)::REAL "dec",
                   [i, NULL] tags, 'x' flat
            FROM range(1, 1000) t(i)""",
            "epoch", """
            SELECT i serial, CASE WHEN i % 2 = 0 THEN 0 ELSE NULLIF(i // 2 % 1100, 7) END::INTEGER id, NULLIF(i % 9, 0)::SMALLINT small,
                   NULLIF(i % 7, 0) / (i + 1) flux, NULLIF(i % 3, 0) = 1 flag, NULLIF('é' || i % 5, 'é0') band, NULL::REAL absent,
                   (i * 100000000000000000000)::DECIMAL(38, 0) large, TIMESTAMP '2030-01-01' + to_microseconds(i) observed,
                   [[i, NULL, 3], [], NULL][i % 3 + 1] shape, [['a', NULL, ''], []][i // 2 % 2 + 1] labels
            FROM range(60000) t(i)""",
            "note", "SELECT 'CIRCLE ICRS 10 20 1' outline, i * 100 star_id FROM range(1, 4) t(i)",
            "flat", "SELECT i id, -i score FROM range(5) t(i)",
            "orbit", "SELECT 'K' || i orbit_id FROM range(50) t(i)",
            "image", "SELECT i image_id FROM range(7) t(i)");
    private static final String MANIFEST = """
            release: source
            overlap_arcsec: 14400
            tables:
              - {name: star, kind: partitioned, files: [star.parquet], id_column: id, ra_column: ra, dec_column: dec}
              - {name: epoch, kind: child, files: [epoch.parquet], parent: star, parent_id_column: id, order_by: [band, serial]}
              - {name: note, kind: child, files: [note.parquet], parent: star, parent_id_column: star_id, columns: [{name: outline, type: REGION}]}
              - {name: flat, kind: child, files: [flat.parquet], parent: star, parent_id_column: id}
              - {name: orbit, kind: partitioned, files: [orbit.parquet], id_column: orbit_id}
              - {name: image, kind: replicated, files: [image.parquet]}
            """;

    @TempDir
    static Path directory;

    private static ProcessCluster cluster;
    private static TapClient client;
    private static String report;

    @BeforeAll
    static void exportRelease() throws IOException, SQLException {
        for (Map.Entry<String, String> table : QUERIES_BY_TABLE.entrySet()) {
            queryFiles("COPY (" + table.getValue() + ") TO '" + directory.resolve(table.getKey()) + ".parquet'");
        }
        cluster = ProcessCluster.startCluster(directory.resolve("cluster"), 1, 1, 1, Map.of());
        client = new TapClient(cluster.getUrl(0));
        loadRelease(directory.resolve("release.yaml"), MANIFEST);
        report = runExport("source", "export").getSuccessfulOutput();
    }

    @AfterAll
    static void stopCluster() {
        client.close();
        cluster.close();
    }

    @Test
    void loadsEveryRowAgain() throws IOException {
        Path manifest = directory.resolve("export/release.yaml");
        loadRelease(
                manifest.resolveSibling("copy.yaml"),
                Files.readString(manifest).replace("release: source", "release: copy"));

        for (String table : QUERIES_BY_TABLE.keySet()) {
            assertThat(HashMultiset.create(client.fetchRows("SELECT * FROM copy." + table)))
                    .isEqualTo(HashMultiset.create(client.fetchRows("SELECT * FROM source." + table)));
        }
        assertThat(report)
                .contains(
                        "epoch: 27,217 rows nested in the HATS catalog star, and 32,783 without a parent",
                        "flat: 5 rows in flat/");
    }

    @Test
    void nestsTheRowsOfAllAppendedFilesOfAChunk() throws IOException, SQLException {
        queryFiles("COPY (SELECT * REPLACE (id + 999 AS id) FROM 'star.parquet' WHERE id < 50) TO '"
                + directory.resolve("new_star.parquet") + "'");
        queryFiles("COPY (SELECT * REPLACE (serial + 60000 AS serial) FROM 'epoch.parquet' WHERE serial < 2200) TO '"
                + directory.resolve("new_epoch.parquet") + "'");
        loadRelease(directory.resolve("appended.yaml"), """
                release: appended
                base: source
                tables:
                  - {name: star, mode: append, files: [new_star.parquet]}
                  - {name: epoch, mode: append, files: [new_epoch.parquet]}
                """);

        assertThat(runExport("appended", "appended").getSuccessfulOutput()).contains("star: 1,048 rows");
        assertThat(queryFiles("""
                SELECT COUNT(*), BOOL_AND(_healpix_29 >> (58 - 2 * Norder) = REGEXP_EXTRACT(a.filename, 'Npix=([0-9]+)', 1)::BIGINT),
                       BOOL_AND(epoch.serial = COALESCE(expected, []))
                FROM 'appended/star/star/dataset/*/*/*.parquet' a LEFT JOIN (
                    SELECT id, LIST(serial ORDER BY band, serial) expected
                    FROM read_parquet(['epoch.parquet', 'new_epoch.parquet']) GROUP BY id) USING (id)""")).containsExactly("1048", "true", "true");
    }

    @Test
    void nestsOrderedChildrenInThePartitionOfTheirParent() throws SQLException {
        assertThat(queryFiles("""
                SELECT COUNT(*), BOOL_AND(_healpix_29 >> (58 - 2 * Norder) = REGEXP_EXTRACT(a.filename, 'Npix=([0-9]+)', 1)::BIGINT), SUM(LEN(note.star_id)),
                       BOOL_AND(CASE WHEN expected IS NULL THEN epoch.serial = [] ELSE (epoch.serial, epoch.flux, epoch.shape) IS NOT DISTINCT FROM expected END)
                FROM 'export/star/star/dataset/*/*/*.parquet' a LEFT JOIN (
                    SELECT id, (LIST(serial ORDER BY band, serial), LIST(flux ORDER BY band, serial), LIST(shape ORDER BY band, serial)) expected
                    FROM 'epoch.parquet' GROUP BY id) USING (id)""")).containsExactly("999", "true", "3", "true");
        assertThat(directory.resolve("export/star/star/hats.properties"))
                .content()
                .contains("hats_nrows=999");
        assertThat(directory.resolve("export/star/collection.properties"))
                .content()
                .contains("default_margin=star_margin");
    }

    /** LSDB adds the null counts of all column chunks. Each array in {@code tags} has one NULL element. */
    @Test
    void writesANullCountForEveryColumnChunk() throws SQLException {
        for (String files : List.of("*/*/*.parquet", "_metadata")) {
            assertThat(queryFiles("""
                    SELECT COUNT(*) - COUNT(stats_null_count), SUM(stats_null_count) FILTER (path_in_schema LIKE 'tags%%')
                    FROM parquet_metadata('export/star/star/dataset/%s')""".formatted(files))).containsExactly("0", "999");
        }
    }

    /** LSDB matches each partition with itself and its margin. */
    @Test
    void matchesAcrossPartitionsThroughTheMargin() throws SQLException {
        assertThat(queryFiles("""
                SELECT COUNT(*), SUM(LEN(b.epoch.serial)), BOOL_OR(b.filename LIKE '%margin%')
                FROM 'export/star/star/dataset/*/*/*.parquet' a
                JOIN 'export/star/*/dataset/*/*/*.parquet' b ON a.filename = REPLACE(b.filename, 'star_margin', 'star')
                WHERE SIN(RADIANS(a.dec::DOUBLE)) * SIN(RADIANS(b.dec::DOUBLE))
                      + COS(RADIANS(a.dec::DOUBLE)) * COS(RADIANS(b.dec::DOUBLE)) * COS(RADIANS(a.ra - b.ra)) > COS(RADIANS(3.99))""")).isEqualTo(client.fetchRows("""
                        SELECT COUNT(*), SUM(epoch_count), 'true'
                        FROM source.star a JOIN source.star b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < 3.99
                        LEFT JOIN (SELECT id, COUNT(*) AS epoch_count FROM source.epoch GROUP BY id) e ON e.id = b.id""").getFirst());
    }

    @Test
    void refusesAUsedDirectory() throws IOException {
        assertThat(runExport("source", "export").errorOutput())
                .contains("must be empty or hold an interrupted HATS export");
    }

    @Test
    void hidesAFailedExportAndResumesIt() throws IOException, SQLException {
        Path staging = directory.resolve("resumed/.partial-"
                + new ReleaseClient(client).getSummary("source").manifestHash());
        Path conflictingFile = Files.createFile(
                Files.createDirectories(staging.resolve("tables/star")).resolve("star_margin"));

        assertThat(runExport("source", "resumed").errorOutput()).contains("star_margin");
        assertThat(MoreFiles.listFiles(staging.getParent())).containsExactly(staging);
        Path partition =
                Path.of(queryFiles("SELECT MIN(file) FROM glob('" + staging + "/tables/star/star/dataset/*/*/*')")
                        .getFirst());
        Files.setLastModifiedTime(partition, FileTime.fromMillis(0));
        Files.delete(conflictingFile);
        Path damagedPartition =
                Path.of(queryFiles("SELECT MAX(file) FROM glob('" + staging + "/tables/star/star/dataset/*/*/*')")
                        .getFirst());
        byte[] intactBytes = Files.readAllBytes(damagedPartition);
        Files.write(damagedPartition, new byte[intactBytes.length]);
        // The state of an export that was interrupted while it moved its tables into place.
        Files.createFile(staging.resolve("release.yaml"));
        Files.move(staging.resolve("tables/star"), staging.resolveSibling("star"));

        assertThat(runExport("source", "resumed").getSuccessfulOutput())
                .isEqualTo(report.replace("/export/", "/resumed/"));
        assertThat(staging).doesNotExist();
        assertThat(Files.getLastModifiedTime(
                                staging.resolveSibling(staging.resolve("tables").relativize(partition)))
                        .toMillis())
                .isZero();
        assertThat(staging.resolveSibling(staging.resolve("tables").relativize(damagedPartition)))
                .hasBinaryContent(intactBytes);
    }

    /** The link makes the write of a margin replace the file of a finished chunk. */
    @Test
    void detectsAFileThatChangedAfterItsChunkWasFinished() throws IOException, SQLException {
        Path export = directory.resolve("export");
        Path tables = directory.resolve("changed/.partial-"
                + new ReleaseClient(client).getSummary("source").manifestHash() + "/tables");
        List<Path> paths = new ArrayList<>();
        for (String catalog : List.of("star_margin", "star")) {
            String file = queryFiles("SELECT MIN(file) FROM glob('" + export + "/star/" + catalog + "/dataset/*/*/*')")
                    .getFirst();
            paths.add(tables.resolve(export.relativize(Path.of(file))));
        }
        MoreFiles.createParentDirectories(paths.getFirst());
        Files.createSymbolicLink(paths.getFirst(), paths.getLast());

        assertThat(runExport("source", "changed").errorOutput()).contains("checksum mismatch in the files of chunk");

        Files.delete(paths.getFirst());
        assertThat(runExport("source", "changed").getSuccessfulOutput())
                .isEqualTo(report.replace("/export/", "/changed/"));
    }

    @Test
    void writesAChildWithADottedColumnToFlatFiles() throws IOException {
        Files.writeString(directory.resolve("dotted.csv"), "id,ra,dec,position.ra\n1,2,3,4\n");
        loadRelease(directory.resolve("dotted.yaml"), """
                catalog: dotted
                tables:
                  - {name: star, kind: partitioned, files: [dotted.csv], id_column: id, ra_column: ra, dec_column: dec}
                  - {name: sighting, kind: child, files: [dotted.csv], parent: star, parent_id_column: id}
                """);
        assertThat(runExport("dotted", "dotted").getSuccessfulOutput())
                .contains("star: 1 rows in the HATS catalog", "sighting: 1 rows in sighting/*.parquet");
    }

    @Test
    void writesAChildWithAColumnNamedLikeItsParentIdToFlatFiles() throws IOException {
        Files.writeString(directory.resolve("cased.csv"), "id,ra,dec,ID\n1,2,3,4\n");
        loadRelease(directory.resolve("cased.yaml"), """
                catalog: cased
                tables:
                  - {name: star, kind: partitioned, files: [cased.csv], id_column: id, ra_column: ra, dec_column: dec}
                  - {name: sighting, kind: child, files: [cased.csv], parent: star, parent_id_column: id}
                """);
        assertThat(runExport("cased", "cased").getSuccessfulOutput())
                .contains("sighting: 1 rows in sighting/*.parquet");
    }

    @Test
    void keepsAStoredIndexColumnOnlyIfItMatchesThePosition() throws IOException, SQLException {
        queryFiles(
                "COPY (SELECT _healpix_29, id, ra, dec, 360 - ra mirrored FROM 'export/star/star/dataset/*/*/*.parquet') TO '"
                        + directory.resolve("indexed.parquet") + "'");
        for (String raColumn : List.of("ra", "mirrored")) {
            loadRelease(directory.resolve("indexed.yaml"), """
                    catalog: %1$s
                    tables: [{name: star, kind: partitioned, files: [indexed.parquet], id_column: id, ra_column: %1$s, dec_column: dec}]
                    """.formatted(raColumn));
        }

        assertThat(runExport("ra", "ra").getSuccessfulOutput()).contains("star: 999 rows in the HATS catalog");
        assertThat(runExport("mirrored", "mirrored").errorOutput()).contains("exclude_columns: [_healpix_29]");
    }

    @Test
    void givesThePartitionColumnsOfAnOlderCatalogTheValuesOfTheNewPaths() throws IOException, SQLException {
        queryFiles(
                "COPY (SELECT id, ra, dec, 20::UTINYINT Norder, 7::UBIGINT Dir, 77::BIGINT Npix FROM 'star.parquet') TO '"
                        + directory.resolve("older.parquet") + "'");
        loadRelease(directory.resolve("older.yaml"), """
                catalog: older
                tables: [{name: star, kind: partitioned, files: [older.parquet], id_column: id, ra_column: ra, dec_column: dec}]
                """);

        assertThat(runExport("older", "older").getSuccessfulOutput()).contains("star: 999 rows");
        assertThat(queryFiles("""
                SELECT BOOL_AND(ENDS_WITH(filename, FORMAT('Norder={}/Dir={}/Npix={}.parquet', Norder, Dir::BIGINT, Npix)))
                FROM read_parquet('older/star/*/dataset/*/*/*.parquet', hive_partitioning = false)""")).containsExactly("true");
    }

    private static void loadRelease(Path path, String manifest) throws IOException {
        new ReleaseClient(client)
                .loadRelease(
                        new LoadRequest(
                                Files.writeString(path, manifest).toString(), new LoadOptions(1, 300_000L, null)),
                        _ -> {});
    }

    private static ProcessCluster.CommandResult runExport(String release, String directoryName) throws IOException {
        return ProcessCluster.runCommand(
                Map.of("JDK_JAVA_OPTIONS", "--add-modules=jdk.incubator.vector"),
                "release",
                "export",
                release,
                directory.resolve(directoryName).toString(),
                "--format",
                "hats",
                "--url",
                cluster.getUrl(0));
    }

    /** Returns the first row of DuckDB's result, if the statement has one. Input paths are relative to {@link #directory}. */
    private static List<String> queryFiles(String sql) throws SQLException {
        List<String> values = new ArrayList<>();
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            if (statement.execute("SET file_search_path = '" + directory + "'; " + sql)) {
                ResultSet rows = statement.getResultSet();
                assertThat(rows.next()).isTrue();
                for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
                    values.add(rows.getString(column));
                }
            }
        }
        return values;
    }
}
