package org.skyshard.planner.binding;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.geometry.Geometry;
import org.skyshard.planner.logical.GroupingKey;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.typing.Intervals;

/**
 * Resolves the aliases, positions and expressions of a GROUP BY to keys. An alias or position denotes its select list item. An
 * expression denotes the first item that is written alike, if there is one. Different items are different keys.
 */
final class GroupingKeys {
    /** A select list item or other expression that GROUP BY denotes. It has one key, and one more for each component of a geometry. */
    final class Definition {
        private final SelectList.Item item;
        private final SelectList.Output input;
        private final List<GroupingKey> ownKeys = new ArrayList<>();

        private Definition(SelectList.Item item, SelectList.Output input) {
            this.item = item;
            this.input = input;
        }

        GroupingKey getKey() {
            return ownKeys.getFirst();
        }

        /** Returns the item's value and geometry after an aggregation with several grouping sets. */
        SelectList.Output getOutput() {
            List<Scalar> values =
                    ownKeys.stream().map(GroupingKeys.this::getOutputValue).toList();
            Geometry geometry = input.geometry();
            return new SelectList.Output(
                    input.name(),
                    values.getFirst(),
                    geometry == null
                            ? null
                            : new Geometry(geometry.shape(), geometry.system(), values.subList(1, values.size())),
                    input.source());
        }
    }

    private final ExpressionBinder expressions;
    private final Scope scope;
    private final SelectList selectList;
    private final Column setIndex = new Column(ValueType.BIGINT);
    private final List<GroupingKey> keys = new ArrayList<>();
    private final List<Set<Integer>> sets = new ArrayList<>();
    private final Map<Integer, Definition> definitionsByItemIndex = new HashMap<>();
    private final IdentityHashMap<SqlNode, Definition> definitionsByNode = new IdentityHashMap<>(4);
    private final Map<Scalar, Definition> definitionsByValue = new HashMap<>();
    private final Map<Scalar, GroupingKey> keysByValue = new HashMap<>();
    private boolean hasDeferredKey;

    GroupingKeys(ExpressionBinder expressions, SelectList selectList, GroupByClause clause, List<Column> inputColumns) {
        this.expressions = expressions;
        this.scope = expressions.getScope();
        this.selectList = selectList;
        List<Definition> definitions = scope.bindInClause(Clause.GROUP_BY, () -> resolveNodes(clause));
        createKeys(definitions, inputColumns);
        for (Set<Integer> nodeIndexes : clause.sets()) {
            Set<Integer> ordinals = new LinkedHashSet<>();
            nodeIndexes.forEach(index -> definitions.get(index).ownKeys.forEach(key -> ordinals.add(key.ordinal())));
            if (!clause.distinct() || !sets.contains(ordinals)) {
                sets.add(ordinals);
            }
        }
    }

    /** Returns the keys in the order of GROUP BY. */
    List<GroupingKey> getKeys() {
        return sets.stream().flatMap(Set::stream).distinct().map(keys::get).toList();
    }

    /** Returns the ordinals of the keys of each grouping set. */
    List<Set<Integer>> getSets() {
        return sets;
    }

    boolean hasSeveralSets() {
        return sets.size() > 1;
    }

    /** Returns the output column that holds a row's index into {@link #getSets}, if there are several sets. */
    Column getSetIndex() {
        return setIndex;
    }

    @Nullable
    Definition findByItem(SelectList.Item item) {
        return definitionsByItemIndex.get(item.index());
    }

    /** Returns the definition of the select list item whose expression is {@code node}, or null. */
    @Nullable
    Definition findByNode(SqlNode node) {
        return definitionsByNode.get(node);
    }

    /** Returns the first definition that {@code value}, an expression over the FROM clause, repeats; or null. */
    @Nullable
    Definition findByValue(Scalar value) {
        return findEntry(definitionsByValue, value);
    }

    /** As {@link #findByValue}, but also finds a component of a geometry. */
    @Nullable
    GroupingKey findKey(Scalar value) {
        return findEntry(keysByValue, value);
    }

