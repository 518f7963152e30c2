package org.skyshard.planner.rewrite;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.skyshard.plan.Function;
import org.skyshard.plan.JoinType;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/**
 * Decorrelates any subquery by evaluating it for all distinct values of its outer columns (the domain) at once, after
 * Neumann and Kemper's unnesting of arbitrary queries. The result also outputs the domain's columns.
 */
final class DomainPushdown {
    private final Relation domain;
    private final Map<Column, Column> parameters;
    private final List<Column> domainColumns;
    private final Map<Relation.SharedKey, Relation> sharedRelations = new HashMap<>();
    private final Map<Relation.SharedKey, Relation.Reference> references = new HashMap<>();

    /** {@code parameters} maps each outer column to the domain's column. */
    DomainPushdown(Relation domain, Map<Column, Column> parameters) {
        this.domain = domain;
        this.parameters = parameters;
        this.domainColumns = List.copyOf(parameters.values());
    }

    Relation push(Relation relation) {
        if (!Decorrelator.references(relation, parameters.keySet())) {
            return Relations.join(JoinType.INNER, domain, relation, Constant.TRUE);
        }
        return switch (relation) {
            case Relation.Filter(var input, var condition) -> new Relation.Filter(push(input), substitute(condition));
            case Relation.Project(var input, var assignments) ->
                new Relation.Project(push(input), extendAssignments(assignments));
            case Relation.Expand(var input, var projections) ->
                new Relation.Expand(
                        push(input),
                        projections.stream().map(this::extendAssignments).toList());
            case Relation.Unnest(var input, var arrays, var position) ->
                new Relation.Unnest(push(input), Relations.mapValues(arrays, this::substitute), position);
            case Relation.Aggregate aggregate -> pushAggregate(aggregate);
            case Relation.Window(var input, var partition, var order, var calls) ->
                new Relation.Window(
                        push(input),
                        Relations.concatenate(domainColumns, partition),
                        order,
                        Relations.mapValues(calls, call -> call.mapScalars(this::substitute)));
            case Relation.Sort sort -> Decorrelator.limitPartitions(push(sort.input()), domainColumns, sort);
            case Relation.Union(var inputs, var columns) ->
                new Relation.Union(
                        inputs.stream().map(this::push).toList(), Relations.concatenate(columns, domainColumns));
            case Relation.Join join -> pushJoin(join);
            case Relation.Shared shared -> pushShared(shared);
            case Relation.Let let -> pushLet(let);
            case Relation.Reference reference ->
                Objects.requireNonNull(references.get(reference.key()))
                        .withColumns(Relations.concatenate(reference.columns(), domainColumns));
            case Relation.Leaf _ -> throw new IllegalStateException("a leaf cannot be correlated");
        };
    }

    private Relation pushLet(Relation.Let let) {
        Relation source = let.source();
        if (Decorrelator.references(source, parameters.keySet())) {
            source = push(source);
            references.put(let.key(), Relation.Reference.create(let.key(), source));
        }
        return new Relation.Let(source, push(let.input()), let.key());
    }

    /** All references read one evaluation for the whole domain. */
    private Relation pushShared(Relation.Shared shared) {
        Relation pushed = sharedRelations.get(shared.key());
        if (pushed == null) {
            Relation rows =
                    Relations.select(push(shared.input()), Relations.concatenate(shared.getColumns(), domainColumns));
            pushed = new Relation.Shared(rows, new Relation.SharedKey());
            sharedRelations.put(shared.key(), pushed);
        }
        return pushed;
    }

    private Relation pushAggregate(Relation.Aggregate aggregate) {
        Relation grouped = new Relation.Aggregate(
                push(aggregate.input()),
                Relations.concatenate(domainColumns, aggregate.keys()),
                Relations.mapValues(aggregate.calls(), call -> call.mapScalars(this::substitute)));
        if (!aggregate.keys().isEmpty()) {
            return grouped;
        }
        // A global aggregate has a row even for the domain values that have no input.
        Map<Column, Column> copies = Relations.createCopies(domainColumns);
        Relation joined =
                Relations.join(JoinType.LEFT, domain, Relations.rename(grouped, copies), Relations.matchCopies(copies));
        Map<Column, Scalar> assignments = Relations.createIdentity(domainColumns);
        aggregate
                .calls()
                .forEach((column, call) -> assignments.put(
                        column, call.isCount() ? Scalars.apply(Function.COALESCE, column, Constant.of(0L)) : column));
        return Relations.project(joined, assignments);
    }

    private Relation pushJoin(Relation.Join join) {
        Scalar condition = substitute(join.condition());
        if (join.type() != JoinType.FULL && !Decorrelator.references(join.right(), parameters.keySet())) {
            return new Relation.Join(join.type(), push(join.left()), join.right(), condition);
        }
        if (join.type() == JoinType.INNER && !Decorrelator.references(join.left(), parameters.keySet())) {
            return new Relation.Join(join.type(), join.left(), push(join.right()), condition);
        }
        Map<Column, Column> copies = Relations.createCopies(domainColumns);
        Relation joined = Relations.join(
                join.type(),
                push(join.left()),
                Relations.rename(push(join.right()), copies),
                Scalars.conjoin(Relations.matchCopies(copies), condition));
        if (join.type() != JoinType.FULL) {
            return joined;
        }
        Map<Column, Scalar> assignments = Relations.createIdentity(join.getColumns());
        copies.forEach((column, copy) -> assignments.put(column, Scalars.apply(Function.COALESCE, column, copy)));
        return Relations.project(joined, assignments);
    }

    private Map<Column, Scalar> extendAssignments(Map<Column, Scalar> assignments) {
        Map<Column, Scalar> extended = Relations.mapValues(assignments, this::substitute);
        extended.putAll(Relations.createIdentity(domainColumns));
        return extended;
    }

    private Scalar substitute(Scalar scalar) {
        return Scalars.substitute(scalar, parameters);
    }
}
