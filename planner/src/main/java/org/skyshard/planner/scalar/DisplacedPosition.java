package org.skyshard.planner.scalar;

import static org.skyshard.planner.scalar.Scalars.apply;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.Function;

/** The direction of the vector that has the given components in the local basis at {@code ra} and {@code dec}. */
public record DisplacedPosition(Scalar ra, Scalar dec, Scalar radial, Scalar east, Scalar north) {
    private static final Constant FULL_TURN = Constant.of(360.0);

    /** Returns the operands whose simplified {@link #computeCoordinates} are these, or null. A constant declination is not recognized. */
    public static @Nullable DisplacedPosition match(Scalar displacedRa, Scalar displacedDec) {
        Scalar sum = findArgument(findArgument(displacedRa, Function.MOD, 0), Function.ADD, 0);
        Scalar offset = findArgument(findArgument(sum, Function.ADD, 1), Function.DEGREES, 0);
        Scalar x = findArgument(offset, Function.ATAN2, 1);
        Scalar radialTerm = findArgument(x, Function.SUBTRACT, 0);
        Scalar ra = findArgument(sum, Function.ADD, 0);
        Scalar dec = findArgument(
                findArgument(findArgument(radialTerm, Function.MULTIPLY, 1), Function.COS, 0), Function.RADIANS, 0);
        Scalar radial = findArgument(radialTerm, Function.MULTIPLY, 0);
        Scalar east = findArgument(offset, Function.ATAN2, 0);
        Scalar north = findArgument(findArgument(x, Function.SUBTRACT, 1), Function.MULTIPLY, 0);
        if (ra == null || dec == null || radial == null || east == null || north == null) {
            return null;
        }
        DisplacedPosition position = new DisplacedPosition(ra, dec, radial, east, north);
        return position.computeCoordinates().stream()
                        .map(Simplifier::simplify)
                        .toList()
                        .equals(List.of(displacedRa, displacedDec))
                ? position
                : null;
    }

    /** Returns the right ascension and the declination. */
    public List<Scalar> computeCoordinates() {
        Scalar sine = apply(Function.SIN, apply(Function.RADIANS, dec));
        Scalar cosine = apply(Function.COS, apply(Function.RADIANS, dec));
        // The x axis is on the equator at ra, and the y axis points east.
        Scalar x = apply(
                Function.SUBTRACT, apply(Function.MULTIPLY, radial, cosine), apply(Function.MULTIPLY, north, sine));
        Scalar z = apply(Function.ADD, apply(Function.MULTIPLY, radial, sine), apply(Function.MULTIPLY, north, cosine));
        Scalar offset = apply(Function.DEGREES, apply(Function.ATAN2, east, x));
        Scalar projected = apply(
                Function.SQRT,
                apply(Function.ADD, apply(Function.MULTIPLY, x, x), apply(Function.MULTIPLY, east, east)));
        return List.of(
                apply(Function.MOD, apply(Function.ADD, apply(Function.ADD, ra, offset), FULL_TURN), FULL_TURN),
                apply(Function.DEGREES, apply(Function.ATAN2, z, projected)));
    }

    private static @Nullable Scalar findArgument(@Nullable Scalar value, Function function, int index) {
        return value instanceof Call call && call.function() == function ? call.getArgument(index) : null;
    }
}
