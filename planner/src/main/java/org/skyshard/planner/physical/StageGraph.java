package org.skyshard.planner.physical;

import java.util.ArrayList;
import java.util.List;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.plan.ChunkRouting;
import org.skyshard.plan.KeptRows;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.QueryPlan;
import org.skyshard.plan.Stage;
import org.skyshard.plan.StageInput;
import org.skyshard.plan.StageOutput;
import org.skyshard.plan.Stages;
import org.skyshard.plan.UnionAll;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.api.PlannerOptions;
import org.skyshard.planner.api.PlanningContext;
import org.skyshard.planner.logical.Ordering;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Column;

/**
 * The completed stages of a plan, and the exchanges that add to them. A relation is planned as a list of branches:
 * fragments with the same columns, whose union is its rows.
 */
final class StageGraph {
    private static final int MAXIMUM_PARTITIONS = 32_768;

    /** Every producing thread buffers rows for each group of partitions, and every producer serves a request for each. */
    private static final int MAXIMUM_GROUP_COUNT = 1024;

    /** Up to this count, partitioning once costs less than dividing groups again (journal/shuffle.md). */
    private static final int MAXIMUM_UNGROUPED_PARTITIONS = 256;

    private static final int MAXIMUM_PARTITIONS_PER_CORE = 16;

    /** To occupy more cores, partitions shrink to this fraction of their target size. */
    private static final double MINIMUM_PARTITION_FRACTION = 1.0 / 64;

    /** A join table takes several times the size of its rows, and many queries share the heap. */
    private static final int HEAP_BYTES_PER_ROUTED_BYTE = 64;

    /** The first partials of all workers together use this share of the budget of kept rows. */
    private static final int PARTIALS_PER_BUDGET = 16;

    private static final int MAXIMUM_ROUTED_PARTITIONS_PER_TASK = 16;

    /** A consumer's request to a producer costs about as much as merging this many bytes. */
    private static final long COALESCED_BYTES_PER_PRODUCER = 8 << 10;

    private static final long MINIMUM_COALESCED_BYTES = 256 << 10;

    private static final StageOutput GATHER =
            StageOutput.newBuilder().setPartitionCount(1).build();

    private final List<Stage> stages = new ArrayList<>();
    private final List<KeptRows> keptRows = new ArrayList<>();
    private final PlannerOptions options;
    private final PlanningContext context;

    StageGraph(PlannerOptions options, PlanningContext context) {
        this.options = options;
        this.context = context;
    }

    PlannerOptions getOptions() {
        return options;
    }

    int getWorkerCount() {
        return Math.max(1, context.getWorkerCount());
    }

    double estimateDisplacedCopies(TableSchema table) {
        return table.kind() == TableKind.CHILD ? context.estimateDisplacedCopies(table.name()) : 0;
    }

    int getCoreCount() {
        return Math.max(1, context.getCoreCount());
    }

    /** Completes the plan with the fragment as its last stage. */
    QueryPlan.Builder finish(Fragment result) {
        return QueryPlan.newBuilder()
                .setFormatVersion(PlanTypes.FORMAT_VERSION)
                .addAllKeptRows(keptRows)
                .addAllStages(stages)
                .addStages(createStage(result, GATHER));
    }

    /** Returns one fragment with all rows, in one unit. */
    Fragment gather(List<Fragment> branches) {
        Distribution.Single distribution = Distribution.UNPLACED;
        List<Fragment> inputs = new ArrayList<>();
        for (Fragment branch : branches) {
            Distribution.Single merged =
                    branch.distribution() instanceof Distribution.Single single ? distribution.merge(single) : null;
            inputs.add(merged == null ? materialize(branch) : branch);
            distribution = merged == null ? distribution : merged;
        }
        return unite(inputs, distribution);
    }

    /** Ends the fragment's stage, and returns a fragment that reads all of its output. */
    Fragment materialize(Fragment fragment) {
        boolean isMaterialized = fragment.isSingle() && fragment.node().hasStageInput();
        return isMaterialized ? fragment : exchange(fragment, GATHER, Distribution.UNPLACED);
    }

    /** Returns one fragment in which rows with equal keys are in the same unit, using one unit if the data is small. */
    Fragment colocate(List<Fragment> branches, List<Column> keys, double bytes) {
        return keys.isEmpty() || bytes <= options.gatherBytes()
                ? gather(branches)
                : partitionByHash(branches, keys, choosePartitionCount(bytes));
    }

