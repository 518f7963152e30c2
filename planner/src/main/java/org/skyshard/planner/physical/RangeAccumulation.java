package org.skyshard.planner.physical;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.skyshard.plan.Function;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.ValueType;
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
 * Evaluates running aggregates over a few large window partitions on many cores. One stage aggregates each of the {@link
 * WindowRanges} to exact states. Another evaluates each range after rows that carry the states of the preceding ranges, and then
 * drops those rows.
 */
record RangeAccumulation(Estimator estimator, StageGraph stages, GroupingPlanner grouping) {
    static boolean supportsCalls(Relation.Window window) {
        return window.calls().values().stream()
                .allMatch(call -> call.aggregation() != null
                        && !call.aggregation().distinct()
                        && !call.aggregation().retainsValues()
                        && call.hasRunningFrame());
    }

    Fragment planWindow(Relation.Window window, List<Fragment> branches) {
        WindowRanges ranges = WindowRanges.exchangeRows(window, branches, Integer.MAX_VALUE, estimator, stages);
        Column isInRange = new Column(ValueType.BOOLEAN);
        Map<Column, Scalar> rangeValues = Relations.createIdentity(ranges.rows().columns());
        rangeValues.put(isInRange, Constant.TRUE);
        Map<Column, Aggregation> callsByState = new LinkedHashMap<>();
        Map<Column, WindowFunction> localCalls = Relations.mapValues(window.calls(), call -> {
            Aggregation aggregation = Objects.requireNonNull(call.aggregation());
            Column state = new Column(ValueType.BINARY);
            callsByState.put(state, aggregation);
            rangeValues.put(state, Constant.createNull(ValueType.BINARY));
            // An operand must not be evaluated for the NULLs of a row that carries states.
            Aggregation guarded = aggregation.mapScalars(value -> value instanceof Column
                    ? value
                    : Scalars.createCase(isInRange, value, Constant.createNull(value.type())));
            return new WindowFunction(
                    call.template(), List.of(), guarded.withFilter(Scalars.conjoin(isInRange, guarded.filter())));
        });
        List<Fragment> parts = new ArrayList<>(List.of(ranges.rows().project(rangeValues)));
        callsByState.forEach((state, call) -> {
            Map<Column, Scalar> stateValues = Relations.mapValues(
                    Relations.createIdentity(rangeValues.keySet()),
                    column -> column.equals(state) || ranges.keys().contains(column)
                            ? column
                            : Constant.createNull(column.type()));
            stateValues.put(isInRange, Constant.FALSE);
            parts.add(planPrecedingStates(window.input(), ranges, state, call).project(stateValues));
        });
        List<Ordering> order = Relations.concatenate(List.of(Ordering.createAscending(isInRange)), window.order());
        Fragment results = grouping.evaluateWindow(
                new Relation.Window(window.input(), ranges.keys(), order, localCalls),
                StageGraph.unite(parts, ranges.rows().distribution()));
        PlanNode.Builder node = results.node().toBuilder();
        int callIndex = 0;
        for (Column state : callsByState.keySet()) {
            node.getWindowBuilder()
                    .getCallsBuilder(callIndex++)
                    .getAggregateBuilder()
                    .setStateColumn(results.getIndex(state));
        }
        return new Fragment(node.build(), results.columns(), results.distribution()).filter(isInRange);
    }

    /** Each call has its own stage, because the calls of one aggregate share states and those of a window do not. */
    private Fragment planPrecedingStates(Relation input, WindowRanges ranges, Column state, Aggregation call) {
        Column sourceIndex = new Column(ValueType.BIGINT);
        Relation.Aggregate aggregate = new Relation.Aggregate(
                input, Relations.concatenate(ranges.keys(), List.of(sourceIndex)), Map.of(state, call));
        Fragment states = grouping.aggregatePartially(
                aggregate, ranges.rows().joinOnColumns(ranges.createIndex(sourceIndex), List.of()), List.of(state));
        return ranges.selectFromOtherRanges(stages.materialize(states), sourceIndex, Function.LESS);
    }
}
