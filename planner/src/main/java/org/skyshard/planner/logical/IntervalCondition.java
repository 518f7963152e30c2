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
import org.skyshard.planner.scalar.Simplifier;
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

    /** Covers the rounding errors of a sum of integers that are converted to DOUBLE, relative to their magnitudes. */
    private static final double CONVERSION_SLACK = 0x1p-50;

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
        List<Scalar> conjuncts = Scalars.getConjuncts(join.condition());
        // A bound on whole units can be as wide as a year, so two opposite bounds of another kind take precedence.
        List<Scalar> preferred = conjuncts.stream()
                .filter(conjunct -> !comparesWholeUnits(conjunct))
                .toList();
        IntervalCondition interval = matchConjuncts(join, preferred, true);
        return interval != null ? interval : matchConjuncts(join, conjuncts, false);
    }

    /** Returns true if {@code value} has an equality, an integer quotient or a timestamp's field, as bounds on DATE_DIFF do. */
    private static boolean comparesWholeUnits(Scalar value) {
        return value instanceof Call call
                && (call.function() == Function.EQUAL
                        || call.function() == Function.TIMESTAMP_FIELD
                        || (call.function() == Function.DIVIDE && Types.isInteger(call.type()))
                        || call.arguments().stream().anyMatch(IntervalCondition::comparesWholeUnits));
    }

    private static @Nullable IntervalCondition matchConjuncts(
            Relation.Join join, List<Scalar> conjuncts, boolean requiresBothBounds) {
        List<Inequality> inequalities = new ArrayList<>();
        for (Scalar conjunct : conjuncts) {
            if (conjunct instanceof Call call
                    && call.arguments().size() == 2
                    && (Types.isNumeric(call.getArgument(0).type())
                            || call.getArgument(0).type() == ValueType.TIMESTAMP)) {
                switch (call.function()) {
                    case LESS, LESS_OR_EQUAL ->
                        addInequalities(join, call.getArgument(0), call.getArgument(1), inequalities);
                    case GREATER, GREATER_OR_EQUAL ->
                        addInequalities(join, call.getArgument(1), call.getArgument(0), inequalities);
                    case EQUAL -> {
                        addDifferenceBounds(join, call.getArgument(0), call.getArgument(1), inequalities);
                        addDifferenceBounds(join, call.getArgument(1), call.getArgument(0), inequalities);
                    }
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
        if (requiresBothBounds) {
            return null;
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

        Scalar lowerBound = createBound(join, smaller, -1);
        Scalar upperBound = createBound(join, larger, 1);
        if (lowerBound != null && upperBound != null) {
            inequalities.add(new Inequality(lowerBound, upperBound));
        }
        addDifferenceBounds(join, smaller, larger, inequalities);
    }

    /** Adds the inequalities that {@code smaller <= larger} implies if either is a difference. */
    private static void addDifferenceBounds(
            Relation.Join join, Scalar smaller, Scalar larger, List<Inequality> inequalities) {
        addDifferences(join, smaller, ValueRange.derive(join, larger).maximum(), false, inequalities);
        addDifferences(join, larger, -ValueRange.derive(join, smaller).minimum(), true, inequalities);
    }

    /** Adds the inequalities that follow if {@code value}, or with {@code negated} its negation, is a difference of at most {@code maximum}. */
    private static void addDifferences(
            Relation.Join join, Scalar value, double maximum, boolean negated, List<Inequality> inequalities) {
        if (!Double.isFinite(maximum) || !(Scalars.removeWideningCasts(value) instanceof Call call)) {
            return;
        }
        Scalar first = call.getArgument(0);
        Scalar last = call.arguments().getLast();
        if (call.function() == Function.ABS && !negated) {
            addDifferences(join, first, maximum, false, inequalities);
            addDifferences(join, first, maximum, true, inequalities);
        } else if (call.function() == Function.DIVIDE
                && call.type() == ValueType.DOUBLE
                && Constant.getNumber(last) >= 1) {
            // A difference of timestamps is one of microseconds, divided by the length of a day.
            // A quotient may underflow to 0, so a bound near 0 is widened.
            double bound = Math.abs(maximum) < Double.MIN_NORMAL ? Double.MIN_NORMAL : maximum;
            addDifferences(join, first, bound * Constant.getNumber(last), negated, inequalities);
        } else if (call.function() == Function.DIVIDE
                && Types.isInteger(call.type())
                && Constant.getNumber(last) >= 1) {
            // An integer quotient, such as DATE_DIFF, is truncated by less than 1.
            addDifferences(join, first, (maximum + 1) * Constant.getNumber(last), negated, inequalities);
        } else if (call.function() == Function.SUBTRACT
                && !Failures.canFail(join, first)
                && !Failures.canFail(join, last)) {
            Scalar minuend = toDouble(negated ? last : first);
            Scalar subtrahend = toDouble(negated ? first : last);
            Constant offset = Constant.of(maximum + Math.abs(maximum) * DIFFERENCE_SLACK);
            boolean isExact = call.type() == ValueType.DOUBLE
                    || call.arguments().stream()
                            .allMatch(
                                    operand -> ValueRange.derive(join, operand).isWithin(MAXIMUM_EXACT_INTEGER));
            inequalities.add(new Inequality(
                    minuend,
                    isExact
                            ? Scalars.apply(Function.ADD, subtrahend, offset)
                            : computeWithSlack(Function.ADD, subtrahend, offset, 1)));
        }
    }

    /**
     * Returns a DOUBLE that cannot fail, and is at most the value for {@code direction} -1, or at least the value for 1; null if there
     * is none. It is computed for every row, so an integer sum that may overflow is replaced.
     */
    private static @Nullable Scalar createBound(Relation.Join join, Scalar value, int direction) {
        if (!Failures.canFail(join, value)) {
            return toDouble(value);
        }
        return Scalars.removeWideningCasts(value) instanceof Call call
                        && (call.function() == Function.ADD || call.function() == Function.SUBTRACT)
                        && call.arguments().stream().noneMatch(operand -> Failures.canFail(join, operand))
                ? computeWithSlack(
                        call.function(), toDouble(call.getArgument(0)), toDouble(call.getArgument(1)), direction)
                : null;
    }

    private static Scalar computeWithSlack(Function function, Scalar first, Scalar second, int direction) {
        Scalar magnitude =
                Scalars.apply(Function.ADD, Scalars.apply(Function.ABS, first), Scalars.apply(Function.ABS, second));
        return Simplifier.simplify(Scalars.apply(
                Function.ADD,
                Scalars.apply(function, first, second),
                Scalars.apply(Function.MULTIPLY, magnitude, Constant.of(direction * CONVERSION_SLACK))));
    }

    private static Scalar toDouble(Scalar value) {
        return Scalars.cast(
                value.type() == ValueType.TIMESTAMP
                        ? Call.of(Function.TIMESTAMP_MICROSECONDS, ValueType.BIGINT, value)
                        : value,
                ValueType.DOUBLE);
    }
}
