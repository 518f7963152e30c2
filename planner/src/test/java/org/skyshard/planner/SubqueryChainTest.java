package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.planner.api.PlannerOptions;

/** Compares long chains of correlated subqueries, whose input is stored, with equivalent queries that have none. */
class SubqueryChainTest {
    /** Has one row for each outer row, and a CAST that statistics cannot prove safe. */
    private static final String FALLIBLE_SUBQUERY =
            " CROSS JOIN LATERAL (SELECT TOP 1 CAST(v.visit_id || '' AS INTEGER) + o.flags AS x FROM visit v WHERE v.visit_id + o.ra > -%1$d ORDER BY v.visit_id) s%1$d";

    /** Adds 1 to the value of the previous subquery. */
    private static final String DEPENDENT_SUBQUERY =
            " CROSS JOIN LATERAL (SELECT TOP 1 v.visit_id + s%2$d.x AS x FROM visit v WHERE v.visit_id + s%2$d.x > s%2$d.x ORDER BY v.visit_id) s%1$d";

    /** Keeps the objects for which {@link #PARTIAL_CAST} succeeds. */
    private static final String EXCLUDING_SUBQUERY =
            " CROSS JOIN LATERAL (SELECT TOP 1 v.band FROM visit v WHERE v.visit_id + o.flags < 3 ORDER BY 1) e";

    private static final String PARTIAL_CAST = "CAST(CASE WHEN o.flags < 3 THEN '7' ELSE 'x' END AS INTEGER)";

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5, 6, 12})
    void evaluatesNoSubqueryForRowsThatAnEarlierOneExcludes(int subqueryCount) {
        assertEquivalent(
                "SELECT o.object_id, t.x FROM object o" + repeatSubquery(FALLIBLE_SUBQUERY, subqueryCount)
                        + EXCLUDING_SUBQUERY + " CROSS JOIN LATERAL (SELECT TOP 1 v.visit_id + " + PARTIAL_CAST
                        + " AS x FROM visit v ORDER BY 1) t",
                "SELECT object_id, CAST(7 AS BIGINT) FROM object WHERE flags < 3");
    }

    @Test
    void evaluatesNoSelectListForRowsThatALaterSubqueryExcludes() {
        assertEquivalent(
                "SELECT o.object_id, o.n FROM (SELECT o.*, " + PARTIAL_CAST + " AS n FROM object o) o"
                        + repeatSubquery(FALLIBLE_SUBQUERY, 8) + EXCLUDING_SUBQUERY,
                "SELECT object_id, 7 FROM object WHERE flags < 3");
    }

    @Test
    void evaluatesNoOuterValueForRowsThatAnEarlierSubqueryExcludes() {
        String exists =
                " AND EXISTS (SELECT 1 FROM visit v WHERE v.visit_id + o.%s < %d GROUP BY band HAVING COUNT(*) > 0)";
        assertEquivalent(
                "SELECT o.object_id FROM (SELECT o.*, " + PARTIAL_CAST + " AS n FROM object o) o WHERE TRUE"
                        + exists.formatted("dec", 1000).repeat(6) + exists.formatted("flags", 3)
                        + exists.replace("v.visit_id + o.%s", "v.airmass + o.%s")
                                .formatted("n", 1000),
                "SELECT object_id FROM object WHERE flags < 3");
    }

    @Test
    void plansALongChainOfDependentSubqueries() {
        assertEquivalent(
                "SELECT s0.object_id, s30.x FROM (SELECT object_id, flags AS x FROM object) s0"
                        + repeatSubquery(DEPENDENT_SUBQUERY, 30) + " WHERE s0.x > 1 AND s7.x < 12",
                "SELECT object_id, flags + 30 FROM object WHERE flags > 1 AND flags < 5");
    }

    @Test
    void plansAChainInsideACorrelatedSubquery() {
        assertEquivalent(
                "SELECT w.visit_id, (SELECT MAX(s12.x) FROM (SELECT flags + w.visit_id AS x FROM object WHERE flags <= w.visit_id) s0"
                        + repeatSubquery(DEPENDENT_SUBQUERY, 12) + ") FROM visit w",
                "SELECT w.visit_id, MAX(flags + w.visit_id + 12) FROM visit w LEFT JOIN object ON flags <= w.visit_id GROUP BY 1");
    }

    @Test
    void filtersEachUseOfAChainSeparately() {
        assertEquivalent(
                "WITH c AS (SELECT s0.x AS f, s9.x FROM (SELECT flags AS x FROM object) s0"
                        + repeatSubquery(DEPENDENT_SUBQUERY, 9)
                        + ") SELECT x FROM c WHERE f = 1 UNION ALL SELECT x FROM c WHERE f = 2",
                "SELECT flags + 9 FROM object WHERE flags IN (1, 2)");
    }

    @Test
    void filtersNoInputOfAnEvaluationThatTwoUsesShare() {
        String sharingSubquery = " CROSS JOIN LATERAL (WITH w AS (SELECT TOP 1 s9.x + 0 * visit_id AS x FROM visit)"
                + " SELECT a.x FROM w a, w b) t";
        assertEquivalent(
                "WITH c AS (SELECT TOP 100000 flags AS x FROM object), d AS (SELECT s0.x AS f, t.x FROM c s0"
                        + repeatSubquery(DEPENDENT_SUBQUERY, 9)
                                .replace("TOP 1 v.visit_id", "MIN(v.visit_id)")
                                .replace(" ORDER BY v.visit_id", "")
                        + sharingSubquery + ") SELECT x FROM d WHERE f = 1 UNION ALL SELECT x FROM d WHERE f = 2",
                "SELECT flags + 9 FROM object WHERE flags IN (1, 2)");
    }

    /** The format's arguments are the subquery's number and that of the previous one. */
    private static String repeatSubquery(String format, int count) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(index -> format.formatted(index, index - 1))
                .collect(Collectors.joining());
    }

    private static void assertEquivalent(String sql, String expectedSql) {
        List<List<Object>> expected =
                PlanRunner.execute(TestCatalog.WITH_ORPHANS, PlannerOptions.DEFAULT, expectedSql, 0);
        assertThat(expected).isNotEmpty();
        for (PlannerOptions options :
                List.of(PlannerOptions.DEFAULT, PlannerOptions.scaleTo(0), PlannerOptions.scaleTo(2000))) {
            assertThat(PlanRunner.execute(TestCatalog.WITH_ORPHANS, options, sql, 1))
                    .as("with %s", options)
                    .containsExactlyInAnyOrderElementsOf(expected);
        }
    }
}
