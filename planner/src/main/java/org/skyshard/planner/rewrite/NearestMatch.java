package org.skyshard.planner.rewrite;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;
import org.skyshard.common.sky.DegreeMath;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.Function;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.ValueType;
import org.skyshard.plan.WindowCall;
import org.skyshard.planner.api.PlannerOptions;
import org.skyshard.planner.logical.Aggregation;
import org.skyshard.planner.logical.Determinism;
import org.skyshard.planner.logical.DistanceCondition;
import org.skyshard.planner.logical.Estimator;
import org.skyshard.planner.logical.Failures;
import org.skyshard.planner.logical.JoinCondition;
import org.skyshard.planner.logical.Ordering;
import org.skyshard.planner.logical.RankLimit;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.logical.ValueRange;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/**
 * Bounds a join without a radius of which only each left row's nearest right rows are used: by a limit on a rank, or by
 * MIN of the distance. The join becomes a union of neighbor joins on widening rings. A left row takes part in a ring only
 * while it has too few matches inside it, so the union has all of its nearest matches, ties included. The last ring has
 * no outer radius, and also holds the pairs whose distance is NULL, which rank last.
 */
final class NearestMatch {
    private static final int MAXIMUM_RING_COUNT = 4;
    private static final double MINIMUM_RADIUS_RATIO = 8;
    private static final double MAXIMUM_RADIUS_DEGREES = 15;
    private static final long MAXIMUM_MATCH_COUNT = 10_000;

    /** A join on keys with at most this many values still compares a fixed fraction of all pairs. */
    private static final double MAXIMUM_KEY_COUNT = 100;

    /** Each ring doubles the references to the left input. */
    private static final int MAXIMUM_OPERATOR_COUNT = 60;

    /** The assumed fraction of the left rows that remain after each ring but the first. */
    private static final double REMAINING_FRACTION = 1e-3;

    private final Estimator estimator;
    private final PlannerOptions options;

    NearestMatch(Estimator estimator, PlannerOptions options) {
        this.estimator = estimator;
        this.options = options;
    }

    /** Returns the same object unless the rewrite applies. */
    Relation rewrite(Relation.Filter filter) {
        RankLimit limit = RankLimit.match(filter);
        if (limit == null || limit.window().order().isEmpty()) {
            return filter;
        }
        Relation.Window window = limit.window();
        Ordering first = window.order().getFirst();
        boolean countsRows = window.calls().values().stream()
                .noneMatch(call -> call.template().getKind() == WindowCall.Kind.DENSE_RANK);
        return first.descending() || first.nullsFirst() || !(countsRows || limit.maximumRank() == 1)
                ? filter
                : boundJoin(filter, window.input(), window.partition(), first.column(), limit.maximumRank());
    }

    /** Returns the same object unless the rewrite applies. */
    Relation rewrite(Relation.Aggregate aggregate) {
        List<Aggregation> calls = aggregate.calls().values().stream().distinct().toList();
        return calls.size() == 1
                        && calls.getFirst().function() == AggregateFunction.MIN
                        && calls.getFirst().filter().equals(Constant.TRUE)
                ? boundJoin(
                        aggregate,
                        aggregate.input(),
                        aggregate.keys(),
                        calls.getFirst().arguments().getFirst(),
                        1)
                : aggregate;
    }

    /** The root needs only the {@code matchCount} least values of {@code distance} in each group of its input. */
    private Relation boundJoin(
            Relation root, Relation input, List<? extends Scalar> keys, Scalar distance, long matchCount) {
        if (input instanceof Relation.Project(var source, var assignments)) {
            return boundJoin(
                    root,
                    source,
                    keys.stream()
                            .map(key -> Scalars.substitute(key, assignments))
                            .toList(),
                    Scalars.substitute(distance, assignments),
                    matchCount);
        }
        if (!(input instanceof Relation.Join join)
                || matchCount < 1
                || matchCount > MAXIMUM_MATCH_COUNT
                || !isLargeNestedLoop(join, distance)) {
            return root;
        }
        List<Relation> inputs = estimator.estimateRows(join.left()) <= estimator.estimateRows(join.right())
                ? join.getInputs()
                : join.getInputs().reversed();
        for (List<Relation> sides : List.of(inputs, inputs.reversed())) {
            Relation.Join probe =
                    new Relation.Join(JoinType.INNER, sides.getFirst(), sides.getLast(), createBound(distance, 1));
            DistanceCondition unit = JoinCondition.analyze(probe).distance();
            if (unit != null
                    && Constant.getNumber(unit.radius()) > 0
                    && keys.stream()
                            .allMatch(key ->
                                    Scalars.referencesOnly(key, probe.left().getColumns()))) {
                List<Double> bounds = chooseRadii(probe.right(), unit.second(), matchCount).stream()
                        .map(radius -> radius / Constant.getNumber(unit.radius()))
                        .toList();
                Relation left = Determinism.makeRepeatable(probe.left());
                Relation right = Determinism.makeRepeatable(probe.right());
                Relation.Join oriented = new Relation.Join(
                        JoinType.INNER,
                        removeUnmatchedRows(left, unit.first(), right, join.condition()),
                        removeUnmatchedRows(right, unit.second(), left, join.condition()),
                        join.condition());
                return bounds.isEmpty()
                        ? root
                        : replaceJoin(
                                root,
                                new Relation.Union(
                                        joinRings(oriented, distance, bounds, matchCount), join.getColumns()));
            }
        }
        return root;
    }

