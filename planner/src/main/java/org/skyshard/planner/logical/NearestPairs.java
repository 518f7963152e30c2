package org.skyshard.planner.logical;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.Function;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.ValueType;
import org.skyshard.plan.WindowCall;
import org.skyshard.planner.api.PlannerOptions;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/**
 * A large join without a radius, of which only each left row's nearest right rows are used: by a limit on a rank, or by MIN of the
 * distance.
 *
 * @param left the input of {@code join} whose rows are matched, which may be its second
 * @param distance the ranked expression
 * @param unit the condition that {@code distance < 1} implies
 */
public record NearestPairs(
        Relation.Join join, Relation left, Relation right, Scalar distance, DistanceCondition unit, long matchCount) {
    private static final long MAXIMUM_MATCH_COUNT = 10_000;
    /** A join on keys with at most this many values still compares a fixed fraction of all pairs. */
    private static final double MAXIMUM_KEY_COUNT = 100;
    /** With more right rows for each left row, reading only their neighborhoods costs less than indexing them all. */
    private static final double MAXIMUM_INDEXED_ROWS_PER_LEFT_ROW = 1_000;

    /** {@code root} is the filter or the aggregate. */
    public static @Nullable NearestPairs match(Relation root, Estimator estimator, PlannerOptions options) {
        NearestPairs pairs = switch (root) {
            case Relation.Filter filter -> matchRank(filter, estimator);
            case Relation.Aggregate aggregate -> matchMinimum(aggregate, estimator);
            default -> null;
        };
        return pairs != null && pairs.isLargeNestedLoop(estimator, options) ? pairs : null;
    }

    /** Returns true if each worker should index all right rows, and search them for each left row. */
    public boolean prefersIndex(Estimator estimator, PlannerOptions options) {
        // The index computes the positions of all rows, also of those that the join drops.
        return isScaledDistance(distance)
                && (join.condition().equals(Constant.TRUE) || !Failures.canFail(join, distance))
                && estimator.estimateBytes(right) <= options.broadcastBytes()
                && estimator.estimateRows(right) <= MAXIMUM_INDEXED_ROWS_PER_LEFT_ROW * estimator.estimateRows(left);
    }

    public static Scalar createBound(Scalar distance, double bound) {
        return Scalars.createPredicate(Function.LESS, distance, Constant.of(bound));
    }

    /** A rounded distance has ties that the positions do not have. */
    private static boolean isScaledDistance(Scalar value) {
        return value instanceof Call call
                && switch (call.function()) {
                    case DISTANCE -> true;
                    case RADIANS -> isScaledDistance(call.getArgument(0));
                    case MULTIPLY, DIVIDE ->
                        Math.abs(Math.log10(Constant.getNumber(call.getArgument(1)))) < 12
                                && isScaledDistance(call.getArgument(0));
                    default -> false;
                };
    }

    private static @Nullable NearestPairs matchRank(Relation.Filter filter, Estimator estimator) {
        RankLimit limit = RankLimit.match(filter);
        if (limit == null || limit.window().order().isEmpty()) {
            return null;
        }
        Relation.Window window = limit.window();
        Ordering first = window.order().getFirst();
        boolean countsRows = window.calls().values().stream()
                .noneMatch(call -> call.template().getKind() == WindowCall.Kind.DENSE_RANK);
        return first.descending() || first.nullsFirst() || !(countsRows || limit.maximumRank() == 1)
                ? null
                : matchJoin(window.input(), window.partition(), first.column(), limit.maximumRank(), estimator);
    }

    private static @Nullable NearestPairs matchMinimum(Relation.Aggregate aggregate, Estimator estimator) {
        List<Aggregation> calls = aggregate.calls().values().stream().distinct().toList();
        return calls.size() == 1
                        && calls.getFirst().function() == AggregateFunction.MIN
                        && calls.getFirst().filter().equals(Constant.TRUE)
                ? matchJoin(
                        aggregate.input(),
                        aggregate.keys(),
                        calls.getFirst().arguments().getFirst(),
                        1,
                        estimator)
                : null;
    }

    /** Only the {@code matchCount} least values of {@code distance} in each group of the input are needed. */
    private static @Nullable NearestPairs matchJoin(
            Relation input, List<? extends Scalar> keys, Scalar distance, long matchCount, Estimator estimator) {
        if (input instanceof Relation.Project(var source, var assignments)) {
            return matchJoin(
                    source,
                    keys.stream()
                            .map(key -> Scalars.substitute(key, assignments))
                            .toList(),
                    Scalars.substitute(distance, assignments),
                    matchCount,
                    estimator);
        }
        if (!(input instanceof Relation.Join join)
                || join.type() != JoinType.INNER
                || distance.type() != ValueType.DOUBLE
                || !DistanceSolver.hasDistance(distance)
                || matchCount < 1
                || matchCount > MAXIMUM_MATCH_COUNT) {
            return null;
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
                return new NearestPairs(join, probe.left(), probe.right(), distance, unit, matchCount);
            }
        }
        return null;
    }

    private boolean isLargeNestedLoop(Estimator estimator, PlannerOptions options) {
        JoinCondition condition = JoinCondition.analyze(join);
        // The input with more distinct keys divides the pairs.
        double keyCount = Math.max(
                estimator.estimateGroups(
                        join.left(),
                        condition.keys().stream().map(JoinCondition.Key::left).toList()),
                estimator.estimateGroups(
                        join.right(),
                        condition.keys().stream().map(JoinCondition.Key::right).toList()));
        return condition.distance() == null
                && keyCount <= MAXIMUM_KEY_COUNT
                && estimator.estimateRows(left) * estimator.estimateRows(right) > options.nestedLoopPairs()
                && !Failures.canFailInArithmetic(join, join.condition())
                && !Failures.canFailInArithmetic(join, distance);
    }
}
