package org.skyshard.exchange.task;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.geometry.StoredGeometries;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.exchange.partial.PartialFetcher;
import org.skyshard.exchange.partial.RetryPolicy;
import org.skyshard.exchange.protocol.PartialList;
import org.skyshard.exchange.protocol.StoredRows;
import org.skyshard.exchange.protocol.TaskRequest;
import org.skyshard.plan.Stage;

/** Opens the outputs of earlier stages and the stored rows that one task reads. Thread-safe. */
final class TaskInputs {
    private final RunningTask task;
    private final PartialFetcher fetcher;
    private final @Nullable GroupedInputs groupedInputs;

    TaskInputs(RunningTask task, PartialFetcher fetcher) {
        this.task = task;
        this.fetcher = fetcher;
        this.groupedInputs =
                task.getStage().getKind() == Stage.Kind.PARTITIONS ? new GroupedInputs(task, fetcher) : null;
    }

    BatchSource openInput(int stageId, int partition) {
        TaskRequest request = task.getRequest();
        // A thread of a convoy must not wait for a node.
        RetryPolicy policy =
                new RetryPolicy(task.events.isScanning() ? 0 : request.getInputTimeoutNanos(), task::checkCancelled);
        PartialList input = request.getInputsOrThrow(stageId);
        if (input.getRouted()) {
            return fetcher.openRoutedInput(request, stageId, policy);
        }
        return input.getGroupSize() > 1
                ? Objects.requireNonNull(groupedInputs).openInput(stageId, partition, policy)
                : fetcher.openInput(request, stageId, partition, policy);
    }

    /** Discards the input that has been received for a unit that has ended or will not start. */
    void releaseInputs(int unit) {
        if (groupedInputs != null) {
            groupedInputs.finishUnit(unit);
        }
    }

    BatchSource openResultRows(int unit) {
        StoredRows rows = task.getRequest().getStoredRowsOrThrow(unit);
        rows.getBlocksList()
                .forEach(block -> task.addBytesRead(block.getFrames().getByteCount()));
        return StoredGeometries.reformatRows(fetcher.openStoredRows(rows), rows.getGeometryColumnIndexesList());
    }
}
