package org.skyshard.executor.aggregate.accumulator;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.input.OrderedBytes;
import org.skyshard.executor.aggregate.state.StateReader;
import org.skyshard.executor.aggregate.state.StateWriter;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.plan.AggregateCall;

/** MIN or MAX over {@link OrderedBytes}. */
final class BytesExtremumAccumulator implements Accumulator {
    private static final int ARRAY_OVERHEAD_BYTES = 24;
    private static final int PREFIX_BYTES = 7;

    private final DataType type;
    private final int direction;
    private byte[][] extrema = new byte[0][];

    /** The {@link #computePrefix} of each extremum, which decides most comparisons. */
    private long[] prefixes = new long[0];

    private long valueBytes;
    private byte[] lastMergedValue = new byte[0];

    BytesExtremumAccumulator(DataType type, boolean maximum) {
        this.type = type;
        direction = maximum ? 1 : -1;
    }

    @Override
    public void resize(int groupCapacity) {
        prefixes = Arrays.copyOf(prefixes, groupCapacity);
        Arrays.fill(prefixes, extrema.length, groupCapacity, Long.MIN_VALUE);
        extrema = Arrays.copyOf(extrema, groupCapacity);
    }

    @Override
    public void addRows(
            List<ColumnVector> arguments, InputRows rows, Grouping grouping, long[] valid, ArrayLease lease) {
        ColumnVector column = arguments.getFirst();
        if (column instanceof BytesColumn strings) {
            addStrings(strings, rows, grouping, valid, lease);
            return;
        }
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
            // The frames of a window all merge the same state, and then share its array.
            byte[] value = input.readBytes();
            lastMergedValue = Arrays.equals(value, lastMergedValue) ? lastMergedValue : value;
            addValue(group, lastMergedValue);
        }
    }

    @Override
    public ColumnVector computeResults(AggregateCall call, int[] groups, int count) {
        return OrderedBytes.decodeValues(type, count, index -> extrema[groups[index]]);
    }

    @Override
    public long getRetainedBytes() {
        return 16L * extrema.length + valueBytes;
    }

    private void addStrings(BytesColumn column, InputRows rows, Grouping grouping, long[] valid, ArrayLease lease) {
        BytesDictionary dictionary = column.dictionary();
        int count = rows.getCount();
        int[] codes = rows.gatherValues(column.codes(), lease.takeInts(count));
        // The least prefix of an extremum that each value cannot replace.
        long[] bounds = lease.takeLongs(count);
        if (dictionary.size() < count) {
            long[] entryBounds = lease.takeLongs(dictionary.size() + 1);
            for (int code = BytesColumn.NULL_CODE; code < dictionary.size(); code++) {
                entryBounds[code + 1] = computeBound(dictionary, code);
            }
            for (int i = 0; i < count; i++) {
                bounds[i] = entryBounds[codes[i] + 1];
            }
        } else {
            for (int i = 0; i < count; i++) {
                bounds[i] = computeBound(dictionary, codes[i]);
            }
        }
        long[] groupPrefixes = prefixes;
        Int2ObjectMap<byte[]> longValues = new Int2ObjectOpenHashMap<>();
        grouping.visitPositions((group, position) -> {
            if (bounds[position] > groupPrefixes[group] && Bitmaps.isSet(valid, position)) {
                addEntry(group, dictionary, codes[position], longValues);
            }
        });
    }

    private long computeBound(BytesDictionary dictionary, int code) {
        if (code == BytesColumn.NULL_CODE) {
            return Long.MIN_VALUE;
        }
        int length = dictionary.getLength(code);
        return computePrefix(dictionary.data(), dictionary.offsets()[code], length) + (length < PREFIX_BYTES ? 0 : 1);
    }

    private void addEntry(int group, BytesDictionary dictionary, int code, Int2ObjectMap<byte[]> longValues) {
        byte[] current = extrema[group];
        int start = dictionary.offsets()[code];
        int end = dictionary.offsets()[code + 1];
        if (current == null
                || Arrays.compareUnsigned(dictionary.data(), start, end, current, 0, current.length) * direction > 0) {
            byte[] value = longValues.get(code);
            if (value == null) {
                value = Arrays.copyOfRange(dictionary.data(), start, end);
            }
            if (value.length > OrderedBytes.MAXIMUM_COPIED_BYTES) {
                longValues.put(code, value);
            }
            addValue(group, value);
        }
    }

    /** Returns the first bytes and then their count, as a number that is greater for a more extreme value. */
    private long computePrefix(byte[] data, int offset, int length) {
        int count = Math.min(length, PREFIX_BYTES);
        long prefix = 0;
        for (int index = 0; index < count; index++) {
            prefix |= (data[offset + index] & 0xFFL) << (Byte.SIZE * (PREFIX_BYTES - 1 - index));
        }
        return (prefix * (PREFIX_BYTES + 1) + count) * direction;
    }

    private void addValue(int group, byte[] value) {
        byte[] current = extrema[group];
        if (current == null || Arrays.compareUnsigned(value, current) * direction > 0) {
            valueBytes += value.length - (current == null ? -ARRAY_OVERHEAD_BYTES : current.length);
            extrema[group] = value;
            prefixes[group] = computePrefix(value, 0, value.length);
        }
    }
}
