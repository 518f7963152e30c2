package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.schema.TableKind;
import org.skyshard.planner.api.PlannerOptions;

class UnionRowKeyTest {
    private static final String COLUMNS = "object_id BIGINT, ra DOUBLE, dec DOUBLE, visit_id INTEGER";

    /** The two IDs have the same 53-bit hash as rows of the first and the second input of a union. */
    private static final InMemoryRelease RELEASE = new InMemoryRelease(
            "dr1",
            List.of(
                    TestCatalog.createTable(
                            "north", TableKind.PARTITIONED, List.of(List.of(31_777_760L, 1.0, 1.0, 1)), COLUMNS),
                    TestCatalog.createTable(
                            "south", TableKind.PARTITIONED, List.of(List.of(40_569_735L, 1.0, -1.0, 2)), COLUMNS),
                    TestCatalog.createTable(
                            "visit",
                            TableKind.REPLICATED,
                            List.of(List.of(1, "20250101"), List.of(2, "20250102")),
                            "visit_id INTEGER, night VARCHAR")),
            TestCatalog.OVERLAP_DEGREES,
            1);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "LEFT JOIN visit v ON v.visit_id = s.visit_id AND EXISTS"
                        + " (SELECT 1 FROM visit w WHERE w.visit_id = s.visit_id AND CAST(w.night AS INTEGER) > 0)",
                "FULL JOIN visit v ON v.visit_id = s.visit_id AND 0 < (SELECT TOP 1 visit_id FROM visit)"
            })
    void joinsEachRowOfAUnionOnlyWithItsOwnMatches(String join) {
        String sql = "SELECT CAST(s.visit_id AS BIGINT), CAST(v.visit_id AS BIGINT)"
                + " FROM (SELECT visit_id FROM north UNION ALL SELECT visit_id FROM south) s " + join;

        for (PlannerOptions options : List.of(PlannerOptions.DEFAULT, PlannerOptions.scaleTo(0))) {
            assertThat(PlanRunner.execute(RELEASE, options, sql, 0))
                    .containsExactlyInAnyOrder(List.of(1L, 1L), List.of(2L, 2L));
        }
    }
}
