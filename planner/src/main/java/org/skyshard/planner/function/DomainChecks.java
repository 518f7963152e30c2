package org.skyshard.planner.function;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Comparisons;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Simplifier;

/** Builds {@code CASE WHEN domain THEN value END}, and splits it in filters, so that the value can prune and join. */
public final class DomainChecks {
    private DomainChecks() {}

    /** Returns {@code value} where all {@code conditions} hold, and NULL elsewhere. */
    public static Scalar restrictDomain(Scalar value, Scalar... conditions) {
        return Scalars.createCase(Scalars.conjoin(conditions), value, Constant.createNull(value.type()));
    }

    /**
     * Rewrites {@code CASE WHEN c THEN x END < y} as {@code c AND x < y}, and a BOOLEAN {@code CASE WHEN c THEN x END} as {@code c AND x}.
     * That holds only where NULL counts as FALSE. Returns {@code condition} itself if it has no such term.
     */
    public static Scalar splitCondition(Scalar condition) {
        Scalar split = splitTerms(condition);
        return split == condition ? condition : Simplifier.simplify(split);
    }

    /** As {@link #splitCondition}, for a {@code condition} that is not simplified yet. */
    public static Scalar splitBoundCondition(Scalar condition) {
        if (!Scalars.contains(condition, term -> Scalars.matchCall(term, Function.CASE) != null)) {
            return condition;
        }
        Scalar simplified = Simplifier.simplify(condition);
        Scalar split = splitCondition(simplified);
        return split == simplified ? condition : split;
    }

    private static Scalar splitTerms(Scalar condition) {
        if (!(condition instanceof Call call)) {
            return condition;
        }
        if (call.function() == Function.AND || call.function() == Function.OR) {
            return call.mapArguments(DomainChecks::splitTerms);
        }
        if (Comparisons.isComparison(call.function())) {
            return splitComparison(call);
        }
        Call check = matchCheck(call, ValueType.BOOLEAN);
        return check == null || canFail(check)
                ? call
                : Scalars.conjoin(check.arguments().subList(0, 2));
    }

    private static Scalar splitComparison(Call comparison) {
        List<Scalar> conjuncts = new ArrayList<>();
        Call unchecked = comparison.mapArguments(operand -> {
            Call check = matchCheck(operand, ValueType.DOUBLE);
            if (check == null || canFail(check)) {
                return operand;
            }
            conjuncts.add(check.getArgument(0));
            return check.getArgument(1);
        });
        conjuncts.add(unchecked);
        return Scalars.conjoin(conjuncts);
    }

    private static @Nullable Call matchCheck(Scalar value, ValueType type) {
        Call choice = Scalars.matchCall(value, Function.CASE);
        return choice != null
                        && choice.arguments().size() == 3
                        && choice.type() == type
                        && choice.getArgument(2) instanceof Constant otherwise
                        && otherwise.isNull()
                ? choice
                : null;
    }

    private static boolean canFail(Scalar value) {
        return Scalars.contains(
                value,
                term -> term instanceof Call call && (Scalars.isFallible(call) || call.function() == Function.FAIL_IF));
    }
}
