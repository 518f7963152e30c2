package org.skyshard.planner.scalar;

import org.skyshard.plan.Function;

/** Algebra on the comparison functions. It is exact because no value is NaN. */
public final class Comparisons {
    private Comparisons() {}

    public static boolean isComparison(Function function) {
        return switch (function) {
            case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> true;
            default -> false;
        };
    }

    /** Returns the comparison that gives the same result with swapped operands. */
    public static Function reverse(Function comparison) {
        return switch (comparison) {
            case LESS -> Function.GREATER;
            case LESS_OR_EQUAL -> Function.GREATER_OR_EQUAL;
            case GREATER -> Function.LESS;
            case GREATER_OR_EQUAL -> Function.LESS_OR_EQUAL;
            default -> comparison;
        };
    }

    public static Function negate(Function comparison) {
        return switch (comparison) {
            case EQUAL -> Function.NOT_EQUAL;
            case NOT_EQUAL -> Function.EQUAL;
            case LESS -> Function.GREATER_OR_EQUAL;
            case LESS_OR_EQUAL -> Function.GREATER;
            case GREATER -> Function.LESS_OR_EQUAL;
            case GREATER_OR_EQUAL -> Function.LESS;
            default -> throw new IllegalArgumentException("not a comparison: " + comparison);
        };
    }
}
