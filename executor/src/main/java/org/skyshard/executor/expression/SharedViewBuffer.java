package org.skyshard.executor.expression;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.skyshard.executor.expression.Coalescer.StepRunner;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.operator.Selection;

/**
 * The rows that satisfy a selective condition of several views, such as {@code band = 'r'}. Each column is copied once for
 * all those views, which then share their expressions over the buffer and do not run for the table's own batches.
 */
final class SharedViewBuffer {
    static final double MAXIMUM_FRACTION = 0.4;

    private final int capacity;
    private final List<CoalescingView> members;
    private final RowView conditionView;
    private final ViewBuffer buffer;
    private Outcome outcome = Outcome.PENDING;

    private enum Outcome {
        PENDING,
        BUFFERED,
        NOT_SELECTIVE
    }

    /** @param condition a conjunct of every member, which cannot fail */
    SharedViewBuffer(Node condition, List<CoalescingView> members, int capacity) {
        this.capacity = capacity;
        this.members = members;
        conditionView = new RowView(condition, List.of());
        List<RowView> views = new ArrayList<>();
        for (CoalescingView member : members) {
            RowView view = member.getView();
            views.add(new RowView(
                    condition.graph,
                    Arrays.stream(view.conjuncts)
                            .filter(node -> node != condition)
                            .toArray(Node[]::new),
                    view.columns));
        }
        buffer = members.getFirst().createBuffer(views, capacity);
    }

    /** Sets the members' bits in {@code bufferedViews}, unless the condition selects too many rows of the current batch. */
    void appendBatch(StepRunner runner, BitSet bufferedViews) {
        if (outcome == Outcome.NOT_SELECTIVE) {
            // The members' own buffers may hold earlier rows.
            members.forEach(member -> runner.runStep(member.index, member::flushRows));
        }
        outcome = Outcome.PENDING;
        // The runner skips a member that has failed or needs no rows.
        for (int index = 0; index < members.size() && outcome == Outcome.PENDING; index++) {
            runner.runStep(members.get(index).index, _ -> outcome = appendRows(runner));
        }
        if (outcome == Outcome.BUFFERED) {
            members.forEach(member -> bufferedViews.set(member.index));
        }
    }

    void flushRows(StepRunner runner) {
        buffer.flushRows((view, index) -> runner.runStep(members.get(index).index, view::pushRows));
    }

    private Outcome appendRows(StepRunner runner) {
        if (!conditionView.selectRows()) {
            return Outcome.BUFFERED;
        }
        Selection rows = conditionView.getSelection();
        if (rows.getCount() > Math.min(capacity, MAXIMUM_FRACTION * conditionView.getRowCount())) {
            flushRows(runner);
            return Outcome.NOT_SELECTIVE;
        }
        if (!buffer.acceptsRows(rows)) {
            flushRows(runner);
        }
        try {
            buffer.appendRows(rows);
        } catch (RuntimeException | Error failure) {
            // Only some columns have the rows, so no member may read the buffer.
            buffer.clearRows();
            for (CoalescingView member : members) {
                runner.runStep(member.index, _ -> {
                    throw failure;
                });
            }
        }
        return Outcome.BUFFERED;
    }
}
