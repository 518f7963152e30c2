package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.base.Joiner;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.skyshard.common.DataType;
import org.skyshard.common.geometry.BoundsColumns;
import org.skyshard.common.geometry.Shape;
import org.skyshard.common.geometry.ShapeText;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.GeometryType;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.Cone;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.sky.SkyPosition;
import org.skyshard.planner.api.PlannedQuery;
import org.skyshard.planner.api.PlannerOptions;

/** Compares conditions on geometry columns and MOCs with brute force, at the poles, at ra 0 and at a corner of base cells. */
class GeometryColumnTest {
    private static final List<SkyPosition> FIELDS =
            List.of(new SkyPosition(0, 90), new SkyPosition(0, -90), new SkyPosition(0, 0), new SkyPosition(90, 41.8));
    private static final List<SkyPosition> OBJECTS = new ArrayList<>();
    /** A last row has a NULL footprint. */
    private static final List<ReferenceShape> FOOTPRINTS = new ArrayList<>();

    private static final List<PlannerOptions> OPTIONS =
            List.of(PlannerOptions.DEFAULT, PlannerOptions.scaleTo(0), PlannerOptions.scaleTo(2000));

    private static InMemoryRelease release;

    @BeforeAll
    static void createRelease() {
        Random random = new Random(1);
        List<List<Object>> objects = new ArrayList<>();
        for (long id = 0; id < 600; id++) {
            OBJECTS.add(drawPosition(random));
            objects.add(List.of(id, OBJECTS.getLast().ra(), OBJECTS.getLast().dec()));
        }
        IntStream.range(0, 120).forEach(_ -> FOOTPRINTS.add(drawShape(random, 1)));
        List<ColumnSchema> columns = List.of(
                new ColumnSchema("id", DataType.BIGINT),
                new ColumnSchema("ra", DataType.DOUBLE),
                new ColumnSchema("dec", DataType.DOUBLE));
        release = new InMemoryRelease(
                "dr1",
                List.of(
                        createTable("object", TableKind.PARTITIONED, columns, objects),
                        createTable("TAP_UPLOAD.targets", TableKind.ATTACHED, columns, objects.subList(0, 30)),
                        createFootprints("image", TableKind.PARTITIONED, columns),
                        createFootprints("tile", TableKind.REPLICATED, columns),
                        createFootprints("TAP_UPLOAD.fields", TableKind.ATTACHED, columns)),
                0.01,
                1);
    }

    private static SkyPosition drawPosition(Random random) {
        return ReferenceShape.movePosition(
                FIELDS.get(random.nextInt(FIELDS.size())), random.nextDouble(360), random.nextDouble(2));
    }

    private static ReferenceShape drawShape(Random random, double maximumRadius) {
        return ReferenceShape.createRandom(
                random, drawPosition(random), random.nextDouble(0.01, maximumRadius), random.nextInt(3) == 0);
    }

    private static InMemoryRelease.Table createFootprints(String name, TableKind kind, List<ColumnSchema> keyColumns) {
        List<ColumnSchema> columns = new ArrayList<>(keyColumns);
        columns.add(new ColumnSchema("s_region", DataType.VARCHAR).withGeometryType(GeometryType.REGION));
        columns.addAll(kind == TableKind.ATTACHED ? List.of() : BoundsColumns.createColumns(3));
        List<List<Object>> rows = new ArrayList<>();
        for (ReferenceShape footprint : FOOTPRINTS) {
            Shape shape = ShapeText.parseShape(footprint.formatText());
            Cone bounds = kind == TableKind.PARTITIONED
                    ? new Cone(
                            footprint.ra(), footprint.dec(), shape.getMaximumDistance(footprint.ra(), footprint.dec()))
                    : shape.getBoundingCone();
            rows.add(List.of(
                    (long) rows.size(),
                    footprint.ra(),
                    footprint.dec(),
                    footprint.formatText(),
                    bounds.ra(),
                    bounds.dec(),
                    bounds.radius()));
        }
        rows.add(Arrays.asList((long) rows.size(), 0.0, 0.0, null, null, null, null));
        return createTable(
                name,
                kind,
                columns,
                rows.stream().map(row -> row.subList(0, columns.size())).toList());
    }

