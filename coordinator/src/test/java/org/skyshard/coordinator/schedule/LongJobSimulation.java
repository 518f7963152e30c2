package org.skyshard.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.coordinator.assignment.ChunkOwners;
import org.skyshard.coordinator.protocol.ExecutionSnapshot;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.memory.MemoryPool;
import org.skyshard.exchange.protocol.QueryKey;
import org.skyshard.exchange.protocol.TaskRequest;
import org.skyshard.exchange.protocol.TransferOffer;
import org.skyshard.exchange.protocol.YieldRequest;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.QueryPlan;
import org.skyshard.plan.Scan;
import org.skyshard.plan.Stage;
import org.skyshard.plan.StageInput;
import org.skyshard.plan.StageOutput;

/**
 * The production scheduler on simulated workers, in steps of simulated time. Each job scans 200,000 chunks in eight
 * hours on 300 workers and shuffles 40 TB, so all of its progress is in files on the workers. Writing and copying that output takes no time.
 */
final class LongJobSimulation {
    static final int WORKER_COUNT = 300;
    static final int CHUNK_COUNT = 200_000;
    private static final int PARTITION_COUNT = 2400;
    private static final int SCATTER_WIDTH = 20;
    private static final long STEP_NANOS = Duration.ofSeconds(10).toNanos();
    private static final long RESTART_NANOS = Duration.ofMinutes(2).toNanos();
    private static final long PROBE_NANOS = Duration.ofMillis(200).toNanos();

    /** Heartbeats arrive once in each step. */
    private static final SchedulerSettings SETTINGS = new SchedulerSettings(
            Duration.ofSeconds(60),
            SchedulerSettings.DEFAULT.progressTimeout(),
            SchedulerSettings.DEFAULT.unavailableGrace(),
            SchedulerSettings.DEFAULT.maximumUnavailableGrace(),
            SchedulerSettings.DEFAULT.holderTimeout(),
            SchedulerSettings.DEFAULT.replicationAge(),
            SchedulerSettings.DEFAULT.hedgeDelay(),
            SchedulerSettings.DEFAULT.duplicatedPercent());

    record Outcome(
            double hours,
            double executionsPerChunk,
            int lostWorkerCount,
            int maximumRequestBytes,
            int maximumSnapshotBytes,
            int maximumWorkerTaskCount) {}

    final Map<String, SimulatedConvoy> workers = new LinkedHashMap<>();
    long nanos;
    int forcedYieldCount;

    /** Sees each request before its worker does. */
    BiConsumer<String, TaskRequest> requestListener = (_, _) -> {};

    /** Sees the worker of each transfer offer. */
    Consumer<String> offerListener = _ -> {};

    private final QueryPlan plan;
    private final Random random;
    private final List<List<String>> replicas = new ArrayList<>();
    private final Map<String, RoaringBitmap> chunksByWorker = new HashMap<>();
    private final Queue<Runnable> messages = new ArrayDeque<>();
    private final WorkerLoads workerLoads = new WorkerLoads(new ChunkOwners());
    private final InlineBudget inlineBudget = new InlineBudget(MemoryPool.createStandalone(1 << 30));
    private int maximumRequestBytes;
    private int maximumTaskCount;

    LongJobSimulation(long seed, int workerCount) {
        this(seed, workerCount, createDefaultPlan());
    }

    /** {@code plan} has a scan stage and its consumer. */
    LongJobSimulation(long seed, int workerCount, QueryPlan plan) {
        this.plan = plan;
        random = new Random(seed);
        List<String> ids = IntStream.range(0, workerCount)
                .mapToObj("worker-%03d"::formatted)
                .toList();
        ids.forEach(id -> workers.put(id, new SimulatedConvoy(this, id)));
        for (int chunk = 0; chunk < CHUNK_COUNT; chunk++) {
            // As in production, the second replicas of a worker's chunks are spread evenly over its peers.
            int peer = chunk / workerCount % SCATTER_WIDTH;
            int distance = (1 + peer / 2) * (1 + peer / 2) * (peer % 2 == 0 ? 1 : -1);
            replicas.add(List.of(
                    ids.get(chunk % workerCount),
                    ids.get(Math.floorMod(chunk + distance, workerCount)),
                    ids.get(Math.floorMod(chunk - distance, workerCount))));
            for (String id : replicas.getLast()) {
                chunksByWorker.computeIfAbsent(id, _ -> new RoaringBitmap()).add(chunk);
            }
        }
    }

    /** With faults, a worker restarts every 10 minutes, and another is lost for good every hour. */
    Outcome runJobs(int jobCount, boolean injectsFaults) {
        List<QueryExecution> jobs = createJobs(jobCount, SETTINGS);
        long faultOffsetNanos = random.nextInt(360) * STEP_NANOS;
        int lostWorkerCount = 0;
        List<QueryExecution> running = new ArrayList<>(jobs);
        while (!running.isEmpty()) {
            assertThat(Duration.ofNanos(nanos)).isLessThan(Duration.ofHours(24));
            if (injectsFaults
                    && (nanos + faultOffsetNanos) % Duration.ofMinutes(10).toNanos() == 0) {
                chooseWorker().killProcess(nanos + RESTART_NANOS);
            }
            if (injectsFaults
                    && (nanos + faultOffsetNanos) % Duration.ofHours(1).toNanos() == 0) {
                chooseWorker().killProcess(Long.MAX_VALUE);
                lostWorkerCount++;
            }
            runStep(running);
            running.removeIf(QueryExecution::isComplete);
            nanos += STEP_NANOS;
        }
        return new Outcome(
                nanos / 3.6e12,
                (double) workers.values().stream()
                                .mapToLong(worker -> worker.executionCount)
                                .sum()
                        / jobCount
                        / CHUNK_COUNT,
                lostWorkerCount,
                maximumRequestBytes,
                jobs.stream()
                        .mapToInt(job -> job.createSnapshot().getSerializedSize())
                        .max()
                        .orElseThrow(),
                maximumTaskCount);
    }

