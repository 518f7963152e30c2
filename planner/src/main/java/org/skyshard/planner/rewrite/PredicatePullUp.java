package org.skyshard.planner.rewrite;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.Function;
import org.skyshard.plan.JoinType;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/**
 * Removes the correlated conjuncts from a subquery, so that they can become a join condition. An aggregate, window or
 * limit lets through only equalities, whose inner side becomes an additional grouping or partition key.
 */
final class PredicatePullUp {
    /** An uncorrelated relation, and the conjuncts that select from it the subquery's rows for one outer row. */
    record Result(Relation relation, List<Scalar> conjuncts) {}

    private record KeyedResult(Relation relation, List<Scalar> conjuncts, List<Column> keys) {}

    private final Set<Column> outerColumns;

    PredicatePullUp(Set<Column> outerColumns) {
        this.outerColumns = outerColumns;
    }

    /** Returns null if an outer column is used in a way that a join condition cannot express. */
    @Nullable
    Result pull(Relation relation) {
        if (!Decorrelator.references(relation, outerColumns)) {
            return new Result(relation, List.of());
        }
        if (relation instanceof Relation.Filter(var input, var condition)) {
            Result pulled = pull(input);
            return pulled == null ? null : split(pulled, condition);
        }
        if (relation instanceof Relation.Join join) {
            return pullJoin(join);
        }
        if (!(relation instanceof Relation.Unary unary) || Decorrelator.referencesDirectly(relation, outerColumns)) {
            return null;
        }
        Result pulled = pull(unary.input());
        if (pulled == null) {
            return null;
        }
        if (relation instanceof Relation.Project project) {
            return pullProject(project, pulled);
        }
        KeyedResult keyed = extractKeys(pulled);
        if (keyed == null) {
            return null;
        }
        Relation rewritten = switch (relation) {
            case Relation.Aggregate(var _, var keys, var calls)
            when !keys.isEmpty() ->
                new Relation.Aggregate(keyed.relation(), Relations.concatenate(keyed.keys(), keys), calls);
            case Relation.Window(var _, var partition, var order, var calls) ->
                new Relation.Window(keyed.relation(), Relations.concatenate(keyed.keys(), partition), order, calls);
            case Relation.Sort sort -> Decorrelator.limitPartitions(keyed.relation(), keyed.keys(), sort);
            default -> null;
        };
        return rewritten == null ? null : new Result(rewritten, keyed.conjuncts());
    }

    private Result split(Result input, Scalar condition) {
        List<Scalar> correlated = new ArrayList<>(input.conjuncts());
        List<Scalar> local = new ArrayList<>();
        for (Scalar conjunct : Scalars.getConjuncts(condition)) {
            (Scalars.referencesAny(conjunct, outerColumns) ? correlated : local).add(conjunct);
        }
        return new Result(Relations.filter(input.relation(), Scalars.conjoin(local)), correlated);
    }

    private @Nullable Result pullJoin(Relation.Join join) {
        Result left = pull(join.left());
        Result right = pull(join.right());
        if (left == null || right == null || join.type() == JoinType.FULL) {
            return null;
        }
        if (join.type() == JoinType.INNER) {
            Relation product = Relations.join(JoinType.INNER, left.relation(), right.relation(), Constant.TRUE);
            return split(
                    new Result(product, Relations.concatenate(left.conjuncts(), right.conjuncts())), join.condition());
        }
        if (!right.conjuncts().isEmpty() || Decorrelator.referencesDirectly(join, outerColumns)) {
            return null;
        }
        return new Result(
                new Relation.Join(join.type(), left.relation(), right.relation(), join.condition()), left.conjuncts());
    }

    private static Result pullProject(Relation.Project project, Result input) {
        Set<Column> innerColumns = Scalars.getColumns(Scalars.conjoin(input.conjuncts()));
        innerColumns.retainAll(input.relation().getColumns());
        Map<Column, Column> copies = Relations.createCopies(innerColumns);
        Map<Column, Scalar> assignments = new LinkedHashMap<>(project.assignments());
        copies.forEach((column, copy) -> assignments.put(copy, column));
        return new Result(
                new Relation.Project(input.relation(), assignments),
                input.conjuncts().stream()
                        .map(conjunct -> Scalars.substitute(conjunct, copies))
                        .toList());
    }

    private @Nullable KeyedResult extractKeys(Result input) {
        List<Column> innerColumns = input.relation().getColumns();
        Map<Column, Scalar> keys = new LinkedHashMap<>();
        List<Scalar> conjuncts = new ArrayList<>();
        for (Scalar conjunct : input.conjuncts()) {
            if (!Scalars.referencesAny(conjunct, innerColumns)) {
                conjuncts.add(conjunct);
                continue;
            }
            Call equality = Scalars.matchCall(conjunct, Function.EQUAL);
            if (equality == null) {
                return null;
            }
            int outerIndex = Scalars.referencesAny(equality.getArgument(0), outerColumns) ? 0 : 1;
            Scalar outer = equality.getArgument(outerIndex);
            Scalar inner = equality.getArgument(1 - outerIndex);
            if (Scalars.referencesAny(outer, innerColumns) || Scalars.referencesAny(inner, outerColumns)) {
                return null;
            }
            Column key = new Column(inner.type());
            keys.put(key, inner);
            conjuncts.add(Scalars.createPredicate(Function.EQUAL, outer, key));
        }
        return new KeyedResult(Relations.extend(input.relation(), keys), conjuncts, List.copyOf(keys.keySet()));
    }
}
