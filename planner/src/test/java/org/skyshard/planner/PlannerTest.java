package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.planner.api.PlannedQuery;
import org.skyshard.planner.api.SingleReleaseContext;

class PlannerTest {
    private final Planner planner = new Planner();

    @Test
    void warmUpWorkloadCoversPruningAndCommonOperators() {
        List<String> plans = WarmUpWorkload.planQueries(planner).stream()
                .map(query -> query.plan().toString())
                .toList();
        assertThat(String.join("", plans)).contains("cone {", "aggregate {", "sort {", "window {", "neighbor_join {");
    }

    @Test
    void repeatedColumnNamesGetUnusedSuffixes() {
        assertThat(planQuery("SELECT ra, dec AS \"RA\", flux AS ra_2 FROM object")
                        .columns())
                .extracting(ColumnSchema::name)
                .containsExactly("ra", "RA_3", "ra_2");
    }

    @Test
    void explainChangesTheModeAndKeepsThePlan() {
        String sql = "SELECT ra FROM object WHERE flux > 1";
        PlannedQuery explained = planQuery("EXPLAIN ANALYZE " + sql);
        assertThat(explained.mode()).isEqualTo(PlannedQuery.Mode.EXPLAIN_ANALYZE);
        assertThat(explained.plan()).isEqualTo(planQuery(sql).plan());
    }

    private PlannedQuery planQuery(String sql) {
        return planner.plan(sql, new SingleReleaseContext(TestCatalog.WITHOUT_ORPHANS.getSchema()));
    }
}
