package org.skyshard.executor.aggregate;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ArrayEncoder;
import org.skyshard.common.vector.ArrayView;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.aggregate.accumulator.ArrayAccumulator;
import org.skyshard.executor.aggregate.accumulator.StateDefinition;
import org.skyshard.executor.aggregate.state.StateReader;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.sort.ExternalSorter;
import org.skyshard.plan.AggregateCall;
import org.skyshard.plan.PlanTypes;

/** The ARRAY_AGG calls of one state of a {@link LargeGroup}. The rows go through an external sort, so only the results must fit in memory. */
final class LargeArrays implements AutoCloseable {
    private final StateDefinition definition;
    private final List<DataType> types;
    private final ExecutionContext context;
    private final ExternalSorter sorter;
    private final BatchBuilder rows;
    private long rowCount;

    LargeArrays(StateDefinition definition, ExecutionContext context) {
        this.definition = definition;
        this.context = context;
        types = definition.getArgumentTypes();
        sorter = new ExternalSorter(
                types, ArrayAccumulator.getSortKeys(definition.getCalls().getFirst()), context);
        rows = new BatchBuilder(types);
    }

    void addState(StateReader state) {
        int count = (int) state.readCount();
        rowCount += count;
        ArrayEncoder.checkElementCount(rowCount);
        List<ArrayView> arrays = ArrayAccumulator.readArrays(state, types);
        for (int start = 0; start < count; start += Batch.TARGET_ROW_COUNT) {
            context.checkCancelled();
            ArrayAccumulator.appendElements(arrays, start, Math.min(count, start + Batch.TARGET_ROW_COUNT), rows);
            sorter.add(new PlainRowBatch(rows.getBatch()));
            rows.clear();
        }
    }

    /** Returns one row for each call. */
    Map<AggregateCall, ColumnVector> computeResults() {
        Map<AggregateCall, ArrayEncoder> encoders = new HashMap<>();
        for (AggregateCall call : definition.getCalls()) {
            encoders.computeIfAbsent(call, this::createEncoder);
        }
        BatchSource sorted = sorter.finish();
        for (Batch batch = sorted.readBatch(); batch != null; batch = sorted.readBatch()) {
            context.checkCancelled();
            for (Map.Entry<AggregateCall, ArrayEncoder> entry : encoders.entrySet()) {
                ColumnVector elements = Vectors.copyRange(
                        batch.getColumn(entry.getKey().getArrayOrder().getElementArgument()), 0, batch.rowCount());
                Vectors.normalizeZeros(elements, batch.rowCount());
                entry.getValue().appendElements(elements, 0, batch.rowCount());
            }
        }
        Map<AggregateCall, ColumnVector> results = new HashMap<>();
        encoders.forEach((call, encoder) -> {
            if (rowCount == 0) {
                encoder.appendNullArray();
            } else {
                encoder.finishArray();
            }
            results.put(call, encoder.getVector());
        });
        return results;
    }

    @Override
    public void close() {
        sorter.close();
    }

    private ArrayEncoder createEncoder(AggregateCall call) {
        DataType type = PlanTypes.toDataType(call.getResultType());
        ArrayEncoder encoder = new ArrayEncoder(type);
        encoder.reserveBytes(rowCount * ArrayView.getStride(type.getElementType()));
        return encoder;
    }
}
