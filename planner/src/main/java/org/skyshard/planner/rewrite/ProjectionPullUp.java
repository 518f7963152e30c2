package org.skyshard.planner.rewrite;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.logical.Failures;
import org.skyshard.planner.logical.Nullability;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/**
 * Moves the expressions that can fail from the select lists of a join's inputs to above the join, so that they are not
 * evaluated for rows that the join drops. Example: the CAST in
 * {@code (SELECT id, CAST(name AS BIGINT) AS n FROM a) AS s JOIN b USING (id)}.
 */
final class ProjectionPullUp {
    /** A relation that lacks the {@code deferred} columns, and the expressions that compute them from its own. */
    private record Result(Relation relation, Map<Column, Scalar> deferred) {}

    private ProjectionPullUp() {}

    static Relation rewrite(Relation relation) {
        if (!(relation instanceof Relation.Join || relation instanceof Relation.Let)) {
            return Relations.mapInputs(relation, ProjectionPullUp::rewrite);
        }
        Result pulled = pull(relation);
        return pulled.deferred().isEmpty()
                ? pulled.relation()
                : Relations.select(Relations.extend(pulled.relation(), pulled.deferred()), relation.getColumns());
    }

    private static Result pull(Relation relation) {
        return switch (relation) {
            case Relation.Project project -> pullFromProject(project);
            case Relation.Join join -> pullFromJoin(join);
            case Relation.Let let -> pullFromLet(let);
            case Relation.Filter(var input, var condition) -> {
                Result pulled = pull(input);
                yield new Result(
                        new Relation.Filter(pulled.relation(), Scalars.substitute(condition, pulled.deferred())),
                        pulled.deferred());
            }
            default -> new Result(rewrite(relation), Map.of());
        };
    }

    private static Result pullFromProject(Relation.Project project) {
        Result input = pull(project.input());
        Map<Column, Scalar> assignments = new LinkedHashMap<>();
        Map<Column, Scalar> deferred = new LinkedHashMap<>();
        Set<Column> operands = new LinkedHashSet<>();
        project.assignments().forEach((column, written) -> {
            Scalar value = Scalars.substitute(written, input.deferred());
            if (Failures.canFail(input.relation(), value)) {
                deferred.put(column, value);
                Scalars.collectColumns(value, operands);
            } else {
                assignments.put(column, value);
            }
        });
        // The operands are copied because the other input of the join may be the same WITH query.
        Map<Column, Column> copies = Relations.createCopies(operands);
        copies.forEach((operand, copy) -> assignments.put(copy, operand));
        return new Result(
                new Relation.Project(input.relation(), assignments),
                Relations.mapValues(deferred, value -> Scalars.substitute(value, copies)));
    }

    /** Each reference computes the deferred values of the source, unless they move further. */
    private static Result pullFromLet(Relation.Let let) {
        Result source = pull(let.source());
        Relation completed =
                Relations.extend(Relation.Reference.create(let.key(), source.relation()), source.deferred());
        Result input = pull(Relations.mapReferences(
                let.input(), let.key(), reference -> Relations.select(completed, reference.columns())));
        return new Result(new Relation.Let(source.relation(), input.relation(), let.key()), input.deferred());
    }

    private static Result pullFromJoin(Relation.Join join) {
        Result left = pull(join.left());
        Result right = pull(join.right());
        Scalar condition = Scalars.substitute(Scalars.substitute(join.condition(), left.deferred()), right.deferred());
        if (join.type() == JoinType.FULL) {
            left = guardUnmatchedRows(left);
        }
        if (join.type() == JoinType.FULL || join.type() == JoinType.LEFT) {
            right = guardUnmatchedRows(right);
        }
        Map<Column, Scalar> deferred = new LinkedHashMap<>(left.deferred());
        if (Relation.Join.outputsRight(join.type())) {
            deferred.putAll(right.deferred());
        }
        return new Result(new Relation.Join(join.type(), left.relation(), right.relation(), condition), deferred);
    }

    /** Makes each deferred value NULL in the rows that an outer join adds, which {@code COALESCE(x, 0) + 1} is not. */
    private static Result guardUnmatchedRows(Result input) {
        if (input.deferred().isEmpty()) {
            return input;
        }
        Column matched = new Column(ValueType.BOOLEAN);
        return new Result(
                Relations.extend(input.relation(), Map.of(matched, Constant.TRUE)),
                Relations.mapValues(
                        input.deferred(),
                        value -> Nullability.propagatesNull(
                                        value, input.relation().getColumns())
                                ? value
                                : Scalars.createCase(matched, value, Constant.createNull(value.type()))));
    }
}
