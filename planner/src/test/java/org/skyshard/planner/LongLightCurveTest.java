package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multisets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.plan.QueryPlan;
import org.skyshard.planner.api.PlannerOptions;

/** Shared scans of long, ordered light curves with dictionaries give the results of the same rows in a plain, shuffled table. */
class LongLightCurveTest {
    private static final int QUERY_COUNT = 30;
    private static final List<String> VALUES = List.of(
            "d.flux",
            "d.flux",
            "d.error",
            "d.mjd",
            "d.detector",
            "d.flags",
            "o.mean_flux",
            "o.tract",
            "v.seeing",
            "d.flux / (d.error * d.error)",
            "1 / (d.error - 2)",
            "ABS(d.flux - o.mean_flux) / 3",
            "5 - SQRT(d.flux)",
            "-d.mjd * v.seeing + 0.1",
            "31.4 - 2.5 * LOG10(d.flux)",
            "CASE WHEN d.flags = 0 THEN 1 ELSE 0 END",
            "d.flux * 1e200");
    private static final List<String> KEYS = List.of(
            "d.object_id",
            "d.object_id",
            "d.band",
            "d.band",
            "v.band",
            "o.tract",
            "FLOOR(o.mean_flux / 50)",
            "d.detector",
            "d.flags",
            "d.visit_id",
            "FLOOR(v.seeing * 5)",
            "FLOOR(d.mjd / 300)",
            "FLOOR(d.error * 2 - o.tract)",
            "FLOOR(d.flux / 100)",
            "FLOOR(LOG10(d.flux) * 2)",
            "ROUND(d.error)",
            "ROUND(d.error) / 2");
    private static final List<String> CONDITIONS = List.of(
            "d.band = 'g'",
            "d.band <> 'r'",
            "d.flags = 0",
            "d.flux > 3 * d.error",
            "d.flux BETWEEN -1000 AND 100000",
            "d.mjd < 60700",
            "o.tract < 3",
            "o.mean_flux > 80",
            "v.seeing < 1.2",
            "v.seeing > 0.7");
    private static final List<String> CALLS = List.of(
            "COUNT(*)",
            "COUNT(%s)",
            "COUNT(d.band)",
            "SUM(%s)",
            "AVG(%s)",
            "AVG(%s)",
            "VAR_POP(%s)",
            "STDDEV_SAMP(%s)",
            "MIN(%s)",
            "MAX(%s)",
            "CORR(%s, %s)",
            "REGR_SLOPE(%s, %s)",
            "REGR_COUNT(%s, %s)");

    /** {@code $v} is a value, and {@code $w} a window. */
    private static final List<String> WINDOW_CALLS = List.of(
            "LAG($v) OVER ($w)",
            "LEAD($v, 3) OVER ($w)",
            "ROW_NUMBER() OVER ($w)",
            "RANK() OVER ($w)",
            "AVG($v) OVER ($w ROWS BETWEEN 2 PRECEDING AND 2 FOLLOWING)",
            "SUM($v) OVER ($w)",
            "STDDEV_SAMP($v) OVER ($w ROWS BETWEEN 9 PRECEDING AND 1 PRECEDING)");

    private static final List<String> ORDER_KEYS =
            List.of("d.mjd", "d.mjd", "d.mjd DESC", "d.visit_id", "v.seeing", "FLOOR(d.mjd / 40)", "SQRT(d.mjd)");

