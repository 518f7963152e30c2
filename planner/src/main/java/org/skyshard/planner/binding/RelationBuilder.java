package org.skyshard.planner.binding;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.Function;
import org.skyshard.planner.function.DomainChecks;
import org.skyshard.planner.logical.DeferredValue;
import org.skyshard.planner.logical.Failures;
import org.skyshard.planner.logical.KeyedRelation;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.logical.RowHash;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Simplifier;

/** Adds operators to a relation, together with the joins that compute the deferred values in their expressions. */
final class RelationBuilder {
    private final Scope scope;
    private final UnaryOperator<Scalar> grouping;
    /** The values of placeholders, by the conditions that select the rows for which they were computed. */
    private final Map<List<Scalar>, Map<Column, Scalar>> resolvedValues = new HashMap<>();

    private final Map<Scalar, Column> materializedValues = new HashMap<>();
    private Relation relation;
    private @Nullable List<Column> rowKeys;

    RelationBuilder(Scope scope, Relation relation) {
        this(scope, relation, UnaryOperator.identity());
    }

    /** {@code grouping} rewrites an expression over the FROM clause into one over the aggregated relation. */
    RelationBuilder(Scope scope, Relation relation, UnaryOperator<Scalar> grouping) {
        this.scope = scope;
        this.relation = relation;
        this.grouping = grouping;
    }

    /** Returns the columns of the enclosing scopes that the expression depends on, through subqueries too. */
    static Set<Column> getDependencies(Scope scope, Scalar value) {
        Set<Column> columns = new LinkedHashSet<>();
        for (Column column : Scalars.getColumns(value)) {
            switch (scope.deferredValues.get(column)) {
                case null -> columns.add(column);
                case DeferredValue.RandomNumber _ -> {}
                case DeferredValue.ScalarSubquery subquery ->
                    columns.addAll(Relations.getFreeColumns(subquery.relation()));
                case DeferredValue.Exists exists -> columns.addAll(Relations.getFreeColumns(exists.relation()));
                case DeferredValue.Any any -> {
                    columns.addAll(Relations.getFreeColumns(any.relation()));
                    any.operands().forEach(operand -> columns.addAll(getDependencies(scope, operand)));
                }
            }
        }
        return columns;
    }

    Relation getRelation() {
        return relation;
    }

    void setRelation(Relation newRelation) {
        relation = newRelation;
        Relations.checkSize(relation);
    }

    /** Returns a simplified expression over the current relation, to which joins may have been added. */
    Scalar resolve(Scalar value) {
        return Simplifier.simplify(expand(grouping.apply(value)));
    }

    /** Returns a column of the current relation that holds the value. */
    Column materialize(Scalar value) {
        Scalar resolved = resolve(value);
        if (resolved instanceof Column column && relation.getColumns().contains(column)) {
            return column;
        }
        return materializedValues.computeIfAbsent(resolved, _ -> {
            Column column = new Column(resolved.type());
            relation = Relations.extend(relation, Map.of(column, resolved));
            return column;
        });
    }

    void addFilter(Scalar condition) {
        if (condition.equals(Constant.TRUE)) {
            return;
        }
        List<Scalar> plain = new ArrayList<>();
        List<Scalar> deferred = new ArrayList<>();
        for (Scalar conjunct : Scalars.getConjuncts(Simplifier.simplify(grouping.apply(condition)))) {
            if (Scalars.referencesAny(conjunct, scope.deferredValues.keySet())) {
                deferred.add(conjunct);
            } else {
                plain.addAll(Scalars.getConjuncts(DomainChecks.splitCondition(conjunct)));
            }
        }
        if (!plain.isEmpty()) {
            relation = new Relation.Filter(relation, Scalars.conjoin(plain));
        }
        for (Scalar conjunct : deferred) {
            Call negation = Scalars.matchCall(conjunct, Function.NOT);
            Scalar operand = negation == null ? conjunct : negation.getArgument(0);
            DeferredValue value = operand instanceof Column column ? scope.deferredValues.get(column) : null;
            SubqueryJoins joins = new SubqueryJoins(this, List.of());
            if (value instanceof DeferredValue.Exists exists) {
                joins.filterExists(exists.relation(), Constant.TRUE, negation != null);
            } else if (value instanceof DeferredValue.Any any && any.comparison() == Function.EQUAL) {
                joins.filterIn(resolveOperands(any), negation != null);
            } else {
                Scalar expanded = expand(conjunct);
                relation = Relations.filter(relation, expanded);
            }
        }
    }

