package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.chunk.RowSample;
import org.skyshard.planner.api.PlannerOptions;

class TableSampleTest {
    private static final String SAMPLE = " TABLESAMPLE SYSTEM (30) REPEATABLE (7)";

    /** Each query must equal the same query on the sample's listed IDs. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT COUNT(*) FROM %s",
                "SELECT o.object_id, d.detection_id FROM %s JOIN detection d ON d.object_id = o.object_id",
                "SELECT o.object_id, d.detection_id FROM detection d LEFT JOIN %s ON d.object_id = o.object_id",
                "SELECT o.object_id, d.detection_id FROM detection d FULL JOIN %s ON d.object_id = o.object_id",
                "SELECT detection_id FROM detection d WHERE NOT EXISTS (SELECT 1 FROM %s WHERE o.object_id = d.object_id)",
                "SELECT n.object_id, o.object_id FROM object n JOIN %s ON DISTANCE(n.ra, n.dec, o.ra, o.dec) < 0.01",
                "SELECT n.object_id, o.object_id FROM object n LEFT JOIN %s ON DISTANCE(n.ra, n.dec, o.ra, o.dec) < 0.01",
                "WITH s AS (SELECT * FROM %s) SELECT a.object_id, b.object_id FROM s a JOIN s b ON a.dec < b.dec - 50",
                "SELECT * FROM %s WHERE RAND() < 2 UNION SELECT * FROM object WHERE dec > 80",
            })
    void behavesAsATableOfItsRows(String sql) {
        String ids = execute("SELECT object_id FROM object" + SAMPLE).stream()
                .map(row -> row.getFirst().toString())
                .collect(Collectors.joining(", "));
        List<List<Object>> expected =
                execute(sql.formatted("(SELECT * FROM object WHERE object_id IN (" + ids + ")) o"));
        assertThat(expected).isNotEmpty();
        for (PlannerOptions options : List.of(PlannerOptions.DEFAULT, PlannerOptions.scaleTo(0))) {
            assertThat(PlanRunner.execute(TestCatalog.WITH_ORPHANS, options, sql.formatted("object AS o" + SAMPLE), 2))
                    .containsExactlyInAnyOrderElementsOf(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"object", "detection d", "visit"})
    void selectsThePercentageOnAverage(String table) {
        long rowCount = countRows(table);
        assertThat(countRows(table + " TABLESAMPLE SYSTEM (0)")).isZero();
        assertThat(countRows(table + " tablesample system (100)")).isEqualTo(rowCount);
        LongSummaryStatistics counts = LongStream.range(0, 40)
                .map(seed -> countRows(table + " TABLESAMPLE SYSTEM (37.5) REPEATABLE (" + seed + ")"))
                .summaryStatistics();
        assertThat(counts.getAverage()).isCloseTo(0.375 * (double) rowCount, withinPercentage(5));
        assertThat(counts.getMin()).isLessThan(counts.getMax());
    }

    @Test
    void prunesAJoinWithTheChildTable() {
        String sql = "SELECT band FROM object" + SAMPLE + " JOIN detection USING (object_id)";
        assertThat(new Planner()
                        .plan(sql, TestCatalog.WITH_ORPHANS.createPlanningContext(2))
                        .plan()
                        .getStages(0)
                        .getConstraintsList())
                .singleElement()
                .matches(constraint -> constraint.getTable().equals("object")
                        && constraint.getSample().getFraction() == 0.3);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 14, 100, 250})
    void selectsCloseToThePercentageWithEverySeed(int chunkBlockCount) {
        for (int seed = 0; seed < 100; seed++) {
            RowSample sample = new RowSample(seed, 0.01, 1024);
            assertThat(IntStream.range(0, 10_000)
                            .filter(block -> sample.containsBlock(block / chunkBlockCount, block % chunkBlockCount))
                            .count())
                    .isBetween(95L, 105L);
        }
    }

    private static long countRows(String table) {
        return (Long) execute("SELECT COUNT(*) FROM " + table).getFirst().getFirst();
    }

    private static List<List<Object>> execute(String sql) {
        return PlanRunner.execute(TestCatalog.WITH_ORPHANS, PlannerOptions.DEFAULT, sql, 1);
    }
}