    List<QueryExecution> createJobs(int jobCount, SchedulerSettings settings) {
        return IntStream.range(0, jobCount)
                .mapToObj(index -> new Job("job-" + index, settings).execution)
                .toList();
    }

    void runStep(List<QueryExecution> running) {
        for (SimulatedConvoy worker : workers.values()) {
            worker.advanceTime();
            maximumTaskCount = Math.max(maximumTaskCount, worker.getTaskCount());
        }
        while (!messages.isEmpty()) {
            messages.remove().run();
        }
        running.forEach(QueryExecution::advance);
    }

    private static QueryPlan createDefaultPlan() {
        QueryPlan.Builder plan = QueryPlan.newBuilder();
        plan.addStagesBuilder()
                .setKind(Stage.Kind.CHUNKS)
                .setRoot(PlanNode.newBuilder().setScan(Scan.getDefaultInstance()))
                .setOutput(StageOutput.newBuilder().setKind(StageOutput.Kind.HASH));
        plan.addStagesBuilder()
                .setKind(Stage.Kind.PARTITIONS)
                .setUnitCount(PARTITION_COUNT)
                .setRoot(PlanNode.newBuilder().setStageInput(StageInput.getDefaultInstance()));
        return plan.build();
    }

    private SimulatedConvoy chooseWorker() {
        List<SimulatedConvoy> candidates =
                workers.values().stream().filter(SimulatedConvoy::isUp).toList();
        return candidates.get(random.nextInt(candidates.size()));
    }

    private final class Job implements SchedulerEnvironment, ChunkReplicas {
        final QueryExecution execution;

        Job(String id, SchedulerSettings settings) {
            execution = new QueryExecution(
                    new QuerySpecification(
                            QueryKey.newBuilder().setId(id).setEpoch(1).build(),
                            plan,
                            "dr1",
                            "hash",
                            Map.of(
                                    0,
                                    new StageChunks(
                                            RoaringBitmap.bitmapOfRange(0, CHUNK_COUNT), Map.of(), 0, 0, false)),
                            this,
                            false),
                    settings,
                    this,
                    ExecutionSnapshot.getDefaultInstance());
        }

        @Override
        public Runnable startTask(Task task, TaskRequest request) {
            requestListener.accept(task.getNodeId(), request);
            maximumRequestBytes = Math.max(maximumRequestBytes, request.getSerializedSize());
            return workers.get(task.getNodeId())
                    .startTask(
                            request,
                            event -> messages.add(
                                    event == null
                                            ? () -> execution.handleDisconnect(task)
                                            : () -> execution.handleEvent(task, event)));
        }

        @Override
        public void offerTransfer(String workerId, TransferOffer offer) {
            offerListener.accept(workerId);
            workers.get(workerId).transferChunks(offer);
        }

        @Override
        public void requestYield(String workerId, YieldRequest request) {
            forcedYieldCount += 1;
            messages.add(() -> {
                workers.get(workerId).yieldChunks(UnitSets.decode(request.getChunks()), "");
            });
        }

        @Override
        public List<String> getWorkers(int chunk) {
            return replicas.get(chunk);
        }

        @Override
        public RoaringBitmap getChunks(String workerId) {
            return chunksByWorker.get(workerId);
        }

        @Override
        public long getNanos() {
            return nanos;
        }

        @Override
        public String getLocalNodeId() {
            return "coordinator";
        }

        @Override
        public List<String> getReachableWorkers() {
            return workers.keySet().stream().filter(this::isReachable).toList();
        }

        @Override
        public boolean isReachable(String nodeId) {
            return !isLost(nodeId) && nanos >= workers.get(nodeId).suspectUntilNanos;
        }

        @Override
        public boolean isLost(String nodeId) {
            return !workers.get(nodeId).isUp();
        }

        @Override
        public boolean isLost(String nodeId, long incarnation) {
            return isLost(nodeId) || workers.get(nodeId).incarnation != incarnation;
        }

        @Override
        public void reportFailure(String nodeId) {
            workers.get(nodeId).suspectUntilNanos = nanos + PROBE_NANOS;
        }

        @Override
        public void reportStall(String workerId) {
            throw new AssertionError(workerId + " has not stalled");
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
        public void startTrial(String workerId, Supplier<TaskRequest> request, Duration timeout) {}

        @Override
        public boolean reportSlowTask(String nodeId) {
            return false;
        }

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
            return true;
        }

        @Override
        public String getFailureDomain(String nodeId) {
            return nodeId;
        }
    }
}
