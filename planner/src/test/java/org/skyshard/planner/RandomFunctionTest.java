package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.plan.QueryPlan;
import org.skyshard.planner.api.PlannerOptions;

class RandomFunctionTest {
    private static final String BANDS = "(SELECT band FROM detection)";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT RAND(), RAND() FROM object",
                "SELECT\nRAND(),\nRAND() FROM " + BANDS + " d",
                "SELECT RAND(7) FROM visit",
                "SELECT RAND() FROM (VALUES (1), (1), (1)) v",
                "VALUES (RAND()), (RAND())",
                "SELECT RAND() FROM (SELECT band FROM detection UNION ALL SELECT band FROM detection) u",
                "SELECT RAND() FROM (SELECT 1 AS x UNION ALL SELECT 1) u",
                "SELECT RAND() FROM (SELECT band FROM detection INTERSECT ALL SELECT band FROM detection) u",
                "SELECT RAND() FROM visit a, (VALUES (1), (1)) b",
                "SELECT RAND() FROM detection JOIN visit USING (visit_id) LEFT JOIN object USING (object_id)",
                "SELECT RAND() FROM object a JOIN object b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < 0.01",
                "SELECT RAND() FROM (SELECT DISTINCT object_id FROM detection) a"
                        + " FULL JOIN (SELECT DISTINCT object_id FROM detection) b USING (object_id)",
                "SELECT RAND() FROM detection GROUP BY GROUPING SETS ((band), (band), (object_id), (), ())",
                "SELECT RAND() FROM (SELECT COUNT(*) OVER (PARTITION BY band) AS n FROM detection) w",
                "WITH t AS (SELECT TOP 50 band FROM detection ORDER BY band) SELECT RAND() FROM t a, t b",
                "WITH t AS (SELECT band FROM visit) SELECT RAND() FROM t a JOIN t b USING (band)",
                "SELECT (SELECT MAX(RAND()) FROM visit v WHERE v.band = d.band) FROM (SELECT band FROM visit) d WHERE band IS NOT NULL",
                "SELECT r FROM (VALUES (0), (0)) v (x), LATERAL (SELECT x + RAND() AS r) s",
            })
    void givesDistinctValuesThatNoExecutionChanges(String sql) {
        List<Object> values = execute(sql, PlannerOptions.DEFAULT, 1);
        assertThat(values).hasSizeGreaterThan(1).doesNotContainNull();
        assertThat(new HashSet<>(values))
                .hasSameSizeAs(values)
                .isEqualTo(new HashSet<>(execute(sql, PlannerOptions.scaleTo(0), 2)));
    }

    @Test
    void distinguishesDuplicateUploadedRows() {
        TableSchema upload = TestCatalog.WITH_ORPHANS
                .getTables(TableKind.ATTACHED)
                .getFirst()
                .schema();
        List<Object> row =
                TestCatalog.WITH_ORPHANS.getTable(upload.name()).rows().getFirst();
        InMemoryRelease release = new InMemoryRelease(
                "test", List.of(new InMemoryRelease.Table(upload, Collections.nCopies(20_000, row))), 0, 0);
        String sql = "SELECT COUNT(*) FROM " + upload.name() + " WHERE RAND() < 0.25";
        assertThat((Long) execute(release, sql, PlannerOptions.DEFAULT, 1).getFirst())
                .isBetween(4750L, 5250L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"INNER", "LEFT", "RIGHT", "FULL"})
    void drawsForEachPairInJoinCondition(String joinType) {
        double rowCount = TestCatalog.WITH_ORPHANS.getTable("object").rows().size();
        String sql = "SELECT COUNT(*) FROM object a " + joinType + " JOIN object b ON RAND() < 0.5"
                + " GROUP BY GROUPING SETS ((a.object_id), (b.object_id))";
        assertThat(execute(sql, PlannerOptions.DEFAULT, 1))
                .hasSize(2 * (int) rowCount)
                .allSatisfy(count -> assertThat((Long) count / rowCount).isCloseTo(0.5, within(0.15)));
    }

    @Test
    void keepsValuesOfWithQueryInAllReferences() {
        String sql = "WITH t AS (SELECT detection_id AS id, RAND() AS r FROM detection) SELECT COUNT(*) FROM t a"
                + " WHERE EXISTS (SELECT 1 FROM t b WHERE a.id = b.id AND a.r = b.r)";
        assertThat(execute(sql, PlannerOptions.DEFAULT, 1))
                .isEqualTo(execute("SELECT COUNT(detection_id) FROM detection", PlannerOptions.DEFAULT, 1));
    }

    private static List<Object> execute(String sql, PlannerOptions options, int seed) {
        return execute(TestCatalog.WITH_ORPHANS, sql, options, seed);
    }

    private static List<Object> execute(InMemoryRelease release, String sql, PlannerOptions options, int seed) {
        QueryPlan plan =
                new Planner(options).plan(sql, release.createPlanningContext(2)).plan();
        return PlanRunner.execute(release, plan, seed, 1L << 30).stream()
                .flatMap(List::stream)
                .toList();
    }
}
