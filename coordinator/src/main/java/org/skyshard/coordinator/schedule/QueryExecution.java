package org.skyshard.coordinator.schedule;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.api.QueryCost;
import org.skyshard.coordinator.protocol.ExecutionSnapshot;
import org.skyshard.exchange.Failures;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.partial.UnreadablePartialException;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.TaskEvent;
import org.skyshard.plan.KeptRows;
import org.skyshard.plan.Stage;
import org.skyshard.plan.Stages;

/**
 * The state machine that runs one plan to completion. It has no thread, clock or socket of its own: one driver thread
 * feeds it events and calls {@link #advance} regularly. A method that throws ends the execution; the driver then calls
 * {@link #cancel}.
 *
 * <p>Invariants: a task starts only while all inputs of its stage are complete, and all tasks and accepted partials derive from
 * the same rows of each stage. Lost output therefore reruns without affecting its consumers, unless its rows turn out to
 * differ, as those of a LIMIT without ORDER BY can. All stages downstream of it then start again.
 */
public final class QueryExecution {
    /** The first may be another query's fault. The others are those of isolated tasks. */
    private static final int MAXIMUM_HEAP_ERROR_COUNT = 3;

    private static final int MAXIMUM_READ_FAILURE_COUNT = 30;

    /** By then each replica of a chunk has tried to read from the coordinator. */
    private static final int MAXIMUM_OWNER_READ_FAILURE_COUNT = 3;

    private final SchedulerContext context;
    private final QuerySpecification query;
    private final SchedulerSettings settings;
    private final SchedulerEnvironment environment;
    private final List<StageExecution> stages = new ArrayList<>();
    private final ExecutionCounters counters = new ExecutionCounters();
    private final TaskDispatcher dispatcher;
    private final ChunkBalancer balancer;
    private final TaskTimeouts timeouts;
    private final MaintenanceTasks maintenance;
    private final HolderMonitor holders;
    private final OutputReplicator replicator;
    private final FailureRounds heapErrors;
    private final KeptRowsMonitor keptRows;

    /** By the ID of the reading stage. */
    private final List<FailureRounds> readFailures = new ArrayList<>();

    private long lossCount;

    /** Starts from the snapshot, which is the default instance for a new query. */
    public QueryExecution(
            QuerySpecification query,
            SchedulerSettings settings,
            SchedulerEnvironment environment,
            ExecutionSnapshot snapshot) {
        this.query = query;
        this.settings = settings;
        this.environment = environment;
        long startNanos = environment.getNanos();
        this.context =
                new SchedulerContext(query, settings, environment, counters, startNanos - snapshot.getElapsedNanos());
        this.dispatcher = new TaskDispatcher(context);
        this.balancer = new ChunkBalancer(query, environment);
        this.timeouts = new TaskTimeouts(context, balancer, stages);
        this.maintenance = new MaintenanceTasks(context);
        this.holders = new HolderMonitor(context, maintenance);
        this.replicator = new OutputReplicator(context, maintenance, holders);
        this.heapErrors = new FailureRounds(snapshot.getHeapErrorCount(), startNanos);
        FailedLinks failedLinks = new FailedLinks();
        for (Stage stage : query.plan().getStagesList()) {
            StageExecution execution = new StageExecution(
                    stages.size(),
                    stage,
                    getPlannedUnits(stages.size(), stage),
                    environment.getInlineBudget(),
                    failedLinks);
            readFailures.add(new FailureRounds(0, startNanos));
            for (int inputId : Stages.getInputStages(stage)) {
                execution.inputs.add(stages.get(inputId));
                stages.get(inputId).consumers.add(execution);
            }
            if (execution.id < snapshot.getStagesCount()) {
                execution.restore(snapshot.getStages(execution.id));
                counters.add(
                        "resumed_chunks",
                        execution.isChunkStage() ? execution.getLedger().getAcceptedCount() : 0);
            }
            stages.add(execution);
        }
        snapshot.getCountersMap().forEach(counters::add);
        this.keptRows = new KeptRowsMonitor(query.plan().getKeptRowsList(), stages);
    }

