package org.skyshard.testing.fuzz;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.skyshard.testing.fuzz.Term.Kind;

/** Generates scalar, IN, EXISTS and quantified subqueries, correlated or not. */
final class SubqueryGenerator {
    private static final double MAXIMUM_DISTANCE_COUNT = 4e6;

    private final QueryGenerator generator;
    private int remainingCount = 3;
    private int suppressionDepth;

    SubqueryGenerator(QueryGenerator generator) {
        this.generator = generator;
    }

    /** The FROM and WHERE clauses of a subquery. */
    private record Body(Scope scope, String sql) {}

    boolean isAllowed() {
        return remainingCount > 0 && suppressionDepth == 0;
    }

    <T> T runWithoutSubqueries(Supplier<T> action) {
        suppressionDepth++;
        T result = action.get();
        suppressionDepth--;
        return result;
    }

    Term generateScalar(Choices choices, Scope outer, Kind kind) {
        Body body = generateBody(choices, outer, 60);
        if (kind == Kind.DOUBLE
                && outer.correlatable()
                && outer.rowCount() * body.scope().rowCount() < MAXIMUM_DISTANCE_COUNT
                && !outer.findPositions().isEmpty()
                && !body.scope().findPositions().isEmpty()
                && choices.pickChance(60)) {
            return generateNearestDistance(choices, outer, body);
        }
        if (!choices.pickChance(25)) {
            for (int attempt = 0; attempt < 6; attempt++) {
                Term aggregate = generator.aggregates.generateAggregate(choices, body.scope());
                if (aggregate.kind() == kind) {
                    return aggregate.withSql("(SELECT " + aggregate + body.sql() + ")");
                }
            }
        }
        Term value = generator
                .expressions
                .generateExact(choices, body.scope(), kind, 0)
                .withOrigin("");
        return value.withSql("(SELECT {TOP 1 @}" + value + body.sql() + " ORDER BY 1"
                + AggregateGenerator.generateDirection(choices) + "{@ LIMIT 1})");
    }

    String generatePredicate(Choices choices, Scope outer) {
        int alternative = choices.pickIndex(8);
        Body body = generateBody(choices, outer, alternative < 3 ? 90 : 30);
        List<List<Term>> pairs = RelationGenerator.findComparablePairs(outer, body.scope());
        if (alternative < 3 || pairs.isEmpty()) {
            return choices.pickText("EXISTS (SELECT ", "NOT EXISTS (SELECT ") + choices.pickText("1", "*") + body.sql()
                    + ")";
        }
        List<Term> pair = choices.pickElement(pairs);
        String operator = alternative < 7
                ? choices.pickText(" IN ", " NOT IN ")
                : choices.pickText(" < ", " >= ", " = ", " <> ") + choices.pickText("ANY ", "ALL ");
        String grouping =
                choices.pickChance(20) ? " GROUP BY " + pair.get(1) + " HAVING COUNT(*) > " + choices.pickIndex(4) : "";
        return pair.get(0) + operator + "(SELECT " + pair.get(1) + body.sql() + grouping + ")";
    }

    /** Selects the distance itself, since two right engines may order almost equal distances differently. */
    private static Term generateNearestDistance(Choices choices, Scope outer, Body body) {
        String distance = DualSql.createCall(
                "distance",
                choices.pickElement(outer.findPositions()).toString(),
                choices.pickElement(body.scope().findPositions()).toString());
        String sql = choices.pickChance(30)
                ? "(SELECT MIN(" + distance + ")" + body.sql() + ")"
                : "(SELECT " + distance + body.sql() + " ORDER BY 1 LIMIT 1 OFFSET " + choices.pickIndex(3) + ")";
        return new Term(Kind.DOUBLE, sql, 180, false);
    }

    private Body generateBody(Choices parent, Scope outer, int correlatedPercent) {
        Choices choices = parent.fork();
        remainingCount--;
        if (outer.correlatable() && outer.rowCount() < 2000 && choices.pickChance(25)) {
            // The reference to the outer row lies below a grouping, window, limit, set operation or join.
            generator.pendingOuterScope = outer;
            RelationGenerator.Source derived = generator.relations.createDerivedTable(
                    generator.generateNestedQuery(choices, choices.pickIndex(2)));
            return new Body(
                    derived.scope(),
                    " FROM " + derived.sql()
                            + (choices.pickChance(30)
                                    ? " WHERE " + generator.predicates.generate(choices, derived.scope(), 0)
                                    : ""));
        }
        RelationGenerator.Source source = choices.pickChance(15) && outer.rowCount() < 1000
                ? generator.relations.generateFrom(choices, 0)
                : generator.relations.generateItem(choices, choices.pickChance(25) ? 1 : 0);
        Scope inner = source.scope();
        List<String> conditions = new ArrayList<>();
        if (outer.correlatable() && choices.pickChance(correlatedPercent)) {
            RelationGenerator.JoinCondition correlation = generator.relations.generateCondition(choices, outer, inner);
            if (correlation != null) {
                conditions.add(correlation.sql());
            }
        }
        if (choices.pickChance(60)) {
            // A nested subquery may refer to both enclosing queries.
            boolean nested =
                    !conditions.isEmpty() && outer.rowCount() * inner.rowCount() < 30_000 && choices.pickChance(40);
            conditions.add(generator.predicates.generate(
                    choices, nested ? inner.combine(outer, outer.rowCount() * inner.rowCount()) : inner, 1));
        }
        return new Body(
                inner,
                " FROM " + source.sql() + (conditions.isEmpty() ? "" : " WHERE " + String.join(" AND ", conditions)));
    }
}
