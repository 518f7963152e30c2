package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.skyshard.planner.FunctionDomainTest.executeQuery;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.schema.ColumnSchema;

/** A position stays where it is on the sky through arrays, selections and geometry text, or the query is refused. */
class FramePropagationTest {
    private static final String TABLE = "(SELECT visit_id AS id, ra, dec, $x AS x, $y AS y FROM visit) t";
    private static final String GEOMETRIES = "(SELECT visit_id AS id, ra, dec, POINT(ra, dec) AS equatorial,"
            + " POINT(GALACTIC_L(ra, dec), GALACTIC_B(ra, dec)) AS x, 0 AS y FROM visit) t";

    /** Each keeps the value of {@code $v}. */
    private static final List<String> EXPRESSIONS = List.of(
            "$v",
            "COALESCE($v, NULL)",
            "IF(id >= 0, $v, NULL)",
            "CASE WHEN id < 0 THEN NULL ELSE $v END",
            "FIRST_VALUE($v) OVER (PARTITION BY id)",
            "(SELECT $v)",
            "(ARRAY[$v])[1]",
            "ARRAY_MAX(ARRAY[$v] || ARRAY[$v])",
            "ARRAY_MIN(ARRAY_SLICE(ARRAY[$v, NULL], 1, 1))");

    /** Each keeps the rows of {@code $t}. */
    private static final List<String> QUERIES = List.of(
            "SELECT id, ra, dec, ANY_VALUE(x) AS x, ANY_VALUE(y) AS y FROM $t GROUP BY id, ra, dec",
            "SELECT id, ra, dec, x, y FROM $t UNION ALL SELECT 0, 0, 0, NULL, NULL WHERE FALSE",
            "SELECT id, ra, dec, p AS x, q AS y FROM (SELECT id, ra, dec, ARRAY_AGG(x ORDER BY id) AS xs, ARRAY_AGG(y) AS ys"
                    + " FROM $t GROUP BY id, ra, dec) a, UNNEST(xs, ys) u (p, q)");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            GALACTIC_L(ra, dec) | GALACTIC_B(ra, dec)
            RADIANS(ra) | RADIANS(dec)
            RADIANS(ECLIPTIC_LONGITUDE(ra, dec)) | RADIANS(ECLIPTIC_LATITUDE(ra, dec))
            """)
    void keepsTheFrameAndUnitOfCoordinates(String longitude, String latitude) {
        checkRandomQueries(TABLE.replace("$x", longitude).replace("$y", latitude), "POINT(x, y)");
    }

    @Test
    void keepsTheFrameOfGeometryText() {
        checkRandomQueries(GEOMETRIES, "CAST(x AS POINT)");
        checkPositions("(SELECT ra, dec, TRIM(x || ' ') AS x FROM " + GEOMETRIES + ") s", "CENTROID(REGION(x))");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT COALESCE(x, equatorial) AS g FROM $t",
                "SELECT IF(id > 3, POINT('GALACTIC', 1, 2), POINT(1, 2)) AS g FROM $t",
                "SELECT x AS g FROM $t UNION ALL SELECT equatorial FROM $t",
                "SELECT MAX(x) AS g FROM $t UNION ALL SELECT MAX(equatorial) FROM $t"
            })
    void rejectsTextOfSeveralSystems(String query) {
        assertThatThrownBy(
                        () -> executeQuery("SELECT AREA(REGION(g)) FROM (" + query.replace("$t", GEOMETRIES) + ") s"))
                .hasMessageContaining("different coordinate systems");
    }

    @Test
    void marksAResultWhoseGeometriesHaveSeveralSystems() {
        String sql = "SELECT CASE WHEN id > 3 THEN x ELSE equatorial END FROM " + GEOMETRIES;
        assertThat(new Planner()
                        .plan(sql, TestCatalog.WITH_ORPHANS.createPlanningContext(2))
                        .columns())
                .singleElement()
                .matches(column ->
                        column.getCoordinate().isMixed() && column.ucd().equals("pos;pos.frame"));
    }

    @Test
    void declaresTheFrameOfAnArrayOfBothCoordinates() {
        assertThat(planFk4Column("ARRAY[x, y]").getCoordinate())
                .matches(coordinate ->
                        coordinate.isCertain() && coordinate.frame().system().equals("FK4"));
    }

    /** A file declares only certain frames, and the UCD pos.eq alone would be read as ICRS. */
    @Test
    void givesAnUncertainFk4CoordinateNoEquatorialUcd() {
        assertThat(planFk4Column("DEGREES(ASIN(SIN(RADIANS(y))))").ucd()).isEqualTo("pos;arith");
    }

    private static ColumnSchema planFk4Column(String expression) {
        String sql = "SELECT " + expression
                + " FROM (SELECT COORD1(p) AS x, COORD2(p) AS y FROM (SELECT POINT('FK4', 10, 20) AS p) s) t";
        return new Planner()
                .plan(sql, TestCatalog.WITH_ORPHANS.createPlanningContext(2))
                .columns()
                .getFirst();
    }

    private static void checkRandomQueries(String source, String point) {
        Random random = new Random(1);
        for (int queryIndex = 0; queryIndex < 20; queryIndex++) {
            String table = source;
            for (int level = 0; level < 3; level++) {
                int choice = random.nextInt(EXPRESSIONS.size() + QUERIES.size());
                String query = choice < EXPRESSIONS.size()
                        ? "SELECT id, ra, dec, " + EXPRESSIONS.get(choice).replace("$v", "x") + " AS x, "
                                + EXPRESSIONS.get(choice).replace("$v", "y") + " AS y FROM $t"
                        : QUERIES.get(choice - EXPRESSIONS.size());
                table = "(" + query.replace("$t", table) + ") t";
            }
            checkPositions(table, point);
        }
    }

    private static void checkPositions(String table, String point) {
        String sql = "SELECT MAX(DISTANCE(" + point + ", POINT(ra, dec))) < 1e-6 FROM " + table;
        assertThat(executeQuery(sql)).as(sql).containsExactly(List.of(true));
    }
}
