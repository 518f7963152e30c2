package org.skyshard.executor.window;

import java.util.List;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.aggregate.range.DistinctIntervals;
import org.skyshard.executor.aggregate.range.SlidingValues;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.WindowCall;

/** A percentile or DISTINCT aggregate over frames of any width. The first use computes and spills the results of all blocks. */
final class RankedAggregate implements SpilledCall {
    private final WindowCall call;
    private final PartitionBlocks blocks;
    private final SpilledFrames frames;
    private final ExecutionContext context;
    private final PartitionBlocks resultBlocks;

    RankedAggregate(WindowCall call, PartitionBlocks blocks, SpilledFrames frames, ExecutionContext context) {
        this.call = call;
        this.blocks = blocks;
        this.frames = frames;
        this.context = context;
        resultBlocks = new PartitionBlocks(
                List.of(PlanTypes.toDataType(call.getAggregate().getResultType())), context);
    }

    @Override
    public void evaluateBlock(int block, ColumnBuilder results) {
        if (resultBlocks.getBlockCount() == 0) {
            computeResults();
        }
        Batch stored = resultBlocks.getBlock(block);
        results.appendRange(stored.getColumn(0), 0, stored.rowCount());
    }

    @Override
    public void close() {
        resultBlocks.close();
    }

    private void computeResults() {
        try (SpilledRanks ranks = new SpilledRanks(call.getAggregate(), blocks, context)) {
            ranks.computeRanks();
            if (SlidingValues.supportsCall(call.getAggregate())) {
                SlidingValues values = new SlidingValues(call.getAggregate(), ranks);
                for (int block = 0; block < blocks.getBlockCount(); block++) {
                    appendResults(values.aggregateFrames(frames.computeFrames(call, block)));
                }
                return;
            }
            try (SpilledIntervals receiver = new SpilledIntervals(call.getAggregate(), blocks, context)) {
                DistinctIntervals intervals = new DistinctIntervals(ranks, receiver);
                for (int block = 0; block < blocks.getBlockCount(); block++) {
                    intervals.addFrames(frames.computeFrames(call, block));
                }
                intervals.finishFrames();
                receiver.computeResults(this::appendResults);
            }
        }
    }

    private void appendResults(ColumnVector results) {
        int block = resultBlocks.getBlockCount();
        resultBlocks.appendBlock(new Batch(blocks.getStart(block + 1) - blocks.getStart(block), List.of(results)));
    }
}
