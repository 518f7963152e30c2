package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.ReleaseSchema;
import org.skyshard.planner.api.PlannedQuery;
import org.skyshard.planner.api.PlanningContext;
import org.skyshard.planner.api.SingleReleaseContext;
import org.skyshard.planner.cache.PlanCache;

class PlanCacheTest {
    private static final String LOOKUP = "SELECT ra FROM dr1.object WHERE object_id = 77";

    private final Planner planner = new Planner();
    private final LongAdder hitCount = new LongAdder();
    private final PlanCache cache = new PlanCache(planner, 1 << 28, hitCount);
    private final PlanningContext context = TestCatalog.WITH_ORPHANS.createPlanningContext(2);

    private static Object getOutcome(Supplier<?> action) {
        try {
            return action.get();
        } catch (SkyshardException e) {
            return e.getCode() + ": " + e.getMessage();
        }
    }

    private static Object executePlan(PlannedQuery query) {
        return getOutcome(
                () -> HashMultiset.create(PlanRunner.execute(TestCatalog.WITH_ORPHANS, query.plan(), 1, 1L << 30)));
    }

    /** Returns false if the plans differ, as they may where the estimates do. They must then have the same result. */
    private boolean compareWithUncachedPlanning(String sql, PlanningContext queryContext) {
        Object expected = getOutcome(() -> planner.plan(sql, queryContext));
        Object actual = getOutcome(() -> cache.planQuery(sql, queryContext));
        if (expected instanceof PlannedQuery uncached && actual instanceof PlannedQuery cached) {
            assertThat(cached.columns()).as(sql).isEqualTo(uncached.columns());
            if (!cached.plan().equals(uncached.plan())) {
                assertThat(executePlan(cached)).as(sql).isEqualTo(executePlan(uncached));

                return false;
            }
        } else {
            assertThat(actual).as(sql).isEqualTo(expected);
        }
        return true;
    }

