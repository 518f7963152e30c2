package org.skyshard.testing.fuzz;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.skyshard.testing.fuzz.Term.Kind;

/**
 * Generates grouping sets whose keys are constant, repeated, or computed from the aliases of other keys. Databases differ in how they
 * match such keys, so the reference groups by the columns of a subquery that computes each key.
 */
final class GroupingSetsGenerator {
    private static final List<Term> CONSTANTS = List.of(
            new Term(Kind.INTEGER, "2", 2, true),
            new Term(Kind.INTEGER, "(1 + 1)", 2, true),
            new Term(Kind.INTEGER, "COALESCE(2, 2)", 2, true),
            new Term(Kind.INTEGER, "CASE WHEN TRUE THEN 2 ELSE 2 END", 2, true),
            new Term(Kind.INTEGER, "(SELECT 2)", 2, true),
            new Term(Kind.INTEGER, "CAST(NULL AS BIGINT)", 2, true),
            new Term(Kind.DOUBLE, DualSql.createLiteral(2.0), 2, true),
            new Term(Kind.STRING, "'g'"),
            new Term(Kind.STRING, "LOWER('G')"),
            new Term(Kind.BOOLEAN, "TRUE"),
            new Term(Kind.TIMESTAMP, "CAST('2024-03-01' AS TIMESTAMP)"));

    private static final List<String> CLAUSES = List.of(
            "ROLLUP (%1$s)",
            "CUBE (%1$s)",
            "GROUPING SETS (%1$s, ())",
            "GROUPING SETS ((%1$s), (%2$s))",
            "ROLLUP (%2$s, %1$s)",
            "%2$s, CUBE (%1$s)");

    private final QueryGenerator generator;
    /** The keys' expressions over the FROM clause. The reference's text has the aliases expanded. */
    private final List<Term> definitions = new ArrayList<>();

    private final List<Term> aliases = new ArrayList<>();

    private GroupingSetsGenerator(QueryGenerator generator) {
        this.generator = generator;
    }

    static GeneratedQuery generate(FuzzCatalog catalog, Choices choices) {
        QueryGenerator generator = new QueryGenerator(catalog, false);
        return generator.subqueries.runWithoutSubqueries(
                () -> new GroupingSetsGenerator(generator).generateQuery(choices));
    }

    private GeneratedQuery generateQuery(Choices choices) {
        RelationGenerator.Source source = generator.relations.generateFrom(choices.fork(), 0);
        List<String> references = new ArrayList<>();
        for (int count = 1 + choices.pickIndex(4); count > 0; count--) {
            Choices key = choices.fork();
            references.add(key.pickIndex(references.size() + 1), addKey(key, source.scope()));
        }
        List<Term> outputs = new ArrayList<>(aliases);
        outputs.add(new Term(Kind.INTEGER, "GROUPING(" + QueryGenerator.joinTerms(aliases) + ")", 16, true));
        outputs.add(new Term(Kind.INTEGER, "COUNT(" + choices.pickElement(aliases) + ")", 1e9, true));
        outputs.add(CONSTANTS.getFirst());
        for (int index = 0; index < 3; index++) {
            outputs.add(generateUse(choices.fork(), true));
        }
        String grouping =
                choices.pickElement(CLAUSES).formatted(String.join(", ", references), choices.pickElement(references));
        String having = choices.pickChance(25)
                ? " HAVING " + generateUse(choices.fork(), false) + choices.pickText(" IS NULL", " IS NOT NULL")
                : "";
        String select = "SELECT " + DualSql.createAlternatives(formatDefinitions(), QueryGenerator.joinTerms(aliases))
                + ", " + QueryGenerator.joinTerms(outputs.subList(aliases.size(), outputs.size()));
        String from = DualSql.createAlternatives(
                source.sql(), "(SELECT " + formatDefinitions() + " FROM " + source.sql() + ") AS keyed");
        String sql = select + " FROM " + from + " GROUP BY " + grouping + having;
        return new GeneratedQuery(
                DualSql.renderForEngine(sql), DualSql.renderForReference(sql), outputs, List.of(), 0, Long.MAX_VALUE);
    }

    /** Adds a key to the select list, and returns its alias, position or expression for GROUP BY. */
    private String addKey(Choices choices, Scope input) {
        Term definition = switch (choices.pickIndex(definitions.isEmpty() ? 2 : 4)) {
            case 0 -> choices.pickElement(CONSTANTS);
            case 1 -> generator.aggregates.generateKeys(choices, input, 1).getFirst();
            case 2 -> choices.pickElement(definitions);
            default -> {
                int index = choices.pickIndex(definitions.size());
                Term earlier = definitions.get(index);
                String operand = DualSql.createAlternatives(aliases.get(index).sql(), earlier.sql());
                yield earlier.withSql(
                        choices.pickText("%s", "COALESCE(%s, NULL, NULL, NULL)").formatted(operand));
            }
        };
        String alias = "g" + definitions.size();
        // An expression denotes the first item with its value, and an integer literal is a position.
        boolean canSpellOut = definitions.isEmpty() && !(definition.isNumeric() && definition.isConstant());
        definitions.add(definition);
        aliases.add(new Term(definition.kind(), alias, definition.magnitude(), true));
        return DualSql.createAlternatives(
                choices.pickText(alias, String.valueOf(definitions.size()), canSpellOut ? definition.sql() : alias),
                alias);
    }

    /** Returns an expression of the keys' aliases that does not itself repeat a key. */
    private Term generateUse(Choices choices, boolean allowsWindow) {
        Term key = choices.pickElement(aliases);
        Term other = choices.pickElement(
                aliases.stream().filter(alias -> alias.kind() == key.kind()).toList());
        String literal = switch (key.kind()) {
            case INTEGER, DOUBLE -> "2";
            case STRING -> "'g'";
            case BOOLEAN -> "TRUE";
            case TIMESTAMP -> "'2024-03-01'";
        };
        if (choices.pickChance(40)) {
            return key.withSql(choices.pickText(
                            "COALESCE(%1$s, %2$s, %3$s)",
                            "CASE WHEN %1$s = %3$s THEN %2$s END",
                            "NULLIF(%1$s, %2$s)",
                            allowsWindow ? "MAX(%1$s) OVER (PARTITION BY %2$s)" : "%1$s",
                            key.isNumeric() ? "(+%1$s)" : "%1$s")
                    .formatted(key, other, literal));
        }
        return new Term(
                Kind.BOOLEAN,
                choices.pickText(
                                "(%3$s IN (%1$s, %2$s))",
                                "(%1$s NOT IN (%2$s, %3$s))",
                                "(%1$s IS DISTINCT FROM %2$s)",
                                "(%3$s BETWEEN %1$s AND %2$s)",
                                "(%1$s IN (SELECT CAST(%3$s AS %4$s)))")
                        .formatted(key, other, literal, key.kind().typeName));
    }

    private String formatDefinitions() {
        return IntStream.range(0, definitions.size())
                .mapToObj(index -> definitions.get(index) + " AS " + aliases.get(index))
                .collect(Collectors.joining(", "));
    }
}
