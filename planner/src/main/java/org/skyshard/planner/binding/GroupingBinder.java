package org.skyshard.planner.binding;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.logical.Aggregation;
import org.skyshard.planner.logical.Determinism;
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

    /** Aggregates the input, and returns the builder for the clauses that follow. */
    RelationBuilder aggregate(RelationBuilder input, SqlNode select) {
        Map<GroupingKey, Column> keyColumns = new LinkedHashMap<>();
        keys.getKeys().forEach(key -> keyColumns.put(key, materializeKey(input, key)));
        Map<Column, Aggregation> calls = new LinkedHashMap<>();
        scope.aggregates.forEach((call, placeholder) -> calls.put(placeholder, call.mapScalars(input::resolve)));
        List<Column> columns = keyColumns.values().stream().distinct().toList();
        Relation aggregated = keys.hasSeveralSets()
                ? aggregateSets(input.getRelation(), columns, calls)
                : new Relation.Aggregate(input.getRelation(), columns, calls);
        Set<Column> ungrouped = new HashSet<>(input.getRelation().getColumns());
        columns.forEach(ungrouped::remove);
        return new RelationBuilder(scope, aggregated, value -> {
            Scalar rewritten = substituteKeys(value, keyColumns, ungrouped);
            checkGrouped(rewritten, ungrouped, select);
            return rewritten;
        });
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
        Column column = input.materialize(key.value());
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
                    String name = scope.fields.stream()
                            .filter(field -> field.column() == dependency)
                            .map(Field::getName)
                            .findFirst()
                            .orElse("of a geometry");
                    throw SqlErrors.create(
                            reference == null ? select : reference,
                            "column " + name + " must appear in GROUP BY or in an aggregate function");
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
