package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.Preemption;
import org.skyshard.common.SkyshardException;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.Function;
import org.skyshard.plan.FunctionDefinition;
import org.skyshard.plan.FunctionDefinition.Family;
import org.skyshard.plan.FunctionRegistry;

/** The memory and the cancellation of functions and aggregates of large values (CRASH23, CRASH24, HANG22). */
class LargeValueTest {
    /** Only the planner calls these, and with the kernel of REGION_AREA or the accumulator of an exact percentile. */
    private static final Set<Enum<?>> INTERNAL_FUNCTIONS = Set.of(
            Function.BOUNDING_RA,
            Function.BOUNDING_DEC,
            Function.BOUNDING_RADIUS,
            AggregateFunction.PERCENTILE_LOWER_BOUND,
            AggregateFunction.PERCENTILE_UPPER_BOUND,
            AggregateFunction.UNRECOGNIZED);

    private static final String LONG_ARRAY =
            "(SELECT ARRAY_AGG(a.n * 100 + b.n + 0.5) AS numbers FROM measurement AS a, measurement AS b WHERE b.n < 50) AS t";

    private static final LargeValueQueries QUERIES = new LargeValueQueries(64);

    @Test
    void hasAQueryForEveryAggregateAndEveryFunctionOfValuesWithoutAFixedSize() {
        String plans = LargeValueQueries.listMemoryQueries().stream()
                .map(sql -> QUERIES.planQuery(sql).toString())
                .collect(Collectors.joining());
        Stream<Function> functions = FunctionRegistry.getDefinitions().stream()
                .filter(definition ->
                        Set.of(Family.TEXT, Family.ARRAY, Family.REGION).contains(definition.family()))
                .map(FunctionDefinition::function);

        // A plan's text omits COUNT, which is the default value.
        assertThat(Stream.<Enum<?>>concat(
                                functions,
                                Arrays.stream(AggregateFunction.values()).skip(1))
                        .filter(function -> !INTERNAL_FUNCTIONS.contains(function)
                                && !plans.contains("function: " + function + "\n")))
                .isEmpty();
    }

    @Test
    @Tag("process")
    void staysWithinASmallHeap() throws IOException, InterruptedException {
        assertStaysWithinHeap(160);
    }

    /** Each of the five rows has 19 arrays of 3.2 MB, which is within the limit of one row. */
    @Test
    @Tag("process")
    void refusesToSortRowsOfWhichTheHeapHoldsFewerThanThree() throws IOException, InterruptedException {
        assertThat(assertStaysWithinHeap(160, createWideRowSort(LargeValueQueries.WIDE_ROW_ALIAS)))
                .contains("the arrays of a sorted row exceed the limit");
    }

    @Test
    @Tag("process")
    void sortsRowsNearTheLimitWithinTheMemoryOfFiveRows() throws IOException, InterruptedException {
        assertStaysWithinHeap(300, createWideRowSort("wide"));
    }

    /** Each row has two arrays of 3.2 MB, which are just below the size of a wide row. */
    @Test
    @Tag("process")
    void evaluatesALongFrameOverRowsOfMegabytes() throws IOException, InterruptedException {
        assertStaysWithinHeap(
                540, createWideRowWindow(2, 70, "ORDER BY n ROWS BETWEEN 30 PRECEDING AND 30 FOLLOWING", "wide"));
    }

    /** Each array has 3.2 MB. */
    @ParameterizedTest
    @Tag("process")
    @CsvSource({"3, 6", "3, 70", "12, 1"})
    void evaluatesAWindowOverWideRowsThatFitTheHeap(int arrayCount, int rowCount)
            throws IOException, InterruptedException {
        assertStaysWithinHeap(640, createWideRowWindow(arrayCount, rowCount, "ORDER BY n", "wide"));
    }

    @Test
    @Tag("process")
    @ExpectedToFail(value = "CRASH24", withExceptions = AssertionError.class)
    void evaluatesAWindowOverWideRowsWithinASmallHeap() throws IOException, InterruptedException {
        assertStaysWithinHeap(200, createWideRowWindow(3, 70, "ORDER BY n", LargeValueQueries.WIDE_ROW_ALIAS));
    }

    @Test
    @Tag("process")
    @ExpectedToFail(value = "CRASH24", withExceptions = AssertionError.class)
    void partitionsAWindowByLargeArraysWithinASmallHeap() throws IOException, InterruptedException {
        assertStaysWithinHeap(
                200, createWideRowWindow(4, 70, "PARTITION BY a1, a2, a3, a4", LargeValueQueries.WIDE_ROW_ALIAS));
    }