    private static InMemoryRelease.Table createTable(
            String name, TableKind kind, List<ColumnSchema> columns, List<List<Object>> rows) {
        boolean hasKeys = kind == TableKind.PARTITIONED;
        return new InMemoryRelease.Table(
                new TableSchema(
                        name,
                        kind,
                        "",
                        columns,
                        hasKeys ? 0 : -1,
                        hasKeys ? 1 : -1,
                        hasKeys ? 2 : -1,
                        "",
                        0,
                        List.of()),
                rows);
    }

    /** Only the first sources have stored bounds, and the last have no known largest footprint. */
    static List<String> listSources() {
        return List.of(
                "image",
                "tile",
                "(SELECT * FROM image)",
                "TAP_UPLOAD.fields",
                "(SELECT DISTINCT id, s_region FROM image)",
                "(SELECT id, REGION(LOWER(s_region)) AS s_region FROM tile)",
                "(SELECT * FROM image WHERE id < 50 UNION ALL SELECT * FROM tile WHERE id >= 50)");
    }

    @ParameterizedTest
    @MethodSource("listSources")
    void selectsFootprints(String source) {
        Random random = new Random(source.hashCode());
        String query = "SELECT id FROM " + source + " AS f WHERE ";
        int matchCount = 0;
        for (int attempt = 0; attempt < 12; attempt++) {
            SkyPosition point = attempt < FIELDS.size() ? FIELDS.get(attempt) : drawPosition(random);
            ReferenceShape shape = drawShape(random, attempt % 2 == 0 ? 3 : 0.1);
            String region = "REGION('" + shape.formatText() + "')";
            Map<String, Predicate<ReferenceShape>> conditions = Map.of(
                    "CONTAINS(POINT(" + point.ra() + ", " + point.dec() + "), s_region)",
                    footprint -> footprint.contains(point),
                    "INTERSECTS(s_region, " + region + ")",
                    shape::intersects,
                    "CONTAINS(" + region + ", s_region)",
                    shape::isWithin,
                    "CONTAINS(s_region, " + region + ")",
                    footprint -> footprint.isWithin(shape));
            for (var condition : conditions.entrySet()) {
                List<Long> expected = findIds(FOOTPRINTS, condition.getValue());
                checkIds(query + condition.getKey() + " = 1", expected);
                matchCount += expected.size();
                if (attempt == 0) {
                    checkIds(
                            query + condition.getKey() + " = 0",
                            findIds(FOOTPRINTS, condition.getValue().negate()));
                }
            }
        }
        assertThat(matchCount).isGreaterThan(30);
    }

    @ParameterizedTest
    @MethodSource("listSources")
    void joinsFootprintsWithoutNestedLoops(String source) {
        String containment = " ON CONTAINS(POINT(o.ra, o.dec), f.s_region) = 1";
        List<Long> pairs = findPairs(OBJECTS, ReferenceShape::contains);
        assertThat(pairs).hasSizeGreaterThan(500);
        String select = "SELECT 1000 * o.id + f.id FROM " + source + " AS f JOIN ";
        checkJoin(select + "object AS o" + containment, pairs);
        checkJoin(
                select + "TAP_UPLOAD.targets AS o" + containment,
                findPairs(OBJECTS.subList(0, 30), ReferenceShape::contains));
        checkJoin(
                select + "object AS o" + containment + " WHERE o.id IN (0, 1, 2)",
                findPairs(OBJECTS.subList(0, 3), ReferenceShape::contains));
        checkJoin(
                select + "tile AS o ON INTERSECTS(o.s_region, f.s_region) = 1",
                findPairs(FOOTPRINTS, ReferenceShape::intersects));
        checkJoin(
                select + "image AS o ON CONTAINS(f.s_region, o.s_region) = 1 AND f.id <> o.id",
                findPairs(FOOTPRINTS, (inner, outer) -> !inner.equals(outer) && inner.isWithin(outer)));
        Predicate<SkyPosition> isUncovered =
                object -> FOOTPRINTS.stream().noneMatch(footprint -> footprint.contains(object));
        checkJoin(
                "SELECT o.id FROM object AS o LEFT JOIN " + source + " AS f" + containment + " WHERE f.id IS NULL",
                findIds(OBJECTS, isUncovered));
        checkJoin(
                "SELECT id FROM TAP_UPLOAD.targets AS o WHERE NOT EXISTS (SELECT * FROM " + source + " AS f"
                        + containment.replace(" ON ", " WHERE ") + ")",
                findIds(OBJECTS.subList(0, 30), isUncovered));
    }

