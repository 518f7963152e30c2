package org.skyshard.planner.logical;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.ArrayOrder;
import org.skyshard.plan.FitModel;
import org.skyshard.plan.Stages;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;

/**
 * A call of an aggregate function.
 *
 * @param filter TRUE if there is no FILTER clause
 * @param fraction for percentiles
 * @param descending for percentiles, and for ARRAY_AGG with DISTINCT
 */
public record Aggregation(
        AggregateFunction function,
        ValueType type,
        List<Scalar> arguments,
        boolean distinct,
        Scalar filter,
        double fraction,
        boolean descending,
        ArrayOrder arrayOrder,
        FitModel fitModel) {
    public static final Aggregation COUNT_ROWS = of(AggregateFunction.COUNT, ValueType.BIGINT);

    public Aggregation(
            AggregateFunction function,
            ValueType type,
            List<Scalar> arguments,
            boolean distinct,
            Scalar filter,
            double fraction,
            boolean descending) {
        this(
                function,
                type,
                arguments,
                distinct,
                filter,
                fraction,
                descending,
                ArrayOrder.getDefaultInstance(),
                FitModel.getDefaultInstance());
    }

    public static Aggregation of(AggregateFunction function, ValueType type, Scalar... arguments) {
        return new Aggregation(function, type, List.of(arguments), false, Constant.TRUE, 0, false);
    }

    public Aggregation withFilter(Scalar newFilter) {
        return new Aggregation(
                function, type, arguments, distinct, newFilter, fraction, descending, arrayOrder, fitModel);
    }

    public Aggregation withFunction(AggregateFunction newFunction, ValueType newType, List<Scalar> newArguments) {
        return new Aggregation(
                newFunction, newType, newArguments, distinct, filter, fraction, descending, arrayOrder, fitModel);
    }

    public Aggregation mapScalars(UnaryOperator<Scalar> transform) {
        List<Scalar> mapped = arguments.stream().map(transform).toList();
        return new Aggregation(
                function, type, mapped, distinct, transform.apply(filter), fraction, descending, arrayOrder, fitModel);
    }

    /** Returns the arguments and the filter. */
    public List<Scalar> getScalars() {
        List<Scalar> scalars = new ArrayList<>(arguments);
        scalars.add(filter);
        return scalars;
    }

    /** Returns true if the result for no rows is 0 instead of NULL. */
    public boolean isCount() {
        return function == AggregateFunction.COUNT || function == AggregateFunction.REGR_COUNT;
    }

    public boolean isExtremum() {
        return function == AggregateFunction.MIN || function == AggregateFunction.MAX;
    }

    /** Returns true if the state is a list of the input values, even without DISTINCT. */
    public boolean retainsValues() {
        return switch (function) {
            case ARRAY_AGG, MODE, MAD, STETSON_K, VON_NEUMANN_ETA, LEAST_SQUARES -> true;
            default -> isPercentile() || isPeriodogram();
        };
    }

    public boolean isPeriodogram() {
        return Stages.isPeriodogram(function);
    }

    public boolean isPercentile() {
        return function == AggregateFunction.PERCENTILE_CONT || function == AggregateFunction.PERCENTILE_DISC;
    }
}
