package org.skyshard.planner.binding;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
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
import org.skyshard.planner.syntax.QueryLimits;
import org.skyshard.planner.syntax.SqlErrors;
import org.skyshard.planner.typing.Coercions;
import org.skyshard.planner.typing.InvalidCallException;

/** Binds GROUP BY, with ROLLUP, CUBE and GROUPING SETS, and builds the aggregation of one SELECT. */
final class GroupingBinder {
    /** A call of GROUPING. */
    record GroupingCall(SqlCall node, List<Scalar> arguments) {}

    private final Scope scope;
    private final SelectList selectList;
    private final Map<Scalar, Column> keyColumns = new LinkedHashMap<>();
    /** The keys that have RAND or a subquery, by their signatures. */
    private final Map<Scalar, Scalar> deferredKeys = new HashMap<>();

    private final Set<Scalar> writtenOutKeys = new HashSet<>();
    private final Set<SelectList.Item> groupedItems = new HashSet<>();
    private List<Set<Scalar>> groupingSets = List.of(Set.of());

    GroupingBinder(ExpressionBinder expressions, SelectList selectList) {

        this.scope = expressions.getScope();
        this.selectList = selectList;
    }

    static Column bindGroupingCall(ExpressionBinder expressions, SqlCall call) {
        Scope scope = expressions.getScope();
        if (!scope.clause.allowsAggregates) {
            throw new InvalidCallException("GROUPING is not allowed in " + scope.clause.description);
        }
        Coercions.checkArgumentCount("GROUPING", call.operandCount(), 1, Long.SIZE - 1);
        Column placeholder = new Column(ValueType.BIGINT);
        scope.groupingCalls.put(placeholder, new GroupingCall(call, expressions.bindAll(call.getOperandList())));
        return placeholder;
    }

    void bindGroupBy(SqlNodeList items) {
        groupingSets = List.of(Set.of());
        boolean distinct = items.size() == 1 && items.get(0).getKind() == SqlKind.GROUP_BY_DISTINCT;
        for (SqlNode item : distinct ? ((SqlCall) items.get(0)).getOperandList() : items) {
            groupingSets = multiply(groupingSets, bindItem(item));
        }
        if (distinct) {
            groupingSets = groupingSets.stream().distinct().toList();
        }
    }

    /**
     * Gives select list items with equal values a key each, since a grouping set can omit one of them. A key that GROUP BY writes out
     * denotes the first item. Also records the constant keys that a set may omit.
     * Returns true if GROUP BY and the select list must be bound again.
     */
    boolean separateEqualKeys(List<SelectList.Output> outputs) {
        Map<Scalar, Scalar> lastKeys = new HashMap<>();
        Set<Scalar> earlierValues = new HashSet<>();
        for (int index = 0; groupingSets.size() > 1 && index < outputs.size(); index++) {
            SelectList.Item item = selectList.getItems().get(index);
            Scalar value = outputs.get(index).value();
            boolean isWrittenOut = earlierValues.add(value) && writtenOutKeys.contains(value);
            if ((isWrittenOut || groupedItems.contains(item))
                    && outputs.get(index).geometry() == null) {
                // COALESCE of one argument changes no value, but is another expression.
                Scalar key = lastKeys.merge(value, value, (last, _) -> Scalars.apply(Function.COALESCE, last));
                if (key != value && item.node() != null) {
                    scope.separateKeys.put(item.node(), key);
                }
            } else if (item.node() instanceof SqlLiteral
                    && !writtenOutKeys.contains(value)
                    && groupingSets.stream().anyMatch(keys -> keys.contains(value))) {
                // A literal that is no key keeps its value in all sets, although another item with that value is one.
                scope.separateKeys.put(item.node(), Scalars.createCase(Constant.TRUE, value, value));
            }
        }
        for (SelectList.Output output : outputs) {
            if (output.value() instanceof Constant key
                    && !key.equals(Constant.createNull(key.type()))
                    && groupingSets.stream().anyMatch(keys -> keys.contains(key))
                    && groupingSets.size() > 1
                    && (!scope.separateKeys.isEmpty() || !groupingSets.stream().allMatch(keys -> keys.contains(key)))) {
                scope.constantKeyReferences.put(key, Scalars.apply(Function.COALESCE, key, key));
            }
        }
        return !scope.separateKeys.isEmpty() || !scope.constantKeyReferences.isEmpty();
    }

