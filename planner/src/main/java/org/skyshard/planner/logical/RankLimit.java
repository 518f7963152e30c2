package org.skyshard.planner.logical;

import org.jspecify.annotations.Nullable;
import org.skyshard.plan.Function;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/**
 * A filter that keeps only the first {@code maximumRank} ranks of each window partition. A row's rank within its unit is
 * at most its rank overall, so units can apply the filter before the exchange, and the rows that remain keep their ranks.
 */
public record RankLimit(Relation.Window window, Column rank, long maximumRank) {
    /** Returns null unless every call depends only on preceding rows' keys; COUNT(*) OVER (), for example, does not. */
    public static @Nullable RankLimit match(Relation.Filter filter) {
        Relation input = filter.input();
        Scalar condition = filter.condition();
        while (input instanceof Relation.Project project) {
            condition = Scalars.substitute(condition, project.assignments());
            input = project.input();
        }
        if (!(input instanceof Relation.Window window)
                || !window.calls().values().stream().allMatch(RankLimit::isRank)) {
            return null;
        }
        for (Scalar conjunct : Scalars.getConjuncts(condition)) {
            if (conjunct instanceof Call call
                    && (call.function() == Function.LESS
                            || call.function() == Function.LESS_OR_EQUAL
                            || call.function() == Function.EQUAL)
                    && call.getArgument(0) instanceof Column rank
                    && window.calls().containsKey(rank)
                    && call.getArgument(1) instanceof Constant(var _, Long maximumRank)) {
                return new RankLimit(window, rank, maximumRank);
            }
        }
        return null;
    }

    public Scalar createCondition() {
        return Scalars.createPredicate(Function.LESS_OR_EQUAL, rank, Constant.of(maximumRank));
    }

    private static boolean isRank(WindowFunction call) {
        return switch (call.template().getKind()) {
            case ROW_NUMBER, RANK, DENSE_RANK -> true;
            default -> false;
        };
    }
}
