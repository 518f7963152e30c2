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
                "SELECT r FROM detection d, LATERAL (SELECT d.mjd + RAND() AS r) s",
                "SELECT (SELECT MAX(RAND()) FROM detection e WHERE e.object_id = d.object_id) FROM detection d WHERE object_id IS NOT NULL",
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

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT %s, COUNT(*) FROM object GROUP BY %s ORDER BY 1",
                "SELECT %1$s + 1, COUNT(*) FROM object GROUP BY %2$s HAVING %1$s > 2 ORDER BY %1$s",
                "SELECT %1$s, GROUPING(%1$s), COUNT(*) FROM object GROUP BY GROUPING SETS ((%2$s), (%2$s, class), ()) ORDER BY 1, 3",
                "SELECT %1$s, RANK() OVER (ORDER BY %1$s) FROM object GROUP BY %2$s ORDER BY 1"
            })
    void labelsEachGroupWithItsKey(String format) {
        String key = "FLOOR(RAND(42) * 10)";
        assertThat(execute(format.formatted(key, key), PlannerOptions.DEFAULT, 1))
                .isEqualTo(execute(
                        format.formatted("k", "k")
                                .replace("FROM object", "FROM (SELECT class, " + key + " AS k FROM object) t"),
                        PlannerOptions.DEFAULT,
                        1));
    }

    @Test
    void matchesUnseededKeyButKeepsTwoItemsIndependent() {
        assertThat(execute(
                        "SELECT FLOOR(RAND() * 5) FROM object GROUP BY FLOOR(RAND() * 5) ORDER BY 1",
                        PlannerOptions.DEFAULT,
                        1))
                .containsExactly(0.0, 1.0, 2.0, 3.0, 4.0);
        assertThat(execute(
                        "SELECT FLOOR(RAND() * 3) AS s FROM object GROUP BY FLOOR(RAND() * 3), s ORDER BY 1",
                        PlannerOptions.DEFAULT,
                        1))
                .containsExactly(0.0, 1.0, 2.0);
        assertThat(execute(
                        "SELECT FLOOR(RAND() * 2), FLOOR(RAND() * 2) FROM object GROUP BY 1, 2 ORDER BY 1, 2",
                        PlannerOptions.DEFAULT,
                        1))
                .containsExactly(0.0, 0.0, 0.0, 1.0, 1.0, 0.0, 1.0, 1.0);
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
