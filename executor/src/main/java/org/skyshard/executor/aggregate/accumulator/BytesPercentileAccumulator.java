package org.skyshard.executor.aggregate.accumulator;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.Preemption;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.input.OrderedBytes;
import org.skyshard.executor.aggregate.rank.PercentileRanks;
import org.skyshard.executor.aggregate.state.StateReader;
import org.skyshard.executor.aggregate.state.StateWriter;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.plan.AggregateCall;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.PlanTypes;

/** Exact percentiles and MODE over {@link OrderedBytes}. The state is the number of occurrences of each distinct value. */
final class BytesPercentileAccumulator implements ValueRetainingAccumulator {
    private static final int ENTRY_OVERHEAD_BYTES = 88;
    private static final int GROUP_OVERHEAD_BYTES = 56;

    private final DataType type;
    private final List<TreeMap<byte[], long[]>> occurrences = new ArrayList<>();
    private long entryBytes;

    BytesPercentileAccumulator(DataType type) {
        this.type = type;
    }

    @Override
    public void resize(int groupCapacity) {
        while (occurrences.size() < groupCapacity) {
            occurrences.add(new TreeMap<>(Arrays::compareUnsigned));
        }
    }

    @Override
    public void addRows(
            List<ColumnVector> arguments, InputRows rows, Grouping grouping, long[] valid, ArrayLease lease) {
        ColumnVector column = arguments.getFirst();
        rows.excludeNulls(column, valid);
        int[] groupIds = grouping.getGroupIds();
        // The groups share a repeated text, which the frames of a window would otherwise copy many times.
        Int2ObjectOpenHashMap<byte[]> textsByCode = new Int2ObjectOpenHashMap<>();
        for (int i = 0; i < rows.getCount(); i++) {
            if (Bitmaps.isSet(valid, i)) {
                int row = rows.getRows()[i];
                byte[] value = column instanceof BytesColumn texts
                        ? textsByCode.computeIfAbsent(
                                texts.codes()[row], (int _) -> OrderedBytes.encodeValue(column, row))
                        : OrderedBytes.encodeValue(column, row);
                Preemption.countSteps(value.length);
                addValue(groupIds[i], value, 1);
            }
        }
    }

    @Override
    public void writeState(int group, StateWriter output) {
        output.writeCount(occurrences.get(group).size());
        occurrences.get(group).forEach((value, count) -> {
            output.writeBytes(value);
            output.writeCount(count[0]);
        });
    }

    @Override
    public void mergeState(int group, StateReader input) {
        for (long remaining = input.readCount(); remaining > 0; remaining--) {
            addValue(group, input.readBytes(), input.readCount());
        }
    }

    @Override
    public void readValues(StateReader input, BatchBuilder output, Runnable afterValue) {
        for (long remaining = input.readCount(); remaining > 0; remaining--) {
            byte[] value = input.readBytes();
            for (long count = input.readCount(); count > 0; count--) {
                OrderedBytes.appendValue(value, type, output.getColumn(0));
                afterValue.run();
            }
        }
    }

    @Override
    public ColumnVector computeResults(AggregateCall call, int[] groups, int count) {
        if (call.getFunction() == AggregateFunction.MODE || call.getFunction() == AggregateFunction.PERCENTILE_DISC) {
            return OrderedBytes.decodeValues(type, count, index -> selectValue(call, occurrences.get(groups[index])));
        }
        ColumnBuilder results = ColumnBuilder.create(PlanTypes.toDataType(call.getResultType()));
        for (int i = 0; i < count; i++) {
            Map<byte[], long[]> values = occurrences.get(groups[i]);
            if (values.isEmpty()) {
                results.appendNull();
                continue;
            }
            PercentileRanks ranks = computeRanks(call, values);
            results.appendDouble(ranks.interpolateValues(
                    OrderedBytes.convertToDouble(findValue(values, ranks.lower())),
                    OrderedBytes.convertToDouble(findValue(values, ranks.upper()))));
        }
        return results.build();
    }

    @Override
    public long getRetainedBytes() {
        return entryBytes + (long) GROUP_OVERHEAD_BYTES * occurrences.size();
    }

    private void addValue(int group, byte[] value, long count) {
        long[] cell = occurrences.get(group).computeIfAbsent(value, _ -> new long[1]);
        entryBytes += cell[0] == 0 ? ENTRY_OVERHEAD_BYTES + value.length : 0;
        cell[0] += count;
    }

    private static byte @Nullable [] selectValue(AggregateCall call, Map<byte[], long[]> values) {
        if (values.isEmpty()) {
            return null;
        }
        return call.getFunction() == AggregateFunction.MODE
                ? findMode(values)
                : findValue(values, computeRanks(call, values).lower());
    }

    private static PercentileRanks computeRanks(AggregateCall call, Map<byte[], long[]> values) {
        return PercentileRanks.computeRanks(
                call, values.values().stream().mapToLong(cell -> cell[0]).sum());
    }

    private static byte[] findMode(Map<byte[], long[]> values) {
        return values.entrySet().stream()
                .reduce((mode, entry) -> entry.getValue()[0] > mode.getValue()[0] ? entry : mode)
                .orElseThrow()
                .getKey();
    }

    private static byte[] findValue(Map<byte[], long[]> values, long rank) {
        long remaining = rank;
        for (Map.Entry<byte[], long[]> entry : values.entrySet()) {
            remaining -= entry.getValue()[0];
            if (remaining < 0) {
                return entry.getKey();
            }
        }
        throw new IllegalArgumentException("rank " + rank + " exceeds the number of values");
    }
}
