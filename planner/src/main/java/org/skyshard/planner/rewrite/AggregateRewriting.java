package org.skyshard.planner.rewrite;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.Function;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.api.PlannerOptions;
import org.skyshard.planner.api.PlanningContext;
import org.skyshard.planner.logical.Aggregation;
import org.skyshard.planner.logical.ChunkLocality;
import org.skyshard.planner.logical.ColumnOrigin;
import org.skyshard.planner.logical.Determinism;
import org.skyshard.planner.logical.Estimator;
import org.skyshard.planner.logical.Nullability;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/** Rewrites the aggregates whose state would not fit one node, and answers plain counts from table statistics. */
final class AggregateRewriting {
    private final Estimator estimator;
    private final PlannerOptions options;
    private final PercentileRefinement percentiles;

    AggregateRewriting(Estimator estimator, PlannerOptions options, PlanningContext context) {
        this.percentiles = new PercentileRefinement(estimator, options, context);
        this.estimator = estimator;
        this.options = options;
    }

    Relation rewrite(Relation.Aggregate original) {
        Relation.Aggregate aggregate = DependentKeys.rewrite(removeCountArguments(original));
        Relation counts = countFromStatistics(aggregate);
        if (counts != null) {
            return counts;
        }
        Relation input = aggregate.input();
        if (aggregate.calls().values().stream().noneMatch(call -> call.distinct() || call.retainsValues())
                || aggregate.keys().stream().anyMatch(key -> ChunkLocality.isLocalParentId(input, key))) {
            return aggregate;
        }
        // The calls by the arguments that need an inner GROUP BY; the other calls under the empty list.
        Map<List<Scalar>, Map<Column, Aggregation>> callsByArguments = new LinkedHashMap<>();
        aggregate
                .calls()
                .forEach((column, call) -> callsByArguments
                        .computeIfAbsent(
                                hasLargeDistinctState(aggregate, call) || isLargeMode(input, call)
                                        ? call.arguments()
                                        : List.of(),
                                _ -> new LinkedHashMap<>())
                        .put(column, call));
        // The extrema of a replicated table's columns cost nothing for each row in an inner GROUP BY on its key.
        Map<Column, Aggregation> plainCalls = callsByArguments.getOrDefault(List.of(), new LinkedHashMap<>());
        callsByArguments.forEach((arguments, calls) -> {
            for (Column column : arguments.isEmpty() ? List.<Column>of() : List.copyOf(plainCalls.keySet())) {
                Aggregation call = Objects.requireNonNull(plainCalls.get(column));
                if (call.isExtremum() && isReplicated(input, call.arguments().getFirst())) {
                    calls.put(column, call);
                    plainCalls.remove(column);
                }
            }
        });
        callsByArguments.values().removeIf(Map::isEmpty);
        Relation source = callsByArguments.size() > 1 ? Determinism.makeRepeatable(input) : input;
        List<Relation> parts = new ArrayList<>();
        callsByArguments.forEach((arguments, calls) -> parts.add(percentiles.refinePercentiles(expandDeviations(
                arguments.isEmpty()
                        ? new Relation.Aggregate(source, aggregate.keys(), calls)
                        : aggregateDistinct(source, aggregate.keys(), arguments, calls)))));
        // Every part has every group, so inner joins lose nothing.
        Relation result = parts.getFirst();
        for (Relation part : parts.subList(1, parts.size())) {
            result = joinOnKeys(result, part, aggregate.keys());
        }
        return result;
    }

    /** Counting a column without NULLs does not need to read it. */
    private static Relation.Aggregate removeCountArguments(Relation.Aggregate aggregate) {
        Map<Column, Aggregation> calls = Relations.mapValues(
                aggregate.calls(),
                call -> call.function() == AggregateFunction.COUNT
                                && !call.distinct()
                                && call.arguments().stream()
                                        .allMatch(value -> Nullability.isNeverNull(aggregate.input(), value))
                        ? Aggregation.COUNT_ROWS.withFilter(call.filter())
                        : call);
        return calls.equals(aggregate.calls())
                ? aggregate
                : new Relation.Aggregate(aggregate.input(), aggregate.keys(), calls);
    }

    private boolean hasLargeDistinctState(Relation.Aggregate aggregate, Aggregation call) {
        double valueCount =
                estimator.estimateGroups(aggregate.input(), Relations.concatenate(aggregate.keys(), call.arguments()));
        // An inner GROUP BY on a replicated table's columns uses dictionary codes or DimensionGrouping's numbers.
        boolean readsDimension = !aggregate.keys().isEmpty()
                && estimator.estimateBytes(aggregate.input()) > options.gatherBytes()
                && aggregate.keys().stream().allMatch(key -> isReplicated(aggregate.input(), key));
        return call.distinct() && (readsDimension || valueCount > options.getSingleThreadRows());
    }

    /** Counting each value in an inner GROUP BY replaces a list of all rows. */
    private boolean isLargeMode(Relation input, Aggregation call) {
        return call.function() == AggregateFunction.MODE
                && estimator.estimateRows(input) > options.getSingleThreadRows();
    }

