package org.skyshard.planner.rewrite;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.skyshard.plan.Function;
import org.skyshard.planner.logical.Failures;
import org.skyshard.planner.logical.JoinCondition;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/**
 * A join computes its keys, positions and radii for all rows of an input. This makes the terms that can fail NULL for the rows that
 * the join's conditions on that input exclude, since an outer or anti join cannot filter those rows first.
 */
final class JoinKeyGuards {
    private JoinKeyGuards() {}

    static Relation rewrite(Relation original) {
        Relation relation = Relations.mapChangedInputs(original, JoinKeyGuards::rewrite);
        if (!(relation instanceof Relation.Join join)
                || !Failures.canFail(join, join.condition())
                || JoinCondition.analyze(join).isProduct()) {
            return relation;
        }
        Map<Scalar, Scalar> guardedTerms = new HashMap<>();
        for (Relation input : join.getInputs()) {
            // A second evaluation of RAND would exclude other rows.
            List<Scalar> guards = Scalars.getConjuncts(join.condition()).stream()
                    .filter(conjunct -> Scalars.referencesOnly(conjunct, input.getColumns())
                            && !Failures.canFail(join, conjunct)
                            && !Scalars.contains(conjunct, term -> Scalars.matchCall(term, Function.RANDOM) != null))
                    .toList();
            if (!guards.isEmpty()) {
                addGuardedTerms(input, join.condition(), Scalars.conjoin(guards), guardedTerms);
            }
        }
        return guardedTerms.isEmpty()
                ? join
                : new Relation.Join(
                        join.type(), join.left(), join.right(), Scalars.substitute(join.condition(), guardedTerms));
    }

    private static void addGuardedTerms(Relation input, Scalar value, Scalar guard, Map<Scalar, Scalar> guardedTerms) {
        if (!(value instanceof Call call)) {
            return;
        }
        if (Scalars.isFallible(call)
                && Scalars.referencesOnly(call, input.getColumns())
                && Failures.canFail(input, call)) {
            guardedTerms.put(call, Scalars.createCase(guard, call, Constant.createNull(call.type())));
        } else {
            call.arguments().forEach(argument -> addGuardedTerms(input, argument, guard, guardedTerms));
        }
    }
}
