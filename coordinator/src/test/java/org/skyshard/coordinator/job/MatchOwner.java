package org.skyshard.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.assignment.ChunkOwners;
import org.skyshard.coordinator.job.store.JobLease;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.node.ClusterClock;
import org.skyshard.coordinator.protocol.ExecutionSnapshot;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.query.PreparedQuery;
import org.skyshard.coordinator.query.SimulatedSources;
import org.skyshard.coordinator.schedule.ChunkReplicas;
import org.skyshard.coordinator.schedule.InlineBudget;
import org.skyshard.coordinator.schedule.QueryExecution;
import org.skyshard.coordinator.schedule.QuerySpecification;
import org.skyshard.coordinator.schedule.SchedulerEnvironment;
import org.skyshard.coordinator.schedule.SchedulerSettings;
import org.skyshard.coordinator.schedule.StageChunks;
import org.skyshard.coordinator.schedule.StageSource;
import org.skyshard.coordinator.schedule.Task;
import org.skyshard.coordinator.schedule.WorkerLoads;
import org.skyshard.exchange.memory.MemoryPool;
import org.skyshard.exchange.protocol.QueryKey;
import org.skyshard.exchange.protocol.StoredRows;
import org.skyshard.exchange.protocol.TaskRequest;
import org.skyshard.exchange.protocol.YieldRequest;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.QueryPlan;
import org.skyshard.plan.RoutedInput;
import org.skyshard.plan.Scan;
import org.skyshard.plan.ScanConstraint;
import org.skyshard.plan.Stage;
import org.skyshard.plan.StageInput;
import org.skyshard.plan.StageOutput;
import org.skyshard.planner.api.PlannedQuery;

/**
 * One owner of the job of a {@link MatchSimulation}. It makes attempts as {@link JobRun} does, with the production scheduler, commit
 * of the pins and comparison of saved sources.
 */
final class MatchOwner implements SchedulerEnvironment {
    private static final QueryPlan PLAN = QueryPlan.newBuilder()
            .addStages(Stage.newBuilder()
                    .setKind(Stage.Kind.PARTITIONS)
                    .setUnitCount(MatchSimulation.ROUTING_UNIT_COUNT)
                    .setRoot(PlanNode.newBuilder().setScan(Scan.newBuilder().setSource(Scan.Source.RESULT)))
                    .setOutput(StageOutput.newBuilder().setKind(StageOutput.Kind.CHUNK)))
            .addStages(Stage.newBuilder()
                    .setKind(Stage.Kind.CHUNKS)
                    .addConstraints(ScanConstraint.newBuilder()
                            .setRouted(RoutedInput.newBuilder().setStage(0)))
                    .setRoot(PlanNode.newBuilder()
                            .setStageInput(StageInput.newBuilder().setStage(0)))
                    .setOutput(StageOutput.newBuilder().setKind(StageOutput.Kind.GATHER)))
            .build();

    /** Only what {@link JobObserver#handleAdmitted} uses. */
    private static final JobStorage STORAGE = new JobStorage(
            Reflection.newProxy(Membership.class, (_, _, _) -> List.of()),
            null,
            null,
            null,
            null,
            new ClusterClock(null, null, null, null),
            null);

    private final MatchSimulation simulation;
    private final JobLease lease;
    private final String name;
    private final WorkerLoads workerLoads = new WorkerLoads(new ChunkOwners());
    private final InlineBudget inlineBudget = new InlineBudget(MemoryPool.createStandalone(1 << 30));
    private PreparedQuery query;
    private QueryExecution execution;
    private Checkpointer.SavedState suspendedState;
    private long resumptionMillis;
    private long deliveryMillis;

    MatchOwner(MatchSimulation simulation, JobRecord record) {
        this.simulation = simulation;
        name = record.getOwner();
        lease = new JobLease(
                simulation.store,
                QueryKey.newBuilder()
                        .setId(record.getId())
                        .setEpoch(record.getEpoch())
                        .build());
        scheduleStep(0, this::planQuery);
    }

