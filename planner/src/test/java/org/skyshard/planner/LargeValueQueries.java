package org.skyshard.planner;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.GeometryType;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.plan.QueryPlan;
import org.skyshard.planner.api.PlannerOptions;

/** Queries that apply every function of a text, array or geometry, and every aggregate, to large values. */
final class LargeValueQueries {
    static final int VALUE_BYTES = 64 << 10;
    static final long MEMORY_BYTES = 16 << 20;

    /** Expressions of the table {@code large}, and of {@code n}, an integer that varies by row. */
    static final List<String> EXPRESSIONS = List.of(
            "text || 'a'",
            "SUBSTRING(text, n)",
            "TRIM(text)",
            "LTRIM(text)",
            "RTRIM(text)",
            "LOWER(text)",
            "UPPER(text)",
            "CHAR_LENGTH(text)",
            "POSITION('z' IN text)",
            "REPLACE(text, 'z', 'y')",
            "text LIKE '%a_z%'",
            "text ILIKE '%z%'",
            "REGEXP_LIKE(text, 'z$')",
            "CAST(number_text AS DOUBLE)",
            "CAST(list_text AS VARCHAR[])",
            "ARRAY[text]",
            "numbers[n]",
            "CARDINALITY(numbers)",
            "ARRAY_SLICE(numbers, n, 3000)",
            "ARRAY_SLICE(numbers, id, 9000)",
            "ARRAY_MIN(numbers)",
            "ARRAY_MAX(numbers)",
            "ARRAY_SUM(numbers)",
            "ARRAY_AVG(numbers)",
            "ARRAY_CONTAINS(numbers, n)",
            "numbers || numbers",
            "numbers = ARRAY[1e0]",
            "CAST(numbers AS VARCHAR)",
            "CAST(numbers AS REAL[])",
            "AREA(REGION(region_text))",
            "AREA(footprint)",
            "COORD1(CENTROID(footprint))",
            "COORD2(CENTROID(footprint))",
            "CONTAINS(POINT(n / 1e4, 0), footprint)",
            "INTERSECTS(CIRCLE(n / 1e4, 5, 0.1), footprint)",
            "CONTAINS(CIRCLE(n / 1e4, 0, 0.1), footprint)");

    /** Calls on the table {@code measurement}, whose magnitudes give the largest exact sums that the functions allow. */
    private static final List<String> COMBINABLE_CALLS = Stream.of(
                    Stream.of(
                                    "COUNT",
                                    "SUM",
                                    "AVG",
                                    "MIN",
                                    "MAX",
                                    "VAR_POP",
                                    "VAR_SAMP",
                                    "STDDEV_POP",
                                    "STDDEV_SAMP",
                                    "SKEWNESS",
                                    "KURTOSIS")
                            .map(name -> name + "(x)"),
                    Stream.of(
                                    "COVAR_POP",
                                    "COVAR_SAMP",
                                    "CORR",
                                    "REGR_COUNT",
                                    "REGR_SLOPE",
                                    "REGR_INTERCEPT",
                                    "REGR_R2",
                                    "REGR_AVGX",
                                    "REGR_AVGY",
                                    "REGR_SXX",
                                    "REGR_SYY",
                                    "REGR_SXY",
                                    "INVERSE_VARIANCE_AVG",
                                    "REDUCED_CHI2",
                                    "ARG_MIN",
                                    "ARG_MAX")
                            .map(name -> name + "(x, y)"),
                    Stream.of("BOOL_AND(x > 0)", "BOOL_OR(x > 0)", "BIT_AND(n)", "BIT_OR(n)", "BIT_XOR(n)"))
            .flatMap(calls -> calls)
            .toList();

    private static final List<String> VALUE_RETAINING_CALLS = List.of(
            "MEDIAN(x)",
            "PERCENTILE_DISC(0.3) WITHIN GROUP (ORDER BY x)",
            "MODE(x)",
            "MAD(x)",
            "STETSON_K(x, y)",
            "VON_NEUMANN_ETA(n, x)",
            "COUNT(DISTINCT x)",
            "LEAST_SQUARES(n, 1, p -> p[1] * SQRT(n + p[2]), ARRAY[1, 1])",
            "LOMB_SCARGLE_PERIOD(n, n, 1, 1e4, 2e4)",
            "LOMB_SCARGLE_POWER(n, n, 1, 1e4, 2e4)");

    private static final List<String> TEXT_CALLS = List.of(
            "MIN(text)",
            "MAX(text)",
            "MODE(text)",
            "ARG_MIN(text, n)",
            "ARG_MAX(n, text)",
            "COUNT(DISTINCT text)",
            "COUNT(numbers)",
            "ARRAY_AGG(text)");

