package org.skyshard.testing.fuzz;

import static org.skyshard.testing.fuzz.DualSql.createAlternatives;
import static org.skyshard.testing.fuzz.DualSql.createLiteral;
import static org.skyshard.testing.fuzz.LightCurveGenerator.getColumn;

import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.skyshard.testing.fuzz.RelationGenerator.Source;
import org.skyshard.testing.fuzz.Term.Kind;

/** Generates queries with statistical functions, series, MOCs, and the stored geometries, arrays and marker values of {@link FuzzCatalog#addFootprints}. */
final class FunctionQueryGenerator {
    private static final Term ROW_COUNT = new Term(Kind.INTEGER, "COUNT(*)");

    /** The arguments are a table, its column, another table, its column, and a stored value. */
    private static final List<String> MARKER_QUERIES = List.of(
            "SELECT footprint_id, %2$s FROM %1$s WHERE %2$s = %5$s",
            "SELECT footprint_id, %2$s FROM %1$s WHERE %2$s IN (%5$s, -2, 5) OR %2$s IS NULL",
            "SELECT footprint_id, %2$s FROM %1$s WHERE %2$s <= %5$s",
            "SELECT footprint_id, %2$s FROM %1$s WHERE %2$s > %5$s",
            "SELECT %2$s, COUNT(*) FROM %1$s GROUP BY 1",
            "SELECT DISTINCT %2$s, %4$s FROM %1$s",
            "SELECT MIN(%2$s), MAX(%2$s) FROM %1$s GROUP BY tract",
            "SELECT COUNT(DISTINCT %2$s), SUM(%2$s) FROM %1$s GROUP BY %4$s",
            "SELECT PERCENTILE_DISC(0.25) WITHIN GROUP (ORDER BY %2$s), MAX(%4$s) FROM %1$s GROUP BY MOD(tract, 9)",
            "SELECT footprint_id, MIN(%2$s) OVER (ORDER BY footprint_id ROWS 2 PRECEDING) FROM %1$s",
            "SELECT footprint_id, MAX(%2$s) OVER (ORDER BY footprint_id ROWS 1 PRECEDING) FROM %1$s",
            "SELECT footprint_id, RANK() OVER (PARTITION BY %4$s ORDER BY %2$s DESC) FROM %1$s",
            "SELECT footprint_id, %2$s FROM %1$s ORDER BY 2 NULLS FIRST, 1 LIMIT 30",
            "SELECT footprint_id, %2$s FROM %1$s ORDER BY 2 DESC, 1 LIMIT 30",
            "SELECT a.%2$s, COUNT(*) FROM %1$s AS a JOIN %3$s AS b ON a.%2$s = b.%4$s WHERE a.tract < 5 GROUP BY 1",
            "SELECT a.%2$s, COUNT(*) FROM %1$s AS a FULL JOIN %3$s AS b ON a.%2$s IS NOT DISTINCT FROM b.%4$s GROUP BY 1",
            "SELECT footprint_id, n FROM %1$s LEFT JOIN (SELECT %4$s AS k, COUNT(*) AS n FROM %3$s GROUP BY 1) AS b ON %2$s = k",
            "SELECT footprint_id, %2$s FROM %1$s WHERE %2$s NOT IN (SELECT %4$s FROM %3$s WHERE %4$s <> %5$s)",
            "SELECT %2$s, 1 FROM %1$s EXCEPT ALL SELECT %4$s, 1 FROM %3$s WHERE tract < 30");

    private final FuzzCatalog catalog;
    private final QueryGenerator generator;
    private final List<Term> outputs = new ArrayList<>();

    private FunctionQueryGenerator(FuzzCatalog catalog) {
        this.catalog = catalog;
        generator = new QueryGenerator(catalog, false);
    }

