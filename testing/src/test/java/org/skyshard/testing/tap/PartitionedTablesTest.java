package org.skyshard.testing.tap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ImmutableMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.common.client.TapClient;

/** CREATE TABLE with {@code WITH}, and INSERT, on real processes. The reference is the same query on the rows' source. */
class PartitionedTablesTest {
    private static final String PARENT = " WITH (parent = dr1.object, parent_id_column = object_id)";
    private static final String POSITION = " WITH (id_column = object_id, ra_column = ra, dec_column = dec)";
    private static final String ROWS =
            "SELECT object_id, ra, dec, object_class, photo_z, is_primary, ARRAY[ra, ebv] AS pair FROM object";

    @TempDir
    static Path directory;

    private static UserCluster cluster;
    private static TapClient alice;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new UserCluster(directory);
        alice = cluster.connect("alice", 0);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                PARENT,
                POSITION,
                " WITH (id_column = object_id)",
                " WITH (parent = object, parent_id_column = OBJECT_ID, ra_column = ra, dec_column = dec)"
            })
    void answersLikeItsSourceAfterEachInsert(String layout) {
        TapClient reader = cluster.connect("alice", 1);
        alice.fetchRows(
                "CREATE OR REPLACE TABLE mydb.grown" + layout + " AS " + ROWS + " WHERE MOD(object_id, 100) < 3");
        int end = 3;
        for (int nextEnd : new int[] {4, 4, 40, 41, 42, 43, 100}) {
            String added = ROWS + " WHERE MOD(object_id, 100) >= " + end + " AND MOD(object_id, 100) < " + nextEnd;
            assertThat(alice.fetchRows("INSERT INTO mydb.grown " + added)
                            .getFirst()
                            .get(1))
                    .isEqualTo(reader.fetchRows("SELECT COUNT(*) FROM (" + added + ") AS added")
                            .getFirst()
                            .getFirst());
            end = nextEnd;
            String source = "(" + ROWS + " WHERE MOD(object_id, 100) < " + end + ")";
            String ids = alice.fetchRows("SELECT TOP 30 object_id FROM object ORDER BY ebv, object_id").stream()
                    .map(List::getFirst)
                    .collect(Collectors.joining(","));
            for (String query : List.of(
                    "SELECT COUNT(*), COUNT(photo_z), SUM(object_id), SUM(pair[2]), MAX(object_class) FROM %s AS t",
                    "SELECT * FROM %s AS t WHERE object_id IN (" + ids + ") ORDER BY object_id",
                    "SELECT COUNT(*), SUM(object_id) FROM %s AS t WHERE DISTANCE(ra, dec, 60, -30) < 15",
                    "SELECT COUNT(*), SUM(t.ra * o.ebv) FROM %s AS t JOIN object AS o USING (object_id)",
                    "SELECT COUNT(*), SUM(t.ra * d.mjd) FROM %s AS t JOIN detection AS d USING (object_id) WHERE t.is_primary")) {
                assertThat(reader.fetchRows(query.formatted("mydb.grown")))
                        .as(query)
                        .isEqualTo(reader.fetchRows(query.formatted(source)));
            }
        }
        assertThat(reader.fetchRows("SELECT nrows FROM TAP_SCHEMA.tables WHERE table_name = 'mydb.grown'"))
                .containsExactly(List.of(String.valueOf(UserCluster.OBJECT_COUNT)));
        alice.fetchRows("DROP TABLE mydb.grown");
        await().atMost(UserCluster.TIMEOUT)
                .untilAsserted(
                        () -> assertThat(cluster.listCatalogFiles("grown")).isEmpty());
    }

    @Test
    void plansLikeAValueAddedTableAndAnExternalCatalog() {
        alice.fetchRows("CREATE TABLE mydb.beside" + PARENT + " AS " + ROWS);
        alice.fetchRows("CREATE TABLE mydb.indexed" + POSITION + " AS " + ROWS);

        assertThat(explainQuery("SELECT SUM(t.ra * o.ebv) FROM mydb.beside AS t JOIN object AS o USING (object_id)"))
                .hasSameSizeAs(explainQuery(
                        "SELECT SUM(t.ra * o.ebv) FROM detection AS t JOIN object AS o USING (object_id)"));
        assertThat(
                        alice.fetchRows(
                                "SELECT column_name FROM TAP_SCHEMA.columns WHERE table_name = 'mydb.indexed' AND indexed = 1 ORDER BY 1"))
                .containsExactly(List.of("dec"), List.of("object_id"), List.of("ra"));
        assertThat(cluster.listCatalogFiles("beside")).isNotEmpty();
        assertThat(cluster.releases.listReleases())
                .noneMatch(release -> release.name().contains("mydb"));
    }

    private static List<List<String>> explainQuery(String query) {
        return alice.fetchRows("EXPLAIN " + query);
    }

    @Test
    void keepsRepeatedRowsAndThoseWithoutAParent() {
        alice.fetchRows("CREATE TABLE mydb.loose" + PARENT + " AS SELECT object_id, 1 AS n FROM object WHERE ra < 0");
        String id =
                alice.fetchRows("SELECT MIN(object_id) FROM object").getFirst().getFirst();
        for (int round = 0; round < 6; round++) {
            alice.fetchRows("INSERT INTO mydb.loose VALUES (" + id + ", 1), (7, 2), (NULL, 3)");
        }

        assertThat(
                        alice.fetchRows(
                                "SELECT n, COUNT(*), COUNT(ra) FROM mydb.loose LEFT JOIN object USING (object_id) GROUP BY n ORDER BY n"))
                .containsExactly(List.of("1", "6", "6"), List.of("2", "6", "0"), List.of("3", "6", "0"));
        assertThat(alice.fetchRows("SELECT SUM(n) FROM mydb.loose WHERE object_id IN (7, " + id + ")"))
                .containsExactly(List.of("18"));
    }

    @Test
    void storesGeometriesAndConvertsPositionsOfOtherFrames() {
        String rows =
                "SELECT object_id, GALACTIC_LONGITUDE(ra, dec) AS l, GALACTIC_LATITUDE(ra, dec) AS b, CIRCLE(ra, dec, 1) AS area FROM object WHERE ra ";
        alice.fetchRows("CREATE TABLE mydb.frames WITH (id_column = object_id, ra_column = l, dec_column = b) AS "
                + rows + "< 100");
        alice.fetchRows("INSERT INTO mydb.frames " + rows + ">= 100");

        assertThat(alice.fetchRows("SELECT COUNT(*) FROM mydb.frames JOIN object USING (object_id)"
                        + " WHERE DISTANCE(icrs_ra, icrs_dec, ra, dec) < 1e-9 AND CONTAINS(POINT(ra, dec), area) = 1"))
                .containsExactly(List.of(String.valueOf(UserCluster.OBJECT_COUNT)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", PARENT, " WITH (id_column = object_id)"})
    void appliesEachOfConcurrentInsertsOnce(String layout) {
        alice.fetchRows("CREATE OR REPLACE TABLE mydb.busy" + layout + " AS SELECT CAST(0 AS BIGINT) AS object_id");
        int insertCount = layout.isEmpty() ? 15 : 2;
        var _ = Concurrency.mapInParallel(List.of(0, 1, 2, 3), writer -> {
            TapClient client = cluster.connect("alice", writer % 2);
            for (int index = 1; index <= insertCount; index++) {
                assertThat(client.fetchRows("INSERT INTO mydb.busy VALUES (" + (writer * insertCount + index) + ")")
                                .getFirst()
                                .get(1))
                        .isEqualTo("1");
            }
            return writer;
        });

        assertThat(alice.fetchRows("SELECT object_id FROM mydb.busy ORDER BY 1"))
                .isEqualTo(IntStream.rangeClosed(0, 4 * insertCount)
                        .mapToObj(id -> List.of(String.valueOf(id)))
                        .toList());
    }

    @Test
    void scansTheSegmentsOfALargePlainTable() {
        String rows = "SELECT detection_id, psf_flux FROM detection";
        alice.fetchRows("CREATE TABLE mydb.large AS " + rows + " WHERE band = 'r'");
        for (String condition : List.of("band IN ('g', 'i', 'z')", "band = 'u'", "band = 'y'")) {
            alice.fetchRows("INSERT INTO mydb.large " + rows + " WHERE " + condition);
        }

        String digest = "SELECT COUNT(*), SUM(detection_id), SUM(psf_flux) FROM ";
        assertThat(alice.fetchRows(digest + "mydb.large")).isEqualTo(alice.fetchRows(digest + "detection"));
    }

    @Test
    void refusesInvalidRowsAndChangesNothing() {
        alice.fetchRows("CREATE TABLE mydb.strict" + POSITION
                + " AS SELECT CAST(1 AS BIGINT) AS object_id, 1.0 AS ra, 2.0 AS dec");
        String creation = "CREATE OR REPLACE TABLE mydb.strict";
        Map<String, String> messagesByStatement = ImmutableMap.<String, String>builder()
                .put(
                        "INSERT INTO mydb.strict VALUES (2, 0, 0), (1, 0, 0)",
                        "duplicate ID 1, which is also in table mydb.strict")
                .put("INSERT INTO mydb.strict VALUES (2, 0, 91)", "row 1, column dec: invalid position 91")
                .put("INSERT INTO mydb.strict (ra, dec) VALUES (2, 0)", "the ID is NULL")
                .put("INSERT INTO mydb.strict VALUES (2, 0)", "the query has 2 column(s), but the INSERT needs 3")
                .put("INSERT INTO mydb.strict VALUES ('2', 0, 0)", "cannot store VARCHAR as BIGINT")
                .put("INSERT INTO mydb.strict SELECT object_id, ra_err, dec FROM object", "has the unit deg")
                .put("INSERT INTO mydb.absent VALUES (1)", "unknown table mydb.absent")
                .put(creation + POSITION + " AS SELECT object_id, ra, dec FROM detection", "duplicate ID")
                .put(creation + POSITION + " AS SELECT object_id, ra FROM object", "has no column 'dec'")
                .put(creation + " WITH (id_column = ra) AS " + ROWS, "must be an integer or VARCHAR")
                .put(creation + PARENT + " AS SELECT 'a' AS object_id", "the parent ID is VARCHAR")
                .put(creation + " WITH (parent = visit, parent_id_column = x) AS " + ROWS, "not a partitioned table")
                .put(
                        creation + " WITH (parent = mydb.t, parent_id_column = x) AS " + ROWS,
                        "must be in a survey release")
                .put(creation + " WITH (ra_column = ra, dec_column = dec) AS " + ROWS, "WITH needs either")
                .buildOrThrow();
        messagesByStatement.forEach((statement, message) -> assertThatThrownBy(() -> alice.fetchRows(statement))
                .as(statement)
                .hasMessageContaining(message));

        assertThat(alice.fetchRows("SELECT * FROM mydb.strict")).containsExactly(List.of("1", "1.0", "2.0"));
        alice.fetchRows("DROP TABLE mydb.strict");
        await().atMost(UserCluster.TIMEOUT)
                .untilAsserted(
                        () -> assertThat(cluster.listCatalogFiles("strict")).isEmpty());
    }

    @Test
    void stopsAtTheQuotaBeforeTheLoad() {
        TapClient poor = cluster.connect("poor", 0);
        String rows = " SELECT TOP 3000 object_id, ra, dec FROM object";
        assertThatThrownBy(() -> poor.fetchRows("CREATE TABLE mydb.excess" + PARENT + " AS " + ROWS))
                .hasMessageContaining("max_table_bytes=100000");
        poor.fetchRows("CREATE TABLE mydb.fits" + PARENT + " AS" + rows);
        assertThatThrownBy(() -> poor.fetchRows("INSERT INTO mydb.fits" + rows))
                .hasMessageContaining("max_table_bytes=100000");
        assertThatThrownBy(() -> poor.fetchRows("CREATE TABLE mydb.excess" + PARENT + " AS" + rows))
                .hasMessageContaining("max_table_bytes=100000");

        assertThat(cluster.listCatalogFiles("excess")).isEmpty();
        assertThat(poor.fetchRows("SELECT COUNT(*) FROM mydb.fits")).containsExactly(List.of("3000"));
    }

    @Test
    void keepsAParentReleaseUntilItsTablesAreMovedOrDeletedByName() throws IOException {
        cluster.generateRelease("old", 500);
        cluster.releases.publishRelease("old");
        cluster.releases.publishRelease("dr1");
        for (String name : List.of("moved", "deleted")) {
            alice.fetchRows("CREATE TABLE mydb." + name
                    + " WITH (parent = old.object, parent_id_column = object_id) AS SELECT object_id FROM old.object");
        }
        assertThatThrownBy(() -> alice.fetchRows("SELECT * FROM mydb.moved JOIN object USING (object_id)"))
                .hasMessageContaining("mydb.moved is a value-added table of old");

        alice.fetchRows("CREATE OR REPLACE TABLE mydb.moved" + PARENT + " AS SELECT * FROM mydb.moved");
        String refusal = cluster.runCommand("release", "drop", "old").errorOutput();
        assertThat(refusal).containsOnlyOnce("a personal table of user alice");
        String catalogName = refusal.replaceFirst("(?s).*(mydb-\\w+).*", "$1");
        assertThat(cluster.runCommand("release", "publish", catalogName).exitStatus())
                .isNotZero();
        assertThatThrownBy(() -> cluster.connect("admin", 0).fetchRows("SELECT * FROM \"" + catalogName + "\".deleted"))
                .hasMessageContaining("unknown release");
        assertThat(cluster.releases.dropRelease(catalogName)).isTrue();
        assertThat(cluster.releases.dropRelease("old")).isTrue();

        assertThat(alice.fetchRows("SELECT COUNT(*) FROM mydb.moved")).containsExactly(List.of("500"));
        assertThatThrownBy(() -> alice.fetchRows("SELECT * FROM mydb.deleted"))
                .hasMessageContaining("an operator has deleted");
        assertThat(alice.fetchRows("SELECT table_name FROM TAP_SCHEMA.tables")).contains(List.of("mydb.deleted"));
        alice.fetchRows("DROP TABLE mydb.deleted");
    }

    @Test
    void storesNoTableInTheOnlyReplicaOfAnArchivedRelease() throws IOException {
        cluster.generateRelease("archived", 500);
        cluster.releases.publishRelease("archived");
        cluster.releases.publishRelease("dr1");
        cluster.runCommand(
                        "release",
                        "archive",
                        "archived",
                        Files.createDirectory(directory.resolve("archive"))
                                .toUri()
                                .toString())
                .getSuccessfulOutput();
        String creation =
                "CREATE TABLE mydb.unarchived WITH (parent = archived.object, parent_id_column = id) AS SELECT 1 AS id";
        alice.fetchRows(creation);

        assertThat(cluster.runCommand("release", "set", "archived", "--replication", "1")
                        .errorOutput())
                .contains("a personal table of user alice");
        alice.fetchRows("DROP TABLE mydb.unarchived");
        await().atMost(UserCluster.TIMEOUT)
                .untilAsserted(
                        () -> assertThat(cluster.listCatalogFiles("unarchived")).isEmpty());
        cluster.runCommand("release", "set", "archived", "--replication", "1").getSuccessfulOutput();
        await().atMost(UserCluster.TIMEOUT).untilAsserted(() -> {
            alice.fetchRows("DROP TABLE IF EXISTS mydb.unarchived");
            assertThatThrownBy(() -> alice.fetchRows(creation)).hasMessageContaining("relies on its archive");
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"", PARENT})
    void convertsValuesAndInsertsATableIntoItself(String layout) {
        alice.fetchRows(
                "CREATE OR REPLACE TABLE mydb.typed" + layout
                        + " AS SELECT TOP 0 object_id, ebv, CAST(NULL AS TIMESTAMP) AS seen,"
                        + " ARRAY[ebv] AS ebvs, POINT(ra, dec) AS center, CAST(1 AS DECIMAL) AS total, object_class FROM object");
        alice.fetchRows(
                "INSERT INTO mydb.typed SELECT 1, 2, '2026-01-02T03:04:05', ARRAY[0.5, NULL], POINT(1, 2), 3, 'star'");
        alice.fetchRows("INSERT INTO mydb.typed SELECT 2, NULL, NULL, NULL, NULL, NULL, NULL");
        alice.fetchRows("INSERT INTO mydb.typed (OBJECT_CLASS, object_id) (SELECT 'qso', 3)");
        alice.fetchRows("INSERT INTO mydb.typed SELECT * FROM mydb.typed");

        assertThat(alice.fetchRows(
                        "SELECT COUNT(*), SUM(object_id), SUM(ebv), COUNT(seen), SUM(ebvs[1]), SUM(COORD2(center)), SUM(total),"
                                + " COUNT(object_class) FROM mydb.typed"))
                .containsExactly(List.of("6", "12", "4.0", "2", "1.0", "4.0", "6", "4"));
        assertThatThrownBy(() -> alice.fetchRows("INSERT INTO mydb.typed (center) VALUES ('1 2')"))
                .hasMessageContaining("geometry type POINT");
    }
}
