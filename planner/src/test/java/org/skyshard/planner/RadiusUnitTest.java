package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.planner.api.PlannerOptions;

/** A radius from a column is an error unless the query converts it to degrees. */
class RadiusUnitTest {
    /** The position is 0.005 degrees from (10, 20). The columns r and n hold 36 arcsec; n is an integer without a unit. */
    private static final String TABLE =
            "(SELECT 10.0 AS ra, 20.005 AS dec, IN_UNIT(COORD2(POINT(0, 0.01)), 'arcsec') AS r,"
                    + " COUNT(*) * 0 + 36 AS n FROM object) t";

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
        for (String radius : List.of("r", "3 * r", "GREATEST(r, 1)", "CAST(r AS REAL)", "IN_UNIT(r, 'rad')")) {
            assertThatThrownBy(() -> executeQuery(template.replace("$r", radius)), "%s", radius)
                    .hasMessageContaining("must be in degrees; convert it with IN_UNIT");
        }
        for (String radius : List.of("n / 3600", "3 * n / (60 * 60)")) {
            assertThatThrownBy(() -> executeQuery(template.replace("$r", radius)), "%s", radius)
                    .hasMessageContaining("radius / 3600.0");
        }
        for (String radius : List.of(
                "r / 3600",
                "3 * r / 3600",
                "r * 0.000278",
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
                "SELECT d < r FROM (SELECT DISTANCE(ra, dec, 10, 20) * 3600 AS d, r FROM $t) s",
                "SELECT d < r FROM (SELECT DISTANCE(ra, dec, 10, 20) AS d, r / 3600 AS r FROM $t) s",
                "SELECT DISTANCE(ra, dec, 10, 20) < 1 AND ra < r AND ra > n / 60 FROM $t",
                "SELECT COORD1(POINT(CAST(ra + n AS INTEGER) / 60 * 60, 0)) = 0 FROM $t"
            })
    void acceptsOtherComparisons(String template) {
        assertThat(executeQuery(template)).containsExactly(List.of(true));
    }

    private static List<List<Object>> executeQuery(String template) {
        return PlanRunner.execute(TestCatalog.WITH_ORPHANS, PlannerOptions.DEFAULT, template.replace("$t", TABLE), 0);
    }
}
