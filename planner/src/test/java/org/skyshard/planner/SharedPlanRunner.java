package org.skyshard.planner;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.skyshard.common.chunk.ChunkData;
import org.skyshard.common.chunk.Slice;
import org.skyshard.executor.Fragments;
import org.skyshard.executor.api.Fragment;
import org.skyshard.executor.api.FragmentInstance;
import org.skyshard.executor.api.SharedScan;
import org.skyshard.executor.scan.SharedScanExecutor;
import org.skyshard.plan.QueryPlan;
import org.skyshard.plan.Stage;

/** Executes a plan whose scans share their passes with those of other plans. A seed decides the batch size and the slices. */
public final class SharedPlanRunner {
    private static final List<Integer> BATCH_ROW_COUNTS = List.of(
            100, 1000, 4096, SharedScanExecutor.DEFAULT_BATCH_ROW_COUNT, SharedScanExecutor.DEFAULT_BATCH_ROW_COUNT);

    private final InMemoryRelease release;
    private final SplittableRandom random;

    record RunningScan(Stage stage, Fragment fragment, FragmentInstance instance) {}

    public SharedPlanRunner(InMemoryRelease release, long seed) {
        this.release = release;
        random = new SplittableRandom(seed);
    }

    /** Returns the rows of {@code plan}. Each plan has a budget of {@code memoryBytes}. */
    public List<List<Object>> executePlan(QueryPlan plan, List<QueryPlan> concurrentPlans, long memoryBytes) {
        PlanRunner verified = new PlanRunner(release, plan, random.nextLong(), memoryBytes);
        List<PlanRunner> runners = new ArrayList<>(List.of(verified));
        concurrentPlans.forEach(other -> runners.add(new PlanRunner(release, other, random.nextLong(), memoryBytes)));
        Collections.shuffle(runners, random);
        while (verified.advanceToScan().isPresent()) {
            String table = verified.advanceToScan().orElseThrow().getSliceTable();
            List<RunningScan> scans = new ArrayList<>();
            try {
                for (PlanRunner runner : runners) {
                    runner.advanceToScan()
                            .filter(stage -> stage.getSliceTable().equals(table))
                            .ifPresent(stage -> scans.add(startScan(runner, stage)));
                }
                SharedScan pass = createPass();
                IntStream.range(0, release.getChunks().size())
                        .forEach(chunkId -> scanChunk(pass, table, release.openChunk(chunkId), scans));
                scans.forEach(scan -> scan.instance().flush());
            } finally {
                scans.forEach(scan -> scan.instance().close());
                scans.forEach(scan -> scan.fragment().close());
            }
        }
        return verified.getResultRows();
    }

    SharedScan createPass() {
        return new SharedScanExecutor(BATCH_ROW_COUNTS.get(random.nextInt(BATCH_ROW_COUNTS.size())));
    }

    private static RunningScan startScan(PlanRunner runner, Stage stage) {
        Fragment fragment = Fragments.compile(stage, runner);
        fragment.prepare();
        return new RunningScan(stage, fragment, fragment.createInstance(runner.addOutput(stage)));
    }

    /** Some slices are executed in two calls for disjoint scans, as when scans attach to a running pass. */
    void scanChunk(SharedScan pass, String table, ChunkData chunk, List<RunningScan> scans) {
        int chunkId = chunk.getChunkId();
        int rowCount = release.getChunks().get(chunkId).rows().get(table).size();
        // The index rowCount stands for the orphans.
        for (int firstRow = 0, endRow; firstRow <= rowCount; firstRow = endRow) {
            List<RunningScan> readers = findReaders(chunkId, firstRow, scans);
            endRow = firstRow + 1;
            while (endRow <= rowCount
                    && random.nextInt(25) > 0
                    && findReaders(chunkId, endRow, scans).equals(readers)) {
                endRow++;
            }
            Slice slice = new Slice(table, firstRow, Math.min(rowCount, endRow), endRow > rowCount);
            List<FragmentInstance> instances =
                    readers.stream().map(RunningScan::instance).toList();
            int splitIndex = random.nextInt(5) == 0 ? instances.size() / 2 : 0;
            Stream.of(instances.subList(0, splitIndex), instances.subList(splitIndex, instances.size()))
                    .filter(subset -> !subset.isEmpty())
                    .forEach(subset -> pass.execute(chunk, slice, subset));
        }
    }

    private List<RunningScan> findReaders(int chunkId, int row, List<RunningScan> scans) {
        return scans.stream()
                .filter(scan -> ConstraintEvaluator.isNeeded(release, chunkId, scan.stage(), row))
                .toList();
    }
}