    private RoaringBitmap getPlannedUnits(int stageId, Stage stage) {
        return switch (stage.getKind()) {
            case CHUNKS ->
                Objects.requireNonNull(query.stageChunks().get(stageId)).chunks();
            case PARTITIONS -> RoaringBitmap.bitmapOfRange(0, stage.getUnitCount());
            case SINGLE -> RoaringBitmap.bitmapOf(0);
            case UNRECOGNIZED -> throw new IllegalArgumentException("stage " + stageId + " has an unknown kind");
        };
    }

    /** Enforces the deadlines, revokes output whose holder is gone, and starts the tasks that can run. */
    public void advance() {
        if (!query.interactive()) {
            balancer.balanceChunks();
        }
        if (timeouts.tryBeginCheck()) {
            checkTasks();
            scheduleStages();
        } else if (stages.stream()
                .anyMatch(stage -> stage.needed
                        && stage.needsAssignment
                        && stage.hasCompleteInputs()
                        && !keptRows.isDeferred(stage))) {
            scheduleStages();
        }
    }

    private void checkTasks() {
        for (Task task : maintenance.listTasks()) {
            if (timeouts.hasTimedOut(task)) {
                abandonTask(task);
            }
        }
        for (StageExecution stage : stages) {
            for (Task task : List.copyOf(stage.tasks)) {
                if (timeouts.hasTimedOut(task)) {
                    abandonTask(task);
                } else if (query.interactive()) {
                    dispatcher.hedgeIfSlow(task);
                } else {
                    dispatcher.duplicateIfLast(task);
                }
            }
        }
    }

    /** Includes the executions that this one continues. */
    public QueryCost getCost() {
        return counters.getCost();
    }

    public void handleEvent(Task task, TaskEvent event) {
        counters.add(QueryCost.PROCESSOR_COUNTER, event.getProcessorNanos());
        counters.add(QueryCost.BYTES_COUNTER, event.getBytesRead());
        if (!task.active) {
            return;
        }
        StageExecution stage = task.stage;
        task.eventNanos = environment.getNanos();
        task.stalled = event.getStalled();
        if (event.getProgressCount() != task.progressCount || task.awaitsIsolation) {
            task.awaitsIsolation &= !event.getStarted();
            task.progressCount = event.getProgressCount();
            task.progressNanos = task.eventNanos;
        }
        if (maintenance.containsTask(task)) {
            if (event.getLast()) {
                maintenance.endTask(task, event.getMaintained().getPartialsList());
            }
            if (event.hasMaintained()) {
                scheduleStages();
            }
            return;
        }
        switch (event.getKindCase()) {
            case PARTIAL -> acceptPartial(task, event.getPartial());
            case RETURNED -> reassignUnits(task, event.getReturned());
            case FAILURE -> failTask(task, event);
            case UNREADABLE_PARTIAL -> handleUnreadableInput(task, event);
            case DEMOTED -> throw new DemotionException();
            case MAINTAINED, KIND_NOT_SET -> {}
        }
        if (event.getLast() && task.active) {
            stage.removeTask(task);
        }
        balancer.handleEvent(task, event);
        // An assignment visits all tasks and missing units, so a scan reassigns units only in advance().
        if ((event.getKindCase() != TaskEvent.KindCase.KIND_NOT_SET || event.getLast())
                && (query.interactive() || stage.isComplete())) {
            scheduleStages();
        }
    }

    /**
     * Handles the end of a task's connection before its last event. A scan's units are reassigned by the next
     * {@link #advance}, once for all the tasks that ended meanwhile.
     */
    public void handleDisconnect(Task task) {
        if (task.active) {
            abandonTask(task);
            if (query.interactive()) {
                advance();
            }
        }
    }

