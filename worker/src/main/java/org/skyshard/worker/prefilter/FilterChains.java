package org.skyshard.worker.prefilter;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.Scan;
import org.skyshard.plan.Stages;

/** Finds the chains of a stage. If one that is not optional outputs no row of a parent or its children, neither does the stage. */
final class FilterChains {
    private final List<FilterChain> chains = new ArrayList<>();
    private final Predicate<PlanNode> isRepeatable;

    private FilterChains(Predicate<PlanNode> isSmall) {
        isRepeatable = input -> !hasScan(input, Scan.Source.SLICE)
                && !hasScan(input, Scan.Source.CHUNK_WITH_OVERLAP)
                && isSmall.test(input);
    }

    /** @param isSmall whether a join's right input, which is the same for all chunks, is worth reading once more */
    static List<FilterChain> findChains(PlanNode root, Predicate<PlanNode> isSmall) {
        FilterChains finder = new FilterChains(isSmall);
        if (root.getSort().getPartial()
                && isChain(root.getInputs(0))
                && Stages.streamNodes(root).noneMatch(Joins::isJoin)) {
            finder.chains.add(new FilterChain(root, false, false, finder.isRepeatable));
        }
        finder.addChains(root, false, false);
        return finder.chains;
    }

    private void addChains(PlanNode node, boolean precedesCondition, boolean optional) {
        if (isChain(node)) {
            chains.add(new FilterChain(node, precedesCondition, optional, isRepeatable));
            for (PlanNode link = node; !link.hasScan(); link = link.getInputs(0)) {
                addRightChains(link, optional);
            }
        } else if (isLeftRequired(node)) {
            addChains(node.getInputs(0), precedesCondition || node.hasFilter() || Joins.isJoin(node), optional);
            addRightChains(node, optional);
        }
    }

    private void addRightChains(PlanNode node, boolean optional) {
        if (node.getJoin().getParentKey()) {
            addChains(node.getInputs(1), true, optional || !Joins.dropsUnmatchedRows(node));
        }
    }

    /** Returns true if each output row derives from rows of the first input that have one parent. */
    private static boolean isLeftRequired(PlanNode node) {
        if (!Joins.isJoin(node)) {
            return node.getInputsCount() == 1;
        }
        return Joins.getType(node) != JoinType.RIGHT
                && Joins.getType(node) != JoinType.FULL
                && (node.getJoin().getParentKey() || !hasScan(node.getInputs(1), Scan.Source.SLICE));
    }

    private static boolean isChain(PlanNode node) {
        return node.hasFilter() || node.hasProject() || Joins.isJoin(node)
                ? isLeftRequired(node) && isChain(node.getInputs(0))
                : node.hasScan() && node.getScan().getSource() == Scan.Source.SLICE;
    }

    private static boolean hasScan(PlanNode root, Scan.Source source) {
        return Stages.streamNodes(root)
                .anyMatch(node -> node.hasScan() && node.getScan().getSource() == source);
    }
}
