package org.skyshard.executor.aggregate;

import java.util.Arrays;
import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.plan.AggregateCall;

/** MIN or MAX over {@link OrderedBytes}. */
final class BytesExtremumAccumulator implements Accumulator {
    private static final int ARRAY_OVERHEAD_BYTES = 24;

    private final DataType type;
    private final int direction;
    private byte[][] extrema = new byte[0][];
    private long valueBytes;

    BytesExtremumAccumulator(DataType type, boolean maximum) {
        this.type = type;
        direction = maximum ? 1 : -1;
    }

    @Override
    public void resize(int groupCapacity) {
        extrema = Arrays.copyOf(extrema, groupCapacity);
    }

    @Override
    public void addRows(
            List<ColumnVector> arguments, InputRows rows, Grouping grouping, long[] valid, ArrayLease lease) {
        ColumnVector column = arguments.getFirst();
        rows.excludeNulls(column, valid);
        grouping.visitPositions((group, position) -> {
            if (Bitmaps.isSet(valid, position)) {
                addValue(group, OrderedBytes.encodeValue(column, rows.getRow(position)));
            }
        });
    }

    @Override
    public void combineGroups(int[] targets, int[] sources, int count) {
        for (int i = 0; i < count; i++) {
            if (extrema[sources[i]] != null) {
                addValue(targets[i], extrema[sources[i]]);
            }
        }
    }

    @Override
    public void writeState(int group, StateWriter output) {
        output.writeCount(extrema[group] == null ? 0 : 1);
        if (extrema[group] != null) {
            output.writeBytes(extrema[group]);
        }
    }

    @Override
    public void mergeState(int group, StateReader input) {
        if (input.readCount() != 0) {
            addValue(group, input.readBytes());
        }
    }

    @Override
    public ColumnVector computeResults(AggregateCall call, int[] groups, int count) {
        ColumnBuilder results = ColumnBuilder.create(type);
        for (int i = 0; i < count; i++) {
            OrderedBytes.appendValue(extrema[groups[i]], type, results);
        }
        return results.build();
    }

    @Override
    public long getRetainedBytes() {
        return 8L * extrema.length + valueBytes;
    }

    private void addValue(int group, byte[] value) {
        byte[] current = extrema[group];
        if (current == null || Arrays.compareUnsigned(value, current) * direction > 0) {
            valueBytes += value.length - (current == null ? -ARRAY_OVERHEAD_BYTES : current.length);
            extrema[group] = value;
        }
    }
}
