package org.skyshard.executor.window;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.aggregate.AggregateOperators;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.plan.Aggregate;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.WindowCall;

/** A percentile or DISTINCT aggregate of a whole partition, which is streamed through an aggregate operator that spills. */
final class StreamedAggregate implements SpilledCall {
    private final PartitionBlocks blocks;
    private final ExecutionContext context;
    private final PlanNode aggregate;
    private @Nullable ColumnVector result;

    StreamedAggregate(WindowCall call, PartitionBlocks blocks, ExecutionContext context) {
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
        if (result == null) {
            try (Operator operator = AggregateOperators.create(aggregate, context, new ResultReceiver())) {
                for (int index = 0; index < blocks.getBlockCount(); index++) {
                    operator.consume(new PlainRowBatch(blocks.getBlock(index)));
                }
                operator.finishUnit();
            }
        }
        int rowCount = blocks.getStart(block + 1) - blocks.getStart(block);
        results.appendRows(Objects.requireNonNull(result), new int[rowCount], 0, rowCount);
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
