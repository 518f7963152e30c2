package org.skyshard.planner.rewrite;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;
import org.skyshard.common.sky.DegreeMath;
import org.skyshard.plan.Function;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.api.PlannerOptions;
import org.skyshard.planner.logical.Aggregation;
import org.skyshard.planner.logical.Determinism;
import org.skyshard.planner.logical.DistanceCondition;
import org.skyshard.planner.logical.Estimator;
import org.skyshard.planner.logical.Failures;
import org.skyshard.planner.logical.NearestPairs;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.logical.ValueRange;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/**
 * Bounds the join of {@link NearestPairs} whose right input is too large to index.
 * The join becomes a union of neighbor joins on widening rings. A left row takes part in a ring only
 * while it has too few matches inside it, so the union has all of its nearest matches, ties included. The last ring has
 * no outer radius, and also holds the pairs whose distance is NULL, which rank last.
 */
final class NearestMatch {
    private static final int MAXIMUM_RING_COUNT = 4;
    private static final double MINIMUM_RADIUS_RATIO = 8;
    private static final double MAXIMUM_RADIUS_DEGREES = 15;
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

    /** Returns the same object unless the rewrite applies to the filter or aggregate. */
    Relation rewrite(Relation root) {
        NearestPairs pairs = NearestPairs.match(root, estimator, options);
        if (pairs == null
                || pairs.prefersIndex(estimator, options)
                || Relations.countOperators(pairs.join()) > MAXIMUM_OPERATOR_COUNT) {
            return root;
        }
        DistanceCondition unit = pairs.unit();
        List<Double> bounds = chooseRadii(pairs.right(), unit.second(), pairs.matchCount()).stream()
                .map(radius -> radius / Constant.getNumber(unit.radius()))
                .toList();
        Relation left = Determinism.makeRepeatable(pairs.left());
        Relation right = Determinism.makeRepeatable(pairs.right());
        Scalar condition = pairs.join().condition();
        Relation.Join oriented = new Relation.Join(
                JoinType.INNER,
                removeUnmatchedRows(left, unit.first(), right, condition),
                removeUnmatchedRows(right, unit.second(), left, condition),
                condition);
        return bounds.isEmpty()
                ? root
                : replaceJoin(
                        root,
                        new Relation.Union(
                                joinRings(oriented, pairs.distance(), bounds, pairs.matchCount()),
                                pairs.join().getColumns()));
    }

    /** The rings compute {@code position} for all rows of {@code input}, which must not fail for a row that the join drops. */
    private static Relation removeUnmatchedRows(
            Relation input, DistanceCondition.Position position, Relation other, Scalar condition) {
        return !condition.equals(Constant.TRUE)
                        && (Failures.canFail(input, position.ra()) || Failures.canFail(input, position.dec()))
                ? new Relation.Shared(Relations.join(JoinType.SEMI, input, other, condition), new Relation.SharedKey(1))
                : input;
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
            Scalar isInside = Scalars.conjoin(NearestPairs.createBound(distance, bound), join.condition());
            rings.add(Relations.join(JoinType.INNER, remaining, join.right(), Scalars.conjoin(isInside, isOutside)));
            remaining = removeMatchedRows(remaining, join.right(), isInside, matchCount);
            if (rings.size() > 1 || estimator.estimateBytes(remaining) <= options.gatherBytes()) {
                remaining = new Relation.Shared(
                        remaining, new Relation.SharedKey(rings.size() > 1 ? REMAINING_FRACTION : 1));
            }
            isOutside = Scalars.disjoin(
                    Scalars.negate(NearestPairs.createBound(distance, bound)),
                    Scalars.createPredicate(Function.IS_NULL, distance));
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

    /** Replaces the join at the end of a chain of operators that have one input each. */
    private static Relation replaceJoin(Relation relation, Relation replacement) {
        return relation instanceof Relation.Join
                ? replacement
                : Relations.mapInputs(relation, input -> replaceJoin(input, replacement));
    }
}
