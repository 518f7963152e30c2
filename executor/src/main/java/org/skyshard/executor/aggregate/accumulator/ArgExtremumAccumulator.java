package org.skyshard.executor.aggregate.accumulator;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.input.KeyKernels;
import org.skyshard.executor.aggregate.input.OrderedBytes;
import org.skyshard.executor.aggregate.input.OrderedKeys;
import org.skyshard.executor.aggregate.state.StateReader;
import org.skyshard.executor.aggregate.state.StateWriter;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.plan.AggregateCall;

/** ARG_MIN or ARG_MAX of (value, key). The value breaks ties, so the result does not depend on the order of the rows. */
final class ArgExtremumAccumulator implements Accumulator {
    private static final int DATUM_OVERHEAD_BYTES = 40;

    /** One of {@link OrderedKeys} or of {@link OrderedBytes}. */
    private static final class Datum {
        private static final byte[] NO_BYTES = {};

        private final long word;
        private final byte[] bytes;

        Datum(DataType type, ColumnVector column, int row) {
            word = OrderedKeys.isSupported(type) ? OrderedKeys.encodeValue(column, row) : 0;
            bytes = OrderedKeys.isSupported(type) ? NO_BYTES : OrderedBytes.encodeValue(column, row);
        }

        Datum(StateReader input) {
            word = input.readLong();
            bytes = input.readBytes();
        }

        void writeTo(StateWriter output) {
            output.writeLong(word);
            output.writeBytes(bytes);
        }

        Datum reuseEqual(@Nullable Datum other) {
            return other != null && compareWith(other) == 0 ? other : this;
        }

        int compareWith(Datum other) {
            return word != other.word ? Long.compare(word, other.word) : Arrays.compareUnsigned(bytes, other.bytes);
        }
    }

    private final DataType valueType;
    private final DataType keyType;
    private final int direction;
    /** Null for an empty group. */
    private Datum[] keys = new Datum[0];

    private Datum[] values = new Datum[0];
    private long datumBytes;
    private @Nullable Datum lastMergedKey;
    private @Nullable Datum lastMergedValue;

    ArgExtremumAccumulator(List<DataType> argumentTypes, boolean maximum) {
        valueType = argumentTypes.get(0);
        keyType = argumentTypes.get(1);
        direction = maximum ? 1 : -1;
    }

    @Override
    public void resize(int groupCapacity) {
        keys = Arrays.copyOf(keys, groupCapacity);
        values = Arrays.copyOf(values, groupCapacity);
    }

    @Override
    public void addRows(
            List<ColumnVector> arguments, InputRows rows, Grouping grouping, long[] valid, ArrayLease lease) {
        ColumnVector valueColumn = arguments.get(0);
        ColumnVector keyColumn = arguments.get(1);
        rows.excludeNulls(valueColumn, valid);
        rows.excludeNulls(keyColumn, valid);
        long[] keyWords = OrderedKeys.isSupported(keyType)
                ? OrderedKeys.gatherKeys(keyColumn, rows, valid, lease)
                : new long[rows.getCount()];
        Int2ObjectMap<Datum> longKeys = new Int2ObjectOpenHashMap<>();
        Int2ObjectMap<Datum> longValues = new Int2ObjectOpenHashMap<>();
        Grouping.PositionVisitor adder = (group, position) -> {
            if (Bitmaps.isSet(valid, position)
                    && (keys[group] == null
                            || Integer.signum(Long.compare(keyWords[position], keys[group].word)) * direction >= 0)) {
                int row = rows.getRow(position);
                addPair(
                        group,
                        encodeDatum(keyType, keyColumn, row, longKeys),
                        encodeDatum(valueType, valueColumn, row, longValues));
            }
        };
        if (OrderedKeys.isSupported(keyType) && grouping.hasRuns() && !grouping.hasShortRuns()) {
            visitRunExtrema(keyWords, valid, grouping, adder, lease);
        } else {
            grouping.visitPositions(adder);
        }
    }

    /** Visits the positions of each run that have its best valid key, and possibly invalid ones. */
    private void visitRunExtrema(
            long[] keyWords, long[] valid, Grouping grouping, Grouping.PositionVisitor visitor, ArrayLease lease) {
        long[] maskedKeys = lease.takeLongs(grouping.getCount());
        KeyKernels.maskKeys(keyWords, grouping.getCount(), valid, direction > 0 ? 0 : -1, Long.MIN_VALUE, maskedKeys);
        for (int run = 0; run < grouping.getRunCount(); run++) {
            int end = grouping.getRunEnds()[run];
            long best = KeyKernels.findMaximum(maskedKeys, grouping.getRunStarts()[run], end);
            for (int position = KeyKernels.findKey(maskedKeys, grouping.getRunStarts()[run], end, best);
                    position < end;
                    position = KeyKernels.findKey(maskedKeys, position + 1, end, best)) {
                visitor.visitPosition(grouping.getRunGroups()[run], position);
            }
        }
    }

    @Override
    public void combineGroups(int[] targets, int[] sources, int count) {
        for (int i = 0; i < count; i++) {
            if (keys[sources[i]] != null) {
                addPair(targets[i], keys[sources[i]], values[sources[i]]);
            }
        }
    }

    @Override
    public void writeState(int group, StateWriter output) {
        output.writeCount(keys[group] == null ? 0 : 1);
        if (keys[group] != null) {
            keys[group].writeTo(output);
            values[group].writeTo(output);
        }
    }

    @Override
    public void mergeState(int group, StateReader input) {
        if (input.readCount() != 0) {
            // The frames of a window all merge the same state, and then share its arrays.
            lastMergedKey = new Datum(input).reuseEqual(lastMergedKey);
            lastMergedValue = new Datum(input).reuseEqual(lastMergedValue);
            addPair(group, lastMergedKey, lastMergedValue);
        }
    }

    @Override
    public ColumnVector computeResults(AggregateCall call, int[] groups, int count) {
        if (!OrderedKeys.isSupported(valueType)) {
            return OrderedBytes.decodeValues(
                    valueType, count, index -> values[groups[index]] == null ? null : values[groups[index]].bytes);
        }
        ColumnBuilder results = ColumnBuilder.create(valueType);
        for (int i = 0; i < count; i++) {
            Datum value = values[groups[i]];
            if (value == null) {
                results.appendNull();
            } else {
                OrderedKeys.appendValue(value.word, valueType, results);
            }
        }
        return results.build();
    }

    @Override
    public long getRetainedBytes() {
        return 16L * keys.length + datumBytes;
    }

    /** {@code longData} has the long dictionary entries of {@code column} that were encoded before, by their codes. */
    private static Datum encodeDatum(DataType type, ColumnVector column, int row, Int2ObjectMap<Datum> longData) {
        return column instanceof BytesColumn(int[] codes, BytesDictionary dictionary)
                        && dictionary.getLength(codes[row]) > OrderedBytes.MAXIMUM_COPIED_BYTES
                ? longData.computeIfAbsent(codes[row], (int _) -> new Datum(type, column, row))
                : new Datum(type, column, row);
    }

    private void addPair(int group, Datum key, Datum value) {
        int order = keys[group] == null ? direction : key.compareWith(keys[group]);
        if ((order != 0 ? order : value.compareWith(values[group])) * direction > 0) {
            datumBytes -= countBytes(group);
            keys[group] = key;
            values[group] = value;
            datumBytes += countBytes(group);
        }
    }

    private long countBytes(int group) {
        return keys[group] == null
                ? 0
                : 2L * DATUM_OVERHEAD_BYTES + keys[group].bytes.length + values[group].bytes.length;
    }
}
