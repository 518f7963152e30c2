package org.skyshard.coordinator.query;

import com.google.common.collect.Iterables;
import java.util.function.Consumer;
import org.skyshard.cluster.concurrent.InlineWork;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.PartialList;
import org.skyshard.exchange.protocol.TaskEvent;
import org.skyshard.exchange.protocol.TaskRequest;
import org.skyshard.exchange.task.TaskExecutor;
import org.skyshard.plan.Expression;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.QueryPlan;

/** Starts the tasks of a plan that run on this coordinator. A lookup's small last stage runs on the query's own thread. */
record LocalTasks(TaskExecutor executor, QueryPlan plan) {
    /** These bound the work to about a millisecond, since a virtual thread is not preempted. */
    private static final int MAXIMUM_INLINE_REQUEST_BYTES = 128 << 10;

    private static final int MAXIMUM_INLINE_STAGE_BYTES = 2 << 10;
    private static final int MAXIMUM_INLINE_ROW_COUNT = 4096;

    /** See {@link TaskExecutor#startTask}. */
    Runnable startTask(TaskRequest request, Consumer<TaskEvent> listener) {
        if (!isSmall(request)) {
            return executor.startTask(request, listener);
        }
        Runnable[] cancellation = new Runnable[1];
        var _ = InlineWork.runWithDeferredWork(() -> cancellation[0] = executor.startTask(request, listener));
        return cancellation[0];
    }

    private boolean isSmall(TaskRequest request) {
        if (!request.getInteractive()
                || request.getStage().size() > MAXIMUM_INLINE_STAGE_BYTES
                || request.getSerializedSize() > MAXIMUM_INLINE_REQUEST_BYTES) {
            return false;
        }
        long rowCount = 0;
        for (PartialList input : request.getInputsMap().values()) {
            for (Partial partial : input.getPartialsList()) {
                if (!partial.getHolderId().isEmpty()) {
                    return false;
                }
                rowCount += partial.getRowCount();
            }
        }
        return rowCount <= MAXIMUM_INLINE_ROW_COUNT
                && !request.hasMaintenance()
                && request.getStageId() == plan.getStagesCount() - 1
                && hasBoundedWork(plan.getStages(request.getStageId()).getRoot());
    }

    private static boolean hasBoundedWork(PlanNode node) {
        return switch (node.getKindCase()) {
            case STAGE_INPUT -> true;
            case AGGREGATE, SORT, LIMIT -> hasBoundedWork(node.getInputs(0));
            // A function can be arbitrarily costly, as a regular expression is.
            case PROJECT ->
                !Iterables.any(node.getProject().getExpressionsList(), Expression::hasCall)
                        && hasBoundedWork(node.getInputs(0));
            default -> false;
        };
    }
}
