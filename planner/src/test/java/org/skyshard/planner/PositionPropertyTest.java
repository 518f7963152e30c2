package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.skyshard.common.DataType;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.planner.api.PlannedQuery;

/** Through random expressions and stored results, a position or a radius keeps its meaning, or is refused with a correction that works. */
class PositionPropertyTest {
    private static final int QUERY_COUNT = Integer.getInteger("position.queries", 120);
    private static final double LONGITUDE = 40;
    private static final double LATITUDE = 25;
    private static final double RADIUS_DEGREES = 0.01;

    /** The steps that store the result so far as a table. */
    private static final String PERSONAL_TABLE = "personal table";

    private static final String UPLOAD = "upload";

    private record AngleUnit(String name, double degrees) {}

    private static final List<AngleUnit> UNITS = List.of(
            new AngleUnit("deg", 1),
            new AngleUnit("rad", 180 / Math.PI),
            new AngleUnit("hourangle", 15),
            new AngleUnit("arcmin", 1 / 60.0),
            new AngleUnit("arcseconds", 1 / 3600.0),
            new AngleUnit("mas", 1 / 3.6e6),
            new AngleUnit("uas", 1 / 3.6e9));

    /** Each has the value of a positive {@code $v}. */
    private static final List<String> EXPRESSIONS = List.of(
            "COALESCE($v, NULL)",
            "CASE WHEN id < 0 THEN NULL ELSE $v END",
            "NULLIF($v, -1)",
            "GREATEST($v, 0)",
            "ABS(-$v)",
            "($v + $v) / 2",
            "0.5 * $v * 2",
            "$v * id",
            "$v + 0 * id",
            "ROUND($v, 12)",
            "CAST($v AS DOUBLE)",
            "CAST(CAST($v AS VARCHAR) AS DOUBLE)",
            "(SELECT $v)",
            "(ARRAY[$v, size])[1]",
            "ARRAY_AVG(ARRAY[$v, $v])",
            "SUM($v) OVER (PARTITION BY id)",
            "LAG($v, 1, $v) OVER (ORDER BY id)",
            "SQRT($v * $v)",
            "POWER(POWER($v, 2), 0.5)",
            "EXP(LN($v))",
            "POWER(10, AVG(LOG10($v)) OVER ())",
            "(SELECT REGR_INTERCEPT(e, n) FROM UNNEST(ARRAY[$v, $v], ARRAY[1, 2]) u (e, n))");

    /** Likewise, but a deviation is no position. */
    private static final List<String> DEVIATIONS = List.of(
            "(SELECT SQRT(VAR_POP(e)) FROM UNNEST(ARRAY[$v, -$v]) u (e))",
            "(SELECT STDDEV_POP(2 * e) / 2 FROM UNNEST(ARRAY[$v, -$v]) u (e))");

    /** Each keeps the row of {@code $t}. */
    private static final List<String> QUERIES = List.of(
            "SELECT id, size, MEDIAN(x) AS x, MEDIAN(y) AS y FROM $t GROUP BY id, size",
            "SELECT id, size, x, y FROM $t UNION ALL SELECT 0, NULL, NULL, NULL WHERE FALSE",
            "SELECT * FROM $t INTERSECT SELECT * FROM $t",
            "SELECT id, size, p AS x, q AS y FROM $t, LATERAL (VALUES (x, y)) v (p, q)",
            "SELECT id, size, a[1] AS x, a[2] AS y FROM (SELECT id, size, ARRAY[x, y, size] AS a FROM $t) s");

    private static final List<String> POINTS = List.of(
            "POINT(x, y)",
            "CENTROID(CIRCLE(x, y, 1))",
            "CAST(x || ' ' || y AS POINT)",
            "CENTROID(REGION(CONCAT('CIRCLE ', CAST(x AS VARCHAR), ' ', y, ' 1')))");

    private static final Pattern DIVISOR = Pattern.compile("or column / (\\S+)\\. ");

