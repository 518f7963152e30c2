package org.skyshard.planner.rewrite;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.api.PlannerOptions;
import org.skyshard.planner.api.PlanningContext;
import org.skyshard.planner.logical.Aggregation;
import org.skyshard.planner.logical.Determinism;
import org.skyshard.planner.logical.Estimator;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Types;

/**
 * Computes the percentiles of large groups in two passes. The first finds bounds from a histogram. If too many values remain between
 * them, the second stores those with their counts, and further histograms read only these.
 */
record PercentileRefinement(Estimator estimator, PlannerOptions options, PlanningContext context) {
    /** The factor by which one histogram reduces the values that a percentile retains. */
    private static final double REFINEMENT_FACTOR = 2_000;
    /** The assumed size of the largest group relative to the mean. */
    private static final double GROUP_SKEW = 10;

    double estimateLargestGroup(Relation.Aggregate aggregate) {
        return estimator.estimateRows(aggregate.input()) * Math.min(1, GROUP_SKEW / estimator.estimateRows(aggregate));
    }

    Relation refinePercentiles(Relation.Aggregate aggregate) {
        Map<Column, Aggregation> percentiles = new LinkedHashMap<>(aggregate.calls());
        percentiles.values().removeIf(call -> !isRefinable(call));
        double rowCount = estimateLargestGroup(aggregate);
        if (percentiles.isEmpty() || rowCount <= options.percentileRows()) {
            return aggregate;
        }
        Relation source = Determinism.makeRepeatable(aggregate.input());
        List<Column> keys = aggregate.keys();
        Relation bounded = narrowBounds(source, source, keys, percentiles);
        // A histogram's bucket has at most about 2^18 different REAL values.
        boolean hasFewValues = percentiles.values().stream()
                .allMatch(call ->
                        Scalars.removeWideningCasts(call.arguments().getFirst()).type() == ValueType.REAL);
        double retainedRows = hasFewValues ? 0 : rowCount / REFINEMENT_FACTOR;
        Map<Column, Aggregation> calls = new LinkedHashMap<>(aggregate.calls());
        if (retainedRows <= options.percentileRows() || context.hasOutdatedNodes()) {
            Relation input = narrowRepeatedly(source, bounded, keys, percentiles, retainedRows);
            calls.putAll(percentiles);
            return new Relation.Aggregate(input, keys, calls);
        }
        calls.keySet().removeAll(percentiles.keySet());
        List<Relation> parts = new ArrayList<>();
        if (!calls.isEmpty()) {
            parts.add(new Relation.Aggregate(source, keys, calls));
        }
        percentiles.forEach((column, call) -> parts.add(refineStoredValues(bounded, keys, column, call, retainedRows)));
        return parts.stream()
                .reduce((left, right) -> AggregateRewriting.joinOnKeys(left, right, keys))
                .orElseThrow();
    }

    /** One value stands for all below the bounds of {@code call}, and one for all above, which leaves the percentile the same. */
    private Relation refineStoredValues(
            Relation bounded, List<Column> keys, Column result, Aggregation call, double retainedRows) {
        Scalar value = call.arguments().getFirst();
        Scalar number = Scalars.cast(value, ValueType.DOUBLE);
        Column isBelow = new Column(ValueType.BOOLEAN);
        Column innerValue = new Column(value.type());
        Scalar isNotBelow = Scalars.createPredicate(
                Function.GREATER_OR_EQUAL, number, call.arguments().get(1));
        Scalar isNotAbove = Scalars.createPredicate(
                Function.LESS_OR_EQUAL, number, call.arguments().get(2));
        Constant missing = Constant.createNull(value.type());
        Map<Column, Scalar> classes = new LinkedHashMap<>();
        classes.put(isBelow, Scalars.createCase(call.filter(), Scalars.negate(isNotBelow), Constant.UNKNOWN));
        classes.put(
                innerValue,
                Scalars.createCase(
                        call.filter(),
                        Scalars.createCase(Scalars.conjoin(isNotBelow, isNotAbove), value, missing),
                        missing));
        Column least = new Column(value.type());
        Column count = new Column(ValueType.BIGINT);
        Map<Column, Aggregation> counts = new LinkedHashMap<>();
        counts.put(
                least,
                Aggregation.of(AggregateFunction.MIN, value.type(), value).withFilter(call.filter()));
        counts.put(count, Aggregation.COUNT_ROWS);
        Relation stored = new Relation.Shared(
                Relations.select(
                        new Relation.Aggregate(
                                Relations.extend(bounded, classes),
                                Relations.concatenate(keys, classes.keySet()),
                                counts),
                        Relations.concatenate(keys, counts.keySet())),
                new Relation.SharedKey(1 / REFINEMENT_FACTOR));
        Map<Column, Aggregation> weighted = new LinkedHashMap<>();
        weighted.put(
                result,
                call.withFunction(
                                call.function(),
                                call.type(),
                                List.of(
                                        least,
                                        Constant.of(Double.NEGATIVE_INFINITY),
                                        Constant.of(Double.POSITIVE_INFINITY),
                                        count))
                        .withFilter(Constant.TRUE));
        Relation input = narrowRepeatedly(stored, stored, keys, weighted, retainedRows);
        return new Relation.Aggregate(input, keys, weighted);
    }

    private Relation narrowRepeatedly(
            Relation source,
            Relation bounded,
            List<Column> keys,
            Map<Column, Aggregation> percentiles,
            double rowCount) {
        Relation input = bounded;
        for (double retainedRows = rowCount;
                retainedRows > options.percentileRows();
                retainedRows /= REFINEMENT_FACTOR) {
            input = narrowBounds(source, input, keys, percentiles);
        }
        return input;
    }

    /** Returns {@code source} with the bounds from a histogram of {@code input}, and makes those the arguments of {@code percentiles}. */
    private static Relation narrowBounds(
            Relation source, Relation input, List<Column> keys, Map<Column, Aggregation> percentiles) {
        Map<Column, Aggregation> bounds = new LinkedHashMap<>();
        percentiles.replaceAll((_, call) -> {
            List<Scalar> arguments = new ArrayList<>(call.arguments().subList(0, 1));
            for (AggregateFunction bound :
                    List.of(AggregateFunction.PERCENTILE_LOWER_BOUND, AggregateFunction.PERCENTILE_UPPER_BOUND)) {
                Column column = new Column(ValueType.DOUBLE);
                bounds.put(column, call.withFunction(bound, ValueType.DOUBLE, call.arguments()));
                arguments.add(column);
            }
            call.arguments().stream().skip(arguments.size()).forEach(arguments::add);
            return call.withFunction(call.function(), call.type(), arguments);
        });
        return AggregateRewriting.joinOnKeys(source, new Relation.Aggregate(input, keys, bounds), keys);
    }

    /** Histograms take numbers of at most 64 bits. */
    private static boolean isRefinable(Aggregation call) {
        if (!call.isPercentile() || call.distinct()) {
            return false;
        }
        ValueType type = call.arguments().getFirst().type();
        return Types.isNumeric(type) && type != ValueType.DECIMAL;
    }
}
