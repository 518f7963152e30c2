package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.skyshard.plan.QueryPlan;
import org.skyshard.planner.api.PlannerOptions;

/**
 * Compares each query in the resource files with DuckDB, under centralized and distributed plans. A line holds one
 * query. A following line that starts with "=" gives DuckDB's spelling. A final ORDER BY must determine the order.
 */
class SqlSemanticsTest {
    private static final List<PlannerOptions> OPTIONS = List.of(
            PlannerOptions.DEFAULT,
            PlannerOptions.scaleTo(0),
            PlannerOptions.scaleTo(2000),
            new PlannerOptions(1 << 20, 0, 1 << 20, 50, 0, 0));
    private static final Map<InMemoryRelease, ReferenceDatabase> REFERENCES = new LinkedHashMap<>();

    @BeforeAll
    static void openReferences() throws SQLException {
        for (InMemoryRelease release : List.of(TestCatalog.WITH_ORPHANS, TestCatalog.WITHOUT_ORPHANS)) {
            REFERENCES.put(release, new ReferenceDatabase(release));
        }
    }

    @AfterAll
    static void closeReferences() throws SQLException {
        for (ReferenceDatabase reference : REFERENCES.values()) {
            reference.close();
        }
    }

    static List<Arguments> readCases() throws IOException {
        List<Arguments> cases = new ArrayList<>();
        for (String file : List.of(
                "expressions",
                "aggregates",
                "joins",
                "subqueries",
                "windows",
                "geometry",
                "frames",
                "dialect",
                "arrays",
                "passes")) {
            try (InputStream input = SqlSemanticsTest.class.getResourceAsStream("/sql/" + file + ".sql")) {
                new String(input.readAllBytes(), StandardCharsets.UTF_8)
                        .lines()
                        .filter(line -> !line.isBlank() && !line.startsWith("--"))
                        .forEach(line -> cases.add(
                                line.startsWith("=")
                                        ? Arguments.of(cases.removeLast().get()[0], line.substring(1))
                                        : Arguments.of(line, line)));
            }
        }
        return cases;
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("readCases")
    void matchesReference(String sql, String referenceSql) throws SQLException {
        compareWithReference(sql, referenceSql, false);
        if (sql.toUpperCase(Locale.ROOT).contains("TAP_UPLOAD")) {
            compareWithReference(sql, referenceSql, true);
        }
    }

    private static void compareWithReference(String sql, String referenceSql, boolean storesUploads)
            throws SQLException {
        boolean ordered = sql.replaceAll("\\((?:[^()]|\\((?:[^()]|\\([^()]*\\))*\\))*\\)", "")
                .contains("ORDER BY");
        for (var entry : REFERENCES.entrySet()) {
            List<List<Object>> expected = normalize(entry.getValue().execute(referenceSql), ordered);
            for (PlannerOptions options : OPTIONS) {
                Supplier<QueryPlan> planning = () -> PlanRunner.revisePlan(
                        entry.getKey(),
                        new Planner(options).plan(sql, entry.getKey().createPlanningContext(2, storesUploads)),
                        sql.hashCode() + OPTIONS.indexOf(options));
                QueryPlan plan = planning.get();
                assertThat(planning.get()).as("a repeated planning").isEqualTo(plan);
                List<List<Object>> actual =
                        normalize(PlanRunner.execute(entry.getKey(), plan, sql.hashCode(), 1L << 30), ordered);
                assertThat(actual.size()).as("row count with %s", options).isEqualTo(expected.size());
                for (int index = 0; index < actual.size(); index++) {
                    assertThat(actual.get(index))
                            .as("row %d with %s", index, options)
                            .usingElementComparator(SqlSemanticsTest::compareValues)
                            .isEqualTo(expected.get(index));
                }
            }
        }
    }

    private static List<List<Object>> normalize(List<List<Object>> rows, boolean ordered) {
        Comparator<List<Object>> rowOrder =
                (left, right) -> Arrays.compare(left.toArray(), right.toArray(), SqlSemanticsTest::compareValues);
        return ordered ? rows : rows.stream().sorted(rowOrder).toList();
    }

    /** Integers are exact. Floating-point values may differ by the reference's summation error. */
    private static int compareValues(Object left, Object right) {
        if (left == null || right == null) {
            return Boolean.compare(left == null, right == null);
        }
        if (!(left instanceof Number first && right instanceof Number second)) {
            return left.toString().compareTo(right.toString());
        }
        if (Stream.of(left, right).noneMatch(value -> value instanceof Double || value instanceof Float)) {
            return new BigDecimal(left.toString()).compareTo(new BigDecimal(right.toString()));
        }
        double difference = first.doubleValue() - second.doubleValue();
        return Math.abs(difference) <= 1e-9 * (1 + Math.abs(first.doubleValue()))
                ? 0
                : Double.compare(first.doubleValue(), second.doubleValue());
    }
}
