package org.skyshard.planner.rewrite;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.skyshard.planner.logical.Aggregation;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.logical.WindowFunction;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/** Removes the columns that nothing uses, so that scans, exchanges and blocking operators carry only needed ones. */
final class ColumnPruning {
    private ColumnPruning() {}

    /** Returns a relation that outputs exactly the required columns among its own, in their previous order. */
    static Relation prune(Relation relation, Set<Column> required) {
        Relation pruned = pruneOperator(relation, required);
        return Relations.select(pruned, retain(pruned.getColumns(), required));
    }

    private static Relation pruneOperator(Relation relation, Set<Column> required) {
        return switch (relation) {
            case Relation.Scan(var table, var indexes, var batches) ->
                new Relation.Scan(table, retain(indexes, required), batches);
            case Relation.Values _, Relation.Series _ -> relation;
            case Relation.Reference reference -> reference.withColumns(retain(reference.columns(), required));
            case Relation.Let(var source, var input, var key) -> {
                Relation pruned = prune(input, required);
                Set<Column> referenced = new HashSet<>();
                Relations.streamReferences(pruned, key).forEach(reference -> referenced.addAll(reference.columns()));
                yield new Relation.Let(prune(source, referenced), pruned, key);
            }
            case Relation.Shared shared ->
                Relations.mapInputs(shared, input -> prune(input, new HashSet<>(input.getColumns())));
            case Relation.Project(var input, var assignments) ->
                pruneInputs(new Relation.Project(input, retain(assignments, required)), Set.of());
            case Relation.Expand(var input, var projections) ->
                pruneInputs(
                        new Relation.Expand(
                                input,
                                projections.stream()
                                        .map(projection -> retain(projection, required))
                                        .toList()),
                        Set.of());
            case Relation.Aggregate aggregate -> pruneAggregate(aggregate, required);
            case Relation.Window(var input, var partition, var order, var calls) -> {
                Map<Column, WindowFunction> usedCalls = retain(calls, required);
                yield usedCalls.isEmpty()
                        ? prune(input, required)
                        : pruneInputs(new Relation.Window(input, partition, order, usedCalls), required);
            }
            case Relation.Union(var inputs, var columns) -> {
                List<Column> used = retain(columns, required);
                yield pruneInputs(new Relation.Union(inputs, used), new HashSet<>(used));
            }
            case Relation.Filter _, Relation.Sort _, Relation.Unnest _, Relation.Join _ ->
                pruneInputs(relation, required);
        };
    }

    private static Relation pruneAggregate(Relation.Aggregate aggregate, Set<Column> required) {
        Map<Column, Aggregation> calls = retain(aggregate.calls(), required);
        if (calls.isEmpty() && aggregate.keys().isEmpty()) {
            return Relations.SINGLE_ROW;
        }
        List<Column> keys = new ArrayList<>(aggregate.keys());
        for (Column key : aggregate.keys()) {
            // The last key stays: without keys, an empty input would give a row.
            if (keys.size() > 1 && !required.contains(key) && isConstant(aggregate.input(), key)) {
                keys.remove(key);
            }
        }
        return pruneInputs(new Relation.Aggregate(aggregate.input(), keys, calls), Set.of());
    }

    private static boolean isConstant(Relation relation, Scalar value) {
        return value instanceof Constant
                || (relation instanceof Relation.Project(var input, var assignments)
                        && value instanceof Column column
                        && isConstant(input, assignments.getOrDefault(column, column)));
    }

    private static Relation pruneInputs(Relation relation, Set<Column> passedThrough) {
        Set<Column> required = new HashSet<>(passedThrough);
        relation.getScalars().forEach(scalar -> Scalars.collectColumns(scalar, required));
        return Relations.mapInputs(relation, input -> prune(input, required));
    }

    private static List<Column> retain(List<Column> columns, Set<Column> required) {
        List<Column> retained = new ArrayList<>(columns);
        retained.removeIf(column -> !required.contains(column));
        return retained;
    }

    private static <T> Map<Column, T> retain(Map<Column, T> map, Set<Column> required) {
        Map<Column, T> retained = new LinkedHashMap<>();
        map.forEach((column, value) -> {
            if (required.contains(column)) {
                retained.put(column, value);
            }
        });
        return retained;
    }
}
