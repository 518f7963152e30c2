package org.skyshard.executor.aggregate.accumulator;

import java.util.Arrays;
import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.state.StateReader;
import org.skyshard.executor.aggregate.state.StateWriter;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.plan.AggregateCall;

/** The bitwise AND, OR and XOR of BIGINT values. A group is empty if no bit has been seen set or clear. */
final class BitwiseAccumulator implements Accumulator {
    private long[] clearBits = new long[0];
    private long[] setBits = new long[0];
    private long[] parities = new long[0];

    @Override
    public void resize(int groupCapacity) {
        clearBits = Arrays.copyOf(clearBits, groupCapacity);
        setBits = Arrays.copyOf(setBits, groupCapacity);
        parities = Arrays.copyOf(parities, groupCapacity);
    }

    @Override
    public void addRows(
            List<ColumnVector> arguments, InputRows rows, Grouping grouping, long[] valid, ArrayLease lease) {
        long[] values = lease.takeLongs(rows.getCount());
        rows.gatherLongs(arguments.getFirst(), values, valid);
        grouping.visitPositions((group, position) -> {
            if (Bitmaps.isSet(valid, position)) {
                addState(group, ~values[position], values[position], values[position]);
            }
        });
    }

    @Override
    public void combineGroups(int[] targets, int[] sources, int count) {
        for (int i = 0; i < count; i++) {
            addState(targets[i], clearBits[sources[i]], setBits[sources[i]], parities[sources[i]]);
        }
    }

    @Override
    public void writeState(int group, StateWriter output) {
        output.writeLong(clearBits[group]);
        output.writeLong(setBits[group]);
        output.writeLong(parities[group]);
    }

    @Override
    public void mergeState(int group, StateReader input) {
        addState(group, input.readLong(), input.readLong(), input.readLong());
    }

    @Override
    public ColumnVector computeResults(AggregateCall call, int[] groups, int count) {
        ColumnBuilder results = ColumnBuilder.create(DataType.BIGINT);
        for (int i = 0; i < count; i++) {
            int group = groups[i];
            if ((clearBits[group] | setBits[group]) == 0) {
                results.appendNull();
            } else {
                results.appendLong(
                        switch (call.getFunction()) {
                            case BITWISE_AND -> ~clearBits[group];
                            case BITWISE_OR -> setBits[group];
                            default -> parities[group];
                        });
            }
        }
        return results.build();
    }

    @Override
    public long getRetainedBytes() {
        return 3L * Long.BYTES * setBits.length;
    }

    private void addState(int group, long clearMask, long setMask, long parity) {
        clearBits[group] |= clearMask;
        setBits[group] |= setMask;
        parities[group] ^= parity;
    }
}
