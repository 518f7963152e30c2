package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.plan.QueryPlan;

/** Tests the errors and plans that follow from the domains of other systems' functions. Their values are in expressions.sql. */
class FunctionDomainTest {
    @Test
    void plansASciSqlMagnitudeCutAsPlainComparisons() {
        assertThat(planQuery("SELECT ra FROM object WHERE scisql_nanojanskyToAbMag(flux) < 24"))
                .isEqualTo(planQuery(
                        "SELECT ra FROM object WHERE CAST(flux AS DOUBLE) < 'Infinity' AND FLUX_TO_MAG(flux) < 24"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "NULL, 20, 5, 5, 2016, 2000",
                "10, NULL, 5, 5, 2016, 2000",
                "10, 20, 3, 5, 5, 40, NULL, 2000",
                "ra, dec, 5, 5, 2016, NULL",
                "NULLIF(ra, ra), dec, 5, 5, 2016, 2000"
            })
    void rejectsANullPositionOrEpoch(String arguments) {
        assertThatThrownBy(() -> executeQuery("SELECT COORD2(ivo_epoch_prop_pos(" + arguments + ")) FROM object"))
                .hasMessageContaining("one is NULL");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT x FROM t WHERE x IS NOT NULL AND COORD2(%s) > 0",
                "SELECT x FROM t WHERE COORD2(%s) > 0 AND x IS NOT NULL",
                "SELECT CASE WHEN x IS NOT NULL THEN %s END FROM t",
                "SELECT p FROM (SELECT x, %s AS p FROM t) u WHERE x IS NOT NULL",
                "SELECT p FROM object LEFT JOIN (SELECT object_id, %s AS p FROM t WHERE x IS NOT NULL) u USING (object_id)"
            })
    void ignoresANullPositionInARowThatDoesNotReachTheCall(String template) {
        String sql = "WITH t AS (SELECT object_id, dec, CASE WHEN flags > 3 THEN ra END AS x FROM object) "
                + template.formatted("ivo_epoch_prop_pos(x, dec, 500, NULL, 2016, 2000)");
        assertThat(executeQuery(sql))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(executeQuery(sql.replace("ivo_", "")));
    }

    static QueryPlan planQuery(String sql) {
        return new Planner()
                .plan(sql, TestCatalog.WITHOUT_ORPHANS.createPlanningContext(2, false))
                .plan();
    }

    static List<List<Object>> executeQuery(String sql) {
        return PlanRunner.execute(TestCatalog.WITHOUT_ORPHANS, planQuery(sql), 1, 1L << 30);
    }
}
