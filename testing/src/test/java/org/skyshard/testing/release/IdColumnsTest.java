package org.skyshard.testing.release;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Joiner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.common.client.TapClient;
import org.skyshard.testing.ProcessCluster;

/** Generated IDs, indexes, tables without a position and sentinel parent IDs. */
class IdColumnsTest {
    private static final int STAR_COUNT = 3000;
    private static final int EPOCH_COUNT = 40_000;
    private static final String MANIFEST = """
    release: source
    tables:
      - {name: star, kind: partitioned, files: ["star-*.csv"], id_column: id, ra_column: ra, dec_column: dec}
      - {name: numbered, kind: partitioned, files: ["star-*.csv"], generated_id_column: row_id, ra_column: ra, dec_column: dec}
      - {name: epoch, kind: child, files: [epoch.csv], parent: star, parent_id_column: star_id, id_column: epoch_id}
      - {name: note, kind: child, files: [epoch.csv], parent: star, parent_id_column: star_id, id_column: label}
    """;

    private static final int SIGHTING_COUNT = 120_000;
    private static final int ORBIT_COUNT = 2000;
    private static final String INDEXED_MANIFEST = """
    release: indexed
    tables:
      - {name: orbit, kind: partitioned, files: [orbit.csv], id_column: orbit_id, indexes: [name]}
      - {name: sighting, kind: child, files: [sighting.csv], parent: orbit, parent_id_column: orbit_id, ra_column: ra, dec_column: dec,
         indexes: [sighting_id, [visit, detector], parity]}
      - {name: image, kind: replicated, files: [image.csv], indexes: [[detector, visit], label]}
    """;
    private static final String VALUE_ADDED_MANIFEST = """
    catalog: extra
    tables:
      - {name: fit, kind: child, files: [sighting.csv], parent: indexed.orbit, parent_id_column: orbit_id, indexes: [visit]}
      - {name: remark, kind: child, files: [remark.csv], parent: indexed.orbit, parent_id_column: orbit_id}
    """;

