package org.skyshard.exchange.task;

import com.google.common.base.Throwables;
import com.google.common.collect.Sets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.exchange.AdmissionQueue;
import org.skyshard.exchange.Failures;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.partial.PartialWriter;
import org.skyshard.exchange.partial.Partials;
import org.skyshard.exchange.partial.QueryScope;
import org.skyshard.exchange.partial.RetryPolicy;
import org.skyshard.exchange.partial.UnreadablePartialException;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.PartialList;
import org.skyshard.exchange.protocol.StoredRows;
import org.skyshard.exchange.protocol.TaskEvent;
import org.skyshard.exchange.protocol.TaskRequest;
import org.skyshard.executor.api.ChunkRouter;
import org.skyshard.executor.api.FragmentContext;
import org.skyshard.executor.api.MemoryBudget;
import org.skyshard.plan.Aggregate;
import org.skyshard.plan.PlanCodec;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.Stage;
import org.skyshard.plan.Stages;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A task on the node that runs it: the executor's context, and the stream of events to the query's owner. A task is
 * stopped by its last event or by cancellation, and sends nothing afterwards. Its runner calls {@link #finish} once,
 * when no thread works for it any more. Thread-safe.
 */
public final class RunningTask implements FragmentContext {
    private static final Logger LOG = LoggerFactory.getLogger(RunningTask.class);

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

    private final TaskExecutor executor;
    private final TaskRequest request;
    private final Stage stage;
    private final Consumer<TaskEvent> listener;
    private final Runnable fencing = this::stopSupersededTask;
    private final QueryScope scope;
    private final SealInterval sealInterval;
    private final @Nullable GroupedInputs groupedInputs;
    private final LongAdder unreportedNanos = new LongAdder();
    private final LongAdder unreportedBytes = new LongAdder();
    private volatile boolean started;
    private volatile AdmissionQueue.@Nullable Ticket isolationPermit;
    private volatile AdmissionQueue.@Nullable Ticket scanPermit;
    private volatile AdmissionQueue.@Nullable Ticket wideBatchPermit;
    private final long startNanos = System.nanoTime();
    private volatile boolean stopped;
    private volatile boolean scanning;
    private volatile long eventNanos = startNanos;
    private Runnable stopListener = () -> {};
    private volatile @Nullable Runnable overrunListener;
    private volatile @Nullable LongSupplier backlogNanos;
    private long inlineByteLimit;

    RunningTask(TaskExecutor executor, TaskRequest request, Consumer<TaskEvent> listener) {
        this.executor = executor;
        this.request = request;
        this.stage = PlanCodec.parseStage(request.getStage());
        this.listener = listener;
        this.inlineByteLimit = request.getInlineByteLimit();
        this.sealInterval = new SealInterval(
                request,
                stage.getRoot().getAggregate().getMode() == Aggregate.Mode.PARTIAL
                        || stage.getRoot().getSort().getPartial());
        this.groupedInputs =
                stage.getKind() == Stage.Kind.PARTITIONS ? new GroupedInputs(this, executor.getFetcher()) : null;
        this.scope = executor.scopes.addTask(request.getQuery(), request.getInteractive(), fencing);
    }

    public TaskRequest getRequest() {
        return request;
    }

    public Stage getStage() {
        return stage;
    }

    /** Returns a new copy of the requested units. */
    public RoaringBitmap getUnits() {
        return UnitSets.decode(request.getUnits());
    }

    public PartialWriter createWriter() {
        return new PartialWriter(scope, stage.getOutput().getPartitionCount(), request.getComputesRowChecksum());
    }

    /** Returns how long a scan should fold chunks into one partial. */
    public long getSealIntervalNanos() {
        return sealInterval.getNanos(executor.countScanTasks());
    }

    /** Waits until no other isolated task runs, and tells the owner that a crash would now be this task's. */
    void beginIsolatedRun() {
        isolationPermit = acquirePermits(executor.isolationPermit, 1);
        started = true;
        sendEvent(TaskEvent.newBuilder());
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
    public void reserveBatchMemory(int columnCount, int sliceRowCount) {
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
        AdmissionQueue.Ticket ticket = permits.enqueueWeighted(request.getUser(), count);
        try {
            while (!stopped) {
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

    private void endIsolatedRun() {
        releasePermit(isolationPermit);
    }

    private static void releasePermit(AdmissionQueue.@Nullable Ticket permit) {
        if (permit != null) {
            permit.close();
        }
    }

    void runMaintenance() {
        stop(TaskEvent.newBuilder()
                .setMaintained(new MaintenanceRunner(this, scope, executor.getFetcher()).maintainPartials()));
    }

    public void sendPartial(PartialWriter writer, RoaringBitmap units, long executionNanos) {
        sendEvent(createPartialEvent(writer, units, executionNanos));
    }

    /** Sends a lookup's partial as the task's last event, which saves one message. */
    public void sendLastPartial(PartialWriter writer, RoaringBitmap units, long readNanos) {
        TaskEvent.Builder event = createPartialEvent(writer, units, System.nanoTime() - startNanos);
        event.getTimingBuilder().setReadNanos(readNanos);
        stop(event);
    }

    private TaskEvent.Builder createPartialEvent(PartialWriter writer, RoaringBitmap units, long executionNanos) {
        endIsolatedRun();
        sealInterval.recordPartial(units.getCardinality(), writer.getByteCount(), System.nanoTime() - startNanos);
        long limit;
        synchronized (this) {
            limit = inlineByteLimit - Partials.INLINE_OVERHEAD_BYTES;
            inlineByteLimit = writer.getByteCount() <= limit ? limit - writer.getByteCount() : inlineByteLimit;
        }
        Partial.Builder partial =
                Partial.newBuilder().setUnits(UnitSets.encode(units)).setExecutionNanos(executionNanos);
        if (Stages.hasChunkOutput(stage)) {
            partial.setRoutedChunks(UnitSets.encode(writer.listPartitions()));
        }
        TaskEvent.Builder event = TaskEvent.newBuilder().setPartial(writer.seal(partial, limit));
        return request.getInteractive() ? event.setTiming(InteractiveSlots.measureTask(startNanos)) : event;
    }

    /** Gives units back to the owner, with a failure if they cannot run here. */
    public void returnUnits(RoaringBitmap units, @Nullable SkyshardException failure) {
        TaskEvent.ReturnedUnits.Builder returned =
                TaskEvent.ReturnedUnits.newBuilder().setUnits(UnitSets.encode(units));
        if (failure != null) {
            reportFailure(failure);
            returned.setFailure(Failures.toMessage(failure));
        }
        sendEvent(TaskEvent.newBuilder().setReturned(returned));
    }

    /** Gives chunks back to the owner, for the worker that asked for them. */
    public void yieldChunks(RoaringBitmap chunks, String successorId, boolean lasting) {
        sendEvent(TaskEvent.newBuilder()
                .setReturned(TaskEvent.ReturnedUnits.newBuilder()
                        .setUnits(UnitSets.encode(chunks))
                        .setSuccessorId(successorId)
                        .setLasting(lasting)));
    }

    /** Asks the owner for chunks of a peer with a longer backlog. */
    public void requestChunks() {
        sendEvent(TaskEvent.newBuilder().setRequestsChunks(true));
    }

    /** Tells the owner that this leading task runs ahead of its convoy. */
    public void reportPrioritized() {
        sendEvent(TaskEvent.newBuilder().setPrioritized(true));
    }

    public void fail(Throwable cause) {
        SkyshardException failure = SkyshardException.classify(cause);
        reportFailure(failure);
        stop(
                failure instanceof UnreadablePartialException unreadable
                        ? TaskEvent.newBuilder()
                                .setUnreadablePartial(unreadable.getPartialName())
                                .setUnreadableCause(Failures.toMessage(unreadable.getReadFailure()))
                        : TaskEvent.newBuilder()
                                .setFailure(Failures.toMessage(failure))
                                .setHeapExhausted(Throwables.getRootCause(failure) instanceof OutOfMemoryError));
    }

    private void reportFailure(SkyshardException failure) {
        executor.tables.reportFailure(request.getManifestHash(), failure);
        if (stopped) {
            return;
        }
        if (failure.getCode() == ErrorCode.INTERNAL) {
            LOG.error(
                    "stage {} of query {} failed",
                    request.getStageId(),
                    request.getQuery().getId(),
                    failure);
        } else if (failure.getCode().isRetryable()) {
            LOG.warn(
                    "stage {} of query {} failed: {}",
                    request.getStageId(),
                    request.getQuery().getId(),
                    failure.getMessage());
        }
    }

    public void finish(boolean requestsChunks) {
        stop(TaskEvent.newBuilder().setRequestsChunks(requestsChunks));
        endIsolatedRun();
        releasePermit(scanPermit);
        releasePermit(wideBatchPermit);
        executor.removeTask(this);
        executor.scopes.removeTask(scope, fencing);
    }

    void cancel() {
        stop(null);
    }

    private void stopSupersededTask() {
        if (request.getOutputKey().isEmpty()) {
            fail(new SkyshardException(ErrorCode.CONFLICT, "the query has a newer owner"));
        }
    }

    /** Runs the listener when the task stops, or now if it has. */
    public void setStopListener(Runnable newListener) {
        synchronized (this) {
            if (!stopped) {
                stopListener = newListener;
                return;
            }
        }
        newListener.run();
    }

    /**
     * Makes the task stop when its {@link SliceTimer} expires, after running the listener. The owner then assigns its
     * remaining units again.
     */
    public void stopOnSliceOverrun(Runnable newListener) {
        overrunListener = newListener;
    }

    /** Adds the worker's backlog to all further events. The supplier must not block. */
    public void reportBacklog(LongSupplier newBacklogNanos) {
        backlogNanos = newBacklogNanos;
    }

    /** Adds to the cost that the next event reports. */
    public void addProcessorNanos(long nanos) {
        unreportedNanos.add(nanos);
    }

    public void addBytesRead(long byteCount) {
        unreportedBytes.add(byteCount);
    }

    public boolean isStopped() {
        return stopped;
    }

    /** Lookups do not count, since they go on while a worker's scans hang. */
    public void recordProgress() {
        if (!request.getInteractive()) {
            (scanning ? executor.scanProgressCount : executor.otherProgressCount).increment();
        }
    }

    /** From now on only scans count as this task's progress, since merges and new tasks go on while they hang. */
    void beginScan() {
        scanning = true;
    }

    void sendHeartbeat(long silenceNanos) {
        if (System.nanoTime() - eventNanos > silenceNanos) {
            sendEvent(TaskEvent.newBuilder());
        }
    }

    private void stop(TaskEvent.@Nullable Builder lastEvent) {
        Runnable action;
        synchronized (this) {
            if (stopped) {
                return;
            }
            if (lastEvent != null) {
                sendEvent(lastEvent.setLast(true));
            }
            stopped = true;
            action = stopListener;
        }
        action.run();
    }

    private synchronized void sendEvent(TaskEvent.Builder event) {
        if (!stopped) {
            eventNanos = System.nanoTime();
            event.setProcessorNanos(unreportedNanos.sumThenReset()).setBytesRead(unreportedBytes.sumThenReset());
            LongSupplier backlog = backlogNanos;
            if (backlog != null) {
                event.setBacklogNanos(backlog.getAsLong());
            }
            long progressCount = executor.scanProgressCount.sum() + (scanning ? 0 : executor.otherProgressCount.sum());
            listener.accept(
                    event.setProgressCount(progressCount).setStarted(started).build());
        }
    }

    @Override
    public void checkCancelled() {
        recordProgress();
        if (request.getInteractive() && InteractiveSlots.hasOverrun()) {
            stop(TaskEvent.newBuilder().setDemoted(true));
        }
        Runnable overrun = overrunListener;
        if (SliceTimer.hasOverrun(this) && overrun != null) {
            overrun.run();
            stop(TaskEvent.newBuilder());
        }
        if (stopped) {
            throw new SkyshardException(ErrorCode.CANCELLED, "the task was stopped");
        }
    }

    @Override
    public MemoryBudget getMemory() {
        return scope.getMemory();
    }

    @Override
    public Path createSpillFile() {
        return scope.createTemporaryPath();
    }

    @Override
    public void reserveDisk(long bytes) {
        scope.reserveDisk(bytes);
    }

    @Override
    public TableData getTable(String table) {
        return executor.tables.getTable(request, table);
    }

    @Override
    public int getIdColumn(String table) {
        return executor.tables.getIdColumn(request, table);
    }

    @Override
    public BatchSource openInput(int stageId, int partition) {

        // A thread of a convoy must not wait for a node.
        RetryPolicy policy = new RetryPolicy(scanning ? 0 : request.getInputTimeoutNanos(), this::checkCancelled);
        PartialList input = request.getInputsOrThrow(stageId);
        if (input.getRouted()) {
            return executor.getFetcher().openRoutedInput(request, stageId, policy);
        }
        return input.getGroupSize() > 1
                ? Objects.requireNonNull(groupedInputs).openInput(stageId, partition, policy)
                : executor.getFetcher().openInput(request, stageId, partition, policy);
    }

    /** Discards the input that has been received for a unit that has ended or will not start. */
    void releaseInputs(int unit) {
        if (groupedInputs != null) {
            groupedInputs.finishUnit(unit);
        }
    }

    @Override
    public BatchSource openResultRows(int unit) {
        StoredRows rows = request.getStoredRowsOrThrow(unit);
        rows.getBlocksList().forEach(block -> addBytesRead(block.getFrames().getByteCount()));
        return executor.getFetcher().openStoredRows(rows);
    }

    @Override
    public long getFirstResultRow(int unit) {
        return Stages.getFirstRow(Stages.findResultScan(stage).orElseThrow(), unit, stage.getUnitCount());
    }

    @Override
    public boolean isGatherOutput(int stageId) {
        return !request.getInputsOrThrow(stageId).getPartitioned();
    }

    @Override
    public ChunkRouter getChunkRouter() {
        return executor.tables.getChunkRouter(request);
    }
}