    private static boolean isReplicated(Relation relation, Scalar value) {
        if (relation instanceof Relation.Project(var input, var assignments)) {
            return isReplicated(input, Scalars.substitute(value, assignments));
        }
        return ChunkLocality.scansChunks(relation)
                && Scalars.getColumns(value).stream()
                        .map(column -> ColumnOrigin.find(relation, column))
                        .allMatch(origin -> origin != null && !origin.isChunked());
    }

    private static Relation.Aggregate aggregateDistinct(
            Relation input, List<Column> keys, List<Scalar> arguments, Map<Column, Aggregation> calls) {
        Map<Column, Scalar> assignments = new LinkedHashMap<>();
        arguments.forEach(argument -> assignments.put(new Column(argument.type()), argument));
        Map<Column, Aggregation> innerCalls = new LinkedHashMap<>();
        Map<Column, Aggregation> outerCalls = Relations.mapValues(calls, call -> {
            if (call.isExtremum()) {
                Column extremum = new Column(call.type());
                innerCalls.put(extremum, call);
                return Aggregation.of(call.function(), call.type(), extremum);
            }
            Scalar filter = call.filter();
            if (call.function() == AggregateFunction.MODE) {
                Column count = new Column(ValueType.BIGINT);
                innerCalls.put(count, Aggregation.COUNT_ROWS.withFilter(filter));
                return Aggregation.of(
                                AggregateFunction.ARG_MIN,
                                call.type(),
                                assignments.keySet().iterator().next(),
                                Scalars.apply(Function.NEGATE, count))
                        .withFilter(Scalars.createPredicate(Function.GREATER, count, Constant.of(0L)));
            }
            if (!filter.equals(Constant.TRUE)) {
                Column anyPassed = new Column(ValueType.BOOLEAN);
                innerCalls.put(anyPassed, Aggregation.of(AggregateFunction.BOOL_OR, ValueType.BOOLEAN, filter));
                filter = anyPassed;
            }
            return new Aggregation(
                    call.function(),
                    call.type(),
                    List.copyOf(assignments.keySet()),
                    false,
                    filter,
                    call.fraction(),
                    call.descending());
        });
        Relation values = new Relation.Aggregate(
                Relations.extend(input, assignments), Relations.concatenate(keys, assignments.keySet()), innerCalls);
        return new Relation.Aggregate(values, keys, outerCalls);
    }

    /** Computes MAD of large groups as two medians, which {@link PercentileRefinement} can distribute. */
    private Relation.Aggregate expandDeviations(Relation.Aggregate aggregate) {
        Map<Column, Aggregation> medians = new LinkedHashMap<>();
        Map<Column, Aggregation> calls = Relations.mapValues(aggregate.calls(), call -> {
            if (call.function() != AggregateFunction.MAD
                    || call.distinct()
                    || percentiles.estimateLargestGroup(aggregate) <= options.percentileRows()) {
                return call;
            }
            Column median = new Column(ValueType.DOUBLE);
            Scalar value = call.arguments().getFirst();
            medians.put(median, createMedian(value, call.filter()));
            Scalar isFinite = Scalars.createPredicate(
                    Function.LESS, Scalars.apply(Function.ABS, median), Constant.of(Double.POSITIVE_INFINITY));
            return createMedian(
                    Scalars.apply(Function.ABS, Scalars.apply(Function.SUBTRACT, value, median)),
                    Scalars.conjoin(call.filter(), isFinite));
        });
        if (medians.isEmpty()) {
            return aggregate;
        }
        Relation source = Determinism.makeRepeatable(aggregate.input());
        Relation centers = percentiles.refinePercentiles(new Relation.Aggregate(source, aggregate.keys(), medians));
        return new Relation.Aggregate(joinOnKeys(source, centers, aggregate.keys()), aggregate.keys(), calls);
    }

    private static Aggregation createMedian(Scalar value, Scalar filter) {
        return new Aggregation(
                AggregateFunction.PERCENTILE_CONT, ValueType.DOUBLE, List.of(value), false, filter, 0.5, false);
    }

    static Relation joinOnKeys(Relation left, Relation right, List<Column> keys) {
        Map<Column, Column> copies = Relations.createCopies(keys);
        return Relations.join(JoinType.INNER, left, Relations.rename(right, copies), Relations.matchCopies(copies));
    }

    private static @Nullable Relation countFromStatistics(Relation.Aggregate aggregate) {
        Relation source = aggregate.input();
        while (source instanceof Relation.Project project) {
            source = project.input();
        }
        if (!aggregate.keys().isEmpty() || !(source instanceof Relation.Scan scan)) {
            return null;
        }
        for (Aggregation call : aggregate.calls().values()) {
            if (!call.equals(Aggregation.COUNT_ROWS)) {
                return null;
            }
        }
        List<Constant> row = Collections.nCopies(
                aggregate.calls().size(), Constant.of(scan.table().rowCount()));
        return new Relation.Values(aggregate.getColumns(), List.of(row));
    }
}
