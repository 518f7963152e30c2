package org.skyshard.coordinator.schedule;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.schedule.UnitAssigner.Assignment;
import org.skyshard.exchange.ChunkLedger;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.TaskRequest;
import org.skyshard.plan.Stages;

/** Starts a query's tasks: first attempts, retries, hedges, and takeovers from slow workers. */
final class TaskDispatcher {
    /** An interactive stage that needs only some rows tries this many chunks before it becomes a scan. */
    private static final int PROBED_CHUNK_COUNT = 4;

    private static final int MAXIMUM_INTERACTIVE_CHUNK_COUNT = 64;

    private static final int RETRIES_PER_GRACE_PERIOD = 60;

    /** An assignment visits every missing chunk, and rarely succeeds unless a worker has returned. */
    private static final int UNCHANGED_RETRIES_PER_ASSIGNMENT = 10;

    /** In a scan that has run longer, only a task without a partial for this share of the elapsed time is duplicated. */
    private static final long SHORT_SCAN_NANOS = TimeUnit.SECONDS.toNanos(15);

    private static final int ELAPSED_PER_SILENCE = 20;

    /** A task is very late once it has been among the last for this time, and for this share of its scan's time. */
    private static final long MINIMUM_VERY_LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    private static final int ELAPSED_PER_LATENESS = 8;

    private final SchedulerContext context;
    private final QuerySpecification query;
    private final SchedulerSettings settings;
    private final SchedulerEnvironment environment;
    private final ExecutionCounters counters;
    private final UnitAssigner assigner;

    TaskDispatcher(SchedulerContext context) {
        this.context = context;
        this.query = context.query();
        this.settings = context.settings();
        this.environment = context.environment();
        this.counters = context.counters();
        this.assigner = new UnitAssigner(query, environment);
    }

    /** Starts tasks for the missing units that have none. Throws once some have had no node for the grace period. */
    void assignUnits(StageExecution stage) {
        if (stage.blocked && !query.interactive() && !isRetryDue(stage)) {
            return;
        }
        counters.add("skipped_scans", stage.skipScanWithoutInput() ? 1 : 0);
        stage.skipUnroutedChunks();
        RoaringBitmap units = stage.getUnassignedUnits();
        boolean isLookup = query.interactive()
                && stage.isChunkStage()
                && Objects.requireNonNull(query.stageChunks().get(stage.id)).isLookup();
        if (query.interactive()
                && !Stages.getRoutedInputs(stage.stage).isEmpty()
                && units.getCardinality() > StageChunks.MAXIMUM_LOOKUP_CHUNK_COUNT) {
            throw new DemotionException();
        }
        boolean probing = query.interactive()
                && stage.isChunkStage()
                && stage.stage.hasRowLimit()
                && !isLookup
                && stage.getLedger().getPlannedCount() > MAXIMUM_INTERACTIVE_CHUNK_COUNT;
        if (probing) {
            if (!stage.tasks.isEmpty()) {
                return;
            }
            if (stage.getLedger().getAcceptedCount() >= PROBED_CHUNK_COUNT) {
                throw new DemotionException();
            }
            units = units.limit(stage.getLedger().getAcceptedCount() == 0 ? 1 : PROBED_CHUNK_COUNT);
        }
        Assignment assignment = assigner.assign(stage, units, _ -> true);
        stage.formerWorkersByChunk = null;
        boolean blocked = !assignment.unassignedUnits().isEmpty();
        SkyshardException cause = blocked ? stage.failures.findCause(assignment.unassignedUnits()) : null;
        if (cause != null && !cause.getCode().isRetryable()) {
            // No other node can show that the error was local.
            throw cause;
        }
        if (blocked && !stage.stage.hasRowLimit()) {
            // The stage cannot complete until more workers return, so a failover would only overload the first ones.
            assignment.removeDisplacedChunks();
        }
        recordDisplacedChunks(stage, assignment);
        boolean deferred = deferRoutedChunks(stage, assignment.unitsByNode());
        startTasks(stage, assignment.unitsByNode());
        if (stage.isChunkStage() && !query.interactive()) {
            startTrials(stage, units);
        }
        if (probing && blocked) {
            throw new DemotionException();
        }
        stage.needsAssignment = probing || blocked || deferred;
        if (blocked && !stage.blocked) {
            stage.blockedNanos = environment.getNanos();
            stage.retryNanos = stage.blockedNanos;
            stage.unchangedRetryCount = 0;
            stage.graceNanos = context.getGraceNanos();
        }
        stage.blocked = blocked;
        if (blocked) {
            stage.blockedReason = cause != null
                    ? cause.getMessage()
                    : "no reachable worker can run "
                            + assignment.unassignedUnits().getCardinality()
                            + (stage.isChunkStage() ? " chunks" : " units");
            checkGracePeriod(stage, assignment.unassignedUnits());
        }
    }