    /** The inputs are few positions, by which a join could prune pages, and positions within a cone. */
    @ParameterizedTest
    @MethodSource("listSources")
    void keepsUnmatchedFootprints(String source) {
        Map<String, List<SkyPosition>> positionsByInput = Map.of(
                "TAP_UPLOAD.targets WHERE id = 0", OBJECTS.subList(0, 1),
                "object WHERE id = 1", OBJECTS.subList(1, 2),
                "object WHERE DISTANCE(ra, dec, 200, 0) < 60", List.of());
        List<Long> allIds = LongStream.rangeClosed(0, FOOTPRINTS.size()).boxed().toList();
        String select = "SELECT f.id FROM " + source + " AS f ";
        String containment = " CONTAINS(POINT(o.ra, o.dec), f.s_region) = 1";
        positionsByInput.forEach((input, positions) -> {
            String objects = "(SELECT * FROM " + input + ") AS o";
            List<Long> unmatchedIds = new ArrayList<>(allIds);
            unmatchedIds.removeAll(
                    findIds(FOOTPRINTS, footprint -> positions.stream().anyMatch(footprint::contains)));
            checkJoin(
                    select + "WHERE NOT EXISTS (SELECT * FROM " + objects + " WHERE" + containment + ")", unmatchedIds);
            checkJoin(select + "LEFT JOIN " + objects + " ON" + containment, allIds);
            checkJoin(
                    "SELECT COUNT(f.id) FROM " + objects + " FULL JOIN " + source + " AS f ON" + containment,
                    List.of((long) allIds.size()));
        });
    }

    @Test
    void prunesByTheLargestFootprintAndHidesTheBounds() {
        PlannedQuery query =
                planQuery("SELECT * FROM image WHERE CONTAINS(POINT(10, 20), s_region) = 1", PlannerOptions.DEFAULT);
        assertThat(query.columns()).extracting(ColumnSchema::name).containsExactly("id", "ra", "dec", "s_region");
        assertThat(query.plan()
                        .getStages(0)
                        .getConstraints(0)
                        .getRegions()
                        .getRegions(0)
                        .getCone()
                        .getRadius())
                .isBetween(0.9, 1.0);
        checkIds(
                "SELECT COUNT(*) FROM image GROUP BY s_region HAVING CONTAINS(POINT(0, 0), s_region) = 1",
                findIds(FOOTPRINTS, footprint -> footprint.contains(FIELDS.get(2))).stream()
                        .map(_ -> 1L)
                        .toList());
    }

    @Test
    void measuresTextAsItsConstructorDoes() {
        List<String> texts =
                new ArrayList<>(List.of("BOX GALACTIC 10 80 3 2", "Circle FK5 J1975 359 -3 2", "Position 5 6"));
        FOOTPRINTS.subList(0, 10).forEach(footprint -> texts.add(footprint.formatText()));
        for (String text : texts) {
            String sql =
                    "SELECT AREA(REGION(t)) - AREA(REGION('%1$s')), DISTANCE(CENTROID(REGION(t)), CENTROID(REGION('%1$s'))) FROM (VALUES ('%1$s'), ('%1$s')) AS v (t)"
                            .formatted(text);
            assertThat(PlanRunner.execute(
                                    release,
                                    planQuery(sql, PlannerOptions.DEFAULT).plan(),
                                    1,
                                    1L << 30)
                            .getFirst())
                    .allSatisfy(difference ->
                            assertThat((Double) difference).as(text).isCloseTo(0, within(1e-9)));
        }
    }

    @Test
    void comparesWithAllPartsOfAUnion() {
        String union = "REGION('Union ICRS (Polygon 0 0 1 0 1 1 0 1 Polygon 0.9 0 2 0 2 1 0.9 1 Circle 5 5 1)')";
        Map.of(
                        "POINT(5, 5.5)",
                        1L,
                        "POINT(3, 3)",
                        0L,
                        "CIRCLE(1, 0.5, 0.4)",
                        1L,
                        "CIRCLE(1, 0.5, 0.6)",
                        0L,
                        "BOX(1, 0.5, 1.9, 0.9)",
                        1L)
                .forEach((inner, expected) ->
                        checkIds("SELECT 0 + CONTAINS(" + inner + ", " + union + ")", List.of(expected)));
    }

