package org.skyshard.coordinator.query;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.PollingScheduler;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.release.PinnedRelease;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.api.QueryTrace;
import org.skyshard.coordinator.assignment.ScanAssignment;
import org.skyshard.coordinator.node.NodeHealth;
import org.skyshard.coordinator.protocol.ExecutionSnapshot;
import org.skyshard.coordinator.query.RpcEnvironment.Notification;
import org.skyshard.coordinator.schedule.DemotionException;
import org.skyshard.coordinator.schedule.ExecutionProgress;
import org.skyshard.coordinator.schedule.InlineBudget;
import org.skyshard.coordinator.schedule.PreviewPlan;
import org.skyshard.coordinator.schedule.QueryExecution;
import org.skyshard.coordinator.schedule.QuerySpecification;
import org.skyshard.coordinator.schedule.SchedulerSettings;
import org.skyshard.coordinator.schedule.StageChunks;
import org.skyshard.coordinator.schedule.WorkerLoads;
import org.skyshard.exchange.AdmissionQueue;
import org.skyshard.exchange.memory.CoordinatorMemory;
import org.skyshard.exchange.partial.UnreadablePartialException;
import org.skyshard.exchange.protocol.QueryKey;
import org.skyshard.exchange.protocol.TaskEvent;
import org.skyshard.exchange.task.TaskExecutor;
import org.skyshard.ingest.partition.ReleaseRouter;
import org.skyshard.plan.KeptRows;
import org.skyshard.plan.PlanRevisions;
import org.skyshard.planner.api.PlannedQuery;
import org.skyshard.planner.api.TableChange;

/** Runs prepared queries on the calling thread: prunes, classifies, admits and drives them. Thread-safe. */
public final class QueryRunner {
    private static final long MINIMUM_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long SCAN_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final Duration ARCHIVE_FETCH_TIME = Duration.ofMinutes(1);
    private static final Duration SCAN_GRACE_PER_WORKER = Duration.ofMillis(120);
    private static final int CONCURRENT_INDEX_REQUEST_COUNT = 16;

    private static final int MINIMUM_INTERACTIVE_JOB_COUNT = 24;
    private static final int INTERACTIVE_JOBS_PER_WORKER = 2;

    private final NodeConfiguration configuration;
    private final Counters counters;
    private final Membership membership;
    private final RpcChannels channels;
    private final NodeHealth health;
    private final TaskExecutor localExecutor;
    private final AttachedTables attachedTables;
    private final PartialLeases leases;
    private final AdmissionQueue admission;

    /** No connection limits interactive jobs, of which a burst would overload the workers' interactive priority classes. */
    private final AdmissionQueue interactiveJobs;

    private final SchedulerSettings settings;
    private final Duration archiveGrace;
    private final QueryRegistry registry;
    private final ChunkSelector chunkSelector;
    private final ScanAssignment assignment;
    private final WorkerLoads workerLoads;
    private final LookupLoads lookupLoads;
    private final InlineBudget inlineBudget;
    private final ExhaustedScans exhaustedScans = new ExhaustedScans();
    private final AtomicLong scanSequence = new AtomicLong();
    private final IdLocator bulkLocator;
    private final HedgeDelay.ByCost hedgeDelays;
    /** Virtual threads are not preempted, so scans may occupy only some of their carriers. */
    private final Semaphore scanStepPermits;

    private final LongAdder interactiveCount;
    private final LongAdder scanCount;

