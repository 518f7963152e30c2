package org.skyshard.executor.fragment;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.chunk.ChunkData;
import org.skyshard.executor.aggregate.AggregateOperators;
import org.skyshard.executor.aggregate.StateCombiner;
import org.skyshard.executor.api.FragmentContext;
import org.skyshard.executor.array.UnnestOperator;
import org.skyshard.executor.expand.CellExpandOperator;
import org.skyshard.executor.expand.ExpandOperator;
import org.skyshard.executor.join.ChunkNeighborJoin;
import org.skyshard.executor.join.JoinBuild;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.sort.LimitOperator;
import org.skyshard.executor.sort.RankFilterOperator;
import org.skyshard.executor.sort.SharedTopNBound;
import org.skyshard.executor.sort.SortOperator;
import org.skyshard.executor.window.WindowOperators;
import org.skyshard.plan.Aggregate;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.Scan;

/** Creates the operators of one instance. Pipelines are listed so that a join's build precedes its probe. */
final class PipelineBuilder {
    /**
     * The pass in which every query scans unless a join forbids it, so that they share it. Builds over the parent table
     * run before it; probes of builds over a child table run after it.
     */
    private static final int MAIN_PASS = 1;

    final List<Pipeline> pipelines = new ArrayList<>();
    final List<Operator> operators = new ArrayList<>();
    /** The builds that belong to one unit or slice. */
    final List<JoinBuild> unitBuilds = new ArrayList<>();

    private final CompiledFragment fragment;
    private final FragmentContext context;
    private final ViewPlan views;
    private final @Nullable SharedTopNBound topNBound;
    private final Supplier<ChunkData> currentChunk;

    PipelineBuilder(CompiledFragment fragment, @Nullable SharedTopNBound topNBound, Supplier<ChunkData> currentChunk) {
        this.topNBound = topNBound;
        this.fragment = fragment;
        context = fragment.getContext();
        views = fragment.getViews();
        this.currentChunk = currentChunk;
    }

    void addRoot(PlanNode root, Operator output) {
        addTree(root, output, 0, false);
    }

    /** Returns the last pass of the tree's pipelines. */
    private int addTree(PlanNode node, Operator downstream, int firstPass, boolean isBuild) {
        PlanNode source = views.findSource(node);
        if (ViewPlan.isScan(source, Scan.Source.SLICE)) {
            boolean runsEarly = isBuild && source.getScan().getTable().equals(fragment.getSliceTable());
            return addPipeline(source, node, downstream, runsEarly ? firstPass : Math.max(firstPass, MAIN_PASS));
        }
        Operator next = source != node || source.hasScan()
                ? new ViewOperator(views, compiler -> compiler.compileView(node), downstream)
                : downstream;
        return switch (source.getKindCase()) {
            case SCAN, STAGE_INPUT, VALUES, SERIES -> addPipeline(source, source, next, firstPass);
            case JOIN, NEIGHBOR_JOIN -> addJoin(source, next, firstPass, isBuild);
            case UNION_ALL -> {
                Operator union = new UnionOperator(source.getInputsCount(), next);
                int lastPass = firstPass;
                for (PlanNode input : source.getInputsList()) {
                    lastPass = Math.max(lastPass, addTree(input, union, firstPass, isBuild));
                }
                yield lastPass;
            }
            default -> addTree(source.getInputs(0), register(createOperator(source, next)), firstPass, isBuild);
        };
    }

    private int addPipeline(PlanNode source, PlanNode view, Operator head, int pass) {
        pipelines.add(new Pipeline(source, view, head, pass));
        return pass;
    }

    private int addJoin(PlanNode node, Operator downstream, int firstPass, boolean isBuild) {
        PlanNode left = node.getInputs(0);
        PlanNode right = node.getInputs(1);
        if (ViewPlan.isScan(views.findSource(right), Scan.Source.CHUNK_WITH_OVERLAP)) {
            Operator join = ChunkNeighborJoin.create(node, context, currentChunk, downstream);
            return addTree(left, register(join), firstPass, isBuild);
        }
        JoinBuild build = fragment.findSharedBuild(node);
        int probePass = firstPass;
        if (build == null) {
            build = JoinBuild.create(node, context, fragment.getStage());
            unitBuilds.add(build);
            probePass = Math.max(firstPass, addTree(right, register(build), 0, true) + 1);
        }
        return addTree(left, register(build.createProbe(downstream)), probePass, isBuild);
    }

    private Operator createOperator(PlanNode node, Operator downstream) {
        return switch (node.getKindCase()) {
            case FILTER, PROJECT ->
                new SplittingOperator(
                        views.getSplitter(node),
                        context,
                        new ViewOperator(views, compiler -> compiler.compileSingleNode(node), downstream));
            case AGGREGATE -> AggregateOperators.create(node, context, downstream);
            case WINDOW -> WindowOperators.create(node, context, downstream);
            case SORT -> new SortOperator(node, fragment.isLastOperator(node) ? topNBound : null, context, downstream);
            case RANK_FILTER -> new RankFilterOperator(node, context, downstream);
            case LIMIT -> LimitOperator.create(node, context, downstream);
            case EXPAND ->
                ExpandOperator.create(
                        node,
                        context,
                        node.getInputs(0).getAggregate().getMode() == Aggregate.Mode.PARTIAL
                                ? register(new StateCombiner(node, context, downstream))
                                : downstream);
            case UNNEST -> new UnnestOperator(node, context, downstream);
            case CELL_EXPAND -> CellExpandOperator.create(node, context, downstream);
            default -> throw new IllegalArgumentException("unexpected plan node kind " + node.getKindCase());
        };
    }

    private Operator register(Operator operator) {
        operators.add(operator);
        return operator;
    }
}
