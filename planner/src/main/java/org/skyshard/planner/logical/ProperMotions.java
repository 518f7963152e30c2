package org.skyshard.planner.logical;

import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.Function;
import org.skyshard.planner.logical.DistanceCondition.Position;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.DisplacedPosition;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Simplifier;

/**
 * Bounds a match with a position that depends on both inputs of a join, as one does that is propagated to the other row's epoch.
 * The other row is near the initial position: within the radius plus the largest displacement.
 *
 * @param columns those of the input that has the initial position
 */
record ProperMotions(Relation.Join join, Collection<Column> columns) {
    /** The largest relative change of the distance from the observer for which the displacement is bounded. */
    private static final double MAXIMUM_RADIAL_CHANGE = 0.5;

    private static final Constant INFINITY = Constant.of(Double.POSITIVE_INFINITY);

    /** Returns a condition on the initial position that {@code distance} on its displaced first position implies, or null. */
    @Nullable
    DistanceCondition boundInitialPosition(DistanceCondition distance) {
        DisplacedPosition motion =
                DisplacedPosition.match(distance.first().ra(), distance.first().dec());
        Call radial = motion == null ? null : Scalars.matchCall(motion.radial(), Function.ADD);
        if (motion == null || radial == null || Constant.getNumber(radial.getArgument(1)) != 1) {
            return null;
        }
        Scalar east = boundMagnitude(motion.east());
        Scalar north = boundMagnitude(motion.north());
        Scalar change = boundMagnitude(radial.getArgument(0));
        if (east == null || north == null || change == null) {
            return null;
        }
        // An angle is at most its tangent.
        double largestChange = ValueRange.deriveFiltered(join, change).maximum();
        Scalar length = Scalars.apply(Function.SQRT, Scalars.apply(Function.ADD, square(east), square(north)));
        Scalar angle = Scalars.apply(
                Function.MULTIPLY,
                length,
                Constant.of(Math.toDegrees(1 + DistanceSolver.TOLERANCE)
                        / (1 - Math.min(largestChange, MAXIMUM_RADIAL_CHANGE))));
        Scalar radius = Scalars.apply(
                Function.ADD,
                Scalars.apply(Function.ADD, angle, Constant.of(DistanceSolver.TOLERANCE)),
                distance.radius());
        if (largestChange > MAXIMUM_RADIAL_CHANGE) {
            radius = Scalars.createCase(
                    Scalars.createPredicate(Function.GREATER, change, Constant.of(MAXIMUM_RADIAL_CHANGE)),
                    INFINITY,
                    radius);
        }
        return new DistanceCondition(
                new Position(removeCheck(motion.ra()), removeCheck(motion.dec())),
                distance.second(),
                Simplifier.simplify(radius),
                true,
                false);
    }

    /** Returns a bound on the magnitude that uses only {@link #columns}, or null if the other columns have no known range. */
    private @Nullable Scalar boundMagnitude(Scalar checked) {
        Scalar value = removeCheck(checked);
        if (Scalars.referencesOnly(value, columns)) {
            return Scalars.apply(Function.ABS, value);
        }
        if (value instanceof Call call
                && (call.function() == Function.MULTIPLY || call.function() == Function.SUBTRACT)) {
            for (List<Scalar> operands :
                    List.of(call.arguments(), call.arguments().reversed())) {
                Scalar own = removeCheck(operands.getFirst());
                Scalar other = operands.getLast();
                if (call.function() == Function.MULTIPLY && Scalars.referencesOnly(own, columns)) {
                    Scalar factor = boundMagnitude(other);
                    return factor == null
                            ? null
                            : Scalars.apply(Function.MULTIPLY, Scalars.apply(Function.ABS, own), factor);
                }
                ValueRange range = ValueRange.deriveFiltered(join, other);
                if (call.function() == Function.SUBTRACT
                        && Scalars.referencesOnly(own, columns)
                        && Double.isFinite(range.getWidth())) {
                    double middle = range.minimum() + range.getWidth() / 2;
                    return Scalars.apply(
                            Function.ADD,
                            Scalars.apply(Function.ABS, Scalars.apply(Function.SUBTRACT, own, Constant.of(middle))),
                            Constant.of(range.getWidth() / 2 + DistanceSolver.TOLERANCE * Math.abs(middle)));
                }
            }
        }
        ValueRange range = ValueRange.deriveFiltered(join, value);
        return Double.isFinite(range.getWidth()) ? Constant.of(Math.max(-range.minimum(), range.maximum())) : null;
    }

    /** The join's condition still has the check. */
    private static Scalar removeCheck(Scalar value) {
        Call check = Scalars.matchCall(value, Function.FAIL_IF);
        return check == null ? value : check.arguments().getLast();
    }

    private static Scalar square(Scalar value) {
        return Scalars.apply(Function.POWER, value, Constant.of(2.0));
    }
}
