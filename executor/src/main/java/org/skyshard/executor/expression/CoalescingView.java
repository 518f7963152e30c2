package org.skyshard.executor.expression;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.expression.graph.ParentMapping;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.Selection;

/** A view of a child table that collects the rows of batches with few selected rows in a {@link ViewBuffer}. */
public final class CoalescingView extends AdaptiveView {
    static final int CAPACITY = 8192;

    private static final double MAXIMUM_FRACTION = 0.25;

    /** The time to buffer one more column of a row, in the units of {@link Node#nanosPerRow}. */
    private static final double COPY_NANOS = 2;

    /** A shared buffer may hold this many times the rows that the view would buffer by itself. */
    private static final int MAXIMUM_SHARING_FACTOR = 5;

    final int inputColumnCount;

    /** Among the active views of the table. */
    int index;

    /** The conjuncts that are selective enough by themselves for a {@link SharedViewBuffer}. */
    private final List<Node> selectiveConjuncts = new ArrayList<>();

    private int firstBufferedConjunct;
    private final ParentMapping mapping;
    private final int idColumn;

    private boolean enabled;
    private @Nullable ViewBuffer buffer;

    /** The view reads {@code inputColumnCount} columns of its graph's input, in which {@code idColumn} is the parent ID. */
    public CoalescingView(RowView view, ParentMapping mapping, int idColumn, int inputColumnCount) {
        super(view);
        this.mapping = mapping;
        this.idColumn = idColumn;
        this.inputColumnCount = inputColumnCount;
    }

    /** Discards the rows that a failed consumer has left. */
    void resetBuffer(boolean retainsRows) {
        enabled = retainsRows;
        if (buffer != null) {
            buffer.clearRows();
        }
    }

    void flushRows(Operator consumer) {
        if (buffer != null) {
            buffer.flushRows((view, _) -> view.pushRows(consumer));
        }
    }

    ViewBuffer createBuffer(List<RowView> views, int capacity) {
        return new ViewBuffer(views, capacity, mapping, idColumn);
    }

    /** Returns a selective conjunct that something besides this view refers to. A view's reference counts twice. */
    @Nullable
    Node findSharedCondition() {
        return selectiveConjuncts.stream()
                .filter(node -> node.referenceCount > 2)
                .findFirst()
                .orElse(null);
    }

    @Override
    boolean deferRows(int nextConjunct, Operator consumer) {
        if (!enabled || (buffer != null && nextConjunct != firstBufferedConjunct)) {
            return false;
        }
        Selection selection = getView().getSelection();

        if (buffer == null && consumer.prefersLargeBatches() && isSelective(nextConjunct)) {
            beginBuffering(nextConjunct);
        }
        if (buffer == null) {
            return false;
        }
        if (!buffer.acceptsRows(selection)) {
            flushRows(consumer);
        }
        if (buffer.isEmpty() && !isSelective(getView().conjuncts.length)) {
            return false;
        }
        buffer.appendRows(selection);
        return true;
    }

    private void beginBuffering(int nextConjunct) {
        RowView view = getView();
        firstBufferedConjunct = nextConjunct;
        buffer = createBuffer(
                List.of(new RowView(
                        view.getGraph(),
                        Arrays.copyOfRange(view.conjuncts, nextConjunct, view.conjuncts.length),
                        view.columns)),
                CAPACITY);
        double maximumCount = Math.min(
                SharedViewBuffer.MAXIMUM_FRACTION * view.getRowCount(),
                (double) MAXIMUM_SHARING_FACTOR * view.getSelection().getCount());
        for (Node conjunct : Arrays.copyOf(view.conjuncts, nextConjunct)) {
            if (!conjunct.canFail
                    && conjunct.isComplete()
                    && Bitmaps.countBits(conjunct.evaluateBitmap(view.getSelection()), view.getRowCount())
                            <= maximumCount) {
                selectiveConjuncts.add(conjunct);
            }
        }
    }

    /** Returns true if few rows are selected, and applying the next conjunct costs more than buffering its inputs. */
    private boolean isSelective(int nextConjunct) {
        RowView view = getView();
        int count = view.getSelection().getCount();
        double fraction = (double) count / view.getRowCount();
        return count <= CAPACITY / 2
                && fraction <= MAXIMUM_FRACTION
                && (nextConjunct == view.conjuncts.length
                        || fraction * COPY_NANOS < view.conjuncts[nextConjunct].estimateBatchNanosPerRow());
    }
}
