package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.skyshard.common.chunk.ChunkData;
import org.skyshard.common.chunk.ColumnReader;
import org.skyshard.common.chunk.RowRanges;
import org.skyshard.common.chunk.Slice;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.sky.SkyRegion;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.executor.Fragments;
import org.skyshard.executor.api.ChunkRouter;
import org.skyshard.executor.api.FragmentContext;
import org.skyshard.executor.api.FragmentInstance;
import org.skyshard.executor.api.MemoryBudget;
import org.skyshard.executor.api.OutputSink;
import org.skyshard.executor.api.SharedScan;
import org.skyshard.executor.output.RoutedRowSource;
import org.skyshard.plan.KeptRows;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanRevisions;
import org.skyshard.plan.QueryPlan;
import org.skyshard.plan.Scan;
import org.skyshard.plan.Stage;
import org.skyshard.plan.StageOutput;
import org.skyshard.plan.Stages;
import org.skyshard.planner.api.PlannedQuery;
import org.skyshard.planner.api.PlannerOptions;

/**
 * Executes one plan in the calling thread with the real executor. A seed decides the chunk order, the slices, the
 * assignment of slices to fragment instances and the flushes of partial states.
 */
public class PlanRunner implements FragmentContext {
    private static final int INSTANCE_COUNT = 3;

    private final InMemoryRelease release;
    private final QueryPlan plan;
    private final SplittableRandom random;
    private final MemoryBudget memory;
    /** Batches by stage and partition. */
    private final List<List<List<Batch>>> outputs = new ArrayList<>();

    private List<Integer> taskChunks = List.of();

    PlanRunner(InMemoryRelease release, QueryPlan plan, long seed, long memoryBytes) {
        this(release, plan, seed, new MemoryBudget(memoryBytes, null));
    }

    PlanRunner(InMemoryRelease release, QueryPlan plan, long seed, MemoryBudget memory) {
        this.release = release;
        this.plan = plan;
        this.random = new SplittableRandom(seed);
        this.memory = memory;
    }

    /** Plans and executes a query, and returns its rows. Thread-safe. */
    public static List<List<Object>> execute(InMemoryRelease release, PlannerOptions options, String sql, long seed) {
        return execute(
                release,
                revisePlan(release, new Planner(options).plan(sql, release.createPlanningContext(2)), seed),
                seed,
                1L << 30);
    }

    /** A small {@code memoryBytes} makes operators spill. */
    public static List<List<Object>> execute(InMemoryRelease release, QueryPlan plan, long seed, long memoryBytes) {
        return new PlanRunner(release, plan, seed, memoryBytes).executePlan();
    }

    /**
     * Returns one of the plans that the query's owner would execute in turn, usually the last. The seed decides which rows exceed
     * their budget; the others are measured.
     */
    public static QueryPlan revisePlan(InMemoryRelease release, PlannedQuery query, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        QueryPlan plan = query.plan();
        while (PlanRevisions.hasPendingRows(plan) && random.nextInt(5) > 0) {
            PlanRunner runner = new PlanRunner(release, plan, seed, 1L << 30);
            List<KeptRows> outcomes = plan.getKeptRowsList().stream()
                    .map(rows -> rows.getState() != KeptRows.State.PENDING
                            ? rows
                            : random.nextInt(4) == 0
                                    ? rows.toBuilder()
                                            .setState(KeptRows.State.ABANDONED)
                                            .build()
                                    : runner.measureRows(rows))
                    .toList();
            plan = Objects.requireNonNullElse(query.replanner().createPlan(outcomes), plan);
        }
        return plan;
    }

    KeptRows measureRows(KeptRows rows) {
        while (outputs.size() <= Collections.max(rows.getStagesList())) {
            executeStage(plan.getStages(outputs.size()));
        }
        return rows.toBuilder()
                .setState(KeptRows.State.MEASURED)
                .setRowCount(rows.getStagesList().stream()
                        .map(outputs::get)
                        .flatMap(List::stream)
                        .flatMap(List::stream)
                        .mapToLong(Batch::rowCount)
                        .sum())
                .build();
    }

    List<List<Object>> executePlan() {
        plan.getStagesList().forEach(this::executeStage);
        return getResultRows();
    }

