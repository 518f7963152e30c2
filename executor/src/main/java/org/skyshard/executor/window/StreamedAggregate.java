package org.skyshard.executor.window;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;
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

/** An aggregate that streams each distinct frame, such as the whole partition, through an aggregate operator that spills. */
final class StreamedAggregate implements SpilledCall {
    private final WindowCall call;
    private final PartitionBlocks blocks;
    private final SpilledFrames frames;
    private final ExecutionContext context;
    private final PlanNode aggregate;
    private @Nullable ColumnVector result;
    /** The start and end of each range of the frame that {@link #result} belongs to. */
    private int[] resultBounds = {};

    StreamedAggregate(WindowCall call, PartitionBlocks blocks, SpilledFrames frames, ExecutionContext context) {
        this.call = call;
        this.frames = frames;
        this.blocks = blocks;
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
        int[] bounds = new int[2 * parts.size()];
        for (int row = 0; row < parts.getFirst().starts().length; row++) {
            for (int part = 0; part < parts.size(); part++) {
                bounds[2 * part] = parts.get(part).starts()[row];
                bounds[2 * part + 1] = parts.get(part).ends()[row];
            }
            if (!Arrays.equals(bounds, resultBounds)) {
                resultBounds = bounds.clone();
                aggregateFrame(bounds);
            }
            results.appendRange(Objects.requireNonNull(result), 0, 1);
        }
    }

    private void aggregateFrame(int[] bounds) {
        try (Operator operator = AggregateOperators.create(aggregate, context, new ResultReceiver())) {
            for (int index = 0; index < bounds.length; index += 2) {
                for (int start = bounds[index], end; start < bounds[index + 1]; start = end) {
                    int block = blocks.findBlock(start);
                    end = Math.min(bounds[index + 1], blocks.getStart(block + 1));
                    operator.consume(new PlainRowBatch(
                            Batches.slice(blocks.getBlock(block), start - blocks.getStart(block), end - start)));
                }
            }
            operator.finishUnit();
        }
    }

    private final class ResultReceiver implements Operator {
        @Override
        public void consume(RowBatch batch) {
            result = Vectors.copyRange(batch.getColumn(0), batch.getSelection().getRows()[0], 1);
        }

        @Override
        public void finishUnit() {}

        @Override
        public void flush() {}
    }
}
