package org.skyshard.planner.rewrite;

import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.skyshard.plan.Function;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/**
 * Gives the RAND calls of a correlated subquery new values for each outer row. Operators that do not depend on the outer
 * row, such as those of an enclosing WITH query, keep theirs.
 */
record CorrelatedRandom(Set<Column> outerColumns) {
    boolean containsCall(Relation subquery) {
        return Relations.contains(
                subquery,
                node -> node.getScalars().stream()
                                .anyMatch(scalar -> Scalars.contains(
                                        scalar, part -> Scalars.matchCall(part, Function.RANDOM) != null))
                        && Decorrelator.references(node, outerColumns));
    }

    /** Appends {@code outerKeys} to the arguments of each call. */
    Relation appendKeys(Relation subquery, List<Column> outerKeys) {
        if (!Decorrelator.references(subquery, outerColumns)) {
            return subquery;
        }
        UnaryOperator<Scalar> transform = scalar -> appendKeys(scalar, outerKeys);
        return switch (Relations.mapInputs(subquery, input -> appendKeys(input, outerKeys))) {
            case Relation.Filter(var input, var condition) -> new Relation.Filter(input, transform.apply(condition));
            case Relation.Project(var input, var assignments) ->
                new Relation.Project(input, Relations.mapValues(assignments, transform));
            case Relation.Aggregate(var input, var keys, var calls) ->
                new Relation.Aggregate(input, keys, Relations.mapValues(calls, call -> call.mapScalars(transform)));
            case Relation.Window(var input, var partition, var order, var calls) ->
                new Relation.Window(
                        input, partition, order, Relations.mapValues(calls, call -> call.mapScalars(transform)));
            case Relation.Join(var type, var left, var right, var condition) ->
                new Relation.Join(type, left, right, transform.apply(condition));
            case Relation other -> other;
        };
    }

    private static Scalar appendKeys(Scalar scalar, List<Column> outerKeys) {
        if (!(scalar instanceof Call call)) {
            return scalar;
        }
        return call.function() == Function.RANDOM
                ? new Call(Function.RANDOM, call.type(), Relations.concatenate(call.arguments(), outerKeys))
                : call.mapArguments(argument -> appendKeys(argument, outerKeys));
    }
}
