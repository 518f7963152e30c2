package org.skyshard.planner.rewrite;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.Function;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.ValueType;
import org.skyshard.plan.WindowCall;
import org.skyshard.planner.api.PlannerOptions;
import org.skyshard.planner.logical.Aggregation;
import org.skyshard.planner.logical.ChunkLocality;
import org.skyshard.planner.logical.Estimator;
import org.skyshard.planner.logical.Failures;
import org.skyshard.planner.logical.JoinCondition;
import org.skyshard.planner.logical.Nullability;
import org.skyshard.planner.logical.Ordering;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.logical.WindowFunction;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Comparisons;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/**
 * Counts the pairs of a join on one or two inequalities without producing them. The right values and the left bounds are sorted
 * together, and a running count gives each bound the number of values before it.
 */
record InequalityCounts(Estimator estimator, PlannerOptions options) {
    /** Sorting a row costs about as much as counting this many pairs. */
    private static final double PAIRS_PER_SORTED_ROW = 500;
    /** Two bounds may match few rows, so an input that is this much larger than the other is not sorted for them. */
    private static final double MAXIMUM_SIZE_RATIO = 100;

    /** The condition {@code value comparison limit}, where only the value is over the right input. */
    private record Bound(Scalar value, Function comparison, Scalar limit) {
        boolean isUpper() {
            return comparison == Function.LESS || comparison == Function.LESS_OR_EQUAL;
        }

        /** One bound of a REAL is often computed, and so compared as a DOUBLE. */
        Bound widenReals() {
            return value.type() == ValueType.REAL
                    ? new Bound(
                            Scalars.cast(value, ValueType.DOUBLE), comparison, Scalars.cast(limit, ValueType.DOUBLE))
                    : this;
        }

        boolean isStrict() {
            return comparison == Function.LESS || comparison == Function.GREATER;
        }
    }

    /** Returns the same object unless the rewrite applies. */
    Relation rewrite(Relation.Aggregate aggregate) {
        Map<Column, Scalar> values = Relations.createIdentity(aggregate.input().getColumns());
        Relation input = aggregate.input();
        while (input instanceof Relation.Project(var source, var assignments)) {
            values.replaceAll((_, value) -> Scalars.substitute(value, assignments));
            input = source;
        }
        if (!(input instanceof Relation.Join written)
                || (written.type() != JoinType.INNER && written.type() != JoinType.LEFT)
                || aggregate.calls().isEmpty()
                || !aggregate.calls().values().stream()
                        .allMatch(call ->
                                countsPairs(call.mapScalars(term -> Scalars.substitute(term, values)), written))) {
            return aggregate;
        }
        values.keySet().retainAll(aggregate.keys());
        Relation.Join swapped = new Relation.Join(
                written.type(), /* left= */ written.right(), /* right= */ written.left(), written.condition());
        for (Relation.Join join : written.type() == JoinType.INNER ? List.of(written, swapped) : List.of(written)) {
            JoinCondition condition = JoinCondition.analyze(join);
            List<Bound> bounds = findBounds(join, condition);
            if (bounds != null
                    && values.values().stream()
                            .allMatch(key ->
                                    Scalars.referencesOnly(key, join.left().getColumns())
                                            && !Failures.canFail(join, key))
                    && !Failures.canFail(join, join.condition())
                    && hasManyPairs(join, condition, bounds)) {
                return countBySorting(aggregate, values, join, condition.keys(), bounds);
            }
        }
        return aggregate;
    }

    private static boolean countsPairs(Aggregation call, Relation.Join join) {
        List<Column> rightColumns = join.right().getColumns();
        Relation.Join pairs = new Relation.Join(JoinType.INNER, join.left(), join.right(), join.condition());
        return call.function() == AggregateFunction.COUNT
                && !call.distinct()
                && call.filter().equals(Constant.TRUE)
                && call.arguments().stream().allMatch(value -> Nullability.isNeverNull(pairs, value))
                && (join.type() == JoinType.INNER
                        || call.arguments().stream()
                                .anyMatch(value -> Nullability.propagatesNull(value, rightColumns)));
    }

    /** Returns null unless the conjuncts other than keys are one bound, or an upper and then a lower one of the same value. */
    private static @Nullable List<Bound> findBounds(Relation.Join join, JoinCondition condition) {
        List<Scalar> conjuncts = new ArrayList<>(condition.conjuncts());
        condition.keys().forEach(key -> conjuncts.remove(key.conjunct()));
        List<Bound> bounds = new ArrayList<>();
        for (Scalar conjunct : conjuncts) {
            if (!(conjunct instanceof Call call)
                    || !Set.of(Function.LESS, Function.LESS_OR_EQUAL, Function.GREATER, Function.GREATER_OR_EQUAL)
                            .contains(call.function())) {
                return null;
            }
            Bound bound =
                    Scalars.referencesOnly(call.getArgument(0), join.right().getColumns())
                            ? new Bound(call.getArgument(0), call.function(), call.getArgument(1))
                            : new Bound(call.getArgument(1), Comparisons.reverse(call.function()), call.getArgument(0));
            if (!Scalars.referencesOnly(bound.value(), join.right().getColumns())
                    || !Scalars.referencesOnly(bound.limit(), join.left().getColumns())
                    || bound.value().type() != bound.limit().type()) {
                return null;
            }
            bounds.add(bound.isUpper() ? 0 : bounds.size(), bound);
        }
        if (bounds.size() == 2) {
            bounds.replaceAll(Bound::widenReals);
        }
        return bounds.size() == 1
                        || (bounds.size() == 2
                                && bounds.getFirst().isUpper()
                                        != bounds.getLast().isUpper()
                                && bounds.getFirst()
                                        .value()
                                        .equals(bounds.getLast().value()))
                ? bounds
                : null;
    }