    private void acceptPartial(Task task, Partial partial) {
        StageExecution stage = task.stage;
        RoaringBitmap units = UnitSets.decode(partial.getUnits());
        task.remainingUnits.andNot(units);
        task.producedUnitCount += units.getCardinality();
        task.partialNanos = task.eventNanos;
        stage.reserveInlineBytes(task, Math.max(0, task.reservedInlineBytes - StageExecution.getInlineBytes(partial)));
        if (stage.accept(units, partial)) {
            stage.exclusionsRetried = false;
            stage.failures.clearLosses();
            stage.failures.endIsolation(task.remainingUnits);
            if (stage.isChunkStage() && !query.interactive()) {
                counters.recordPartial(stage, task.getNodeId(), TimeUnit.NANOSECONDS.toMillis(getElapsedNanos()));
            }
            if (stage.isComplete()) {
                stage.completionElapsedNanos = getElapsedNanos();
                stage.cancelTasks();
            }
        } else {
            counters.add("rejected_partials", 1);
            stage.needsAssignment = true;
        }
    }

    private void reassignUnits(Task task, TaskEvent.ReturnedUnits returned) {
        RoaringBitmap units = RoaringBitmap.and(UnitSets.decode(returned.getUnits()), task.remainingUnits);
        task.remainingUnits.andNot(units);
        task.stage.needsAssignment = true;
        if (returned.hasFailure()) {
            failUnits(task, units, Failures.toException(returned.getFailure()));
        } else if (!returned.getSuccessorId().isEmpty()) {
            dispatcher.transferChunks(task.stage, units, returned.getSuccessorId());
            if (returned.getLasting()) {
                balancer.recordMove(task, units, returned.getSuccessorId());
            }
        }
    }

    private void failUnits(Task task, RoaringBitmap units, SkyshardException failure) {
        UnitFailures failures = task.stage.failures;
        if (failure.getCode().isRetryable()) {
            failures.exclude(task.getNodeId(), units, failure);
        } else if (failure.getCode().mayBeLocal() && failures.tryRetryError(task.getNodeId())) {
            failures.exclude(task.getNodeId(), task.stage.getLedger().getMissingUnits(), failure);
        } else {
            throw failure;
        }
    }

