package org.skyshard.planner.rewrite;

import org.skyshard.plan.JoinType;
import org.skyshard.planner.PlannerOptions;
import org.skyshard.planner.logical.ChunkLocality;
import org.skyshard.planner.logical.Estimator;
import org.skyshard.planner.logical.JoinCondition;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;

/**
 * Shrinks the large right input of an outer, semi or anti join before it is shuffled. Such a join cannot broadcast its
 * left input, because every chunk would then report the same unmatched rows.
 */
final class JoinReduction {
    /** The largest fraction of the rows that a reduction may keep to be worth its cost. */
    private static final double MAXIMUM_FRACTION = 0.25;

    private final Estimator estimator;
    private final PlannerOptions options;
    private final double overlapDegrees;

    JoinReduction(Estimator estimator, PlannerOptions options, double overlapDegrees) {
        this.estimator = estimator;
        this.options = options;
        this.overlapDegrees = overlapDegrees;
    }

    Relation rewrite(Relation.Join join) {
        if (join.type() == JoinType.INNER || join.type() == JoinType.FULL) {
            return join;
        }
        JoinCondition condition = JoinCondition.analyze(join);
        if (ChunkLocality.isParentKeyJoin(join, condition)
                || ChunkLocality.isOverlapJoin(join, condition, overlapDegrees)
                || !ChunkLocality.scansChunks(join.right())) {
            return join;
        }
        return removeDuplicateKeys(removeUnmatchedRows(join));
    }

    /** Semi-joins the right input with the small left input, which is broadcast and can prune chunks. */
    private Relation.Join removeUnmatchedRows(Relation.Join join) {
        if (estimator.estimateBytes(join.left()) > options.broadcastBytes()
                || estimator.estimateRows(join.left()) * estimator.estimateSelectivity(join, join.condition())
                        > MAXIMUM_FRACTION) {
            return join;
        }
        Relation left = new Relation.Shared(join.left(), new Object());
        Relation matched = new Relation.Join(JoinType.SEMI, join.right(), left, join.condition());
        return new Relation.Join(join.type(), left, matched, join.condition());
    }

    /** A semi or anti join needs only the distinct values of the right columns that its condition uses. */
    private Relation removeDuplicateKeys(Relation.Join join) {
        Relation right = join.right();
        if (join.type() == JoinType.LEFT
                || right.getColumns().isEmpty()
                || estimator.estimateGroups(right, right.getColumns())
                        > MAXIMUM_FRACTION * estimator.estimateRows(right)) {
            return join;
        }
        return new Relation.Join(
                join.type(), join.left(), Relations.removeDuplicates(right, right.getColumns()), join.condition());
    }
}
