package org.skyshard.planner.physical;

import static org.skyshard.planner.scalar.Scalars.apply;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.Function;
import org.skyshard.plan.Join;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.ValueType;
import org.skyshard.plan.Values;
import org.skyshard.plan.WindowCall;
import org.skyshard.planner.logical.Aggregation;
import org.skyshard.planner.logical.Estimator;
import org.skyshard.planner.logical.Ordering;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.logical.WindowFunction;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/**
 * Computes the ranks of a few large window partitions on many cores. The rows are exchanged by ranges of the partition and
 * order keys, which keeps peers together. One stage counts each partition's rows in each range; another ranks the rows
 * within their range, and adds the count of the preceding ranges.
 */
final class RangeRanking {
    private static final Constant ONE = Constant.of(1L);

    /** Sizes ranges at about 100,000 rows, which are sorted within the cache and evaluated without a spill file. */
    private static final double BYTES_PER_ROW = 640;

    private static final double MINIMUM_ROW_COUNT = 500_000;

    private final Estimator estimator;
    private final StageGraph stages;
    private final GroupingPlanner grouping;
    private final Column precedingCount = new Column(ValueType.BIGINT);
    private final Column totalCount = new Column(ValueType.BIGINT);

    RangeRanking(Estimator estimator, StageGraph stages, GroupingPlanner grouping) {
        this.estimator = estimator;
        this.stages = stages;
        this.grouping = grouping;
    }

    boolean isApplicable(Relation.Window window) {
        return !window.order().isEmpty()
                && estimator.estimateRows(window.input())
                        > MINIMUM_ROW_COUNT * stages.getOptions().getScale()
                && window.calls().values().stream()
                        .allMatch(call -> switch (call.template().getKind()) {
                            case ROW_NUMBER, NTILE, RANK, PERCENT_RANK, CUME_DIST -> true;
                            default -> false;
                        })
                && 2
                                * estimator.estimateGroups(window.input(), window.partition())
                                * stages.getOptions().getScale()
                        <= stages.getCoreCount();
    }

    Fragment planWindow(Relation.Window window, List<Fragment> branches) {
        List<Column> keys = window.partition().stream().distinct().toList();
        List<Ordering> order = Relations.concatenate(
                keys.stream().map(Ordering::createAscending).toList(), window.order());
        Fragment ranges = new SortPlanner(estimator, stages)
                .partitionByRange(
                        window.input(),
                        order,
                        branches,
                        stages.choosePartitionCount(BYTES_PER_ROW * estimator.estimateRows(window.input())));
        Map<Column, WindowFunction> localCalls = new LinkedHashMap<>();
        Map<Column, Scalar> results = Relations.createIdentity(window.input().getColumns());
        window.calls().forEach((column, call) -> {
            Column localRank = new Column(ValueType.BIGINT);
            localCalls.put(
                    localRank,
                    switch (call.template().getKind()) {
                        case ROW_NUMBER, NTILE -> WindowFunction.ROW_NUMBER;
                        case CUME_DIST ->
                            new WindowFunction(
                                    WindowFunction.createDefaultFrame().build(), List.of(), Aggregation.COUNT_ROWS);
                        default -> WindowFunction.createRanking(WindowCall.Kind.RANK);
                    });
            results.put(column, computeResult(call.template(), apply(Function.ADD, localRank, precedingCount)));
        });
        Fragment ranked =
                grouping.evaluateWindow(new Relation.Window(window.input(), keys, window.order(), localCalls), ranges);
        Fragment offsets = planOffsets(window.input(), keys, ranges);
        return joinOnColumns(ranked, offsets, keys).project(results);
    }

