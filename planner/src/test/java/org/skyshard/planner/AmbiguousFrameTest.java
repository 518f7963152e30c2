package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.planner.api.PlannerOptions;

/** A position whose system cannot be derived is an error exactly if the result depends on that system. */
class AmbiguousFrameTest {
    private static final String TABLE = "(VALUES (10.0, 20.0, 11.0, 21.0, 5.0, 0.25, 0.5, 0.75, 0.125, 0.375))"
            + " t (ra, dec, x, y, l, b, ra_x, dec_x, dx, dy)";

    /** Each passes the coordinates p and q to the function in a different way. */
    private static final List<String> SOURCES = List.of(
            "(SELECT *, $p AS p, $q AS q FROM $t) s",
            "(SELECT *, CAST($p AS DOUBLE) AS p, COALESCE($q, 0) AS q FROM $t) s",
            "(SELECT *, $p AS p, $q AS q FROM $t UNION SELECT *, $p, $q FROM $t) s",
            "(SELECT *, $p AS p, $q AS q FROM $t INTERSECT SELECT *, $p, $q FROM $t) s",
            "$t, LATERAL (VALUES ($p, $q)) s (p, q)");

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        x | y + b | POINT(ra, dec)
        x | y + b | POINT('GALACTIC', 1, 2)
        x | y + 2 * b | POINT(ra, dec)
        x + 0 | b | POINT(ra, dec)
        10 | 20 + b | POINT(ra, dec)
        x + l | y + b | POINT(ra, dec)
        l * 1 + dx | b * 1 + dy | POINT(ra, dec)
        (l + l) / 2 + dx | (b + b) / 2 + dy | POINT(ra, dec)
        x + ra_x | y + dec_x | POINT(l, b)
        x + ra_x | y + dec_x | POINT(l + dx, b + dy)
        l + ra_x | b + dec_x | POINT(ra, dec)
        ra | b | POINT(ra, dec)
        l | b | POINT(ra, dec)
        l | b | POINT('ICRS', 1, 2)
        l | b + dy | POINT(ra, dec)
        l + dx / 3600 | b - 0.001 * dy | POINT(ra, dec)
        TRUNC(l, 2) | TRUNC(b, 2) | POINT(ra, dec)
        ABS(l) | ABS(b) | POINT(ra, dec)
        x | y + b * COS(dx) / 3600 | POINT(ra, dec)
        FLOOR(l * 100) / 100 + dx / 2 | FLOOR(b * 100) / 100 + dy / 2 | POINT(ra, dec)
        DEGREES(ATAN2(SIN(RADIANS(l)), COS(RADIANS(l)))) | DEGREES(ASIN(SIN(RADIANS(b)))) | POINT(ra, dec)
        COORD1(POINT(x, y + b)) | COORD2(POINT(x, y + b)) | POINT(ra, dec)
        CASE WHEN x > 0 THEN l ELSE b END | CASE WHEN x > 0 THEN b ELSE l END | POINT(ra, dec)
        """)
    void rejectsAPositionWhoseSystemDecidesTheResult(String longitude, String latitude, String otherPoint) {
        for (String sql : createQueries(longitude, latitude, otherPoint)) {
            assertThatThrownBy(() -> computeNumber(sql), "%s", sql)
                    .hasMessageContaining("declare the system, as in POINT('ICRS'");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        x | y + b | POINT(1, 2) | ICRS | POINT('ICRS', 1, 2)
        l + dx | b + dy | POINT(l, b) | GALACTIC |
        l + dx | b + dy | POINT(l - dx, b - dy) | GALACTIC | POINT('GALACTIC', l - dx, b - dy)
        ra | dec + b | POINT('GALACTIC', 1, 2) | ICRS |
        ra | y + b | POINT('GALACTIC', l, b) | ICRS |
        l | b | POINT('GALACTIC', 1, 2) | GALACTIC |
        ra + dx | dec + b | POINT(ra, dec) | ICRS |
        ra + dx | dec + dy | POINT('GALACTIC', 1, 2) | ICRS |
        x + ra_x | y + dec_x | POINT(ra, dec) | ICRS |
        GALACTIC_L(ra, dec) + dx | GALACTIC_B(ra, dec) + dy | POINT(ra, dec) | GALACTIC |
        """)
    void answersIfEveryPossibleSystemGivesOneResult(
            String longitude, String latitude, String otherPoint, String expectedSystem, String declaredOtherPoint) {
        double expected = computeNumber("SELECT DISTANCE(POINT('%s', %s, %s), %s) FROM %s"
                .formatted(
                        expectedSystem,
                        longitude,
                        latitude,
                        declaredOtherPoint == null ? otherPoint : declaredOtherPoint,
                        TABLE));
        for (String sql : createQueries(longitude, latitude, otherPoint)) {
            assertThat(computeNumber(sql)).as(sql).isCloseTo(expected, within(1e-9));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "COORDSYS(POINT(x, y + b))",
                "CIRCLE('ICRS', POINT(x, y + b), 1)",
                "POLYGON(x, y + b, ra, dec, 0, 0)",
                "CASE WHEN x > 0 THEN POINT(x, y + b) ELSE POINT(ra, dec) END",
                "DISTANCE(ra, dec, x, y + b)",
                "CONTAINS(POINT(ra, dec), BOX(x, y + b, 1, 1))"
            })
    void rejectsAnAmbiguousPositionInEveryFunction(String expression) {
        assertThatThrownBy(() -> computeNumber("SELECT " + expression + " FROM " + TABLE))
                .hasMessageContaining("the coordinate system of a position is ambiguous");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "coord_ra, coord_dec",
                "fieldRA, fieldDec",
                "\"c.ra\", \"c.dec\"",
                "host_elon, host_elat",
                "alpha, delta"
            })
    void rejectsPrefixedNamesBesideAnotherSystem(String names) {
        assertThatThrownBy(() -> computeDistanceToGalacticPosition(names))
                .hasMessageContaining("the coordinate system of a position is ambiguous");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "coord_ra + 10 * pm / 3.6e6, coord_dec + 10 * pm / 3.6e6",
                "CAST(coord_ra AS DOUBLE), CAST(coord_dec AS DOUBLE)",
                "COALESCE(coord_ra, 0), COALESCE(coord_dec, 0)",
                "x, y",
                "u, v"
            })
    void rejectsValuesComputedFromPrefixedNames(String coordinates) {
        String sql =
                "SELECT DISTANCE(POINT(glon, glat), POINT(%s)) FROM (SELECT *, coord_ra AS x, coord_dec AS y, coord_ra + pm AS u,"
                        + " coord_dec + pm AS v FROM (VALUES (176.961291255641, -48.902644338462, 45, 0, 0)) t (glon, glat, coord_ra, coord_dec, pm)) s";
        assertThatThrownBy(() -> computeNumber(sql.formatted(coordinates)))
                .hasMessageContaining("the coordinate system of a position is ambiguous");
        assertThat(computeNumber(sql.formatted("'ICRS', " + coordinates))).isCloseTo(0, within(1e-6));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"ALPHA_J2000, DELTA_J2000", "ALPHAWIN_J2000, DELTAWIN_J2000", "right_ascension, declination"})
    void convertsNamesThatStateAnEquatorialSystem(String names) {
        assertThat(computeDistanceToGalacticPosition(names)).isCloseTo(0, within(1e-6));
    }

    @ParameterizedTest
    @ValueSource(strings = {"SUM($x * dx) / SUM(dx)", "ROUND($x * 1000) / 1000"})
    void rejectsRescaledRadiansUnlessTheyAreConvertedFirst(String expression) {
        String sql =
                "SELECT COORD1(POINT(" + expression + ", 0)) FROM (SELECT RADIANS(ra) AS p, dx FROM " + TABLE + ") s";
        assertThatThrownBy(() -> computeNumber(sql.replace("$x", "p")))
                .hasMessageContaining("convert each column first");
        assertThat(computeNumber(sql.replace("$x", "DEGREES(p)"))).isCloseTo(10, within(1e-9));
    }

    /** The columns {@code names} hold the ICRS coordinates of the galactic position. */
    private static double computeDistanceToGalacticPosition(String names) {
        return computeNumber("SELECT DISTANCE(glon, glat, " + names
                + ") FROM (VALUES (176.961291255641, -48.902644338462, 45, 0)) t (glon, glat, " + names + ")");
    }

    private static List<String> createQueries(String longitude, String latitude, String otherPoint) {
        return Stream.concat(
                        Stream.of("POINT($p, $q), $o) FROM $t", "$o, POINT($p, $q)) FROM $t"),
                        SOURCES.stream().map(source -> "POINT(p, q), $o) FROM " + source))
                .map(text -> "SELECT DISTANCE("
                        + text.replace("$p", longitude)
                                .replace("$q", latitude)
                                .replace("$o", otherPoint)
                                .replace("$t", TABLE))
                .toList();
    }

    private static double computeNumber(String sql) {
        return (Double) PlanRunner.execute(TestCatalog.WITH_ORPHANS, PlannerOptions.DEFAULT, sql, 0)
                .getFirst()
                .getFirst();
    }
}