    private void failTask(Task task, TaskEvent event) {
        if (!event.getHeapExhausted()) {
            failUnits(task, task.remainingUnits, Failures.toException(event.getFailure()));
            return;
        }
        counters.add("heap_errors", 1);
        lossCount++;
        task.stage.failures.avoid(task.getNodeId(), task.remainingUnits);
        task.stage.failures.isolateUnits(task.remainingUnits);
        // A task that has delivered a partial is not isolated, so the error may be another query's fault.
        if (task.partialNanos == task.startNanos
                && heapErrors.countFailure(task, task.eventNanos) >= MAXIMUM_HEAP_ERROR_COUNT) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "stage " + task.stage.id + " of query " + query.key().getId() + " needs more memory than "
                            + task.getNodeId() + " has: it exhausted the heap in " + MAXIMUM_HEAP_ERROR_COUNT
                            + " attempts");
        }
    }

    private void handleUnreadableInput(Task task, TaskEvent event) {
        SkyshardException cause = Failures.toException(event.getUnreadableCause());
        if (cause.getCode() != ErrorCode.CORRUPT_DATA) {
            // The consumer may be the partitioned node, so its next attempt avoids it.
            task.stage.failures.avoid(task.getNodeId(), task.remainingUnits);
        }
        for (StageExecution input : task.stage.inputs) {
            boolean isOwnerUnreachable = false;
            for (HeldPartials held : input.listHolders()) {
                if (cause.getCode() != ErrorCode.CORRUPT_DATA
                        && held.partialsByName.containsKey(event.getUnreadablePartial())) {
                    isOwnerUnreachable = held.holder.id().equals(environment.getLocalNodeId());
                    if (!isOwnerUnreachable) {
                        holders.recordFailedLink(input, held, task);
                    }
                }
            }
            if (holders.reportUnreadable(input, event.getUnreadablePartial(), cause.getCode(), task.startNanos)) {
                countReadFailure(task, input, cause, isOwnerUnreachable);
            }
        }
    }

    private void countReadFailure(
            Task task, StageExecution input, SkyshardException cause, boolean isOwnerUnreachable) {
        int roundCount = readFailures.get(task.stage.id).countFailure(task, task.eventNanos);
        // A job continues from its ledgers, whereas a synchronous query would start again.
        boolean mayMove = query.key().getEpoch() > 0
                || getElapsedNanos() > settings.unavailableGrace().toNanos();
        if (isOwnerUnreachable
                && roundCount >= (mayMove ? MAXIMUM_OWNER_READ_FAILURE_COUNT : MAXIMUM_READ_FAILURE_COUNT)) {
            throw new UnreachableOwnerException(environment.getLocalNodeId(), input.id, cause);
        }
        if (roundCount >= MAXIMUM_READ_FAILURE_COUNT) {
            throw new SkyshardException(
                    ErrorCode.CHUNKS_UNAVAILABLE,
                    "query " + query.key().getId() + " could not read the output of stage " + input.id + " in "
                            + MAXIMUM_READ_FAILURE_COUNT + " attempts: " + cause.getMessage());
        }
    }

    /** Makes the execution incomplete until the partial's holder has checked it, or its units have rerun. */
    public void handleUnreadableResult(UnreadablePartialException failure) {
        holders.reportUnreadable(
                stages.getLast(),
                failure.getPartialName(),
                failure.getReadFailure().getCode(),
                environment.getNanos());
    }

    private void abandonTask(Task task) {
        environment.reportFailure(task.getNodeId());
        if (maintenance.containsTask(task)) {
            maintenance.endTask(task, List.of());
            return;
        }
        StageExecution stage = task.stage;
        stage.removeTask(task);
        counters.add("abandoned_tasks", 1);
        if (environment.getNanos() - task.progressNanos
                > settings.progressTimeout().toNanos()) {
            // A hung node still answers probes.
            stage.failures.avoid(task.getNodeId(), task.remainingUnits);
            if (stage.isChunkStage() && !query.interactive()) {
                environment.reportStall(task.getNodeId());
            }
        }
        if (!task.awaitsIsolation) {
            countLoss(task);
        }
    }

    private void countLoss(Task task) {
        StageExecution stage = task.stage;
        RoaringBitmap fatalUnits = stage.failures.countLoss(task.remainingUnits);
        lossCount++;
        if (!fatalUnits.isEmpty()) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "query " + query.key().getId() + " lost its node "
                            + UnitFailures.MAXIMUM_LOSS_COUNT + " times without progress in stage " + stage.id + " at "
                            + (stage.isChunkStage() ? "chunks " : "partitions ")
                            + UnavailableUnitsException.formatUnits(fatalUnits));
        }
    }

    private void scheduleStages() {
        for (StageExecution stage : stages.reversed()) {
            stage.needed = stage.consumers.isEmpty()
                    || stage.consumers.stream().anyMatch(consumer -> consumer.needed && !consumer.isComplete());
            holders.inspectHolders(stage);
            replicator.replicateOutput(stage);
        }
        for (StageExecution stage : stages) {

            resetConsumersIfChanged(stage);
            if (!stage.needed) {
                stage.cancelTasks();
            } else if (stage.needsAssignment && !stage.isComplete() && !keptRows.isDeferred(stage)) {
                if (stage.inputs.stream().allMatch(this::isConsumable)) {
                    if (stage.firstElapsedNanos == 0 && stage.getLedger().getAcceptedCount() == 0) {
                        stage.firstElapsedNanos = getElapsedNanos();
                    }
                    dispatcher.assignUnits(stage);
                    // Skipping the chunks without routed rows can complete it.
                    resetConsumersIfChanged(stage);
                } else {
                    stage.blocked = false;
                }
            }
        }
    }

    private void resetConsumersIfChanged(StageExecution producer) {
        if (!producer.isComplete() || producer.getRowChecksum() == producer.consumedChecksum) {
            return;
        }
        producer.consumedChecksum = producer.getRowChecksum();
        boolean[] reset = new boolean[stages.size()];
        reset[producer.id] = true;
        for (StageExecution stage : stages.subList(producer.id + 1, stages.size())) {
            if (stage.inputs.stream().anyMatch(input -> reset[input.id])) {
                reset[stage.id] = true;
                stage.cancelTasks();
                stage.blocked = false;
                counters.add(
                        stage.isChunkStage() ? "reset_chunks" : "reset_partitions",
                        stage.getLedger().getAcceptedCount());
                stage.revoke(_ -> true);
            }
        }
    }

    private boolean isConsumable(StageExecution stage) {
        return stage.isComplete() && (stage.copiedNames.isEmpty() || !stage.isBroadcast()) && holders.isReadable(stage);
    }

    /** Returns true if tasks are running, and none of them on this coordinator. */
    public boolean isWaitingForWorkers() {
        List<Task> tasks =
                stages.stream().flatMap(stage -> stage.tasks.stream()).toList();
        return !tasks.isEmpty()
                && tasks.stream().noneMatch(task -> task.getNodeId().equals(environment.getLocalNodeId()));
    }

    public boolean isComplete() {
        return isConsumable(stages.getLast());
    }

    /** Returns true if the query must continue from its snapshot, with a plan for {@link #listKeptRows}. */
    public boolean needsNewPlan() {
        return keptRows.needsNewPlan();
    }

    public List<KeptRows> listKeptRows() {
        return keptRows.listOutcomes();
    }

    /** Returns the partials whose concatenation is the result. Requires {@link #isComplete}. */
    public List<Partial> getResult() {
        return stages.getLast().getOutput();
    }

    /** Cancels all running tasks, and releases the memory that the execution has reserved. */
    public void cancel() {
        maintenance.listTasks().forEach(Task::stopTask);
        stages.forEach(StageExecution::releaseResources);
    }

    /** Returns a number that changes whenever the snapshot would. */
    public long getLedgerVersion() {
        return lossCount
                + stages.stream().mapToLong(StageExecution::getLedgerVersion).sum();
    }

    public ExecutionSnapshot createSnapshot() {
        ExecutionSnapshot.Builder snapshot = ExecutionSnapshot.newBuilder()
                .putAllCounters(counters.getValues())
                .setElapsedNanos(getElapsedNanos())
                .setHeapErrorCount(heapErrors.getRoundCount());
        stages.forEach(stage -> snapshot.addStages(stage.createSnapshot()));
        return snapshot.build();
    }

    /** Returns the time for which the query has executed, under all its owners. */
    public long getElapsedNanos() {
        return context.getElapsedNanos();
    }

    public ExecutionProgress getProgress() {
        long acceptedCount = 0;
        long plannedCount = 0;
        StageExecution scan = null;
        for (StageExecution stage : stages) {
            acceptedCount += stage.isComplete() || !stage.needed
                    ? stage.getLedger().getPlannedCount()
                    : stage.getLedger().getAcceptedCount();
            plannedCount += stage.getLedger().getPlannedCount();
            if (stage.isChunkStage() && (scan == null || scan.isComplete() || !scan.needed)) {
                scan = stage;
            }
        }
        return new ExecutionProgress(
                acceptedCount,
                plannedCount,
                getElapsedNanos(),
                CompletionEstimator.estimateRemainingNanos(stages, query.stageChunks(), getElapsedNanos()),
                stages.stream()
                        .filter(stage -> stage.blocked && stage.needed && !stage.isComplete())
                        .map(stage -> stage.blockedReason)
                        .findFirst()
                        .orElse(""),
                scan == null ? new RoaringBitmap() : scan.getLedger().getAcceptedUnits(),
                counters.getValues());
    }
}