    public QueryRunner(
            NodeConfiguration configuration,
            CoordinatorMemory memory,
            Counters counters,
            Membership membership,
            RpcChannels channels,
            NodeHealth health,
            TaskExecutor localExecutor,
            AttachedTables attachedTables,
            PartialLeases leases,
            AdmissionQueue admission,
            ScanAssignment assignment) {
        this.assignment = assignment;
        this.workerLoads = new WorkerLoads(assignment.getOwners());
        this.configuration = configuration;
        this.counters = counters;
        this.membership = membership;
        this.channels = channels;
        this.health = health;
        this.localExecutor = localExecutor;
        this.attachedTables = attachedTables;
        this.leases = leases;
        this.admission = admission;
        this.interactiveJobs = new AdmissionQueue(
                () -> Math.max(
                        MINIMUM_INTERACTIVE_JOB_COUNT,
                        INTERACTIVE_JOBS_PER_WORKER * membership.getWorkers().size()),
                Integer.MAX_VALUE);
        this.registry = new QueryRegistry(configuration.settings());
        this.inlineBudget = new InlineBudget(memory.inlinePartials);
        counters.registerGauge("inline_partial_bytes", inlineBudget::getReservedBytes);
        this.scanStepPermits = new Semaphore(Math.max(2, configuration.coreCount() / 3), true);
        this.settings = SchedulerSettings.readSettings(configuration.settings());
        this.archiveGrace =
                configuration.settings().getValue(NodeSettings.REPAIR_DELAY).plus(ARCHIVE_FETCH_TIME);
        IntSupplier workerCount = () -> membership.getWorkers().size();
        this.lookupLoads = new LookupLoads(workerCount);
        LocationCache locations = new LocationCache(memory.locationCache);
        this.chunkSelector = new ChunkSelector(
                new IdLocator(locations, channels, health, lookupLoads, settings, PriorityClass.INTERACTIVE));
        this.hedgeDelays = new HedgeDelay.ByCost(settings.hedgeDelay());
        this.bulkLocator =
                new IdLocator(locations, channels, health, new LookupLoads(workerCount), settings, PriorityClass.BULK);
        this.interactiveCount = counters.getCounter("interactive_queries");
        this.scanCount = counters.getCounter("scan_queries");
    }

    public QueryRegistry getRegistry() {
        return registry;
    }

    LookupLoads getLookupLoads() {
        return lookupLoads;
    }

    /** Requests a scan slot for a job that has already executed; see {@link ExecutionObserver#takeReservedSlot}. */
    public AdmissionQueue.Ticket reserveSlot(String user) {
        return admission.enqueueResumed(user);
    }

    /** A large cluster takes longer to restart, and its scans have more work to lose. A scan of an archived release also waits for the repair. */
    private SchedulerSettings getScanSettings(PreparedQuery query) {
        int workerCount = query.sources().listReleases().stream()
                .mapToInt(release -> release.getPlacement().getWorkerIds().size())
                .max()
                .orElse(0);
        Duration defaultGrace = Comparators.max(
                settings.unavailableGrace(),
                SCAN_GRACE_PER_WORKER
                        .multipliedBy(workerCount)
                        .plus(
                                query.sources().listReleases().stream().anyMatch(PinnedRelease::isArchived)
                                        ? archiveGrace
                                        : Duration.ZERO));
        return new SchedulerSettings(
                settings.heartbeatTimeout(),
                settings.progressTimeout(),
                Comparators.min(defaultGrace, settings.maximumUnavailableGrace()),
                settings.maximumUnavailableGrace(),
                settings.holderTimeout(),
                settings.replicationAge(),
                settings.hedgeDelay(),
                settings.duplicatedPercent());
    }

    /**
     * Runs the query from the snapshot to its end. Its partial files stay leased, after a failure too, until the caller
     * releases {@code key} in the {@link PartialLeases}.
     */
    public QueryOutput runQuery(
            QueryKey key,
            PreparedQuery query,
            ExecutionSnapshot snapshot,
            ExecutionObserver observer,
            QueryRegistry.Registration registration)
            throws InterruptedException {
        Map<Integer, StageChunks> stageChunks = chunkSelector.selectChunks(query);
        registration.getTrace().endPhase(QueryTrace.Phase.PRUNING);
        boolean interactive = QueryClassifier.isInteractive(query, stageChunks);
        Explanation explanation = new Explanation(query, stageChunks, interactive);
        if (query.mode() == PlannedQuery.Mode.EXPLAIN) {
            QueryOutput output = explanation.describePlan();
            observer.handleResult(output, ExecutionProgress.NONE);
            return output;
        }
        return runStages(new Run(key, query, stageChunks, explanation, snapshot, observer, registration), interactive);
    }

    /** The answer of {@link #runPreview}, and the share of the rows that it derives from. */
    public record Preview(QueryOutput output, double completedFraction) {}