    static GeneratedQuery generateQuery(FuzzCatalog catalog, Choices parent) {
        FunctionQueryGenerator functions = new FunctionQueryGenerator(catalog);
        Choices choices = parent.fork();
        // Each alternative adds the outputs, and returns the clauses from FROM on.
        String clauses = switch (parent.pickIndex(20)) {
            case 0, 1, 2, 3 -> functions.generateGrouping(choices);
            case 4, 5 -> functions.generateWindow(choices);
            case 6 -> functions.generateScalars(choices);
            case 7 -> functions.generatePeriodSearch(choices);
            case 8 -> functions.generateSeriesJoin(choices);
            case 9, 10 -> functions.generateMocFilter(choices);
            case 11 -> functions.generateFootprintFilter(choices);
            case 12, 13 -> functions.generateFootprintJoin(choices);
            case 14, 15, 16, 17 -> functions.generateMarkerQuery(choices);
            default -> functions.generateArrayQuery(choices);
        };
        List<Term> outputs = functions.outputs;
        String sql = IntStream.range(0, outputs.size())
                .mapToObj(index -> outputs.get(index) + " AS c" + index)
                .collect(Collectors.joining(", ", "SELECT ", clauses));
        return new GeneratedQuery(
                DualSql.renderForEngine(sql), DualSql.renderForReference(sql), outputs, List.of(), 0, Long.MAX_VALUE);
    }

    private String generateGrouping(Choices choices) {
        Source source = generateTable(choices, "detection");
        StatisticsGenerator statistics = new StatisticsGenerator(source.scope());
        outputs.addAll(
                choices.pickChance(15)
                        ? List.of(statistics.generateBucket(choices.fork()))
                        : pickKeys(choices, source));
        String keys = IntStream.rangeClosed(1, outputs.size())
                .mapToObj(String::valueOf)
                .collect(Collectors.joining(", "));
        for (int count = 1 + choices.pickIndex(4); count > 0; count--) {
            outputs.add(statistics.generateAggregate(choices.fork(), generateCondition(choices, source, 20), ""));
        }
        return " FROM " + source.sql() + " WHERE " + generateCondition(choices, source, 40)
                + (keys.isEmpty() ? "" : " GROUP BY " + (choices.pickChance(15) ? "ROLLUP (" + keys + ")" : keys));
    }

    private String generateWindow(Choices choices) {
        Source source = generateTable(choices, "detection");
        Term id = getColumn(source.scope(), "detection_id");
        List<Term> keys = pickKeys(choices, source);
        String frame = " ORDER BY " + getColumn(source.scope(), "mjd") + ", " + id + " ROWS BETWEEN "
                + choices.pickElement(List.of(2, 0, 7, 40, 120)) + " PRECEDING AND " + choices.pickIndex(6)
                + " FOLLOWING"
                + choices.pickText("", "", " EXCLUDE CURRENT ROW");
        String window = " OVER (" + (keys.isEmpty() ? "" : "PARTITION BY " + QueryGenerator.joinTerms(keys))
                + (keys.size() == 2 && choices.pickChance(50) ? "" : frame) + ")";
        outputs.add(id);
        outputs.add(new StatisticsGenerator(source.scope())
                .generateAggregate(choices.fork(), generateCondition(choices, source, 20), window));
        return " FROM " + source.sql() + " WHERE " + generateCondition(choices, source, 40);
    }

    private String generateScalars(Choices choices) {
        Source source = generateTable(choices, "detection");
        StatisticsGenerator statistics = new StatisticsGenerator(source.scope());
        outputs.addAll(List.of(
                getColumn(source.scope(), "detection_id"),
                statistics.generateBucket(choices.fork()),
                statistics.generateErrorFunction(choices.fork())));
        return " FROM " + source.sql() + " WHERE " + statistics.generateBucket(choices.fork())
                + PredicateGenerator.pickComparison(choices) + choices.pickIndex(5);
    }

    private String generatePeriodSearch(Choices choices) {
        Source source = generateTable(choices, "detection");
        Term key = getColumn(source.scope(), choices.pickText("band", "object_id", "detector"));
        // This magnitude gives the documented tolerance of 1e-6.
        outputs.addAll(List.of(key.withSql("k"), new Term(Kind.DOUBLE, "strength", 1e6, false)));
        return " FROM ("
                + StatisticsGenerator.generatePeriodSearch(source.sql(), key, generateCondition(choices, source, 40))
                + ") AS p";
    }