    private static ProcessCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = ProcessCluster.startCluster(directory.resolve("cluster"), 1, 1, 2, Map.of());
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void servesIndexesAndSentinelIdsAlsoAfterAnExport(@TempDir Path directory) throws Exception {
        writeRows(
                directory.resolve("orbit.csv"),
                "orbit_id,name",
                IntStream.rangeClosed(1, ORBIT_COUNT).mapToObj(row -> row + ",K" + row));
        writeRows(
                directory.resolve("sighting.csv"),
                "sighting_id,orbit_id,ra,dec,visit,detector,parity",
                IntStream.range(0, SIGHTING_COUNT)
                        .mapToObj(row -> Joiner.on(',')
                                .join(
                                        row,
                                        row % 2 * (row % ORBIT_COUNT),
                                        row * 37 % 360,
                                        row * 11 % 179 - 89,
                                        row / 200,
                                        row % 100,
                                        row % 2)));
        writeRows(
                directory.resolve("image.csv"),
                "visit,detector,label",
                IntStream.range(0, SIGHTING_COUNT / 2).mapToObj(row -> row % 600 + "," + row / 600 + ",I" + row));
        writeRows(directory.resolve("remark.csv"), "orbit_id,score", Stream.of("0,1", "0,2", "3,4"));
        try (TapClient client = new TapClient(cluster.getUrl(0))) {
            loadRelease(client, Files.writeString(directory.resolve("release.yaml"), INDEXED_MANIFEST));
            verifyIndexes(client);
            verifySentinelId(client, "sighting");
            assertThat(client.fetchRows("SELECT COUNT(*) FROM sighting WHERE DISTANCE(ra, dec, 0, 90) < 1.5"))
                    .hasToString(
                            "[[%d]]",
                            IntStream.range(0, SIGHTING_COUNT)
                                    .filter(row -> row * 11 % 179 == 178)
                                    .count());
            assertThat(
                            client.fetchRows(
                                    "SELECT column_name FROM TAP_SCHEMA.columns WHERE table_name LIKE 'indexed.%' AND indexed = 0 ORDER BY 1"))
                    .hasToString("[[dec], [ra]]");

            loadRelease(client, Files.writeString(directory.resolve("extra.yaml"), VALUE_ADDED_MANIFEST));
            verifySentinelId(client, "extra.fit");
            verifyLookup(client, "SELECT COUNT(*) FROM extra.fit WHERE visit = 3", "[[200]]", "index on (visit)");
            assertThat(client.fetchRows(
                            "SELECT COUNT(*) FROM extra.remark r JOIN sighting s ON r.orbit_id = s.orbit_id"))
                    .hasToString("[[120060]]");
            assertThat(client.fetchRows("SELECT SUM(score) FROM extra.remark WHERE orbit_id = 0"))
                    .hasToString("[[3]]");

            Path exported = directory.resolve("export/release.yaml");
            ReleaseCommandTest.runRelease(
                    client, "export", "indexed", exported.getParent().toString());
            loadRelease(
                    client,
                    Files.writeString(
                            exported, Files.readString(exported).replace("release: indexed", "release: copy")));
            verifyIndexes(client);
        }
    }

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void loadsAValueAddedSentinelIdThatAnOrphanOfTheReleaseHas(@TempDir Path directory) throws IOException {
        writeRows(
                directory.resolve("object.csv"),
                "id,ra,dec",
                IntStream.rangeClosed(1, 1000).mapToObj(id -> id + "," + id % 360 + ",10.5"));
        writeRows(directory.resolve("detection.csv"), "id,flux", Stream.of("1,1.5", "0,2.5"));
        writeRows(
                directory.resolve("redshift.csv"),
                "id,z",
                IntStream.rangeClosed(1, 200_000).mapToObj(row -> (row <= 1000 ? row : 0) + ",0.5"));
        try (TapClient client = new TapClient(cluster.getUrl(0))) {
            loadRelease(client, Files.writeString(directory.resolve("release.yaml"), """
                    release: orphaned
                    tables:
                      - {name: object, kind: partitioned, files: [object.csv], id_column: id, ra_column: ra, dec_column: dec}
                      - {name: detection, kind: child, files: [detection.csv], parent: object, parent_id_column: id}
                    """));
            loadRelease(client, Files.writeString(directory.resolve("catalog.yaml"), """
                    catalog: photometric
                    tables: [{name: redshift, kind: child, files: [redshift.csv], parent: orphaned.object, parent_id_column: id}]
                    """));
            assertThat(client.fetchRows("SELECT COUNT(*) FROM photometric.redshift WHERE id IN (0, 1)"))
                    .hasToString("[[199001]]");
            assertThat(
                            client.fetchRows(
                                    "SELECT d.id, COUNT(*) FROM photometric.redshift r JOIN orphaned.detection d ON r.id = d.id GROUP BY 1 ORDER BY 1"))
                    .hasToString("[[0, 199000], [1, 1]]");
        }
    }

    /** The key -1 has over 4,096 rows in one chunk, and the 2,500 other keys together have over 100,000. */
    @Test
    void findsAllRowsOfFrequentIndexKeys(@TempDir Path directory) throws Exception {
        writeRows(
                directory.resolve("source.csv"),
                "source_id,ra,dec,k",
                IntStream.range(0, 400_000)
                        .mapToObj(row -> row < 5000
                                ? row + ",20.5,20.5,-1"
                                : Joiner.on(',')
                                        .join(
                                                row,
                                                row * 37 % 360,
                                                row * 11 % 179 - 89,
                                                row < 130_000 ? row % 2500 : row)));
        writeRows(
                directory.resolve("selected.csv"), "k", IntStream.range(0, 2500).mapToObj(String::valueOf));
        try (TapClient client = new TapClient(cluster.getUrl(0))) {
            loadRelease(client, Files.writeString(directory.resolve("release.yaml"), """
                    release: frequent
                    tables:
                      - {name: source, kind: partitioned, files: [source.csv], id_column: source_id, ra_column: ra, dec_column: dec, indexes: [k]}
                      - {name: selected, kind: replicated, files: [selected.csv]}
                    """));
            verifyLookup(client, "SELECT COUNT(*) FROM source WHERE k = -1", "[[5000]]", "index on (k)");
            verifyLookup(client, "SELECT COUNT(*) FROM source WHERE k IN (-1, 7, 200000)", "[[5051]]", "index on (k)");
            verifyLookup(client, "SELECT COUNT(*) FROM source JOIN selected USING (k)", "[[125000]]", "by index key");
        }
    }