    /** Returns the definition of each node of {@code clause}. */
    private List<Definition> resolveNodes(GroupByClause clause) {
        Supplier<Map<Scalar, List<SelectList.Item>>> itemsBySignature = Suppliers.memoize(this::indexItems);
        Map<Scalar, Definition> writtenDefinitions = new HashMap<>();
        List<Definition> definitions = new ArrayList<>();
        for (SqlNode node : clause.nodes()) {
            SelectList.Item item = selectList.findByOrdinal(node);
            if (item == null && node instanceof SqlIdentifier identifier && !hasColumn(identifier)) {
                item = selectList.findByName(node);
            }
            if (item != null) {
                definitions.add(defineItem(item));
                continue;
            }
            SelectList.Item unselected = new SelectList.Item(-1, "", node, null);
            SelectList.Output input = selectList.bindItem(unselected);
            // With one set, keys with equal values are interchangeable, unless each evaluation can differ.
            boolean needsItem = clause.sets().size() > 1 || hasDeferredValue(input.value());
            definitions.add(writtenDefinitions.computeIfAbsent(scope.createSignature(input.value()), signature -> {
                List<SelectList.Item> items = needsItem ? itemsBySignature.get().get(signature) : null;
                return items == null ? new Definition(unselected, input) : defineEqualItems(items);
            }));
        }
        return definitions;
    }

    private Definition defineItem(SelectList.Item item) {
        Definition definition = definitionsByItemIndex.computeIfAbsent(
                item.index(), _ -> new Definition(item, selectList.bindItem(item)));
        if (item.node() != null) {
            definitionsByNode.put(item.node(), definition);
        }
        return definition;
    }

    /** Defines the first of {@code items}. A literal among the others denotes it too, unless that item is a key itself. */
    private Definition defineEqualItems(List<SelectList.Item> items) {
        Definition definition = defineItem(items.getFirst());
        for (SelectList.Item item : items) {
            if (item.node() instanceof SqlLiteral literal) {
                definitionsByNode.putIfAbsent(literal, definition);
            }
        }
        return definition;
    }

    /** Returns the select list items that can be keys, by the signatures of their values. */
    private Map<Scalar, List<SelectList.Item>> indexItems() {
        Map<Scalar, List<SelectList.Item>> items = new HashMap<>();
        for (SelectList.Item item : selectList.getItems()) {
            if (item.node() == null || expressions.getKeyReferences().isRowExpression(item.node())) {
                items.computeIfAbsent(
                                scope.createSignature(selectList.bindItem(item).value()), _ -> new ArrayList<>())
                        .add(item);
            }
        }
        return items;
    }

    /** Among keys with equal values, a lookup finds the one created first: items in select list order, then components. */
    private void createKeys(List<Definition> definitions, List<Column> inputColumns) {
        List<Definition> ordered = definitions.stream()
                .distinct()
                .sorted(Comparator.comparingInt(definition -> definition.item.index()))
                .toList();
        for (Definition definition : ordered) {
            addEntry(definitionsByValue, definition.input.value(), definition);
            definition.ownKeys.add(createKey(definition.input.value(), inputColumns));
        }
        for (Definition definition : ordered) {
            Geometry geometry = definition.input.geometry();
            if (geometry != null) {
                geometry.components().forEach(value -> definition.ownKeys.add(createKey(value, inputColumns)));
            }
        }
    }

    /** The first key on an input column has that column as its output, since correlated subqueries reference it. */
    private GroupingKey createKey(Scalar value, List<Column> inputColumns) {
        Column output =
                value instanceof Column column && !keysByValue.containsKey(column) && inputColumns.contains(column)
                        ? column
                        : Column.createNullableCopy(value);
        GroupingKey key = new GroupingKey(keys.size(), value, output);
        keys.add(key);
        addEntry(keysByValue, value, key);
        Scalars.collectColumns(value, scope.groupedColumns);
        scope.groupsByDuration |= Intervals.isDuration(value);
        return key;
    }

    /** A constant that has the same value in all sets stays a constant, which some arguments must be. */
    private Scalar getOutputValue(GroupingKey key) {
        boolean isInvariant = (key.value() instanceof Constant constant && constant.isNull())
                || (Scalars.getColumns(key.value()).isEmpty()
                        && sets.stream().allMatch(set -> set.contains(key.ordinal())));
        return isInvariant ? key.value() : key.column();
    }

    /** Each RAND call and subquery has a placeholder of its own, so a value that is written twice matches only by its signature. */
    private <T> void addEntry(Map<Scalar, T> entries, Scalar value, T entry) {
        entries.putIfAbsent(value, entry);
        if (hasDeferredValue(value)) {
            hasDeferredKey = true;
            entries.putIfAbsent(scope.createSignature(value), entry);
        }
    }

    private <T> @Nullable T findEntry(Map<Scalar, T> entries, Scalar value) {
        T entry = entries.get(value);
        return entry == null && hasDeferredKey && hasDeferredValue(value)
                ? entries.get(scope.createSignature(value))
                : entry;
    }

    private boolean hasDeferredValue(Scalar value) {
        return Scalars.referencesAny(value, scope.deferredValues.keySet());
    }

    private boolean hasColumn(SqlIdentifier identifier) {
        return scope.fields.stream().anyMatch(field -> field.getName().equalsIgnoreCase(identifier.names.getLast()));
    }
}