    private String generateSeriesJoin(Choices choices) {
        Source source = generateTable(choices, "object");
        int start = choices.pickIndex(30) - 15;
        int step = choices.pickElement(List.of(1, 3, -1, -4));
        int stop = start + step * choices.pickIndex(20) + choices.pickIndex(3) - 1;
        boolean isFractional = choices.pickChance(40);
        String integers = "generate_series(%d, %d, %d)".formatted(start, stop, step);
        String series = isFractional
                ? createAlternatives(
                        "generate_series(%s, %s, %s)".formatted(start / 10.0, stop / 10.0, step / 10.0),
                        "(SELECT i::FLOAT8 / 10 FROM " + integers + " AS s(i))")
                : integers;
        Term column = getColumn(source.scope(), isFractional ? "ratio" : choices.pickText("tract", "detector"));
        outputs.addAll(List.of(
                new Term(isFractional ? Kind.DOUBLE : Kind.INTEGER, "x"),
                ROW_COUNT,
                new Term(Kind.INTEGER, "COUNT(" + column + ")")));
        return " FROM " + series + " AS g(x)" + choices.pickText(" JOIN ", " LEFT JOIN ", " RIGHT JOIN ", " FULL JOIN ")
                + source.sql() + " ON x" + choices.pickText(" = ", " = ", " < ") + column + " GROUP BY x";
    }

    private String generateMocFilter(Choices choices) {
        Source source = generateTable(choices, choices.pickText("object", "detection", "source"));
        Scope.Position position = source.scope().findPositions().getFirst();
        StringJoiner cells = new StringJoiner(" ");
        StringJoiner ranges = new StringJoiner(" OR ", "(", ")");
        for (int order = choices.pickIndex(FuzzCatalog.HEALPIX_ORDER + 1);
                order <= FuzzCatalog.HEALPIX_ORDER;
                order += 1 + choices.pickIndex(6)) {
            int shift = 2 * (FuzzCatalog.HEALPIX_ORDER - order);
            long lastCell = (long) choices.pickElement(catalog.getValues("healpix")) >> shift;
            long firstCell = Math.max(0, lastCell - choices.pickElement(List.of(0, 0, 1, 5)));
            cells.add(order + "/" + (firstCell < lastCell ? firstCell + "-" : "") + lastCell);
            ranges.add("(%s >> %d) BETWEEN %d AND %d".formatted(position.cell(), shift, firstCell, lastCell));
        }
        boolean isInside = !choices.pickChance(20);
        outputs.add(source.scope().terms().getFirst());
        return " FROM " + source.sql() + " WHERE "
                + createAlternatives(
                        choices.pickText("CONTAINS(POINT(%s), MOC('%s'))", "INTERSECTS(MOC('%2$s'), POINT(%1$s))")
                                        .formatted(position, cells)
                                + (isInside ? " = 1" : " = 0"),
                        (isInside ? "" : "NOT ") + ranges)
                + choices.pickText(" AND ", " AND ", " OR ") + generateCondition(choices, source, 70);
    }

    private String generateFootprintFilter(Choices choices) {
        outputs.add(new Term(Kind.INTEGER, "f.footprint_id"));
        outputs.add(new Term(
                Kind.DOUBLE, "{AREA(f.outline)@4 * pi() * degrees(sin(radians(f.extent / 2))) ^ 2}", 1, false));
        String center = RegionGenerator.formatPosition(choices.pickElement(catalog.getPositions()));
        return " FROM " + pickFootprintTable(choices) + " WHERE " + generateFootprintTest(choices, center);
    }

    private String generateFootprintJoin(Choices choices) {
        Source source = generateTable(choices, choices.pickText("target", "object", "source", "visit"));
        List<String> tables = List.of(source.sql(), pickFootprintTable(choices));
        tables = choices.pickChance(50) ? tables.reversed() : tables;
        outputs.addAll(List.of(source.scope().terms().getFirst(), new Term(Kind.INTEGER, "f.footprint_id")));
        return " FROM " + String.join(choices.pickText(" JOIN ", " JOIN ", " LEFT JOIN ", " FULL JOIN "), tables)
                + " ON "
                + generateFootprintTest(
                        choices, source.scope().findPositions().getFirst().toString())
                + " WHERE " + generateCondition(choices, source, 50);
    }

