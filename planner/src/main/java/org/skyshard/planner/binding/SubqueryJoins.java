package org.skyshard.planner.binding;

import static org.skyshard.planner.scalar.Scalars.createPredicate;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.Function;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.logical.Aggregation;
import org.skyshard.planner.logical.DeferredValue;
import org.skyshard.planner.logical.Determinism;
import org.skyshard.planner.logical.Nullability;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.rewrite.Decorrelator;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Simplifier;
import org.skyshard.planner.typing.Coercions;

/** Turns subqueries into joins with a builder's relation. The rewrites hold whether or not a subquery is correlated. */
final class SubqueryJoins {
    private static final Constant ZERO = Constant.of(0L);

    /** An expression over a relation. */
    private record Value(Relation relation, Scalar scalar) {
        /** Inlines the relation's top projections, which may be correlated, into the expression. */
        Value inlineProjections() {
            return relation instanceof Relation.Project(var input, var assignments)
                    ? new Value(input, Scalars.substitute(scalar, assignments)).inlineProjections()
                    : this;
        }
    }

    private final RelationBuilder builder;
    private final List<Scalar> guards;

    /** {@code guards} select the rows whose computed values are used. */
    SubqueryJoins(RelationBuilder builder, List<Scalar> guards) {
        this.builder = builder;
        this.guards = guards;
    }

    /** Keeps the rows for which the subquery has a row that satisfies the condition, or has none if negated. */
    void filterExists(Relation subquery, Scalar condition, boolean negated) {
        if (condition.equals(Constant.TRUE)
                && Relations.getFreeColumns(subquery).isEmpty()) {
            Scalar exists = computeExists(subquery);
            builder.setRelation(Relations.filter(builder.getRelation(), negated ? Scalars.negate(exists) : exists));
            return;
        }
        Value match = new Value(subquery, condition).inlineProjections();
        builder.setRelation(Decorrelator.joinLateral(
                negated ? JoinType.ANTI : JoinType.SEMI, builder.getRelation(), match.relation(), match.scalar()));
    }

    void filterIn(DeferredValue.Any in, boolean negated) {
        Scalar match = Coercions.compareRows(Function.EQUAL, in.operands(), in.outputs());
        boolean neverNull =
                in.operands().stream().allMatch(value -> Nullability.isNeverNull(builder.getRelation(), value))
                        && in.outputs().stream().allMatch(value -> Nullability.isNeverNull(in.relation(), value));
        if (!negated || neverNull) {
            filterExists(in.relation(), match, negated);
            return;
        }
        Relation subquery = Determinism.makeRepeatable(in.relation());
        if (needsSingleJoin(subquery)) {
            filterExists(in.relation(), Scalars.disjoin(match, createPredicate(Function.IS_NULL, match)), true);
            return;
        }
        filterExists(subquery, match, true);
        Scalar unknown = in.operands().size() == 1
                ? testUnknown(in, joinAggregates(subquery, createNullCounts(in)))
                : computeUnknownRow(in, subquery, match);
        builder.setRelation(Relations.filter(builder.getRelation(), Scalars.negate(unknown)));
    }

    /** Returns the value of each placeholder, all from one evaluation of the subquery. */
    Map<Column, Scalar> computeScalars(DeferredValue.ScalarSubquery subquery) {
        Relation rows = new Value(subquery.relation(), Constant.TRUE)
                .inlineProjections()
                .relation();
        Map<Column, Scalar> values = Relations.mapValues(
                subquery.outputs(),
                output -> new Value(subquery.relation(), output)
                        .inlineProjections()
                        .scalar());
        if (rows instanceof Relation.Aggregate(var input, var keys, var calls) && keys.isEmpty()) {
            List<Scalar> results = joinAggregates(input, List.copyOf(calls.values()));
            Map<Column, Scalar> replacements = new HashMap<>();
            calls.keySet().forEach(column -> replacements.put(column, results.get(replacements.size())));
            return Relations.mapValues(values, value -> Scalars.substitute(value, replacements));
        }
        List<Aggregation> aggregations = new ArrayList<>(List.of(Aggregation.COUNT_ROWS));
        values.values().forEach(value -> aggregations.add(Aggregation.of(AggregateFunction.MIN, value.type(), value)));
        Iterator<Scalar> results =
                joinAggregates(limitIfUncorrelated(rows, 2), aggregations).iterator();
        Scalar hasSeveralRows = createPredicate(Function.GREATER, results.next(), Constant.of(1L));
        return Relations.mapValues(
                values,
                _ -> Scalars.createFailure(
                        hasSeveralRows, "a scalar subquery returned more than one row", results.next()));
    }

    Scalar computeExists(Relation subquery) {
        Relation rows = new Value(subquery, Constant.TRUE).inlineProjections().relation();
        Scalar count = joinAggregates(limitIfUncorrelated(rows, 1), List.of(Aggregation.COUNT_ROWS))
                .getFirst();
        return createPredicate(Function.GREATER, count, ZERO);
    }

