package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.skyshard.planner.api.PlannerOptions;

/** A radius from a column is an error unless the query converts it to degrees. */
class RadiusUnitTest {
    /** The position is 0.005 degrees from (10, 20). The columns r and n hold 36 arcsec; n is an integer without a unit. */
    private static final String TABLE =
            "(SELECT 10.0 AS ra, 20.005 AS dec, IN_UNIT(COORD2(POINT(0, 0.01)), 'arcsec') AS r,"
                    + " COUNT(*) * 0 + 36 AS n FROM object) t";

    @ParameterizedTest
    @ValueSource(strings = {"10 * IN_UNIT(r, 'arcmin') * 60", "IN_UNIT(r, 'rad') * 206265 / 10"})
    void comparesInAThirdUnit(String bound) {
        assertThat(executeQuery("SELECT COUNT(*) FROM $t WHERE DISTANCE(ra, dec, 10, 20.0049) * 3600 < " + bound))
                .containsExactly(List.of(1L));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "3 * parallax_error",
                "0.5 * parallax_error",
                "parallax_error / 3600",
                "SQRT(r * parallax_error)",
                "parallax_error",
                "3 * (SELECT STDDEV(r) FROM $t)",
                "(SELECT MAD(r) FROM $t)"
            })
    void rejectsAMultipleOfAParallaxOrADeviation(String bound) {
        assertThatThrownBy(() -> executeQuery("SELECT DISTANCE(ra, dec, 10, 20) < " + bound
                        + " FROM (SELECT *, IN_UNIT(r, 'mas') AS parallax_error FROM $t) s"))
                .hasMessageContaining("must be in degrees");
    }

    @ParameterizedTest
    @CsvSource({"0.1arcmin, 600.0", "0.1 arcsec, 36000.0", "10-3deg, 1000.0", "10**-3arcsec, 3600000.0"})
    void rejectsOnlyAnUnconvertedRadiusInAScaledUnit(String unit, double divisor) {
        String query = "SELECT COUNT(*) FROM (SELECT ra, dec, IN_UNIT(r, '" + unit
                + "') AS size FROM $t) s WHERE DISTANCE(ra, dec, 10, 20) < ";
        assertThatThrownBy(() -> executeQuery(query + "size")).hasMessageContaining("must be in degrees");
        for (String radius : List.of("size / " + divisor, "IN_UNIT(size, 'deg')")) {
            assertThat(executeQuery(query + radius)).containsExactly(List.of(1L));
        }
    }

    @Test
    @ExpectedToFail(value = "FAIL53", withExceptions = AssertionError.class)
    void acceptsAConversionFactorThatNoStatisticsBound() {
        assertThatCode(
                        () -> executeQuery(
                                "SELECT COUNT(*) FROM $t WHERE DISTANCE(ra, dec, 10, 20) < r / (SELECT COUNT(*) FROM generate_series(1, 3600) x)"))
                .doesNotThrowAnyException();
    }

    @Test
    void acceptsAConversionFactorFromAColumn() {
        assertThatCode(
                        () -> executeQuery(
                                "SELECT COUNT(*) FROM $t WHERE DISTANCE(ra, dec, 10, 20) < r / (SELECT MAX(x) FROM generate_series(1, 3600) x)"))
                .doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT COUNT(*) FROM $t WHERE 1 = CONTAINS(POINT(10, 20), CIRCLE(ra, dec, $r))",
                "SELECT COUNT(*) FROM $t WHERE 1 = CONTAINS(POINT(10, 20), CIRCLE('ICRS', POINT(ra, dec), $r))",
                "SELECT COUNT(*) FROM $t WHERE 1 = CONTAINS(POINT(10.004, 20), BOX(ra, dec, $r, 1))",
                "SELECT COUNT(*) FROM $t WHERE DISTANCE(ra, dec, 10, 20) < $r",
                "SELECT COUNT(*) FROM $t WHERE $r >= DISTANCE(POINT(ra, dec), POINT(10, 20))",
                "SELECT COUNT(*) FROM $t WHERE DISTANCE(ra, dec, 10, 20) BETWEEN 0 AND $r",
                "SELECT COUNT(*) FROM $t GROUP BY r, n HAVING MIN(DISTANCE(ra, dec, 10, 20)) < $r",
                "SELECT COUNT(*) FROM (SELECT DISTANCE(ra, dec, 10, 20) AS d, r, n FROM $t) s WHERE d < $r"
            })
    void rejectsOnlyAnUnconvertedRadius(String template) {
        for (String radius : List.of(
                "r",
                "3 * r",
                "GREATEST(r, 1)",
                "CAST(r AS REAL)",
                "IN_UNIT(r, 'rad')",
                "r / 2",
                "0.5 * r",
                "r / 60",
                "r / 100",
                "0.001 * r",
                "(SELECT SQRT(VAR_POP(r)) FROM $t)",
                "(SELECT STDDEV_POP(r / 2) FROM $t)",
                "COS(n) * r",
                "(r + r) / 2",
                "ROUND(r)",
                "SQRT(r * r + 1)",
                "3 * SQRT(POWER(r, 2) + POWER(r / 2, 2))",
                "r / 3600 + r",
                "2 * IN_UNIT(r, 'rad')",
                "(SELECT 3 * r FROM $t)",
                "SQRT(IN_UNIT(AREA(CIRCLE(0, 0, 0.01)), 'arcsec**2'))")) {
            assertThatThrownBy(() -> executeQuery(template.replace("$r", radius)), "%s", radius)
                    .hasMessageContaining("must be in degrees; convert it with IN_UNIT");
        }
        for (String radius :
                List.of("n / 3600", "3 * n / (60 * 60)", "n / 7200", "n / 1800", "n / 1000", "n / (2 * 3600)")) {
            assertThatThrownBy(() -> executeQuery(template.replace("$r", radius)), "%s", radius)
                    .hasMessageContaining("radius / 3600.0");
        }
        for (String radius : List.of(
                "r / 3600",
                "3 * r / 3600",
                "r * 0.000278",
                "100 * r / 3600",
                "r / 60 / 60",
                "r / 1800",
                "r * 0.0003",
                "r * (30 / 3600.0)",
                "50 * IN_UNIT(r, 'mas') / (1000 * 60 * 60)",
                "r * (n / 36 / 3600.0)",
                "r / (SELECT 3600.0)",
                "SQRT(r * r + 1) / 3600",
                "0.01 * r / r",
                "DEGREES(r / 206265)",
                "IN_UNIT(r, 'rad') * 0.9 * 180 / PI()",
                "IN_UNIT(r, 'deg')",
                "57.3 * IN_UNIT(r, 'rad')",
                "n / 3600.0")) {
            assertThat(executeQuery(template.replace("$r", radius))).as(radius).containsExactly(List.of(1L));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT DISTANCE(ra, dec, 10, 20) * 3600 < r FROM $t",
                "SELECT IN_UNIT(DISTANCE(ra, dec, 10, 20), 'arcsec') < r FROM $t",
                "SELECT IN_UNIT(DISTANCE(ra, dec, 10, 20), 'arcsec') < 20 FROM $t",
                "SELECT DISTANCE(ra, dec, 10, 20) * 3600 / r < 100 FROM $t",
                "SELECT DISTANCE(ra, dec, 10, 20) / r < 3.0 / 3600 FROM $t",
                "SELECT DISTANCE(ra, dec, 10, 20) < 1.4e-2 * parallax FROM (SELECT *, IN_UNIT(r, 'mas') AS parallax FROM $t) s",
                "SELECT DISTANCE(ra, dec, 10, 20) < 1.4e-2 * varpi FROM (SELECT *, IN_UNIT(r, 'mas') AS varpi FROM $t) s",
                "SELECT DISTANCE(ra, dec, 10, 20) < DEGREES(0.05 * plx) FROM (SELECT *, IN_UNIT(r, 'mas') AS plx FROM $t) s",
                "SELECT DISTANCE(ra, dec, 10, 20) < (IN_UNIT(r, 'deg') * 3600.0) / (100 * n) FROM $t",
                "SELECT d < r FROM (SELECT DISTANCE(ra, dec, 10, 20) * 3600 AS d, r FROM $t) s",
                "SELECT d < r FROM (SELECT DISTANCE(ra, dec, 10, 20) AS d, r / 3600 AS r FROM $t) s",
                "SELECT DISTANCE(ra, dec, 10, 20) < 1 AND ra < r AND ra > n / 60 FROM $t",
                "SELECT COORD1(POINT(CAST(ra + n AS INTEGER) / 60 * 60, 0)) = 0 FROM $t"
            })
    void acceptsOtherComparisons(String template) {
        assertThat(executeQuery(template)).containsExactly(List.of(true));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT DISTANCE(ra, dec, 10, 20) / ($r) < 3 FROM $t",
                "SELECT 2 * DISTANCE(ra, dec, 10, 20) < 3 * $r FROM $t",
                "SELECT DISTANCE(ra, dec, 10, 20) - $r < 0 FROM $t",
                "SELECT POWER(DISTANCE(ra, dec, 10, 20), 2) < POWER($r, 2) FROM $t",
                "SELECT DISTANCE(ra, dec, 10, 20) < ANY (SELECT $r FROM $t) FROM $t",
                "SELECT DISTANCE(ra, dec, 10, 20) < ALL (SELECT $r FROM $t UNION SELECT 1) FROM $t",
                "SELECT DISTANCE(ra, dec, 10, 20) < u.x FROM $t, UNNEST(ARRAY[2 * $r]) u (x)",
                "SELECT q < 3 FROM (SELECT DISTANCE(ra, dec, 10, 20) / ($r) AS q FROM $t) s"
            })
    void rejectsOnlyAnUnconvertedBoundOfAScaledDistance(String template) {
        assertThatThrownBy(() -> executeQuery(template.replace("$r", "r"))).hasMessageContaining("must be in degrees");
        assertThat(executeQuery(template.replace("$r", "r / 3600"))).containsExactly(List.of(true));
    }

    private static List<List<Object>> executeQuery(String template) {
        return PlanRunner.execute(TestCatalog.WITH_ORPHANS, PlannerOptions.DEFAULT, template.replace("$t", TABLE), 0);
    }
}