    static final String WIDE_ROW_ALIAS = "wide_row";
    private static final int MEASUREMENT_COUNT = 8000;
    /** One batch of this many large values exceeds the heap of {@link #main}. */
    private static final int REPETITION_COUNT = 3000;

    private final InMemoryRelease release;

    LargeValueQueries(int largeRowCount) {
        Random random = new Random(1);
        release = new InMemoryRelease(
                "dr1",
                List.of(
                        createTable(
                                "large",
                                List.of(
                                        new ColumnSchema("id", DataType.INTEGER),
                                        new ColumnSchema("text", DataType.VARCHAR),
                                        new ColumnSchema("number_text", DataType.VARCHAR),
                                        new ColumnSchema("list_text", DataType.VARCHAR),
                                        new ColumnSchema("numbers", DataType.DOUBLE_ARRAY),
                                        new ColumnSchema("region_text", DataType.VARCHAR),
                                        new ColumnSchema("footprint", DataType.VARCHAR)
                                                .withGeometryType(GeometryType.REGION)),
                                IntStream.range(0, largeRowCount)
                                        .mapToObj(LargeValueQueries::createLargeRow)
                                        .toList()),
                        createTable(
                                "measurement",
                                List.of(
                                        new ColumnSchema("n", DataType.INTEGER),
                                        new ColumnSchema("x", DataType.DOUBLE),
                                        new ColumnSchema("y", DataType.DOUBLE)),
                                IntStream.range(0, MEASUREMENT_COUNT)
                                        .mapToObj(n ->
                                                List.<Object>of(n, drawNumber(random), Math.abs(drawNumber(random))))
                                        .toList())),
                0,
                0);
    }

    /** Runs the {@code arguments}, or else {@link #listMemoryQueries}, in a process whose heap is too small for what they would hold without reserving it. */
    public static void main(String[] arguments) {
        LargeValueQueries queries = new LargeValueQueries(2);
        for (String sql : arguments.length > 0 ? List.of(arguments) : listMemoryQueries()) {
            System.out.println(sql);
            try {
                var _ = PlanRunner.execute(queries.release, queries.planQuery(sql), 1, MEMORY_BYTES);
            } catch (SkyshardException failure) {
                // Only a text that differs by row may exceed the limit of one batch, and only selected arrays that of
                // one row.
                if (failure.getCode() != ErrorCode.LIMIT_EXCEEDED
                        || !(sql.contains("(text, n") || sql.contains(WIDE_ROW_ALIAS))) {
                    throw failure;
                }
                System.out.println(failure.getMessage());
            }
        }
    }

    static List<String> listMemoryQueries() {
        String repeatedRows = "(SELECT * FROM measurement JOIN large ON MOD(n, 2) = id WHERE n < %d) AS repeated"
                .formatted(REPETITION_COUNT);
        List<String> queries = new ArrayList<>();
        EXPRESSIONS.forEach(expression -> queries.add("SELECT COUNT(%s) FROM %s".formatted(expression, repeatedRows)));
        queries.add("SELECT %s FROM %s"
                .formatted(
                        IntStream.range(0, 8)
                                .mapToObj("SUM(ARRAY_MAX(ARRAY_SLICE(numbers, n + %d, n + 2000)))"::formatted)
                                .collect(Collectors.joining(", ")),
                        repeatedRows));
        queries.add("SELECT COUNT(DISTINCT ARRAY_SLICE(numbers, n + 1, 8192)) FROM " + repeatedRows);
        queries.addAll(listRetainingQueries(repeatedRows));
        String longArray =
                "(SELECT ARRAY_AGG(a.n * 100 + b.n + 0.5) AS numbers FROM measurement AS a, measurement AS b WHERE b.n < 50) AS t";
        for (String call : List.of(
                "CARDINALITY(ARRAY_SLICE(numbers, %d, -1))",
                "CARDINALITY(CASE WHEN numbers[1] > 0 THEN ARRAY_SLICE(numbers, %d, -1) END)",
                "ARRAY_SLICE(numbers, %d, -1) AS " + WIDE_ROW_ALIAS)) {
            queries.add("SELECT %s FROM %s"
                    .formatted(
                            IntStream.range(1, 101).mapToObj(call::formatted).collect(Collectors.joining(", ")),
                            longArray));
        }
        TEXT_CALLS.forEach(call -> queries.add(
                "SELECT COUNT(v) FROM (SELECT %s AS v FROM %s GROUP BY n) AS t".formatted(call, repeatedRows)));
        for (String call : List.of("MODE(text)", "MAX(text)", "ARG_MAX(numbers, x)", "COUNT(DISTINCT text)")) {
            queries.add("SELECT COUNT(v) FROM (SELECT %s OVER (ORDER BY n ROWS 2 PRECEDING) AS v FROM %s) AS t"
                    .formatted(call, repeatedRows));
        }
        for (String call : COMBINABLE_CALLS) {
            queries.add(
                    "SELECT COUNT(v) FROM (SELECT %s OVER (ORDER BY n ROWS BETWEEN 2000 PRECEDING AND 2000 FOLLOWING EXCLUDE TIES) AS v FROM measurement) AS t"
                            .formatted(call));
        }
        for (String call : VALUE_RETAINING_CALLS) {
            queries.add("SELECT %s FROM measurement".formatted(call));
        }
        queries.add(
                "SELECT %s FROM (SELECT a.n * 100 + b.n AS n FROM measurement AS a, measurement AS b WHERE b.n < 100) AS t"
                        .formatted(IntStream.range(0, 6)
                                .mapToObj("CARDINALITY(ARRAY_AGG(n + %d.5 ORDER BY n))"::formatted)
                                .collect(Collectors.joining(", "))));
        return queries;
    }

