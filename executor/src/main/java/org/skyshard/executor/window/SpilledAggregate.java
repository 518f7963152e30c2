package org.skyshard.executor.window;

import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.executor.aggregate.range.BlockedFrames;
import org.skyshard.executor.aggregate.range.RangeAggregator;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.plan.WindowCall;

/** A combinable aggregate over frames of any width. Only the blocks in which the current frames begin and end are in memory. */
final class SpilledAggregate implements SpilledCall {
    private final WindowCall call;
    private final SpilledFrames frames;
    private final BlockedFrames blockedFrames;

    SpilledAggregate(WindowCall call, PartitionBlocks blocks, SpilledFrames frames, ExecutionContext context) {
        this.call = call;
        this.frames = frames;
        RangeAggregator aggregator = new RangeAggregator(call.getAggregate());
        blockedFrames = new BlockedFrames(
                call.getAggregate(),
                blocks,
                context,
                (batch, rows, parts, commonStates) ->
                        aggregator.aggregateRanges(batch, rows, parts, commonStates, context, ArrayLease.UNPOOLED));
    }

    @Override
    public void evaluateBlock(int block, ColumnBuilder results) {
        blockedFrames.aggregateFrames(frames.computeFrames(call, block), null, results);
    }

    @Override
    public long getRetainedBytes() {
        return blockedFrames.getRetainedBytes();
    }
}