    private Scalar expand(Scalar value) {
        return scope.deferredValues.isEmpty() ? value : expand(value, new ArrayList<>());
    }

    /** {@code guards} are the conditions, in order, under which the enclosing CASE and COALESCE calls evaluate the value. */
    private Scalar expand(Scalar value, List<Scalar> guards) {
        if (value instanceof Call call) {
            return switch (call.function()) {
                case CASE -> expandCase(call, guards);
                case COALESCE -> expandCoalesce(call, guards);
                default -> call.mapArguments(argument -> expand(argument, guards));
            };
        }
        if (!(value instanceof Column placeholder) || !scope.deferredValues.containsKey(placeholder)) {
            return value;
        }
        DeferredValue deferred = Objects.requireNonNull(scope.deferredValues.get(placeholder));
        Scalar resolved =
                resolvedValues.getOrDefault(List.<Scalar>of(), Map.of()).get(placeholder);
        if (resolved != null) {
            return resolved;
        }
        List<Scalar> conditions = canFail(deferred) ? List.copyOf(guards) : List.of();
        Map<Column, Scalar> values = resolvedValues.computeIfAbsent(conditions, _ -> new HashMap<>());
        if (!values.containsKey(placeholder)) {
            values.putAll(compute(placeholder, deferred, conditions));
        }
        return Objects.requireNonNull(values.get(placeholder));
    }

    private Scalar expandCase(Call call, List<Scalar> outerGuards) {
        List<Scalar> guards = new ArrayList<>(outerGuards);
        List<Scalar> arguments = new ArrayList<>();
        for (int index = 0; index + 1 < call.arguments().size(); index += 2) {
            arguments.add(expand(call.getArgument(index), guards));
            guards.add(Scalars.createPredicate(Function.IS_NOT_DISTINCT_FROM, arguments.getLast(), Constant.TRUE));
            arguments.add(expand(call.getArgument(index + 1), guards));
            guards.add(Scalars.negate(guards.removeLast()));
        }
        arguments.add(expand(call.arguments().getLast(), guards));
        return new Call(Function.CASE, call.type(), arguments);
    }

    private Scalar expandCoalesce(Call call, List<Scalar> outerGuards) {
        List<Scalar> guards = new ArrayList<>(outerGuards);
        List<Scalar> arguments = new ArrayList<>();
        for (Scalar argument : call.arguments()) {
            arguments.add(expand(argument, guards));
            guards.add(Scalars.createPredicate(Function.IS_NULL, arguments.getLast()));
        }
        return new Call(Function.COALESCE, call.type(), arguments);
    }

    boolean canFail(@Nullable DeferredValue value) {
        return value instanceof DeferredValue.Subquery subquery
                && (Failures.canFail(subquery.relation()) || hasFallibleOperand(value));
    }

    /** As {@link #canFail}, except for a failure that does not depend on the row of the relation. */
    boolean canFailForSomeRows(@Nullable DeferredValue value) {
        return value instanceof DeferredValue.Subquery subquery
                && (hasFallibleOperand(value)
                        || (Failures.canFail(subquery.relation())
                                && !Collections.disjoint(
                                        Relations.getFreeColumns(subquery.relation()), relation.getColumns())));
    }

    private boolean hasFallibleOperand(DeferredValue value) {
        return value instanceof DeferredValue.Any any
                && any.operands().stream().anyMatch(operand -> Failures.canFail(relation, operand));
    }

    private Map<Column, Scalar> compute(Column placeholder, DeferredValue value, List<Scalar> guards) {
        SubqueryJoins joins = new SubqueryJoins(this, guards);
        return switch (value) {
            case DeferredValue.ScalarSubquery subquery -> joins.computeScalars(subquery);
            case DeferredValue.Exists(var subquery) -> Map.of(placeholder, joins.computeExists(subquery));
            case DeferredValue.Any any -> Map.of(placeholder, joins.computeAny(resolveOperands(any)));
            case DeferredValue.RandomNumber(long seed) -> Map.of(placeholder, RowHash.create(seed, getRowKeys()));
        };
    }

    private List<Column> getRowKeys() {
        if (rowKeys == null || !relation.getColumns().containsAll(rowKeys)) {
            KeyedRelation keyed = KeyedRelation.addRandomKeys(relation);
            relation = keyed.relation();
            rowKeys = keyed.keys();
        }
        return rowKeys;
    }

    private DeferredValue.Any resolveOperands(DeferredValue.Any any) {
        return new DeferredValue.Any(
                any.comparison(), any.operands().stream().map(this::resolve).toList(), any.relation(), any.outputs());
    }
}
