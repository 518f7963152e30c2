package org.skyshard.planner.logical;

import java.util.Collection;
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
    public static @Nullable DistanceCondition match(Scalar conjunct) {
        if (!(conjunct instanceof Call call)) {
            return null;
        }
        boolean inclusive = call.function() == Function.LESS_OR_EQUAL || call.function() == Function.GREATER_OR_EQUAL;
        return switch (call.function()) {
            case LESS, LESS_OR_EQUAL -> match(call.getArgument(0), call.getArgument(1), inclusive, true);
            case GREATER, GREATER_OR_EQUAL -> match(call.getArgument(1), call.getArgument(0), inclusive, true);
            default -> null;
        };
    }

    private static @Nullable DistanceCondition match(Scalar value, Scalar bound, boolean inclusive, boolean exact) {
        if (!(value instanceof Call call)) {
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
        double factor = switch (call.function()) {
            case MULTIPLY -> Constant.getNumber(call.getArgument(1));
            case DIVIDE -> 1 / Constant.getNumber(call.getArgument(1));
            case RADIANS -> Math.PI / 180;
            default -> Double.NaN;
        };
        if (call.type() != ValueType.DOUBLE || !(factor > 1e-9 && factor < 1e12)) {
            return null;
        }
        Scalar scaledBound = Scalars.apply(Function.MULTIPLY, bound, Constant.of(RADIUS_SLACK / factor));
        return match(call.getArgument(0), Simplifier.simplify(scaledBound), true, false);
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