    /** Relates the circle f.outline to a point or circle at {@code center}, an "ra, dec" pair. */
    private static String generateFootprintTest(Choices choices, String center) {
        String radius = createLiteral(Math.pow(10, 1 - 4 * choices.pickFraction()));
        List<String> test = choices.pickElement(List.of(
                List.of("CONTAINS(POINT(%s), f.outline)", "f.extent"),
                List.of("INTERSECTS(f.outline, POINT(%s))", "f.extent"),
                List.of("INTERSECTS(CIRCLE(%s, %s), f.outline)", "f.extent + %s"),
                List.of("CONTAINS(CIRCLE(%s, %s), f.outline)", "f.extent - %s"),
                List.of("CONTAINS(f.outline, CIRCLE(%s, %s))", "%s - f.extent")));
        return createAlternatives(
                test.getFirst().formatted(center, radius) + " = 1",
                "ref_within(f.ra, f.dec, " + center + ", " + test.getLast().formatted(radius) + ")");
    }

    private String generateArrayQuery(Choices choices) {
        String table = " FROM " + pickFootprintTable(choices);
        String condition = " WHERE "
                + choices.pickText(
                        "TRUE",
                        "{CARDINALITY@LEN}(colors) < 3",
                        "ARRAY_CONTAINS(colors, 0.5)",
                        "colors[2] > 0",
                        "f.tract IN (3, 17, 40)");
        Term id = new Term(Kind.INTEGER, "f.footprint_id");
        return switch (choices.pickIndex(4)) {
            case 0 -> {
                outputs.addAll(List.of(id, new Term(Kind.INTEGER, "{CARDINALITY@LEN}(colors)")));
                List.of("colors[3]", "{ARRAY@LIST}_MIN(colors)", "{ARRAY@LIST}_SUM(ARRAY_SLICE(colors, 2, -2))")
                        .forEach(sql -> outputs.add(new Term(Kind.DOUBLE, sql)));
                yield table + condition;
            }
            case 1 -> {
                outputs.addAll(List.of(id, new Term(Kind.DOUBLE, "x"), new Term(Kind.INTEGER, "n")));
                yield table + choices.pickText(" JOIN", " LEFT JOIN")
                        + " UNNEST(colors) WITH ORDINALITY AS u(x, n) ON TRUE" + condition;
            }
            case 2 -> {
                outputs.addAll(List.of(id.withSql("MIN(f.footprint_id)"), ROW_COUNT));
                yield table + condition + " GROUP BY " + choices.pickText("colors", "ARRAY_SLICE(colors, 1, 1)");
            }
            default -> {
                outputs.addAll(List.of(id, ROW_COUNT));
                yield table + " JOIN (SELECT colors AS others FROM footprint) AS g ON colors = others" + condition
                        + " GROUP BY 1";
            }
        };
    }

    private String generateMarkerQuery(Choices choices) {
        outputs.addAll(List.of(new Term(Kind.INTEGER, "x"), new Term(Kind.INTEGER, "y")));
        return " FROM ("
                + choices.pickElement(MARKER_QUERIES)
                        .formatted(
                                choices.pickText("footprint", "field"),
                                choices.pickText("marker", "narrow_marker"),
                                choices.pickText("footprint", "field"),
                                choices.pickText("marker", "narrow_marker"),
                                createLiteral(choices.pickElement(catalog.getValues("marker"))))
                + ") AS m(x, y)";
    }

    private static String pickFootprintTable(Choices choices) {
        return choices.pickText("footprint", "field") + " AS f";
    }

    private static List<Term> pickKeys(Choices choices, Source source) {
        List<String> names = choices.pickElement(List.of(
                List.of(),
                List.of("object_id"),
                List.of("object_id", "band"),
                List.of("band"),
                List.of("visit_id", "detector")));
        return names.stream().map(name -> getColumn(source.scope(), name)).toList();
    }

    private Source generateTable(Choices choices, String name) {
        return generator.relations.generateTable(choices, catalog.getTable(name));
    }

    /** Returns TRUE, or a predicate with the probability {@code percent}. */
    private String generateCondition(Choices parent, Source source, int percent) {
        Choices choices = parent.fork();
        return choices.pickChance(percent)
                ? generator.subqueries.runWithoutSubqueries(
                        () -> generator.predicates.generate(choices, source.scope(), 1))
                : "TRUE";
    }
}
