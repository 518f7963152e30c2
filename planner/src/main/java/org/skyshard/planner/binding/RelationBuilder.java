package org.skyshard.planner.binding;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.Function;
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
    private final Map<Scalar, Scalar> resolvedValues = new HashMap<>();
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
            (Scalars.referencesAny(conjunct, scope.deferredValues.keySet()) ? deferred : plain).add(conjunct);
        }
        if (!plain.isEmpty()) {
            relation = new Relation.Filter(relation, Scalars.conjoin(plain));
        }
        for (Scalar conjunct : deferred) {
            Call negation = Scalars.matchCall(conjunct, Function.NOT);
            Scalar operand = negation == null ? conjunct : negation.getArgument(0);
            DeferredValue value = operand instanceof Column column ? scope.deferredValues.get(column) : null;
            SubqueryJoins joins = new SubqueryJoins(this);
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
        if (scope.deferredValues.isEmpty()) {
            return value;
        }
        for (Column column : Scalars.getColumns(value)) {
            DeferredValue deferred = scope.deferredValues.get(column);
            if (deferred != null && !resolvedValues.containsKey(column)) {
                resolvedValues.putAll(compute(column, deferred));
            }
        }
        return Scalars.substitute(value, resolvedValues);
    }

    private Map<Column, Scalar> compute(Column placeholder, DeferredValue value) {
        SubqueryJoins joins = new SubqueryJoins(this);
        return switch (value) {
            case DeferredValue.ScalarSubquery subquery -> joins.computeScalars(subquery);
            case DeferredValue.Exists(var subquery) -> Map.of(placeholder, joins.computeExists(subquery));
            case DeferredValue.Any any -> Map.of(placeholder, joins.computeAny(resolveOperands(any)));
            case DeferredValue.RandomNumber(long seed) -> Map.of(placeholder, RowHash.create(seed, getRowKeys()));
        };
    }

    private List<Column> getRowKeys() {
        if (rowKeys == null || !relation.getColumns().containsAll(rowKeys)) {
            KeyedRelation keyed = KeyedRelation.addKeys(relation);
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