    private static void loadRelease(TapClient client, Path manifest) throws IOException {
        ReleaseCommandTest.runRelease(client, "load", manifest.toString(), "--chunk-size", "1MB", "--publish");
    }

    private static void verifyIndexes(TapClient client) throws IOException {
        verifyLookup(client, "SELECT name FROM orbit WHERE orbit_id = 77", "[[K77]]", "chunks=1 of");
        verifyLookup(client, "SELECT orbit_id FROM orbit WHERE name IN ('K77', 'none')", "[[77]]", "chunks=1 of");
        verifyLookup(client, "SELECT orbit_id FROM sighting WHERE sighting_id = 90000", "[[0]]", "chunks=1 of");
        verifyLookup(
                client,
                "SELECT sighting_id FROM sighting WHERE (visit, detector) IN ((2, 4), (3, 5)) ORDER BY 1",
                "[[404], [504], [605], [705]]",
                "2 key(s) of the index on (visit, detector)");
        verifyLookup(client, "SELECT visit, detector FROM image WHERE label = 'I1205'", "[[5, 2]]", "index on (label)");
        verifyLookup(
                client,
                "SELECT label FROM sighting LEFT JOIN image USING (visit, detector) WHERE sighting_id = 1002",
                "[[I1205]]",
                "by the rows of stage 0");
        verifyLookup(
                client,
                "SELECT sighting_id FROM sighting JOIN image USING (visit, detector) WHERE label = 'I1205' ORDER BY 1",
                "[[1002], [1102]]",
                "by index key");
        assertThat(client.fetchRows("SELECT COUNT(*) FROM sighting WHERE parity = 1"))
                .hasToString("[[60000]]");
    }

    private static void verifySentinelId(TapClient client, String table) throws IOException {
        assertThat(client.fetchRows("SELECT COUNT(*) FROM " + table + " WHERE orbit_id IN (0, 1)"))
                .hasToString("[[60060]]");
        assertThat(client.fetchRows("EXPLAIN SELECT * FROM " + table + " WHERE orbit_id = 0")
                        .toString())
                .doesNotContain("chunks=1 of");
        assertThat(client.fetchRows("SELECT orbit_id, COUNT(*) FROM " + table + " GROUP BY 1 HAVING COUNT(*) <> 60"))
                .hasToString("[[0, 60000]]");
        // The first two make the plan cache hold a chunk-local plan.
        for (int orbitId : new int[] {3, 5, 0}) {
            assertThat(client.fetchRows("SELECT DISTINCT COUNT(*) OVER (PARTITION BY orbit_id) FROM " + table
                            + " WHERE orbit_id = " + orbitId))
                    .hasToString(orbitId == 0 ? "[[60000]]" : "[[60]]");
        }
    }

    private static void verifyLookup(TapClient client, String sql, String expectedRows, String expectedPlan)
            throws IOException {
        assertThat(client.fetchRows(sql)).hasToString(expectedRows);
        assertThat(client.fetchRows("EXPLAIN " + sql).toString()).contains("interactive", expectedPlan);
    }

