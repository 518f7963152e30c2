package org.skyshard.executor.aggregate.accumulator;

import java.nio.ByteBuffer;
import java.nio.FloatBuffer;
import java.util.Arrays;
import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.aggregate.input.BitRanks;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.input.KeyKernels;
import org.skyshard.executor.aggregate.input.OrderedKeys;
import org.skyshard.executor.aggregate.input.SegmentSorter;
import org.skyshard.executor.aggregate.input.Segments;
import org.skyshard.executor.aggregate.rank.KeySelector;
import org.skyshard.executor.aggregate.rank.PercentileRanks;
import org.skyshard.executor.aggregate.state.GroupedKeys;
import org.skyshard.executor.aggregate.state.StateReader;
import org.skyshard.executor.aggregate.state.StateWriter;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.CompressKernels;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.SubsetRowBatch;
import org.skyshard.plan.AggregateCall;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.SortKey;

/** Exact percentiles and MODE over {@link OrderedKeys}. The state is the list of all values, which any fraction can use. */
final class PercentileAccumulator implements ValueRetainingAccumulator {
    /** One selector serves as many groups as fit the cache. */
    private static final int SELECTOR_KEY_COUNT = 4096;

    /** Up to this mean size, sorting many groups at once is faster than a selection in each. */
    static final int MAXIMUM_SORTED_GROUP_SIZE = 20;

    private static final int MAXIMUM_SORTED_KEY_COUNT = 1 << 16;

    private final DataType type;
    private GroupedKeys values = new GroupedKeys();
    private int capacity;

    /** The number of keys when each group was last sorted, which then serves all fractions. */
    private int sortedKeyCount;

    PercentileAccumulator(DataType type) {
        this.type = type;
    }

    @Override
    public void resize(int groupCapacity) {
        capacity = groupCapacity;
    }

    @Override
    public void addRows(
            List<ColumnVector> arguments, InputRows rows, Grouping grouping, long[] valid, ArrayLease lease) {
        long[] keys = OrderedKeys.gatherKeys(arguments.getFirst(), rows, valid, lease);
        if (grouping.hasRuns() && rows.getCount() > 0) {
            int keyCount = KeyKernels.compressKeys(keys, rows.getCount(), valid);
            long[] block = values.reserveKeys(keyCount);
            System.arraycopy(keys, 0, block, values.getKeyCount(), keyCount);
            commitRuns(grouping, valid);
            return;
        }
        int[] groupIds = grouping.getGroupIds();
        for (int i = 0; i < rows.getCount(); i++) {
            if (Bitmaps.isSet(valid, i)) {
                values.appendKey(groupIds[i], keys[i]);
            }
        }
    }

    @Override
    public void addOnlyRows(
            List<ColumnVector> arguments, InputRows rows, Grouping grouping, long[] valid, ArrayLease stateLease) {
        if (!grouping.hasRuns() || rows.getCount() == 0) {
            addRows(arguments, rows, grouping, valid, stateLease);
            return;
        }
        long[] keys = OrderedKeys.gatherKeys(arguments.getFirst(), rows, valid, stateLease);
        KeyKernels.compressKeys(keys, rows.getCount(), valid);
        values = new GroupedKeys(keys, grouping.getRunCount());
        commitRuns(grouping, valid);
    }

    /** Writes the count and the values: four bytes for a REAL, and a key of eight bytes otherwise. */
    @Override
    public void writeState(int group, StateWriter output) {
        int[] offsets = values.getGroupOffsets(capacity);
        long[] keys = values.getKeys();
        int count = offsets[group + 1] - offsets[group];
        output.writeCount(count);
        ByteBuffer buffer = output.reserveBytes(Math.multiplyExact(count, type == DataType.REAL ? 4 : 8));
        for (int i = offsets[group]; i < offsets[group + 1]; i++) {
            if (type == DataType.REAL) {
                buffer.putFloat((float) OrderedKeys.decodeDouble(keys[i]));
            } else {
                buffer.putLong(keys[i]);
            }
        }
    }

    @Override
    public void mergeState(int group, StateReader input) {
        int count = (int) input.readCount();
        long[] keys = values.reserveKeys(count);
        int start = values.getKeyCount();
        if (type == DataType.REAL) {
            FloatBuffer floats = input.sliceBytes(count * Float.BYTES).asFloatBuffer();
            for (int i = 0; i < count; i++) {
                keys[start + i] = OrderedKeys.encodeDouble(floats.get(i));
            }
        } else {
            input.sliceBytes(count * Long.BYTES).asLongBuffer().get(keys, start, count);
        }
        values.commitKeys(group, start + count);
    }

    @Override
    public void readValues(StateReader input, BatchBuilder output, Runnable afterValue) {
        for (long remaining = input.readCount(); remaining > 0; remaining--) {
            OrderedKeys.appendValue(readKey(input), type, output.getColumn(0));
            afterValue.run();
        }
    }