    @Test
    void keepsAPositionOrGivesACorrection() {
        Random random = new Random(1);
        int answerCount = 0;
        for (int index = 0; index < QUERY_COUNT; index++) {
            AngleUnit unit = UNITS.get(random.nextInt(UNITS.size() - 1));
            boolean isGalactic = random.nextInt(4) > 0;
            InMemoryRelease.Table table = createTable(
                    unit,
                    isGalactic ? List.of("pos.galactic.lon", "pos.galactic.lat") : List.of("pos.eq.ra", "pos.eq.dec"),
                    LONGITUDE,
                    LATITUDE);
            List<String> steps = chooseSteps(random, EXPRESSIONS);
            String system = isGalactic ? "'GALACTIC'" : "'ICRS'";
            String template = "SELECT DISTANCE(%s, POINT(" + system
                    + ", 40, 25)) < 1e-6 AND DISTANCE(%1$s, POINT('ECLIPTIC', 0, 0)) > 0 FROM $t";
            String test = template.formatted(choose(random, POINTS));
            String conversion = "$v";
            String error = findError(table, conversion, steps, test);
            answerCount += error == null ? 1 : 0;
            if (error != null && unit.degrees() != 1 && error.contains("IN_UNIT(column, 'deg')")) {
                conversion = "IN_UNIT($v, 'deg')";
                error = findError(table, conversion, steps, test);
            }
            if (error != null && error.contains("declare the system")) {
                error = findError(table, conversion, steps, template.formatted("POINT(" + system + ", x, y)"));
            }
            assertThat(error).as("%s %s %s", unit, steps, test).isNull();
        }
        assertThat(answerCount).isBetween(QUERY_COUNT / 4, QUERY_COUNT * 9 / 10);
    }

