package org.skyshard.executor.fragment;

import com.google.common.collect.MapMaker;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batch;
import org.skyshard.executor.api.DimensionCache;
import org.skyshard.executor.api.Fragment;
import org.skyshard.executor.api.FragmentContext;
import org.skyshard.executor.api.FragmentInstance;
import org.skyshard.executor.api.OutputSink;
import org.skyshard.executor.expression.RowView;
import org.skyshard.executor.expression.graph.ExpressionGraph;
import org.skyshard.executor.expression.graph.ParentMapping;
import org.skyshard.executor.join.JoinBuild;
import org.skyshard.executor.model.LoadedModels;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.output.OutputPartitioner;
import org.skyshard.executor.output.RangeBoundaries;
import org.skyshard.executor.output.RoutedRowStore;
import org.skyshard.executor.output.RoutingOperator;
import org.skyshard.executor.sort.SharedTopNBound;
import org.skyshard.executor.spill.MemoryReservation;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.Scan;
import org.skyshard.plan.Stage;
import org.skyshard.plan.StageOutput;
import org.skyshard.plan.ValueType;

/** A stage with its views and with the join builds that are the same for all its units. */
public final class CompiledFragment implements Fragment {
    private final Stage stage;
    private final FragmentContext context;

    /** The root, or the input of a root that is a projection. */
    private final PlanNode lastOperator;

    /** One for each sink, so that rows which are discarded with their partial result bound no other. */
    private final Map<OutputSink, SharedTopNBound> topNBounds =
            new MapMaker().weakKeys().makeMap();
    /** Modified only in prepare, which the caller orders before every instance. */
    private final IdentityHashMap<PlanNode, JoinBuild> sharedBuilds = new IdentityHashMap<>(2);

    /** Likewise, by StageInput node. */
    private final IdentityHashMap<PlanNode, RoutedRowStore> routedRows = new IdentityHashMap<>(2);

    private final DimensionCache.Lease models;

    private volatile @Nullable ViewPlan views;
    private volatile @Nullable RangeBoundaries ranges;

    public CompiledFragment(Stage stage, FragmentContext context) {
        this.stage = stage.toBuilder()
                .setRoot(new ParentJoinRewriter(new ViewPlan(stage, context)).rewriteTree(stage.getRoot()))
                .build();
        this.context = context;
        models = context.getDimensionCache().openLease();
        PlanNode root = this.stage.getRoot();
        lastOperator = root.hasProject() ? root.getInputs(0) : root;
    }

    @Override
    public void prepare() {
        if (!context.listModels().isEmpty()) {
            context.runCancellable(() -> LoadedModels.acquireModels(context, models));
        }
        if (stage.getOutput().getKind() == StageOutput.Kind.RANGE) {
            ranges = new RangeBoundaries(stage, context);
        }
        views = new ViewPlan(stage, context);
        context.runCancellable(() -> getViews().analyzeTree(stage.getRoot(), this::readRows));
        if (stage.getKind() != Stage.Kind.SINGLE) {
            createSharedBuilds(stage.getRoot());
        }
    }

    @Override
    public FragmentInstance createInstance(OutputSink sink) {
        Operator output = stage.getOutput().hasRouting()
                ? new RoutingOperator(stage, context, sink)
                : new OutputPartitioner(stage, ranges, context, sink);
        SharedTopNBound topNBound = stage.getKind() == Stage.Kind.CHUNKS
                ? topNBounds.computeIfAbsent(sink, _ -> SharedTopNBound.createBound(lastOperator))
                : null;
        return new CompiledInstance(this, stage.getRoot(), output, true, topNBound);
    }

    @Override
    public void close() {
        sharedBuilds.values().forEach(JoinBuild::close);
        routedRows.values().forEach(RoutedRowStore::close);
        models.close();
        if (views != null) {
            views.releaseMemory();
        }
    }

    /** Compiles the view of a pipeline that reads a slice into the graph of its table. */
    public RowView compileView(PlanNode view, ExpressionGraph graph, @Nullable ParentMapping parentMapping) {
        return new ViewCompiler(getViews(), graph, parentMapping).compileView(view);
    }

    public FragmentContext getContext() {
        return context;
    }

    Stage getStage() {
        return stage;
    }

    String getSliceTable() {
        return stage.getSliceTable();
    }

    ViewPlan getViews() {
        return Objects.requireNonNull(views, "the fragment is not prepared");
    }

    @Nullable
    JoinBuild findSharedBuild(PlanNode join) {
        return sharedBuilds.get(join);
    }

    @Nullable
    RoutedRowStore findRoutedRows(PlanNode source) {
        return routedRows.get(source);
    }

    boolean isLastOperator(PlanNode node) {
        return node.equals(lastOperator);
    }

    private void createSharedBuilds(PlanNode node) {
        if (getViews().findJoin(node) != null) {
            createSharedBuilds(node.getInputs(0));
            return;
        }
        if (!((node.hasJoin() || node.hasNeighborJoin()) && isSameForAllUnits(node.getInputs(1)))) {
            node.getInputsList().forEach(this::createSharedBuilds);
            return;
        }
        createSharedBuilds(node.getInputs(0));
        if (!sharedBuilds.containsKey(node) && !tryStoreByChunk(node.getInputs(1))) {
            JoinBuild build = JoinBuild.createShared(node, context, stage);
            sharedBuilds.put(node, build);
            executeSubtree(node.getInputs(1), build);
        }
    }

    /** Returns true if a join's right input is only routed rows, of which each slice is to read those of its chunk. */
    private boolean tryStoreByChunk(PlanNode input) {
        if (input.hasFilter() || input.hasProject()) {
            return tryStoreByChunk(input.getInputs(0));
        }
        int stageId = input.getStageInput().getStage();
        return input.hasStageInput()
                && context.joinsByChunk(stageId)
                && routedRows.computeIfAbsent(
                                input, _ -> RoutedRowStore.readInput(context, stageId, input.getOutputTypesCount()))
                        != null;
    }

    private @Nullable Batch readRows(PlanNode subtree, int maximumRowCount, long maximumBytes) {
        if (stage.getKind() == Stage.Kind.SINGLE
                || !isSameForAllUnits(subtree)
                || subtree.getOutputTypesList().contains(ValueType.BINARY)) {
            return null;
        }
        try (MemoryReservation memory = new MemoryReservation(context.getMemory())) {
            RowCollector collector =
                    new RowCollector(PlanTypes.getOutputTypes(subtree), maximumRowCount, maximumBytes, memory);
            executeSubtree(subtree, collector);
            return collector.getRows();
        }
    }

    private void executeSubtree(PlanNode subtree, Operator output) {
        try (FragmentInstance instance = new CompiledInstance(this, subtree, output, false, null)) {
            instance.executeUnit(0);
        }
    }

    private boolean isSameForAllUnits(PlanNode node) {
        if (node.hasStageInput()) {
            return context.isGatherOutput(node.getStageInput().getStage());
        }
        return !ViewPlan.isScan(node, Scan.Source.SLICE)
                && !ViewPlan.isScan(node, Scan.Source.RESULT)
                && !node.getValues().getUnitIndex()
                && !ViewPlan.isScan(node, Scan.Source.CHUNK_WITH_OVERLAP)
                && node.getInputsList().stream().allMatch(this::isSameForAllUnits);
    }
}
