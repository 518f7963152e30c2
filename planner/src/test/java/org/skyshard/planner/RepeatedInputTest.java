package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.planner.api.PlannerOptions;

/** Each query counts the rows on which two evaluations of one input disagree, which is 0 for any order of ties. */
class RepeatedInputTest {
    private static final String TWO_WINDOWS = """
            WITH r AS (SELECT detection_id, object_id, RANK() OVER (PARTITION BY visit_id ORDER BY flux) AS visit_rank,
                ROW_NUMBER() OVER (PARTITION BY object_id ORDER BY band) AS n,
                LAST_VALUE(detection_id) OVER (PARTITION BY object_id ORDER BY band) AS last_id FROM detection)
            """;
    private static final String ROW_NUMBERS = """
            WITH r AS (SELECT detection_id, object_id, RANK() OVER (PARTITION BY visit_id ORDER BY flux) AS visit_rank,
                ROW_NUMBER() OVER (PARTITION BY object_id ORDER BY band) AS n,
                RANK() OVER (PARTITION BY object_id ORDER BY band) AS band_rank FROM detection)
            """;
    private static final String TIED_ROWS = " FROM detection d WHERE d.mjd > 60000 + v.visit_id ORDER BY band)";

    @ParameterizedTest
    @ValueSource(
            strings = {
                ROW_NUMBERS
                        + "SELECT COUNT(*) FROM r a JOIN r b USING (detection_id) WHERE a.visit_rank > 0 AND a.n <> b.n",
                ROW_NUMBERS
                        + "SELECT COUNT(*) FROM r a JOIN r b USING (object_id, band_rank) WHERE a.visit_rank > 0 AND a.n = b.n AND a.detection_id <> b.detection_id",
                ROW_NUMBERS
                        + "SELECT COUNT(DISTINCT CASE WHEN n = 1 AND visit_rank <= 20 THEN object_id END) - COUNT(DISTINCT CASE WHEN n = 1 AND visit_rank <= 20 THEN detection_id END) + 0 * COUNT(DISTINCT n) FROM r",
                TWO_WINDOWS
                        + "SELECT COUNT(*) FROM r a JOIN r b USING (detection_id) WHERE a.visit_rank > 0 AND a.last_id <> b.last_id",
                """
        WITH r AS (SELECT detection_id, mjd, ROW_NUMBER() OVER (PARTITION BY CAST(object_id AS DOUBLE) ORDER BY band) AS n FROM detection)
        SELECT COUNT(*) FROM r a JOIN r b USING (detection_id) WHERE a.mjd > 0 AND a.n <> b.n""",
                "SELECT COUNT(*) FROM visit v WHERE EXISTS (WITH s AS (SELECT TOP 5 flux, mjd" + TIED_ROWS
                        + " SELECT 1 FROM s WHERE flux > (SELECT MAX(flux) FROM s) AND mjd > 0)",
                "SELECT COUNT(*) FROM visit v, LATERAL (WITH s AS (SELECT TOP 5 detection_id, mjd" + TIED_ROWS
                        + " SELECT detection_id FROM s WHERE mjd > 0 EXCEPT SELECT detection_id FROM s) t",
                "SELECT COUNT(*) FROM visit v WHERE (SELECT MAX(n) - MIN(n) FROM (SELECT SUM(mjd) AS n FROM (SELECT TOP 5 mjd, 1 AS k"
                        + TIED_ROWS + " s GROUP BY ROLLUP (k)) t) <> 0",
                "SELECT COUNT(*) FROM visit v WHERE 1 NOT IN (SELECT TOP 1 NULLIF(MOD(detection_id, 2), 0)" + TIED_ROWS,
                "SELECT COUNT(*) FROM visit v WHERE (1 IN (SELECT TOP 1 NULLIF(MOD(detection_id, 2), 0)" + TIED_ROWS
                        + ") IS FALSE",
                "SELECT COUNT(*) FROM (SELECT (SELECT TOP 1 POINT(mjd / 1000, mjd / -1000)" + TIED_ROWS
                        + " AS p FROM visit v) t WHERE COORD1(p) <> -COORD2(p)",
                "SELECT COUNT(*) FROM (SELECT (SELECT TOP 1 POINT(ra, dec) FROM detection) AS p) t WHERE p <> POINT(COORD1(p), COORD2(p))",
                "SELECT COUNT(*) - 30 FROM (SELECT DISTINCT w.visit_id, v.visit_id IS NULL FROM visit v FULL JOIN visit w"
                        + " ON v.visit_id = w.visit_id AND 0 = (SELECT TOP 1 MOD(detection_id, 2)" + TIED_ROWS
                        + " WHERE w.visit_id IS NOT NULL) t",
            })
    void givesEqualRowsToAllUses(String sql) {
        for (PlannerOptions options :
                List.of(PlannerOptions.DEFAULT, PlannerOptions.scaleTo(0), PlannerOptions.scaleTo(2000))) {
            for (int seed = 0; seed < 3; seed++) {
                assertThat(PlanRunner.execute(TestCatalog.WITHOUT_ORPHANS, options, sql, seed))
                        .as("seed %d with %s", seed, options)
                        .containsExactly(List.of(0L));
            }
        }
    }
}
