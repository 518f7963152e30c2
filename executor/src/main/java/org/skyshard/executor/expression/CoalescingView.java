package org.skyshard.executor.expression;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.expression.graph.ParentMapping;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.Selection;

/** A view of a child table that collects the rows of batches with few selected rows in a {@link ViewBuffer}. */
public final class CoalescingView extends AdaptiveView {
    private static final double MAXIMUM_FRACTION = 0.25;

    /** Bounds the memory of the buffer. */
    private static final int MAXIMUM_COLUMN_COUNT = 8;

    /** The time to buffer one more column of a row, in the units of {@link Node#nanosPerRow}. */
    private static final double COPY_NANOS = 2;

    /** The operators and states of fewer queries stay in the cache between batches. */
    private static final int MINIMUM_VIEW_COUNT = 4;

    /** Keeps the buffers of all scan threads within an eighth of the heap. */
    private static final long MAXIMUM_TOTAL_BYTES =
            Runtime.getRuntime().maxMemory() / 8 / Runtime.getRuntime().availableProcessors();

    private final ParentMapping mapping;
    private final int idColumn;
    private final int inputColumnCount;
    private boolean enabled;
    private @Nullable ViewBuffer buffer;

    /** The view reads {@code inputColumnCount} columns of its graph's input, in which {@code idColumn} is the parent ID. */
    public CoalescingView(RowView view, ParentMapping mapping, int idColumn, int inputColumnCount) {
        super(view);
        this.mapping = mapping;
        this.idColumn = idColumn;
        this.inputColumnCount = inputColumnCount;
    }

    /**
     * Allows {@link #pushRows} of one table's views to retain rows until {@link #flushRows}, if that pays and as far as their buffers fit.
     * The batches must have parents, all in one batch.
     */
    public static void beginCoalescing(List<CoalescingView> views) {
        long freeBytes = views.size() >= MINIMUM_VIEW_COUNT ? MAXIMUM_TOTAL_BYTES : -1;
        for (CoalescingView view : views) {
            if (view.inputColumnCount <= MAXIMUM_COLUMN_COUNT) {
                freeBytes -= (long) view.inputColumnCount * ViewBuffer.CAPACITY * Long.BYTES;
                view.enabled = freeBytes >= 0;
            }
        }
    }

    public void flushRows(Operator consumer) {
        if (buffer != null) {
            buffer.flushRows(consumer);
        }
    }

    /** Discards the rows that a failed consumer has left. */
    public void endCoalescing() {
        enabled = false;
        if (buffer != null) {
            buffer.clearRows();
        }
    }

    @Override
    boolean deferRows(int nextConjunct, Operator consumer) {
        if (!enabled || (buffer != null && nextConjunct != buffer.firstConjunct)) {
            return false;
        }
        Selection selection = getView().getSelection();

        if (buffer == null && consumer.prefersLargeBatches() && isSelective(nextConjunct)) {
            buffer = new ViewBuffer(getView(), nextConjunct, mapping, idColumn);
        }
        if (buffer == null) {
            return false;
        }
        if (!buffer.acceptsRows(selection)) {
            buffer.flushRows(consumer);
        }
        if (buffer.isEmpty() && !isSelective(getView().conjuncts.length)) {
            return false;
        }
        buffer.appendRows(selection);
        return true;
    }

    /** Returns true if few rows are selected, and applying the next conjunct costs more than buffering its inputs. */
    private boolean isSelective(int nextConjunct) {
        RowView view = getView();
        int count = view.getSelection().getCount();
        double fraction = (double) count / view.getRowCount();
        return count <= ViewBuffer.CAPACITY / 2
                && fraction <= MAXIMUM_FRACTION
                && (nextConjunct == view.conjuncts.length
                        || fraction * COPY_NANOS < view.conjuncts[nextConjunct].nanosPerRow);
    }
}