    static int getTableVersion(StoredRows rows) {
        return (int) rows.getRowCount();
    }

    /** Pauses this owner until {@code endMillis}, which is {@code Long.MAX_VALUE} for a crash. */
    void stop(long endMillis) {
        resumptionMillis = Math.max(resumptionMillis, endMillis);
        if (endMillis == Long.MAX_VALUE && execution != null) {
            execution.cancel();
        }
    }

    /** A failed step ends the attempt. Steps that are due during a pause keep their order. */
    private void scheduleStep(long delayMillis, Runnable step) {
        simulation.clock.schedule(delayMillis, () -> {
            if (resumptionMillis == Long.MAX_VALUE) {
                return;
            }
            if (simulation.clock.getMillis() < resumptionMillis) {
                scheduleStep(resumptionMillis - simulation.clock.getMillis(), step);
                return;
            }
            try {
                step.run();
            } catch (SkyshardException e) {
                // A worker answers a former owner with CONFLICT.
                if (e instanceof JobLease.LostException || e.getCode() == ErrorCode.CONFLICT) {
                    stop(Long.MAX_VALUE);
                    return;
                }
                assertThat(e.getCode()).as(e.getMessage()).isEqualTo(ErrorCode.UNAVAILABLE);
                suspendAttempt();
                scheduleStep(1000, this::planQuery);
            }
        });
    }

    private void suspendAttempt() {
        if (execution == null) {
            simulation.failedPlanningCount++;
            return;
        }
        suspendedState = Checkpointer.SavedState.create(query, execution.createSnapshot());
        execution.cancel();
        execution = null;
    }

    private void planQuery() {
        JobRecord record = lease.updateRecord(_ -> {});
        String tableJobId = record.getResultJobIdsOrDefault(
                MatchSimulation.TABLE_NAME, MatchSimulation.formatTableJobId(simulation.tableVersion));
        query = new PreparedQuery(
                "user",
                PLAN,
                List.of(),
                PlannedQuery.Mode.EXECUTE,
                OptionalLong.empty(),
                SimulatedSources.createSources(MatchSimulation.TABLE_NAME, tableJobId),
                "",
                null,
                0,
                null,
                null);
        scheduleStep(simulation.random.nextInt(1000), () -> startExecution(record, tableJobId));
    }

    private void startExecution(JobRecord record, String tableJobId) {
        try (JobObserver observer = new JobObserver(
                STORAGE,
                new OutputServices(null, null, null, new ByteQuotas(null), null),
                lease,
                query,
                new Checkpointer(STORAGE, null, null, lease),
                null,
                CompletableFuture.completedFuture(record),
                JobStore.getPins(record),
                null,
                null,
                new SlotReservation(null))) {
            observer.handleAdmitted();
        }
        Checkpointer.SavedState saved = suspendedState != null
                ? suspendedState
                : simulation.checkpoints.get(record.getCheckpoint().getName());
        execution = new QueryExecution(
                createSpecification(tableJobId),
                SchedulerSettings.DEFAULT,
                this,
                saved != null && saved.hasSourcesOf(query) ? saved.snapshot() : ExecutionSnapshot.getDefaultInstance());
        advanceExecution(execution);
    }

    private QuerySpecification createSpecification(String tableJobId) {
        ChunkReplicas replicas = new ChunkReplicas() {
            @Override
            public List<String> getWorkers(int chunk) {
                return simulation.replicas.get(chunk);
            }

            @Override
            public RoaringBitmap getChunks(String workerId) {
                return RoaringBitmap.bitmapOf(IntStream.range(0, MatchSimulation.CHUNK_COUNT)
                        .filter(chunk -> getWorkers(chunk).contains(workerId))
                        .toArray());
            }
        };
        // The row count stands for the table's files.
        StoredRows rows = StoredRows.newBuilder()
                .setRowCount(MatchSimulation.parseTableVersion(tableJobId))
                .build();
        return new QuerySpecification(
                lease.key(),
                PLAN,
                Map.of(
                        1,
                        new StageChunks(
                                RoaringBitmap.bitmapOfRange(0, MatchSimulation.CHUNK_COUNT), Map.of(), 0, 0, false)),
                List.of(
                        new StageSource("", List.of("hash"), List.of(tableJobId), replicas, _ -> rows),
                        new StageSource("dr1", List.of("hash"), List.of(tableJobId), replicas, null)),
                false,
                "user",
                name,
                false);
    }

