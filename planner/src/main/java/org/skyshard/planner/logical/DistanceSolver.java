package org.skyshard.planner.logical;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Simplifier;

/**
 * Solves an inequality for a DISTANCE inside it, by inverting one monotonic function after another. The radius is infinite in the
 * rows for which a step does not hold, such as those with a negative divisor, and NULL only where the inequality cannot be TRUE.
 *
 * @param relation outputs the columns of the inequality
 */
record DistanceSolver(Relation relation) {
    /** Covers the rounding errors of one step, relative to its operands. */
    static final double TOLERANCE = 1e-9;
    /** Scaling a distance by a factor between these neither overflows nor underflows. */
    private static final double MINIMUM_FACTOR = 1e-12;

    private static final double MAXIMUM_FACTOR = 1e12;
    /** Powers of ten and of e with such exponents are normal numbers. */
    private static final double MAXIMUM_EXPONENT = 290;

    private static final int MAXIMUM_DIGITS = 20;

    /** The inequality {@code value <= limit} if {@code isUpper}, and otherwise {@code value >= limit}. */
    record Bound(Scalar value, Scalar limit, boolean isUpper) {
        /** Returns the limit that every value meets. */
        Constant getInfinity() {
            return Constant.of(isUpper ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY);
        }
    }

    static boolean hasDistance(Scalar value) {
        return Scalars.contains(value, term -> Scalars.matchCall(term, Function.DISTANCE) != null);
    }

    /** Returns an upper bound on a DISTANCE that {@code bound} implies, or null. */
    @Nullable
    Bound solveBound(Bound bound) {
        if (!(bound.value() instanceof Call call) || call.type() != ValueType.DOUBLE || !hasDistance(call)) {
            return null;
        }
        if (call.function() == Function.DISTANCE) {
            return bound.isUpper() ? bound : null;
        }
        Bound inverse = invertCall(call, bound);
        return inverse == null ? null : solveBound(addTolerance(inverse));
    }

    private Bound addTolerance(Bound bound) {
        // A negative upper limit of a value that is not negative may be wrong by any factor.
        Scalar factor = bound.isUpper() && deriveRange(bound.value()).minimum() >= 0
                ? Constant.of(1 + TOLERANCE)
                : Scalars.createCase(
                        compare(bound.isUpper() ? Function.LESS : Function.GREATER, bound.limit(), 0),
                        Constant.of(1 - TOLERANCE),
                        Constant.of(1 + TOLERANCE));
        return new Bound(
                bound.value(), Simplifier.simplify(apply(Function.MULTIPLY, bound.limit(), factor)), bound.isUpper());
    }

    private @Nullable Bound invertCall(Call call, Bound bound) {
        boolean isFirst = hasDistance(call.getArgument(0));
        Scalar operand = isFirst ? call.getArgument(0) : call.arguments().getLast();
        Scalar other = isFirst ? call.arguments().getLast() : call.getArgument(0);
        Scalar limit = bound.limit();
        boolean isUpper = bound.isUpper();
        Bound negated = new Bound(operand, apply(Function.NEGATE, limit), !isUpper);
        Bound same = new Bound(operand, limit, isUpper);
        return switch (call.function()) {
            case NEGATE -> negated;
            case ADD -> removeTerm(same, other);
            case SUBTRACT -> removeTerm(isFirst ? same : negated, apply(Function.NEGATE, other));
            case MULTIPLY ->
                operand.equals(other) ? takeRoot(same) : removeFactor(same, other, Function.DIVIDE, MINIMUM_FACTOR);
            case DIVIDE -> isFirst ? removeFactor(same, other, Function.MULTIPLY, 0) : removeDividend(same, other);
            case RADIANS -> new Bound(operand, apply(Function.DEGREES, limit), isUpper);
            case DEGREES -> new Bound(operand, apply(Function.RADIANS, limit), isUpper);
            case POWER -> isFirst && Constant.getNumber(other) == 2 ? takeRoot(same) : null;
            case EXP -> isUpper ? null : takeLogarithm(same);
            case COS -> isUpper || !isWithin(operand, 0, Math.PI) ? null : takeArccosine(same);
            default -> isUpper && isFirst ? invertIncreasingCall(call, limit) : null;
        };
    }

    private @Nullable Bound invertIncreasingCall(Call call, Scalar limit) {
        Scalar digits = call.arguments().getLast();
        Scalar inverse = switch (call.function()) {
            case ABS, CEILING -> limit;
            case FLOOR -> apply(Function.ADD, limit, Constant.of(1.0));
            case ROUND, TRUNCATE ->
                Math.abs(Constant.getNumber(digits)) <= MAXIMUM_DIGITS
                        ? apply(Function.ADD, limit, Constant.of(Math.pow(10, -Constant.getNumber(digits))))
                        : null;
            case SQRT -> apply(Function.POWER, limit, Constant.of(2.0));
            case LN -> raiseBase(Math.E, limit);
            case LOG2 -> raiseBase(2, limit);
            case LOG10 -> raiseBase(10, limit);
            default -> null;
        };
        return inverse == null ? null : new Bound(call.getArgument(0), inverse, true);
    }

