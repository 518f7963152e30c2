package org.skyshard.planner.rewrite;

import java.util.ArrayList;
import java.util.List;
import org.skyshard.plan.Function;
import org.skyshard.plan.JoinType;
import org.skyshard.planner.api.PlannerOptions;
import org.skyshard.planner.logical.Determinism;
import org.skyshard.planner.logical.Estimator;
import org.skyshard.planner.logical.Failures;
import org.skyshard.planner.logical.JoinCondition;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/**
 * Replaces a nested loop join on {@code a = b OR c = d} by one hash or neighbor join for each disjunct. A pair belongs
 * to the first disjunct that is TRUE for it, so no pair is repeated.
 */
final class DisjunctiveJoins {
    /** Each disjunct copies both inputs. */
    private static final int MAXIMUM_OPERATOR_COUNT = 200;

    private final Estimator estimator;
    private final PlannerOptions options;

    DisjunctiveJoins(Estimator estimator, PlannerOptions options) {
        this.estimator = estimator;
        this.options = options;
    }

    Relation rewrite(Relation original) {
        Relation relation = Relations.mapInputs(original, this::rewrite);
        if (!(relation instanceof Relation.Join join) || !isLargeNestedLoop(join)) {
            return relation;
        }
        for (Scalar conjunct : Scalars.getConjuncts(join.condition())) {
            Call disjunction = Scalars.matchCall(conjunct, Function.OR);
            if (disjunction != null
                    && Math.pow(disjunction.arguments().size(), join.type() == JoinType.INNER ? 1 : 2)
                                    * Relations.countOperators(join)
                            <= MAXIMUM_OPERATOR_COUNT
                    && disjunction.arguments().stream()
                            .allMatch(disjunct ->
                                    isIndexed(new Relation.Join(join.type(), join.left(), join.right(), disjunct)))) {
                return PredicatePushdown.rewrite(splitJoin(
                        join.type(),
                        Determinism.makeRepeatable(join.left()),
                        Determinism.makeRepeatable(join.right()),
                        createConditions(join, disjunction)));
            }
        }
        return relation;
    }

    /** A key is computed for every row, so it must not be one that fails unless an earlier disjunct protects it. */
    private boolean isLargeNestedLoop(Relation.Join join) {
        return Scalars.contains(join.condition(), term -> Scalars.matchCall(term, Function.OR) != null)
                && !isIndexed(join)
                && estimator.estimateRows(join.left()) * estimator.estimateRows(join.right())
                        > options.nestedLoopPairs()
                && !Failures.canFailInArithmetic(join, join.condition());
    }

    private static boolean isIndexed(Relation.Join join) {
        return !JoinCondition.analyze(join).isProduct();
    }

    /** Returns mutually exclusive conditions whose disjunction is the join's. */
    private static List<Scalar> createConditions(Relation.Join join, Call disjunction) {
        List<Scalar> common = new ArrayList<>(Scalars.getConjuncts(join.condition()));
        common.remove(disjunction);
        List<Scalar> conditions = new ArrayList<>();
        for (Scalar disjunct : disjunction.arguments()) {
            conditions.add(Scalars.conjoin(Relations.concatenate(List.of(disjunct), common)));
            common.add(Scalars.negate(Scalars.createPredicate(Function.IS_NOT_DISTINCT_FROM, disjunct, Constant.TRUE)));
        }
        return conditions;
    }

    private static Relation splitJoin(JoinType type, Relation left, Relation right, List<Scalar> conditions) {
        List<Relation> branches = new ArrayList<>();
        Relation unmatched = left;
        for (Scalar condition : conditions) {
            branches.add(
                    type == JoinType.SEMI
                            ? Relations.join(JoinType.SEMI, unmatched, right, condition)
                            : Relations.join(JoinType.INNER, left, right, condition));
            unmatched = Relations.join(JoinType.ANTI, unmatched, right, condition);
        }
        if (type == JoinType.ANTI) {
            return unmatched;
        }
        if (type == JoinType.LEFT || type == JoinType.FULL) {
            branches.add(Relations.extendWithNulls(unmatched, right.getColumns()));
        }
        if (type == JoinType.FULL) {
            branches.add(
                    Relations.extendWithNulls(splitJoin(JoinType.ANTI, right, left, conditions), left.getColumns()));
        }
        return new Relation.Union(branches, branches.getFirst().getColumns());
    }
}
