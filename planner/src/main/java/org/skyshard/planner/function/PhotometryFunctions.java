package org.skyshard.planner.function;

import static org.skyshard.planner.function.DomainChecks.restrictDomain;
import static org.skyshard.planner.scalar.Scalars.apply;
import static org.skyshard.planner.scalar.Scalars.createPredicate;

import java.util.List;
import org.skyshard.plan.Function;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.typing.Coercions;

/** Converts between fluxes and magnitudes. As in sciSQL, its functions give NULL if an argument or the result is infinite. */
public final class PhotometryFunctions {
    /** The AB magnitude of one nanojansky. */
    private static final Constant NANOJANSKY_ZERO_POINT = Constant.of(31.4);

    private static final Constant MAGNITUDES_PER_RELATIVE_FLUX = Constant.of(2.5 / StrictMath.log(10));
    private static final Constant ZERO = Constant.of(0.0);

    private PhotometryFunctions() {}

    public static Scalar bindMagnitude(String name, List<Scalar> arguments) {
        Scalar logarithm = apply(Function.LOG10, Coercions.toDouble(name, arguments.getFirst()));
        return apply(
                Function.SUBTRACT,
                getZeroPoint(name, arguments),
                apply(Function.MULTIPLY, logarithm, Constant.of(2.5)));
    }

    public static Scalar bindFlux(String name, List<Scalar> arguments) {
        Scalar difference =
                apply(Function.SUBTRACT, getZeroPoint(name, arguments), Coercions.toDouble(name, arguments.getFirst()));
        return apply(Function.POWER, Constant.of(10.0), apply(Function.DIVIDE, difference, Constant.of(2.5)));
    }

    public static Scalar bindSciSqlMagnitude(String name, List<Scalar> arguments) {
        return restrictDomain(
                bindMagnitude(name, arguments), isBelowInfinity(Coercions.toDouble(name, arguments.getFirst())));
    }

    public static Scalar bindSciSqlFlux(String name, List<Scalar> arguments) {
        Scalar flux = bindFlux(name, arguments);
        return restrictDomain(
                flux, isBelowInfinity(Coercions.toDouble(name, arguments.getFirst())), isBelowInfinity(flux));
    }

    public static Scalar bindSciSqlMagnitudeError(String name, List<Scalar> arguments) {
        Scalar flux = Coercions.toDouble(name, arguments.get(0));
        Scalar fluxError = Coercions.toDouble(name, arguments.get(1));
        Scalar magnitudeError =
                apply(Function.DIVIDE, apply(Function.MULTIPLY, fluxError, MAGNITUDES_PER_RELATIVE_FLUX), flux);
        return restrictDomain(
                magnitudeError,
                createPredicate(Function.GREATER, flux, ZERO),
                isBelowInfinity(flux),
                createPredicate(Function.GREATER_OR_EQUAL, fluxError, ZERO),
                isBelowInfinity(magnitudeError));
    }

    private static Scalar isBelowInfinity(Scalar value) {
        return createPredicate(Function.LESS, value, Constant.of(Double.POSITIVE_INFINITY));
    }

    private static Scalar getZeroPoint(String name, List<Scalar> arguments) {
        return arguments.size() == 1 ? NANOJANSKY_ZERO_POINT : Coercions.toDouble(name, arguments.get(1));
    }
}
