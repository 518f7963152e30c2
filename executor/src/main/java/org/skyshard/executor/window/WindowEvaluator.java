package org.skyshard.executor.window;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.ExecutionContext;
import org.skyshard.executor.aggregate.RangeAggregator;
import org.skyshard.executor.aggregate.Ranges;
import org.skyshard.executor.aggregate.Segments;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.Selection;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.Window;
import org.skyshard.plan.WindowCall;

/** Evaluates the calls of a Window node over batches of whole partitions. */
final class WindowEvaluator {
    private final Window window;
    private final int inputColumnCount;
    private final ExecutionContext context;
    /** Has an element for each AGGREGATE call. */
    private final RangeAggregator[] aggregators;

    WindowEvaluator(PlanNode node, ExecutionContext context) {
        this.window = node.getWindow();
        this.context = context;
        inputColumnCount = node.getOutputTypesCount() - window.getCallsCount();
        aggregators = new RangeAggregator[window.getCallsCount()];
        for (int index = 0; index < aggregators.length; index++) {
            if (window.getCalls(index).getKind() == WindowCall.Kind.AGGREGATE) {
                aggregators[index] = new RangeAggregator(window.getCalls(index).getAggregate());
            }
        }
    }

    /** Returns the input rows, in their own order, with the calls' columns appended and computed on demand. */
    RowBatch appendCalls(OrderedRows ordered) {
        return new OutputBatch(ordered.getBatch(), ordered);
    }

    private ColumnVector evaluateCall(int index, OrderedRows ordered) {
        WindowCall call = window.getCalls(index);
        return switch (call.getKind()) {
            case ROW_NUMBER, NTILE -> RankFunctions.computeNumbers(call, ordered);
            case RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST -> RankFunctions.computeRanks(call, ordered);
            case LAG, LEAD -> new ValueFunctions(call, ordered).computeShiftedValues();
            case FIRST_VALUE, LAST_VALUE, NTH_VALUE ->
                new ValueFunctions(call, ordered).computeFrameValues(Frames.computeFrames(call, ordered));
            case AGGREGATE -> evaluateAggregate(call, aggregators[index], ordered);
            case UNRECOGNIZED ->
                throw new SkyshardException(ErrorCode.INTERNAL, "unknown window function " + call.getKindValue());
        };
    }

    private ColumnVector evaluateAggregate(WindowCall call, RangeAggregator aggregator, OrderedRows ordered) {
        if (Frames.coversPartition(call, window.getOrderKeysList())) {
            Segments partitions = ordered.getPartitions();
            return ordered.scatterValues(
                    aggregator.aggregateSegments(ordered.getBatch(), ordered.getRows(), partitions),
                    partitions.computeSegmentIndexes());
        }
        List<Ranges> frames = Frames.computeFrames(call, ordered);
        return ordered.scatterValues(
                aggregator.aggregateRanges(ordered.getBatch(), ordered.getRows(), frames, context));
    }

    private final class OutputBatch implements RowBatch {
        private final RowBatch input;
        private final OrderedRows ordered;
        private final ColumnVector[] results = new ColumnVector[aggregators.length];

        OutputBatch(RowBatch input, OrderedRows ordered) {
            this.input = input;
            this.ordered = ordered;
        }

        @Override
        public int getRowCount() {
            return input.getRowCount();
        }

        @Override
        public Selection getSelection() {
            return input.getSelection();
        }

        @Override
        public ColumnVector getColumn(int index) {
            if (index < inputColumnCount) {
                return input.getColumn(index);
            }
            int call = index - inputColumnCount;
            if (results[call] == null) {
                results[call] = evaluateCall(call, ordered);
            }
            return results[call];
        }

        @Override
        public ColumnVector getColumn(int index, Selection rows) {
            return index < inputColumnCount ? input.getColumn(index, rows) : getColumn(index);
        }

        @Override
        public @Nullable Runs getRuns(int index) {
            return index < inputColumnCount ? input.getRuns(index) : null;
        }
    }
}