    /** Returns TRUE if any comparison is TRUE, else NULL if any is NULL, else FALSE. */
    Scalar computeAny(DeferredValue.Any any) {
        Relation subquery = Determinism.makeRepeatable(any.relation());
        Scalar match = Coercions.compareRows(any.comparison(), any.operands(), any.outputs());
        Scalar found;
        Scalar unknown;
        if (needsSingleJoin(subquery)) {
            List<Scalar> results = joinAggregates(
                    any.relation(),
                    List.of(
                            Aggregation.of(AggregateFunction.BOOL_OR, ValueType.BOOLEAN, match),
                            Aggregation.of(
                                    AggregateFunction.BOOL_OR,
                                    ValueType.BOOLEAN,
                                    createPredicate(Function.IS_NULL, match))));
            found = results.get(0);
            unknown = results.get(1);
        } else if (any.operands().size() > 1) {
            found = computeExists(Relations.filter(subquery, match));
            unknown = computeUnknownRow(any, subquery, match);
        } else if (any.comparison() == Function.EQUAL) {
            found = computeExists(Relations.filter(subquery, match));
            unknown = testUnknown(any, joinAggregates(subquery, createNullCounts(any)));
        } else {
            // An inequality holds for some value only if it holds for the least or the greatest.
            Scalar output = any.outputs().getFirst();
            List<Scalar> results = joinAggregates(
                    subquery,
                    Relations.concatenate(
                            createNullCounts(any),
                            List.of(
                                    Aggregation.of(AggregateFunction.MIN, output.type(), output),
                                    Aggregation.of(AggregateFunction.MAX, output.type(), output))));
            found = Scalars.disjoin(
                    createPredicate(any.comparison(), any.operands().getFirst(), results.get(2)),
                    createPredicate(any.comparison(), any.operands().getFirst(), results.get(3)));
            unknown = testUnknown(any, results);
        }
        return Scalars.createCase(found, Constant.TRUE, unknown, Constant.UNKNOWN, Constant.FALSE);
    }

    /** Returns true if two joins with the subquery could see different rows of it for one outer row. */
    private boolean needsSingleJoin(Relation subquery) {
        return Determinism.sharesCorrelatedRows(subquery, builder.getRelation().getColumns());
    }

    private static List<Aggregation> createNullCounts(DeferredValue.Any any) {
        return List.of(
                Aggregation.COUNT_ROWS,
                Aggregation.of(
                        AggregateFunction.COUNT, ValueType.BIGINT, any.outputs().getFirst()));
    }

    /** Tests whether some comparison of single values is NULL, given the counts of rows and of non-NULL values. */
    private static Scalar testUnknown(DeferredValue.Any any, List<Scalar> counts) {
        return Scalars.conjoin(
                createPredicate(Function.GREATER, counts.get(0), ZERO),
                Scalars.disjoin(
                        createPredicate(Function.IS_NULL, any.operands().getFirst()),
                        createPredicate(Function.LESS, counts.get(1), counts.get(0))));
    }

    private Scalar computeUnknownRow(DeferredValue.Any any, Relation subquery, Scalar match) {

        List<Scalar> conjuncts = new ArrayList<>(List.of(createPredicate(Function.IS_NULL, match)));
        // An unequal pair makes the rows unequal, so the pairs without NULLs are join keys.
        for (int index = 0;
                any.comparison() == Function.EQUAL && index < any.operands().size();
                index++) {
            Scalar operand = any.operands().get(index);
            Scalar output = any.outputs().get(index);
            if (Nullability.isNeverNull(builder.getRelation(), operand) && Nullability.isNeverNull(subquery, output)) {
                conjuncts.add(createPredicate(Function.EQUAL, operand, output));
            }
        }
        // A comparison is NULL only if one of its two rows has a NULL, so each join reads only such rows of one input.
        List<Scalar> results = new ArrayList<>();
        for (Scalar hasNull :
                List.of(testAnyNull(builder.getRelation(), any.operands()), testAnyNull(subquery, any.outputs()))) {
            if (!hasNull.equals(Constant.FALSE)) {
                results.add(computeExists(
                        Relations.filter(subquery, Scalars.conjoin(hasNull, Scalars.conjoin(conjuncts)))));
            }
        }
        return Scalars.combine(Function.OR, results);
    }

    private static Scalar testAnyNull(Relation relation, List<Scalar> values) {
        return Scalars.combine(
                Function.OR,
                values.stream()
                        .filter(value -> !Nullability.isNeverNull(relation, value))
                        .map(value -> createPredicate(Function.IS_NULL, value))
                        .toList());
    }

    private static Relation limitIfUncorrelated(Relation subquery, long limit) {
        return Relations.getFreeColumns(subquery).isEmpty()
                ? new Relation.Sort(subquery, List.of(), limit, 0)
                : subquery;
    }

    /** Joins the global aggregates of the subquery to each row, and returns their values. */
    private List<Scalar> joinAggregates(Relation subquery, List<Aggregation> aggregations) {
        Map<Column, Aggregation> calls = new LinkedHashMap<>();
        aggregations.forEach(call -> calls.put(new Column(call.type()), call.mapScalars(Simplifier::simplify)));
        Decorrelator.AggregateJoin joined = Decorrelator.joinAggregates(
                builder.getRelation(), new Relation.Aggregate(subquery, List.of(), calls), guards);
        builder.setRelation(joined.relation());
        return List.copyOf(joined.values().values());
    }
}
