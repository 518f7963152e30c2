package org.skyshard.executor.window;

import java.util.List;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.aggregate.input.Segments;
import org.skyshard.executor.aggregate.range.RangeAggregator;
import org.skyshard.executor.aggregate.range.Ranges;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.Window;
import org.skyshard.plan.WindowCall;
import org.skyshard.plan.WindowCalls;

/** Evaluates the calls of a Window node over batches of whole partitions. */
final class WindowEvaluator {
    /** Frame bounds, accumulators and the digits of finalization, for one call at a time. */
    private static final int TEMPORARY_BYTES_PER_ROW = 200;

    private final Window window;
    private final PlanNode node;
    private final ExecutionContext context;
    /** Has an element for each AGGREGATE call. */
    private final RangeAggregator[] aggregators;

    WindowEvaluator(PlanNode node, ExecutionContext context) {
        this.window = node.getWindow();
        this.context = context;
        this.node = node;
        aggregators = new RangeAggregator[window.getCallsCount()];
        for (int index = 0; index < aggregators.length; index++) {
            if (window.getCalls(index).getKind() == WindowCall.Kind.AGGREGATE) {
                aggregators[index] = new RangeAggregator(window.getCalls(index).getAggregate());
            }
        }
    }

    /** Returns the input rows, in their own order, with the calls' columns appended and computed on demand. */
    RowBatch appendCalls(OrderedRows ordered) {
        return new WindowBatch(ordered.getBatch(), node, call -> evaluateCall(call, ordered));
    }

    /** Estimates the memory that evaluation needs, apart from the input. */
    long getWorkingBytesPerRow() {
        return TEMPORARY_BYTES_PER_ROW + (long) Long.BYTES * aggregators.length;
    }

    ColumnVector evaluateCall(int index, OrderedRows ordered) {
        WindowCall call = window.getCalls(index);
        return switch (call.getKind()) {
            case ROW_NUMBER, NTILE -> RankFunctions.computeNumbers(call, ordered);
            case RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST -> RankFunctions.computeRanks(call, ordered);
            case LAG, LEAD, FIRST_VALUE, LAST_VALUE, NTH_VALUE -> new ValueFunctions(call, ordered).computeValues();
            case AGGREGATE -> evaluateAggregate(call, aggregators[index], ordered);
            case UNRECOGNIZED ->
                throw new SkyshardException(ErrorCode.INTERNAL, "unknown window function " + call.getKindValue());
        };
    }

    private ColumnVector evaluateAggregate(WindowCall call, RangeAggregator aggregator, OrderedRows ordered) {
        if (WindowCalls.coversPartition(call, !window.getOrderKeysList().isEmpty())) {
            Segments partitions = ordered.getPartitions();
            return ordered.expandPartitionValues(aggregator.aggregateSegments(
                    ordered.getBatch(), ordered.getInputRows(), partitions, context, ordered.getLease()));
        }
        List<Ranges> frames = Frames.computeFrames(call, ordered);
        return ordered.scatterValues(aggregator.aggregateRanges(
                ordered.getBatch(), ordered.getRows(), frames, null, context, ordered.getLease()));
    }
}