    static LongStream listSeeds() {
        return LongStream.range(0, Integer.getInteger("light_curve.rounds", 4));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void aggregatesAsShuffledRows(long seed) {
        Random random = new Random(seed);
        verifyQueries(
                createRelease(random, seed % 2 == 1, false),
                random,
                QUERY_COUNT,
                LongLightCurveTest::createSimilarQueries);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void ordersAndJoinsAsShuffledRows(long seed) {
        Random random = new Random(seed);
        verifyQueries(
                createRelease(random, seed % 2 == 1, true),
                random,
                36,
                _ -> Stream.generate(() -> createCurveQuery(random))
                        .limit(random.nextInt(1, 6))
                        .toList());
    }

    /** Verifies the first query of each list that {@code generator} returns, in a pass with the others. */
    private static void verifyQueries(
            InMemoryRelease release, Random random, int queryCount, Function<Random, List<String>> generator) {
        InMemoryRelease reference = createShuffledRelease(release, random);
        Map<FaultInjectingRunner.Fault, Integer> faultCounts = new EnumMap<>(FaultInjectingRunner.Fault.class);
        for (int index = 0; index < queryCount; index++) {
            List<String> statements = generator.apply(random);
            List<QueryPlan> plans = statements.stream()
                    .map(sql -> new Planner(PlannerOptions.DEFAULT)
                            .plan(sql, release.createPlanningContext(2))
                            .plan())
                    .toList();
            List<List<Object>> expected =
                    PlanRunner.execute(reference, PlannerOptions.DEFAULT, statements.getFirst(), index);
            List<QueryPlan> others = plans.subList(1, plans.size());
            long memoryBytes = index % 7 == 0 ? 200_000 : 1 << 28;
            List<List<Object>> actual = index % 3 == 0
                    ? new FaultInjectingRunner(release, index, faultCounts)
                            .executePlan(plans.getFirst(), others, memoryBytes)
                    : new SharedPlanRunner(release, index).executePlan(plans.getFirst(), others, memoryBytes);
            assertThat(Multisets.difference(HashMultiset.create(expected), HashMultiset.create(actual)).stream()
                            .limit(3))
                    .as("rows that %s lacks", statements)
                    .isEmpty();
            assertThat(actual.size()).as("rows of %s", statements).isEqualTo(expected.size());
        }
        assertThat(faultCounts).isNotEmpty();
    }

    /** The queries have the same aggregates and mostly the same conditions and keys, so that they share expressions and buffers. */
    private static List<String> createSimilarQueries(Random random) {
        List<String> calls = Stream.generate(() -> {
                    String call = choose(random, CALLS).formatted(choose(random, VALUES), choose(random, VALUES));
                    return random.nextInt(6) > 0 ? call : call + " FILTER (WHERE " + choose(random, CONDITIONS) + ")";
                })
                .limit(random.nextInt(1, 4))
                .toList();
        List<String> keys = chooseSome(random, KEYS, 3);
        List<String> conditions = chooseSome(random, CONDITIONS, 3);
        List<String> statements = new ArrayList<>();
        for (int count = random.nextInt(1, 5); statements.size() < count; ) {
            statements.add(createQuery(
                    calls,
                    Stream.concat(keys.stream(), chooseSome(random, KEYS.subList(5, 7), 2).stream())
                            .toList(),
                    Stream.concat(conditions.stream(), chooseSome(random, CONDITIONS.subList(6, 10), 2).stream())
                            .toList(),
                    random.nextBoolean()));
        }
        return statements;
    }

    /** Returns a window, a join of light curves with their own statistics, or an aggregate of distinct or extreme rows. */
    private static String createCurveQuery(Random random) {
        String keys = random.nextBoolean() ? "d.object_id" : "d.object_id, d.band";
        String value = choose(random, VALUES);
        String source =
                " FROM detection AS d LEFT JOIN object AS o ON o.object_id = d.object_id LEFT JOIN visit AS v ON v.visit_id = d.visit_id";
        String filter = chooseSome(random, CONDITIONS, 3).stream()
                .map(condition -> " AND " + condition)
                .collect(Collectors.joining("", " WHERE TRUE", ""));
        return switch (random.nextInt(7)) {
            case 0, 1 ->
                "SELECT d.object_id, COUNT(*), SUM(d.flux - s.mean)" + source
                        + " JOIN (SELECT %s, AVG(flux) AS mean FROM detection AS d GROUP BY %1$s HAVING MAX(flux) > 150) AS s ON s.object_id = d.object_id"
                                .formatted(keys)
                        + (keys.contains("band") ? " AND s.band = d.band" : "")
                        + (random.nextBoolean() ? " AND d.flux > s.mean" : "")
                        + filter + " GROUP BY 1";
            case 2 ->
                "SELECT %s, COUNT(DISTINCT d.object_id) FILTER (WHERE %s), COUNT(DISTINCT o.tract)"
                                .formatted(choose(random, KEYS), choose(random, CONDITIONS))
                        + source + filter + " GROUP BY 1";
            case 3 ->
                "SELECT %s, ARG_MAX(d.mjd, %s), ARG_MIN(d.flux, %2$s)".formatted(keys, value) + source + filter
                        + " GROUP BY " + keys;
            default ->
                "SELECT d.object_id, d.visit_id, "
                        + choose(random, WINDOW_CALLS)
                                .replace("$v", value)
                                .replace(
                                        "$w",
                                        "PARTITION BY %s ORDER BY %s, d.visit_id"
                                                .formatted(keys, choose(random, ORDER_KEYS)))
                        + source + filter;
        };
    }

    /** With {@code countsGroups}, a second aggregate by object relies on the first one's clusters. */
    private static String createQuery(
            List<String> calls, List<String> keys, List<String> conditions, boolean countsGroups) {
        List<String> columns = Stream.concat(keys.stream(), calls.stream()).toList();
        String text = String.join(" ", columns) + String.join(" ", conditions);
        String sql = "SELECT "
                + String.join(
                        ", ",
                        IntStream.range(0, columns.size())
                                .mapToObj(index -> columns.get(index) + " AS c" + index)
                                .toList())
                + " FROM detection AS d"
                + (text.contains("o.") ? " JOIN object AS o ON o.object_id = d.object_id" : "")
                + (text.contains("v.") ? " JOIN visit AS v ON v.visit_id = d.visit_id" : "")
                + (conditions.isEmpty() ? "" : " WHERE " + String.join(" AND ", conditions))
                + (keys.isEmpty() ? "" : " GROUP BY " + String.join(", ", keys));
        int idIndex = keys.indexOf("d.object_id");
        return idIndex < 0 || !countsGroups
                ? sql
                : "SELECT c%d, COUNT(*), MAX(c%d) FROM (%s) AS g GROUP BY 1".formatted(idIndex, keys.size(), sql);
    }

    private static List<String> chooseSome(Random random, List<String> choices, int countLimit) {
        return Stream.generate(() -> choose(random, choices))
                .limit(random.nextInt(countLimit))
                .distinct()
                .toList();
    }

    private static String choose(Random random, List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** One light curve overflows a cell. With {@code hasOutliers}, a few values have extreme magnitudes, and a few integers are NULL. */
    private static InMemoryRelease createRelease(Random random, boolean hasOutliers, boolean hasDistinctVisits) {
        int visitCount = hasDistinctVisits ? 700 : 62;
        List<Integer> visitOrder =
                new ArrayList<>(IntStream.range(0, visitCount).boxed().toList());
        List<List<Object>> objects = new ArrayList<>();
        List<List<Object>> detections = new ArrayList<>();
        for (long id = 0; id < 64; id++) {
            double meanFlux = 100 * Math.exp(random.nextGaussian());
            // The other IDs are those of orphans.
            if (id < 62) {
                objects.add(Arrays.asList(
                        id, id % 13 == 0 ? null : (float) meanFlux, id % 17 == 0 ? null : random.nextInt(5)));
            }
            Collections.shuffle(visitOrder, random);
            int count = id == 1 && !hasDistinctVisits ? 12_000 : id % 9 == 0 ? (int) id % 2 : random.nextInt(700);
            for (int index = 0; index < count; index++) {
                int visit = hasDistinctVisits ? visitOrder.get(index) : random.nextInt(visitCount);
                boolean isOutlier = hasOutliers && random.nextInt(1500) == 0;
                detections.add(Arrays.asList(
                        id,
                        visit,
                        // The bands of an appended light curve start again.
                        List.of("g", "r", "i").get(index * (id % 4 == 0 ? 6 : 3) / count % 3),
                        60_000 + visit * (hasDistinctVisits ? 1.503 : 17.03),
                        createFlux(random, id == 1 ? 1023 : meanFlux, isOutlier),
                        index % 50 == 0 ? 2f : id == 1 ? 3.99f : random.nextFloat(0.5f, 4),
                        id == 1 ? 7 : isOutlier ? Integer.MIN_VALUE + index : random.nextInt(9),
                        isOutlier && random.nextBoolean() ? null : random.nextInt(8) / 6));
            }
        }
        List<List<Object>> visits = IntStream.range(0, visitCount - 2)
                .mapToObj(visit -> Arrays.<Object>asList(
                        visit, visit == 9 ? null : random.nextDouble(0.5, 1.5), visit < 30 ? "g" : "r"))
                .toList();
        InMemoryRelease release = new InMemoryRelease(
                "dr1",
                List.of(
                        createTable(
                                "object",
                                TableKind.PARTITIONED,
                                "object_id BIGINT,mean_flux REAL,tract INTEGER",
                                objects),
                        createTable(
                                "detection",
                                TableKind.CHILD,
                                "object_id BIGINT,visit_id INTEGER,band VARCHAR,mjd DOUBLE,flux REAL,error REAL,"
                                        + "detector INTEGER,flags SMALLINT",
                                detections),
                        createTable(
                                "visit", TableKind.REPLICATED, "visit_id INTEGER,seeing DOUBLE,band VARCHAR", visits)),
                0.001,
                0);
        release.enableDictionaries();
        return release;
    }

    private static InMemoryRelease createShuffledRelease(InMemoryRelease release, Random random) {
        List<InMemoryRelease.Table> tables = new ArrayList<>();
        for (String name : List.of("object", "detection", "visit")) {
            List<List<Object>> rows = new ArrayList<>(release.getTable(name).rows());
            Collections.shuffle(rows, random);
            String columns = release.getTable(name).schema().columns().stream()
                    .map(column -> column.name() + " " + column.type().name())
                    .collect(Collectors.joining(","));
            tables.add(createTable(
                    name, name.equals("object") ? TableKind.PARTITIONED : TableKind.REPLICATED, columns, rows));
        }
        return new InMemoryRelease("dr1", tables, 0.001, 0);
    }

    private static @Nullable Float createFlux(Random random, double mean, boolean isOutlier) {
        if (isOutlier) {
            List<Float> outliers = List.of(
                    Float.POSITIVE_INFINITY, Float.NEGATIVE_INFINITY, Float.MIN_VALUE, -3e38f, 1e-12f, 7e9f, -0f);
            return outliers.get(random.nextInt(outliers.size()));
        }
        return random.nextInt(100) == 0 ? null : (float) (mean + 40 * random.nextGaussian());
    }

    private static InMemoryRelease.Table createTable(
            String name, TableKind kind, String columns, List<List<Object>> rows) {
        return new InMemoryRelease.Table(
                new TableSchema(
                        name,
                        kind,
                        "",
                        Stream.of(columns.split(","))
                                .map(column -> column.split(" "))
                                .map(words -> new ColumnSchema(words[0], DataType.valueOf(words[1])))
                                .toList(),
                        kind == TableKind.REPLICATED ? TableSchema.NO_COLUMN : 0,
                        TableSchema.NO_COLUMN,
                        TableSchema.NO_COLUMN,
                        kind == TableKind.CHILD ? "object" : "",
                        0,
                        List.of()),
                rows);
    }
}
