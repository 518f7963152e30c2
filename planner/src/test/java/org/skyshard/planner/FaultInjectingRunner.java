package org.skyshard.planner;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.Preemption;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.chunk.ChunkData;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Batches;
import org.skyshard.executor.Fragments;
import org.skyshard.executor.api.Fragment;
import org.skyshard.executor.api.FragmentInstance;
import org.skyshard.executor.api.MemoryBudget;
import org.skyshard.executor.api.MemorySource;
import org.skyshard.executor.api.OutputSink;
import org.skyshard.executor.api.SharedScan;
import org.skyshard.plan.QueryPlan;
import org.skyshard.plan.Stage;

/**
 * Executes plans in shared passes with seeded faults, and recovers as the cluster does. A read failure discards the open partial
 * results, whose instances are still offered the slices of another open chunk read, and their tasks go on. A cancellation ends
 * one task. The lost chunks then run in new tasks.
 */
public final class FaultInjectingRunner {
    private static final int MAXIMUM_FAULTS_PER_PASS = 6;

    public enum Fault {
        READ_FAILURE,
        MEMORY_REFUSAL,
        CANCELLATION
    }

    private final InMemoryRelease release;
    private final SplittableRandom random;
    private final SharedPlanRunner slices;
    private final Map<Fault, Integer> faultCounts;
    /** The mean number of reads or cancellation checks between two faults. */
    private final int faultInterval;

    private int remainingFaultCount;
    private SharedScan pass;

    /** Adds the injected faults to {@code faultCounts}. */
    public FaultInjectingRunner(InMemoryRelease release, long seed, Map<Fault, Integer> faultCounts) {
        this.release = release;
        this.faultCounts = faultCounts;
        random = new SplittableRandom(seed);
        slices = new SharedPlanRunner(release, random.nextLong());
        faultInterval = 8 << random.nextInt(6);
        pass = slices.createPass();
    }

    /** Returns the rows of {@code plan}. Each plan has a budget of {@code memoryBytes}. */
    public List<List<Object>> executePlan(QueryPlan plan, List<QueryPlan> concurrentPlans, long memoryBytes) {
        List<Query> queries = new ArrayList<>(Stream.concat(Stream.of(plan), concurrentPlans.stream())
                .map(each -> new Query(each, memoryBytes))
                .toList());
        Query verified = queries.getFirst();
        // The first query of a pass evaluates the expressions that it shares.
        queries.add(random.nextInt(queries.size()), queries.removeFirst());
        while (verified.advanceToScan().isPresent()) {
            String table = verified.advanceToScan().orElseThrow().getSliceTable();
            List<Scan> scans = new ArrayList<>();
            for (Query query : queries) {
                query.advanceToScan()
                        .filter(stage -> stage.getSliceTable().equals(table))
                        .ifPresent(stage -> scans.add(new Scan(query, stage)));
            }
            remainingFaultCount = MAXIMUM_FAULTS_PER_PASS;
            while (scans.stream().anyMatch(scan -> !scan.pendingChunks.isEmpty())) {
                runTasks(table, scans);
            }
        }
        return verified.getResultRows();
    }

    private void runTasks(String table, List<Scan> scans) {
        List<Task> tasks = scans.stream().map(Task::new).toList();
        for (int chunkId = 0; chunkId < release.getChunks().size(); chunkId++) {
            int currentChunkId = chunkId;
            List<Task> attached = tasks.stream()
                    .filter(task -> !task.cancelled && task.scan.pendingChunks.contains(currentChunkId))
                    .toList();
            List<Task> invalidTasks =
                    attached.stream().filter(task -> task.invalid).toList();
            boolean isRead = tryScanChunk(table, chunkId, attached);
            for (Task task : attached) {
                task.chunks.add(chunkId);
                task.invalid |= !isRead;
                if (task.instance.getFailure() != null || invalidTasks.contains(task) || random.nextInt(8) == 0) {
                    task.sealPartial();
                }
            }
        }
        tasks.forEach(Task::finishTask);
    }

