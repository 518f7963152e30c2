package org.skyshard.coordinator.schedule;

import java.util.HashSet;
import java.util.Set;
import org.skyshard.plan.Aggregate;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.PlanNode;

/** Finds the input stages without whose rows a chunk stage has no output, or only the aggregate states of no rows. */
final class RequiredInputs {
    private RequiredInputs() {}

    static Set<Integer> findStageIds(PlanNode root) {
        Set<Integer> stageIds = new HashSet<>();
        boolean isPartialAggregate = root.hasAggregate() && root.getAggregate().getMode() == Aggregate.Mode.PARTIAL;
        collectStageIds(isPartialAggregate ? root.getInputs(0) : root, stageIds);
        return stageIds;
    }

    private static void collectStageIds(PlanNode node, Set<Integer> stageIds) {
        switch (node.getKindCase()) {
            case STAGE_INPUT -> stageIds.add(node.getStageInput().getStage());
            case FILTER, PROJECT, SORT, LIMIT, WINDOW, UNNEST -> collectStageIds(node.getInputs(0), stageIds);
            case AGGREGATE -> {
                if (node.getAggregate().getKeyColumnsCount() > 0) {
                    collectStageIds(node.getInputs(0), stageIds);
                }
            }
            case JOIN, NEIGHBOR_JOIN -> {
                JoinType type = node.hasJoin()
                        ? node.getJoin().getType()
                        : node.getNeighborJoin().getType();
                if (type != JoinType.RIGHT && type != JoinType.FULL) {
                    collectStageIds(node.getInputs(0), stageIds);
                }
                if (type == JoinType.INNER || type == JoinType.SEMI) {
                    collectStageIds(node.getInputs(1), stageIds);
                }
            }
            default -> {}
        }
    }
}
