package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.skyshard.planner.FunctionDomainTest.executeQuery;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests the errors and limits of the constructs in dialect.sql. */
class DialectErrorsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT 1 FROM object LEFT JOIN visit WHERE tract = visit_id | a join needs ON or USING
            SELECT ra FROM object GROUP BY ROLLUP (object_id) | column ra must appear in GROUP BY
            SELECT ra FROM object GROUP BY GROUPING SETS ((object_id), (class)) | column ra must appear in GROUP BY
            SELECT ra FROM object GROUP BY object_id / 2 | column ra must appear in GROUP BY
            SELECT mjd FROM detection GROUP BY object_id | column mjd must appear in GROUP BY
            SELECT ra FROM visit GROUP BY band | column ra must appear in GROUP BY
            SELECT o.ra FROM object o LEFT JOIN detection d ON d.object_id = o.object_id GROUP BY d.object_id | column ra must appear in GROUP BY
            SELECT ra FROM (SELECT * FROM object UNION ALL SELECT * FROM object) t GROUP BY object_id | column ra must appear in GROUP BY
            SELECT v.band FROM detection d LEFT JOIN visit v ON v.visit_id = d.visit_id AND d.flux > 100 GROUP BY d.visit_id | column band has several values
            WITH t AS (SELECT * FROM visit) SELECT b.band FROM t a, t b GROUP BY a.visit_id | column band has several values
            WITH t AS (SELECT * FROM visit) SELECT COUNT(*) FROM t a, t b GROUP BY a.visit_id HAVING b.band = 'r' | column band has several values
            SELECT ra INTO mydb.t FROM object | use CREATE TABLE mydb.NAME AS SELECT
            SELECT * INTO t FROM object | use CREATE TABLE mydb.NAME AS SELECT
            SELECT ra AS r INTO mydb.t FROM object | use CREATE TABLE mydb.NAME AS SELECT
            SELECT CAST(1 AS MOC) | CAST to a geometry needs
            SELECT * FROM generate_series(1, 5, 0) | must not be 0
            SELECT * FROM generate_series(0, 100000) | limit of 100000 rows
            SELECT * FROM object, generate_series(1, flags) | must be finite constants
            SELECT * FROM generate_series(1, RAND()) | must be finite constants
            SELECT * FROM generate_series('a', 'b') | needs a number
            SELECT * FROM series(1, 2) | unknown table function SERIES
            SELECT generate_series(1, 2) | only as a table in FROM
            SELECT WEIGHTED_AVG(flux, radius) FROM object | SUM(value * weight) / SUM(weight)
            SELECT WEIGHTED_AVG(flux, radius) OVER () FROM object | INVERSE_VARIANCE_AVG(value, error)
            SELECT INVERSE_VARIANCE_AVG(flux) FROM object | expected INVERSE_VARIANCE_AVG(value, error)
            SELECT IF(flags, 1, 2) FROM object | IF needs a BOOLEAN
            SELECT REGEXP_LIKE(class, '(a') FROM object | missing closing )
            SELECT REGEXP_LIKE(class, class) FROM object | must be a constant string
            SELECT REGEXP_LIKE(class, 'a', 'x') FROM object | must be 'i'
            SELECT REGEXP_LIKE(class, '((a{1000}){1000}){1000}') FROM object | exceeds the limit
            SELECT REGEXP_LIKE(class, '[a-星]', 'i') FROM object | cannot ignore case
            SELECT scisql_s2PtInCircle(ra, dec, 1, 2, 1/3600) FROM object | integer division
            SELECT 1 FROM object WHERE scisql_angSep(ra, dec, 1, 2) < 1/3600 | integer division
            SELECT scisql_angSep(1, 2, 3, 4, 5) | takes 4 or 6 arguments
            SELECT scisql_s2PtInCPoly(1, 2, 3, 4, 5, 6, 7, 8, 9) | takes pairs of coordinates
            """)
    void rejectsTheQuery(String sql, String expectedMessage) {
        assertThatThrownBy(() -> executeQuery(sql)).hasMessageContaining(expectedMessage);
    }

    @Test
    void generatesTheLongestSeries() {
        assertThat(executeQuery("SELECT COUNT(*), MAX(n) FROM generate_series(1, 100000) n"))
                .containsExactly(List.of(100_000L, 100_000L));
    }

    @Test
    void keepsThePlanOfASeriesSmall() {
        assertThat(FunctionDomainTest.planQuery(
                                "SELECT COUNT(*) FROM generate_series(1, 100000) x JOIN generate_series(0, 9999.9, 0.1) y ON x = y")
                        .getSerializedSize())
                .isLessThan(1000);
    }

    @Test
    void matchesLargeAndAmbiguousPatterns() {
        for (String pattern : List.of(
                "(a+)+b", "(".repeat(999) + "b" + ")".repeat(999), "a?".repeat(999) + "b", "a{0,1000}a{0,980}b")) {
            assertThat(executeQuery("SELECT REGEXP_LIKE('" + "a".repeat(200) + "', '" + pattern + "')"))
                    .containsExactly(List.of(false));
        }
    }
}
