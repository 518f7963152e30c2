package org.skyshard.planner.physical;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.skyshard.planner.logical.Aggregation;
import org.skyshard.planner.logical.Estimator;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/** Plans grouping sets as one partial aggregate by all their keys, whose states are then copied to each set. */
record GroupingSetsPlanner(Estimator estimator, StageGraph stages) {
    /** The cost of merging one copied state on the thread that created it, relative to that of aggregating one copied row. */
    private static final int COMBINED_STATE_COST_IN_ROWS = 2;

    /**
     * Returns the aggregate by all keys of the grouping sets together, if it reduces their input enough that its states should
     * be expanded instead of the rows; otherwise null.
     */
    Relation.@Nullable Aggregate findFinestGrouping(Relation.Aggregate aggregate) {
        if (!(aggregate.input() instanceof Relation.Expand(var input, var projections))
                || aggregate.calls().values().stream().anyMatch(call -> call.distinct() || call.retainsValues())) {
            return null;
        }
        Set<Column> keys = new LinkedHashSet<>();
        Set<Map<Column, Aggregation>> callVariants = new HashSet<>();
        for (Map<Column, Scalar> projection : projections) {
            for (Column key : aggregate.keys()) {
                if (projection.get(key) instanceof Column column) {
                    keys.add(column);
                } else if (!(projection.get(key) instanceof Constant)) {
                    return null;
                }
            }
            callVariants.add(Relations.mapValues(
                    aggregate.calls(), call -> call.mapScalars(value -> Scalars.substitute(value, projection))));
        }
        Relation.Aggregate finest = new Relation.Aggregate(
                input, List.copyOf(keys), callVariants.iterator().next());
        double stateCost = estimator.estimateRows(finest) * stages.getCoreCount() * COMBINED_STATE_COST_IN_ROWS;
        return callVariants.size() == 1
                        && !keys.isEmpty()
                        && stateCost * stages.getOptions().getScale() < estimator.estimateRows(input)
                ? finest
                : null;
    }

    /** {@code branches} are the input of {@code finest}, the result of {@link #findFinestGrouping}. */
    Fragment planGroupingSets(Relation.Aggregate aggregate, Relation.Aggregate finest, List<Fragment> branches) {

        List<Column> states = GroupingPlanner.createStateColumns(finest);
        List<Map<Column, Scalar>> projections = new ArrayList<>();
        for (Map<Column, Scalar> rowProjection : ((Relation.Expand) aggregate.input()).projections()) {
            projections.add(Relations.mapValues(
                    Relations.createIdentity(Relations.concatenate(aggregate.keys(), states)),
                    column -> rowProjection.getOrDefault(column, column)));
        }
        GroupingPlanner grouping = new GroupingPlanner(estimator, stages);
        List<Fragment> partials =
                StagePlanner.mapBranches(branches, branch -> grouping.aggregatePartially(finest, branch, states));
        return grouping.finishAggregate(
                aggregate,
                partials.getFirst().node().getAggregate(),
                StagePlanner.mapBranches(partials, partial -> partial.expandRows(projections)));
    }
}