    /** Solves a bound on {@code value + term}. */
    private Bound removeTerm(Bound bound, Scalar written) {
        Scalar term = Simplifier.simplify(written);
        if (bound.isUpper()
                && deriveRange(term).minimum() >= 0
                && deriveRange(bound.value()).minimum() >= 0) {
            return bound;
        }
        Scalar error = apply(
                Function.MULTIPLY, apply(Function.ABS, term), Constant.of(bound.isUpper() ? TOLERANCE : -TOLERANCE));
        Scalar limit = apply(Function.ADD, apply(Function.SUBTRACT, bound.limit(), term), error);
        return requireRange(new Bound(bound.value(), limit, bound.isUpper()), term, -MAXIMUM_FACTOR, MAXIMUM_FACTOR);
    }

    /** Solves a bound on a product or a quotient, which {@code inverse} undoes. */
    private Bound removeFactor(Bound bound, Scalar factor, Function inverse, double minimumMagnitude) {
        ValueRange range = deriveRange(factor);
        boolean isNegative = range.maximum() <= 0;
        Bound solved = new Bound(bound.value(), apply(inverse, bound.limit(), factor), bound.isUpper() != isNegative);
        return isNegative
                ? requireRange(solved, factor, -MAXIMUM_FACTOR, -minimumMagnitude)
                : requireRange(solved, factor, minimumMagnitude, MAXIMUM_FACTOR);
    }

    /** Solves a bound on {@code dividend / value}. */
    private @Nullable Bound removeDividend(Bound bound, Scalar dividend) {
        return bound.isUpper() || deriveRange(bound.value()).minimum() < 0
                ? null
                : requireRange(
                        new Bound(bound.value(), apply(Function.DIVIDE, dividend, bound.limit()), true),
                        bound.limit(),
                        MINIMUM_FACTOR,
                        MAXIMUM_FACTOR);
    }

    private static @Nullable Bound takeRoot(Bound bound) {
        return bound.isUpper() ? new Bound(bound.value(), apply(Function.SQRT, bound.limit()), true) : null;
    }

    private Bound takeLogarithm(Bound bound) {
        Scalar limit = apply(Function.SUBTRACT, apply(Function.LN, bound.limit()), Constant.of(TOLERANCE));
        double largest = Math.pow(10, MAXIMUM_EXPONENT);
        return requireRange(new Bound(bound.value(), limit, false), bound.limit(), 1 / largest, largest);
    }

    /** A cosine is flat near 0, so its rounding error is subtracted before the inversion. */
    private Bound takeArccosine(Bound bound) {
        Scalar limit = apply(Function.ACOS, apply(Function.SUBTRACT, bound.limit(), Constant.of(4 * Math.ulp(1.0))));
        return requireRange(
                new Bound(bound.value(), limit, true), bound.limit(), TOLERANCE - 1, Double.POSITIVE_INFINITY);
    }

    private Scalar raiseBase(double base, Scalar exponent) {
        Bound power = new Bound(exponent, apply(Function.POWER, Constant.of(base), exponent), true);
        return requireRange(power, exponent, -MAXIMUM_EXPONENT, MAXIMUM_EXPONENT)
                .limit();
    }

    /** Returns a bound that every value meets in the rows whose {@code parameter} is outside the range. */
    private Bound requireRange(Bound bound, Scalar parameter, double minimum, double maximum) {
        if (isWithin(parameter, minimum, maximum)) {
            return bound;
        }
        Scalar isOutside = Scalars.disjoin(
                compare(Function.LESS, parameter, minimum), compare(Function.GREATER, parameter, maximum));
        return new Bound(
                bound.value(), Scalars.createCase(isOutside, bound.getInfinity(), bound.limit()), bound.isUpper());
    }

    private boolean isWithin(Scalar value, double minimum, double maximum) {
        ValueRange range = deriveRange(value);
        return range.minimum() >= minimum && range.maximum() <= maximum;
    }

    private ValueRange deriveRange(Scalar value) {
        return ValueRange.deriveFiltered(relation, value);
    }

    private static Scalar compare(Function comparison, Scalar value, double number) {
        return Scalars.createPredicate(comparison, value, Constant.of(number));
    }

    private static Scalar apply(Function function, Scalar... arguments) {
        return new Call(function, ValueType.DOUBLE, List.of(arguments));
    }
}
