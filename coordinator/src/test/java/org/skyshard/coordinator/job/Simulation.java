package org.skyshard.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.common.ErrorCode;
import org.skyshard.coordinator.job.store.JobLease;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.protocol.ExecutionSnapshot;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.schedule.ChunkReplicas;
import org.skyshard.coordinator.schedule.QuerySpecification;
import org.skyshard.coordinator.schedule.StageChunks;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.partial.Partials;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.QueryKey;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.QueryPlan;
import org.skyshard.plan.Scan;
import org.skyshard.plan.Stage;
import org.skyshard.plan.StageInput;
import org.skyshard.plan.StageOutput;
import org.skyshard.plan.Window;

/** One job on a simulated cluster with a random schedule of faults. Everything follows from the seed. */
final class Simulation {
    static final int PARTITION_COUNT = 3;
    private static final int CHUNK_COUNT = 24;
    private static final String JOB_ID = "00000000-0000000-000000000000000000000000";
    private static final long TIMEOUT_MILLIS = 1_000_000;

    enum Poison {
        NONE,
        HEAP_ERROR,
        CRASH
    }

    record Row(int chunk, int partition, int attempt) {}

    final Random random;
    final SimulatedClock clock = new SimulatedClock();
    final JobStore store;
    final Map<String, SimulatedWorker> workers = new TreeMap<>();
    final Map<String, List<Row>> payloads = new HashMap<>();
    final Map<String, ExecutionSnapshot> checkpoints = new HashMap<>();
    final long bytesPerRow;
    final boolean repeatable;
    List<Partial> result;

    /** What executing chunk 0 does to a worker. */
    Poison poison = Poison.NONE;

    int poisonCount;

    /** Whether tasks share streams where they can, instead of each having its own call. */
    boolean usesStreams;

    /** The error with which each worker fails all of its tasks. */
    final Map<String, ErrorCode> errorsByWorker = new HashMap<>();

    /** Whether no worker can connect to a coordinator, whose own tasks then produce the first stage's files. */
    boolean hasUnreachableOwner;

    /** The worker that has no link to the other workers, or empty. */
    private String isolatedWorkerId = "";

    private final List<List<String>> replicas = new ArrayList<>();
    private final Set<String> destroyedWorkers = new HashSet<>();
    private QueryPlan plan;
    private final boolean interactive;
    private SimulatedCoordinator owner;

    Simulation(long seed) {
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        store = new JobStore(new SimulatedMetadataStore(random), null, null);
        IntStream.range(0, 4 + random.nextInt(5))
                .forEach(i -> workers.put("worker-" + i, new SimulatedWorker(this, "worker-" + i)));
        for (int chunk = 0; chunk < CHUNK_COUNT; chunk++) {
            List<String> ids = new ArrayList<>(workers.keySet());
            Collections.shuffle(ids, random);
            replicas.add(ids.subList(0, 3));
            if (random.nextInt(10) == 0) {
                workers.get(ids.getFirst()).corruptChunks.add(chunk);
            }
        }
        repeatable = random.nextBoolean();
        plan = createPlan(random.nextInt(5));
        interactive = random.nextInt(4) == 0;
        bytesPerRow = random.nextBoolean() ? 10 : 10_000_000;
    }

    /** The shapes are an extraction, a gather, a hash exchange, two consumers of one exchange, and a broadcast. */
    private QueryPlan createPlan(int shape) {
        QueryPlan.Builder plan = QueryPlan.newBuilder();
        plan.addStagesBuilder()
                .setKind(Stage.Kind.CHUNKS)
                .setOutput(StageOutput.newBuilder()
                        .setKind(shape == 2 || shape == 3 ? StageOutput.Kind.HASH : StageOutput.Kind.GATHER))
                .setRoot(
                        repeatable
                                ? PlanNode.newBuilder().setScan(Scan.getDefaultInstance())
                                : PlanNode.newBuilder().setWindow(Window.getDefaultInstance()));
        for (int i = 2; i <= (shape == 4 ? 2 : shape); i++) {
            plan.addStagesBuilder()
                    .setKind(Stage.Kind.PARTITIONS)
                    .setUnitCount(PARTITION_COUNT)
                    .setRoot(createInput(0));
        }
        if (shape > 0) {
            PlanNode.Builder root = PlanNode.newBuilder();
            IntStream.range(shape == 1 ? 0 : 1, plan.getStagesCount())
                    .forEach(stage -> root.addInputs(createInput(stage)));
            plan.addStagesBuilder().setKind(Stage.Kind.SINGLE).setRoot(root);
        }
        return plan.build();
    }

    /** Replaces the plan with a scan that {@code exchangeCount} successive hash exchanges follow. */
    void planExchanges(int exchangeCount) {
        QueryPlan.Builder builder = createPlan(2).toBuilder().removeStages(2).removeStages(1);
        for (int inputId = 0; inputId < exchangeCount; inputId++) {
            builder.addStagesBuilder()
                    .setKind(Stage.Kind.PARTITIONS)
                    .setUnitCount(PARTITION_COUNT)
                    .setOutput(StageOutput.newBuilder()
                            .setKind(inputId + 1 < exchangeCount ? StageOutput.Kind.HASH : StageOutput.Kind.GATHER))
                    .setRoot(createInput(inputId));
        }
        plan = builder.build();
    }

