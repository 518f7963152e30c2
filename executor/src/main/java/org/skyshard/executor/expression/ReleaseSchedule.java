package org.skyshard.executor.expression;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.skyshard.common.DataType;
import org.skyshard.executor.expression.graph.ExpressionGraph;
import org.skyshard.executor.expression.graph.InputNode;
import org.skyshard.executor.expression.graph.KernelNode;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.expression.graph.SiblingTests;

/**
 * Decides when the arrays of each node return to the pool, for views that consume every batch in a fixed order: after
 * the last view that uses the node or, if only one node refers to it, as soon as that node is complete. Parent nodes
 * that child rows read are kept, because one parent batch serves many child batches.
 */
public final class ReleaseSchedule {
    /** Long strings shrink the batches of all queries, so they count at most as this many vectors. */
    private static final int MAXIMUM_TEXT_VECTOR_COUNT = 3000;

    /** The bytes for each row that a view is assumed to need if it computes any string. */
    private static final int MINIMUM_TEXT_BYTES = 256;

    /** A view with more nodes would need small batches if all could keep their vectors, and its time would grow quadratically. */
    private static final int MAXIMUM_RETAINED_NODE_COUNT = 512;

    /** Arithmetic is fused after this many rows, so that a small query never waits for a generated class. */
    private static final int FUSION_ROW_COUNT = 1 << 16;

    /** View i releases the nodes at indexes {@code [endIndexes[i + 1], endIndexes[i])}. */
    private final List<Node> releasedNodes = new ArrayList<>();

    private final int[] endIndexes;
    private final List<RowView> views;
    private final List<Node> liveNodes = new ArrayList<>();
    private final Multiset<ExpressionGraph> retainedVectors = HashMultiset.create();
    private final Map<ExpressionGraph, Integer> largestViewCounts = new HashMap<>();

    /** Counts for every graph, since a view of a child table may compute strings of its parent. */
    private int largestTextCount;

    private long rowsUntilFusion = FUSION_ROW_COUNT;

    /** The views are all those of their graphs, with a parent table's before its children's. */
    public ReleaseSchedule(List<RowView> views) {
        this.views = views;
        endIndexes = new int[views.size() + 1];
        scheduleNodes();
    }

    private void scheduleNodes() {
        ArrayDeque<Node> pending = new ArrayDeque<>();
        retainedVectors.clear();
        largestViewCounts.clear();
        views.forEach(view -> view.getGraph().releasesPartialArguments = false);
        for (int index = views.size() - 1; index >= 0; index--) {
            RowView view = views.get(index);
            for (Node conjunct : view.conjuncts) {
                addRoot(conjunct, pending);
            }
            for (Node column : view.columns) {
                addRoot(column, pending);
            }

            int firstNodeIndex = liveNodes.size();
            int releasedCount = 0;
            long textBytes = 0;
            for (Node node = pending.poll(); node != null; node = pending.poll()) {
                liveNodes.add(node);
                if (node.graph == view.getGraph() && !(node instanceof InputNode)) {
                    node.releaseIndex = releasedNodes.size();
                    releasedNodes.add(node);
                }
                if (node instanceof KernelNode
                        && node.type == DataType.VARCHAR
                        && !(node.signature instanceof LookupColumn)) {
                    textBytes = Math.max(textBytes + node.literalLength, MINIMUM_TEXT_BYTES);
                }
                if (node.type != DataType.BOOLEAN) {
                    boolean isRetained = node.arguments.length == 0 || node.graph != view.getGraph();
                    retainedVectors.add(node.graph, isRetained ? 1 : 0);
                    releasedCount += isRetained ? 0 : 1;
                }
                for (Node argument : node.inputs) {
                    if (argument.graph != node.graph) {
                        addRoot(argument, pending);
                    } else if (argument.referenceCount++ == 0) {
                        pending.add(argument);
                    }
                }
            }
            endIndexes[index] = releasedNodes.size();
            if (releasedCount > MAXIMUM_RETAINED_NODE_COUNT) {
                view.getGraph().releasesPartialArguments = true;
                releasedCount = Math.min(
                        releasedCount, countSimultaneousVectors(liveNodes.subList(firstNodeIndex, liveNodes.size())));
            }
            // A growing string buffer needs four times its final size, in vectors of 8 bytes.
            int textCount = (int) Math.min(textBytes / 2, MAXIMUM_TEXT_VECTOR_COUNT);
            largestViewCounts.merge(view.getGraph(), releasedCount + textCount, Math::max);
            largestTextCount = Math.max(largestTextCount, textCount);
        }

        if (views.size() > 1) {
            SiblingTests.groupTests(liveNodes);
        }
    }

