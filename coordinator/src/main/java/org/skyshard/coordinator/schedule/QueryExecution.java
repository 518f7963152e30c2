package org.skyshard.coordinator.schedule;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.protocol.ExecutionSnapshot;
import org.skyshard.exchange.Failures;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.TaskEvent;
import org.skyshard.plan.Stage;
import org.skyshard.plan.Stages;

/**
 * The state machine that runs one plan to completion. It has no thread, clock or socket of its own: one driver thread
 * feeds it events and calls {@link #advance} regularly. A method that throws ends the execution; the driver then calls
 * {@link #cancel}.
 *
 * <p>Invariants: a stage has tasks only while all its inputs are complete, and every accepted partial derives from the
 * currently accepted partials of its stage's inputs. The second holds because revoking a partial resets all stages
 * downstream of it. That matters when a rerun may give other rows, as a LIMIT without ORDER BY does. The
 * exception is a stage that only reads an upload or VALUES, whose rerun is known to give the same rows.
 */
public final class QueryExecution {
    private final QuerySpecification query;
    private final SchedulerSettings settings;
    private final SchedulerEnvironment environment;
    private final List<StageExecution> stages = new ArrayList<>();
    private final ExecutionCounters counters = new ExecutionCounters();
    private final TaskDispatcher dispatcher;
    private final ChunkBalancer balancer;
    private final long startNanos;
    private long ledgerVersion;
    private long advanceNanos;

    /** Starts from the snapshot, which is the default instance for a new query. */
    public QueryExecution(
            QuerySpecification query,
            SchedulerSettings settings,
            SchedulerEnvironment environment,
            ExecutionSnapshot snapshot) {
        this.query = query;
        this.settings = settings;
        this.environment = environment;
        this.startNanos = environment.getNanos();
        this.advanceNanos = startNanos;
        this.dispatcher = new TaskDispatcher(query, settings, environment, counters);
        this.balancer = new ChunkBalancer(query, environment);
        for (Stage stage : query.plan().getStagesList()) {
            StageExecution execution = new StageExecution(stages.size(), stage, getPlannedUnits(stages.size(), stage));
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
        long nanos = environment.getNanos();
        // A pause of this process is not the workers' silence.
        boolean wasPaused = nanos - advanceNanos > settings.heartbeatTimeout().toNanos() / 2;
        advanceNanos = nanos;
        for (StageExecution stage : stages) {
            for (Task task : List.copyOf(stage.tasks)) {
                if (wasPaused) {
                    task.eventNanos = nanos;
                    task.progressNanos = nanos;
                }
                if (environment.isLost(task.getNodeId())
                        || nanos - task.eventNanos > settings.heartbeatTimeout().toNanos()
                        || nanos - task.progressNanos
                                > settings.progressTimeout().toNanos()
                        || hasStalledSinceStart(task, nanos)) {
                    abandonTask(task);
                } else if (query.interactive()) {
                    dispatcher.hedgeIfSlow(task);
                } else {
                    dispatcher.duplicateIfLast(task);
                }
            }
        }
        Predicate<Partial> isHolderLost = partial -> !partial.getHolderId().isEmpty()
                && environment.isLost(partial.getHolderId(), partial.getHolderIncarnation());
        if (stages.stream().anyMatch(stage -> isNeeded(stage) && stage.hasLostHolder(isHolderLost))) {
            revokePartials(isHolderLost);
        }
        startTasks();
    }

    /** Whether a scan has found the task's worker stalled meanwhile, so that this one need not wait for its own timeout. */
    private boolean hasStalledSinceStart(Task task, long nanos) {
        if (query.interactive()
                || nanos - task.progressNanos < settings.heartbeatTimeout().toNanos()) {
            return false;
        }
        long stallNanos = environment.getStallNanos(task.getNodeId());
        return stallNanos >= 0 && stallNanos < nanos - task.startNanos;
    }

    public void handleEvent(Task task, TaskEvent event) {
        if (!task.active) {
            return;
        }
        StageExecution stage = task.stage;
        task.eventNanos = environment.getNanos();
        if (event.getProgressCount() != task.progressCount) {
            task.progressCount = event.getProgressCount();
            task.progressNanos = task.eventNanos;
        }
        switch (event.getKindCase()) {
            case PARTIAL -> acceptPartial(task, event.getPartial());
            case RETURNED -> reassignUnits(task, event.getReturned());
            case FAILURE -> failUnits(task, task.remainingUnits, Failures.toException(event.getFailure()));
            case UNREADABLE_PARTIAL -> revokeUnreadablePartial(task, event.getUnreadablePartial());
            case DEMOTED -> throw new DemotionException();
            case KIND_NOT_SET -> {}
        }
        if (event.getLast() && task.active) {
            stage.removeTask(task);
        }
        balancer.handleEvent(task, event);
        // An assignment visits all tasks and missing units, so a scan reassigns units only in advance().
        if ((event.getKindCase() != TaskEvent.KindCase.KIND_NOT_SET || event.getLast())
                && (query.interactive() || stage.isComplete())) {
            startTasks();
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
        if (stage.accept(units, partial)) {
            ledgerVersion++;
            stage.failures.clearLosses();
            if (stage.isChunkStage() && task.remainingUnits.isEmpty() && !query.interactive()) {
                counters.recordWorkerFinish(TimeUnit.NANOSECONDS.toMillis(task.eventNanos - startNanos));
            }
            if (stage.isComplete()) {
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
                balancer.recordTransfer(units, returned.getSuccessorId());
            }
        }
    }

    private void failUnits(Task task, RoaringBitmap units, SkyshardException failure) {
        if (!failure.getCode().isRetryable()) {
            throw failure;
        }
        task.stage.failures.exclude(task.getNodeId(), units, failure);
    }

    private void revokeUnreadablePartial(Task task, String name) {
        // The consumer may be the isolated node, so its next attempt avoids it.
        task.stage.failures.avoid(task.getNodeId(), task.remainingUnits);
        countLoss(task);
        revokePartials(partial -> partial.getName().equals(name));
    }

    private void abandonTask(Task task) {
        StageExecution stage = task.stage;
        stage.removeTask(task);
        environment.reportFailure(task.getNodeId());
        counters.add("abandoned_tasks", 1);
        if (environment.getNanos() - task.progressNanos
                > settings.progressTimeout().toNanos()) {
            // A hung node still answers probes.
            stage.failures.avoid(task.getNodeId(), task.remainingUnits);
            if (stage.isChunkStage() && !query.interactive()) {
                environment.reportStall(task.getNodeId());
            }
        }
        countLoss(task);
    }

    private void countLoss(Task task) {
        StageExecution stage = task.stage;
        RoaringBitmap fatalUnits = stage.failures.countLoss(task.remainingUnits);
        ledgerVersion++;
        if (!fatalUnits.isEmpty()) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "query " + query.key().getId() + " lost its node "
                            + UnitFailures.MAXIMUM_LOSS_COUNT + " times without progress in stage " + stage.id + " at "
                            + (stage.isChunkStage() ? "chunks " : "partitions ")
                            + UnavailableUnitsException.formatUnits(fatalUnits));
        }
    }

