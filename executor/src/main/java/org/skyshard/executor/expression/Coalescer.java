package org.skyshard.executor.expression;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.operator.Operator;

/** Decides which views of one child table buffer their rows while the parent table has one batch, and which share a buffer. */
public final class Coalescer {
    /** Bounds the memory of one view's buffer. */
    private static final int MAXIMUM_COLUMN_COUNT = 10;

    /** The operators and states of fewer queries stay in the cache between batches. */
    private static final int MINIMUM_VIEW_COUNT = 4;

    /** Keeps the buffers of all scan threads within an eighth of the heap. Shared buffers add at most twice that. */
    private static final long MAXIMUM_TOTAL_BYTES =
            Runtime.getRuntime().maxMemory() / 8 / Runtime.getRuntime().availableProcessors();

    private List<CoalescingView> views = List.of();
    private Map<List<CoalescingView>, SharedViewBuffer> sharedBuffers = Map.of();
    private final BitSet bufferedViews = new BitSet();
    private boolean enabled;

    @FunctionalInterface
    public interface StepRunner {
        /** Passes the view's operator to {@code step}, unless it needs no rows or its query has failed, and confines a failure to that query. */
        void runStep(int viewIndex, Consumer<Operator> step);
    }

    /** Lets the views retain rows until {@link #endCoalescing}. The batches until then must have parents, all in one batch. */
    public void beginCoalescing(List<CoalescingView> activeViews, int batchRowCount) {
        views = activeViews;
        enabled = views.size() >= MINIMUM_VIEW_COUNT;
        long freeBytes = MAXIMUM_TOTAL_BYTES;
        Map<Node, List<CoalescingView>> groups = new LinkedHashMap<>();
        for (int index = 0; index < views.size(); index++) {
            CoalescingView view = views.get(index);
            long bytes = (long) view.inputColumnCount * CoalescingView.CAPACITY * Long.BYTES;
            boolean coalesces = enabled && view.inputColumnCount <= MAXIMUM_COLUMN_COUNT && bytes <= freeBytes;
            view.index = index;
            view.resetBuffer(coalesces);
            if (coalesces) {
                freeBytes -= bytes;
                Node condition = view.findSharedCondition();
                if (condition != null) {
                    groups.computeIfAbsent(condition, _ -> new ArrayList<>()).add(view);
                }
            }
        }
        Map<List<CoalescingView>, SharedViewBuffer> previousBuffers = sharedBuffers;
        sharedBuffers = new LinkedHashMap<>();
        groups.forEach((condition, members) -> {
            if (members.size() > 1) {
                SharedViewBuffer buffer = Objects.requireNonNullElseGet(
                        previousBuffers.get(members), () -> new SharedViewBuffer(condition, members, batchRowCount));

                sharedBuffers.put(members, buffer);
            }
        });
    }

    /** Appends the current batch to the shared buffers, and returns the indexes of the views that must therefore skip it. */
    public BitSet bufferSharedRows(StepRunner runner) {
        bufferedViews.clear();
        if (enabled) {
            for (SharedViewBuffer buffer : sharedBuffers.values()) {
                buffer.appendBatch(runner, bufferedViews);
            }
        }
        return bufferedViews;
    }

    public void endCoalescing(StepRunner runner) {
        enabled = false;
        sharedBuffers.values().forEach(buffer -> buffer.flushRows(runner));
        for (CoalescingView view : views) {
            runner.runStep(view.index, view::flushRows);
            view.resetBuffer(false);
        }
    }
}