    @Test
    void plansMutatedStatementsLikeThePlanner() throws IOException {
        SplittableRandom random = new SplittableRandom(Long.getLong("fuzz.seed", 1));
        int differentCount = 0;
        for (Arguments arguments : SqlSemanticsTest.readCases()) {
            String sql = (String) arguments.get()[0];
            for (int round = 0; round < Integer.getInteger("fuzz.rounds", 12); round++) {
                differentCount += compareWithUncachedPlanning(
                                round % 6 < 2 ? sql : LiteralMutator.mutateLiterals(sql, random), context)
                        ? 0
                        : 1;
            }
        }

        assertThat(hitCount.sum()).isGreaterThan(1000).isGreaterThan(100L * differentCount);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM object WHERE object_id = 1000#",
                "SELECT ra, 'constant' FROM object WHERE class = 'ZTF#' AND object_id = 1000#",
                "SELECT mjd FROM detection WHERE band IN ('a#', 'b #', 'c') AND object_id = 1000#",
                "SELECT 31.4 - 2.5 * LOG10(flux) FROM object WHERE object_id IN (100000000000#, 200000000000#, -3000#)",
                "SELECT d.mjd FROM detection d JOIN visit v ON v.visit_id = d.visit_id WHERE d.object_id = 1000# AND d.band = 'g' ORDER BY 1",
                "SELECT ra FROM object WHERE 1 = CONTAINS(POINT('ICRS', ra, dec), CIRCLE('ICRS', 20.1#, -30.1#, 5 / 3600.))",
                "SELECT TOP 5 DISTANCE(ra, dec, 20.1#, 30.1#) AS s FROM object WHERE DISTANCE(ra, dec, 20.1#, 30.1#) < 0.01# ORDER BY s",
                "SELECT ra FROM object WHERE 1 = CONTAINS(POINT(ra, dec), POLYGON(10.1#, 20.1#, 11.1#, 20.2#, 10.2#, 21.1#))",
                "SELECT ra FROM object WHERE scisql_s2PtInCircle(ra, dec, 20.1#, -30.1#, 0.01#) = 1",
                "SELECT ra FROM object WHERE scisql_s2PtInBox(ra, dec, 20.1#, -30.2#, 20.2#, -30.1#) = 1",
                "SELECT ra FROM object WHERE scisql_s2PtInEllipse(ra, dec, 20.1#, -30.1#, 9.#, 4.#, 33.#) = 1",
                "SELECT ra FROM object WHERE scisql_s2PtInCPoly(ra, dec, 10.1#, 20.1#, 11.1#, 20.2#, 10.2#, 21.1#) = 1",
                "SELECT ra FROM object WHERE scisql_angSep(ra, dec, 20.1#, -30.1#) < 0.01#",
                "SELECT IF(flux > 5.#, ASINH(flux / 2.#), LOG2(3.#)), WIDTH_BUCKET(flux, 7.#, 90.#, 2#) FROM object WHERE object_id = 1000#",
                "SELECT o.ra, COUNT(*) FROM object o JOIN detection d WHERE d.object_id = o.object_id AND o.object_id = 1000# GROUP BY o.object_id",
                "SELECT ra FROM object WHERE ra BETWEEN 20.1# - 0.5 AND 20.1# + 0.5 AND dec BETWEEN 3.1# AND 3.2#",
                "SELECT o.object_id, COUNT(*) FROM object o JOIN detection d ON d.object_id = o.object_id WHERE 1 = CONTAINS(POINT(o.ra, o.dec), CIRCLE(20.1#, 30.1#, 1.1#e-2)) GROUP BY o.object_id"
            })
    void reusesThePlanOfALookup(String template) {
        for (int index = 1; index <= 9; index++) {
            assertThat(compareWithUncachedPlanning(template.replace("#", Integer.toString(index)), context))
                    .isTrue();
        }
        assertThat(hitCount.sum()).isEqualTo(7);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT object_id + 9223372036854775810 FROM object WHERE class = '922337203685477581#'",
                "SELECT 'g0' FROM detection WHERE band = 'g#'",
                "SELECT ra FROM object WHERE object_id = '#'",
                "SELECT ra FROM object WHERE class LIKE '#%'",
                "SELECT ra FROM object WHERE class = 'a''#'",
                "SELECT ra FROM object WHERE class = 'a#' AND class = 'a0'",
                "SELECT ra FROM object WHERE 'a0' = 'a#'",
                "SELECT ra FROM object WHERE class = 'a#' || 'b'"
            })
    void replacesAStringOnlyWhereThePlanStaysValid(String template) {
        for (String digit : List.of("0", "0", "0", "1", "2", "3", "0")) {
            assertThat(compareWithUncachedPlanning(template.replace("#", digit), context))
                    .isTrue();
        }
    }

    @Test
    void checksTheReleaseAndItsVisibilityOnEveryUse() {
        ReleaseSchema schema = TestCatalog.WITH_ORPHANS.getSchema();
        for (int index = 0; index < 3; index++) {
            compareWithUncachedPlanning(LOOKUP, new SingleReleaseContext(schema));
        }
        for (ReleaseSchema other : List.of(
                new ReleaseSchema("dr1", "reloaded", schema.overlapDegrees(), 1, schema.tables()),
                new ReleaseSchema(
                        "dr1", "without object", schema.overlapDegrees(), 1, List.of(schema.getTable("visit"))),
                new ReleaseSchema("dr2", "dr1 is invisible", schema.overlapDegrees(), 1, schema.tables()))) {
            assertThat(compareWithUncachedPlanning(LOOKUP, new SingleReleaseContext(other)))
                    .isTrue();
        }
        assertThat(hitCount.sum()).isOne();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT RAND() FROM object",
                "SELECT name FROM TAP_UPLOAD.targets",
                "CREATE TABLE mydb.copy AS " + LOOKUP,
                LOOKUP + " -- 5",
                LOOKUP + " + 0x10"
            })
    void cachesNoStatementThatDependsOnMoreThanItsShape(String sql) {
        for (int index = 0; index < 3; index++) {
            assertThat(compareWithUncachedPlanning(sql, context)).isTrue();
        }
        assertThat(hitCount.sum()).isZero();
    }
}