    private boolean tryScanChunk(String table, int chunkId, List<Task> tasks) {
        ChunkData chunk = new FaultyChunk(
                release.openChunk(chunkId), () -> injectFault(Fault.READ_FAILURE, ErrorCode.CORRUPT_DATA));
        tasks.forEach(task -> task.scan.query.isScanning = true);
        try {
            slices.scanChunk(
                    pass,
                    table,
                    chunk,
                    tasks.stream()
                            .map(task ->
                                    new SharedPlanRunner.RunningScan(task.scan.stage, task.fragment, task.instance))
                            .toList());
            return true;
        } catch (SkyshardException failure) {
            checkInjected(failure, ErrorCode.CORRUPT_DATA);
            pass = slices.createPass();
            return false;
        } finally {
            tasks.forEach(task -> task.scan.query.isScanning = false);
        }
    }

    private void injectFault(Fault fault, ErrorCode code) {
        if (remainingFaultCount > 0
                && random.nextInt(fault == Fault.CANCELLATION ? 4 * faultInterval : faultInterval) == 0) {
            remainingFaultCount--;
            faultCounts.merge(fault, 1, Integer::sum);
            throw new SkyshardException(code, "injected " + fault);
        }
    }

    private static void checkInjected(SkyshardException failure, ErrorCode expectedCode) {
        if (failure.getCode() != expectedCode) {
            throw failure;
        }
    }

    private MemoryBudget createBudget(long limitBytes) {
        return new MemoryBudget(limitBytes, new MemorySource() {
            @Override
            public boolean tryReserve(long bytes) {
                if (random.nextBoolean()) {
                    return true;
                }
                faultCounts.merge(Fault.MEMORY_REFUSAL, 1, Integer::sum);
                return false;
            }

            @Override
            public void forceReserve(long bytes) {}
        });
    }

    private final class Query extends PlanRunner {
        boolean isScanning;

        Query(QueryPlan plan, long memoryBytes) {
            super(release, plan, random.nextLong(), createBudget(memoryBytes));
        }

        @Override
        public void checkCancelled() {
            if (isScanning) {
                injectFault(Fault.CANCELLATION, ErrorCode.CANCELLED);
            }
        }

        /** Small values then also reach the checks within kernels. */
        @Override
        public void runCancellable(Runnable work) {
            Preemption.runCancellable(this::checkCancelled, 64, work);
        }
    }

    private final class Scan {
        final Query query;
        final Stage stage;
        final OutputSink output;
        final Set<Integer> pendingChunks = new HashSet<>();

        Scan(Query query, Stage stage) {
            this.query = query;
            this.stage = stage;
            output = query.addOutput(stage);
            IntStream.range(0, release.getChunks().size()).forEach(pendingChunks::add);
        }
    }

    /** A fragment with its open partial result. */
    private static final class Task {
        final Scan scan;
        final Fragment fragment;
        final List<Integer> chunks = new ArrayList<>();
        final List<Map.Entry<Integer, Batch>> batches = new ArrayList<>();
        FragmentInstance instance;
        boolean invalid;
        boolean cancelled;

        Task(Scan scan) {
            this.scan = scan;
            fragment = Fragments.compile(scan.stage, scan.query);
            fragment.prepare();
            instance = createInstance();
        }

        void sealPartial() {
            SkyshardException failure = instance.getFailure();
            if (failure != null) {
                checkInjected(failure, ErrorCode.CANCELLED);
                cancelled = true;
            } else if (!invalid && !chunks.isEmpty()) {
                instance.flush();
                batches.forEach(batch -> scan.output.write(batch.getKey(), batch.getValue()));
                chunks.forEach(scan.pendingChunks::remove);
            }
            instance.close();
            chunks.clear();
            batches.clear();
            invalid = false;
            instance = createInstance();
        }

        void finishTask() {
            sealPartial();
            instance.close();
            fragment.close();
        }

        private FragmentInstance createInstance() {
            return fragment.createInstance(
                    (partition, batch) -> batches.add(Map.entry(partition, Batches.copy(batch))));
        }
    }
}
