package org.skyshard.testing.fuzz;

import java.util.Collections;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.skyshard.testing.fuzz.Term.Kind;

/** Generates lookups and joins on the keys that may have an index, and groups, windows and joins on parent IDs that may be sentinels. */
final class KeyQueryGenerator {
    /** The arguments are a child table, its own ID, a condition on its alias a, and a child table. */
    private static final List<String> PARENT_ID_QUERIES = List.of(
            "SELECT MIN(%2$s), COUNT(*) FROM %1$s AS a WHERE %3$s GROUP BY object_id",
            "SELECT MAX(%2$s), COUNT(DISTINCT visit_id) FROM %1$s AS a WHERE %3$s GROUP BY object_id HAVING COUNT(*) > 1",
            "SELECT COUNT(*), COUNT(object_id) FROM (SELECT DISTINCT object_id, visit_id FROM %1$s AS a WHERE %3$s) AS b",
            "SELECT COUNT(*), COUNT(DISTINCT object_id) FROM %1$s AS a WHERE %3$s",
            "SELECT %2$s, ROW_NUMBER() OVER (PARTITION BY object_id ORDER BY %2$s) FROM %1$s AS a WHERE %3$s",
            "SELECT %2$s, n FROM (SELECT *, COUNT(*) OVER (PARTITION BY object_id) AS n FROM %1$s) AS a WHERE %3$s",
            "SELECT COUNT(*), COUNT(b.visit_id) FROM %1$s AS a JOIN %4$s AS b ON a.object_id = b.object_id WHERE %3$s",
            "SELECT a.%2$s, COUNT(b.object_id) FROM %1$s AS a LEFT JOIN %4$s AS b ON a.object_id = b.object_id AND a.visit_id = b.visit_id WHERE %3$s GROUP BY 1",
            "SELECT %2$s, n FROM %1$s AS a JOIN (SELECT object_id, COUNT(*) AS n FROM %4$s GROUP BY 1) AS b ON a.object_id = b.object_id WHERE %3$s",
            "SELECT o.tract, n FROM object AS o JOIN (SELECT object_id, COUNT(*) AS n FROM %1$s AS a WHERE %3$s GROUP BY 1) AS b ON o.object_id = b.object_id",
            "SELECT MIN(o.tract), COUNT(*) FROM %1$s AS a FULL JOIN object AS o ON o.object_id = a.object_id WHERE %3$s GROUP BY a.object_id",
            "SELECT COUNT(*), MIN(o.tract) FROM %1$s AS a JOIN %4$s AS b ON a.object_id = b.object_id JOIN object AS o ON o.object_id = b.object_id WHERE %3$s",
            "SELECT %2$s, visit_id FROM %1$s AS a WHERE %3$s AND NOT EXISTS (SELECT 1 FROM %4$s AS b WHERE a.object_id = b.object_id AND b.visit_id > a.visit_id)");

    private final FuzzCatalog catalog;
    private final Choices choices;

    private KeyQueryGenerator(FuzzCatalog catalog, Choices choices) {
        this.catalog = catalog;
        this.choices = choices;
    }

    /** Every query has two integer columns. */
    static GeneratedQuery generateQuery(FuzzCatalog catalog, Choices choices) {
        KeyQueryGenerator generator = new KeyQueryGenerator(catalog, choices);
        String sql = switch (choices.pickIndex(4)) {
            case 0 -> generator.generateLookup();
            case 1 -> generator.generateParentIdQuery();
            default -> generator.generateJoin();
        };
        return new GeneratedQuery(
                DualSql.renderForEngine(sql),
                DualSql.renderForReference(sql),
                Collections.nCopies(2, new Term(Kind.INTEGER, "")),
                List.of(),
                0,
                Long.MAX_VALUE);
    }

    private String generateLookup() {
        FuzzCatalog.Table table = choices.pickElement(catalog.getTables());
        return "SELECT %s, 1 FROM %s AS a WHERE %s"
                .formatted(getOutputColumn(table), table.name(), generateCondition(table, "a"));
    }

