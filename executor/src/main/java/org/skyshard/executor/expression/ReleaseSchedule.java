package org.skyshard.executor.expression;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.skyshard.common.DataType;

/**
 * Decides when the arrays of each node return to the pool, for views that consume every batch in a fixed order: after
 * the last view that uses the node or, if only one node refers to it, as soon as that node is complete. Parent nodes
 * that child rows read are kept, because one parent batch serves many child batches.
 */
public final class ReleaseSchedule {
    /** Long strings shrink the batches of all queries, so they count at most as this many vectors. */
    private static final int MAXIMUM_TEXT_VECTOR_COUNT = 3000;

    private final Node[][] nodesByLastView;
    private final int vectorCount;

    /** The views are all those of their graphs, with a parent table's before its children's. */
    public ReleaseSchedule(List<RowView> views) {
        nodesByLastView = new Node[views.size()][];
        ArrayDeque<Node> pending = new ArrayDeque<>();
        int retainedCount = 0;
        int largestViewCount = 0;
        for (int index = views.size() - 1; index >= 0; index--) {
            RowView view = views.get(index);
            for (Node conjunct : view.conjuncts) {
                addRoot(conjunct, pending);
            }
            for (Node column : view.columns) {
                addRoot(column, pending);
            }
            List<Node> lastUsed = new ArrayList<>();
            int releasedCount = 0;
            long textBytes = 0;
            for (Node node = pending.poll(); node != null; node = pending.poll()) {
                if (node.graph == view.getGraph() && !(node instanceof InputNode)) {
                    lastUsed.add(node);
                }
                textBytes += node instanceof KernelNode ? node.literalLength : 0;
                if (node.type != DataType.BOOLEAN) {
                    boolean isRetained = node.arguments.length == 0 || node.graph != view.getGraph();
                    retainedCount += isRetained ? 1 : 0;
                    releasedCount += isRetained ? 0 : 1;
                }
                for (Node argument : node.arguments) {
                    if (argument.graph != node.graph) {
                        addRoot(argument, pending);
                    } else if (argument.referenceCount++ == 0) {
                        pending.add(argument);
                    }
                }
            }
            nodesByLastView[index] = lastUsed.toArray(Node[]::new);
            // A growing string buffer needs four times its final size, in vectors of 8 bytes.
            releasedCount += (int) Math.min(textBytes / 2, MAXIMUM_TEXT_VECTOR_COUNT);
            largestViewCount = Math.max(largestViewCount, releasedCount);
        }
        vectorCount = retainedCount + largestViewCount;
    }

    /** Estimates how many vectors exist at once: the columns and constants of all views, and the nodes of one. */
    public int getVectorCount() {
        return vectorCount;
    }

    /** Call it when the view at this index has consumed the current batch. */
    public void releaseAfter(int viewIndex) {
        for (Node node : nodesByLastView[viewIndex]) {
            node.release();
        }
    }

    /** A root counts twice, so that it is never taken for a private argument. */
    private static void addRoot(Node node, ArrayDeque<Node> pending) {
        if (node.referenceCount == 0) {
            pending.add(node);
        }
        node.referenceCount += 2;
    }
}