    @Test
    void selectsAndPrunesByCells() {
        Random random = new Random(2);
        for (int order : new int[] {0, 3, 6, 8, 12, 29}) {
            List<Long> cells = IntStream.range(0, 20)
                    .mapToObj(_ -> getCell(order, OBJECTS.get(random.nextInt(OBJECTS.size()))))
                    .sorted()
                    .toList();
            long first = cells.get(3);
            long last = cells.get(8);
            String index = "ivo_healpix_index(" + order + ", ra, dec)";
            String moc = "MOC('" + order + "/" + Joiner.on(" ").join(cells) + "\n " + first + "-" + last + " 29/')";
            Map<String, LongPredicate> conditions = Map.of(
                    index + " = " + first, cell -> cell == first,
                    index + " IN (-1, NULL, " + Joiner.on(", ").join(cells) + ")", cells::contains,
                    index + " IN (SELECT * FROM (VALUES " + Joiner.on(", ").join(cells) + ") AS v)", cells::contains,
                    index + " BETWEEN " + first + " AND " + last, cell -> cell >= first && cell <= last,
                    index + " < " + first + " OR " + last + " < " + index, cell -> cell < first || cell > last,
                    index + " > " + Long.MAX_VALUE, _ -> false,
                    "CONTAINS(POINT(ra, dec), " + moc + ") = 1",
                            cell -> cells.contains(cell) || (cell >= first && cell <= last));
            conditions.forEach((condition, test) -> {
                String sql = "SELECT id FROM object WHERE " + condition;
                checkIds(sql, findIds(OBJECTS, object -> test.test(getCell(order, object))));
                assertThat(planQuery(sql, PlannerOptions.DEFAULT).plan().toString())
                        .as(sql)
                        .contains("cells {");
            });
        }
    }

    @Test
    void comparesFootprintsWithAMoc() {
        // Near the north pole, base cell 0 is the quadrant from ra 0 to 90.
        ReferenceShape quadrant = new ReferenceShape(
                0, 90, 10, List.of(new SkyPosition(0, 90), new SkyPosition(0, 80), new SkyPosition(90, 80)));
        for (String source : List.of("image", "tile", "TAP_UPLOAD.fields")) {
            String query = "SELECT id FROM " + source + " WHERE dec > 80 AND 1 = ";
            checkIds(
                    query + "INTERSECTS(s_region, MOC('0/0'))",
                    findIds(FOOTPRINTS, footprint -> footprint.dec() > 80 && quadrant.intersects(footprint)));
            checkIds(
                    query + "CONTAINS(s_region, MOC('0/0'))",
                    findIds(FOOTPRINTS, footprint -> footprint.dec() > 80 && footprint.isWithin(quadrant)));
        }
    }

    private static long getCell(int order, SkyPosition position) {
        return Healpix.getIndex(order, position.ra(), position.dec());
    }

    private static <T> List<Long> findIds(List<T> rows, Predicate<T> test) {
        return LongStream.range(0, rows.size())
                .filter(id -> test.test(rows.get((int) id)))
                .boxed()
                .toList();
    }

    private static <T> List<Long> findPairs(List<T> rows, BiPredicate<ReferenceShape, T> test) {
        return IntStream.range(0, rows.size())
                .boxed()
                .flatMap(row -> findIds(FOOTPRINTS, footprint -> test.test(footprint, rows.get(row))).stream()
                        .map(id -> 1000L * row + id))
                .toList();
    }

    private static void checkJoin(String sql, List<Long> expected) {
        checkIds(sql, expected);
        assertThat(planQuery(sql, PlannerOptions.DEFAULT).plan().toString())
                .as(sql)
                .contains("neighbor_join");
    }

    private static void checkIds(String sql, List<Long> expected) {
        for (PlannerOptions options : OPTIONS) {
            List<List<Object>> rows =
                    PlanRunner.execute(release, planQuery(sql, options).plan(), sql.hashCode(), 1L << 30);
            assertThat(rows.stream().map(row -> (Long) row.getFirst()).sorted().toList())
                    .as("%s with %s", sql, options)
                    .isEqualTo(expected);
        }
    }

    private static PlannedQuery planQuery(String sql, PlannerOptions options) {
        return new Planner(options).plan(sql, release.createPlanningContext(2));
    }
}
