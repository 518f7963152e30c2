package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.schema.TableKind;
import org.skyshard.plan.QueryPlan;
import org.skyshard.plan.Stages;
import org.skyshard.planner.api.PlannerOptions;

/** The rows of a key that is in most chunks are not copied for each chunk. */
class FrequentKeyRoutingTest {
    private static final int OBJECT_COUNT = 2000;
    private static final int UPLOAD_ROW_COUNT = 100;
    private static final InMemoryRelease RELEASE = createRelease();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "detection d JOIN TAP_UPLOAD.t t ON d.object_id = t.id",
                "detection d JOIN TAP_UPLOAD.t t ON d.object_id = t.id AND d.k > t.n",
                "detection d LEFT JOIN TAP_UPLOAD.t t ON d.object_id = t.id",
                "TAP_UPLOAD.t t LEFT JOIN detection d ON d.object_id = t.id",
                "detection d JOIN TAP_UPLOAD.t t ON d.k = t.id",
                "TAP_UPLOAD.t t LEFT JOIN detection d ON d.k = t.id",
                "detection d JOIN (SELECT id + 0 AS id, n FROM TAP_UPLOAD.t) t ON d.k = t.id",
                "(SELECT *, 1 AS n FROM detection d WHERE EXISTS (SELECT 1 FROM TAP_UPLOAD.t t WHERE d.object_id = t.id AND d.k > t.n)) d"
            })
    void routesEachFrequentKeyOnce(String tables) {
        String sql = "SELECT COUNT(*), SUM(n), SUM(n * k) FROM " + tables;
        QueryPlan plan = new Planner(PlannerOptions.scaleTo(1 << 20))
                .plan(sql, RELEASE.createPlanningContext(2, false))
                .plan();
        assertThat(plan.getStagesList()).anyMatch(Stages::hasChunkOutput);
        PlanRunner runner = new PlanRunner(RELEASE, plan, 1, 1L << 30);
        assertThat(runner.executePlan())
                .isEqualTo(PlanRunner.execute(RELEASE, PlannerOptions.DEFAULT, sql.replace("= t.id", "- t.id = 0"), 1));
        assertThat(runner.countRoutedRows())
                .isLessThanOrEqualTo(UPLOAD_ROW_COUNT + RELEASE.getChunks().size());
    }

    /** The parent ID 0 is a sentinel, and the index key 0 is frequent. Half of the upload's IDs are 0. */
    private static InMemoryRelease createRelease() {
        InMemoryRelease.Table detections = TestCatalog.createTable(
                "detection",
                TableKind.CHILD,
                createRows(
                        OBJECT_COUNT, n -> List.of(n % 5 == 0 ? 0L : n, n * 0.17, n % 160 - 80.0, n % 7 == 0 ? 0L : n)),
                "object_id BIGINT, ra DOUBLE, dec DOUBLE, k BIGINT");
        return new InMemoryRelease(
                "dr1",
                List.of(
                        TestCatalog.createTable(
                                "object",
                                TableKind.PARTITIONED,
                                createRows(OBJECT_COUNT, n -> List.of((long) n, n * 0.17, n % 160 - 80.0)),
                                "object_id BIGINT, ra DOUBLE, dec DOUBLE"),
                        new InMemoryRelease.Table(
                                detections.schema().withLayout(List.of(), List.of(List.of(3)), List.of("0")),
                                detections.rows()),
                        TestCatalog.createTable(
                                "TAP_UPLOAD.t",
                                TableKind.ATTACHED,
                                createRows(
                                        UPLOAD_ROW_COUNT,
                                        n -> Arrays.asList(n == 1 ? null : Long.valueOf(n % 2 * (long) n), (long) n)),
                                "id BIGINT, n BIGINT")),
                0.05,
                1);
    }

    private static List<List<Object>> createRows(int rowCount, IntFunction<List<Object>> createRow) {
        return IntStream.rangeClosed(1, rowCount).mapToObj(createRow).toList();
    }
}
