package org.skyshard.testing.fuzz;

import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Generates queries over inputs whose rows SQL does not determine: ties, limits and RAND. Each counts the rows on which two uses
 * of one input disagree, so that its answer is 0 for every valid choice of those rows.
 */
final class ConsistencyGenerator {
    private static final int COLUMN_COUNT = 3;
    private static final List<String> WINDOWS = List.of(
            "ROW_NUMBER() OVER (%2$s)",
            "RANK() OVER (%2$s)",
            "LAG(%1$s) OVER (%2$s)",
            "NTILE(3) OVER (%2$s)",
            "FIRST_VALUE(%1$s) OVER (%2$s)",
            "LAST_VALUE(%1$s) OVER (%2$s)",
            "MAX(%1$s) OVER (%2$s ROWS 1 PRECEDING)",
            "COUNT(%1$s) OVER (%2$s)");

    /** In each, w has the columns c0 to c5, and the arguments are two of them. */
    private static final List<String> COMPARISONS = List.of(
            "SELECT COUNT(*) FROM (SELECT c0, c1, %1$s AS x FROM w WHERE %2$s IS NULL OR %2$s = %2$s EXCEPT ALL SELECT c0, c1, %1$s FROM w) AS d",
            "SELECT COUNT(*) FROM (SELECT c0, %1$s AS x FROM w EXCEPT SELECT c0, %1$s FROM w GROUP BY c0, %1$s, %2$s) AS d",
            "SELECT COUNT(*) FROM w WHERE %1$s > (SELECT MAX(%1$s) FROM w) OR c0 < (SELECT MIN(c0) FROM w WHERE %2$s IS NULL OR %2$s = %2$s)",
            "SELECT COUNT(*) FROM w WHERE (c0, %1$s) NOT IN (SELECT c0, %1$s FROM w WHERE %2$s IS NULL OR %2$s = %2$s)",
            "SELECT COALESCE(SUM(CASE WHEN g = 0 THEN n ELSE -n END), 0) FROM (SELECT GROUPING(%2$s) AS g, COUNT(*) FILTER (WHERE c0 > c0 OR %1$s IS NULL) AS n FROM w GROUP BY ROLLUP (%2$s)) AS d",
            "SELECT COUNT(DISTINCT CASE WHEN %1$s IS NULL THEN c0 END) - COUNT(DISTINCT CASE WHEN %1$s IS NULL AND (%2$s IS NULL OR %2$s = %2$s) THEN c0 END) FROM w");

    private final QueryGenerator generator;

    private ConsistencyGenerator(QueryGenerator generator) {
        this.generator = generator;
    }

    static GeneratedQuery generate(FuzzCatalog catalog, Choices choices) {
        QueryGenerator generator = new QueryGenerator(catalog, false);
        ConsistencyGenerator shapes = new ConsistencyGenerator(generator);
        String sql = generator.subqueries.runWithoutSubqueries(() -> switch (choices.pickIndex(9)) {
            case 8 -> shapes.generateDependentColumn(choices.fork());
            case 0, 1, 2 -> shapes.generateComparison(choices.fork(), null);
            case 3, 4 -> shapes.generateCorrelatedComparison(choices.fork());
            case 5, 6 -> shapes.generateLateralChain(choices.fork());
            default -> shapes.generateRandomKey(choices.fork());
        });
        return new GeneratedQuery(
                DualSql.renderForEngine(sql),
                "SELECT 0",
                List.of(new Term(Term.Kind.INTEGER, "c0")),
                List.of(),
                0,
                Long.MAX_VALUE);
    }

    /** Returns a WITH query and a comparison of its uses. It is correlated with {@code outer} unless that is null. */
    private String generateComparison(Choices choices, Scope outer) {
        RelationGenerator.Source source = outer == null && choices.pickChance(30)
                ? generator.relations.generateFrom(choices, 1)
                : generator.relations.generateItem(choices, 0);
        Scope scope = source.scope();
        StringJoiner columns = new StringJoiner(", ");
        for (int index = 0; index < COLUMN_COUNT; index++) {
            columns.add((index == 0 ? pickIdentifier(choices, scope) : pickColumn(choices, scope)) + " AS c" + index);
        }
        for (int index = COLUMN_COUNT; index < 2 * COLUMN_COUNT; index++) {
            columns.add(generateWindow(choices.fork(), scope) + " AS c" + index);
        }
        RelationGenerator.JoinCondition correlation =
                outer == null ? null : generator.relations.generateCondition(choices, outer, scope);
        String filter = correlation != null
                ? " WHERE " + correlation.sql()
                : choices.pickChance(30) ? " WHERE " + generator.predicates.generate(choices, scope, 1) : "";
        String limit = choices.pickChance(outer == null ? 25 : 60)
                ? choices.pickText(" ORDER BY c1", "") + choices.pickText(" LIMIT 5", " LIMIT 1", " LIMIT 40")
                : "";
        return "WITH w AS (SELECT " + columns + " FROM " + source.sql() + filter + limit + ") "
                + choices.pickElement(COMPARISONS)
                        .formatted(
                                "c" + (COLUMN_COUNT + choices.pickIndex(COLUMN_COUNT)),
                                "c" + choices.pickIndex(2 * COLUMN_COUNT));
    }

    private String generateCorrelatedComparison(Choices choices) {
        RelationGenerator.Source outer = generateSmallSource(choices);
        return choices.pickText(
                        "SELECT COUNT(*) FROM %s WHERE (%s) <> 0",
                        "SELECT COUNT(*) FROM %s, LATERAL (%s) AS l (n) WHERE l.n <> 0")
                .formatted(outer.sql(), generateComparison(choices.fork(), outer.scope()));
    }

