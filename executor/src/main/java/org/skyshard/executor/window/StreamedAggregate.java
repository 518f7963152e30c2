package org.skyshard.executor.window;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.executor.aggregate.AggregateOperators;
import org.skyshard.executor.aggregate.range.Ranges;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.plan.Aggregate;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.WindowCall;

/**
 * A percentile or DISTINCT aggregate over frames of any width. Each distinct frame is streamed through an aggregate
 * operator, which spills. The work is the sum of their widths, so it is limited instead of becoming quadratic.
 */
final class StreamedAggregate implements SpilledCall {
    private static final long MAXIMUM_PASS_COUNT = 200;
    private static final long MINIMUM_ROW_LIMIT = 10_000_000;

    private final WindowCall call;
    private final PartitionBlocks blocks;
    private final SpilledFrames frames;
    private final ExecutionContext context;
    private final PlanNode aggregate;
    private int[] lastFrame = {};
    private @Nullable Object lastResult;
    private long streamedRowCount;

    StreamedAggregate(WindowCall call, PartitionBlocks blocks, SpilledFrames frames, ExecutionContext context) {
        this.call = call;
        this.blocks = blocks;
        this.frames = frames;
        this.context = context;
        this.aggregate = PlanNode.newBuilder()
                .addInputs(PlanNode.newBuilder()
                        .addAllOutputTypes(blocks.getTypes().stream()
                                .map(PlanTypes::toValueType)
                                .toList()))
                .addOutputTypes(call.getAggregate().getResultType())
                .setAggregate(Aggregate.newBuilder().addCalls(call.getAggregate()))
                .build();
    }

    @Override
    public void evaluateBlock(int block, ColumnBuilder results) {
        List<Ranges> parts = frames.computeFrames(call, block);
        for (int row = 0; row < parts.getFirst().starts().length; row++) {
            int[] frame = new int[2 * parts.size()];
            for (int part = 0; part < parts.size(); part++) {
                frame[2 * part] = parts.get(part).starts()[row];
                frame[2 * part + 1] = parts.get(part).ends()[row];
            }
            if (!Arrays.equals(frame, lastFrame)) {
                lastFrame = frame;
                aggregateFrame(frame);
            }
            results.appendObject(lastResult);
        }
    }

    private void aggregateFrame(int[] frame) {
        try (Operator operator = AggregateOperators.create(aggregate, context, new ResultReceiver())) {
            for (int index = 0; index < frame.length; index += 2) {
                streamRange(frame[index], frame[index + 1], operator);
            }
            operator.finishUnit();
        }
    }

    private void streamRange(int start, int end, Operator operator) {
        streamedRowCount += Math.max(0, end - start);
        long rowLimit = Math.max(MINIMUM_ROW_LIMIT, MAXIMUM_PASS_COUNT * blocks.getRowCount());
        if (streamedRowCount > rowLimit) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the frames of a percentile or DISTINCT window function exceed the query memory limit of "
                            + context.getMemory().getLimitBytes()
                            + " bytes, and reading each from disk would exceed the limit of " + rowLimit + " rows");
        }
        for (int position = start, count; position < end; position += count) {
            context.checkCancelled();
            int block = blocks.findBlock(position);
            count = Math.min(end, blocks.getStart(block + 1)) - position;
            operator.consume(
                    new PlainRowBatch(Batches.slice(blocks.getBlock(block), position - blocks.getStart(block), count)));
        }
    }

    private final class ResultReceiver implements Operator {
        @Override
        public void consume(RowBatch batch) {
            lastResult = batch.getColumn(0).getObject(batch.getSelection().getRows()[0]);
        }

        @Override
        public void finishUnit() {}

        @Override
        public void flush() {}
    }
}