    /** Aggregates the input, and returns the builder for the clauses that follow. */
    RelationBuilder aggregate(RelationBuilder input, SqlNode select) {
        groupingSets.forEach(keys ->
                keys.forEach(key -> keyColumns.computeIfAbsent(key, _ -> materializeKey(input, key))));
        Map<Column, Aggregation> calls = new LinkedHashMap<>();
        scope.aggregates.forEach((call, placeholder) -> calls.put(placeholder, call.mapScalars(input::resolve)));
        List<Column> keys = keyColumns.values().stream().distinct().toList();
        Map<Scalar, Scalar> replacements = new HashMap<>(keyColumns);
        // A constant key matches only a whole expression: the literals of an IN list, for example, must stay literals.
        replacements.keySet().removeIf(Constant.class::isInstance);
        scope.constantKeyReferences.forEach((key, reference) -> {
            Column column = keyColumns.get(key);
            if (column != null) {
                replacements.putIfAbsent(reference, column);
            }
        });
        Column setIndex = new Column(ValueType.BIGINT);
        scope.groupingCalls.forEach(
                (placeholder, call) -> replacements.put(placeholder, computeGrouping(call, setIndex)));
        Relation aggregated = groupingSets.size() == 1
                ? new Relation.Aggregate(input.getRelation(), keys, calls)
                : aggregateSets(input.getRelation(), keys, calls, setIndex);
        Set<Column> ungrouped = new HashSet<>(input.getRelation().getColumns());
        keys.forEach(ungrouped::remove);
        return new RelationBuilder(scope, aggregated, written -> {
            Scalar value = matchDeferredKeys(written);
            Scalar rewritten =
                    keyColumns.containsKey(value) ? keyColumns.get(value) : Scalars.substitute(value, replacements);
            checkGrouped(rewritten, replacements, ungrouped, select);
            return rewritten;
        });
    }

    /** Each RAND call and subquery has a placeholder of its own, so a key that is written twice matches only by its signature. */
    private Scalar matchDeferredKeys(Scalar value) {
        if (deferredKeys.isEmpty() || keyColumns.containsKey(value) || !hasDeferredValue(value)) {
            return value;
        }
        Scalar key = deferredKeys.get(scope.createSignature(value));
        return key != null ? key : value instanceof Call call ? call.mapArguments(this::matchDeferredKeys) : value;
    }

    /** Returns the constant key that {@code value} references through an alias, or else {@code value}. */
    private Scalar matchConstantKey(Scalar value) {
        return value instanceof Call call
                        && !keyColumns.containsKey(call)
                        && scope.constantKeyReferences.containsValue(call)
                ? call.arguments().getFirst()
                : value;
    }

    /** A key that GROUP BY writes out equals any other that is written alike. Two select list items stay two keys. */
    private Scalar addKey(Scalar key, boolean isWrittenOut) {
        Scalar earlier = hasDeferredValue(key) ? deferredKeys.putIfAbsent(scope.createSignature(key), key) : null;
        if (isWrittenOut) {
            writtenOutKeys.add(key);
        }
        return earlier != null && (isWrittenOut || writtenOutKeys.contains(earlier)) ? earlier : key;
    }

    private boolean hasDeferredValue(Scalar value) {
        return Scalars.referencesAny(value, scope.deferredValues.keySet());
    }

    /** Keys that simplify to the same expression still need a column each if a grouping set can omit one of them. */
    private Column materializeKey(RelationBuilder input, Scalar key) {
        Column column = input.materialize(key);
        if (groupingSets.size() == 1 || column == key) {
            return column;
        }
        Column copy = new Column(column.type());
        input.setRelation(Relations.extend(input.getRelation(), Map.of(copy, column)));
        return copy;
    }

