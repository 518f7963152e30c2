package org.skyshard.planner.function;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.logical.Aggregation;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Simplifier;
import org.skyshard.planner.typing.Coercions;
import org.skyshard.planner.typing.InvalidCallException;

/** Binds the aggregates that describe a distribution's shape or a light curve. Their arguments and results are floating-point numbers. */
public final class StatisticBinder {
    private static final List<String> PERIODOGRAM_PARAMETERS =
            List.of("time", "value", "error", "min_period", "max_period");

    public static final Map<AggregateFunction, List<String>> PARAMETERS = Map.of(
            AggregateFunction.SKEWNESS, List.of("value"),
            AggregateFunction.KURTOSIS, List.of("value"),
            AggregateFunction.MAD, List.of("value"),
            AggregateFunction.WEIGHTED_AVG, List.of("value", "error"),
            AggregateFunction.REDUCED_CHI2, List.of("value", "error"),
            AggregateFunction.STETSON_K, List.of("value", "error"),
            AggregateFunction.VON_NEUMANN_ETA, List.of("time", "value"),
            AggregateFunction.LOMB_SCARGLE_PERIOD, PERIODOGRAM_PARAMETERS,
            AggregateFunction.LOMB_SCARGLE_POWER, PERIODOGRAM_PARAMETERS);

    private StatisticBinder() {}

    /** Returns a DOUBLE that is NULL, and so skips its row, unless {@code argument} is positive. */
    static Scalar convertError(String name, Scalar argument) {
        Scalar error = Coercions.toDouble(name, argument);
        return Scalars.createCase(
                Scalars.createPredicate(Function.GREATER, error, Constant.of(0.0)),
                error,
                Constant.createNull(ValueType.DOUBLE));
    }

    public static Aggregation bindCall(
            String name, AggregateFunction function, List<Scalar> operands, boolean distinct, Scalar filter) {
        List<String> parameters = Objects.requireNonNull(PARAMETERS.get(function));
        if (operands.size() != parameters.size()) {
            throw new InvalidCallException("expected " + name + "(" + String.join(", ", parameters) + ")");
        }
        Aggregation call = new Aggregation(function, ValueType.DOUBLE, operands, distinct, filter, 0, false);
        List<Scalar> arguments = new ArrayList<>(operands);
        // Exact sums of a REAL need fewer digits.
        arguments.replaceAll(value ->
                value.type() == ValueType.REAL && !call.retainsValues() ? value : Coercions.toDouble(name, value));
        int errorIndex = parameters.indexOf("error");
        if (errorIndex >= 0) {
            arguments.set(errorIndex, convertError(name, arguments.get(errorIndex)));
        }
        if (call.isPeriodogram()) {
            double minimumPeriod = Constant.getNumber(Simplifier.simplify(arguments.get(3)));
            double maximumPeriod = Constant.getNumber(Simplifier.simplify(arguments.get(4)));
            if (Double.isNaN(minimumPeriod) || Double.isNaN(maximumPeriod)) {
                throw new InvalidCallException("min_period and max_period of " + name + " must be constant numbers");
            }
            if (minimumPeriod <= 0 || minimumPeriod > maximumPeriod || Double.isInfinite(maximumPeriod)) {
                throw new InvalidCallException(
                        name + " needs finite periods with 0 < min_period <= max_period, but min_period="
                                + minimumPeriod + " and max_period=" + maximumPeriod);
            }
            arguments.set(3, Constant.of(minimumPeriod));
            arguments.set(4, Constant.of(maximumPeriod));
        }
        return call.withFunction(function, ValueType.DOUBLE, List.copyOf(arguments));
    }
}
