package org.skyshard.executor.window;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.aggregate.range.BlockAggregates;
import org.skyshard.executor.aggregate.range.RangeAggregator;
import org.skyshard.executor.aggregate.range.Ranges;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.plan.SortKey;
import org.skyshard.plan.WindowCall;
import org.skyshard.plan.WindowCalls;

/** What one call needs to know about the blocks of a large partition that are not in memory. */
final class CallSummary {
    private final WindowCall call;
    private final int blockCount;
    private final boolean coversPartition;
    private @Nullable BlockAggregates aggregates;
    private @Nullable BlockCandidates candidates;
    private @Nullable ColumnVector total;

    CallSummary(WindowCall call, List<SortKey> orderKeys, List<DataType> inputTypes, int blockCount) {
        this.call = call;
        this.blockCount = blockCount;
        coversPartition =
                call.getKind() == WindowCall.Kind.AGGREGATE && WindowCalls.coversPartition(call, !orderKeys.isEmpty());
        if (call.getKind() != WindowCall.Kind.AGGREGATE) {
            if (call.getKindValue() >= WindowCall.Kind.LAG_VALUE && !ValueFunctions.hasVaryingOffset(call)) {
                candidates = new BlockCandidates(call, inputTypes.get(call.getArgumentColumns(0)));
            }
        } else if (coversPartition) {
            aggregates = new BlockAggregates(call.getAggregate(), 0);
        } else if ((Frames.isUnbounded(call.getStart()) || Frames.isUnbounded(call.getEnd()))
                && new RangeAggregator(call.getAggregate()).isCombinable()) {
            aggregates = new BlockAggregates(call.getAggregate(), blockCount);
        }
    }

    boolean readsBlocks() {
        return aggregates != null || candidates != null;
    }

    void addBlock(Batch block) {
        if (aggregates != null) {
            aggregates.addBlock(block);
        } else if (candidates != null) {
            candidates.addBlock(block);
        }
    }

    long getRetainedBytes() {
        return (aggregates == null ? 0 : aggregates.getRetainedBytes())
                + (candidates == null ? 0 : candidates.getRetainedBytes());
    }

    /** Returns arrays of positions. A row's result is valid if its element of each is not cut off by the excerpt. */
    List<int[]> computeRequiredBounds(OrderedRows excerpt) {
        if (ValueFunctions.hasVaryingOffset(call)) {
            // Any row of the partition may be needed.
            int[] ends = new int[excerpt.getCount()];
            Arrays.fill(ends, excerpt.getCount());
            return List.of(new int[ends.length], ends);
        }
        return switch (call.getKind()) {
            case CUME_DIST -> List.of(Frames.expandBounds(excerpt.getPeerGroups(), 1));
            case AGGREGATE -> coversPartition ? List.of() : Frames.listBounds(call, excerpt, aggregates == null);
            case FIRST_VALUE, LAST_VALUE, NTH_VALUE -> Frames.listBounds(call, excerpt, false);
            default -> List.of();
        };
    }

    /** Evaluates the call on the blocks [firstBlock, endBlock), or returns null if it needs no summary. */
    @Nullable
    ColumnVector evaluateCall(OrderedRows excerpt, int firstBlock, int endBlock, ExecutionContext context) {
        if (candidates != null) {
            return new ValueFunctions(call, excerpt)
                    .addOutsideValues(candidates.getValues(0, firstBlock), candidates.getValues(endBlock, blockCount))
                    .computeValues();
        }
        if (aggregates == null) {
            return null;
        }
        if (coversPartition) {
            total = total == null ? aggregates.computeTotal(context::checkCancelled) : total;
            return Vectors.gather(total, new int[excerpt.getCount()], excerpt.getCount());
        }
        Batch outsideStates = aggregates.serializeOutside(
                Frames.isUnbounded(call.getStart()) ? firstBlock : 0,
                Frames.isUnbounded(call.getEnd()) ? endBlock : blockCount);
        List<Ranges> frames = Frames.computeFrames(call, excerpt);
        return new RangeAggregator(call.getAggregate())
                .aggregateRanges(
                        excerpt.getBatch(), excerpt.getRows(), frames, outsideStates, context, ArrayLease.UNPOOLED);
    }
}