    private void recordDisplacedChunks(StageExecution stage, Assignment assignment) {
        assignment
                .displacedChunks()
                .forEach((failover, chunks) -> environment
                        .getWorkerLoads()
                        .getDisplacedChunks()
                        .addChunks(
                                failover.workerId(),
                                new DisplacedChunks.Location(
                                        query.getSource(stage).getManifestHash(), failover.peerId()),
                                chunks,
                                environment.getNanos()));
    }

    /**
     * Reduces an assignment so that each worker holds the routed rows of at most two bounded tasks, since a spilled join table
     * would spill the scanned rows too. Returns true if chunks remain for later tasks.
     */
    private static boolean deferRoutedChunks(StageExecution stage, Map<String, RoaringBitmap> unitsByNode) {
        int chunkLimit = stage.getMaximumTaskChunkCount();
        if (chunkLimit >= stage.getLedger().getPlannedCount()) {
            return false;
        }
        boolean deferred = false;
        for (Map.Entry<String, RoaringBitmap> entry : unitsByNode.entrySet()) {
            if (entry.getValue().getCardinality() > chunkLimit) {
                boolean isBusy = stage.hasTaskOn(entry.getKey());
                entry.setValue(entry.getValue().limit(isBusy ? 0 : chunkLimit));
                deferred = true;
            }
        }
        unitsByNode.values().removeIf(RoaringBitmap::isEmpty);
        return deferred;
    }

    /** Gives each stalled worker a copy of one chunk's work, for which no query waits. */
    private void startTrials(StageExecution stage, RoaringBitmap chunks) {
        for (String workerId : environment.listStalledWorkers()) {
            RoaringBitmap trialChunks = RoaringBitmap.and(chunks, assigner.getUsableChunks(stage, workerId))
                    .limit(1);
            if (!trialChunks.isEmpty()) {
                environment.startTrial(
                        workerId,
                        () -> new TaskRequests(context, stage, 1).createRequest(trialChunks, new RoaringBitmap()),
                        settings.progressTimeout());
            }
        }
    }

    /**
     * A blocked scan is not assigned while more workers keep returning. Each chunk would go to whichever replica returned
     * first, which loads the workers unevenly and differs between queries that could share their reads.
     */
    private boolean isRetryDue(StageExecution stage) {
        long nanos = environment.getNanos();
        long graceNanos = stage.graceNanos;
        if (nanos - stage.retryNanos < settings.unavailableGrace().toNanos() / RETRIES_PER_GRACE_PERIOD) {
            return false;
        }
        int previousCount = stage.reachableWorkerCount;
        stage.retryNanos = nanos;
        stage.reachableWorkerCount = environment.getReachableWorkers().size();
        if (nanos - stage.blockedNanos > graceNanos) {
            return true;
        }
        if (stage.reachableWorkerCount > previousCount) {
            stage.unchangedRetryCount = 0;
            return false;
        }
        return stage.unchangedRetryCount++ % UNCHANGED_RETRIES_PER_ASSIGNMENT == 0;
    }

    private void checkGracePeriod(StageExecution stage, RoaringBitmap units) {
        long blockedNanos = environment.getNanos() - stage.blockedNanos;
        long graceNanos = stage.graceNanos;
        if (blockedNanos > graceNanos / 2 && !stage.exclusionsRetried) {
            // A corrupt replica may have been repaired, or a full disk freed.
            stage.exclusionsRetried = true;
            stage.failures.clearExclusions();
        } else if (blockedNanos > graceNanos) {
            throw UnavailableUnitsException.create(query, stage, units);
        }
    }

    /**
     * Duplicates a slow interactive task on other nodes. The ledger keeps whichever result arrives first. Units whose
     * duplicate has failed, or had no node, are hedged again at the delay that ignores the budget.
     */
    void hedgeIfSlow(Task task) {
        long ageNanos = environment.getNanos() - task.hedgeNanos;
        long delayNanos = settings.hedgeDelay().toNanos();
        if (ageNanos < delayNanos
                || !task.stage.hasCompleteInputs()
                || task.getNodeId().equals(environment.getLocalNodeId())) {
            return;
        }
        boolean withinBudget = !task.reportedSlow && environment.reportSlowTask(task.getNodeId());
        task.reportedSlow = true;
        if (withinBudget || ageNanos >= 10 * delayNanos) {
            task.hedgeNanos = environment.getNanos();
            StageExecution stage = task.stage;
            RoaringBitmap units =
                    RoaringBitmap.and(task.remainingUnits, stage.getLedger().getMissingUnits());
            // A later task is hedged in its own turn.
            stage.tasks.stream()
                    .filter(other -> other.startNanos - task.startNanos > 0)
                    .forEach(other -> units.andNot(other.remainingUnits));
            Assignment assignment = assigner.assign(
                    stage,
                    units,
                    node -> stage.tasks.stream()
                            .noneMatch(other -> other.getNodeId().equals(node)
                                    && RoaringBitmap.intersects(other.remainingUnits, units)));
            counters.add("hedged_tasks", assignment.unitsByNode().size());
            startTasks(stage, assignment.unitsByNode());
        }
    }

