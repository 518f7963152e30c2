package org.skyshard.planner.rewrite;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.JoinType;
import org.skyshard.planner.logical.Failures;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/** Moves the join of an IN or EXISTS below the conditions that would fail for an invalid geometry in a row that it excludes. */
final class SemiJoinPushdown {
    private SemiJoinPushdown() {}

    static Relation rewrite(Relation original) {
        Relation relation = Relations.mapInputs(original, SemiJoinPushdown::rewrite);
        return relation instanceof Relation.Join join
                        && (join.type() == JoinType.SEMI || join.type() == JoinType.ANTI)
                        && !Failures.canFail(join, join.condition())
                ? applyJoin(join, join.left())
                : relation;
    }

    /** Returns {@code input}, filtered by {@code semiJoin}. */
    private static Relation applyJoin(Relation.Join semiJoin, Relation input) {
        Relation pushed = pushJoin(semiJoin, input);
        if (pushed != null) {
            return pushed;
        }
        return input == semiJoin.left()
                ? semiJoin
                : new Relation.Join(semiJoin.type(), input, semiJoin.right(), semiJoin.condition());
    }

    /** As {@link #applyJoin}, but returns null if {@code semiJoin} can precede no fallible condition of {@code input}. */
    private static @Nullable Relation pushJoin(Relation.Join semiJoin, Relation input) {
        if (input instanceof Relation.Filter(var source, var condition)) {
            if (Failures.canFailInValidation(source, condition, source.getColumns())) {
                Map<Boolean, List<Scalar>> conjuncts = Scalars.getConjuncts(condition).stream()
                        .collect(Collectors.partitioningBy(conjunct -> Failures.canFail(source, conjunct)));
                Relation filtered = Relations.filter(source, Scalars.conjoin(conjuncts.getOrDefault(false, List.of())));
                return new Relation.Filter(
                        applyJoin(semiJoin, filtered), Scalars.conjoin(conjuncts.getOrDefault(true, List.of())));
            }
            Relation pushed = pushJoin(semiJoin, source);
            return pushed == null ? null : new Relation.Filter(pushed, condition);
        }
        if (!(input instanceof Relation.Join join) || join.type() == JoinType.FULL) {
            return null;
        }
        Relation left = pushIntoInput(semiJoin, join, join.left());
        if (left != null) {
            return new Relation.Join(join.type(), left, join.right(), join.condition());
        }
        Relation right = join.type() == JoinType.INNER ? pushIntoInput(semiJoin, join, join.right()) : null;
        return right == null ? null : new Relation.Join(JoinType.INNER, join.left(), right, join.condition());
    }

    private static @Nullable Relation pushIntoInput(Relation.Join semiJoin, Relation.Join join, Relation input) {
        if (!Scalars.referencesOnly(
                semiJoin.condition(),
                Relations.concatenate(input.getColumns(), semiJoin.right().getColumns()))) {
            return null;
        }
        return Failures.canFailInValidation(join, join.condition(), input.getColumns())
                ? applyJoin(semiJoin, input)
                : pushJoin(semiJoin, input);
    }
}
