package org.skyshard.executor.expression;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.expression.Arithmetic.ConstantDividend;
import org.skyshard.executor.expression.Arithmetic.WithConstant;
import org.skyshard.executor.expression.graph.ConstantNode;
import org.skyshard.executor.expression.graph.KernelNode;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.plan.Function;

/**
 * Costly functions of a replicated table's columns, such as {@code POWER(10, 0.4 * zero_point)}, computed once for each
 * of the table's rows instead of each joined row. One stage's threads share it. Thread-safe.
 */
public final class PrecomputedColumns {
    /** Bounds the values that one stage retains, over all its columns. */
    private static final int MAXIMUM_VALUE_COUNT = 1 << 21;

    private static final int MAXIMUM_NODE_COUNT = 64;

    /** By a description of the expression that is equal in all graphs. */
    private final Map<List<Object>, LookupColumn> columns = new ConcurrentHashMap<>();

    private long valueCount;

    /**
     * Returns an equivalent lookup if the node is such a function, and otherwise the node. The two may differ where no
     * row of the table matches: the join discards or replaces those values.
     */
    Node replaceFunction(Node node) {
        if (node.type != DataType.DOUBLE
                || node.canFail
                || !(node.ownNanosPerRow >= Operation.SCALAR_NANOS || savesLookup(node))) {
            return node;
        }
        List<Object> description = new ArrayList<>();
        Node lookup = findLookup(node, description);
        if (lookup == null || lookup == node) {
            return node;
        }
        LookupColumn column = columns.get(description);
        if (column == null) {
            column = computeColumn(node, description, ((LookupColumn) lookup.signature).tableRowCount());
        }
        return column == null ? node : column.createNode(lookup.arguments[0], node.type);
    }

    /** Returns a lookup among the node's leaves if all the others are constants or lookups of the same row. */
    private static @Nullable Node findLookup(Node root, List<Object> description) {
        Node lookup = null;
        ArrayDeque<Node> pending = new ArrayDeque<>(List.of(root));
        for (Node node = pending.poll(); node != null; node = pending.poll()) {
            description.add(List.of(node.signature, node.type, node.arguments.length));
            if (node.signature instanceof LookupColumn
                    && (lookup == null || lookup.arguments[0] == node.arguments[0])) {
                lookup = node;
            } else if (node instanceof KernelNode
                    && isFunction(node.signature)
                    && description.size() < MAXIMUM_NODE_COUNT) {
                Collections.addAll(pending, node.arguments);
            } else if (!(node instanceof ConstantNode)) {
                return null;
            }
        }
        return lookup;
    }

    /** Returns true if the node combines lookups of different columns, in a table small enough for many precomputed ones. */
    private static boolean savesLookup(Node node) {
        if (node.arguments.length != 2) {
            return false;
        }
        Node left = findLookup(node.arguments[0], new ArrayList<>());
        Node right = left == null ? null : findLookup(node.arguments[1], new ArrayList<>());
        return right != null
                && right != left
                && ((LookupColumn) right.signature).tableRowCount() <= MAXIMUM_VALUE_COUNT / 8;
    }

    private static boolean isFunction(Object signature) {
        return signature instanceof Function
                || signature instanceof WithConstant
                || signature instanceof ConstantDividend;
    }

    /** Returns null if the column would exceed the limit. */
    private synchronized @Nullable LookupColumn computeColumn(Node node, List<Object> description, int rowCount) {
        if (!columns.containsKey(description) && rowCount > 0 && valueCount + rowCount <= MAXIMUM_VALUE_COUNT) {
            valueCount += rowCount;
            ColumnVector values = node.computeFromLeaves(
                    leaf -> leaf.signature instanceof LookupColumn column ? column.values() : null, rowCount);
            columns.put(description, new LookupColumn(Vectors.copyRange(values, 0, rowCount), rowCount));
        }
        return columns.get(description);
    }
}