    Fragment partitionByHash(List<Fragment> branches, List<Column> keys, int partitionCount) {
        StageOutput output = StageOutput.newBuilder()
                .setKind(StageOutput.Kind.HASH)
                .setPartitionCount(partitionCount)
                .addAllKeyColumns(branches.getFirst().getIndexes(keys))
                .build();
        return partition(branches, output, keys);
    }

    /** Ends the branches' stages, in few enough partitions that a consumer can coalesce them if the rows turn out to be few. */
    Fragment keepRows(List<Fragment> branches, KeptRows rows) {
        List<Column> columns = branches.getFirst().columns();
        Fragment stored = columns.isEmpty() || branches.stream().allMatch(Fragment::isSingle)
                ? unite(StagePlanner.mapBranches(branches, this::materialize), Distribution.UNPLACED)
                : partition(
                        branches,
                        StageOutput.newBuilder()
                                .setKind(StageOutput.Kind.HASH)
                                .setPartitionCount(Math.min(MAXIMUM_UNGROUPED_PARTITIONS, choosePartitionCount((double)
                                        rows.getByteBudget())))
                                .addAllKeyColumns(branches.getFirst().getIndexes(columns))
                                .setFirstPartialBytes(1 + rows.getByteBudget() / PARTIALS_PER_BUDGET / getWorkerCount())
                                .build(),
                        columns);
        keptRows.add(rows.toBuilder()
                .clearStages()
                .addAllStages(Stages.streamNodes(stored.node())
                        .filter(PlanNode::hasStageInput)
                        .map(node -> node.getStageInput().getStage())
                        .toList())
                .build());
        return stored;
    }

    /** {@code sample} has the sort keys as its columns. */
    Fragment partitionByRange(List<Fragment> branches, List<Ordering> order, Fragment sample, int partitionCount) {
        StageOutput output = StageOutput.newBuilder()
                .setKind(StageOutput.Kind.RANGE)
                .setPartitionCount(partitionCount)
                .addAllSortKeys(branches.getFirst().encodeOrder(order))
                .setSampleStage(materialize(sample).node().getStageInput().getStage())
                .build();
        return partition(branches, output, List.of());
    }

    /** Ends a fragment that can run on the coordinator, and returns a fragment that reads the rows of a task's chunks. */
    Fragment partitionByChunk(Fragment fragment, ChunkRouting routing) {
        StageOutput output = StageOutput.newBuilder()
                .setKind(StageOutput.Kind.CHUNK)
                .setRouting(routing)
                .build();
        return exchange(fragment, output, Distribution.UNPLACED);
    }

    /**
     * As {@link #partitionByChunk(Fragment, ChunkRouting)}, on the workers. A first exchange collects the rows of each chunk in
     * one partition, because a block from every producer for every chunk would hold only a few rows.
     */
    Fragment partitionByChunk(List<Fragment> branches, ChunkRouting routing, double bytes) {
        int groupCount = chooseCoarsePartitionCount(bytes);
        Distribution distribution = new Distribution.Partitioned(groupCount, List.of());
        StageOutput groups = StageOutput.newBuilder()
                .setKind(StageOutput.Kind.CHUNK_GROUP)
                .setPartitionCount(groupCount)
                .setRouting(routing)
                .build();
        List<Column> columns = branches.getFirst().columns();
        List<Column> groupColumns =
                Relations.concatenate(columns, List.of(new Column(ValueType.BINARY), new Column(ValueType.INTEGER)));
        Fragment grouped = unite(
                StagePlanner.mapBranches(
                        branches,
                        branch -> exchange(branch, groups, distribution).withColumns(groupColumns)),
                distribution);
        StageOutput output = StageOutput.newBuilder()
                .setKind(StageOutput.Kind.CHUNK)
                .setRouting(routing.toBuilder().setChunkColumn(groupColumns.size() - 1))
                .setConsumerTaskBytes(Math.min(
                        context.getWorkerMemoryBytes() / HEAP_BYTES_PER_ROUTED_BYTE,
                        MAXIMUM_ROUTED_PARTITIONS_PER_TASK * options.partitionBytes()))
                .build();
        return exchange(grouped, output, Distribution.UNPLACED).withColumns(columns);
    }