    List<List<Object>> getResultRows() {
        return outputs.getLast().getFirst().stream()
                .flatMap(batch -> Batches.toRows(batch).stream())
                .limit(plan.hasResultLimit() ? plan.getResultLimit() : Long.MAX_VALUE)
                .toList();
    }

    /** Executes the stages before the next one that can share a pass over all chunks, and returns that one. */
    Optional<Stage> advanceToScan() {
        while (outputs.size() < plan.getStagesCount()) {
            Stage stage = plan.getStages(outputs.size());
            if (stage.getKind() == Stage.Kind.CHUNKS && !isRouted(stage)) {
                return Optional.of(stage);
            }
            executeStage(stage);
        }
        return Optional.empty();
    }

    /** Makes {@code stage} the current one, and returns the sink of its output. */
    OutputSink addOutput(Stage stage) {
        List<List<Batch>> partitions = Stream.<List<Batch>>generate(ArrayList::new)
                .limit(
                        Stages.hasChunkOutput(stage)
                                ? release.getChunks().size()
                                : stage.getOutput().getPartitionCount())
                .toList();
        outputs.add(partitions);
        return (partition, batch) -> partitions.get(partition).add(Batches.copy(batch));
    }

    /** Returns the rows that the stages with CHUNK output have written, copies included. */
    long countRoutedRows() {
        return IntStream.range(0, outputs.size())
                .filter(stageId -> Stages.hasChunkOutput(plan.getStages(stageId)))
                .mapToObj(outputs::get)
                .flatMap(List::stream)
                .flatMap(List::stream)
                .mapToLong(Batch::rowCount)
                .sum();
    }

    private boolean isRouted(Stage stage) {
        return Stages.getInputStages(stage).stream().anyMatch(input -> Stages.hasChunkOutput(plan.getStages(input)));
    }

    private void executeStage(Stage stage) {
        checkPlacement(stage);
        OutputSink sink = addOutput(stage);
        List<Integer> chunks = new ArrayList<>(
                IntStream.range(0, release.getChunks().size()).boxed().toList());
        Collections.shuffle(chunks, random);
        for (List<Integer> task :
                Lists.partition(chunks, isRouted(stage) ? 1 + random.nextInt(chunks.size()) : chunks.size())) {
            taskChunks = task;
            executeTask(stage, sink);
        }
    }

    private void executeTask(Stage stage, OutputSink sink) {
        try (org.skyshard.executor.api.Fragment fragment = Fragments.compile(stage, this)) {
            fragment.prepare();
            if (stage.getKind() == Stage.Kind.CHUNKS) {
                executeChunks(
                        stage,
                        Stream.generate(() -> fragment.createInstance(sink))
                                .limit(INSTANCE_COUNT)
                                .toList());
            } else {
                for (int unit = 0; unit < Math.max(1, stage.getUnitCount()); unit++) {
                    try (FragmentInstance instance = fragment.createInstance(sink)) {
                        instance.executeUnit(unit);
                        instance.flush();
                    }
                }
            }
        }
    }

    private void checkPlacement(Stage stage) {
        if (Stages.hasScan(stage, Scan.Source.ATTACHED)
                || (Stages.hasChunkOutput(stage)
                        && !stage.getOutput().getRouting().hasChunkColumn())) {
            assertThat(stage.getKind()).isEqualTo(Stage.Kind.SINGLE);
            assertThat(Stages.hasScan(stage, Scan.Source.REPLICATED)).isFalse();
        }
        Stages.streamNodes(stage.getRoot())
                .filter(PlanNode::hasStageInput)
                .map(node -> plan.getStages(node.getStageInput().getStage()).getOutput())
                .filter(output ->
                        output.getKind() != StageOutput.Kind.GATHER && output.getKind() != StageOutput.Kind.CHUNK)
                .forEach(output -> assertThat(output.getPartitionCount()).isEqualTo(stage.getUnitCount()));
    }