    /**
     * Finishes a job's plan, as the separate query {@code key}, over the chunks that its snapshot has completed. The caller releases {@code key},
     * as for {@link #runQuery}.
     */
    public Preview runPreview(
            QueryKey key,
            PreparedQuery jobQuery,
            String jobId,
            ExecutionSnapshot jobSnapshot,
            ExecutionObserver observer,
            QueryRegistry.Registration registration)
            throws InterruptedException {
        PreparedQuery query =
                jobQuery.withPlan(jobQuery.plan().toBuilder().clearKeptRows().build());
        PreviewPlan preview = PreviewPlan.create(
                query.plan(),
                table -> query.sources().getRelease(table).getManifest(),
                chunkSelector.selectChunks(query),
                jobId,
                jobSnapshot,
                id -> membership.findNode(id).isPresent());
        Map<Integer, StageChunks> chunks = preview.stageChunks();
        Run run = new Run(
                key, query, chunks, new Explanation(query, chunks, false), preview.snapshot(), observer, registration);
        return new Preview(runStages(run, false), preview.completedFraction());
    }

    private QueryOutput runStages(Run run, boolean interactive) throws InterruptedException {
        QueryKey key = run.key;
        PreparedQuery query = run.query;
        run.snapshot
                .getStagesList()
                .forEach(stage -> stage.getPartialsList().forEach(partial -> leases.addPartial(key, partial)));
        attachedTables.addQuery(key, query.sources().attachedTables);
        addRouter(key, query, run.stageChunks, run.snapshot.getStagesCount() == 0);
        try {
            return run.execute(interactive);
        } catch (SkyshardException e) {
            throw CastErrors.addColumnNames(e, query.plan());
        } finally {
            attachedTables.removeQuery(key);
        }
    }

    /** With {@code recordsRows}, the router also fills the {@code rowsByChunk} of {@code stageChunks}. */
    private void addRouter(
            QueryKey key, PreparedQuery query, Map<Integer, StageChunks> stageChunks, boolean recordsRows) {
        if (query.plan().getStagesList().stream()
                .anyMatch(stage -> stage.getOutput().hasRouting())) {
            RoutingLocator locator = new RoutingLocator(bulkLocator, query.sources());
            if (recordsRows) {
                stageChunks.replaceAll((id, chunks) -> locator.recordRows(query.plan(), id, chunks));
            }
            attachedTables.addRouter(
                    key, new ReleaseRouter(query.sources().getManifests(), locator, CONCURRENT_INDEX_REQUEST_COUNT));
        }
    }

    /** Returns true if this coordinator cannot reach some registered worker. */
    public boolean hasUnreachableWorkers() {
        return health.getReachableWorkers().size() < membership.getWorkers().size();
    }

    /** Returns true if some registered worker has answered no probe for {@code query.unavailable_grace}. */
    public boolean hasSilentWorkers() {
        Set<String> silentIds = health.listSilentNodes(settings.unavailableGrace());
        return membership.getWorkers().stream().anyMatch(worker -> silentIds.contains(worker.id()));
    }

    /** The successive executions of one query, each of which continues from the last one's ledgers. */
    private final class Run {
        private final QueryKey key;
        private final ExecutionObserver observer;
        private final QueryRegistry.Registration registration;
        private PreparedQuery query;
        private Map<Integer, StageChunks> stageChunks;
        private Explanation explanation;
        private ExecutionSnapshot snapshot;

        Run(
                QueryKey key,
                PreparedQuery query,
                Map<Integer, StageChunks> stageChunks,
                Explanation explanation,
                ExecutionSnapshot snapshot,
                ExecutionObserver observer,
                QueryRegistry.Registration registration) {
            this.explanation = explanation;
            this.key = key;
            this.query = query;
            this.stageChunks = stageChunks;
            this.snapshot = snapshot;
            this.observer = observer;
            this.registration = registration;
        }