    /**
     * Duplicates the last chunks of a scan on idle replicas, or on any once the task is very late, since a slow worker cannot yield the ones that it has begun. The
     * ledger keeps whichever result arrives first.
     */
    void duplicateIfLast(Task task) {
        StageExecution stage = task.stage;
        ChunkLedger<Partial> ledger = stage.getLedger();
        if (task.hedged
                || !stage.isChunkStage()
                || 100L * ledger.getAcceptedCount() < (100L - settings.duplicatedPercent()) * ledger.getPlannedCount()
                || !stage.hasCompleteInputs()) {
            return;
        }
        // The first call only notes the task, so that one that is about to finish is left alone.
        if (!task.reportedSlow) {
            task.reportedSlow = true;
            task.hedgeNanos = environment.getNanos();
            return;
        }
        long nanos = environment.getNanos();
        long elapsedNanos = context.getElapsedNanos();
        if (elapsedNanos > SHORT_SCAN_NANOS && nanos - task.partialNanos < elapsedNanos / ELAPSED_PER_SILENCE) {
            return;
        }
        boolean isVeryLate = nanos - task.hedgeNanos
                > Math.max(MINIMUM_VERY_LATE_NANOS, (nanos - stage.startNanos) / ELAPSED_PER_LATENESS);
        Assignment assignment = assigner.assign(
                stage,
                RoaringBitmap.and(task.remainingUnits, ledger.getMissingUnits()),
                node -> (isVeryLate || environment.getWorkerLoads().estimateBacklogNanos(node, nanos) == 0)
                        && !stage.hasTaskOn(node)
                        && !stage.failedLinks.isAvoided(node));
        if (assignment.unassignedUnits().isEmpty()) {
            task.hedged = true;
            counters.add("duplicated_chunks", task.remainingUnits.getCardinality());
            stage.startedUnits.andNot(task.remainingUnits);
            startTasks(stage, assignment.unitsByNode()).forEach(duplicate -> duplicate.hedged = true);
        }
    }

    /** Moves yielded chunks to the worker that should take them. Any that it cannot run are assigned as usual. */
    void transferChunks(StageExecution stage, RoaringBitmap chunks, String successorId) {
        RoaringBitmap transferred = RoaringBitmap.and(chunks, assigner.getUsableChunks(stage, successorId));
        if (environment.isReachable(successorId) && !transferred.isEmpty() && stage.hasCompleteInputs()) {
            counters.add("transferred_chunks", transferred.getCardinality());
            stage.startedUnits.andNot(transferred);
            environment.getWorkerLoads().getOffers().chargeTransferTask(environment.getNanos());
            startTasks(stage, Map.of(successorId, transferred));
        }
    }

    private List<Task> startTasks(StageExecution stage, Map<String, RoaringBitmap> unitsByNode) {
        List<Task> tasks = new ArrayList<>();
        stage.startNanos = stage.startedUnits.isEmpty() ? environment.getNanos() : stage.startNanos;
        TaskRequests requests = new TaskRequests(context, stage, unitsByNode.size() + stage.tasks.size());
        unitsByNode.forEach((nodeId, units) -> {
            counters.add(
                    stage.isChunkStage() ? "rerun_chunks" : "rerun_partitions",
                    RoaringBitmap.andCardinality(stage.startedUnits, units));
            UnitSets.addUnits(stage.startedUnits, units);
            Task task = new Task(stage, nodeId, units, environment.getNanos());
            if (stage.isChunkStage() && !query.interactive()) {
                ChunkReplicas replicas = query.getSource(stage).replicas();
                units.stream()
                        .filter(chunk -> replicas.getWorkers(chunk).indexOf(nodeId) != 0)
                        .forEach(task.movedChunks::add);
            }
            stage.addTask(task);
            tasks.add(task);
            TaskRequest request = requests.createRequest(units, task.movedChunks);
            task.awaitsIsolation = request.getIsolated();
            counters.add("coalesced_partitions", request.getCoalescesUnits() ? units.getCardinality() : 0);
            stage.reserveInlineBytes(task, query.interactive() ? 0 : request.getInlineByteLimit());
            task.cancellation = environment.startTask(task, request);
        });
        return tasks;
    }
}
