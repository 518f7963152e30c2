package org.skyshard.planner.binding;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.logical.Aggregation;
import org.skyshard.planner.logical.DeferredValue;
import org.skyshard.planner.logical.DependentColumns;
import org.skyshard.planner.logical.Determinism;
import org.skyshard.planner.logical.FunctionalDependencies;
import org.skyshard.planner.logical.GroupingKey;
import org.skyshard.planner.logical.Nullability;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.syntax.SqlErrors;
import org.skyshard.planner.typing.Coercions;
import org.skyshard.planner.typing.InvalidCallException;

/** Builds the aggregation of one SELECT, and binds GROUPING. */
final class GroupingBinder {
    private final Scope scope;
    private final GroupingKeys keys;

    GroupingBinder(Scope scope, GroupingKeys keys) {
        this.scope = scope;
        this.keys = keys;
    }

    static boolean isGroupingCall(SqlCall call) {
        String name = ExpressionBinder.getFunctionName(call);
        return name.equals("GROUPING") || name.equals("GROUPING_ID");
    }

    static Scalar bindGroupingCall(ExpressionBinder expressions, SqlCall call) {
        Clause clause = expressions.getScope().clause;
        GroupingKeys keys = expressions.getKeyReferences().getKeys();
        if (keys == null || !clause.allowsAggregates) {
            throw new InvalidCallException("GROUPING is not allowed in " + clause.description);
        }
        Coercions.checkArgumentCount("GROUPING", call.operandCount(), 1, Long.SIZE - 1);
        long[] masks = new long[keys.getSets().size()];
        for (SqlNode operand : call.getOperandList()) {
            GroupingKey key = expressions.getKeyReferences().findKey(operand);
            if (key == null) {
                throw new InvalidCallException("the arguments of GROUPING must be GROUP BY expressions");
            }
            Arrays.setAll(
                    masks,
                    index -> masks[index] << 1 | (keys.getSets().get(index).contains(key.ordinal()) ? 0 : 1));
        }
        List<Scalar> branches = new ArrayList<>();
        for (int index = 0; index < masks.length; index++) {
            if (index < masks.length - 1) {
                branches.add(Scalars.createPredicate(Function.EQUAL, keys.getSetIndex(), Constant.of((long) index)));
            }
            branches.add(Constant.of(masks[index]));
        }
        return branches.size() == 1 ? branches.getFirst() : new Call(Function.CASE, ValueType.BIGINT, branches);
    }

    /** Aggregates the input, and returns the builder for the clauses that follow. {@code laterValues} are their expressions outside windows. */
    RelationBuilder aggregate(RelationBuilder input, SqlNode select, List<Scalar> laterValues) {
        Map<GroupingKey, Column> keyColumns = new LinkedHashMap<>();
        keys.getKeys().forEach(key -> keyColumns.put(key, materializeKey(input, key)));
        Map<Column, Aggregation> calls = new LinkedHashMap<>();
        scope.aggregates.forEach((call, placeholder) -> calls.put(placeholder, call.mapScalars(input::resolve)));
        ArrayAggregates.alignCalls(calls);
        List<Column> columns = keyColumns.values().stream().distinct().toList();
        Set<Column> ungrouped = new HashSet<>(input.getRelation().getColumns());
        columns.forEach(ungrouped::remove);
        Map<Column, Scalar> dependents =
                aggregateDependents(input.getRelation(), findReferences(laterValues, keyColumns, ungrouped), calls);
        Relation aggregated = keys.hasSeveralSets()
                ? aggregateSets(input.getRelation(), columns, calls)
                : new Relation.Aggregate(input.getRelation(), columns, calls);
        Set<Column> unavailable = Sets.difference(ungrouped, dependents.keySet());
        return new RelationBuilder(
                scope, dependents.isEmpty() ? aggregated : Relations.extend(aggregated, dependents), value -> {
                    Scalar rewritten = substituteKeys(value, keyColumns, ungrouped);
                    checkGrouped(rewritten, unavailable, select);
                    return rewritten;
                });
    }

