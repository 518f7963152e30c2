package org.skyshard.planner.rewrite;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.Function;
import org.skyshard.plan.JoinType;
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
 * them, the second stores those with their counts, and further histograms read only these. With a {@link PercentileSample}, the first
 * pass also stores the values of a bracket, and the second has rows only for the groups whose bounds are outside theirs.
 */
record PercentileRefinement(Estimator estimator, PlannerOptions options, PlanningContext context) {
    /** The factor by which one histogram reduces the values that a percentile retains. */
    private static final double REFINEMENT_FACTOR = 2_000;
    /** The assumed size of the largest group relative to the mean. */
    private static final double GROUP_SKEW = 10;
    /** Each bracket has two stages that scan the table. */
    private static final int MAXIMUM_BRACKET_COUNT = 3;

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
        PercentileSample sample = context.hasOutdatedNodes() || percentiles.size() > MAXIMUM_BRACKET_COUNT
                ? null
                : PercentileSample.create(source, estimator.estimateRows(aggregate), options);
        if (sample != null) {
            return joinOtherCalls(aggregate, source, refineBrackets(source, keys, percentiles, sample, rowCount));
        }
        Relation bounded = narrowBounds(source, source, keys, percentiles);
        // A histogram's bucket has at most about 2^18 different REAL values.
        boolean hasFewValues = percentiles.values().stream()
                .allMatch(call ->
                        Scalars.removeWideningCasts(call.arguments().getFirst()).type() == ValueType.REAL);
        double retainedRows = hasFewValues ? 0 : rowCount / REFINEMENT_FACTOR;
        if (retainedRows <= options.percentileRows() || context.hasOutdatedNodes()) {
            Relation input = narrowRepeatedly(source, bounded, keys, percentiles, retainedRows);
            Map<Column, Aggregation> calls = new LinkedHashMap<>(aggregate.calls());
            calls.putAll(percentiles);
            return new Relation.Aggregate(input, keys, calls);
        }
        List<Relation> parts = new ArrayList<>();
        percentiles.forEach((column, call) -> {
            StoredValues values = new StoredValues(keys, call);
            Relation stored = values.aggregateRows(
                    bounded, call.arguments().get(1), call.arguments().get(2));
            parts.add(refineStoredValues(share(stored, 1 / REFINEMENT_FACTOR), values, column, retainedRows));
        });
        return joinOtherCalls(aggregate, source, parts);
    }

    /** Joins {@code percentileParts}, which have the groups of {@code aggregate}, and adds its other calls. */
    private static Relation joinOtherCalls(
            Relation.Aggregate aggregate, Relation source, List<Relation> percentileParts) {
        Map<Column, Aggregation> calls = new LinkedHashMap<>(aggregate.calls());
        calls.values().removeIf(PercentileRefinement::isRefinable);
        List<Relation> parts = new ArrayList<>(percentileParts);
        if (!calls.isEmpty()) {
            parts.addFirst(new Relation.Aggregate(source, aggregate.keys(), calls));
        }
        return parts.stream()
                .reduce((left, right) -> AggregateRewriting.joinOnKeys(left, right, aggregate.keys()))
                .orElseThrow();
    }

    /** Returns the groups with each of {@code percentiles}. The coordinator skips a second pass whose groups turn out to be none. */
    private List<Relation> refineBrackets(
            Relation source,
            List<Column> keys,
            Map<Column, Aggregation> percentiles,
            PercentileSample sample,
            double rowCount) {
        Map<Column, Aggregation> sampleCalls = new LinkedHashMap<>();
        Map<Column, List<Scalar>> brackets = new LinkedHashMap<>();
        percentiles.forEach((column, call) -> brackets.put(column, sample.createBracket(call, sampleCalls)));
        Relation sampled = share(new Relation.Aggregate(sample.rows(), keys, sampleCalls), 1);
        Relation bounds = share(joinSample(aggregateBounds(source, keys, percentiles), sampled, keys), 1);
        List<Relation> parts = new ArrayList<>();
        percentiles.forEach((column, call) -> {
            List<Scalar> bracket = Objects.requireNonNull(brackets.get(column));
            Scalar lowerBound = call.arguments().get(1);
            Scalar upperBound = call.arguments().get(2);
            // A group without values has NULL bounds.
            Scalar isMissed = Scalars.createCase(
                    Scalars.disjoin(
                            Scalars.createPredicate(Function.LESS, lowerBound, bracket.getFirst()),
                            Scalars.createPredicate(Function.GREATER, upperBound, bracket.getLast())),
                    Constant.TRUE,
                    Constant.FALSE);
            Relation bracketedGroups = Relations.select(Relations.filter(bounds, Scalars.negate(isMissed)), keys);
            Relation missedGroups = share(Relations.filter(bounds, isMissed), 1);
            StoredValues values = new StoredValues(keys, call);
            Relation first =
                    values.aggregateRows(joinSample(source, sampled, keys), bracket.getFirst(), bracket.getLast());
            Relation second = values.aggregateRows(
                    AggregateRewriting.joinOnKeys(source, missedGroups, keys), lowerBound, upperBound);
            Relation stored = new Relation.Union(
                    List.of(
                            Relations.select(
                                    AggregateRewriting.joinOnKeys(first, bracketedGroups, keys), second.getColumns()),
                            second),
                    second.getColumns());
            parts.add(
                    refineStoredValues(share(stored, sample.margin()), values, column, 2 * sample.margin() * rowCount));
        });
        return parts;
    }

    /** The sample may lack a group. */
    private static Relation joinSample(Relation rows, Relation sampled, List<Column> keys) {
        Map<Column, Column> copies = Relations.createCopies(keys);
        return Relations.join(JoinType.LEFT, rows, Relations.rename(sampled, copies), Relations.matchCopies(copies));
    }

    private static Relation share(Relation input, double rowFraction) {
        return new Relation.Shared(input, new Relation.SharedKey(rowFraction));
    }

    /** The values of {@code percentile} with their counts, in the columns {@code keys}, {@code least} and {@code count}. */
    private record StoredValues(List<Column> keys, Aggregation percentile, Column least, Column count) {
        StoredValues(List<Column> keys, Aggregation percentile) {
            this(keys, percentile, new Column(percentile.arguments().getFirst().type()), new Column(ValueType.BIGINT));
        }

        /** One value stands for all below the bounds, and one for all above, which leaves a percentile between them the same. */
        Relation aggregateRows(Relation bounded, Scalar lowerBound, Scalar upperBound) {
            Scalar value = percentile.arguments().getFirst();
            Scalar filter = percentile.filter();
            Scalar number = Scalars.cast(value, ValueType.DOUBLE);
            Column isBelow = new Column(ValueType.BOOLEAN);
            Column innerValue = new Column(value.type());
            Scalar isNotBelow = Scalars.createPredicate(Function.GREATER_OR_EQUAL, number, lowerBound);
            Scalar isNotAbove = Scalars.createPredicate(Function.LESS_OR_EQUAL, number, upperBound);
            Constant missing = Constant.createNull(value.type());
            Map<Column, Scalar> classes = new LinkedHashMap<>();
            classes.put(isBelow, Scalars.createCase(filter, Scalars.negate(isNotBelow), Constant.UNKNOWN));
            classes.put(
                    innerValue,
                    Scalars.createCase(
                            filter,
                            Scalars.createCase(Scalars.conjoin(isNotBelow, isNotAbove), value, missing),
                            missing));
            Map<Column, Aggregation> counts = new LinkedHashMap<>();
            counts.put(
                    least,
                    Aggregation.of(AggregateFunction.MIN, value.type(), value).withFilter(filter));
            counts.put(count, Aggregation.COUNT_ROWS);
            return Relations.select(
                    new Relation.Aggregate(
                            Relations.extend(bounded, classes), Relations.concatenate(keys, classes.keySet()), counts),
                    Relations.concatenate(keys, counts.keySet()));
        }
    }

    private Relation refineStoredValues(Relation stored, StoredValues values, Column result, double retainedRows) {
        Aggregation call = values.percentile();
        List<Column> keys = values.keys();
        Map<Column, Aggregation> weighted = new LinkedHashMap<>();
        weighted.put(
                result,
                call.withFunction(
                                call.function(),
                                call.type(),
                                List.of(
                                        values.least(),
                                        Constant.of(Double.NEGATIVE_INFINITY),
                                        Constant.of(Double.POSITIVE_INFINITY),
                                        values.count()))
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
        return AggregateRewriting.joinOnKeys(source, aggregateBounds(input, keys, percentiles), keys);
    }

    /** Returns the groups with the bounds from a histogram of {@code input}, and makes those the arguments of {@code percentiles}. */
    private static Relation aggregateBounds(Relation input, List<Column> keys, Map<Column, Aggregation> percentiles) {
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
        return new Relation.Aggregate(input, keys, bounds);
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
