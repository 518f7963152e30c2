package org.skyshard.planner.physical;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;
import org.skyshard.plan.WindowCall;
import org.skyshard.planner.logical.Estimator;
import org.skyshard.planner.logical.Ordering;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.logical.WindowFunction;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;

/**
 * Evaluates LAG, LEAD and bounded ROWS frames over a few large window partitions on many cores. One stage collects the first and
 * last rows of each of the {@link WindowRanges}. Another evaluates each range with the nearest of those rows on either side, and
 * then drops them. All columns break ties, so that both stages see the same order.
 */
final class RangeOverlaps {
    private static final long MAXIMUM_OFFSET = 10_000;

    /** Every range reads the edge rows of all ranges. */
    private static final long MAXIMUM_EDGE_ROW_COUNT = 200_000;

    private final Estimator estimator;
    private final StageGraph stages;
    private final GroupingPlanner grouping;
    private final Column isInRange = new Column(ValueType.BOOLEAN);

    /** The rows before and after a row on which its results depend. */
    private record Overlap(long precedingCount, long followingCount) {
        static final Overlap UNBOUNDED = new Overlap(Long.MAX_VALUE, Long.MAX_VALUE);
        static final Overlap NONE = new Overlap(0, 0);

        Overlap includeOverlap(Overlap other) {
            return new Overlap(
                    Math.max(precedingCount, other.precedingCount), Math.max(followingCount, other.followingCount));
        }

        long getMaximumCount() {
            return Math.max(precedingCount, followingCount);
        }
    }

    RangeOverlaps(Estimator estimator, StageGraph stages, GroupingPlanner grouping) {
        this.estimator = estimator;
        this.stages = stages;
        this.grouping = grouping;
    }

    static boolean supportsCalls(Relation.Window window) {
        return computeOverlap(window).getMaximumCount() <= MAXIMUM_OFFSET;
    }

    Fragment planWindow(Relation.Window window, List<Fragment> branches) {
        Overlap overlap = computeOverlap(window);
        WindowRanges ranges = WindowRanges.exchangeRows(
                window,
                branches,
                (int) (MAXIMUM_EDGE_ROW_COUNT / Math.max(1, overlap.getMaximumCount())),
                estimator,
                stages);
        List<Ordering> tieBreakers = ranges.rows().columns().stream()
                .filter(column ->
                        ranges.order().stream().noneMatch(key -> key.column().equals(column)))
                .map(Ordering::createAscending)
                .toList();
        List<Ordering> totalOrder = Relations.concatenate(ranges.order(), tieBreakers);
        List<Fragment> parts = new ArrayList<>(List.of(markRows(ranges.rows(), ranges, true)));
        if (overlap.precedingCount() > 0) {
            List<Ordering> reversedOrder = totalOrder.stream()
                    .map(key -> new Ordering(key.column(), !key.descending(), !key.nullsFirst()))
                    .toList();
            parts.add(planNearestRows(ranges, Function.LESS, reversedOrder, overlap.precedingCount()));
        }
        if (overlap.followingCount() > 0) {
            parts.add(planNearestRows(ranges, Function.GREATER, totalOrder, overlap.followingCount()));
        }
        return grouping.evaluateWindow(
                        new Relation.Window(
                                window.input(),
                                ranges.keys(),
                                Relations.concatenate(window.order(), tieBreakers),
                                window.calls()),
                        StageGraph.unite(parts, ranges.rows().distribution()))
                .filter(isInRange);
    }

    private static Overlap computeOverlap(Relation.Window window) {
        return window.calls().values().stream()
                .map(RangeOverlaps::computeCallOverlap)
                .reduce(Overlap.NONE, Overlap::includeOverlap);
    }

    private static Overlap computeCallOverlap(WindowFunction function) {
        WindowCall call = function.template();
        return switch (call.getKind()) {
            case LAG, LEAD -> {
                long offset = Math.clamp(call.getConstant(), -Long.MAX_VALUE, Long.MAX_VALUE)
                        * (call.getKind() == WindowCall.Kind.LAG ? 1 : -1);
                // A third argument is an offset that varies by row.
                yield call.getIgnoreNulls() || function.arguments().size() > 2
                        ? Overlap.UNBOUNDED
                        : new Overlap(offset, -offset);
            }
            case AGGREGATE, FIRST_VALUE, LAST_VALUE, NTH_VALUE ->
                call.getFrameUnit() == WindowCall.FrameUnit.ROWS
                                && (call.getExclusion() == WindowCall.Exclusion.EXCLUDE_NO_OTHERS
                                        || call.getExclusion() == WindowCall.Exclusion.EXCLUDE_CURRENT_ROW)
                        ? computeBoundOverlap(call.getStart()).includeOverlap(computeBoundOverlap(call.getEnd()))
                        : Overlap.UNBOUNDED;
            default -> Overlap.UNBOUNDED;
        };
    }

    private static Overlap computeBoundOverlap(WindowCall.Bound bound) {
        return switch (bound.getKind()) {
            case PRECEDING -> new Overlap(bound.getOffset().getLongValue(), 0);
            case CURRENT_ROW -> Overlap.NONE;
            case FOLLOWING -> new Overlap(0, bound.getOffset().getLongValue());
            default -> Overlap.UNBOUNDED;
        };
    }

    /** Returns the first {@code rowCount} rows, in {@code order}, of the ranges whose index compares so with the current one's. */
    private Fragment planNearestRows(WindowRanges ranges, Function comparison, List<Ordering> order, long rowCount) {
        Column sourceIndex = new Column(ValueType.BIGINT);

        Fragment edgeRows = stages.materialize(SortPlanner.sortInPlace(ranges.rows(), order, rowCount, 0)
                .joinOnColumns(ranges.createIndex(sourceIndex), List.of()));
        Fragment candidates = ranges.selectFromOtherRanges(edgeRows, sourceIndex, comparison);
        return markRows(SortPlanner.sortInPlace(candidates, order, rowCount, 0), ranges, false);
    }

    private Fragment markRows(Fragment rows, WindowRanges ranges, boolean inRange) {
        Map<Column, Scalar> assignments = Relations.createIdentity(ranges.rows().columns());
        assignments.put(isInRange, inRange ? Constant.TRUE : Constant.FALSE);
        return rows.project(assignments);
    }
}