    @Test
    void keepsARadiusOrGivesACorrection() {
        Random random = new Random(2);
        for (int index = 0; index < QUERY_COUNT; index++) {
            AngleUnit unit = choose(random, UNITS);
            InMemoryRelease.Table table = createTable(unit, List.of("", ""), RADIUS_DEGREES, RADIUS_DEGREES);
            List<String> steps = chooseSteps(random, random.nextInt(5) == 0 ? DEVIATIONS : EXPRESSIONS);
            String test = choose(
                    random,
                    List.of(
                            "SELECT DISTANCE(0, 0, 0, 0.0099) < x AND DISTANCE(0, 0, 0, 0.0101) > x FROM $t",
                            "SELECT ABS(AREA(CIRCLE(0, 0, x)) / AREA(CIRCLE(0, 0, 0.01)) - 1) < 1e-3 FROM $t",
                            "SELECT scisql_s2PtInCircle(0, 0.0099, 0, 0, x) > scisql_s2PtInCircle(0, 0.0101, 0, 0, x) FROM $t"));
            String error = findError(table, "$v", steps, test);
            assertThat(error == null).as("%s %s: %s", steps, unit, error).isEqualTo(unit.degrees() == 1);
            if (error != null) {
                Matcher divisor = DIVISOR.matcher(error);
                assertThat(divisor.find()).as(error).isTrue();
                for (String correction : List.of("IN_UNIT($v, 'deg')", "$v / " + divisor.group(1))) {
                    assertThat(findError(table, correction, steps, test))
                            .as("%s %s", correction, steps)
                            .isNull();
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT POINT(x + size, y) FROM $t",
                "SELECT scisql_s2PtInCircle(x, y, 40, 25, 1) FROM (SELECT IN_UNIT(x, 'rad') * id AS x, y FROM $t) s",
                "SELECT scisql_s2PtInEllipse(x, y, 40, 25, IN_UNIT(size, 'arcmin'), 1, 0) FROM $t",
                "SELECT AREA(REGION('CIRCLE GALACTIC 1 2 ' || size / 2)) FROM $t",
                "SELECT AREA(REGION(g)) FROM (SELECT 'CIRCLE 1 2 ' || size AS g FROM $t) s"
            })
    void rejectsAnAngleInAnotherUnit(String query) {
        assertThatThrownBy(() -> executeQuery(createGalacticTable(), query))
                .hasMessageContaining("IN_UNIT(column, 'deg')");
    }

    @ParameterizedTest
    @ValueSource(strings = {"hourangle", "h"})
    void rejectsHoursInSciSql(String unit) {
        InMemoryRelease.Table table =
                createTable(new AngleUnit(unit, 15), List.of("pos.eq.ra", "pos.eq.dec"), LONGITUDE, LATITUDE);
        String test = "SELECT scisql_s2PtInCircle(x, y, 40, 25, 0.1) = 1 FROM $t";
        assertThat(findError(table, "$v", List.of(), test)).contains("IN_UNIT(column, 'deg')");
        assertThat(findError(table, "IN_UNIT($v, 'deg')", List.of(), test)).isNull();
    }

    @Test
    void recommendsOnlyAFactorForAnUnconfirmedUnit() {
        InMemoryRelease.Table table =
                createTable(new AngleUnit("h?", 15), List.of("pos.eq.ra", "pos.eq.dec"), LONGITUDE, LATITUDE);
        String test = "SELECT DISTANCE(x, y, 40, 25) < 1e-6 FROM $t";
        assertThat(findError(table, "$v", List.of(), test))
                .contains("column * 15")
                .doesNotContain("IN_UNIT");
        assertThat(findError(table, "$v * 15", List.of(), test)).isNull();
    }

    @Test
    void rejectsSeveralFramesInSciSql() {
        assertThatThrownBy(() -> executeQuery(
                        createGalacticTable(),
                        "SELECT scisql_angSep(x, y, ra, dec) FROM $t, (VALUES (1.0, 2.0)) v (ra, dec)"))
                .hasMessageContaining("use DISTANCE or CONTAINS");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            POINT(x + size / 3600 - 0.01, y); $t
            POINT(a[1], a[2]); (SELECT ARRAY[x, y, size] AS a FROM $t) s
            CENTROID(CIRCLE(a[1], a[2], IN_UNIT(a[3], 'deg'))); (SELECT ARRAY[x, y, size] AS a FROM $t) s
            CENTROID(REGION(g)); (SELECT 'CIRCLE ' || x || ' ' || y || ' ' || size / 3600 AS g FROM $t) s
            CENTROID(REGION('CIRCLE GALACTIC ' || l || ' ' || b || ' 1')); (VALUES (40.0, 25.0)) v (l, b)
            """)
    void acceptsACorrectPosition(String point, String source) {
        assertThat(executeQuery(
                        createGalacticTable(),
                        "SELECT DISTANCE(" + point + ", POINT(ra, dec)) < 1e-3 FROM " + source
                                + ", (VALUES (262.97703, 16.97524)) e (ra, dec)"))
                .containsExactly(List.of(true));
    }

    /** Each bound is 0.01 degrees. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            | 3600 | size / factor
            arcsec/deg | 3600 | size / factor
            kpc/arcsec | 2 | 72 / factor / 3600
            arcsec/pix | 0.2 | 180 * factor / 3600
            mas/yr | 1000 | factor * 1e-5
            """)
    void acceptsAFactorFromAColumn(@Nullable String unit, double factor, String bound) {
        InMemoryRelease.Table table = createTable(
                List.of(
                        new ColumnSchema("size", DataType.DOUBLE, "arcsec", "", ""),
                        new ColumnSchema("factor", DataType.DOUBLE, unit == null ? "" : unit, "", "")),
                List.of(List.of(36.0, factor)));
        String query = "SELECT DISTANCE(0, 0, 0, 0.0099) < %1$s AND DISTANCE(0, 0, 0, 0.0101) > %1$s FROM $t";
        assertThat(executeQuery(table, query.formatted(bound))).containsExactly(List.of(true));
        if (bound.endsWith(" / 3600")) {
            assertThatThrownBy(() -> executeQuery(table, query.formatted(bound.replace(" / 3600", ""))))
                    .hasMessageContaining("must be in degrees");
        }
    }

    /** WRONG60. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "pmra, parallax",
                "parallax, pmra",
                "pmra - 0.01, size + 0.01",
                "mag, size",
                "color, parallax",
                "parallax, size",
                "2, parallax"
            })
    void convertsNoAxisOfADiagram(String axes) {
        String query = "SELECT CONTAINS(POINT(%1$s), CIRCLE(2, 2, 0.1)) = 1 AND DISTANCE(%1$s, 2, 2) < 0.1 FROM $t"
                .formatted(axes);
        assertThat(executeQuery(createDiagramTable(), query)).containsExactly(List.of(true));
    }

    @Test
    void rejectsASmallAngleBesideAColumnWithoutAUnit() {
        assertThatThrownBy(() -> executeQuery(createDiagramTable(), "SELECT POINT(color, size) FROM $t"))
                .hasMessageContaining("size is in arcseconds, and the other has no unit");
        assertThat(executeQuery(
                        createDiagramTable(), "SELECT COORD2(POINT(color, IN_UNIT(size, 'deg'))) < 0.001 FROM $t"))
                .containsExactly(List.of(true));
    }

    private static InMemoryRelease.Table createDiagramTable() {
        return createTable(
                List.of(
                        new ColumnSchema("pmra", DataType.DOUBLE, "mas/yr", "", ""),
                        new ColumnSchema("parallax", DataType.DOUBLE, "mas", "", ""),
                        new ColumnSchema("size", DataType.DOUBLE, "arcsec", "", ""),
                        new ColumnSchema("mag", DataType.DOUBLE, "mag", "", ""),
                        new ColumnSchema("color", DataType.DOUBLE)),
                List.of(List.of(2.0, 2.0, 2.0, 2.0, 2.0)));
    }

    @Test
    void rejectsAFactorFromAColumnThatIsNoConversion() {
        InMemoryRelease.Table table = createTable(
                List.of(
                        new ColumnSchema("fwhm", DataType.DOUBLE, "arcsec", "", ""),
                        new ColumnSchema("snr", DataType.DOUBLE)),
                List.of(List.of(1.0, 730.0)));
        assertThatThrownBy(() -> executeQuery(table, "SELECT CIRCLE(0, 0, fwhm / snr) FROM $t"))
                .hasMessageContaining("must be in degrees");
    }

    /** The factors vary by row, or are aggregates. Each bound is from 0.005 to 0.03 degrees. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT $test size * weight FROM $t",
                "SELECT $test size / divisor FROM $t",
                "SELECT $test size / scale FROM (SELECT size, divisor AS scale FROM $t) s",
                "SELECT $test MAX(size) / AVG(divisor) FROM $t",
                "SELECT $test size * MAX(weight) OVER () FROM $t",
                "SELECT $test size / (SELECT AVG(divisor) FROM $t) FROM $t",
                "SELECT $test size / (SELECT MAX(snr) FROM $t) FROM $t",
                "SELECT $test size / scale FROM $t, (SELECT MIN(divisor) AS scale FROM $t) s",
                "SELECT $test size / scale FROM $t, (VALUES (3600), (1800)) v (scale)"
            })
    void acceptsAFactorWhoseValuesAllConvert(String template) {
        assertThat(executeQuery(createFactorTable(), template.replace("$test", "DISTANCE(0, 0, 0, 0.004) <")))
                .containsOnly(List.of(true));
        assertThat(executeQuery(createFactorTable(), template.replace("$test", "DISTANCE(0, 0, 0, 0.04) <")))
                .containsOnly(List.of(false));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "size / snr",
                "size / weight",
                "size * divisor",
                "size / (SELECT MIN(snr) FROM $t)",
                "size / (SELECT MAX(snr) FROM $t WHERE snr < 100)",
                "size / (SELECT MAX(snr) FILTER (WHERE snr < 100) FROM $t)",
                "size / COALESCE(snr, divisor)"
            })
    void rejectsAFactorWithAValueThatDoesNotConvert(String radius) {
        assertThatThrownBy(() -> executeQuery(createFactorTable(), "SELECT CIRCLE(0, 0, " + radius + ") FROM $t"))
                .hasMessageContaining("must be in degrees");
    }

    private static InMemoryRelease.Table createFactorTable() {
        return createTable(
                List.of(
                        new ColumnSchema("size", DataType.DOUBLE, "arcsec", "", ""),
                        new ColumnSchema("weight", DataType.DOUBLE),
                        new ColumnSchema("divisor", DataType.DOUBLE),
                        new ColumnSchema("snr", DataType.DOUBLE)),
                List.of(List.of(36.0, 1 / 3600.0, 3600.0, 5.0), List.of(36.0, 2.5 / 3600, 1500.0, 3600.0)));
    }

    /** PlanRunner returns an array as text, so the elements are numbers whose bytes are ASCII. test_frames.py has others. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            x, y; 0.01
            x, y, size; a[3] / 3600
            x, y, size; IN_UNIT(a[3], 'deg')
            x, y, size / 2; a[3] / 1800
            """)
    void acceptsAPositionFromAStoredArray(String elements, String radius) {
        for (List<String> ucds :
                List.of(List.of("pos.galactic.lon", "pos.galactic.lat"), List.of("pos.eq.ra", "pos.eq.dec"))) {
            InMemoryRelease.Table table = createTable(UNITS.getFirst(), ucds, 40, 25);
            String frame = ucds.getFirst().contains("galactic") ? "'GALACTIC'" : "'ICRS'";
            String test = "CONTAINS(POINT(" + frame + ", 40, %s), CIRCLE(a[1], a[2], " + radius + "))";
            String query = "SELECT " + test.formatted(25.0099) + " - " + test.formatted(25.0101) + " = 1 FROM $t";
            for (String step : List.of(PERSONAL_TABLE, UPLOAD)) {
                assertThat(findError(table, "$v", List.of("SELECT ARRAY[" + elements + "] AS a FROM $t", step), query))
                        .as("the error for %s after %s", frame, step)
                        .isNull();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT CIRCLE(a[1], a[2], a[3]) FROM $t",
                "SELECT CIRCLE(0, 0, a[id + 2]) FROM $t",
                "SELECT CIRCLE(0, 0, ARRAY_MIN(a)) FROM $t",
                "SELECT CIRCLE(0, 0, b[1]) FROM (SELECT ARRAY_SLICE(a, 3, 3) AS b FROM $t) s"
            })
    void rejectsAnUnconvertedRadiusFromAStoredArray(String query) {
        for (String step : List.of(PERSONAL_TABLE, UPLOAD)) {
            List<String> steps = List.of("SELECT id, ARRAY[x, y, size] AS a FROM $t", step);
            assertThat(findError(createGalacticTable(), "$v", steps, query)).contains("must be in degrees");
        }
    }

    @Test
    @ExpectedToFail(value = "FAIL53", withExceptions = AssertionError.class)
    void acceptsAPositionFromAStoredArrayOfComputedCoordinatesAndARadius() {
        assertThat(findStoredArrayError("x + 1, y + 1, size")).isNull();
    }

    @Test
    void acceptsAPositionFromAStoredArrayOfComputedCoordinates() {
        assertThat(findStoredArrayError("x + 1, y + 1")).isNull();
    }

    private static @Nullable String findStoredArrayError(String elements) {
        return findError(
                createTable(UNITS.getFirst(), List.of("pos.eq.ra", "pos.eq.dec"), 39, 24),
                "$v",
                List.of("SELECT ARRAY[" + elements + "] AS a FROM $t", PERSONAL_TABLE),
                "SELECT DISTANCE(POINT(a[1], a[2]), POINT('ICRS', 40, 25)) < 1e-9 FROM $t");
    }

    private static <T> T choose(Random random, List<T> values) {
        return values.get(random.nextInt(values.size()));
    }

    private static List<String> chooseSteps(Random random, List<String> expressions) {
        List<String> steps = new ArrayList<>();
        for (int count = 1 + random.nextInt(3); count > 0; count--) {
            steps.add(random.nextInt(4) == 0 ? choose(random, QUERIES) : createProjection(choose(random, expressions)));
            if (random.nextInt(4) == 0) {
                steps.add(random.nextBoolean() ? PERSONAL_TABLE : UPLOAD);
            }
        }
        return steps;
    }

    private static String createProjection(String expression) {
        return "SELECT id, size, " + expression.replace("$v", "x") + " AS x, " + expression.replace("$v", "y")
                + " AS y FROM $t";
    }

    /** Applies {@code conversion} and {@code steps} to {@code table}. Returns the error of {@code test}, which must otherwise be true. */
    private static @Nullable String findError(
            InMemoryRelease.Table table, String conversion, List<String> steps, String test) {
        InMemoryRelease.Table source = table;
        String query = createProjection(conversion);
        for (String step : steps) {
            if (step.equals(PERSONAL_TABLE) || step.equals(UPLOAD)) {
                // A result file has only a unit, a UCD and a description.
                source = createTable(
                        planQuery(source, query).columns().stream()
                                .map(column -> step.equals(UPLOAD) ? column.withCoordinate(null) : column)
                                .toList(),
                        executeQuery(source, query));
                query = "SELECT * FROM $t";
            } else {
                query = step.replace("$t", "(" + query + ") t");
            }
        }
        try {
            assertThat(executeQuery(source, test.replace("$t", "(" + query + ") t")))
                    .as(
                            "%s of %s after %s and %s",
                            test, table.schema().columns().get(2), conversion, steps)
                    .containsExactly(List.of(true));
            return null;
        } catch (SkyshardException e) {
            return e.getMessage();
        }
    }

    private static InMemoryRelease.Table createGalacticTable() {
        return createTable(UNITS.getFirst(), List.of("pos.galactic.lon", "pos.galactic.lat"), LONGITUDE, LATITUDE);
    }

    /** {@code x} and {@code y} are in degrees. */
    private static InMemoryRelease.Table createTable(AngleUnit unit, List<String> ucds, double x, double y) {
        return createTable(
                List.of(
                        new ColumnSchema("id", DataType.BIGINT),
                        new ColumnSchema("size", DataType.DOUBLE, "arcsec", "", ""),
                        new ColumnSchema("x", DataType.DOUBLE, unit.name(), ucds.getFirst(), ""),
                        new ColumnSchema("y", DataType.DOUBLE, unit.name(), ucds.getLast(), "")),
                List.of(List.of(1L, 36.0, x / unit.degrees(), y / unit.degrees())));
    }

    static InMemoryRelease.Table createTable(List<ColumnSchema> columns, List<List<Object>> rows) {
        int none = TableSchema.NO_COLUMN;
        return new InMemoryRelease.Table(
                new TableSchema("source", TableKind.REPLICATED, "", columns, none, none, none, "", 0, List.of()), rows);
    }

    private static InMemoryRelease createRelease(InMemoryRelease.Table table) {
        return new InMemoryRelease("dr1", List.of(table), 0, 0);
    }

    private static PlannedQuery planQuery(InMemoryRelease.Table table, String query) {
        return new Planner()
                .plan(query.replace("$t", "source"), createRelease(table).createPlanningContext(2, false));
    }

    static List<List<Object>> executeQuery(InMemoryRelease.Table table, String query) {
        return PlanRunner.execute(createRelease(table), planQuery(table, query).plan(), 1, 1L << 30);
    }
}