    private void executeChunks(Stage stage, List<FragmentInstance> instances) {
        SharedScan scan = Fragments.createSharedScan();
        try {
            for (int chunkId : taskChunks) {
                if (Stages.getRoutedInputs(stage).stream()
                        .anyMatch(input ->
                                outputs.get(input.getStage()).get(chunkId).isEmpty())) {
                    continue;
                }
                ChunkData data = release.openChunk(chunkId);
                for (Slice slice : cutSlices(stage, chunkId)) {
                    FragmentInstance instance = instances.get(random.nextInt(INSTANCE_COUNT));
                    scan.execute(data, slice, List.of(instance));
                    if (instance.getFailure() != null || random.nextInt(20) == 0) {
                        instance.flush();
                    }
                }
            }
            for (FragmentInstance instance : instances.subList(1, instances.size())) {
                if (instance.hasMergeableState() && random.nextBoolean()) {
                    var _ = instance.flushInto(instances.getFirst());
                } else {
                    instance.flush();
                }
            }
            instances.getFirst().flush();
        } finally {
            instances.forEach(FragmentInstance::close);
        }
    }

    private List<Slice> cutSlices(Stage stage, int chunkId) {
        int rowCount = release.getChunks()
                .get(chunkId)
                .rows()
                .get(stage.getSliceTable())
                .size();
        List<Slice> slices = new ArrayList<>();
        for (int index = 0; index <= rowCount; index++) {
            if (ConstraintEvaluator.isNeeded(release, chunkId, stage, index)) {
                boolean extendsLast = !slices.isEmpty() && slices.getLast().endRow() == index && random.nextInt(25) > 0;
                int firstRow = extendsLast ? slices.removeLast().firstRow() : index;
                slices.add(
                        new Slice(stage.getSliceTable(), firstRow, Math.min(rowCount, index + 1), index == rowCount));
            }
        }
        return slices;
    }

    @Override
    public boolean isGatherOutput(int stageId) {
        StageOutput output = plan.getStages(stageId).getOutput();
        return output.getKind() == StageOutput.Kind.GATHER || output.getKind() == StageOutput.Kind.CHUNK;
    }

    @Override
    public int getIdColumn(String table) {
        return release.getTable(table).schema().idColumn();
    }

    @Override
    public MemoryBudget getMemory() {
        return memory;
    }

    @Override
    public Path createSpillFile() {
        try {
            Path path = Files.createTempFile("skyshard", ".spill");
            Files.delete(path);
            path.toFile().deleteOnExit();
            return path;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void reserveDisk(long bytes) {}

    @Override
    public void checkCancelled() {}

    @Override
    public TableData getTable(String table) {
        List<List<Object>> rows = release.getTable(table).rows();
        TableData data = release.getData(table, rows);
        return new TableData() {
            @Override
            public int getRowCount() {
                return data.getRowCount();
            }

            @Override
            public ColumnReader openColumn(int columnIndex) {
                return data.openColumn(columnIndex);
            }

            @Override
            public RowRanges findRows(List<Integer> keyColumns, Batch keys) {
                return ConstraintEvaluator.findRows(rows, keyColumns, keys);
            }

            @Override
            public RowRanges findRegionRows(List<SkyRegion> regions) {
                return data.findRegionRows(regions);
            }
        };
    }

    @Override
    public BatchSource openInput(int stageId, int partition) {
        if (Stages.hasChunkOutput(plan.getStages(stageId))) {
            return new RoutedRowSource(
                    BatchSource.of(taskChunks.stream()
                            .flatMap(chunk -> outputs.get(stageId).get(chunk).stream())
                            .toList()),
                    taskChunks::contains,
                    _ -> {});
        }
        return BatchSource.of(outputs.get(stageId).get(partition));
    }

    @Override
    public boolean joinsByChunk(int stageId) {
        return Stages.hasChunkOutput(plan.getStages(stageId)) && taskChunks.size() % 4 != 0;
    }

    @Override
    public BatchSource openResultRows(int unit) {
        InMemoryRelease.Table table = release.getTable(Stages.findResultScan(plan.getStages(outputs.size() - 1))
                .orElseThrow()
                .getTable());
        List<List<Object>> rows =
                table.rows().subList((int) getFirstResultRow(unit), (int) getFirstResultRow(unit + 1));
        return BatchSource.of(
                Lists.transform(Lists.partition(rows, 7), part -> Batches.fromRows(table.getTypes(), part)));
    }

    @Override
    public long getFirstResultRow(int unit) {
        Stage stage = plan.getStages(outputs.size() - 1);
        return Stages.getFirstRow(Stages.findResultScan(stage).orElseThrow(), unit, stage.getUnitCount());
    }

    @Override
    public ChunkRouter getChunkRouter() {
        return (routing, rows, routes) -> ConstraintEvaluator.routeRows(release, routing, rows, routes);
    }
}
