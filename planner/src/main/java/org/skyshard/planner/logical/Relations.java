package org.skyshard.planner.logical;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.skyshard.plan.Function;
import org.skyshard.plan.JoinType;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Simplifier;
import org.skyshard.planner.syntax.QueryLimits;

/** Builds and traverses relations. The factories simplify their expressions. */
public final class Relations {
    /** One row without columns. */
    public static final Relation SINGLE_ROW = new Relation.Values(List.of(), List.of(List.of()));

    private Relations() {}

    public static Relation createEmpty(List<Column> columns) {
        return new Relation.Values(columns, List.of());
    }

    public static Relation filter(Relation input, Scalar condition) {
        Scalar simplified = Simplifier.simplify(condition);
        return simplified.equals(Constant.TRUE) ? input : new Relation.Filter(input, simplified);
    }

    public static Relation project(Relation input, Map<Column, ? extends Scalar> assignments) {
        return new Relation.Project(input, mapValues(assignments, Simplifier::simplify));
    }

    /** Returns the input's columns and the assigned ones. */
    public static Relation extend(Relation input, Map<Column, ? extends Scalar> assignments) {
        if (assignments.isEmpty()) {
            return input;
        }
        Map<Column, Scalar> extended = createIdentity(input.getColumns());
        extended.putAll(assignments);
        return project(input, extended);
    }

    /** Appends the columns, with NULL in every row. */
    public static Relation extendWithNulls(Relation input, List<Column> columns) {
        Map<Column, Scalar> nulls = new LinkedHashMap<>();
        columns.forEach(column -> nulls.put(column, Constant.createNull(column.type())));
        return extend(input, nulls);
    }

    /** Returns exactly these columns of the input, in order. */
    public static Relation select(Relation input, List<Column> columns) {
        return input.getColumns().equals(columns) ? input : new Relation.Project(input, createIdentity(columns));
    }

    public static Relation join(JoinType type, Relation left, Relation right, Scalar condition) {
        return new Relation.Join(type, left, right, Simplifier.simplify(condition));
    }

    public static Relation removeDuplicates(Relation input, List<Column> columns) {
        return new Relation.Aggregate(input, columns, Map.of());
    }

    /** Appends the row number within each partition. */
    public static Relation numberRows(Relation input, List<Column> partition, List<Ordering> order, Column rowNumber) {
        return new Relation.Window(input, partition, order, Map.of(rowNumber, WindowFunction.ROW_NUMBER));
    }

    public static Map<Column, Scalar> createIdentity(Collection<Column> columns) {
        Map<Column, Scalar> assignments = new LinkedHashMap<>();
        columns.forEach(column -> assignments.put(column, column));
        return assignments;
    }

    /** Maps each column to a new column of the same type. */
    public static Map<Column, Column> createCopies(Collection<Column> columns) {
        Map<Column, Column> copies = new LinkedHashMap<>();
        columns.forEach(column -> copies.put(column, new Column(column.type())));
        return copies;
    }

    /** Outputs the same rows, with the keys of {@code copies} replaced by its values. */
    public static Relation rename(Relation input, Map<Column, Column> copies) {
        Map<Column, Scalar> assignments = new LinkedHashMap<>();
        input.getColumns().forEach(column -> assignments.put(copies.getOrDefault(column, column), column));
        return new Relation.Project(input, assignments);
    }

    /** Returns the condition that each column equals its copy, where NULL equals NULL. */
    public static Scalar matchCopies(Map<Column, Column> copies) {
        List<Scalar> conditions = new ArrayList<>();
        copies.forEach(
                (column, copy) -> conditions.add(Scalars.createPredicate(Function.IS_NOT_DISTINCT_FROM, column, copy)));
        return Scalars.conjoin(conditions);
    }

