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

    /** Solves {@code lesser <= greater} for a distance inside either. */
    private static @Nullable DistanceCondition match(
            Relation relation, Scalar lesser, Scalar greater, boolean inclusive, boolean exact) {
        DistanceSolver solver = new DistanceSolver(relation);
        DistanceSolver.Bound bound = solver.solveBound(new DistanceSolver.Bound(lesser, greater, true));
        if (bound == null) {
            bound = solver.solveBound(new DistanceSolver.Bound(greater, lesser, false));
        }
        if (bound == null) {
            return null;
        }
        Call distance = (Call) bound.value();
        boolean isUnchanged = distance.equals(lesser);
        return new DistanceCondition(
                new Position(distance.getArgument(0), distance.getArgument(1)),
                new Position(distance.getArgument(2), distance.getArgument(3)),
                bound.limit(),
                inclusive || !isUnchanged,
                exact && isUnchanged);
    }

    public DistanceCondition reverse() {
        return new DistanceCondition(second, first, radius, inclusive, exact);
    }

    /** Returns an upper bound of the radius, at most 180, for a relation that outputs the radius's columns. */
    public double getMaximumRadius(Relation relation) {
        double maximum = ValueRange.deriveFiltered(relation, radius).maximum();
        return Math.clamp(radius instanceof Constant ? maximum : maximum * RADIUS_SLACK, 0, 180);
    }
}