    @Override
    public ColumnVector computeResults(AggregateCall call, int[] groups, int count) {
        int[] offsets = values.getGroupOffsets(capacity);
        ColumnBuilder results = ColumnBuilder.create(PlanTypes.toDataType(call.getResultType()));
        results.reserve(count);
        if (call.getFunction() == AggregateFunction.MODE) {
            for (int i = 0; i < count; i++) {
                appendMode(Arrays.copyOfRange(values.getKeys(), offsets[groups[i]], offsets[groups[i] + 1]), results);
            }
            return results.build();
        }
        if (2L * count > capacity
                && offsets[capacity] <= Math.min(MAXIMUM_SORTED_KEY_COUNT, (long) MAXIMUM_SORTED_GROUP_SIZE * count)) {
            appendBySorting(call, groups, count, new Segments(offsets, capacity), results);
            return results.build();
        }
        for (int i = 0; i < count; ) {
            int firstKey = offsets[groups[i]];
            int end = i + 1;
            while (end < count && offsets[groups[end] + 1] - firstKey <= SELECTOR_KEY_COUNT) {
                end++;
            }
            try (ArrayLease lease = new ArrayLease()) {
                KeySelector selector = new KeySelector(values.getKeys(), firstKey, offsets[groups[end - 1] + 1], lease);
                for (; i < end; i++) {
                    selectPercentile(call, selector, offsets[groups[i]], offsets[groups[i] + 1], results);
                }
            }
        }
        return results.build();
    }

    @Override
    public long getRetainedBytes() {
        return values.getRetainedBytes() + 8L * capacity;
    }

    static void appendPercentile(
            AggregateCall call,
            DataType type,
            PercentileRanks ranks,
            long lowerKey,
            long upperKey,
            ColumnBuilder results) {
        if (call.getFunction() == AggregateFunction.PERCENTILE_DISC) {
            OrderedKeys.appendValue(lowerKey, type, results);
        } else {
            results.appendDouble(ranks.interpolateValues(
                    OrderedKeys.convertToDouble(lowerKey, type), OrderedKeys.convertToDouble(upperKey, type)));
        }
    }

    private void appendMode(long[] keys, ColumnBuilder results) {
        if (keys.length == 0) {
            results.appendNull();
            return;
        }
        Arrays.sort(keys);
        long mode = keys[0];
        for (int i = 1, modeCount = 1; i < keys.length; i++) {
            if (keys[i] == keys[i - modeCount]) {
                mode = keys[i];
                modeCount++;
            }
        }
        OrderedKeys.appendValue(mode, type, results);
    }

    private void appendBySorting(
            AggregateCall call, int[] groups, int count, Segments segments, ColumnBuilder results) {
        long[] keys = values.getKeys();
        if (segments.getPositionCount() != sortedKeyCount) {
            sortGroups(keys, segments);
            sortedKeyCount = segments.getPositionCount();
        }
        for (int i = 0; i < count; i++) {
            int start = segments.offsets()[groups[i]];
            int size = segments.offsets()[groups[i] + 1] - start;
            if (size == 0) {
                results.appendNull();
                continue;
            }
            PercentileRanks ranks = PercentileRanks.computeRanks(call, size);
            appendPercentile(
                    call, type, ranks, keys[start + (int) ranks.lower()], keys[start + (int) ranks.upper()], results);
        }
    }

    private static void sortGroups(long[] keys, Segments segments) {
        int keyCount = segments.getPositionCount();
        try (ArrayLease lease = new ArrayLease()) {
            RowBatch batch = new SubsetRowBatch(
                    new PlainRowBatch(new Batch(keyCount, List.of(new LongColumn(keys, null)))),
                    new RowSelection(lease).setAll(keyCount));
            int[] order = SegmentSorter.sortSegments(
                            batch,
                            List.of(SortKey.getDefaultInstance()),
                            batch.getSelection().getRows(),
                            segments,
                            lease)
                    .rows();
            long[] sorted = lease.takeLongs(keyCount);
            CompressKernels.gatherValues(keys, order, keyCount, sorted, 0);
            System.arraycopy(sorted, 0, keys, 0, keyCount);
        }
    }

    private void selectPercentile(AggregateCall call, KeySelector selector, int start, int end, ColumnBuilder results) {
        if (start == end) {
            results.appendNull();
            return;
        }
        PercentileRanks ranks = PercentileRanks.computeRanks(call, end - start);
        selector.selectRanks(start, end, ranks);
        appendPercentile(call, type, ranks, selector.getLowerKey(), selector.getUpperKey(), results);
    }

    private void commitRuns(Grouping grouping, long[] valid) {
        int offset = values.getKeyCount();
        BitRanks ranks = new BitRanks(valid, grouping.getCount(), ArrayLease.UNPOOLED);
        for (int run = 0; run < grouping.getRunCount(); run++) {
            values.commitKeys(grouping.getRunGroups()[run], offset + ranks.countBefore(grouping.getRunEnds()[run]));
        }
    }

    private long readKey(StateReader input) {
        return type == DataType.REAL
                ? OrderedKeys.encodeDouble(Float.intBitsToFloat(input.readInt()))
                : input.readLong();
    }
}
