package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.skyshard.planner.FunctionDomainTest.executeQuery;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.QueryPlan;
import org.skyshard.plan.Stages;
import org.skyshard.planner.api.PlannerOptions;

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

    /** The geometries of visit 29 are invalid. Each query must give the answer that it gives if they are NULL. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT COUNT(*), COUNT(o.ra) FROM $v LEFT JOIN object o ON v.id < 29 AND $contains",
                "SELECT COUNT(*), COUNT(v.id) FROM object o LEFT JOIN $v ON v.id < 29 AND $contains",
                "SELECT COUNT(*), COUNT(v.id) FROM object o FULL JOIN $v ON v.id < 29 AND $contains",
                "SELECT COUNT(*), COUNT(o.ra) FROM $v LEFT JOIN object o ON v.id < 29 AND $distance < 1",
                "SELECT COUNT(*) FROM $v LEFT JOIN object o ON v.id < 29 AND o.flags = CAST(SUBSTRING(v.point, 1, 1) AS INTEGER)",
                "SELECT COUNT(*) FROM $v WHERE NOT EXISTS (SELECT 1 FROM object o WHERE v.id < 29 AND $contains)",
                "SELECT COUNT(*) FROM $v JOIN object o ON v.id = o.flags OR (v.id < 29 AND $contains)",
                "SELECT COUNT(*) FROM $v JOIN object o ON v.id < 29 AND (v.id = o.flags OR $contains)",
                "SELECT COUNT(*) FROM $v LEFT JOIN object o ON v.id = o.flags OR (v.id < 29 AND $contains)",
                "SELECT COUNT(*) FROM $v FULL JOIN object o ON v.id < 29 AND (v.id = o.flags OR $contains)",
                "SELECT COUNT(*) FROM $v WHERE EXISTS (SELECT 1 FROM object o WHERE v.id = o.flags OR (v.id < 29 AND $contains))",
                "SELECT COUNT(*) FROM $v WHERE v.id IN $valid AND AREA(REGION(v.region)) > 0",
                "SELECT COUNT(*) FROM $v WHERE AREA(REGION(v.region)) > 0 AND v.id IN $valid AND v.id > 3",
                "SELECT COUNT(*) FROM $v WHERE v.id NOT IN (SELECT visit_id FROM visit WHERE visit_id >= 29) AND AREA(REGION(v.region)) > 0",
                "SELECT COUNT(*) FROM $v WHERE EXISTS (SELECT 1 FROM $valid w WHERE w.visit_id = v.id) AND AREA(REGION(v.region)) > 0",
                "SELECT COUNT(*) FROM $v WHERE v.id IN (SELECT visit_id FROM visit) AND v.id IN $valid AND AREA(REGION(v.region)) > 0",
                "SELECT COUNT(*) FROM $v, object o WHERE v.id IN $valid AND $contains",
                "SELECT COUNT(*) FROM object o JOIN $v ON $contains WHERE v.id IN $valid",
                "SELECT COUNT(*), COUNT(o.ra) FROM $v LEFT JOIN object o ON $distance < 1 WHERE v.id IN $valid",
                "SELECT COUNT(*) FROM $v, object o, detection d WHERE d.object_id = o.object_id AND v.id IN $valid AND $contains",
                "SELECT COUNT(*) FROM $v JOIN object o ON v.id = o.flags WHERE o.flags IN $valid AND AREA(REGION(v.region)) > 0",
                "SELECT v.id, MIN($distance) FROM $v JOIN object o ON v.id < 29 GROUP BY v.id",
                "SELECT v.id, MIN($distance) FROM $v JOIN object o ON v.id = o.flags GROUP BY v.id",
                "SELECT v.id, MIN($distance) FROM $v JOIN object o ON v.id < o.flags GROUP BY v.id",
                "SELECT o.object_id, MIN($distance) FROM object o JOIN $v ON v.id < o.flags GROUP BY o.object_id",
                "SELECT COUNT(*) FROM $v JOIN object o ON v.id = o.flags WHERE COORD2(IVO_EPOCH_PROP_POS(NULLIF(v.id, $n), 0, 1, 1, 2000, 2016)) > 0"
            })
    void skipsRowsThatAJoinConditionExcludes(String template) {
        String sql = template.replace("$contains", "CONTAINS(POINT(o.ra, o.dec), REGION(v.region)) = 1")
                .replace("$valid", "(SELECT visit_id FROM visit WHERE visit_id < 29)")
                .replace("$distance", "DISTANCE(POINT(o.ra, o.dec), CAST(v.point AS POINT))")
                .replace(
                        "$v",
                        "(SELECT visit_id AS id, IF(visit_id = 29, $text, ra || ' ' || dec) AS point,"
                                + " IF(visit_id = 29, $text, 'CIRCLE ICRS ' || ra || ' ' || dec || ' 0.5') AS region FROM visit LIMIT 99) v");
        for (PlannerOptions options : List.of(PlannerOptions.DEFAULT, PlannerOptions.scaleTo(100))) {
            assertThat(PlanRunner.execute(
                            TestCatalog.WITHOUT_ORPHANS,
                            options,
                            sql.replace("$text", "'unknown'").replace("$n", "29"),
                            1))
                    .containsExactlyInAnyOrderElementsOf(PlanRunner.execute(
                            TestCatalog.WITHOUT_ORPHANS,
                            options,
                            sql.replace("$text", "NULL").replace("$n", "-1"),
                            1));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                ", detection d WHERE d.object_id = o.object_id AND",
                ", detection d, visit v WHERE d.object_id = o.object_id AND v.visit_id = d.visit_id AND",
                " LEFT JOIN detection d ON d.object_id = o.object_id WHERE",
                " WHERE o.object_id IN (SELECT object_id FROM detection) AND"
            })
    void joinsOnGeometryTextBeforeAnotherJoin(String rest) {
        QueryPlan plan = FunctionDomainTest.planQuery("SELECT COUNT(*) FROM TAP_UPLOAD.targets t CROSS JOIN object o"
                + rest + " CONTAINS(POINT(o.ra, o.dec), REGION(t.name)) = 1");
        assertThat(plan.getStagesList().stream().flatMap(stage -> Stages.streamNodes(stage.getRoot())))
                .anyMatch(PlanNode::hasNeighborJoin);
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
