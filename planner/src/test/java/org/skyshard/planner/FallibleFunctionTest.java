package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.skyshard.planner.FunctionDomainTest.executeQuery;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.QueryPlan;
import org.skyshard.plan.Stages;

/** A function fails a query only for the rows that reach it. */
class FallibleFunctionTest {
    /** Each expression fails for visit 29, and is 10 for the others. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "COORD1(CAST(IF(v.visit_id = 29, 'unknown', '10 20') AS POINT))",
                "10 * SIGN(AREA(REGION(IF(v.visit_id = 29, 'unknown', 'CIRCLE ICRS 10 20 1'))))",
                "10 * SIGN(AREA(POLYGON(0, 0, IF(v.visit_id = 29, 180, 10), 0, 5, 5)))"
            })
    void skipsRowsThatAJoinExcludes(String value) {
        assertThatThrownBy(() -> executeQuery("SELECT " + value + " FROM visit v"))
                .hasMessageMatching(".*(invalid|antipod).*");
        String detections = "(SELECT * FROM detection WHERE visit_id + mjd * 0 < 29) d";
        assertThat(executeQuery("SELECT CAST(g AS INTEGER) FROM (SELECT " + value + " AS g, COUNT(*) FROM " + detections
                        + " JOIN visit v ON d.visit_id = v.visit_id GROUP BY g) s"))
                .isEqualTo(executeQuery("SELECT 10"));
        assertThat(executeQuery("SELECT CAST(MAX((SELECT MAX(" + value
                        + ") FROM visit v WHERE v.visit_id = d.visit_id)) AS INTEGER) FROM " + detections))
                .isEqualTo(executeQuery("SELECT 10"));
    }

    @Test
    void splitsAJoinOnADisjunctionWithAPolygon() {
        String table = "(SELECT n AS id, n / 1000.0 AS ra, n / 2000.0 AS dec FROM generate_series(1, 100000) n)";
        QueryPlan plan = FunctionDomainTest.planQuery("SELECT COUNT(*) FROM " + table + " a JOIN " + table
                + " b ON a.id = b.id OR 1 = CONTAINS(POINT(a.ra, a.dec), BOX(b.ra, b.dec, 0.01, 0.01))");
        assertThat(plan.getStagesList().stream().flatMap(stage -> Stages.streamNodes(stage.getRoot())))
                .anyMatch(PlanNode::hasNeighborJoin);
    }
}