    /** Returns, for the current range, each partition's keys with {@link #precedingCount} and {@link #totalCount}. */
    private Fragment planOffsets(Relation input, List<Column> keys, Fragment ranges) {
        Column unit = new Column(ValueType.BIGINT);
        Column count = new Column(ValueType.BIGINT);
        Column runningCount = new Column(ValueType.BIGINT);
        Fragment unitIndex = Fragment.create(
                PlanNode.newBuilder()
                        .setValues(Values.newBuilder()
                                .addRows(Values.Row.getDefaultInstance())
                                .setUnitIndex(true)),
                List.of(unit),
                ranges.distribution());
        Fragment rangeCounts = grouping.aggregateInPlace(
                new Relation.Aggregate(input, keys, Map.of(count, Aggregation.COUNT_ROWS)), ranges);
        Aggregation sum = Aggregation.of(AggregateFunction.SUM, ValueType.BIGINT, count);
        Map<Column, WindowFunction> sums = new LinkedHashMap<>();
        sums.put(
                runningCount,
                new WindowFunction(WindowFunction.createDefaultFrame().build(), List.of(), sum));
        sums.put(
                totalCount,
                new WindowFunction(
                        WindowCall.newBuilder()
                                .setEnd(WindowCall.Bound.newBuilder()
                                        .setKind(WindowCall.Bound.Kind.UNBOUNDED_FOLLOWING))
                                .build(),
                        List.of(),
                        sum));
        Map<Column, Scalar> assignments =
                Relations.createIdentity(Relations.concatenate(keys, List.of(unit, totalCount)));
        assignments.put(precedingCount, apply(Function.SUBTRACT, runningCount, count));
        Fragment offsets = grouping.evaluateWindow(
                        new Relation.Window(input, keys, List.of(Ordering.createAscending(unit)), sums),
                        stages.materialize(joinOnColumns(rangeCounts, unitIndex, List.of())))
                .project(assignments);
        return joinOnColumns(unitIndex, offsets, List.of(unit));
    }

    /** Returns an inner join in which NULL matches NULL. The right keys become unnamed columns. */
    private static Fragment joinOnColumns(Fragment left, Fragment right, List<Column> keys) {
        Join.Builder join = Join.newBuilder()
                .addAllLeftKeys(left.getIndexes(keys))
                .addAllRightKeys(right.getIndexes(keys))
                .addAllNullsEqual(Collections.nCopies(keys.size(), true));
        List<Column> columns = new ArrayList<>(left.columns());
        right.columns().forEach(column -> columns.add(keys.contains(column) ? new Column(column.type()) : column));
        return Fragment.create(left.createParent().addInputs(right.node()).setJoin(join), columns, left.distribution());
    }

    private Scalar computeResult(WindowCall call, Scalar rank) {
        Scalar index = apply(Function.SUBTRACT, rank, ONE);
        return switch (call.getKind()) {
            case CUME_DIST -> computeRatio(rank, totalCount);
            case PERCENT_RANK ->
                computeRatio(index, apply(Function.GREATEST, apply(Function.SUBTRACT, totalCount, ONE), ONE));
            case NTILE -> computeTile(index, Constant.of(call.getConstant()));
            default -> rank;
        };
    }

    /** The first tiles have one row more than the others. */
    private Scalar computeTile(Scalar index, Scalar tileCount) {
        Scalar smallSize = apply(Function.DIVIDE, totalCount, tileCount);
        Scalar largeSize = apply(Function.ADD, smallSize, ONE);
        Scalar largeCount = apply(Function.MOD, totalCount, tileCount);
        return apply(
                Function.ADD,
                Scalars.createCase(
                        Scalars.createPredicate(Function.LESS, index, apply(Function.MULTIPLY, largeCount, largeSize)),
                        apply(Function.DIVIDE, index, largeSize),
                        apply(Function.DIVIDE, apply(Function.SUBTRACT, index, largeCount), smallSize)),
                ONE);
    }

    private static Scalar computeRatio(Scalar dividend, Scalar divisor) {
        return apply(
                Function.DIVIDE, Scalars.cast(dividend, ValueType.DOUBLE), Scalars.cast(divisor, ValueType.DOUBLE));
    }
}