    /** Each row has 13 arrays of 3.2 MB, a seventh of the heap. */
    @Test
    @Tag("process")
    @ExpectedToFail(value = "CRASH24", withExceptions = AssertionError.class)
    void removesDuplicatesOfWideRowsWithinASmallHeap() throws IOException, InterruptedException {
        assertStaysWithinHeap(
                300,
                "SELECT SUM(%s) FROM (SELECT DISTINCT %s FROM %s, measurement WHERE n < 5) AS %s"
                        .formatted(sumFirstElements(13), listSlices(13), LONG_ARRAY, LargeValueQueries.WIDE_ROW_ALIAS));
    }

    private static String createWideRowWindow(int arrayCount, int rowCount, String window, String alias) {
        return "SELECT SUM(total + %s) FROM (SELECT slices.*, SUM(n) OVER (%s) AS total FROM (SELECT n, %s FROM %s, measurement WHERE n < %d) AS slices) AS %s"
                .formatted(sumFirstElements(arrayCount), window, listSlices(arrayCount), LONG_ARRAY, rowCount, alias);
    }

    private static String createWideRowSort(String alias) {
        return "SELECT %s FROM (SELECT %s FROM %s, measurement WHERE n < 5 ORDER BY x LIMIT 4) AS %s"
                .formatted(sumFirstElements(19), listSlices(19), LONG_ARRAY, alias);
    }

    private static String sumFirstElements(int arrayCount) {
        return IntStream.rangeClosed(1, arrayCount)
                .mapToObj("a%d[1]"::formatted)
                .collect(Collectors.joining(" + "));
    }

    private static String listSlices(int arrayCount) {
        return IntStream.rangeClosed(1, arrayCount)
                .mapToObj("ARRAY_SLICE(numbers, n + %1$d, -1) AS a%1$d"::formatted)
                .collect(Collectors.joining(", "));
    }

    @Test
    void declaresTheArraysOfARowBeforeItComputesThem() {
        String sql = "SELECT ARRAY_SLICE(numbers, 2, -1), ARRAY_SLICE(numbers, 3, -1) FROM large WHERE id = 0";
        List<Long> declaredBytes = new ArrayList<>();
        var _ = new PlanRunner(QUERIES.getRelease(), QUERIES.planQuery(sql), 1, 1L << 30) {
            @Override
            public void runWithWideRow(long rowBytes, Runnable work) {
                declaredBytes.add(rowBytes);
                work.run();
            }
        }.executePlan();

        assertThat(declaredBytes).singleElement().matches(bytes -> bytes / LargeValueQueries.VALUE_BYTES == 2);
    }

    /** Returns the output of the process. */
    private static String assertStaysWithinHeap(int heapMebibytes, String... queries)
            throws IOException, InterruptedException {
        ProcessBuilder builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-modules=jdk.incubator.vector",
                "-Xmx" + heapMebibytes + "m",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                LargeValueQueries.class.getName());
        builder.command().addAll(List.of(queries));
        Process process = builder.redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        System.out.println(output);