    /** Operators that retain long values from many batches. The values differ by row, and together exceed the heap. */
    private static List<String> listRetainingQueries(String repeatedRows) {
        String slices = "(SELECT n, ARRAY_SLICE(numbers, n + 1, 8192) AS a FROM %s) AS slices".formatted(repeatedRows);
        String texts = "(SELECT n, CAST(ARRAY_SLICE(numbers, n + 1, n + 2000) AS VARCHAR) AS s FROM %s) AS texts"
                .formatted(repeatedRows);
        return List.of(
                "SELECT COUNT(a) FROM (SELECT a FROM %1$s INTERSECT SELECT a FROM %1$s) AS t".formatted(slices),
                "SELECT COUNT(v) FROM (SELECT MAX(s) OVER (ORDER BY n ROWS 2 PRECEDING) AS v FROM %s) AS t"
                        .formatted(texts),
                "SELECT SUM(v) FROM (SELECT COUNT(DISTINCT a) OVER (ORDER BY n ROWS 1000 PRECEDING) AS v FROM %s) AS t"
                        .formatted(slices),
                // The long arrays follow enough short ones to spill the partition.
                "SELECT SUM(a[v]) FROM (SELECT a, ROW_NUMBER() OVER (ORDER BY n) AS v FROM (SELECT m.n * 5 + b.n AS n, ARRAY_SLICE(short_or_long, b.n + 1, 8192 - MOD(m.n, 99)) AS a FROM (SELECT n, ARRAY_SLICE(numbers, 1, CASE WHEN n < 7400 THEN 6 ELSE 8192 END) AS short_or_long FROM measurement JOIN large ON MOD(n, 2) = id) AS m, measurement AS b WHERE b.n < 5) AS slices) AS t");
    }

    InMemoryRelease getRelease() {
        return release;
    }

    QueryPlan planQuery(String sql) {
        return new Planner(PlannerOptions.DEFAULT)
                .plan(sql, release.createPlanningContext(2))
                .plan();
    }

    private static double drawNumber(Random random) {
        return random.nextGaussian() * (random.nextInt(100) == 0 ? Math.pow(10, random.nextInt(-150, 150)) : 1);
    }

    private static List<Object> createLargeRow(int id) {
        ByteBuffer numbers = ByteBuffer.allocate(VALUE_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        while (numbers.hasRemaining()) {
            numbers.putDouble(-1 - id - numbers.position() / 7.0);
        }
        int vertexCount = 400;
        String polygon = IntStream.range(0, vertexCount)
                .mapToDouble(vertex -> 2 * Math.PI * vertex / vertexCount)
                .mapToObj(angle -> (360 + (2 + id / 100.0) * Math.cos(angle)) % 360 + " " + 2 * Math.sin(angle))
                .collect(Collectors.joining(" ", "POLYGON ICRS ", ""));
        String text = id + "a".repeat(VALUE_BYTES);
        return List.of(id, text, id + " ".repeat(VALUE_BYTES), "[" + text + "]", numbers.array(), polygon, polygon);
    }

    static InMemoryRelease.Table createTable(String name, List<ColumnSchema> columns, List<List<Object>> rows) {
        return new InMemoryRelease.Table(
                new TableSchema(name, TableKind.REPLICATED, "", columns, -1, -1, -1, "", 0, List.of()), rows);
    }
}