    public static Relation mapInputs(Relation relation, UnaryOperator<Relation> transform) {
        return switch (relation) {
            case Relation.Leaf _, Relation.Reference _ -> relation;
            case Relation.Let(var source, var input, var key) ->
                new Relation.Let(transform.apply(source), transform.apply(input), key);
            case Relation.Filter(var input, var condition) -> new Relation.Filter(transform.apply(input), condition);
            case Relation.Project(var input, var assignments) ->
                new Relation.Project(transform.apply(input), assignments);
            case Relation.Aggregate(var input, var keys, var calls) ->
                new Relation.Aggregate(transform.apply(input), keys, calls);
            case Relation.Window(var input, var partition, var order, var calls) ->
                new Relation.Window(transform.apply(input), partition, order, calls);
            case Relation.Sort(var input, var order, long limit, long offset) ->
                new Relation.Sort(transform.apply(input), order, limit, offset);
            case Relation.Expand(var input, var projections) ->
                new Relation.Expand(transform.apply(input), projections);
            case Relation.Unnest(var input, var arrays, var position) ->
                new Relation.Unnest(transform.apply(input), arrays, position);
            // A rewrite may append new columns, which would differ between the references.
            case Relation.Shared(var input, var key) ->
                new Relation.Shared(select(transform.apply(input), input.getColumns()), key);
            case Relation.Join(var type, var left, var right, var condition) ->
                new Relation.Join(type, transform.apply(left), transform.apply(right), condition);
            case Relation.Union(var inputs, var columns) ->
                new Relation.Union(inputs.stream().map(transform).toList(), columns);
        };
    }

    /** As {@link #mapInputs}, but returns the same object if {@code transform} does so for every input. */
    public static Relation mapChangedInputs(Relation relation, UnaryOperator<Relation> transform) {
        Relation mapped = mapInputs(relation, transform);
        for (int index = 0; index < relation.getInputs().size(); index++) {
            if (mapped.getInputs().get(index) != relation.getInputs().get(index)) {
                return mapped;
            }
        }
        return relation;
    }

    /** Applies {@code transform} to each reference with {@code key}. */
    public static Relation mapReferences(
            Relation relation,
            Relation.SharedKey key,
            java.util.function.Function<Relation.Reference, Relation> transform) {
        return relation instanceof Relation.Reference reference
                        && reference.key().equals(key)
                ? transform.apply(reference)
                : mapInputs(relation, input -> mapReferences(input, key, transform));
    }

    /** Returns the references with {@code key}. */
    public static Stream<Relation.Reference> streamReferences(Relation relation, Relation.SharedKey key) {
        return relation instanceof Relation.Reference reference
                        && reference.key().equals(key)
                ? Stream.of(reference)
                : relation.getInputs().stream().flatMap(input -> streamReferences(input, key));
    }

    /** Returns true if the relation or any descendant satisfies the predicate. */
    public static boolean contains(Relation relation, Predicate<Relation> predicate) {
        if (predicate.test(relation)) {
            return true;
        }
        for (Relation input : relation.getInputs()) {
            if (contains(input, predicate)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the columns of enclosing queries that the relation references. */
    public static Set<Column> getFreeColumns(Relation relation) {
        Set<Column> columns = new LinkedHashSet<>();
        relation.getScalars().forEach(scalar -> Scalars.collectColumns(scalar, columns));
        relation.getInputs().forEach(input -> input.getColumns().forEach(columns::remove));
        relation.getInputs().forEach(input -> columns.addAll(getFreeColumns(input)));
        return columns;
    }

    /** Throws if the tree, with shared subtrees expanded, exceeds the limits on plan size. */
    public static void checkSize(Relation relation) {
        countOperators(relation, 0, 0);
    }

    public static <T> List<T> concatenate(Collection<? extends T> first, Collection<? extends T> second) {
        List<T> elements = new ArrayList<>(first.size() + second.size());
        elements.addAll(first);
        elements.addAll(second);
        return elements;
    }

    public static <T> Map<Column, T> mapValues(Map<Column, ? extends T> map, UnaryOperator<T> transform) {
        Map<Column, T> mapped = LinkedHashMap.newLinkedHashMap(map.size());
        map.forEach((column, value) -> mapped.put(column, transform.apply(value)));
        return mapped;
    }

    /** Returns the number of operators, with shared subtrees expanded. */
    public static int countOperators(Relation relation) {
        return 1
                + relation.getInputs().stream()
                        .mapToInt(Relations::countOperators)
                        .sum();
    }

    private static int countOperators(Relation relation, int depth, int previousCount) {
        int count = previousCount + 1;
        QueryLimits.PLAN_DEPTH.check(depth);
        QueryLimits.PLAN_SIZE.check(count);
        for (Relation input : relation.getInputs()) {
            count = countOperators(input, depth + 1, count);
        }
        return count;
    }
}