    /** Returns the {@code ungrouped} columns that {@code laterValues} and the windows read outside keys and aggregates. */
    private Set<Column> findReferences(
            List<Scalar> laterValues, Map<GroupingKey, Column> keyColumns, Set<Column> ungrouped) {
        List<Scalar> values = new ArrayList<>(laterValues);
        for (WindowBinder.Request window : scope.windows.keySet()) {
            values.addAll(window.function().getScalars());
            values.addAll(window.specification().partition());
            window.specification().order().forEach(key -> values.add(key.value()));
        }
        Set<Column> references = new LinkedHashSet<>();
        for (Scalar value : values) {
            references.addAll(RelationBuilder.getDependencies(scope, substituteKeys(value, keyColumns, ungrouped)));
        }
        references.retainAll(ungrouped);
        return references;
    }

    /** Returns the group's value of each of the {@code references} that every grouping set determines, and adds the {@code calls} for it. */
    private Map<Column, Scalar> aggregateDependents(
            Relation input, Set<Column> references, Map<Column, Aggregation> calls) {
        if (references.isEmpty()) {
            return Map.of();
        }
        Set<Column> dependents = new LinkedHashSet<>(references);
        Set<Column> unproven = new HashSet<>();
        for (Set<Integer> ordinals : keys.getSets()) {
            List<Column> ids = new ArrayList<>();
            for (GroupingKey key : keys.getKeys()) {
                if (ordinals.contains(key.ordinal()) && key.value() instanceof Column id) {
                    ids.add(id);
                }
            }
            dependents.retainAll(DependentColumns.findColumns(input, ids));
            ids.removeIf(id -> !Nullability.isNeverNull(input, id));
            dependents.stream()
                    .filter(column ->
                            ids.stream().noneMatch(id -> FunctionalDependencies.determines(input, id, column)))
                    .forEach(unproven::add);
        }
        Map<Column, Scalar> values = new LinkedHashMap<>();
        for (Column column : dependents) {
            Column minimum = addCall(calls, Aggregation.of(AggregateFunction.MIN, column.type(), column));
            values.put(column, unproven.contains(column) ? requireSingleValue(column, minimum, calls) : minimum);
        }
        return values;
    }

    /** Returns an expression that fails unless {@code column} equals {@code minimum}, or is NULL, in all rows of the group. */
    private Scalar requireSingleValue(Column column, Column minimum, Map<Column, Aggregation> calls) {
        Column maximum = addCall(calls, Aggregation.of(AggregateFunction.MAX, column.type(), column));
        Column valueCount = addCall(calls, Aggregation.of(AggregateFunction.COUNT, ValueType.BIGINT, column));
        Scalar hasValueAndNull = Scalars.conjoin(
                Scalars.createPredicate(Function.IS_NOT_NULL, minimum),
                Scalars.createPredicate(Function.LESS, valueCount, addCall(calls, Aggregation.COUNT_ROWS)));
        return Scalars.createFailure(
                Scalars.disjoin(Scalars.createPredicate(Function.NOT_EQUAL, minimum, maximum), hasValueAndNull),
                "column " + findName(column)
                        + " has several values in one group; add it to GROUP BY or use an aggregate function",
                minimum);
    }

    private static Column addCall(Map<Column, Aggregation> calls, Aggregation call) {
        for (Map.Entry<Column, Aggregation> entry : calls.entrySet()) {
            if (entry.getValue().equals(call)) {
                return entry.getKey();
            }
        }
        Column output = new Column(call.type());
        calls.put(output, call);
        return output;
    }

    private String findName(Column column) {
        return scope.fields.stream()
                .filter(field -> field.column() == column)
                .map(Field::getName)
                .findFirst()
                .orElse("of a geometry");
    }