    @Test
    void numbersRowsAndLocatesChildrenAlsoAfterAnExport(@TempDir Path directory) throws Exception {
        for (int part = 0; part < 3; part++) {
            writeRows(
                    directory.resolve("star-" + part + ".csv"),
                    "id,ra,dec",
                    IntStream.range(part * STAR_COUNT / 3, (part + 1) * STAR_COUNT / 3)
                            .mapToObj(row -> row + "," + row * 37 % 360 + "," + (row * 11 % 179 - 89)));
        }
        // Each label occurs twice, and every tenth is NULL.
        writeRows(
                directory.resolve("epoch.csv"),
                "star_id,epoch_id,label",
                IntStream.range(0, EPOCH_COUNT)
                        .mapToObj(row -> Objects.toString(findParentId(row), "") + "," + row + ","
                                + (row % 10 == 0 ? "" : "L" + row % (EPOCH_COUNT / 2))));
        try (TapClient client = new TapClient(cluster.getUrl(0))) {
            loadAndVerify(client, Files.writeString(directory.resolve("release.yaml"), MANIFEST));
            Path exported = directory.resolve("export/release.yaml");
            ReleaseCommandTest.runRelease(
                    client, "export", "source", exported.getParent().toString());
            loadAndVerify(
                    client,
                    Files.writeString(
                            exported, Files.readString(exported).replace("release: source", "release: reloaded")));
        }
    }

    private static void loadAndVerify(TapClient client, Path manifest) throws IOException {
        ReleaseCommandTest.runRelease(client, "load", manifest.toString(), "--grid-order", "1", "--publish");
        assertThat(client.fetchRows("SELECT COUNT(*) FROM numbered WHERE row_id - 1 = id"))
                .containsExactly(List.of("" + STAR_COUNT));
        assertThat(client.fetchRows("SELECT id FROM numbered WHERE row_id = 2500"))
                .containsExactly(List.of("2499"));

        // An attached row, one with an unknown parent, and one with a NULL parent.
        for (int row : new int[] {31_234, 3051, 100}) {
            assertThat(client.fetchRows("SELECT star_id FROM epoch WHERE epoch_id = " + row))
                    .containsExactly(Collections.singletonList(findParentId(row)));
        }
        String listQuery =
                "SELECT e.epoch_id, s.id FROM epoch e LEFT JOIN star s ON s.id = e.star_id WHERE e.epoch_id IN (7, 100, 3051, -1) OR e.epoch_id = 3109 ORDER BY 1";
        assertThat(client.fetchRows(listQuery)).hasToString("[[7, 7], [100, null], [3051, null], [3109, 9]]");
        assertThat(client.fetchRows("EXPLAIN " + listQuery).toString()).contains("5 own ID(s)", "interactive");
        assertThat(client.fetchRows("SELECT epoch_id FROM note WHERE label = 'L77' ORDER BY 1"))
                .hasToString("[[77], [20077]]");
        assertThat(client.fetchRows("SELECT COUNT(*) FROM epoch WHERE epoch_id = 7 OR star_id = 8"))
                .hasToString("[[14]]");
        assertThat(client.fetchRows("SELECT epoch_id FROM epoch WHERE epoch_id = 3107 AND star_id IN (7, 8)"))
                .hasToString("[[3107]]");
        assertThat(client.fetchRows("SELECT epoch_id FROM epoch WHERE epoch_id IN (7.0, 8.5)"))
                .hasToString("[[7]]");
        assertThat(
                        client.fetchRows(
                                "SELECT COUNT(*), COUNT(e.epoch_id) FROM star s LEFT JOIN epoch e ON s.id = e.star_id AND e.epoch_id = 7"))
                .hasToString("[[3000, 1]]");
    }

    private static String findParentId(int row) {
        return row % 50 == 0 ? null : Integer.toString(row % (STAR_COUNT + 100));
    }

    private static void writeRows(Path file, String header, Stream<String> rows) throws IOException {
        Files.write(file, Stream.concat(Stream.of(header), rows).toList());
    }
}
