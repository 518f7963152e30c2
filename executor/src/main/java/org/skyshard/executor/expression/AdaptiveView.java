package org.skyshard.executor.expression;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.skyshard.executor.expression.graph.InputNode;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.expression.graph.ParentNode;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.RowBatch;

/**
 * Presents each batch of a view either with a selection or, if few rows pass its filter, as a {@link CompactGraph}. It
 * decides after the cheap conjuncts, and again after all of them.
 */
public class AdaptiveView {
    /** A smaller batch does not repay copying the view's nodes. */
    private static final int MINIMUM_ROW_COUNT = 256;

    private static final double CHEAP_CONJUNCT_NANOS = 0.65;
    private static final double GATHER_NANOS = 0.12;
    private static final double MAXIMUM_FRACTION = 0.5;

    private final RowView view;

    private final int cheapConjunctCount;
    private double earlyFraction = Double.NaN;
    private double lateFraction;
    private @Nullable CompactGraph compactGraph;

    public AdaptiveView(RowView view) {
        this.view = view;
        int count = 0;
        while (count < view.conjuncts.length
                && !view.conjuncts[count].canFail
                && view.conjuncts[count].nanosPerRow <= CHEAP_CONJUNCT_NANOS) {
            count++;
        }
        cheapConjunctCount = count;
    }

    public RowView getView() {
        return view;
    }

    /** Passes the view's rows of the graph's current batch to the consumer, if there are any. */
    public final void pushRows(Operator consumer) {
        view.selectAvailableRows();
        for (int conjunct = 0; view.getSelection().getCount() > 0 && !deferRows(conjunct, consumer); conjunct++) {
            if (shouldCompact(conjunct, consumer)) {
                pushCompactRows(conjunct, consumer);
                return;
            }
            if (conjunct == view.conjuncts.length) {
                consumer.consume(view);
                return;
            }
            view.applyConjuncts(conjunct, conjunct + 1);
        }
    }

    /** Returns true if it retains the rows, which satisfy the conjuncts below {@code nextConjunct}, for a later call. */
    boolean deferRows(int nextConjunct, Operator consumer) {
        return false;
    }

    private boolean shouldCompact(int nextConjunct, Operator consumer) {
        if (view.getRowCount() < MINIMUM_ROW_COUNT) {
            return false;
        }
        if (Double.isNaN(earlyFraction)) {
            earlyFraction = estimateBreakEvenFraction(cheapConjunctCount);
            lateFraction = consumer.prefersCompactBatches()
                    ? MAXIMUM_FRACTION
                    : estimateBreakEvenFraction(view.conjuncts.length);
        }
        double fraction = (double) view.getSelection().getCount() / view.getRowCount();
        return (nextConjunct == cheapConjunctCount && fraction < earlyFraction)
                || (nextConjunct == view.conjuncts.length && fraction < lateFraction);
    }

    private void pushCompactRows(int firstConjunct, Operator consumer) {
        if (compactGraph == null) {
            compactGraph = new CompactGraph(view);
        }
        try {
            RowBatch rows = compactGraph.selectRows(view.getSelection(), firstConjunct);
            if (rows != null) {
                consumer.consume(rows);
            }
        } finally {
            compactGraph.releaseVectors();
        }
    }

    /**
     * Returns the fraction of selected rows below which gathering the inputs costs less than computing the columns and
     * the remaining conjuncts at the other rows. A consumer would gather an unchanged input column itself.
     */
    private double estimateBreakEvenFraction(int firstConjunct) {
        ArrayDeque<Node> pending = new ArrayDeque<>();
        Arrays.stream(view.conjuncts).skip(firstConjunct).forEach(pending::add);
        Arrays.stream(view.columns).filter(node -> !(node instanceof InputNode)).forEach(pending::add);
        Set<Node> visited = Collections.newSetFromMap(new IdentityHashMap<>());
        double denseNanos = 0;
        double gatherNanos = 0;
        for (Node node = pending.poll(); node != null; node = pending.poll()) {
            if (!visited.add(node)) {
                continue;
            }
            if (node instanceof InputNode) {
                gatherNanos += GATHER_NANOS;
            } else if (node instanceof ParentNode) {
                gatherNanos += GATHER_NANOS;
                denseNanos += 2 * Operation.SIMD_NANOS;
            } else {
                denseNanos += node.ownNanosPerRow;
                Collections.addAll(pending, node.arguments);
            }
        }
        return denseNanos == 0 ? 0 : Math.min(MAXIMUM_FRACTION, denseNanos / (denseNanos + gatherNanos));
    }
}
