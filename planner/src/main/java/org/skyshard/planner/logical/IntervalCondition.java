package org.skyshard.planner.logical;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Types;

/**
 * DOUBLE expressions for a closed interval in each input of a join, which overlap in every matching pair. Conversion to
 * DOUBLE preserves the order of numbers, though not strictly.
 */
public record IntervalCondition(Scalar leftMinimum, Scalar leftMaximum, Scalar rightMinimum, Scalar rightMaximum) {
    /** Covers the rounding error of a difference, relative to its bound. */
    private static final double DIFFERENCE_SLACK = 1e-9;
    /** Integers of at most this magnitude, and their differences, are exact as DOUBLE. */
    private static final double MAXIMUM_EXACT_INTEGER = 0x1p52;

    /** The condition {@code smaller <= larger}. */
    private record Inequality(Scalar smaller, Scalar larger) {
        Set<Column> getColumns() {
            return Scalars.getColumns(Scalars.createPredicate(Function.LESS_OR_EQUAL, smaller, larger));
        }

        boolean leadsFrom(Relation first, Relation second) {
            return JoinCondition.isComputedFrom(smaller, first.getColumns())
                    && JoinCondition.isComputedFrom(larger, second.getColumns());
        }
    }

    /** Prefers two opposite inequalities with a column in common, such as BETWEEN; null if there is no inequality. */
    public static @Nullable IntervalCondition match(Relation.Join join) {
        List<Inequality> inequalities = new ArrayList<>();
        for (Scalar conjunct : Scalars.getConjuncts(join.condition())) {
            if (conjunct instanceof Call call
                    && call.arguments().size() == 2
                    && Types.isNumeric(call.getArgument(0).type())
                    && !Failures.canFail(join, call)) {
                switch (call.function()) {
                    case LESS, LESS_OR_EQUAL ->
                        addInequalities(join, call.getArgument(0), call.getArgument(1), inequalities);
                    case GREATER, GREATER_OR_EQUAL ->
                        addInequalities(join, call.getArgument(1), call.getArgument(0), inequalities);
                    default -> {}
                }
            }
        }
        List<Inequality> lowerBounds = inequalities.stream()
                .filter(bound -> bound.leadsFrom(join.left(), join.right()))
                .toList();
        List<Inequality> upperBounds = inequalities.stream()
                .filter(bound -> bound.leadsFrom(join.right(), join.left()))
                .toList();
        for (Inequality lower : lowerBounds) {
            for (Inequality upper : upperBounds) {
                if (!Collections.disjoint(lower.getColumns(), upper.getColumns())) {
                    return new IntervalCondition(lower.smaller(), upper.larger(), upper.smaller(), lower.larger());
                }
            }
        }
        if (!lowerBounds.isEmpty()) {
            Inequality lower = lowerBounds.getFirst();
            return new IntervalCondition(
                    lower.smaller(), Constant.of(Double.POSITIVE_INFINITY), lower.larger(), lower.larger());
        }
        if (upperBounds.isEmpty()) {
            return null;
        }
        Inequality upper = upperBounds.getFirst();
        return new IntervalCondition(
                Constant.of(Double.NEGATIVE_INFINITY), upper.larger(), upper.smaller(), upper.smaller());
    }

    /** Adds the inequality, and those that it implies if it bounds a difference, as in {@code ABS(a - b) < 1}. */
    private static void addInequalities(
            Relation.Join join, Scalar smaller, Scalar larger, List<Inequality> inequalities) {
        inequalities.add(new Inequality(toDouble(smaller), toDouble(larger)));
        Call magnitude = Scalars.matchCall(Scalars.removeWideningCasts(smaller), Function.ABS);
        Call bounded = matchDifference(join, magnitude == null ? smaller : magnitude.getArgument(0));
        if (bounded != null) {
            double maximum = ValueRange.derive(join, larger).maximum();
            addDifference(bounded.arguments(), maximum, inequalities);
            if (magnitude != null) {
                addDifference(bounded.arguments().reversed(), maximum, inequalities);
            }
        }
        Call bounding = matchDifference(join, larger);
        if (bounding != null) {
            addDifference(
                    bounding.arguments().reversed(),
                    -ValueRange.derive(join, smaller).minimum(),
                    inequalities);
        }
    }

    private static void addDifference(List<Scalar> operands, double maximum, List<Inequality> inequalities) {
        if (Double.isFinite(maximum)) {
            Constant offset = Constant.of(maximum + Math.abs(maximum) * DIFFERENCE_SLACK);
            inequalities.add(new Inequality(
                    toDouble(operands.getFirst()), Scalars.apply(Function.ADD, toDouble(operands.getLast()), offset)));
        }
    }

    private static @Nullable Call matchDifference(Relation.Join join, Scalar value) {
        Call difference = Scalars.matchCall(Scalars.removeWideningCasts(value), Function.SUBTRACT);
        return difference != null
                        && (difference.type() == ValueType.DOUBLE
                                || difference.arguments().stream()
                                        .allMatch(operand ->
                                                ValueRange.derive(join, operand).isWithin(MAXIMUM_EXACT_INTEGER)))
                ? difference
                : null;
    }

    private static Scalar toDouble(Scalar value) {
        return Scalars.cast(value, ValueType.DOUBLE);
    }
}
