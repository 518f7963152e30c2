package org.skyshard.planner.logical;

import java.util.Collection;
import org.skyshard.plan.Function;
import org.skyshard.plan.FunctionRegistry;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/** Finds the expressions that may raise an error, which rewrites must not evaluate for additional rows. */
public final class Failures {
    /** Below 2^63 by more than the rounding errors of a derived range. */
    private static final double SAFE_BIGINT_MAGNITUDE = 9.2e18;

    private Failures() {}

    /** Returns false if column statistics prove that no conversion or integer arithmetic in the value fails. */
    public static boolean canFail(Relation relation, Scalar value) {
        return Scalars.contains(
                value, term -> term instanceof Call call && Scalars.isFallible(call) && !isSafe(relation, call));
    }

    /**
     * As {@link #canFail(Relation, Scalar)}, but takes geometries and arrays to be valid. It is for a rewrite without which a join
     * compares all pairs of rows.
     */
    public static boolean canFailInArithmetic(Relation relation, Scalar value) {
        return Scalars.contains(
                value,
                term -> term instanceof Call call
                        && Scalars.isFallible(call)
                        && !validatesArguments(call)
                        && !isSafe(relation, call));
    }

    /** Returns true if {@code value} can fail for an invalid geometry or array that is computed from one of {@code columns}. */
    public static boolean canFailInValidation(Relation relation, Scalar value, Collection<Column> columns) {
        return Scalars.contains(
                value,
                term -> term instanceof Call call
                        && Scalars.isFallible(call)
                        && validatesArguments(call)
                        && Scalars.referencesAny(call, columns)
                        && !isSafe(relation, call));
    }

    private static boolean validatesArguments(Call call) {
        return FunctionRegistry.canFail(call.function(), call.getArgument(0).type());
    }

    /** Returns true if an expression of any operator in the tree can fail. */
    public static boolean canFail(Relation relation) {
        return Relations.contains(
                relation,
                node -> node.getScalars().stream()
                        .anyMatch(value ->
                                canFail(node instanceof Relation.Unary unary ? unary.input() : node, value)));
    }

    private static boolean isNeverTrue(Relation relation, Scalar condition) {
        if (!(condition instanceof Call call)) {
            return condition.equals(Constant.FALSE);
        }
        return switch (call.function()) {
            case OR -> call.arguments().stream().allMatch(term -> isNeverTrue(relation, term));
            case CASE ->
                call.arguments().size() == 3
                        && isNeverTrue(relation, call.getArgument(0))
                        && isNeverTrue(relation, call.getArgument(2));
            case IS_NULL -> Nullability.isNeverNull(relation, call.getArgument(0));
            case GREATER_OR_EQUAL ->
                ValueRange.derive(relation, call.getArgument(0)).maximum()
                        < ValueRange.derive(relation, call.getArgument(1)).minimum();
            default -> false;
        };
    }

    private static boolean isSafe(Relation relation, Call call) {
        if (call.function() == Function.FAIL_IF) {
            return isNeverTrue(relation, call.getArgument(0));
        }
        if (validatesArguments(call)) {
            return false;
        }
        boolean isCast = call.function() == Function.CAST;
        ValueRange range =
                ValueRange.derive(relation, isCast || call.function() == Function.DIVIDE ? call.getArgument(0) : call);
        return range.isWithin(
                switch (call.type()) {
                    case SMALLINT -> Short.MAX_VALUE;
                    case INTEGER -> Integer.MAX_VALUE;
                    default -> SAFE_BIGINT_MAGNITUDE;
                });
    }
}
