package org.skyshard.exchange.task;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batch;
import org.skyshard.exchange.AdmissionQueue;
import org.skyshard.exchange.protocol.TaskRequest;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.Stage;
import org.skyshard.plan.Stages;

/** The permits of the node's admission queues that one task holds. A wait for one ends when the task stops. Thread-safe. */
final class TaskPermits {
    /** A value is in a page, a decoded batch and an output frame at once. */
    private static final long BATCH_BYTES_PER_VALUE = 2 * Long.BYTES;

    private static final long MINIMUM_WIDE_BATCH_BYTES = 4 << 20;

    /** A scan permit covers one batch of this many columns for each thread. */
    private static final int SCAN_COLUMNS_PER_MEBIBYTE = (1 << 20) / Float.BYTES / Batch.TARGET_ROW_COUNT;

    /** These operators work on the batches of the shared scan, and reserve what they retain. The others keep batches of their own. */
    private static final Set<PlanNode.KindCase> SHARED_BATCH_KINDS = Sets.immutableEnumSet(
            PlanNode.KindCase.SCAN,
            PlanNode.KindCase.FILTER,
            PlanNode.KindCase.PROJECT,
            PlanNode.KindCase.AGGREGATE,
            PlanNode.KindCase.LIMIT);

    /** The window of a block's stream, and the queue of its sender. */
    private static final long MAXIMUM_STREAM_BYTES = 10 << 20;

    final WideRows.Reservation wideRows;

    private final TaskExecutor executor;
    private final TaskRequest request;
    private final Stage stage;
    private final TaskEventStream events;
    private volatile AdmissionQueue.@Nullable Ticket isolationPermit;
    private volatile AdmissionQueue.@Nullable Ticket scanPermit;
    private volatile AdmissionQueue.@Nullable Ticket wideBatchPermit;
    private volatile Runnable slotRelease = () -> {};

    TaskPermits(TaskExecutor executor, TaskRequest request, Stage stage, TaskEventStream events) {
        this.executor = executor;
        this.request = request;
        this.stage = stage;
        this.events = events;
        this.wideRows = executor.wideRows.new Reservation(request, events, () -> executor.countThreads(request, stage));
    }

    /** Waits until no other isolated task runs. */
    void acquireIsolationPermit() {
        isolationPermit = acquirePermits(executor.isolationPermit, 1);
    }

    /** Waits until the node has memory for one more scan task. A wide join or sort waits in a queue of its own, and delays no other. */
    void acquireScanPermit() {
        int columnCount = Stages.streamNodes(stage.getRoot())
                .mapToInt(PlanNode::getOutputTypesCount)
                .max()
                .orElseThrow();
        if (columnCount > SCAN_COLUMNS_PER_MEBIBYTE
                && !Stages.streamNodes(stage.getRoot())
                        .map(PlanNode::getKindCase)
                        .allMatch(SHARED_BATCH_KINDS::contains)) {
            wideBatchPermit = acquirePermits(
                    executor.wideScanMemory, executor.coreCount * columnCount / SCAN_COLUMNS_PER_MEBIBYTE);
        }
        scanPermit = acquirePermits(executor.scanPermits, 1);
    }

    /** Makes an interactive task wait, without its slot, until the node has memory for a slice of this size. It keeps the memory until it ends. */
    void reserveBatchMemory(int columnCount, int sliceRowCount) {
        long rowBytes = columnCount * BATCH_BYTES_PER_VALUE;
        if (wideBatchPermit == null
                && rowBytes * Math.min(sliceRowCount, Batch.TARGET_ROW_COUNT) >= MINIMUM_WIDE_BATCH_BYTES) {
            InteractiveSlots.releaseSlot();
            wideBatchPermit = acquirePermits(executor.wideBatchMemory, (int) (rowBytes * Batch.TARGET_ROW_COUNT >> 20));
        }
    }

    /** Waits, without an interactive task's slot, until the node has memory for the tables that the task copies or streams. */
    void reserveTableMemory() {
        // InputBuffers covers the stored rows of other tasks.
        long streamBytes = request.getInteractive() ? Math.min(MAXIMUM_STREAM_BYTES, countStoredUnitBytes()) : 0;
        int mebibytes = (int) ((executor.tables.estimateCopiedBytes(request, stage) + streamBytes) >> 20);
        if (mebibytes > 0 && request.getInteractive()) {
            InteractiveSlots.releaseSlot();
            wideBatchPermit = acquirePermits(executor.wideBatchMemory, mebibytes);
        } else if (mebibytes > 0) {
            wideBatchPermit = acquirePermits(executor.wideScanMemory, mebibytes);
        }
    }

    /** Returns the size of the largest unit of a stored table. */
    long countStoredUnitBytes() {
        return request.getStoredRowsMap().values().stream()
                .mapToLong(rows -> rows.getBlocksList().stream()
                        .mapToLong(block -> block.getFrames().getByteCount())
                        .sum())
                .max()
                .orElse(0);
    }

    /** Waits for {@code count} permits in the turn of this task's user. Throws if the task is stopped meanwhile. */
    AdmissionQueue.Ticket acquirePermits(AdmissionQueue permits, int count) {
        return awaitAdmission(permits.enqueueWeighted(request.getUser(), count), events);
    }

    static AdmissionQueue.Ticket awaitAdmission(AdmissionQueue.Ticket ticket, TaskEventStream events) {
        try {
            while (!events.isStopped()) {
                events.recordActivity();
                if (ticket.awaitAdmission(Duration.ofSeconds(1))) {
                    return ticket;
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        ticket.close();
        throw new SkyshardException(ErrorCode.CANCELLED, "the task was stopped while it waited for a permit");
    }

    void setSlotRelease(Runnable newSlotRelease) {
        slotRelease = newSlotRelease;
    }

    /** Gives an interactive task's slot to the next one, from any thread. */
    void releaseSlot() {
        slotRelease.run();
    }

    void releaseAllPermits() {
        releaseIsolationPermit();
        releasePermit(scanPermit);
        releasePermit(wideBatchPermit);
        wideRows.releaseMemory();
    }

    void releaseIsolationPermit() {
        releasePermit(isolationPermit);
    }

    private static void releasePermit(AdmissionQueue.@Nullable Ticket permit) {
        if (permit != null) {
            permit.close();
        }
    }
}
