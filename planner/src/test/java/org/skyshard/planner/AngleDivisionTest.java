package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.planner.api.PlannerOptions;

/** A constant integer division in an angle is an error exactly if it discards a remainder. */
class AngleDivisionTest {
    private static final String TABLE = "(VALUES (10.0, 20.0, 7)) t (ra, dec, id)";

    /** {@code $n} is the dividend. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT CIRCLE(ra, dec, $n/3600) FROM $t",
                "SELECT CIRCLE('ICRS', POINT(ra, dec), $n/3600 * 2.5) FROM $t",
                "SELECT BOX(ra, dec, 1, CAST($n/3600 AS DOUBLE)) FROM $t",
                "SELECT POINT(10, 20 + $n/3600)",
                "SELECT POLYGON(0, 0, 1, 0, 1, $n/(60 * 60))",
                "SELECT DISTANCE(ra, dec, 10, $n/3600) FROM $t",
                "SELECT GALACTIC_LONGITUDE($n/3600, 0)",
                "SELECT IVO_HEALPIX_INDEX(5, $n/3600, 0)",
                "SELECT EPOCH_PROP_POS($n/3600, 0, 1, 1, 2000, 2016)",
                "SELECT COS(RADIANS($n/3600))",
                "SELECT dec + $n/3600 FROM $t",
                "SELECT $n/3600 >= DISTANCE(ra, dec, 10, 20) FROM $t",
                "SELECT DISTANCE(ra, dec, 10, 20) BETWEEN 0 AND $n/3600 FROM $t",
                "SELECT DISTANCE(ra, dec, 10, 20) - $n/3600 < 0 FROM $t",
                "SELECT DISTANCE(ra, dec, 10, 20) < CASE WHEN id > 1 THEN $n/3600 ELSE 0.1 END FROM $t",
                "SELECT DISTANCE(ra, dec, 10, 20) < SQRT(POWER($n/3600, 2) + 1) FROM $t",
                "SELECT DISTANCE(ra, dec, 10, 20) < (SELECT $n/3600) FROM $t",
                "SELECT DISTANCE(ra, dec, 10, 20) < SOME (0.5, $n/3600) FROM $t",
                "SELECT ABS(dec - 20) < $n/3600 FROM $t",
                "SELECT COUNT(*) FROM $t HAVING MIN(DISTANCE(ra, dec, 10, 20)) < $n/3600",
                "SELECT $n/3600 AS r, DISTANCE(ra, dec, 10, 20) AS d FROM $t WHERE d < r",
                "SELECT d < $n/3600 FROM (SELECT 2 * DISTANCE(ra, dec, 10, 20) AS d FROM $t) s",
                "WITH p AS (SELECT $n/3600 AS r) SELECT CIRCLE(ra, dec, r) FROM $t, p",
                "WITH p AS (SELECT $n AS arcsec) SELECT CIRCLE(ra, dec, arcsec/3600) FROM $t, p",
                "SELECT CIRCLE(ra, dec, r) FROM $t, (SELECT * FROM (VALUES ($n/3600)) v (r)) s",
                "SELECT MAX(AREA(CIRCLE(0, 0, r))) FROM (SELECT 0.5 AS r UNION SELECT $n/3600) s"
            })
    void rejectsOnlyADiscardedRemainder(String template) {
        assertThatThrownBy(() -> executeQuery(template.replace("$n", "1")))
                .hasMessageContainingAll("integer division 1/3600", "write 1.0/3600");
        assertThat(executeQuery(template.replace("$n", "7200"))).hasSize(1);
        assertThat(executeQuery(template.replace("$n", "CAST(1 AS NUMERIC)")))
                .isEqualTo(executeQuery(template.replace("$n", "1.0")));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id > 7/2",
                "DISTANCE(ra, dec, 10, 20) < (SELECT COUNT(*)/7 FROM object)",
                "DISTANCE(ra, dec, 10, 20) < CASE WHEN id > 7/2 THEN 1 END",
                "IVO_HEALPIX_INDEX(7/2, ra, dec) > 7/2",
                "COUNT(ra) < 7/2"
            })
    void acceptsOtherIntegerDivisions(String condition) {
        assertThat(executeQuery("SELECT " + condition + " FROM $t")).containsExactly(List.of(true));
    }

    private static List<List<Object>> executeQuery(String template) {
        return PlanRunner.execute(TestCatalog.WITH_ORPHANS, PlannerOptions.DEFAULT, template.replace("$t", TABLE), 0);
    }
}