        QueryOutput execute(boolean interactive) throws InterruptedException {
            if (!interactive) {
                return executeScan();
            }
            interactiveCount.increment();
            // A DROP TABLE reads nothing, and may free the disk space that other jobs wait for.
            TableChange change = query.tableChange();
            boolean needsTicket = registration.isJob() && (change == null || change.storesRows());
            try (AdmissionQueue.Ticket ticket = needsTicket ? interactiveJobs.enqueue(query.user()) : null) {
                if (ticket != null) {
                    observer.handleInteractiveTicket(ticket);
                    registration.setQueued(true);
                    ticket.awaitAdmission();
                }
                return driveExecution(true);
            } catch (DemotionException e) {
                counters.getCounter("demoted_queries").increment();
                return executeScan();
            }
        }

        private QueryOutput executeScan() throws InterruptedException {
            PollingScheduler.moveToDefaultScheduler();
            scanCount.increment();
            long sequence = scanSequence.incrementAndGet();
            try {
                return runAttempts(sequence);
            } finally {
                exhaustedScans.removeScan(sequence);
            }
        }

        private QueryOutput runAttempts(long sequence) throws InterruptedException {
            for (int requeueCount = 0; ; ) {
                ExhaustedScans.Action action;
                try (AdmissionQueue.Ticket ticket =
                        observer.takeReservedSlot().orElseGet(() -> admission.enqueue(query.user()))) {
                    observer.handleQueued(ticket);
                    registration.setScanTicket(ticket);
                    registration.setQueued(true);
                    ticket.awaitAdmission();
                    return driveExecution(false);
                } catch (SkyshardException e) {
                    if (e.getCode() != ErrorCode.RESOURCE_EXHAUSTED) {
                        throw e;
                    }
                    observer.handleRequeued(e);
                    action = exhaustedScans.reportExhaustion(sequence);
                    if (action == ExhaustedScans.Action.RETRY_ALONE
                            && !query.retries().tryRestart()) {
                        throw e;
                    }
                }
                counters.getCounter("requeued_scans").increment();
                if (action == ExhaustedScans.Action.SUSPEND) {
                    counters.getCounter("suspended_scans").increment();
                    snapshot = ExecutionSnapshot.getDefaultInstance();
                    observer.handleSuspended(snapshot);
                    leases.release(key);
                    exhaustedScans.awaitResumption(sequence);
                }
                Thread.sleep(Duration.ofSeconds(1L << requeueCount));
                requeueCount = action == ExhaustedScans.Action.RETRY_ALONE ? requeueCount + 1 : 0;
            }
        }

        private QueryOutput driveExecution(boolean interactive) throws InterruptedException {
            observer.handleAdmitted();
            registration.setQueued(false);
            while (true) {
                QueryOutput output = executePlan(interactive);
                if (output != null) {
                    return output;
                }
            }
        }

        private void revisePlan(QueryExecution execution, List<KeptRows> outcomes) throws InterruptedException {
            PlanRevision revision =
                    PlanRevision.create(query.plan(), execution.createSnapshot(), outcomes, query.replanner());
            PreparedQuery revised = query.withPlan(revision.plan());
            stageChunks = chunkSelector.selectChunks(revised);
            query = revised;
            snapshot = revision.snapshot();
            explanation = explanation.withPlan(query, stageChunks);
            addRouter(key, query, stageChunks, !revision.hasRoutedRows());
            observer.handleNewPlan(query);
        }