    /** Replaces the plan with a stage on the coordinator whose output workers read, and which no worker can connect to. */
    JobRecord runWithUnreachableOwner() {
        hasUnreachableOwner = true;
        planExchanges(1);
        QueryPlan.Builder builder = plan.toBuilder();
        builder.getStagesBuilder(0).setKind(Stage.Kind.SINGLE);
        plan = builder.build();
        return runWithoutRandomFaults();
    }

    private static PlanNode createInput(int stage) {
        return PlanNode.newBuilder()
                .setStageInput(StageInput.newBuilder().setStage(stage))
                .build();
    }

    QuerySpecification createSpecification(QueryKey key) {
        return new QuerySpecification(
                key,
                plan,
                "dr1",
                "hash",
                Map.of(0, new StageChunks(RoaringBitmap.bitmapOfRange(0, CHUNK_COUNT), Map.of(), 0, 0, false)),
                new ChunkReplicas() {
                    @Override
                    public List<String> getWorkers(int chunk) {
                        return replicas.get(chunk);
                    }

                    @Override
                    public RoaringBitmap getChunks(String workerId) {
                        return RoaringBitmap.bitmapOf(IntStream.range(0, CHUNK_COUNT)
                                .filter(chunk -> replicas.get(chunk).contains(workerId))
                                .toArray());
                    }
                },
                interactive);
    }

    private void startJob() {
        store.createRecord(JobRecord.newBuilder()
                .setFormatVersion(JobStore.FORMAT_VERSION)
                .setId(JOB_ID)
                .setPhase(JobRecord.Phase.EXECUTING)
                .setOwner("coordinator-1")
                .setEpoch(1)
                .build());
        owner = new SimulatedCoordinator(this, getRecord());
    }

    private void runUntilEnd() {
        while (JobStore.isActive(getRecord())) {
            assertThat(clock.getMillis()).as("the job ends").isLessThan(TIMEOUT_MILLIS);
            clock.runNextEvent();
        }
    }

    /** Runs a job that harms every worker that executes its chunk 0, while its owner crashes every 20 s. Returns its error. */
    String runPoisonedJob(Poison newPoison) {
        poison = newPoison;
        workers.values().forEach(worker -> worker.corruptChunks.clear());
        startJob();
        for (long millis = 20_000; millis < TIMEOUT_MILLIS; millis += 20_000) {
            clock.schedule(millis, () -> replaceOwner(true));
        }
        runUntilEnd();
        return getRecord().getError().getMessage();
    }

    /** Runs a job whose only fault is that one worker and its peers cannot connect to each other. Returns the final record. */
    JobRecord runWithIsolatedWorker(String workerId) {
        isolatedWorkerId = workerId;
        return runWithoutRandomFaults();
    }

    JobRecord runWithoutRandomFaults() {
        workers.values().forEach(worker -> worker.corruptChunks.clear());
        startJob();
        runUntilEnd();
        return getRecord();
    }

    /** Runs the job to its end, verifies the outcome and returns the final record. */
    JobRecord run() {
        startJob();
        for (int count = random.nextInt(9); count > 0; count--) {
            clock.schedule(random.nextInt(15_000), this::injectFault);
        }
        if (random.nextInt(8) == 0) {
            clock.schedule(
                    random.nextInt(2000),
                    () -> replicas.get(random.nextInt(CHUNK_COUNT)).forEach(id -> stopWorker(workers.get(id), true)));
        }
        runUntilEnd();
        verifyOutcome(getRecord());
        return getRecord();
    }

    private JobRecord getRecord() {
        return store.findRecord(JOB_ID).orElseThrow();
    }

    /** A worker's outage is shorter than the grace period, or permanent. Outages may overlap on different workers. */
    private void injectFault() {
        SimulatedWorker worker = workers.get("worker-" + random.nextInt(workers.size()));
        int fault = random.nextInt(6);
        if (fault >= 4) {
            replaceOwner(fault == 4);
        } else if (worker.isResponsive() && worker.registered && fault < 2) {
            stopWorker(worker, false);
        } else if (worker.isResponsive() && fault == 2) {
            worker.pausedUntil = clock.getMillis() + random.nextInt(10_000);
        } else {
            worker.hungUntil = clock.getMillis() + random.nextInt(100_000);
        }
    }

    private void stopWorker(SimulatedWorker worker, boolean permanently) {
        worker.kill(random.nextBoolean());
        if (random.nextBoolean()) {
            // A power loss.
            worker.files.values().removeIf(_ -> random.nextBoolean());
        }
        if (permanently) {
            destroyedWorkers.add(worker.id);
        }
        clock.schedule(6000, () -> worker.registered = worker.alive);
        clock.schedule(random.nextInt(10_000), () -> {
            worker.alive = !destroyedWorkers.contains(worker.id);
            worker.registered |= worker.alive;
        });
    }