    /** Counts the shared nodes, and the inputs along one path, since all others are released by the node that reads them. */
    private static int countSimultaneousVectors(List<Node> nodes) {
        IdentityHashMap<Node, Integer> pathCounts = new IdentityHashMap<>();
        return (int) nodes.stream().filter(node -> node.referenceCount > 1).count()
                + nodes.stream()
                        .mapToInt(node -> countPathInputs(node, pathCounts))
                        .max()
                        .orElse(0);
    }

    private static int countPathInputs(Node node, IdentityHashMap<Node, Integer> pathCounts) {
        Integer count = pathCounts.get(node);
        if (count == null) {
            int largestCount = 0;
            for (Node input : node.inputs) {
                largestCount = Math.max(largestCount, countPathInputs(input, pathCounts));
            }
            count = node.inputs.length + largestCount;
            pathCounts.put(node, count);
        }
        return count;
    }

    /** Estimates how many vectors of the graph exist at once: the columns and constants of all views, and the nodes of one. */
    public int getVectorCount(ExpressionGraph graph) {
        return retainedVectors.count(graph) + Math.max(largestTextCount, largestViewCounts.getOrDefault(graph, 0));
    }

    /** Call it when the view at this index has consumed the current batch. */
    public void releaseAfter(int viewIndex) {
        BitSet computedNodes = views.get(viewIndex).getGraph().computedNodes;
        for (int index = computedNodes.nextSetBit(endIndexes[viewIndex + 1]);
                index >= 0 && index < endIndexes[viewIndex];
                index = computedNodes.nextSetBit(index + 1)) {
            releasedNodes.get(index).release();
            computedNodes.clear(index);
        }
        if (viewIndex == views.size() - 1 && rowsUntilFusion > 0) {
            rowsUntilFusion -= views.getLast().getRowCount();
            if (rowsUntilFusion <= 0) {
                fuseArithmetic();
            }
        }
    }

    /** Fuses from the roots down, so that no loop is generated for an absorbed node. */
    private void fuseArithmetic() {
        ArrayDeque<Node> pending = new ArrayDeque<>();
        for (RowView view : views) {
            Collections.addAll(pending, view.conjuncts);
            Collections.addAll(pending, view.columns);
        }
        Set<Node> visited = Collections.newSetFromMap(new IdentityHashMap<>());
        for (Node node = pending.poll(); node != null; node = pending.poll()) {
            if (visited.add(node)) {
                ArithmeticFusion.fuseArguments(node);
                Collections.addAll(pending, node.inputs);
            }
        }
        clearReferences();
        scheduleNodes();
    }

    /** Call it before another schedule is created for the same graphs. */
    public void clearReferences() {
        for (Node node : liveNodes) {
            node.referenceCount = 0;
            node.releaseIndex = -1;
            node.siblingTests = null;
        }
        liveNodes.clear();
        releasedNodes.clear();
    }

    /** A root counts twice, so that it is never taken for a private argument. */
    private static void addRoot(Node node, ArrayDeque<Node> pending) {
        if (node.referenceCount == 0) {
            pending.add(node);
        }
        node.referenceCount += 2;
    }
}