    /** Revokes the matching partials of each stage whose output is still needed, and resets the stages that used them. */
    public void revokePartials(Predicate<Partial> isLost) {
        boolean changed = true;
        while (changed) {
            changed = false;
            for (StageExecution stage : stages.reversed()) {
                RoaringBitmap units = isNeeded(stage) ? stage.revoke(isLost) : new RoaringBitmap();
                if (!units.isEmpty()) {
                    counters.add(
                            stage.isChunkStage() ? "revoked_chunks" : "revoked_partitions", units.getCardinality());
                    resetConsumers(stage);
                    ledgerVersion++;
                    changed = true;
                }
            }
        }
    }

    private static boolean isNeeded(StageExecution stage) {
        return stage.consumers.isEmpty() || stage.consumers.stream().anyMatch(consumer -> !consumer.isComplete());
    }

    private void resetConsumers(StageExecution producer) {
        boolean[] reset = new boolean[stages.size()];
        reset[producer.id] = true;
        for (StageExecution stage : stages.subList(producer.id + 1, stages.size())) {
            if (stage.inputs.stream().anyMatch(input -> reset[input.id])) {
                stage.cancelTasks();
                stage.blocked = false;
                // A rerun gives the same rows, so an upload that dies with its coordinator costs no accepted chunk.
                if (!Stages.isRepeatable(producer.stage) || producer.stage.getKind() != Stage.Kind.SINGLE) {
                    reset[stage.id] = true;
                    stage.revoke(_ -> true);
                }
            }
        }
    }

    private void startTasks() {
        for (StageExecution stage : stages) {
            if (stage.needsAssignment
                    && !stage.isComplete()
                    && isNeeded(stage)
                    && stage.inputs.stream().allMatch(StageExecution::isComplete)) {
                dispatcher.assignUnits(stage);
            }
        }
    }

    public boolean isComplete() {
        return stages.getLast().isComplete();
    }

    /** Returns the partials whose concatenation is the result. Requires {@link #isComplete}. */
    public List<Partial> getResult() {
        return stages.getLast().getOutput();
    }

    /** Cancels all running tasks. */
    public void cancel() {
        stages.forEach(StageExecution::cancelTasks);
    }

    /** Returns a number that changes whenever the snapshot would. */
    public long getLedgerVersion() {
        return ledgerVersion;
    }

    public ExecutionSnapshot createSnapshot() {
        ExecutionSnapshot.Builder snapshot = ExecutionSnapshot.newBuilder().putAllCounters(counters.getValues());
        stages.forEach(stage -> snapshot.addStages(stage.createSnapshot()));
        return snapshot.build();
    }

    public ExecutionProgress getProgress() {
        long acceptedCount = 0;
        long plannedCount = 0;
        StageExecution scan = null;
        for (StageExecution stage : stages) {
            acceptedCount += stage.isComplete()
                    ? stage.getLedger().getPlannedCount()
                    : stage.getLedger().getAcceptedCount();
            plannedCount += stage.getLedger().getPlannedCount();
            if (stage.isChunkStage() && (scan == null || scan.isComplete())) {
                scan = stage;
            }
        }
        return new ExecutionProgress(
                acceptedCount,
                plannedCount,
                scan == null ? new RoaringBitmap() : scan.getLedger().getAcceptedUnits(),
                counters.getValues());
    }
}