    /** A paused owner wakes up after its successor has started, and goes on as if it still owned the job. */
    private void replaceOwner(boolean crash) {
        SimulatedCoordinator former = owner;
        String formerName = former.getLocalNodeId();
        former.running &= !crash;
        former.pausedUntil = clock.getMillis() + 6000 + random.nextInt(3000);
        if (crash) {
            former.execution.cancel();
        }
        clock.schedule(6000, () -> {
            String name = "coordinator-" + random.nextInt(1_000_000);
            JobRecord record = JobLease.takeOver(store, JOB_ID, formerName, name);
            if (record.getOwner().equals(name)) {
                owner = new SimulatedCoordinator(this, record);
            }
        });
    }

    boolean isReadable(Partial partial) {
        SimulatedWorker holder = workers.get(partial.getHolderId());
        return holder == null
                || holder.isResponsive() && holder.files.keySet().containsAll(Partials.listFileNames(partial));
    }

    /** A coordinator reaches every worker. */
    boolean hasLink(String readerId, String holderId) {
        if (hasUnreachableOwner && workers.containsKey(readerId) && holderId.startsWith("coordinator")) {
            return false;
        }
        return !workers.containsKey(readerId)
                || !workers.containsKey(holderId)
                || readerId.equals(isolatedWorkerId) == holderId.equals(isolatedWorkerId);
    }

    List<Row> readRows(Partial partial) {
        return partial.getFileNumbers().isEmpty()
                ? payloads.get(partial.getName())
                : Partials.listFileNames(partial).stream()
                        .flatMap(name -> payloads.get(name).stream())
                        .toList();
    }

    void recordWrite(SimulatedCoordinator writer) {
        assertThat(writer.getLocalNodeId())
                .as("only the owner writes")
                .isEqualTo(getRecord().getOwner());
    }

    /** Runs after every event that reaches a coordinator. */
    void verifyLedgers(ExecutionSnapshot snapshot) {
        Map<Integer, Integer> attemptsByChunk = new HashMap<>();
        for (int id = 0; id < snapshot.getStagesCount(); id++) {
            RoaringBitmap units = new RoaringBitmap();
            Set<Row> rows = new HashSet<>();
            for (Partial partial : snapshot.getStages(id).getPartialsList()) {
                RoaringBitmap added = UnitSets.decode(partial.getUnits());
                if (RoaringBitmap.intersects(units, added)) {
                    throw new AssertionError("stage " + id + " accepted some of units " + added + " twice");
                }
                units.or(added);
                rows.addAll(readRows(partial));
            }
            // A rerun of the scan is compared with its consumers once it is complete.
            for (Row row : id == 0 && units.getCardinality() < CHUNK_COUNT ? Set.<Row>of() : rows) {
                if (attemptsByChunk.computeIfAbsent(row.chunk(), _ -> row.attempt()) != row.attempt()) {
                    throw new AssertionError(
                            "stage " + id + " holds rows of a superseded attempt of chunk " + row.chunk());
                }
            }
        }
    }

    private void verifyOutcome(JobRecord record) {
        assertThat(store.listOwnedJobs(record.getOwner())).isEmpty();
        if (repeatable) {
            assertThat(owner.execution.getProgress().counters()).doesNotContainKey("reset_partitions");
        }
        owner.execution.cancel();
        assertThat(owner.inlineBudget.getReservedBytes()).isZero();
        if (record.getPhase() == JobRecord.Phase.ERROR) {
            verifyError(record);
            return;
        }
        List<Row> rows =
                result.stream().flatMap(partial -> readRows(partial).stream()).toList();
        Map<Row, Long> counts = rows.stream().collect(Collectors.groupingBy(row -> row, Collectors.counting()));
        assertThat(counts).hasSize(CHUNK_COUNT * PARTITION_COUNT);
        assertThat(counts.values())
                .containsOnly(
                        plan.getStagesCount() == 4
                                ? 2L
                                : plan.getStagesCount() == 3
                                                && plan.getStages(0).getOutput().getKind() == StageOutput.Kind.GATHER
                                        ? PARTITION_COUNT
                                        : 1L);
        assertThat(rows.stream().map(row -> List.of(row.chunk(), row.attempt())).distinct())
                .as("one attempt for each chunk")
                .hasSize(CHUNK_COUNT);
    }

    /** Only the destruction of workers may fail the job, and the error names only chunks without a usable replica. */
    private void verifyError(JobRecord record) {
        String message = record.getError().getMessage();
        assertThat(destroyedWorkers).as(message).isNotEmpty();
        if (record.getError().getCode().equals("UNAVAILABLE")) {
            assertThat(workers.values()).as(message).noneMatch(worker -> owner.isReachable(worker.id));
            return;
        }
        assertThat(record.getError().getCode()).as(message).isEqualTo("CHUNKS_UNAVAILABLE");
        for (String text : message.substring(message.indexOf('[') + 1, message.indexOf(']'))
                .split(", ")) {
            int chunk = Integer.parseInt(text);
            assertThat(replicas.get(chunk))
                    .as(message)
                    .allMatch(id -> !owner.isReachable(id)
                            || workers.get(id).corruptChunks.contains(chunk));
        }
    }
}
