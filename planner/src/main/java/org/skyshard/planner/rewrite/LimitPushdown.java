package org.skyshard.planner.rewrite;

import java.util.List;
import org.skyshard.plan.JoinType;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Constant;

/** Copies a LIMIT without ORDER BY to the inputs of a cross join, which would otherwise be read whole. */
final class LimitPushdown {
    /** The limited inputs are gathered on one node. */
    private static final long MAXIMUM_ROWS = 1_000_000;

    private LimitPushdown() {}

    static Relation rewrite(Relation relation) {
        return relation instanceof Relation.Sort sort && sort.order().isEmpty() && sort.getEndRow() <= MAXIMUM_ROWS
                ? Relations.mapInputs(sort, input -> limitInputs(input, sort.getEndRow()))
                : Relations.mapInputs(relation, LimitPushdown::rewrite);
    }

    /** Returns a subset of the relation's rows that has at least {@code rowCount} of them, or all. */
    private static Relation limitInputs(Relation relation, long rowCount) {
        return switch (relation) {
            case Relation.Project _, Relation.Union _ ->
                Relations.mapInputs(relation, input -> limitInputs(input, rowCount));
            case Relation.Join join
            when join.type() == JoinType.INNER && join.condition().equals(Constant.TRUE) ->
                Relations.mapInputs(join, input -> rewrite(new Relation.Sort(input, List.of(), rowCount, 0)));
            default -> rewrite(relation);
        };
    }
}
