package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.Stages;
import org.skyshard.planner.api.PlannerOptions;

/** Compares joins on conditions that bound a distance with nested loops over the same conditions. D stands for the distance. */
class DistanceJoinTest {
    private static final InMemoryRelease RELEASE = TestCatalog.WITHOUT_ORPHANS;
    private static final String MOTION = "a.ra, a.dec, 30 * a.flux, -9000 * a.flags";
    private static final String EPOCH = "2020 + 3 * COALESCE(b.magnitude, 11)";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "D * 3600 * 1000 / a.flux < 900 AND a.flux > 2",
                "D / a.flux < 0.0002",
                "D * a.flux < 2",
                "D * -2 > -0.03",
                "D - a.radius < 0.001",
                "a.radius - D > 0",
                "(D - a.radius) / b.magnitude < 0.0001",
                "D + a.flux / 10000 < 0.02",
                "a.radius / D > 2",
                "D * D < a.radius / 100",
                "SQRT(POWER(D, 2) + a.radius / 1000) < 0.02",
                "LOG10(3600 * D) < 2",
                "LN(D / a.radius) < -0.5",
                "EXP(-POWER(D / a.radius, 2) / 2) > 0.1",
                "COS(RADIANS(D)) > COS(RADIANS(0.02))",
                "ABS(D) < 0.02",
                "NOT (DEGREES(RADIANS(D)) > 0.02)",
                "DISTANCE(EPOCH_PROP_POS(" + MOTION + ", 2016, " + EPOCH + "), POINT(b.ra, b.dec)) < 0.02",
                "DISTANCE(POINT(b.ra, b.dec), IVO_EPOCH_PROP_POS(" + MOTION + ", 2016 + a.flags, " + EPOCH
                        + ")) * 3600 < 90",
                "CONTAINS(POINT(b.ra, b.dec), CIRCLE(EPOCH_PROP_POS(a.ra, a.dec, 500, 30 * a.flux, 4000, 400 * a.flux, 2016, "
                        + EPOCH + "), 0.03)) = 1",
                "DISTANCE(EPOCH_PROP_POS(a.ra, a.dec, 900, a.flux, 40, -300 * a.flux, 2016, " + EPOCH
                        + "), POINT(b.ra, b.dec)) < 0.03"
            })
    void searchesOnlyNearbyRows(String condition) {
        assertThat(hasNeighborJoin(createQuery(condition))).isTrue();
        assertThat(compareWithNestedLoops(condition)).isPositive();
    }

    @Test
    void findsAllPairsOfComposedFunctions() {
        List<String> functions = List.of(
                "(%s + %s)",
                "(%s - %s)",
                "(%2$s - %1$s)",
                "(%s * %s)",
                "(%s / %s)",
                "(%2$s / %1$s)",
                "(-%s)",
                "ABS(%s)",
                "POWER(%s, 2)",
                "SQRT(%s)",
                "LN(%s)",
                "EXP(%s)",
                "COS(RADIANS(%s))",
                "FLOOR(%s)",
                "ROUND(%s, 2)");
        List<String> operands = List.of("a.radius", "a.flux", "(a.flags - 3)", "b.magnitude", "0.02", "(-7.0)", "0.0");
        SplittableRandom random = new SplittableRandom(1);
        int indexedCount = 0;
        for (int trial = 0; trial < 300; trial++) {
            String value = "D";
            for (int depth = 1 + random.nextInt(3); depth > 0; depth--) {
                value = pickElement(functions, random).formatted(value, pickElement(operands, random));
            }
            String condition =
                    value + pickElement(List.of(" < ", " <= ", " > ", " >= "), random) + pickElement(operands, random);
            if (hasNeighborJoin(createQuery(condition))) {
                indexedCount++;
                var _ = compareWithNestedLoops(condition);
            }
        }
        assertThat(indexedCount).isGreaterThan(75);
    }

    /** Returns the number of pairs. */
    private static long compareWithNestedLoops(String condition) {
        String hidden = createQuery("COALESCE(" + condition + ", a.flags < 0)");
        assertThat(hasNeighborJoin(hidden)).isFalse();
        List<List<Object>> expected = PlanRunner.execute(RELEASE, PlannerOptions.DEFAULT, hidden, 1);
        for (PlannerOptions options : List.of(PlannerOptions.DEFAULT, PlannerOptions.scaleTo(0))) {
            assertThat(PlanRunner.execute(RELEASE, options, createQuery(condition), 1))
                    .as("%s with %s", condition, options)
                    .isEqualTo(expected);
        }
        return (long) expected.getFirst().getFirst();
    }

    private static String createQuery(String condition) {
        return "SELECT COUNT(*), SUM(a.flags * b.source_id) FROM object a JOIN external b ON "
                + condition.replaceAll("\\bD\\b", "DISTANCE(a.ra, a.dec, b.ra, b.dec)");
    }

    private static boolean hasNeighborJoin(String sql) {
        return new Planner()
                .plan(sql, RELEASE.createPlanningContext(2)).plan().getStagesList().stream()
                        .flatMap(stage -> Stages.streamNodes(stage.getRoot()))
                        .anyMatch(PlanNode::hasNeighborJoin);
    }

    private static String pickElement(List<String> elements, SplittableRandom random) {
        return elements.get(random.nextInt(elements.size()));
    }
}
