package org.skyshard.testing.fuzz;

import static org.skyshard.testing.fuzz.DualSql.createLiteral;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.skyshard.testing.fuzz.Term.Kind;

/** Generates parenthesized conditions, with constants from the data so that they select some rows. */
final class PredicateGenerator {
    private final QueryGenerator generator;

    PredicateGenerator(QueryGenerator generator) {
        this.generator = generator;
    }

    static String pickComparison(Choices choices) {
        return choices.pickText(" < ", " <= ", " > ", " >= ", " = ", " <> ", " != ");
    }

    String generate(Choices parent, Scope scope, int depth) {
        Choices choices = parent.fork();
        int alternative = choices.pickIndex(depth <= 0 ? 13 : 24);
        List<Scope.Position> positions = scope.findPositions();
        List<Term> ids = scope.findTerms(term -> term.domain().endsWith("_id"));
        String condition;
        if (alternative >= 21 && generator.subqueries.isAllowed()) {
            condition = generator.subqueries.generatePredicate(choices, scope);
        } else if (alternative >= 19) {
            condition = choices.pickText("NOT %s", "NOT %s", "%s IS NOT TRUE", "%s IS FALSE", "%s IS NULL")
                    .formatted(generate(choices, scope, depth - 1));
        } else if (alternative >= 13) {
            condition = generate(choices, scope, depth - 1)
                    + choices.pickText(" AND ", " OR ")
                    + generate(choices, scope, depth - 1);
        } else if (alternative >= 5 && generator.usesExtendedFunctions && !positions.isEmpty()) {
            condition = generator.geometries.generateCondition(choices, choices.pickElement(positions));
        } else if (alternative >= 10 && !positions.isEmpty()) {
            condition = generator.regions.generateRegion(choices, choices.pickElement(positions));
        } else if (alternative == 9 && !ids.isEmpty()) {
            condition = generateMembership(choices, choices.pickElement(ids));
        } else {
            condition = generateTest(choices, scope, Math.min(depth, 2));
        }
        return "(" + condition + ")";
    }

    private String generateTest(Choices choices, Scope scope, int depth) {
        ExpressionGenerator expressions = generator.expressions;
        Term term = expressions.generateAny(choices, scope, depth);
        int alternative = choices.pickIndex(14);
        if (alternative == 0 || !term.exact() && term.magnitude() > ExpressionGenerator.MODERATE_BOUND) {
            return term + choices.pickText(" IS NOT NULL", " IS NULL");
        }
        if (!term.exact()) {
            return term
                    + choices.pickText(" < ", " > ", " <= ", " >= ")
                    + createLiteral(choices.pickFraction() * choices.pickElement(List.of(1, 4, 40, 1000, -1)));
        }
        if (alternative == 10 && term.kind() == Kind.STRING) {
            return "{REGEXP_LIKE(@(}" + term + "{, @ SIMILAR TO }"
                    + choices.pickText("{'^(s|g|star)$'@'s|g|star'}", "{'^[a-z]+$'@'[a-z]+'}", "{'^[^é7]*$'@'[^é7]*'}")
                    + ")";
        }
        if (alternative > 10 && term.kind() == Kind.STRING) {
            return term
                    + choices.pickText(" LIKE ", " NOT LIKE ", " ILIKE ")
                    + createLiteral(
                            choices.pickText("%a%", "_", "s%", "%É%", "ngc%", "%7", "%_ _%", "%", "g_l%y", "star"));
        }
        if (alternative > 9 && term.kind() == Kind.BOOLEAN) {
            return term.sql();
        }
        return switch (alternative) {
            case 1, 2 -> generateMembership(choices, term);
            case 3 ->
                term + choices.pickText(" BETWEEN ", " NOT BETWEEN ") + expressions.generateComparand(choices, term)
                        + " AND " + expressions.generateComparand(choices, term);
            case 4, 5 ->
                term + pickComparison(choices) + expressions.generateExact(choices, scope, term.kind(), depth - 1);
            case 6 ->
                term
                        + choices.pickText(" IS DISTINCT FROM ", " IS NOT DISTINCT FROM ")
                        + expressions.generateExact(choices, scope, term.kind(), 0);
            case 7 -> expressions.generateComparand(choices, term) + pickComparison(choices) + term;
            case 8 ->
                term.isNumeric() && term.magnitude() < 1e15
                        ? term
                                + pickComparison(choices)
                                + expressions.generateLiteral(
                                        choices, term.kind() == Kind.DOUBLE ? Kind.INTEGER : Kind.DOUBLE)
                        : term + " IS NOT NULL";
            default -> term + pickComparison(choices) + expressions.generateComparand(choices, term);
        };
    }

    private String generateMembership(Choices choices, Term term) {
        int count = choices.pickElement(List.of(1, 1, 2, 3, 6, 30));
        if (count == 1) {
            return term + " = " + generator.expressions.generateComparand(choices, term);
        }
        String values = Stream.generate(() -> generator.expressions.generateComparand(choices.fork(), term))
                .limit(count)
                .collect(Collectors.joining(", "));
        return term + choices.pickText(" IN (", " IN (", " NOT IN (") + values + ")";
    }
}
