package org.skyshard.executor.expression;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides when the arrays of each node return to the pool, for views that consume every batch in a fixed order: after
 * the last view that uses the node or, if only one node refers to it, as soon as that node is complete. Parent nodes
 * that child rows read are kept, because one parent batch serves many child batches.
 */
public final class ReleaseSchedule {
    private final Node[][] nodesByLastView;

    /** The views are all those of their graphs, with a parent table's before its children's. */
    public ReleaseSchedule(List<RowView> views) {
        nodesByLastView = new Node[views.size()][];
        ArrayDeque<Node> pending = new ArrayDeque<>();
        for (int index = views.size() - 1; index >= 0; index--) {
            RowView view = views.get(index);
            addRoot(view.condition, pending);
            for (Node column : view.columns) {
                addRoot(column, pending);
            }
            List<Node> lastUsed = new ArrayList<>();
            for (Node node = pending.poll(); node != null; node = pending.poll()) {
                if (node.graph == view.getGraph() && !(node instanceof InputNode)) {
                    lastUsed.add(node);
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
        }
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
