package org.skyshard.planner.physical;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.WindowCall;
import org.skyshard.planner.logical.Estimator;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.WindowFunction;
import org.skyshard.planner.scalar.Column;

/** Plans an ordered window whose partitions are too few to occupy the cores, by ranges of its order. */
record RangeWindowPlanner(Estimator estimator, StageGraph stages, GroupingPlanner grouping) {
    private static final double MINIMUM_ROW_COUNT = 500_000;

    /** Calls of different methods need an exchange for each, which only a larger input repays. */
    private static final double MINIMUM_SPLIT_ROW_COUNT = 10_000_000;

    private enum Method {
        RANKING,
        ACCUMULATION,
        OVERLAPS,
        UNSUPPORTED
    }

    private record CallGroup(Method method, boolean dense) {}

    /** Returns null if ranges cannot serve the window, or would not pay. */
    @Nullable
    Fragment planWindow(Relation.Window window, List<Fragment> branches) {
        double scale = stages.getOptions().getScale();
        double rowCount = estimator.estimateRows(window.input());
        if (window.order().isEmpty()
                || rowCount <= MINIMUM_ROW_COUNT * scale
                || 2 * estimator.estimateGroups(window.input(), window.partition()) * scale > stages.getCoreCount()) {
            return null;
        }
        return chooseMethod(window) == Method.UNSUPPORTED && rowCount > MINIMUM_SPLIT_ROW_COUNT * scale
                ? planCallGroups(window, branches)
                : planCalls(window, branches);
    }

    private @Nullable Fragment planCalls(Relation.Window window, List<Fragment> branches) {
        return switch (chooseMethod(window)) {
            case RANKING -> new RangeRanking(estimator, stages, grouping).planWindow(window, branches);
            case ACCUMULATION -> new RangeAccumulation(estimator, stages, grouping).planWindow(window, branches);
            case OVERLAPS -> new RangeOverlaps(estimator, stages, grouping).planWindow(window, branches);
            case UNSUPPORTED -> null;
        };
    }

    private @Nullable Fragment planCallGroups(Relation.Window window, List<Fragment> branches) {
        Map<CallGroup, Map<Column, WindowFunction>> groups = new LinkedHashMap<>();
        window.calls().forEach((column, call) -> {
            CallGroup group = new CallGroup(
                    chooseMethod(new Relation.Window(
                            window.input(), window.partition(), window.order(), Map.of(column, call))),
                    call.template().getKind() == WindowCall.Kind.DENSE_RANK);
            groups.computeIfAbsent(group, _ -> new LinkedHashMap<>()).put(column, call);
        });
        // All calls of a window must see peers in the same order, which two exchanges do not keep.
        long orderDependentCount = groups.values().stream()
                .filter(calls -> calls.values().stream().anyMatch(WindowFunction::dependsOnPeerOrder))
                .count();
        if (orderDependentCount > 1
                || groups.keySet().stream().anyMatch(group -> group.method() == Method.UNSUPPORTED)) {
            return null;
        }
        Relation input = window.input();
        List<Fragment> results = branches;
        for (Map<Column, WindowFunction> calls : groups.values()) {
            Relation.Window part = new Relation.Window(input, window.partition(), window.order(), calls);
            results = List.of(Objects.requireNonNull(planCalls(part, results)).select(part.getColumns()));
            input = part;
        }
        return results.getFirst();
    }

    private static Method chooseMethod(Relation.Window window) {
        if (RangeRanking.supportsCalls(window)) {
            return Method.RANKING;
        }
        if (RangeAccumulation.supportsCalls(window)) {
            return Method.ACCUMULATION;
        }
        return RangeOverlaps.supportsCalls(window) ? Method.OVERLAPS : Method.UNSUPPORTED;
    }
}