        assertThat(process.waitFor())
                .as("the exit status; the last query of the output has failed")
                .isZero();
        return output;
    }

    /** Each row must reach the sum exactly once, through a projection, a join condition and a filter. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT SUM(CARDINALITY(ARRAY_SLICE(numbers, n + 1, 8192))) FROM measurement JOIN large ON MOD(n, 2) = id",
                "SELECT SUM(8192 - n) FROM measurement JOIN large ON MOD(n, 2) = id AND CARDINALITY(ARRAY_SLICE(numbers, n + 1, 8192)) + n = 8192",
                "SELECT SUM(CARDINALITY(CAST(CAST(ARRAY_SLICE(numbers, n + 1, n + 150) AS VARCHAR) AS DOUBLE[])) + 8042 - n) FROM measurement JOIN large ON MOD(n, 2) = id",
                "SELECT SUM(8192 - n) FROM measurement JOIN large ON MOD(n, 2) = id WHERE CHAR_LENGTH(CAST(ARRAY_SLICE(numbers, n + 1, n + 150) AS VARCHAR)) > 1000"
            })
    void splitsABatchWhoseComputedArraysAreLarge(String sql) {
        List<List<Object>> rows = PlanRunner.execute(QUERIES.getRelease(), QUERIES.planQuery(sql), 1, 1L << 30);

        assertThat(rows.getFirst().getFirst()).hasToString(Long.toString(8000L * 8192 - 8000L * 7999 / 2));
    }

    /** The arrays grow in window order, so the spilled partition has ever shorter blocks. */
    @Test
    void evaluatesAWindowOverGrowingArrays() {
        String sql =
                "SELECT COUNT(*) FROM (SELECT n, ROW_NUMBER() OVER (ORDER BY n) AS row_index, LAG(a, 100, a) OVER (ORDER BY n) AS earlier, COUNT(DISTINCT a) OVER (ORDER BY n ROWS 1999 PRECEDING) AS array_count FROM (SELECT n, ARRAY_SLICE(numbers, 1, n + 1) AS a FROM measurement JOIN large ON MOD(n, 2) = id WHERE n < 3000) AS slices) AS t"
                        + " WHERE row_index = n + 1 AND CARDINALITY(earlier) = CASE WHEN n < 100 THEN n + 1 ELSE n - 99 END AND array_count = LEAST(n + 1, 2000)";

        assertThat(PlanRunner.execute(QUERIES.getRelease(), QUERIES.planQuery(sql), 1, LargeValueQueries.MEMORY_BYTES))
                .hasToString("[[3000]]");
    }

    /** The slices exceed the bytes that a graph retains, so the shared one is evicted and computed again. */
    @Test
    void computesManyFunctionsOfALongArray() {
        String terms = IntStream.range(1, 21)
                .mapToObj("CARDINALITY(ARRAY_SLICE(numbers, id + %d, -1))"::formatted)
                .collect(Collectors.joining(" + "));
        String shared = "CASE WHEN id = 1 THEN ARRAY_SLICE(numbers, id + 30, -1) ELSE ARRAY_SLICE(numbers, 41, -1) END";
        String sql =
                "SELECT CARDINALITY(%s), %s, (%s)[1] FROM large CROSS JOIN (SELECT ARRAY_AGG(a.n * 50 + b.n ORDER BY a.n, b.n) AS numbers FROM measurement AS a, measurement AS b WHERE b.n < 50) AS t WHERE id < 2 ORDER BY id"
                        .formatted(shared, terms, shared)
                        .replace("(numbers", "(t.numbers");

        assertThat(PlanRunner.execute(QUERIES.getRelease(), QUERIES.planQuery(sql), 1, 1L << 30))
                .hasToString("[[399960, 7999810, 40], [399970, 7999790, 30]]");
    }

    /** A conversion in quadratic time would take minutes. */
    @ParameterizedTest
    @CsvSource({"DOUBLE, 2.5", "REAL, 2.5", "INTEGER, 3", "BIGINT, 3"})
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void castsATextOfMillionsOfDigits(String type, String expected) {
        String sql =
                "SELECT CAST('2.5' || REPLACE(SUBSTRING(text, 2), 'a', '%s') || '1' AS %s) FROM (SELECT * FROM large WHERE id = 0 LIMIT 1) AS t"
                        .formatted("0".repeat(60), type);

        assertThat(PlanRunner.execute(QUERIES.getRelease(), QUERIES.planQuery(sql), 1, 1L << 30)
                        .getFirst()
                        .getFirst())
                .hasToString(expected);
    }

    static List<String> listExpressions() {
        return LargeValueQueries.EXPRESSIONS;
    }

    @ParameterizedTest
    @MethodSource("listExpressions")
    void cancelsAFunctionWithinItsBatch(String expression) {
        assertCancelledInKernel("SELECT %s FROM (SELECT large.*, id + 1 AS n FROM large) AS t".formatted(expression));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "REGEXP_LIKE(text, '(a|aa){20}z')",
                "text LIKE '%' || SUBSTRING(text, 9, 500) || 'z'",
                "POSITION(SUBSTRING(text, 9, 500) || 'z' IN text)",
                "CONTAINS(CIRCLE(90, -30 + id, 1.75), REGION('UNION ICRS (POLYGON 0 -60 90 -60 90 0 0 0 POLYGON 90 -60 170 -60 170 0 90 0)'))"
            })
    void cancelsAFunctionWithinOneRow(String expression) {
        assertCancelledInKernel("SELECT %s FROM (SELECT * FROM large WHERE id = 0 LIMIT 1) AS t".formatted(expression));
    }

    @Test
    void checksForCancellationBetweenTheFramesOfAMovingDeviation() {
        AtomicInteger checkCount = new AtomicInteger();
        String sql = "SELECT MAD(x) OVER (ORDER BY n ROWS 999 PRECEDING) FROM measurement";
        List<List<Object>> rows = new PlanRunner(QUERIES.getRelease(), QUERIES.planQuery(sql), 1, 1L << 30) {
            @Override
            public void checkCancelled() {
                checkCount.incrementAndGet();
            }
        }.executePlan();

        assertThat(checkCount.get()).isGreaterThan(rows.size() / 100);
    }

    private static void assertCancelledInKernel(String sql) {
        PlanRunner runner = new PlanRunner(QUERIES.getRelease(), QUERIES.planQuery(sql), 1, 1L << 30) {
            @Override
            public void runCancellable(Runnable work) {
                Preemption.runCancellable(
                        () -> {
                            throw new SkyshardException(ErrorCode.CANCELLED, "cancelled in a kernel");
                        },
                        Preemption.DEFAULT_STEPS_PER_CHECK,
                        work);
            }
        };
        assertThatThrownBy(runner::executePlan).hasMessage("cancelled in a kernel");
    }
}