    private void checkGrouped(Scalar value, Map<Scalar, Scalar> replacements, Set<Column> ungrouped, SqlNode select) {
        for (Column column : Scalars.getColumns(value)) {
            // The operands of IN and ANY are checked when they are resolved.
            Set<Column> dependencies = scope.deferredValues.get(column) instanceof DeferredValue.Any any
                    ? Relations.getFreeColumns(any.relation())
                    : RelationBuilder.getDependencies(scope, column);
            for (Column dependency : dependencies) {
                if (ungrouped.contains(dependency) && !replacements.containsKey(dependency)) {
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
    private Relation aggregateSets(
            Relation source, List<Column> keys, Map<Column, Aggregation> calls, Column setIndex) {
        Relation input = Determinism.makeRepeatable(source);
        List<Column> outputs = Relations.concatenate(keys, calls.keySet());
        outputs.add(setIndex);
        Map<Column, Column> keyCopies = Relations.createCopies(keys);
        List<Relation> branches = new ArrayList<>();
        List<Map<Column, Scalar>> projections = new ArrayList<>();
        for (int index = 0; index < groupingSets.size(); index++) {
            List<Column> present =
                    groupingSets.get(index).stream().map(keyColumns::get).toList();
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

    private Scalar computeGrouping(GroupingCall call, Column setIndex) {
        List<Scalar> arguments = call.arguments().stream()
                .map(this::matchDeferredKeys)
                .map(this::matchConstantKey)
                .toList();
        if (!keyColumns.keySet().containsAll(arguments)) {
            throw SqlErrors.create(call.node(), "the arguments of GROUPING must be GROUP BY expressions");
        }
        List<Scalar> branches = new ArrayList<>();
        for (int index = 0; index < groupingSets.size(); index++) {
            long mask = 0;
            for (Scalar argument : arguments) {
                mask = mask << 1 | (groupingSets.get(index).contains(argument) ? 0 : 1);
            }
            if (index < groupingSets.size() - 1) {
                branches.add(Scalars.createPredicate(Function.EQUAL, setIndex, Constant.of((long) index)));
            }
            branches.add(Constant.of(mask));
        }
        return branches.size() == 1 ? branches.getFirst() : new Call(Function.CASE, ValueType.BIGINT, branches);
    }

    private List<Set<Scalar>> bindItem(SqlNode item) {
        List<Set<Scalar>> sets = new ArrayList<>();
        switch (item.getKind()) {
            case GROUPING_SETS -> ((SqlCall) item).getOperandList().forEach(operand -> sets.addAll(bindItem(operand)));
            case ROLLUP -> {
                sets.add(Set.of());
                for (SqlNode operand : ((SqlCall) item).getOperandList()) {
                    sets.addAll(multiply(List.of(sets.getLast()), bindItem(operand)));
                }
            }
            case CUBE -> {
                sets.add(Set.of());
                for (SqlNode operand : ((SqlCall) item).getOperandList()) {
                    sets.addAll(multiply(sets, bindItem(operand)));
                }
            }
            default -> {
                List<SqlNode> nodes = item instanceof SqlNodeList list
                        ? list
                        : item.getKind() == SqlKind.ROW ? ((SqlCall) item).getOperandList() : List.of(item);
                Set<Scalar> keys = new LinkedHashSet<>();
                nodes.forEach(node -> keys.addAll(bindKey(node)));
                keys.forEach(key -> Scalars.collectColumns(key, scope.groupedColumns));
                sets.add(keys);
            }
        }
        return sets;
    }

    /** A geometry groups by its components. */
    private List<Scalar> bindKey(SqlNode node) {
        return scope.bindInClause(Clause.GROUP_BY, () -> {
            SelectList.Item item = selectList.findByOrdinal(node);
            if (item == null && node instanceof SqlIdentifier identifier && !hasColumn(identifier)) {
                item = selectList.findByName(node);
            }
            SelectList.Output output = selectList.bindItem(item == null ? new SelectList.Item("", node, null) : item);
            Geometry geometry = output.geometry();
            boolean isWrittenOut = item == null;
            if (item != null) {
                groupedItems.add(item);
            }
            return Relations.concatenate(List.of(output.value()), geometry == null ? List.of() : geometry.components())
                    .stream()
                    .map(key -> addKey(key, isWrittenOut))
                    .toList();
        });
    }

    private boolean hasColumn(SqlIdentifier identifier) {
        return scope.fields.stream().anyMatch(field -> field.getName().equalsIgnoreCase(identifier.names.getLast()));
    }

    private static List<Set<Scalar>> multiply(List<Set<Scalar>> first, List<Set<Scalar>> second) {
        QueryLimits.GROUPING_SETS.check((long) first.size() * second.size());
        List<Set<Scalar>> product = new ArrayList<>();
        for (Set<Scalar> left : first) {
            second.forEach(right -> product.add(new LinkedHashSet<>(Relations.concatenate(left, right))));
        }
        return product;
    }
}