    /** Returns a count of partitions of the target size, or of down to an eighth of it while there are fewer than cores. */
    int chooseCoarsePartitionCount(double bytes) {
        double fullCount = bytes / Math.max(1, options.partitionBytes());
        return (int) Math.clamp(
                Math.ceil(Math.max(fullCount, Math.min(getCoreCount(), 8 * fullCount))),
                1,
                Math.min(MAXIMUM_PARTITIONS, MAXIMUM_PARTITIONS_PER_CORE * getCoreCount()));
    }

    /** Returns the same number of partitions for each core, or fewer than one for each if they would be too small. */
    int choosePartitionCount(double bytes) {
        int coreCount = getCoreCount();
        double fullCount = bytes / Math.max(1, options.partitionBytes());
        double count = Math.min(
                Math.ceil(fullCount / coreCount) * coreCount, Math.ceil(fullCount / MINIMUM_PARTITION_FRACTION));
        int maximumPerCore = Math.clamp(MAXIMUM_GROUP_COUNT / getWorkerCount(), 1, MAXIMUM_PARTITIONS_PER_CORE);
        return (int) Math.clamp(count, 2, Math.min(MAXIMUM_PARTITIONS, maximumPerCore * coreCount));
    }

    /** Returns the partitions that one worker runs at once, or 0 if they are transferred separately. */
    private int chooseGroupSize(int partitionCount) {
        int groupSize = Math.ceilDiv(Math.min(partitionCount, getCoreCount()), getWorkerCount());
        return groupSize > 1 && partitionCount > MAXIMUM_UNGROUPED_PARTITIONS * options.getScale() ? groupSize : 0;
    }

    private Fragment partition(List<Fragment> branches, StageOutput output, List<Column> hashKeys) {
        Distribution distribution = new Distribution.Partitioned(output.getPartitionCount(), hashKeys);
        StageOutput grouped = output.toBuilder()
                .setGroupSize(chooseGroupSize(output.getPartitionCount()))
                .setCoalescedBytes(
                        output.getKind() == StageOutput.Kind.HASH
                                ? Math.round(options.getScale()
                                        * (MINIMUM_COALESCED_BYTES + COALESCED_BYTES_PER_PRODUCER * getWorkerCount()))
                                : 0)
                .build();
        return unite(
                branches.stream()
                        .map(branch -> exchange(branch, grouped, distribution))
                        .toList(),
                distribution);
    }

    static Fragment unite(List<Fragment> inputs, Distribution distribution) {
        if (inputs.size() == 1) {
            return inputs.getFirst();
        }
        PlanNode.Builder union = PlanNode.newBuilder().setUnionAll(UnionAll.getDefaultInstance());
        inputs.forEach(input -> union.addInputs(input.node()));
        return Fragment.create(union, inputs.getFirst().columns(), distribution);
    }

    /** Equal stages, which arise from repeated subqueries, are run once. */
    private Fragment exchange(Fragment fragment, StageOutput output, Distribution distribution) {
        Stage stage = createStage(fragment, output);
        int stageId = stages.indexOf(stage);
        if (stageId < 0) {
            stageId = stages.size();
            stages.add(stage);
        }
        PlanNode.Builder input =
                PlanNode.newBuilder().setStageInput(StageInput.newBuilder().setStage(stageId));
        return Fragment.create(input, fragment.columns(), distribution);
    }

    private static Stage createStage(Fragment fragment, StageOutput output) {
        Stage.Builder stage = Stage.newBuilder().setRoot(fragment.node()).setOutput(output);
        if (fragment.node().getLimit().getPartial()) {
            stage.setRowLimit(fragment.node().getLimit().getLimit());
        }
        switch (fragment.distribution()) {
            case Distribution.Single _ -> stage.setKind(Stage.Kind.SINGLE);
            case Distribution.Partitioned partitioned ->
                stage.setKind(Stage.Kind.PARTITIONS).setUnitCount(partitioned.count());
            case Distribution.Chunked chunked ->
                stage.setKind(Stage.Kind.CHUNKS)
                        .setSliceTable(chunked.sliceTable())
                        .addAllConstraints(
                                chunked.constraints().stream().distinct().toList());
        }
        return stage.build();
    }
}