    private boolean hasManyPairs(Relation.Join join, JoinCondition condition, List<Bound> bounds) {
        double leftRows = estimator.estimateRows(join.left());
        double rightRows = estimator.estimateRows(join.right());
        double pairCount = estimator.estimateRows(join);
        return pairCount > options.nestedLoopPairs()
                && pairCount > PAIRS_PER_SORTED_ROW * options.getScale() * (leftRows + rightRows)
                && (bounds.size() == 1
                        || Math.max(leftRows, rightRows) <= MAXIMUM_SIZE_RATIO * Math.min(leftRows, rightRows))
                && !ChunkLocality.isParentKeyJoin(join, condition);
    }

    private static Relation countBySorting(
            Relation.Aggregate aggregate,
            Map<Column, Scalar> groupKeys,
            Relation.Join join,
            List<JoinCondition.Key> joinKeys,
            List<Bound> bounds) {
        Bound first = bounds.getFirst();
        Column value = new Column(first.value().type());
        // Puts a bound before or after the right rows that have its value.
        Column side = new Column(ValueType.BIGINT);
        // NULL in the right rows.
        Column sign = new Column(ValueType.BIGINT);
        Map<Column, Scalar> leftValues = new LinkedHashMap<>(groupKeys);
        Map<Column, Scalar> rightValues = Relations.mapValues(groupKeys, key -> Constant.createNull(key.type()));
        List<Scalar> rightConditions = new ArrayList<>();
        rightConditions.add(Scalars.createPredicate(Function.IS_NOT_NULL, first.value()));
        List<Column> partition = new ArrayList<>();
        for (JoinCondition.Key key : joinKeys) {
            partition.add(new Column(key.left().type()));
            leftValues.put(partition.getLast(), key.left());
            rightValues.put(partition.getLast(), key.right());
            if (!key.nullsEqual()) {
                rightConditions.add(Scalars.createPredicate(Function.IS_NOT_NULL, key.right()));
            }
        }
        rightValues.put(value, first.value());
        rightValues.put(side, Constant.of(0L));
        rightValues.put(sign, Constant.createNull(ValueType.BIGINT));

        Scalar canMatch = bounds.size() == 1
                ? Scalars.createPredicate(Function.IS_NOT_NULL, first.limit())
                : Scalars.createPredicate(
                        bounds.stream().anyMatch(Bound::isStrict) ? Function.LESS : Function.LESS_OR_EQUAL,
                        bounds.getLast().limit(),
                        first.limit());
        List<Map<Column, Scalar>> projections = new ArrayList<>();
        for (Bound bound : bounds) {
            // The rows before the second bound are subtracted.
            long direction = projections.isEmpty() ? 1 : -1;
            Map<Column, Scalar> projection = new LinkedHashMap<>(leftValues);
            projection.put(value, bound.limit());
            projection.put(side, Constant.of(bound.isStrict() ? -direction : direction));
            projection.put(sign, Scalars.createCase(canMatch, Constant.of(direction), Constant.of(0L)));
            projections.add(projection);
        }
        Relation rows = new Relation.Union(
                List.of(
                        new Relation.Expand(join.left(), projections),
                        Relations.project(
                                Relations.filter(join.right(), Scalars.conjoin(rightConditions)), rightValues)),
                List.copyOf(rightValues.keySet()));

        Column precedingCount = new Column(ValueType.BIGINT);
        WindowFunction runningCount = new WindowFunction(
                WindowFunction.createDefaultFrame()
                        .setKind(WindowCall.Kind.AGGREGATE)
                        .build(),
                List.of(),
                Aggregation.COUNT_ROWS.withFilter(Scalars.createPredicate(Function.IS_NULL, sign)));
        Relation counted = new Relation.Window(
                rows,
                partition,
                List.of(new Ordering(value, !first.isUpper(), false), Ordering.createAscending(side)),
                Map.of(precedingCount, runningCount));
        Column sum = new Column(ValueType.DECIMAL);
        Relation sums = new Relation.Aggregate(
                Relations.filter(counted, Scalars.createPredicate(Function.IS_NOT_NULL, sign)),
                aggregate.keys(),
                Map.of(
                        sum,
                        Aggregation.of(
                                AggregateFunction.SUM,
                                ValueType.DECIMAL,
                                Scalars.apply(Function.MULTIPLY, sign, precedingCount))));
        Scalar count = Scalars.apply(Function.COALESCE, Scalars.cast(sum, ValueType.BIGINT), Constant.of(0L));
        Map<Column, Scalar> outputs = Relations.createIdentity(aggregate.keys());
        aggregate.calls().keySet().forEach(column -> outputs.put(column, count));
        return Relations.project(
                join.type() == JoinType.INNER && !aggregate.keys().isEmpty()
                        ? Relations.filter(sums, Scalars.createPredicate(Function.GREATER, count, Constant.of(0L)))
                        : sums,
                outputs);
    }
}
