package org.skyshard.executor.window;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.executor.aggregate.range.RangeAggregator;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.plan.WindowCall;
import org.skyshard.plan.WindowCalls;

/** Evaluates a window call by random access to a spilled partition, with memory that does not grow with its frames. */
interface SpilledCall {
    /** Appends the result of each row of the block. */
    void evaluateBlock(int block, ColumnBuilder results);

    default long getRetainedBytes() {
        return 0;
    }

    /** Deletes the call's spill files. */
    default void close() {}

    /** Returns null for a call that depends only on the position of a row and of its first peer. */
    static @Nullable SpilledCall create(
            WindowCall call, PartitionBlocks blocks, SpilledFrames frames, ExecutionContext context) {
        return switch (call.getKind()) {
            case AGGREGATE -> {
                RangeAggregator aggregator = new RangeAggregator(call.getAggregate());
                if (aggregator.isCombinable()) {
                    yield new SpilledAggregate(call, blocks, frames, context);
                }
                yield WindowCalls.coversPartition(call, frames.isOrdered()) || !aggregator.isIncremental()
                        ? new StreamedAggregate(call, blocks, frames, context)
                        : new RankedAggregate(call, blocks, frames, context);
            }
            case LAG, LEAD, FIRST_VALUE, LAST_VALUE, NTH_VALUE -> new SpilledValues(call, blocks, frames);
            case CUME_DIST ->
                (block, results) -> Arrays.stream(frames.findGroupStarts(block, 1))
                        .forEach(end -> results.appendObject(end / (double) blocks.getRowCount()));
            default -> null;
        };
    }
}
