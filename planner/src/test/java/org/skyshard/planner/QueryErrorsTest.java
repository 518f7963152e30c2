package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.planner.api.PlannedQuery;
import org.skyshard.planner.api.PlannerOptions;

class QueryErrorsTest {
    private static PlannedQuery plan(String sql) {
        return new Planner().plan(sql, TestCatalog.WITH_ORPHANS.createPlanningContext(2));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            `` | line 1, column 1: the query is empty
            SELECT STETSON_K(flux) FROM detection | expected STETSON_K(value, error)
            SELECT LOMB_SCARGLE_POWER(mjd, flux, 1, 0, 10) FROM detection | 0 < min_period <= max_period, but min_period=0.0
            SELECT LOMB_SCARGLE_PERIOD(mjd, flux, 1, 10, 1) FROM detection | 0 < min_period <= max_period
            SELECT LOMB_SCARGLE_PERIOD(mjd, flux, 1, mjd, NULL) FROM detection | must be constant numbers
            DELETE FROM object | line 1, column 1: syntax error: a query starts with SELECT
            SELECT FROM object | line 1, column 8: syntax error: unexpected "FROM"
            SELECT ra, FROM object | line 1, column 12: syntax error: unexpected "FROM"
            SELECT ra FROM object WHERE | syntax error: unexpected end of the query
            SELECT ra FROM object WHERE ra > > 1 | line 1, column 34: syntax error: unexpected ">"
            SELECT ra FROM object WHERE ra BETWEEN 1 | syntax error
            SELECT (ra FROM object | line 1, column 12: syntax error: unexpected "FROM"
            SELECT 'abc FROM object | line 1, column 8: syntax error: unterminated string
            SELECT ra FROM object; SELECT 1 | line 1, column 22: syntax error: unexpected ";"
            SELECT ra @ 1 FROM object | line 1, column 11: syntax error
            SELECT 1 /* unterminated | syntax error
            SELECT TOP 5 magnitude FROM object | line 1, column 14: unknown column magnitude
            SELECT objectId FROM object | unknown column objectId; did you mean object_id?
            SELECT o.id_object FROM object o | unknown column o.id_object; did you mean object_id?
            SELECT ra >> 1 FROM object | SHIFT_RIGHT
            SELECT IN_UNIT(ra, 'mas') FROM (SELECT ra FROM object UNION ALL SELECT IN_UNIT(ra, 'arcsec') FROM visit) t | IN_UNIT needs a value with a known unit
            SELECT DISTANCE(ra, dec, 0, 0) FROM (SELECT ra, dec FROM object UNION ALL SELECT l, b FROM (VALUES (1, 2)) v (l, b)) t | ra and dec combine rows of different coordinate systems
            SELECT flags // 10 FROM object | line 1, column 14: the operator // is not supported; use / to divide
            SELECT 1 FROM object ANTI JOIN detection USING (object_id) | line 1, column 22: ANTI JOIN is not supported; use WHERE NOT EXISTS
            SELECT 1 FROM (SELECT * FROM object) semi JOIN detection USING (object_id) | SEMI JOIN is not supported; use WHERE EXISTS
            SELECT 1 FROM object o LEFT ANTI JOIN detection USING (object_id) | ANTI JOIN is not supported
            SELECT 1 FROM object ASOF LEFT JOIN detection d ON mjd > flux | ASOF JOIN is not supported
            SELECT flux ISNULL FROM object | ISNULL is not supported; use IS NULL
            SELECT flags FROM object WHERE flags = '2.5' | '2.5' is not a valid INTEGER
            SELECT 1 FROM object WHERE flux < 'NaN' | use IS NULL or IS NOT NULL
            SELECT 1 FROM object WHERE flux >= 'nan'::float8 | use IS NULL or IS NOT NULL
            SELECT 1 FROM object WHERE flux BETWEEN 99 AND 'NaN' | use IS NULL or IS NOT NULL
            SELECT 1 FROM object WHERE flux < 'NaN'::numeric | use IS NULL or IS NOT NULL
            SELECT 1 FROM object /* a /* b */ WHERE ra > 1 -- */ | line 1, column 22: comments do not nest
            SELECT 1 /* a */ FROM object /* a /* b */ c */ | line 1, column 30: comments do not nest
            SELECT 1 >> FROM object | syntax error
            SELECT EPOCH_PROP_POS(1, 2, 3) | target_epoch), not 3 argument(s)
            SELECT ra FROM object TABLESAMPLE SYSTEM (101) | must be in [0, 100], not 101
            SELECT ra FROM object TABLESAMPLE BERNOULLI (1) | line 1, column 23: expected TABLESAMPLE SYSTEM (percentage)
            SELECT ra FROM object TABLESAMPLE SYSTEM (1) REPEATABLE (0.5) | an unsigned integer
            SELECT ra FROM (SELECT ra FROM object) o TABLESAMPLE SYSTEM (1) | must follow a table name
            WITH w AS (SELECT 1) SELECT * FROM w TABLESAMPLE SYSTEM (1) | w is a WITH query
            SELECT x.ra FROM object | line 1, column 8: unknown column x.ra: no table is named x
            SELECT ra FROM object, detection | line 1, column 8: column ra is ambiguous
            SELECT 1 FROM objects | line 1, column 15: unknown table objects; available: object, detection
            SELECT 1 FROM dr9.object | unknown release dr9
            SELECT 1 FROM TAP_UPLOAD.x | unknown table TAP_UPLOAD.x; available: TAP_UPLOAD.targets
            SELECT 1 FROM previous.object, visit | cannot mix releases dr1 and previous
            WITH p AS (SELECT 1 FROM previous.object), object AS (SELECT ra FROM object) SELECT * FROM object | cannot mix releases dr1 and previous
            SELECT 1 FROM previous.object, (WITH visit AS (SELECT 1) SELECT * FROM visit) v, visit | cannot mix releases dr1 and previous
            WITH RECURSIVE a AS (SELECT * FROM visit), visit AS (SELECT 1) SELECT * FROM a | nor one that refers to a later one
            SELECT o.ra FROM object o, visit v UNION SELECT 1 ORDER BY v.ra | v.ra is not one column of the result
            SELECT ra FROM object UNION SELECT 1 ORDER BY nosuch.ra | nosuch.ra is not one column of the result
            SELECT o.ra, o.dec FROM object o UNION SELECT o.dec, o.ra FROM object o ORDER BY o.ra | o.ra is not one column of the result
            SELECT 1 FROM object WHERE -10 <= dec <= 10 | line 1, column 39: comparisons cannot be chained; use BETWEEN
            SELECT 1 FROM object WHERE flags = tract + 1 = 1 | comparisons cannot be chained
            SELECT 1 FROM object WHERE ra > 1 AND 1 < ABS(CASE WHEN ra > 0 THEN dec END) < 2 | comparisons cannot be chained
            SELECT 1 FROM object /*+ unterminated WHERE ra > 1 | line 1, column 22: syntax error: unterminated comment
            SELECT 1 FROM object /*/ WHERE ra > 1 | unterminated comment
            SELECT ra AS x, dec AS x FROM object WHERE x > 5 | alias x is ambiguous
            SELECT SUM(ra) OVER w FROM object WINDOW w AS (PARTITION BY flags), w AS (ORDER BY ra) | window w is defined twice
            SELECT TOP 5 ra FROM object ORDER BY 'ra' DESC | ORDER BY a constant does not sort
            SELECT POINT(glon, glat) FROM (SELECT ra - 266 AS glon, dec + 29 AS glat FROM object) t | glon and glat are derived from different coordinate systems
            SELECT COORDSYS(POINT(ATAN2(s, c), ASIN(z))) FROM (SELECT AVG(SIN(l)) s, AVG(COS(l)) c, AVG(SIN(b)) z FROM (VALUES (1, 2)) v (l, b)) t | system of a position is ambiguous
            SELECT ra AS Ab, dec AS aB FROM object WHERE ab > 5 | alias ab is ambiguous
            SELECT 1 FROM visit WHERE band IN ('g', 'r' 'i') | line 1, column 45: syntax error: two strings
            SELECT TOP 5 ra FROM object ORDER BY 1.0 | ORDER BY a constant does not sort
            SELECT 1 FROM object WHERE ra > 0 IS NOT DISTINCT FROM flags > 0 | comparisons cannot be chained
            SELECT 1 FROM object WHERE flags IS DISTINCT FROM tract > 0 | comparisons cannot be chained
            SELECT 1 FROM previous.object, dr1.visit | cannot mix releases previous and dr1
            SELECT 1 FROM object, object | the table name object is used twice
            SELECT 1 FROM object JOIN visit | a join needs ON or USING
            SELECT 1 FROM object JOIN visit USING (flux) | line 1, column 40: USING column flux is not in the right table
            SELECT magic(ra) FROM object | line 1, column 8: unknown function MAGIC
            SELECT SQRT(ra, dec) FROM object | SQRT takes 1 argument(s), not 2
            SELECT class + 1 FROM object | line 1, column 8: operator + needs a number, not VARCHAR
            SELECT 1 FROM object WHERE class = 1 | line 1, column 28: a comparison cannot combine VARCHAR and INTEGER
            SELECT 1 FROM object WHERE ra = 'north' | 'north' is not a valid DOUBLE
            SELECT 1 FROM object WHERE flags | WHERE needs a BOOLEAN, not INTEGER
            SELECT DISTANCE(x, y, 0, 0) FROM (SELECT CASE WHEN flags > 1 THEN ra ELSE GALACTIC_L(ra, dec) END AS x, dec AS y FROM object) t | combine rows of different coordinate systems
            SELECT IN_UNIT(ra * 2, 'rad') FROM object | IN_UNIT needs a value with a known unit
            SELECT IN_UNIT(ra, 'mas/yr') FROM object | cannot convert 'deg' to 'mas/yr'
            SELECT IN_UNIT(ra, 'furlong') FROM object | unknown unit 'furlong'
            SELECT INTERVAL '1' MONTH | valid only as a term that is added to or subtracted from a TIMESTAMP
            SELECT DATE '2020-01-01' + INTERVAL '01:30' | '01:30' is not an interval
            SELECT DATE '2020-01-01' + DATE '2020-01-01' | a duration needs a number, not TIMESTAMP
            SELECT EXTRACT(ERA FROM DATE '2020-01-01') | unknown time unit 'ERA'
            SELECT 1e999 | outside the range of DOUBLE
            SELECT AREA(BOX(180, 0, 200, 20)) | BOX has a side of 200.0 degrees
            SELECT AREA(REGION('NOT (CIRCLE 1 2 3)')) | NOT is not supported
            SELECT REGION('POLYGON ICRS 1 2 3 4 5') | POLYGON takes three or more vertices, not 5 number(s)
            SELECT REGION('CIRCLE 1 95 3') | (1.0, 95.0) is no position
            SELECT CAST('1 2 3' AS POINT) | it is a CIRCLE
            SELECT MOC('1 2 3') | a MOC must start with an order
            SELECT MOC('0/12') | the MOC order 0 has no cell 12
            SELECT MOC('30/1') | the MOC order 30 exceeds 29
            SELECT MOC('3/5-4') | the MOC range 5-4 descends
            SELECT MOC('3/5 x') | expected a number at character 5
            SELECT MOC('3/99999999999999999999') | is too large
            SELECT CAST(1 AS MONEY) | unknown type MONEY
            SELECT 1_000 | line 1, column 9: syntax error: unexpected "_000"
            SELECT 2 ^ 3 | use POWER or BIT_XOR
            SELECT 1 FROM object LIMIT 1.5 | a row count must be a non-negative integer
            SELECT 1 FROM object WHERE ra = ? | a list or parameter is not valid here
            SELECT class, ra FROM object GROUP BY class | line 1, column 15: column ra must appear in GROUP BY
            SELECT *, COUNT(*) FROM visit | column visit_id must appear in GROUP BY
            SELECT (SELECT MAX(ra) FROM visit WHERE visit_id = tract) FROM object GROUP BY class | column tract must appear in GROUP BY
            SELECT 1 FROM object WHERE COUNT(*) > 1 | an aggregate function is not allowed in WHERE
            SELECT SUM(COUNT(*)) FROM object | not allowed in an argument of an aggregate function
            SELECT COUNT(*) FROM object GROUP BY 1 | an aggregate function is not allowed in GROUP BY
            SELECT ra FROM object ORDER BY 2 | position 2 is not in the select list
            SELECT DISTINCT class FROM object ORDER BY ra | ORDER BY can use only the select list
            SELECT PERCENTILE_CONT(2) WITHIN GROUP (ORDER BY ra) FROM object | must be a constant in [0, 1]
            SELECT RANK() FROM object | RANK needs an OVER clause
            SELECT 1 FROM object WHERE RANK() OVER () = 1 | a window function is not allowed in WHERE
            SELECT COUNT(*) OVER (ROWS BETWEEN 1 FOLLOWING AND 1 PRECEDING) FROM object | the window frame starts after its end
            SELECT ra FROM object UNION SELECT ra, dec FROM visit | have 1 and 2 columns
            SELECT ra FROM object UNION SELECT band FROM visit | cannot combine DOUBLE and VARCHAR in column 1
            SELECT (SELECT ra, dec FROM visit) | the subquery has 2 column(s), expected 1
            WITH RECURSIVE t AS (SELECT 1 UNION SELECT * FROM t) SELECT * FROM t | refers to itself is not supported
            SELECT CONTAINS(ra, CIRCLE(1, 2, 3)) FROM object | line 1, column 17: CONTAINS needs a POINT, CIRCLE, BOX or POLYGON
            SELECT CONTAINS(POINT(ra, dec), CIRCLE(20, 120, 3)) FROM object | line 1, column 33: CIRCLE has declination 120.0
            SELECT POLYGON(1, 2, 3, 4) | POLYGON takes three or more vertices
            SELECT POINT(2 * RADIANS(ra), dec) FROM object | POINT cannot convert a coordinate to degrees
            SELECT POINT(x, 0) FROM (SELECT ra AS x FROM object UNION SELECT RADIANS(ra) FROM object) t | cannot convert the coordinate x to degrees
            SELECT GALACTIC_L(ra1950, de1950) FROM (VALUES (1, 2)) v (ra1950, de1950) | its columns suggest FK4 but do not declare it
            SELECT POINT('GCRS', 1, 2) | unsupported coordinate system 'GCRS'
            SELECT CIRCLE('FK5 1975J', 1, 2, 3) | unsupported coordinate system 'FK5 1975J'
            SELECT REGION('CIRCLE GALACTIC B1950.0 1 2 3') | unsupported coordinate system 'GALACTIC B1950.0'
            SELECT BOX('ICRS GEOCENTER CARTESIAN2', 1, 2, 3, 4) | unsupported coordinate system
            SELECT POINT(class, ra, dec) FROM object | the coordinate system of POINT must be a constant
            SELECT POINT('GALACTIC', x, dec) FROM (SELECT ra AS x, dec FROM object) t | GALACTIC for the ICRS columns x and dec
            SELECT COORD1(CASE WHEN ra > 1 THEN POINT('GALACTIC', 1, 2) ELSE POINT(1, 2) END) FROM object | COORD1 needs one coordinate system
            """)
    void namesTheCauseAndPosition(String sql, String expectedMessage) {
        assertThatThrownBy(() -> plan(sql))
                .hasMessageStartingWith("line ")
                .hasMessageContaining(expectedMessage)
                .isInstanceOfSatisfying(
                        SkyshardException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.INVALID_QUERY));
    }

    @Test
    void countsLinesAndColumnsInTheOriginalText() {
        assertThatThrownBy(() -> plan("EXPLAIN SELECT DISTINCT TOP 5 ra -- comment\r\nFROM object\n  WHERE nope = 1"))
                .hasMessage("line 3, column 9: unknown column nope");
    }

    @Test
    void failsACastToNumericThatWouldLoseDigits() {
        assertThatThrownBy(() -> PlanRunner.execute(
                        TestCatalog.WITH_ORPHANS, PlannerOptions.DEFAULT, "SELECT 9007199254740993::numeric / 2", 0))
                .hasMessageContaining("use DECIMAL");
    }

    @Test
    void failsAScalarSubqueryWithSeveralRows() {
        assertThatThrownBy(() -> PlanRunner.execute(
                        TestCatalog.WITH_ORPHANS,
                        PlannerOptions.DEFAULT,
                        "SELECT (SELECT mjd FROM detection d WHERE d.object_id = o.object_id) FROM object o",
                        1))
                .hasMessageContaining("more than one row");
    }

    static List<List<String>> createOversizedQueries() {
        String doubling = IntStream.range(1, 40)
                .mapToObj(index ->
                        ", t%d AS (SELECT * FROM t%d UNION ALL SELECT * FROM t%2$d)".formatted(index, index - 1))
                .collect(Collectors.joining());
        String aliases = IntStream.range(1, 40)
                .mapToObj(index -> ", a%d + a%1$d AS a%d".formatted(index - 1, index))
                .collect(Collectors.joining());
        return List.of(
                List.of("characters", "SELECT 1" + " ".repeat(4_000_000)),
                List.of("nested parentheses", "SELECT " + "(".repeat(101) + "1" + ")".repeat(101)),
                List.of("nested operators", "SELECT ra" + " + 1".repeat(500) + " FROM object"),
                List.of("50000 operators", "SELECT 1 FROM object WHERE ra = 0" + " OR ra = 1".repeat(50_001)),
                List.of("IN list", "SELECT 1 FROM object WHERE ra IN (0" + ", 1".repeat(100_000) + ")"),
                List.of("grouping sets", "SELECT 1 FROM object GROUP BY CUBE (ra" + ", ra".repeat(30) + ")"),
                List.of("relational operators", "WITH t0 AS (SELECT 1)" + doubling + " SELECT * FROM t39"),
                List.of("relational operators", "SELECT 1" + " EXCEPT SELECT 1".repeat(1_000)),
                List.of("terms in one expression", "SELECT ra AS a0" + aliases + " FROM object"));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("createOversizedQueries")
    void namesTheExceededLimit(List<String> limitAndSql) {
        assertThatThrownBy(() -> plan(limitAndSql.get(1)))
                .hasMessageContaining(limitAndSql.get(0))
                .isInstanceOfSatisfying(
                        SkyshardException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));
    }

    static List<String> createLargeQueries() {
        return List.of(
                "SELECT " + "ABS(".repeat(99) + "ra" + ")".repeat(99) + " FROM object",
                "SELECT * FROM (".repeat(99) + "SELECT * FROM object" + ") AS s WHERE ra > 0".repeat(99),
                "SELECT ra" + " + 1".repeat(390) + " FROM object",
                repeat(20_000, "object_id = %d", " OR ", "SELECT 1 FROM object WHERE ", ""),
                repeat(5_000, "DISTANCE(ra, dec, 0.%d, 0) < 0.001", " OR ", "SELECT 1 FROM object WHERE ", ""),
                repeat(
                        3_000,
                        "ra BETWEEN %d AND 360 AND dec BETWEEN 1 AND 2",
                        " OR ",
                        "SELECT 1 FROM object WHERE ",
                        ""),
                repeat(3_000, "class LIKE 'a%d'", " OR ", "SELECT 1 FROM object WHERE ", ""),
                repeat(100_000, "%d", ", ", "SELECT 1 FROM object WHERE object_id IN (", ")"),
                repeat(
                        20_000,
                        "(%d, -1.5)",
                        ", ",
                        "SELECT 1 FROM object JOIN (VALUES ",
                        ") AS t (id, x) ON id = object_id"),
                repeat(1_000, "SELECT %d FROM object WHERE flags = %1$d", " UNION ALL ", "", ""),
                repeat(
                        50,
                        "(SELECT COUNT(*) FROM detection d WHERE d.object_id = o.object_id AND visit_id = %d)",
                        ", ",
                        "SELECT ",
                        " FROM object o"),
                repeat(
                        15,
                        "(SELECT COUNT(*) FROM visit WHERE airmass + %d < o.flux)",
                        ", ",
                        "SELECT ",
                        " FROM object o"),
                repeat(40, "JOIN visit v%d ON v%1$d.visit_id = d.visit_id", " ", "SELECT 1 FROM detection d ", ""));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("createLargeQueries")
    void plansQueriesWithinTheLimits(String sql) {
        assertThat(plan(sql).plan().getStagesCount()).isPositive();
    }

    private static String repeat(int count, String format, String separator, String prefix, String suffix) {
        return IntStream.range(0, count)
                .mapToObj(format::formatted)
                .collect(Collectors.joining(separator, prefix, suffix));
    }
}
