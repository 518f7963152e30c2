package org.skyshard.planner.rewrite;

import java.util.LinkedHashMap;
import java.util.Map;
import org.skyshard.plan.WindowCalls;
import org.skyshard.planner.api.PlannerOptions;
import org.skyshard.planner.api.PlanningContext;
import org.skyshard.planner.logical.Aggregation;
import org.skyshard.planner.logical.ChunkLocality;
import org.skyshard.planner.logical.Determinism;
import org.skyshard.planner.logical.Estimator;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Column;

/**
 * Replaces a window of aggregates over whole partitions by a GROUP BY and a join. A second pass over the input then replaces
 * an exchange and a sort of all its rows.
 */
final class WindowAggregation {
    private static final double MINIMUM_ROW_COUNT = 200_000;
    private static final double MINIMUM_ROWS_PER_PARTITION = 16;

    /** Below this fraction of the scanned rows, the exchange costs less than the pass. */
    private static final double MINIMUM_SELECTED_FRACTION = 0.01;

    /** The input is evaluated twice, so a chain of rewritten windows doubles the plan for each. */
    private static final int MAXIMUM_OPERATOR_COUNT = 16;

    private WindowAggregation() {}

    static Relation rewrite(
            Relation.Window window, Estimator estimator, PlannerOptions options, PlanningContext context) {
        Relation input = window.input();
        Map<Column, Aggregation> calls = new LinkedHashMap<>();
        window.calls().forEach((column, call) -> {
            if (call.aggregation() != null
                    && WindowCalls.coversPartition(
                            call.template(), !window.order().isEmpty())) {
                calls.put(column, call.aggregation());
            }
        });
        Relation.Aggregate aggregate = new Relation.Aggregate(
                input, window.partition().stream().distinct().toList(), calls);
        double rowCount = estimator.estimateRows(input);
        if (calls.size() < window.calls().size()
                || rowCount
                        < Math.max(
                                MINIMUM_ROW_COUNT * options.getScale(),
                                MINIMUM_ROWS_PER_PARTITION * estimator.estimateRows(aggregate))
                || estimator.estimateBytes(aggregate) > options.broadcastBytes()
                || !ChunkLocality.scansChunks(input)
                || window.partition().stream().anyMatch(key -> ChunkLocality.isLocalParentId(input, key))
                || !Determinism.isRepeatable(input)
                || Relations.countOperators(input) > MAXIMUM_OPERATOR_COUNT
                || Relations.contains(
                        input,
                        node -> node instanceof Relation.Scan
                                && rowCount < MINIMUM_SELECTED_FRACTION * estimator.estimateRows(node))) {
            return window;
        }
        return AggregateRewriting.joinOnKeys(
                input, new AggregateRewriting(estimator, options, context).rewrite(aggregate), aggregate.keys());
    }
}
