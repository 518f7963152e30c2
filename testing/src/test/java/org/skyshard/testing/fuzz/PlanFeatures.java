package org.skyshard.testing.fuzz;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import org.skyshard.plan.Aggregate;
import org.skyshard.plan.AggregateCall;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.KeptRows;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.QueryPlan;
import org.skyshard.plan.ScanConstraint;
import org.skyshard.plan.Stage;
import org.skyshard.plan.Stages;
import org.skyshard.plan.WindowCall;

/** Counts the plans that use each optional strategy, so that a run shows which ones it has tested. Thread-safe. */
final class PlanFeatures {
    private static final Map<String, Predicate<PlanNode>> FEATURES = Map.of(
            "dependent column",
            node -> node.getAggregate().getCallsList().stream().anyMatch(AggregateCall::getConstantInGroup),
            "numbered dimension",
            node -> node.hasJoin() && Stages.streamNodes(node.getInputs(1)).anyMatch(PlanFeatures::isDenseRank),
            "range ranking",
            node -> node.getValues().getUnitIndex(),
            "range overlaps",
            node -> node.hasWindow()
                    && Stages.streamNodes(node)
                            .anyMatch(input -> input.hasSort()
                                    && Stages.streamNodes(input)
                                            .anyMatch(leaf -> leaf.getValues().getUnitIndex())),
            "expanded states",
            node -> node.hasExpand() && node.getInputs(0).getAggregate().getMode() == Aggregate.Mode.PARTIAL,
            "range accumulation",
            node -> node.getWindow().getCallsList().stream()
                    .anyMatch(call -> call.getAggregate().hasStateColumn()),
            "replicated lookup",
            node -> node.getScan().hasKeyConstraint(),
            "lookup join",
            node -> node.getScan().hasJoinKeys(),
            "rank filter",
            PlanNode::hasRankFilter,
            "unaggregated exchange",
            node -> node.getAggregate().hasPartialGroupLimit());

    private final Map<String, Integer> counts = new ConcurrentSkipListMap<>();

    void addPlan(QueryPlan plan) {
        List<PlanNode> nodes = plan.getStagesList().stream()
                .flatMap(stage -> Stages.streamNodes(stage.getRoot()))
                .toList();
        FEATURES.forEach((name, test) -> counts.merge(name, nodes.stream().anyMatch(test) ? 1 : 0, Integer::sum));
        for (KeptRows.State state :
                List.of(KeptRows.State.PENDING, KeptRows.State.MEASURED, KeptRows.State.ABANDONED)) {
            counts.merge(
                    state + " rows",
                    plan.getKeptRowsList().stream().anyMatch(rows -> rows.getState() == state) ? 1 : 0,
                    Integer::sum);
        }
        List<ScanConstraint> constraints = plan.getStagesList().stream()
                .flatMap(stage -> stage.getConstraintsList().stream())
                .toList();
        counts.merge(
                "percentile bracket",
                plan.getStagesList().stream().anyMatch(PlanFeatures::samplesPercentiles) ? 1 : 0,
                Integer::sum);
        counts.merge("index lookup", constraints.stream().anyMatch(ScanConstraint::hasKeys) ? 1 : 0, Integer::sum);
        counts.merge(
                "index routing",
                constraints.stream()
                                .anyMatch(constraint ->
                                        constraint.getRouted().getRouting().hasKey())
                        ? 1
                        : 0,
                Integer::sum);
    }

    Map<String, Integer> getCounts() {
        return counts;
    }

    private static boolean samplesPercentiles(Stage stage) {
        return stage.getConstraintsList().stream().anyMatch(ScanConstraint::hasSample)
                && stage.getRoot().getAggregate().getCallsList().stream()
                        .anyMatch(call -> call.getFunction() == AggregateFunction.PERCENTILE_LOWER_BOUND);
    }

    private static boolean isDenseRank(PlanNode node) {
        return node.getWindow().getCallsList().stream().anyMatch(call -> call.getKind() == WindowCall.Kind.DENSE_RANK);
    }
}
