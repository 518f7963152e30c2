package org.skyshard.planner.logical;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Simplifier;

/** The condition {@code DISTANCE(first, second) < radius}, or {@code <=} if inclusive. Angles are in degrees. */
public record DistanceCondition(Position first, Position second, Scalar radius, boolean inclusive, boolean exact) {
    /** Covers the rounding errors of a derived radius. */
    private static final double RADIUS_SLACK = 1 + 1e-9;
    /** Scaling a distance by a factor between these neither overflows nor underflows. */
    private static final double MINIMUM_FACTOR = 1e-12;

    private static final double MAXIMUM_FACTOR = 1e12;
    private static final int MAXIMUM_DIGITS = 20;

    /** A pair of DOUBLE expressions. */
    public record Position(Scalar ra, Scalar dec) {
        /** Returns the same point with a declination in [-90, 90]: DISTANCE accepts any, but HEALPix cells do not. */
        public Position normalize(Relation relation) {
            ValueRange range = ValueRange.derive(relation, dec);
            if (range.minimum() >= -90 && range.maximum() <= 90) {
                return this;
            }
            Scalar radians = Scalars.apply(Function.RADIANS, dec);
            Scalar cosine = Scalars.apply(Function.COS, radians);
            Scalar isBeyondPole = Scalars.createPredicate(Function.LESS, cosine, Constant.of(0.0));
            return new Position(
                    Scalars.createCase(isBeyondPole, Scalars.apply(Function.ADD, ra, Constant.of(180.0)), ra),
                    Scalars.apply(
                            Function.DEGREES,
                            Scalars.apply(
                                    Function.ATAN2,
                                    Scalars.apply(Function.SIN, radians),
                                    Scalars.apply(Function.ABS, cosine))));
        }

        public boolean isComputedFrom(Collection<Column> columns) {
            return Scalars.referencesOnly(ra, columns)
                    && Scalars.referencesOnly(dec, columns)
                    && !(ra instanceof Constant && dec instanceof Constant);
        }
    }

    /**
     * Returns the distance condition that the conjunct implies, or null. It is {@code exact} if the two are equivalent,
     * which a scaled distance such as {@code DISTANCE(...) * 3600 < 5} is not, because of rounding.
     */
    public static @Nullable DistanceCondition match(Relation relation, Scalar conjunct) {
        if (!(conjunct instanceof Call call)) {
            return null;
        }
        boolean inclusive = call.function() == Function.LESS_OR_EQUAL || call.function() == Function.GREATER_OR_EQUAL;
        return switch (call.function()) {
            case LESS, LESS_OR_EQUAL -> match(relation, call.getArgument(0), call.getArgument(1), inclusive, true);
            case GREATER, GREATER_OR_EQUAL ->
                match(relation, call.getArgument(1), call.getArgument(0), inclusive, true);
            case EQUAL -> match(relation, call.getArgument(0), call.getArgument(1), true, false);
            case OR -> matchDisjunction(relation, call.arguments());
            default -> null;
        };
    }

    /** Needs a bound on the distance between the same two positions in every disjunct. */
    private static @Nullable DistanceCondition matchDisjunction(Relation relation, List<Scalar> disjuncts) {
        DistanceCondition common = null;
        List<Scalar> radii = new ArrayList<>();
        for (Scalar disjunct : disjuncts) {
            if (disjunct.equals(Constant.UNKNOWN)) {
                continue;
            }
            DistanceCondition distance = Scalars.getConjuncts(disjunct).stream()
                    .map(term -> match(relation, term))
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(null);
            if (distance == null
                    || (common != null
                            && !common.hasPositionsOf(distance)
                            && !common.hasPositionsOf(distance.reverse()))) {
                return null;
            }
            common = distance;
            radii.add(distance.radius());
        }
        return common == null
                ? null
                : new DistanceCondition(
                        common.first(),
                        common.second(),
                        Simplifier.simplify(new Call(Function.GREATEST, ValueType.DOUBLE, radii)),
                        true,
                        false);
    }

    private boolean hasPositionsOf(DistanceCondition other) {
        return first.equals(other.first) && second.equals(other.second);
    }

    /** Solves {@code value <= bound} for a distance inside the value. */
    private static @Nullable DistanceCondition match(
            Relation relation, Scalar value, Scalar bound, boolean inclusive, boolean exact) {
        if (!(value instanceof Call call) || call.type() != ValueType.DOUBLE) {
            return null;
        }
        if (call.function() == Function.DISTANCE) {
            return new DistanceCondition(
                    new Position(call.getArgument(0), call.getArgument(1)),
                    new Position(call.getArgument(2), call.getArgument(3)),
                    bound,
                    inclusive,
                    exact);
        }
        boolean commutes = call.function() == Function.ADD || call.function() == Function.MULTIPLY;
        List<Scalar> operands =
                commutes && !hasDistance(call.getArgument(0)) ? call.arguments().reversed() : call.arguments();
        Scalar inverse = hasDistance(operands.getFirst()) ? invert(relation, call.function(), operands, bound) : null;
        return inverse == null
                ? null
                : match(
                        relation,
                        operands.getFirst(),
                        Simplifier.simplify(Scalars.apply(Function.MULTIPLY, inverse, Constant.of(RADIUS_SLACK))),
                        true,
                        false);
    }

    /**
     * Returns a bound on the first operand, up to a relative rounding error, given one on the function's result. Only a
     * non-negative bound can hold, because the first operand is required not to be negative.
     */
    private static @Nullable Scalar invert(Relation relation, Function function, List<Scalar> operands, Scalar bound) {
        Scalar other = operands.getLast();
        ValueRange range = ValueRange.derive(relation, other);
        if (ValueRange.derive(relation, operands.getFirst()).minimum() < 0) {
            return null;
        }
        return switch (function) {
            case MULTIPLY ->
                range.minimum() > MINIMUM_FACTOR && range.isWithin(MAXIMUM_FACTOR)
                        ? Scalars.apply(Function.DIVIDE, bound, other)
                        : null;
            case DIVIDE ->
                range.minimum() >= 0 && range.isWithin(MAXIMUM_FACTOR)
                        ? Scalars.apply(Function.MULTIPLY, bound, other)
                        : null;
            case RADIANS -> Scalars.apply(Function.DEGREES, bound);
            case ADD -> range.minimum() >= 0 ? bound : null;
            case POWER -> Constant.getNumber(other) == 2 ? Scalars.apply(Function.SQRT, bound) : null;
            case CEILING -> bound;
            case FLOOR -> Scalars.apply(Function.ADD, bound, Constant.of(1.0));
            case ROUND, TRUNCATE ->
                other instanceof Constant && range.isWithin(MAXIMUM_DIGITS)
                        ? Scalars.apply(Function.ADD, bound, Constant.of(Math.pow(10, -range.minimum())))
                        : null;
            default -> null;
        };
    }

    private static boolean hasDistance(Scalar value) {
        return Scalars.contains(value, term -> Scalars.matchCall(term, Function.DISTANCE) != null);
    }

    public DistanceCondition reverse() {
        return new DistanceCondition(second, first, radius, inclusive, exact);
    }

    /** Returns an upper bound of the radius, at most 180, for a relation that outputs the radius's columns. */
    public double getMaximumRadius(Relation relation) {
        double maximum = ValueRange.derive(relation, radius).maximum();
        return Math.clamp(radius instanceof Constant ? maximum : maximum * RADIUS_SLACK, 0, 180);
    }
}