    /**
     * Replaces the subexpressions of {@code value} that equal a key. With several sets, {@link KeyReferences} has resolved the calls that
     * the query spells out. An implicit one, such as a widening cast, is then a key only if it needs an {@code ungrouped} column.
     */
    private Scalar substituteKeys(Scalar value, Map<GroupingKey, Column> keyColumns, Set<Column> ungrouped) {
        boolean canMatch = value instanceof Call
                ? !keys.hasSeveralSets() || Scalars.referencesAny(value, ungrouped)
                : value instanceof Column;
        GroupingKey key = canMatch ? keys.findKey(value) : null;
        if (key != null) {
            return Objects.requireNonNull(keyColumns.get(key));
        }
        return value instanceof Call call
                ? call.mapArguments(argument -> substituteKeys(argument, keyColumns, ungrouped))
                : value;
    }

    /** With one grouping set, keys that simplify to the same expression share a column. */
    private Column materializeKey(RelationBuilder input, GroupingKey key) {
        Column column = input.materialize(Coercions.toKey(key.value()));
        if (!keys.hasSeveralSets() || column == key.column()) {
            return column;
        }
        input.setRelation(Relations.extend(input.getRelation(), Map.of(key.column(), column)));
        return key.column();
    }

    private void checkGrouped(Scalar value, Set<Column> ungrouped, SqlNode select) {
        for (Column column : Scalars.getColumns(value)) {
            // The operands of IN and ANY are checked when they are resolved.
            Set<Column> dependencies = scope.deferredValues.get(column) instanceof DeferredValue.Any any
                    ? Relations.getFreeColumns(any.relation())
                    : RelationBuilder.getDependencies(scope, column);
            for (Column dependency : dependencies) {
                if (ungrouped.contains(dependency)) {
                    SqlIdentifier reference = scope.references.get(dependency);
                    throw SqlErrors.create(
                            reference == null ? select : reference,
                            "column " + findName(dependency) + " must appear in GROUP BY or in an aggregate function");
                }
            }
        }
    }

    /** An empty set gets a global aggregate of its own, because it has a row even if the input has none. */
    private Relation aggregateSets(Relation source, List<Column> keyColumns, Map<Column, Aggregation> calls) {
        Relation input = Determinism.makeRepeatable(source);
        Column setIndex = keys.getSetIndex();
        List<GroupingKey> allKeys = keys.getKeys();
        List<Column> outputs = Relations.concatenate(keyColumns, calls.keySet());
        outputs.add(setIndex);
        Map<Column, Column> keyCopies = Relations.createCopies(keyColumns);
        List<Relation> branches = new ArrayList<>();
        List<Map<Column, Scalar>> projections = new ArrayList<>();
        for (int index = 0; index < keys.getSets().size(); index++) {
            Set<Integer> ordinals = keys.getSets().get(index);
            List<Column> present = allKeys.stream()
                    .filter(key -> ordinals.contains(key.ordinal()))
                    .map(GroupingKey::column)
                    .toList();
            Map<Column, Scalar> assignments =
                    Relations.createIdentity(present.isEmpty() ? calls.keySet() : input.getColumns());
            keyCopies.forEach((key, copy) -> assignments.put(
                    present.isEmpty() ? key : copy, present.contains(key) ? key : Constant.createNull(key.type())));
            assignments.put(setIndex, Constant.of((long) index));
            if (present.isEmpty()) {
                branches.add(new Relation.Project(new Relation.Aggregate(input, List.of(), calls), assignments));
            } else {
                projections.add(assignments);
            }
        }
        if (!projections.isEmpty()) {
            Relation grouped = new Relation.Aggregate(
                    new Relation.Expand(input, projections),
                    Relations.concatenate(keyCopies.values(), List.of(setIndex)),
                    calls);
            Map<Column, Scalar> assignments = Relations.createIdentity(outputs);
            assignments.putAll(keyCopies);
            branches.add(new Relation.Project(grouped, assignments));
        }
        return branches.size() == 1 ? branches.getFirst() : new Relation.Union(branches, outputs);
    }
}
