package org.skyshard.executor.fragment;

import com.google.common.base.Preconditions;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.chunk.ChunkData;
import org.skyshard.executor.aggregate.PartialAggregateOperator;
import org.skyshard.executor.api.FragmentContext;
import org.skyshard.executor.api.FragmentInstance;
import org.skyshard.executor.join.JoinBuild;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.output.RoutedRowStore;
import org.skyshard.executor.sort.SharedTopNBound;
import org.skyshard.plan.PlanNode;

/** The pipelines of a plan tree. All instances of a fragment list their pipelines in the same order. */
public final class CompiledInstance implements FragmentInstance {
    private final CompiledFragment fragment;
    private final List<Pipeline> pipelines;
    private final List<Operator> operators;
    private final List<JoinBuild> unitBuilds;
    private @Nullable ChunkData currentChunk;
    private @Nullable SkyshardException failure;
    private boolean invalid;
    private long executionNanos;

    /** @param ownsOutput whether closing the instance closes {@code output} */
    CompiledInstance(
            CompiledFragment fragment,
            PlanNode root,
            Operator output,
            boolean ownsOutput,
            @Nullable SharedTopNBound topNBound) {
        this.fragment = fragment;
        PipelineBuilder builder =
                new PipelineBuilder(fragment, topNBound, () -> Objects.requireNonNull(currentChunk, "chunk"));
        builder.addRoot(root, output);
        pipelines = builder.pipelines;
        operators = builder.operators;
        unitBuilds = builder.unitBuilds;
        if (ownsOutput) {
            operators.add(output);
        }
    }

    @Override
    public void executeUnit(int unit) {
        for (Pipeline pipeline : pipelines) {
            runPipeline(pipeline, unit);
        }
        endUnit();
    }

    @Override
    public void flush() {
        if (failure != null) {
            throw failure;
        }
        Preconditions.checkState(!invalid, "an instance cannot be flushed after its slice has failed");
        for (Pipeline pipeline : pipelines) {
            fragment.getContext().runCancellable(pipeline.head()::flush);
        }
    }

    @Override
    public boolean hasMergeableState() {
        return findPartialAggregate()
                .filter(PartialAggregateOperator::isMergeable)
                .isPresent();
    }

    @Override
    public boolean flushInto(FragmentInstance target) {
        return findPartialAggregate()
                .orElseThrow()
                .redirectStates(
                        ((CompiledInstance) target).findPartialAggregate().orElseThrow(), this::flush);
    }

    private Optional<PartialAggregateOperator> findPartialAggregate() {
        return operators.stream()
                .filter(PartialAggregateOperator.class::isInstance)
                .map(PartialAggregateOperator.class::cast)
                .findFirst();
    }

    @Override
    public @Nullable SkyshardException getFailure() {
        return failure;
    }

    @Override
    public long getExecutionNanos() {
        return executionNanos;
    }

    @Override
    public void close() {
        operators.forEach(Operator::close);
    }

    public CompiledFragment getFragment() {
        return fragment;
    }

    public List<Pipeline> getPipelines() {
        return pipelines;
    }

    /** Runs a pipeline that does not read a slice. */
    public void runPipeline(Pipeline pipeline, int unit) {
        FragmentContext context = fragment.getContext();
        RoutedRowStore routedRows = fragment.findRoutedRows(pipeline.source());
        context.runCancellable(() -> {
            if (routedRows == null) {
                PipelineSources.runPipeline(pipeline, context, unit);
            } else {
                int chunkId = Objects.requireNonNull(currentChunk, "chunk").getChunkId();
                PipelineSources.pushBatches(routedRows.openChunk(chunkId), context, pipeline.head());
                pipeline.head().finishUnit();
            }
        });
    }

    public void beginSlice(ChunkData chunk) {
        currentChunk = chunk;
    }

    /** Releases what belongs to the current unit or slice. */
    public void endUnit() {
        currentChunk = null;
        unitBuilds.forEach(JoinBuild::reset);
    }

    public boolean isExecutable() {
        return failure == null && !invalid;
    }

    /** Call it when a slice has ended in the middle of a batch, so that the operators may hold part of a group or of a chunk. */
    public void invalidateState() {
        invalid = true;
    }

    public void recordFailure(Throwable cause) {
        if (failure == null) {
            failure = SkyshardException.classify(cause);
        }
    }

    public void addExecutionNanos(long nanos) {
        executionNanos += nanos;
    }
}