    private String generateParentIdQuery() {
        FuzzCatalog.Table table = catalog.getTable(choices.pickText("detection", "spectrum"));
        String condition = choices.pickText(
                "TRUE",
                generateCondition(table, "a"),
                generateCondition(table, "a", List.of("object_id")),
                "a.object_id" + PredicateGenerator.pickComparison(choices)
                        + DualSql.createLiteral(choices.pickElement(catalog.getValues("object_id"))));
        return choices.pickElement(PARENT_ID_QUERIES)
                .formatted(table.name(), getOutputColumn(table), condition, choices.pickText("spectrum", "detection"));
    }

    private String generateJoin() {
        FuzzCatalog.Table indexed = choices.pickElement(catalog.getTables());
        List<String> key = choices.pickElement(catalog.listKeys(indexed));
        FuzzCatalog.Table small = choices.pickElement(catalog.getTables().stream()
                .filter(table -> key.stream().allMatch(column -> table.findColumn(column) >= 0))
                .toList());
        String condition = key.stream()
                .map(column ->
                        "a." + column + (choices.pickChance(10) ? " IS NOT DISTINCT FROM" : " =") + " b." + column)
                .collect(Collectors.joining(" AND "));
        return choices.pickText(
                        "SELECT a.%1$s, b.%2$s FROM %3$s AS a JOIN %4$s AS b ON %5$s WHERE %6$s",
                        "SELECT a.%1$s, b.%2$s FROM %4$s AS b JOIN %3$s AS a ON %5$s WHERE %6$s",
                        "SELECT a.%1$s, b.%2$s FROM %3$s AS a LEFT JOIN %4$s AS b ON %5$s WHERE %6$s",
                        "SELECT a.%1$s, b.%2$s FROM %4$s AS b LEFT JOIN %3$s AS a ON %5$s AND %6$s",
                        "SELECT b.%2$s, 1 FROM %4$s AS b WHERE EXISTS (SELECT 1 FROM %3$s AS a WHERE %5$s AND %6$s)",
                        "SELECT a.%1$s, 1 FROM %3$s AS a WHERE %6$s AND NOT EXISTS (SELECT 1 FROM %4$s AS b WHERE %5$s)")
                .formatted(
                        getOutputColumn(small),
                        getOutputColumn(indexed),
                        small.name(),
                        indexed.name(),
                        condition,
                        generateCondition(small, "a"));
    }

    private String generateCondition(FuzzCatalog.Table table, String alias) {
        return generateCondition(table, alias, choices.pickElement(catalog.listKeys(table)));
    }

    /** Returns a disjunction, each of whose terms lists the values of some rows for every column of {@code key}. */
    private String generateCondition(FuzzCatalog.Table table, String alias, List<String> key) {
        StringJoiner disjunction = new StringJoiner(" OR ", "(", ")");
        for (int count = choices.pickElement(List.of(1, 1, 1, 3)); count > 0; count--) {
            List<List<Object>> rows = Stream.generate(() -> choices.pickElement(table.rows()))
                    .limit(choices.pickElement(List.of(1, 1, 2, 5)))
                    .toList();
            disjunction.add(key.stream()
                    .map(column -> rows.stream()
                            .map(row -> row.get(table.findColumn(column)))
                            .map(value -> value == null ? "NULL" : DualSql.createLiteral(value))
                            .collect(Collectors.joining(
                                    ", ", alias + "." + column + (rows.size() == 1 ? " = (" : " IN ("), ")")))
                    .collect(Collectors.joining(" AND ")));
        }
        return disjunction.toString();
    }

    /** An object's ID may be text. */
    private static String getOutputColumn(FuzzCatalog.Table table) {
        return table.name().equals("object")
                ? "healpix"
                : table.columns().getFirst().name();
    }
}
