package org.skyshard.exchange.task;

import com.google.common.base.Throwables;
import java.nio.file.Path;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.exchange.Failures;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.partial.PartialWriter;
import org.skyshard.exchange.partial.Partials;
import org.skyshard.exchange.partial.QueryScope;
import org.skyshard.exchange.partial.UnreadablePartialException;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.TaskEvent;
import org.skyshard.exchange.protocol.TaskRequest;
import org.skyshard.executor.api.ChunkRouter;
import org.skyshard.executor.api.DimensionCache;
import org.skyshard.executor.api.FragmentContext;
import org.skyshard.executor.api.MemoryBudget;
import org.skyshard.plan.Aggregate;
import org.skyshard.plan.PlanCodec;
import org.skyshard.plan.PlanTypes;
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

    /** A thread that waited for a second group's memory while it holds the first's could wait for itself. */
    private static final ScopedValue<Boolean> HOLDS_LARGE_GROUP = ScopedValue.newInstance();

    final TaskEventStream events;
    final TaskPermits permits;
    final TaskInputs inputs;
    private final TaskExecutor executor;
    private final TaskRequest request;
    private final Stage stage;
    private final Runnable fencing = this::stopSupersededTask;
    private final QueryScope scope;
    private final MemoryBudget memory;
    private final SealInterval sealInterval;
    private final long startNanos = System.nanoTime();
    private volatile @Nullable Runnable overrunListener;
    private long inlineByteLimit;

    RunningTask(TaskExecutor executor, TaskRequest request, Consumer<TaskEvent> listener) {
        this.executor = executor;
        this.request = request;
        this.stage = PlanCodec.parseStage(request.getStage());
        this.events = new TaskEventStream(executor, listener);
        this.permits = new TaskPermits(executor, request, stage, events);
        this.inlineByteLimit = request.getInlineByteLimit();
        this.sealInterval = new SealInterval(
                request,
                stage.getRoot().getAggregate().getMode() == Aggregate.Mode.PARTIAL
                        || stage.getRoot().getSort().getPartial());
        this.inputs = new TaskInputs(this, executor.getFetcher());
        this.scope = executor.scopes.addTask(request.getQuery(), request.getInteractive(), fencing);
        this.memory = scope.getMemory();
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
        return request.getWritesRowGroups()
                ? new PartialWriter(scope, PlanTypes.getOutputTypes(stage.getRoot()))
                : new PartialWriter(scope, stage.getOutput().getPartitionCount(), request.getComputesRowChecksum());
    }

    /** Returns how long a scan should fold chunks into one partial. */
    public long getSealIntervalNanos() {
        return sealInterval.getNanos(executor.countScanTasks());
    }

    /** See {@link TaskPermits#reserveBatchMemory}. */
    public void reserveBatchMemory(int columnCount, int sliceRowCount) {
        permits.reserveBatchMemory(columnCount, sliceRowCount);
    }

    void runMaintenance() {
        events.stop(TaskEvent.newBuilder()
                .setMaintained(new MaintenanceRunner(this, scope, executor.getFetcher()).maintainPartials()));
    }

    public void sendPartial(PartialWriter writer, RoaringBitmap units, long executionNanos) {
        events.runOwnWork(() -> events.sendEvent(createPartialEvent(writer, units, executionNanos)));
    }

    /** Sends a lookup's partial as the task's last event, which saves one message. */
    public void sendLastPartial(PartialWriter writer, RoaringBitmap units, long readNanos) {
        TaskEvent.Builder event = createPartialEvent(writer, units, System.nanoTime() - startNanos);
        event.getTimingBuilder().setReadNanos(readNanos);
        events.stop(event);
    }

    private TaskEvent.Builder createPartialEvent(PartialWriter writer, RoaringBitmap units, long executionNanos) {
        writer.flushRows();
        permits.releaseIsolationPermit();
        sealInterval.recordPartial(units.getCardinality(), writer.getByteCount(), System.nanoTime() - startNanos);
        long limit;
        synchronized (this) {
            limit = inlineByteLimit - Partials.INLINE_OVERHEAD_BYTES;
            inlineByteLimit = writer.getByteCount() <= limit ? limit - writer.getByteCount() : inlineByteLimit;
        }
        Partial.Builder partial =
                Partial.newBuilder().setUnits(UnitSets.encode(units)).setExecutionNanos(executionNanos);
        partial.setWideRowBytes(Math.min(permits.wideRows.getRowBytes(), writer.getByteCount()));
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
        events.sendEvent(TaskEvent.newBuilder().setReturned(returned));
    }

    /** Gives chunks back to the owner, for the worker that should take them. */
    public void yieldChunks(RoaringBitmap chunks, String successorId, boolean lasting) {
        events.sendEvent(TaskEvent.newBuilder()
                .setReturned(TaskEvent.ReturnedUnits.newBuilder()
                        .setUnits(UnitSets.encode(chunks))
                        .setSuccessorId(successorId)
                        .setLasting(lasting)));
    }

    public void fail(Throwable cause) {
        SkyshardException failure = SkyshardException.classify(cause);
        reportFailure(failure);
        events.stop(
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
        if (isStopped()) {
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

    public void finish() {
        events.stop(TaskEvent.newBuilder());
        permits.releaseAllPermits();
        executor.removeTask(this);
        executor.scopes.removeTask(scope, fencing);
    }

    void cancel() {
        events.stop(null);
    }

    private void stopSupersededTask() {
        if (request.getOutputKey().isEmpty()) {
            fail(new SkyshardException(ErrorCode.CONFLICT, "the query has a newer owner"));
        }
    }

    /** Runs the listener when the task stops, or now if it has. */
    public void setStopListener(Runnable newListener) {
        events.setStopListener(newListener);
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
        events.reportBacklog(newBacklogNanos);
    }

    /** Adds to the cost that the next event reports. */
    public void addProcessorNanos(long nanos) {
        events.addProcessorNanos(nanos);
    }

    public void addBytesRead(long byteCount) {
        events.addBytesRead(byteCount);
    }

    /** Runs a step of a shared scan. While it is blocked, each scan of the node reports only its own progress. */
    public <T> T runScanStep(Supplier<T> step) {
        return executor.scanSteps.runStep(step);
    }

    public boolean isStopped() {
        return events.isStopped();
    }

    /** Lookups do not count, since they go on while a worker's scans hang. */
    public void recordProgress() {
        if (!request.getInteractive()) {
            events.recordProgress();
        }
    }

    @Override
    public void checkCancelled() {
        recordProgress();
        if (request.getInteractive() && InteractiveSlots.hasOverrun()) {
            events.stop(TaskEvent.newBuilder().setDemoted(true));
        }
        Runnable overrun = overrunListener;
        if (SliceTimer.hasOverrun(this) && overrun != null) {
            overrun.run();
            events.stop(TaskEvent.newBuilder());
        }
        if (isStopped()) {
            throw new SkyshardException(ErrorCode.CANCELLED, "the task was stopped");
        }
    }

    @Override
    public MemoryBudget getMemory() {
        return memory;
    }

    @Override
    public void runWithLargeGroup(long byteCount, Runnable work) {
        if (HOLDS_LARGE_GROUP.isBound()) {
            work.run();
            return;
        }
        InteractiveSlots.releaseSlot();
        try (var _ =
                permits.acquirePermits(executor.largeGroupMemory, Math.toIntExact(Math.ceilDiv(byteCount, 1 << 20)))) {
            ScopedValue.where(HOLDS_LARGE_GROUP, true).run(work);
        }
    }

    @Override
    public void runWithWideRow(long rowBytes, Runnable work) {
        permits.wideRows.runWithRow(rowBytes, work);
    }

    @Override
    public DimensionCache getDimensionCache() {
        return executor.dimensionCache;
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
        return inputs.openInput(stageId, partition);
    }

    @Override
    public BatchSource openResultRows(int unit) {
        return inputs.openResultRows(unit);
    }

    @Override
    public Set<String> listModels() {
        return request.getModelRowsMap().keySet();
    }

    @Override
    public BatchSource openModel(String hash) {
        return executor.getFetcher().openStoredRows(request.getModelRowsOrThrow(hash));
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
    public boolean joinsByChunk(int stageId) {
        return !request.getInteractive() && request.getInputsOrThrow(stageId).getRouted();
    }

    @Override
    public ChunkRouter getChunkRouter() {
        return executor.tables.getChunkRouter(request);
    }
}