    /** Compares LATERAL columns, which may read the earlier ones, with the same expressions and subqueries in WHERE. */
    private String generateLateralChain(Choices choices) {
        RelationGenerator.Source outer = generateSmallSource(choices);
        StringBuilder joins = new StringBuilder();
        StringJoiner differences = new StringJoiner(" OR ");
        Scope scope = outer.scope();
        for (int count = 1 + choices.pickIndex(5); count > 0; count--) {
            Choices item = choices.fork();
            RelationGenerator.Source inner = generator.relations.generateItem(item, 0);
            RelationGenerator.JoinCondition correlation =
                    item.pickChance(50) ? generator.relations.generateCondition(item, scope, inner.scope()) : null;
            Term value = correlation == null
                    ? generator.expressions.generateKey(item, scope, 1)
                    : pickColumn(item, inner.scope());
            String select = correlation == null
                    ? "SELECT " + value
                    : item.pickText(
                                    "SELECT MIN(%s) FROM %s WHERE %s",
                                    "SELECT %s AS x FROM %s WHERE %s ORDER BY x LIMIT 1")
                            .formatted(value, inner.sql(), correlation.sql());
            String alias = generator.createAlias();
            joins.append(
                    item.pickText(" CROSS JOIN LATERAL (%s) AS %s (c0)", " LEFT JOIN LATERAL (%s) AS %s (c0) ON TRUE")
                            .formatted(select, alias));
            Term column = value.withSql(alias + ".c0").withOrigin("");
            differences.add(column + " IS DISTINCT FROM (" + (correlation == null ? value : select) + ")");
            scope = scope.combine(new Scope(List.of(column), List.of(), 1, true), scope.rowCount());
        }
        return "SELECT COUNT(*) FROM " + outer.sql() + joins + " WHERE " + differences;
    }

    /** Omitting a key that the grouped ID determines changes no group, and neither does moving an inner join's condition to WHERE. */
    private String generateDependentColumn(Choices choices) {
        boolean isReplicated = choices.pickChance(50);
        String id = isReplicated ? "visit_id" : "object_id";
        String column = "p."
                + (isReplicated
                        ? choices.pickText("band", "color", "is_primary", "created")
                        : choices.pickText("name", "flux", "is_primary", "created", "tract"));
        String joinType = choices.pickText("INNER", "LEFT", "RIGHT", "FULL");
        String select = "SELECT p.%s, %s, COUNT(d.flux) AS n FROM %s AS p %s JOIN detection AS d"
                .formatted(id, column, isReplicated ? "visit" : "object", joinType);
        String grouping = " d.%1$s = p.%1$s GROUP BY p.%1$s".formatted(id)
                + choices.pickText("", ", d.band", ", ROLLUP (d.band, d.detector)");
        List<String> queries = List.of(
                select + (joinType.equals("INNER") ? " WHERE" : " ON") + grouping,
                select + " ON" + grouping + ", " + column);
        return "SELECT COUNT(*) FROM ("
                + String.join(" EXCEPT ALL ", choices.pickChance(50) ? queries : queries.reversed()) + ") AS d";
    }

    /** A key that is written twice labels each group once, and with a seed like the same key by its position. */
    private String generateRandomKey(Choices choices) {
        String from = " FROM " + generator.relations.generateFrom(choices, 0).sql();
        String seed = choices.pickText("", "7");
        String key = choices.pickText(
                        "FLOOR(RAND(%s) * 5)", "RAND(%s) < 0.3", "CASE WHEN RAND(%s) < 0.8 THEN 'a' ELSE 'b' END")
                .formatted(seed);
        String groups = "SELECT " + key + " AS c0, COUNT(*) AS c1" + from + " GROUP BY ";
        return seed.isEmpty()
                ? "SELECT COUNT(*) - COUNT(DISTINCT c0) FROM (" + groups + key + ") AS d"
                : "SELECT COUNT(*) FROM (" + groups + key + " EXCEPT " + groups + "1) AS d";
    }

    /** Returns a derived table of at most 30 rows, which may be any of its table's. */
    private RelationGenerator.Source generateSmallSource(Choices choices) {
        RelationGenerator.Source table = generator.relations.generateItem(choices, 0);
        List<Term> terms = table.scope().terms().subList(0, 4);
        String columns = IntStream.range(0, terms.size())
                .mapToObj(index -> terms.get(index) + " AS c" + index)
                .collect(Collectors.joining(", "));
        String sql = "(SELECT " + columns + " FROM " + table.sql() + choices.pickText(" ORDER BY c0, c1, c2, c3", "")
                + " LIMIT 30)";
        return generator.relations.createDerivedTable(new QueryGenerator.Query(sql, terms, List.of(), 30));
    }

    private static String generateWindow(Choices choices, Scope scope) {
        String partition = choices.pickChance(85)
                ? "PARTITION BY " + (choices.pickChance(60) ? pickParentId(choices, scope) : pickColumn(choices, scope))
                : "";
        String order = choices.pickChance(85)
                ? " ORDER BY " + pickColumn(choices, scope) + AggregateGenerator.generateDirection(choices)
                : "";
        return choices.pickElement(WINDOWS).formatted(pickColumn(choices, scope), partition + order);
    }

    private static Term pickIdentifier(Choices choices, Scope scope) {
        return scope.uniqueKey().isEmpty()
                ? pickColumn(choices, scope)
                : scope.uniqueKey().getFirst();
    }

    private static Term pickParentId(Choices choices, Scope scope) {
        List<Term> ids = scope.findTerms(term -> term.domain().equals("object_id"));
        return ids.isEmpty() ? pickColumn(choices, scope) : choices.pickElement(ids);
    }

    private static Term pickColumn(Choices choices, Scope scope) {
        return choices.pickElement(scope.terms());
    }
}