        /** Returns null if the query continues with a new plan. */
        private @Nullable QueryOutput executePlan(boolean interactive) throws InterruptedException {
            HedgeDelay hedgeDelay = hedgeDelays.selectDelay(QueryClassifier.estimateTaskCost(
                    stageChunks, membership.getWorkers().size()));
            long hedgeNanos = hedgeDelay.getNanos();
            RpcEnvironment environment = new RpcEnvironment(
                    configuration,
                    membership,
                    channels,
                    health,
                    new LocalTasks(localExecutor, query.plan()),
                    workerLoads,
                    lookupLoads,
                    inlineBudget,
                    hedgeDelay);
            QuerySpecification specification = new QuerySpecification(
                    key,
                    query.plan(),
                    stageChunks,
                    query.sources().createStageSources(query.plan(), interactive ? Map.of() : stageChunks, assignment),
                    interactive,
                    query.user(),
                    health.getLocalNode().getProcessName(),
                    registration.isJob());
            QueryExecution execution = new QueryExecution(
                    specification,
                    interactive ? settings.withHedgeDelay(Duration.ofNanos(hedgeNanos)) : getScanSettings(query),
                    environment,
                    snapshot);
            try {
                while (true) {
                    processEvents(
                            execution,
                            environment,
                            interactive,
                            interactive
                                    ? Math.clamp(hedgeNanos / 2, MINIMUM_TICK_NANOS, SCAN_TICK_NANOS)
                                    : SCAN_TICK_NANOS);
                    if (execution.needsNewPlan()) {
                        revisePlan(execution, execution.listKeptRows());
                        return null;
                    }
                    try {
                        QueryOutput output = query.mode() == PlannedQuery.Mode.EXECUTE
                                ? QueryOutput.create(query, execution.getResult())
                                : explanation.describeExecution(execution.createSnapshot());
                        observer.handleResult(output, execution.getProgress());
                        return output;
                    } catch (UnreadablePartialException e) {
                        if (!query.retries().tryPartialRerun()) {
                            throw e;
                        }
                        execution.handleUnreadableResult(e);
                    }
                }
            } catch (DemotionException | SkyshardException e) {
                // Rows that are kept only to save a pass must not fail a query for lack of space.
                if (e instanceof SkyshardException failure
                        && failure.getCode() == ErrorCode.RESOURCE_EXHAUSTED
                        && PlanRevisions.hasPendingRows(query.plan())) {
                    revisePlan(execution, PlanRevision.abandonPendingRows(query.plan()));
                    return null;
                }
                snapshot = execution.createSnapshot();
                observer.handleSuspended(snapshot);
                throw e;
            } finally {
                registration.recordCost(execution);
                execution.cancel();
            }
        }

        private void processEvents(
                QueryExecution execution, RpcEnvironment environment, boolean interactive, long tickNanos)
                throws InterruptedException {
            runStep(interactive, execution::advance);
            long startNanos = System.nanoTime();
            // An interactive query has nothing to do before its hedge delay, which is two ticks.
            long tickDeadline = startNanos + (interactive ? 2 * tickNanos : tickNanos);
            while (!execution.isComplete() && !execution.needsNewPlan()) {
                Notification notification = environment.pollNotification(tickDeadline - System.nanoTime());
                if (notification != null) {
                    runStep(interactive, () -> deliverNotifications(execution, environment, notification));
                }
                // Queued events go first, since they may be what a deadline waits for.
                if (notification == null || System.nanoTime() - tickDeadline > SCAN_TICK_NANOS * 4) {
                    runStep(interactive, () -> {
                        execution.advance();
                        observer.handleProgress(execution);
                        registration.recordCost(execution);
                        registration.checkTimeLimit(execution);
                    });
                    // Thousands of lookups can be waiting for workers that are down.
                    long nanos = System.nanoTime();
                    tickDeadline = nanos + Math.clamp((nanos - startNanos) / 10, tickNanos, SCAN_TICK_NANOS);
                }
            }
        }

        private void runStep(boolean interactive, Runnable step) throws InterruptedException {
            if (interactive) {
                step.run();
                return;
            }
            scanStepPermits.acquire();
            try {
                step.run();
            } finally {
                scanStepPermits.release();
            }
        }

        private void deliverNotifications(QueryExecution execution, RpcEnvironment environment, Notification first) {
            deliverNotification(execution, first);
            environment.drainNotifications().forEach(notification -> deliverNotification(execution, notification));
        }

        private void deliverNotification(QueryExecution execution, Notification notification) {
            TaskEvent event = notification.event();
            if (event == null) {
                execution.handleDisconnect(notification.task());
            } else {
                leases.addPartial(key, event.getPartial());
                event.getMaintained().getPartialsList().forEach(partial -> leases.addPartial(key, partial));
                if (notification.trace() != null && !execution.isComplete()) {
                    registration.getTrace().setLastTask(notification.trace());
                }
                execution.handleEvent(notification.task(), event);
                if (event.hasPartial()
                        && notification.task().getStageId() == query.plan().getStagesCount() - 1) {
                    observer.handleResultPartial(event.getPartial());
                }
            }
        }
    }
}
