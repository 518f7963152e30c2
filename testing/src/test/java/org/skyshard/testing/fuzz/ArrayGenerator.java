package org.skyshard.testing.fuzz;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.skyshard.testing.fuzz.Term.Kind;

/** Generates queries that collect detections in arrays, pass those through other operators, and reduce them to scalars again. */
final class ArrayGenerator {
    private static final double MAXIMUM_LENGTH = 1e5;

    private final QueryGenerator generator;
    private final RelationGenerator.Source source;
    private final Term value;

    private ArrayGenerator(FuzzCatalog catalog, Choices choices) {
        generator = new QueryGenerator(catalog, false);
        source = generator.relations.generateTable(choices, catalog.getTable("detection"));
        value = pickColumn(choices);
    }

    static GeneratedQuery generateQuery(FuzzCatalog catalog, Choices choices) {
        ArrayGenerator arrays = new ArrayGenerator(catalog, choices.fork());
        List<Term> outputs = new ArrayList<>();
        String with = "WITH g AS (" + arrays.generateGroups(choices.fork()) + "), s AS ("
                + generateOperator(choices.fork()) + ") ";
        String clauses = arrays.generateReduction(choices.fork(), outputs);
        String sql = IntStream.range(0, outputs.size())
                .mapToObj(index -> outputs.get(index) + " AS c" + index)
                .collect(Collectors.joining(", ", with + "SELECT ", clauses));
        return new GeneratedQuery(
                DualSql.renderForEngine(sql), DualSql.renderForReference(sql), outputs, List.of(), 0, Long.MAX_VALUE);
    }

    /** Returns a query with the unique integer k, the array a of {@link #value}, and the array b of IDs. */
    private String generateGroups(Choices choices) {
        Term id = getColumn("detection_id");
        String order = " ORDER BY " + pickColumn(choices) + AggregateGenerator.generateDirection(choices);
        String filter = choices.pickChance(30)
                ? " FILTER (WHERE "
                        + generator.subqueries.runWithoutSubqueries(
                                () -> generator.predicates.generate(choices.fork(), source.scope(), 1))
                        + ")"
                : "";
        String ties = value + " NULLS LAST, " + id;
        String totalOrder =
                choices.pickText(order + ", " + id + " DESC", order + "{@, " + ties + "}", "{@ ORDER BY " + ties + "}");
        String argument = choices.pickChance(20)
                ? "DISTINCT " + value + " ORDER BY " + value + AggregateGenerator.generateDirection(choices)
                : value + totalOrder;
        String idOrder = argument.startsWith("DISTINCT") ? order + ", " + id : totalOrder;
        Term objectId = getColumn("object_id");
        List<Term> keys = choices.pickElement(List.of(
                List.of(objectId),
                List.of(objectId, getColumn("band")),
                List.of(getColumn("visit_id")),
                List.of(getColumn("band")),
                List.of()));
        return "SELECT MIN(" + id + ") AS k, ARRAY_AGG(" + argument + ")" + filter + " AS a, ARRAY_AGG(" + id + idOrder
                + ")" + filter + " AS b FROM " + source.sql()
                + (keys.isEmpty() ? "" : " GROUP BY " + QueryGenerator.joinTerms(keys));
    }

    private static String generateOperator(Choices choices) {
        String array = generateArray(choices.fork());
        return choices.pickText(
                "SELECT k, " + array + " AS a, b FROM g",
                "SELECT k, " + array + " AS a, b FROM g ORDER BY k DESC LIMIT 40",
                "SELECT k, LAG(" + array + ") OVER (ORDER BY k) AS a, b FROM g",
                "SELECT k, h.a, g.b FROM g LEFT JOIN (SELECT k, " + array
                        + " AS a FROM g WHERE MOD(k, 3) > 0) AS h USING (k)",
                "SELECT k, a, b FROM g UNION SELECT k, " + array + ", b FROM g",
                "SELECT MIN(k) AS k, a, ARG_MIN(b, k) AS b FROM (SELECT k, ARRAY_SLICE(a, 1, 2) AS a, b FROM g) AS h GROUP BY a",
                "SELECT k, a, b FROM g WHERE ARRAY_SLICE(a, 1, 1) IN (SELECT ARRAY[a[2]] FROM g)");
    }

    private static String generateArray(Choices choices) {
        return switch (choices.pickIndex(7)) {
            case 0, 1 -> "a";
            case 2, 3 ->
                "ARRAY_SLICE(" + generateArray(choices.fork()) + ", " + (choices.pickIndex(9) - 3) + ", "
                        + (choices.pickIndex(30) - 8) + ")";
            case 4 -> "(ARRAY[a[2], NULL, {ARRAY@LIST}_MAX(a)])";
            case 5 -> "(" + generateArray(choices.fork()) + " || a)";
            default ->
                "(CASE WHEN MOD(k, 2) = 0 THEN " + generateArray(choices.fork()) + " WHEN MOD(k, 3) = 0 THEN a END)";
        };
    }

    /** Returns the clauses from FROM on. */
    private String generateReduction(Choices choices, List<Term> outputs) {
        outputs.add(new Term(Kind.INTEGER, "k"));
        return switch (choices.pickIndex(4)) {
            case 0 -> {
                outputs.add(new Term(Kind.INTEGER, "{CARDINALITY@LEN}(a)"));
                outputs.add(new Term(Kind.INTEGER, "b[2]"));
                outputs.add(new Term(Kind.BOOLEAN, "ARRAY_CONTAINS(ARRAY_SLICE(a, 2, 5), a[1])"));
                Stream.of("a[MOD(ABS(k), 5)]", "{ARRAY@LIST}_MIN(a)", "{ARRAY@LIST}_MAX(a)")
                        .forEach(sql -> outputs.add(value.withSql(sql)));
                if (value.isNumeric()) {
                    outputs.add(new Term(Kind.DOUBLE, "{ARRAY@LIST}_AVG(a)", value.magnitude(), false));
                    outputs.add(new Term(
                            Kind.DOUBLE,
                            "CAST({ARRAY@LIST}_SUM(a) AS DOUBLE)",
                            value.magnitude() * MAXIMUM_LENGTH,
                            false));
                }
                yield " FROM s";
            }
            case 1 -> {
                outputs.add(value.withSql("(SELECT MAX(x) FROM UNNEST(a) WITH ORDINALITY AS u(x, n) WHERE n < 4)"));
                yield " FROM s";
            }
            case 2 -> {
                outputs.addAll(List.of(value.withSql("MIN(x)"), new Term(Kind.INTEGER, "COUNT(x)")));
                yield " FROM s, UNNEST(a) AS u(x) GROUP BY k";
            }
            default -> {
                outputs.addAll(List.of(value.withSql("x"), new Term(Kind.INTEGER, "b[n]")));
                String table = "UNNEST(a) WITH ORDINALITY AS u(x, n)";
                yield choices.pickText(" FROM s CROSS JOIN " + table, " FROM s LEFT JOIN " + table + " ON TRUE")
                        + " WHERE n IS NULL OR MOD(n, 5) = 1";
            }
        };
    }

    private Term pickColumn(Choices choices) {
        return choices.pickElement(source.scope().terms());
    }

    private Term getColumn(String name) {
        return LightCurveGenerator.getColumn(source.scope(), name);
    }
}
