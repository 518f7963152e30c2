package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.plan.QueryPlan;
import org.skyshard.planner.api.PlannerOptions;

class LeastSquaresTest {
    private static List<List<Object>> executeQuery(String sql) {
        return PlanRunner.execute(TestCatalog.WITH_ORPHANS, PlannerOptions.DEFAULT, sql, 1);
    }

    private static double[] selectNumbers(String sql) {
        return executeQuery(sql).getFirst().stream()
                .mapToDouble(value -> ((Number) value).doubleValue())
                .toArray();
    }

    /** Fits exact data. The error is then the inverse norm of the derivative, which a central difference gives independently. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "# * x + #",
                "x - # * #",
                "-#",
                "x / #",
                "# / (x + #)",
                "ABS(x - 5 * #)",
                "SQRT(# + x)",
                "EXP(# * x)",
                "LN(# + x)",
                "LOG10(# + x)",
                "LOG2(# + x)",
                "POWER(# + x, 2)",
                "POWER(# + x, -3)",
                "POWER(# + x, 1.5)",
                "POWER(x, #)",
                "POWER(# + x, # * x)",
                "POWER(10, -0.4 * # * x)",
                "SIN(# * x)",
                "COS(# * x)",
                "TAN(# * x)",
                "COT(# + x)",
                "ASIN(# * x)",
                "ACOS(# * x)",
                "ATAN(# * x)",
                "ATAN2(#, x)",
                "ATAN2(x, #)",
                "ASINH(# * x)",
                "ERF(# * x)",
                "DEGREES(#) + RADIANS(# * x)",
                "MOD(10 + x, 7 * #)",
                "MOD(x + #, 9)",
                "GREATEST(#, x, 0.2) + LEAST(x, # * #)",
                "SIGN(# - x) * # + FLOOR(#) + CEILING(# + 2)",
                "CASE WHEN x > # THEN POWER(x - #, 2.5) WHEN x < 0.1 THEN 0 ELSE # END",
                "CASE WHEN NOT (x BETWEEN # - 0.5 AND # + 0.5) OR x = # THEN 2 * # ELSE # END",
                "COALESCE(SQRT(x - 0.3) * #, # * #)",
                "# / (1 + EXP(2000 * (x - 0.3) + #))",
                "FLUX_TO_MAG(# + x)",
                "MAG_TO_FLUX(20 + # * x)",
                "# * (x > 0.3)::int + # * # * LENGTH(x::text)"
            })
    void differentiatesEachFunction(String model) {
        double[] actual = selectNumbers("""
                SELECT fit[1], fit[2], fit[3], error FROM (
                  SELECT LEAST_SQUARES(%s, 1, p -> %s, ARRAY[0.545]) AS fit, 1 / SQRT(SUM(POWER(((%s) - (%s)) / 2e-6, 2))) AS error
                  FROM generate_series(0.02, 0.98, 0.04) x) t""".formatted(
                        model.replace("#", "0.55"),
                        model.replace("#", "p[1]"),
                        model.replace("#", "0.550001"),
                        model.replace("#", "0.549999")));
        assertThat(actual[0]).isCloseTo(0.55, within(1e-9));
        assertThat(actual[1]).isCloseTo(actual[3], withinPercentage(1e-4));
        assertThat(actual[2]).isLessThan(1e-15);
    }

    @Test
    void matchesTheClosedFormOfALineInEachGroup() {
        List<List<Object>> rows = executeQuery("""
                SELECT fit[1] / intercept, fit[2] / slope, fit[4] * SQRT(sxx) / 2, fit[5] * 4 / (syy - slope * slope * sxx) FROM (
                  SELECT LEAST_SQUARES(flux, 2, p -> p[1] + p[2] * mjd, ARRAY[0, 0]) AS fit, REGR_INTERCEPT(flux, mjd) AS intercept,
                    REGR_SLOPE(flux, mjd) AS slope, REGR_SXX(flux, mjd) AS sxx, REGR_SYY(flux, mjd) AS syy
                  FROM detection GROUP BY object_id HAVING COUNT(flux) > 2) t""");
        assertThat(rows).hasSizeGreaterThan(100);
        rows.forEach(row -> row.forEach(ratio -> assertThat((Double) ratio).isCloseTo(1, within(1e-7))));
    }

    @Test
    void fitsACubicInMjd() {
        double[] actual = selectNumbers("""
                SELECT LEAST_SQUARES(flux, 1, p -> p[1] + mjd * (p[2] + mjd * (p[3] + mjd * p[4])), ARRAY[0, 0, 0, 0])[9],
                  LEAST_SQUARES(flux, 1, p -> p[1] + t * (p[2] + t * (p[3] + t * p[4])), ARRAY[0, 0, 0, 0])[9]
                FROM (SELECT *, mjd - 60500 AS t FROM detection) d""");
        assertThat(actual[0]).isCloseTo(actual[1], withinPercentage(1e-6));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "GROUP BY band",
                "GROUP BY object_id",
                "GROUP BY ROLLUP (band)",
                "CROSS JOIN generate_series(1, 40) copy"
            })
    void givesTheSameBitsForEveryPlanOrderAndMemoryLimit(String suffix) {
        String sql =
                "SELECT LEAST_SQUARES(ROUND(flux, -1), 5, p -> p[1] * EXP(p[2] * (mjd - 60500) / 500) + GREATEST(visit_id, p[1] / 9),"
                        + " ARRAY[flux, 0]) FROM detection " + suffix;
        List<List<Object>> expected = executeQuery(sql);
        assertThat(expected).anyMatch(row -> row.getFirst() != null);
        for (PlannerOptions options : List.of(PlannerOptions.DEFAULT, PlannerOptions.scaleTo(0))) {
            QueryPlan plan = new Planner(options)
                    .plan(sql, TestCatalog.WITH_ORPHANS.createPlanningContext(3))
                    .plan();
            for (long memoryBytes : new long[] {1 << 14, 1 << 30}) {
                assertThat(PlanRunner.execute(TestCatalog.WITH_ORPHANS, plan, memoryBytes, memoryBytes))
                        .containsExactlyInAnyOrderElementsOf(expected);
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            y, e, p -> p[1] * x, ARRAY[0] | (2, 1, 1), (9, 0, 1), (9, -1, 1), (NULL, 1, 1), (9, NULL, 1), (9, 1, NULL) | [2.0, 1.0, 0.0]
            y, e, p -> CASE WHEN e = 1 THEN p[1] ELSE p[2] * x END, ARRAY[0, 0] | (2, 1, NULL), (6, 2, 2), (9, 2, NULL) | [2.0, 3.0, 1.0, 1.0, 0.0]
            y, e, p -> p[x], ARRAY[0, 7, 0] | (2, 1, 1), (4, 2, 3), (4, 2, 3), (9, 1, 4) | [2.0, 7.0, 4.0, 1.0, Infinity, 1.414214, 0.0]
            y, e, p -> CASE WHEN x = 1 THEN p[1] * CAST(x * 2e9 AS INTEGER) / 2e9 END, ARRAY[0] | (2, 1, 1), (4, 1, 3) | [2.0, 1.0, 0.0]
            y, e, x -> x[1], ARRAY[0] | (1, 1, 1), (3, 1, 1) | [2.0, 0.707107, 2.0]
            y, e, p -> POWER(p[1], 2), ARRAY[x] | (3, 1, 1), (5, 1, -1) | [-2.0, 0.176777, 2.0]
            y, e, p -> p[1] + p[2] * x, ARRAY[0, 0] | (1, 1, 1) |
            y, e, p -> p[1], ARRAY[0] | (1, 0, 1) |
            y, e, p -> SQRT(p[1] - x), ARRAY[0] | (1, 1, 1), (2, 1, -1) |
            y, e, p -> p[1], ARRAY[x] | (1, 1, NULL::int) |
            """)
    void handlesMissingAndDegenerateData(String arguments, String rows, String expected) {
        Object fit = executeQuery(
                        "SELECT LEAST_SQUARES(" + arguments + ")::text FROM (VALUES " + rows + ") t (y, e, x)")
                .getFirst()
                .getFirst();
        assertThat(
                        fit == null
                                ? null
                                : Arrays.stream(fit.toString()
                                                .replaceAll("[\\[\\]]", "")
                                                .split(","))
                                        .map(value -> Math.rint(Double.parseDouble(value) * 1e6) / 1e6 + 0.0)
                                        .toList()
                                        .toString())
                .isEqualTo(expected);
    }

    @Test
    void givesInfiniteErrorsForDependentParameters() {
        double[] actual = selectNumbers("""
                SELECT fit[1] + 3 * fit[2], fit[3], fit[4], mean FROM (
                  SELECT LEAST_SQUARES(flux, 1, p -> p[1] + 3 * p[2], ARRAY[1, 1]) AS fit, AVG(flux) AS mean FROM detection) t""");
        assertThat(actual[0]).isCloseTo(actual[3], within(1e-3));
        assertThat(actual[1]).isInfinite();
        assertThat(actual[2]).isInfinite();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            LEAST_SQUARES(flux, 1, flux, ARRAY[1]) | expected LEAST_SQUARES(value, error, p -> expression
            LEAST_SQUARES(flux, 1, p -> p[2], ARRAY[1]) | reads parameter 2, but has 1 initial value(s)
            LEAST_SQUARES(flux, 1, p -> p[1], ARRAY[1, 2]) | does not depend on parameter 2
            LEAST_SQUARES(flux, 1, p -> ARRAY_SUM(p), ARRAY[1]) | only by a subscript
            LEAST_SQUARES(flux, 1, p -> ROUND(p[1]), ARRAY[1]) | cannot differentiate ROUND
            LEAST_SQUARES(flux, 1, p -> p[1]::int, ARRAY[1]) | cannot differentiate CAST to INTEGER
            LEAST_SQUARES(flux, 1, p -> p[1], 1) | must be ARRAY[...]
            LEAST_SQUARES(flux, 1, p -> p[1], ARRAY[p[1]]) | unknown column p
            LEAST_SQUARES(flux, 1, p -> p[1], ARRAY[1]) OVER () | is not a window function
            ABS(p -> 1) | a lambda is valid only
            """)
    void namesTheCauseOfAnInvalidCall(String call, String expectedMessage) {
        assertThatThrownBy(() -> executeQuery("SELECT " + call + " FROM detection"))
                .hasMessageContaining(expectedMessage);
    }
}