    private void advanceExecution(QueryExecution attempt) {
        if (execution != attempt) {
            return;
        }
        attempt.advance();
        if (attempt.isComplete()) {
            lease.updateRecord(record -> record.setPhase(JobRecord.Phase.COMPLETED));
            simulation.result = attempt.getResult();
            return;
        }
        if (simulation.hasQuorum() && simulation.random.nextInt(8) == 0) {
            String fileName = "checkpoint-" + simulation.checkpoints.size();
            simulation.checkpoints.put(fileName, Checkpointer.SavedState.create(query, attempt.createSnapshot()));
            lease.updateRecord(record ->
                    record.setCheckpoint(FileReferenceMessage.newBuilder().setName(fileName)));
        }
        scheduleStep(250, () -> advanceExecution(attempt));
    }

    /** Delivers the events of all calls in order. */
    private void deliverEvent(QueryExecution attempt, Runnable handler) {
        long millis = simulation.clock.getMillis();
        deliveryMillis = Math.max(deliveryMillis, millis + simulation.random.nextInt(30));
        scheduleStep(deliveryMillis - millis, () -> {
            if (execution == attempt) {
                handler.run();
            }
        });
    }

    @Override
    public Runnable startTask(Task task, TaskRequest request) {
        QueryExecution attempt = execution;
        return simulation
                .workers
                .get(task.getNodeId())
                .startTask(
                        request,
                        event -> deliverEvent(attempt, () -> attempt.handleEvent(task, event)),
                        () -> deliverEvent(attempt, () -> attempt.handleDisconnect(task)));
    }

    /** The workers keep their chunks. */
    @Override
    public void requestYield(String workerId, YieldRequest request) {}

    @Override
    public WorkerLoads getWorkerLoads() {
        return workerLoads;
    }

    @Override
    public InlineBudget getInlineBudget() {
        return inlineBudget;
    }

    @Override
    public boolean hasQuorum() {
        return simulation.hasQuorum();
    }

    @Override
    public String getFailureDomain(String nodeId) {
        return nodeId;
    }

    @Override
    public long getNanos() {
        return TimeUnit.MILLISECONDS.toNanos(simulation.clock.getMillis());
    }

    @Override
    public String getLocalNodeId() {
        return name;
    }

    @Override
    public List<String> getReachableWorkers() {
        return simulation.workers.keySet().stream().filter(this::isReachable).toList();
    }

    @Override
    public boolean isReachable(String nodeId) {
        return simulation.workers.get(nodeId).isAlive();
    }

    @Override
    public boolean isLost(String nodeId) {
        return !isReachable(nodeId);
    }

    @Override
    public boolean isLost(String nodeId, long incarnation) {
        return isLost(nodeId);
    }

    /** Reachability is known without probes. */
    @Override
    public void reportFailure(String nodeId) {}

    @Override
    public boolean reportSlowTask(String nodeId) {
        return false;
    }

    @Override
    public void reportStall(String workerId) {
        throw new AssertionError(workerId + " is reported as stalled, but no worker hangs");
    }

    @Override
    public long getStallNanos(String workerId) {
        return -1;
    }

    @Override
    public List<String> listStalledWorkers() {
        return List.of();
    }

    @Override
    public void startTrial(String workerId, Supplier<TaskRequest> request, Duration timeout) {
        throw new AssertionError(workerId + " gets a trial, but is not stalled");
    }
}