    /** The rings compute {@code position} for all rows of {@code input}, which must not fail for a row that the join drops. */
    private static Relation removeUnmatchedRows(
            Relation input, DistanceCondition.Position position, Relation other, Scalar condition) {
        return !condition.equals(Constant.TRUE)
                        && (Failures.canFail(input, position.ra()) || Failures.canFail(input, position.dec()))
                ? new Relation.Shared(Relations.join(JoinType.SEMI, input, other, condition), new Relation.SharedKey(1))
                : input;
    }

    private boolean isLargeNestedLoop(Relation.Join join, Scalar distance) {
        JoinCondition condition = JoinCondition.analyze(join);
        return join.type() == JoinType.INNER
                && distance.type() == ValueType.DOUBLE
                && condition.distance() == null
                && estimateKeyCount(join, condition) <= MAXIMUM_KEY_COUNT
                && estimator.estimateRows(join.left()) * estimator.estimateRows(join.right())
                        > options.nestedLoopPairs()
                && Relations.countOperators(join) <= MAXIMUM_OPERATOR_COUNT
                && !Failures.canFailInArithmetic(join, join.condition())
                && !Failures.canFailInArithmetic(join, distance);
    }

    /** Estimates the distinct join keys of the input that has more, which divide the pairs; 1 if the join has no key. */
    private double estimateKeyCount(Relation.Join join, JoinCondition condition) {
        return Math.max(
                estimator.estimateGroups(
                        join.left(),
                        condition.keys().stream().map(key -> key.left()).toList()),
                estimator.estimateGroups(
                        join.right(),
                        condition.keys().stream().map(key -> key.right()).toList()));
    }

    /** The first circle is expected to hold twice the needed rows, if the right rows fill their bounding box evenly. */
    private List<Double> chooseRadii(Relation right, DistanceCondition.Position position, long matchCount) {
        ValueRange dec = ValueRange.derive(right, position.dec());
        double height = Math.toDegrees(
                DegreeMath.sin(Math.min(90, dec.maximum())) - DegreeMath.sin(Math.max(-90, dec.minimum())));
        double area = Math.max(
                1e-6,
                height * Math.min(360, ValueRange.derive(right, position.ra()).getWidth()));
        double radius = Math.sqrt(2 * matchCount * area / (Math.PI * estimator.estimateRows(right)));
        double ratio = Math.max(
                MINIMUM_RADIUS_RATIO, Math.pow(MAXIMUM_RADIUS_DEGREES / 2 / radius, 1.0 / (MAXIMUM_RING_COUNT - 1)));
        return DoubleStream.iterate(radius, value -> value <= MAXIMUM_RADIUS_DEGREES, value -> value * ratio)
                .boxed()
                .toList();
    }

    private List<Relation> joinRings(Relation.Join join, Scalar distance, List<Double> bounds, long matchCount) {
        List<Relation> rings = new ArrayList<>();
        Relation remaining = join.left();
        Scalar isOutside = Constant.TRUE;
        for (double bound : bounds) {
            Scalar isInside = Scalars.conjoin(createBound(distance, bound), join.condition());
            rings.add(Relations.join(JoinType.INNER, remaining, join.right(), Scalars.conjoin(isInside, isOutside)));
            remaining = removeMatchedRows(remaining, join.right(), isInside, matchCount);
            if (rings.size() > 1 || estimator.estimateBytes(remaining) <= options.gatherBytes()) {
                remaining = new Relation.Shared(
                        remaining, new Relation.SharedKey(rings.size() > 1 ? REMAINING_FRACTION : 1));
            }
            isOutside = Scalars.disjoin(
                    Scalars.negate(createBound(distance, bound)), Scalars.createPredicate(Function.IS_NULL, distance));
        }
        rings.add(
                Relations.join(JoinType.INNER, remaining, join.right(), Scalars.conjoin(isOutside, join.condition())));
        return rings;
    }

    /** Counts the matches of each distinct tuple of the condition's left columns, since equal left rows may repeat. */
    private static Relation removeMatchedRows(Relation left, Relation right, Scalar condition, long matchCount) {
        List<Column> columns = new ArrayList<>(left.getColumns());
        columns.retainAll(Scalars.getColumns(condition));
        Column count = new Column(ValueType.BIGINT);
        Relation counts = new Relation.Aggregate(
                Relations.join(JoinType.INNER, Relations.removeDuplicates(left, columns), right, condition),
                columns,
                Map.of(count, Aggregation.COUNT_ROWS));
        Relation matched = Relations.filter(
                counts, Scalars.createPredicate(Function.GREATER_OR_EQUAL, count, Constant.of(matchCount)));
        Map<Column, Column> copies = Relations.createCopies(columns);
        return Relations.join(JoinType.ANTI, left, Relations.rename(matched, copies), Relations.matchCopies(copies));
    }

    private static Scalar createBound(Scalar distance, double bound) {
        return Scalars.createPredicate(Function.LESS, distance, Constant.of(bound));
    }

    /** Replaces the join at the end of a chain of operators that have one input each. */
    private static Relation replaceJoin(Relation relation, Relation replacement) {
        return relation instanceof Relation.Join
                ? replacement
                : Relations.mapInputs(relation, input -> replaceJoin(input, replacement));
    }
}
