package org.skyshard.planner.physical;

import static org.skyshard.planner.scalar.Scalars.apply;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;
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
 * Computes the ranks of a few large window partitions on many cores. One stage counts each partition's rows, or its peer
 * groups for DENSE_RANK, in each of the {@link WindowRanges}; another ranks the rows
 * within their range, and adds the count of the preceding ranges.
 */
final class RangeRanking {
    private static final Constant ONE = Constant.of(1L);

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

    static boolean supportsCalls(Relation.Window window) {
        return isDense(window)
                || window.calls().values().stream()
                        .allMatch(call -> switch (call.template().getKind()) {
                            case ROW_NUMBER, NTILE, RANK, PERCENT_RANK, CUME_DIST -> true;
                            default -> isRunningCount(call);
                        });
    }

    private static boolean isDense(Relation.Window window) {
        return window.calls().values().stream()
                .allMatch(call -> call.template().getKind() == WindowCall.Kind.DENSE_RANK);
    }

    private static boolean isRunningCount(WindowFunction call) {
        return Aggregation.COUNT_ROWS.equals(call.aggregation()) && call.hasRunningFrame();
    }

    Fragment planWindow(Relation.Window window, List<Fragment> branches) {
        WindowRanges ranges = WindowRanges.exchangeRows(window, branches, Integer.MAX_VALUE, estimator, stages);
        List<Column> keys = ranges.keys();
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
                        case DENSE_RANK, AGGREGATE -> call;
                        default -> WindowFunction.createRanking(WindowCall.Kind.RANK);
                    });
            results.put(column, computeResult(call.template(), apply(Function.ADD, localRank, precedingCount)));
        });
        Fragment ranked = grouping.evaluateWindow(
                new Relation.Window(window.input(), keys, window.order(), localCalls), ranges.rows());
        return ranked.joinOnColumns(planOffsets(window, ranges), keys).project(results);
    }

    /** Returns, for the current range, each partition's keys with {@link #precedingCount} and {@link #totalCount}. */
    private Fragment planOffsets(Relation.Window window, WindowRanges ranges) {
        Relation input = window.input();
        List<Column> keys = ranges.keys();
        Column unit = new Column(ValueType.BIGINT);
        Column count = new Column(ValueType.BIGINT);
        Column runningCount = new Column(ValueType.BIGINT);
        Fragment unitIndex = ranges.createIndex(unit);
        List<Column> peerKeys =
                ranges.order().stream().map(Ordering::column).distinct().toList();
        Fragment countedRows = isDense(window)
                ? grouping.aggregateInPlace(new Relation.Aggregate(input, peerKeys, Map.of()), ranges.rows())
                : ranges.rows();
        Fragment rangeCounts = grouping.aggregateInPlace(
                new Relation.Aggregate(input, keys, Map.of(count, Aggregation.COUNT_ROWS)), countedRows);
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
                        stages.materialize(rangeCounts.joinOnColumns(unitIndex, List.of())))
                .project(assignments);
        return unitIndex.joinOnColumns(offsets, List.of(unit));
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
