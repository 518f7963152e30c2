package org.skyshard.planner.binding;

import com.google.common.collect.Sets;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.jspecify.annotations.Nullable;
import org.skyshard.planner.logical.GroupingKey;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Scalar;

/**
 * Finds the syntax nodes that denote grouping keys in the clauses that follow GROUP BY. With several grouping sets, such a node is
 * bound to its key's output column, so no conversion, expansion or constant folding of an enclosing call sees the key's expression.
 */
final class KeyReferences {
    private final ExpressionBinder expressions;
    /** The values of nodes over the FROM clause. Without this cache, a node would be bound once for each enclosing call. */
    private final IdentityHashMap<SqlNode, Scalar> inputValues = new IdentityHashMap<>(2);

    private @Nullable GroupingKeys keys;
    private boolean isBindingInput;

    KeyReferences(ExpressionBinder expressions) {
        this.expressions = expressions;
    }

    void setKeys(GroupingKeys groupingKeys) {
        keys = groupingKeys;
    }

    @Nullable
    GroupingKeys getKeys() {
        return keys;
    }

    /** Returns true if the expression being bound is evaluated after an aggregation with several grouping sets. */
    boolean isActive() {
        return keys != null
                && keys.hasSeveralSets()
                && !isBindingInput
                && expressions.getScope().clause.allowsAggregates;
    }

    /** Returns the output of the key that {@code item} defines; null if there is none, or if not {@link #isActive}. */
    SelectList.@Nullable Output findOutput(SelectList.Item item) {
        GroupingKeys.Definition definition = keys != null && isActive() ? keys.findByItem(item) : null;
        return definition == null ? null : definition.getOutput();
    }

    /** Returns the output of the key that {@code node} denotes; null if there is none, or if not {@link #isActive}. */
    SelectList.@Nullable Output findOutput(SqlNode node) {
        GroupingKeys.Definition definition = findDefinition(node);
        return definition == null ? null : definition.getOutput();
    }

    /** Returns the key that {@code node}, an argument of GROUPING, denotes; or null. */
    @Nullable
    GroupingKey findKey(SqlNode node) {
        GroupingKeys.Definition definition = findDefinition(node);
        if (definition != null) {
            return definition.getKey();
        }
        Scalar value = bindOverInput(() -> expressions.bind(node));
        GroupingKey aliased = node instanceof SqlIdentifier name ? expressions.mapAlias(name, this::findKey) : null;
        return aliased != null || keys == null ? aliased : keys.findKey(value);
    }

    /** Runs {@code binding} with every key bound to its expression over the FROM clause. */
    <T> T bindOverInput(Supplier<T> binding) {
        boolean previous = isBindingInput;
        isBindingInput = true;
        T result = binding.get();
        isBindingInput = previous;
        return result;
    }

    void recordValue(SqlNode node, Scalar value) {
        if (isBindingInput) {
            inputValues.put(node, value);
        }
    }

    /** Returns true if {@code root}, with aliases expanded, has no aggregate, window or GROUPING call outside subqueries. */
    boolean isRowExpression(SqlNode root) {
        Set<SqlNode> visited = Sets.newIdentityHashSet();
        Deque<SqlNode> pending = new ArrayDeque<>(List.of(root));
        while (!pending.isEmpty()) {
            SqlNode node = pending.pop();
            if (node instanceof SqlCall call
                    && (call.getKind() == SqlKind.OVER
                            || AggregateBinder.isAggregate(call)
                            || GroupingBinder.isGroupingCall(call))) {
                return false;
            }
            List<@Nullable SqlNode> children = switch (node) {
                case SqlIdentifier name -> Collections.singletonList(expressions.mapAlias(name, aliased -> aliased));
                case SqlNodeList list -> list.getList();
                case SqlCall call when !call.isA(SqlKind.QUERY) -> call.getOperandList();
                default -> List.of();
            };
            for (SqlNode child : children) {
                if (child != null && visited.add(child)) {
                    pending.push(child);
                }
            }
        }
        return true;
    }

    private GroupingKeys.@Nullable Definition findDefinition(SqlNode node) {
        if (keys == null || !isActive()) {
            return null;
        }
        GroupingKeys.Definition definition = keys.findByNode(node);
        if (definition != null || !(node instanceof SqlCall call)) {
            return definition;
        }
        Scalar value = inputValues.get(call);
        if (value == null && isRowExpression(call)) {
            value = bindOverInput(() -> expressions.bind(call));
        }
        return value != null && isComputedBy(call, value) ? keys.findByValue(value) : null;
    }

    /** Returns false if {@code value} is a literal or a column, or is an operand of {@code call}, as in {@code +a}: that operand selects the key. */
    private boolean isComputedBy(SqlCall call, Scalar value) {
        return (value instanceof Call
                        || (value instanceof Column column
                                && expressions.getScope().deferredValues.containsKey(column)))
                && call.getOperandList().stream().noneMatch(operand -> value.equals(inputValues.get(operand)));
    }
}
