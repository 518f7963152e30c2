package org.skyshard.executor.aggregate.accumulator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.input.OrderedBytes;
import org.skyshard.executor.aggregate.input.OrderedKeys;
import org.skyshard.executor.aggregate.input.Segments;
import org.skyshard.executor.aggregate.state.GroupedKeys;
import org.skyshard.executor.aggregate.state.StateReader;
import org.skyshard.executor.aggregate.state.StateWriter;
import org.skyshard.executor.hash.CachedGroupTable;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;
import org.skyshard.plan.AggregateCall;

/** Passes the first occurrence of each combination of group and arguments to another accumulator. */
final class DistinctAccumulator implements ValueRetainingAccumulator {
    /** A spill copies the values into an index, and then as one state into a writer, a partition's buffer, an encoded batch and a frame. */
    private static final long STATE_COPY_COUNT = 5;

    /** The copies of shorter values are reserved only for the largest group, so that ordinary strings do not spill earlier. */
    private static final int MINIMUM_LONG_VALUE_BYTES = 256;

    private static final int SAMPLED_ROW_COUNT = 16;

    private final List<DataType> argumentTypes;
    private final Accumulator delegate;
    /** The keys are the arguments and the group ID; an entry is one such combination. */
    private final CachedGroupTable entries;
    /** Merged rows of the same layout that are not yet in {@link #entries}. */
    private final BatchBuilder pendingRows;

    private int capacity;
    private long longValueBytes;
    /** The bytes of each group's shorter texts and arrays; empty if no argument has such a type. */
    private long[] shortValueBytes = {};

    private long largestGroupBytes;
    private @Nullable EntryIndex entryIndex;

    DistinctAccumulator(List<DataType> argumentTypes, Accumulator delegate) {
        this.argumentTypes = argumentTypes;
        this.delegate = delegate;
        List<DataType> entryTypes = new ArrayList<>(argumentTypes);
        entryTypes.add(DataType.INTEGER);
        entries = new CachedGroupTable(entryTypes);
        pendingRows = new BatchBuilder(entryTypes);
    }

    @Override
    public void resize(int groupCapacity) {
        capacity = groupCapacity;
        if (argumentTypes.stream().anyMatch(DataType::isBytes)) {
            shortValueBytes = Arrays.copyOf(shortValueBytes, groupCapacity);
        }
        entryIndex = null;
        delegate.resize(groupCapacity);
    }

    @Override
    public void addRows(
            List<ColumnVector> arguments, InputRows rows, Grouping grouping, long[] valid, ArrayLease lease) {
        for (ColumnVector argument : arguments) {
            rows.excludeNulls(argument, valid);
        }
        if (startsWithRepeats(arguments.getFirst(), rows)) {
            excludeRepeats(arguments, rows, grouping, valid, lease);
        }
        Selection positions = new RowSelection(lease).setBitmap(valid, rows.getCount());
        int validCount = positions.getCount();
        int[] validRows =
                Indexes.gatherElements(rows.getRows(), positions.getRows(), validCount, lease.takeInts(validCount));
        int[] validGroups = grouping.gatherGroups(positions, lease);
        List<ColumnVector> columns = new ArrayList<>();
        for (ColumnVector argument : arguments) {
            columns.add(Vectors.gather(argument, validRows, validCount));
        }
        columns.add(new IntColumn(validGroups, null));
        insertEntries(new Batch(validCount, columns));
    }

    /** Writes the number of entries, then each argument of each: a key of eight bytes, or a length and bytes. */
    @Override
    public void writeState(int group, StateWriter output) {
        insertPendingRows();
        if (entryIndex == null) {
            entryIndex = indexEntries();
        }
        int[] offsets = entryIndex.entryIds().getGroupOffsets(capacity);
        output.writeCount(offsets[group + 1] - offsets[group]);
        for (int i = offsets[group]; i < offsets[group + 1]; i++) {
            int entry = (int) entryIndex.entryIds().getKeys()[i];
            for (ColumnVector column : entryIndex.arguments()) {
                writeValue(column, entry, output);
            }
        }
    }

    @Override
    public void mergeState(int group, StateReader input) {
        readValues(input, pendingRows, () -> {
            pendingRows.getColumn(argumentTypes.size()).appendLong(group);
            pendingRows.commitRows(1);
            if (ValueRetainingAccumulator.isBatchFull(pendingRows)) {
                insertPendingRows();
            }
        });
    }

    @Override
    public void readValues(StateReader input, BatchBuilder output, Runnable afterValue) {
        for (long remaining = input.readCount(); remaining > 0; remaining--) {
            for (int argument = 0; argument < argumentTypes.size(); argument++) {
                DataType type = argumentTypes.get(argument);
                if (OrderedKeys.isSupported(type)) {
                    OrderedKeys.appendValue(input.readLong(), type, output.getColumn(argument));
                } else {
                    OrderedBytes.appendValue(input.readBytes(), type, output.getColumn(argument));
                }
            }
            afterValue.run();
        }
    }

    @Override
    public ColumnVector computeResults(AggregateCall call, int[] groups, int count) {
        insertPendingRows();
        return delegate.computeResults(call, groups, count);
    }

    @Override
    public ColumnVector computeResults(AggregateCall call, int[] groups, int count, Runnable cancellationCheck) {
        insertPendingRows();
        return delegate.computeResults(call, groups, count, cancellationCheck);
    }

    @Override
    public long getRetainedBytes() {
        return entries.getRetainedBytes()
                + pendingRows.getRetainedBytes()
                + delegate.getRetainedBytes()
                + (long) Long.BYTES * shortValueBytes.length
                + STATE_COPY_COUNT * (longValueBytes + largestGroupBytes);
    }

    /** Returns true if an integer argument seems to have runs, as a parent ID has. */
    private static boolean startsWithRepeats(ColumnVector argument, InputRows rows) {
        if (!(argument instanceof LongColumn || argument instanceof IntColumn)
                || rows.getCount() <= SAMPLED_ROW_COUNT) {
            return false;
        }
        int repeatCount = 0;
        for (int position = 0; position < SAMPLED_ROW_COUNT; position++) {
            long key = OrderedKeys.encodeValue(argument, rows.getRow(position));
            repeatCount += key == OrderedKeys.encodeValue(argument, rows.getRow(position + 1)) ? 1 : 0;
        }
        return 2 * repeatCount > SAMPLED_ROW_COUNT;
    }

    /** Clears the positions in {@code valid} whose predecessor is valid, and has the same group and arguments. */
    private static void excludeRepeats(
            List<ColumnVector> arguments, InputRows rows, Grouping grouping, long[] valid, ArrayLease lease) {
        int count = rows.getCount();
        int wordCount = Bitmaps.getWordCount(count);
        long[] changes = lease.takeZeroLongs(wordCount + 1);
        arguments.forEach(argument -> Segments.markChanges(argument, rows, changes));
        grouping.markGroupChanges(changes);
        long previousWord = 0;
        for (int word = 0; word < wordCount; word++) {
            long bits = valid[word];
            valid[word] = bits & (changes[word] | ~(bits << 1 | previousWord >>> 63));
            previousWord = bits;
        }
    }

    private void insertPendingRows() {
        if (pendingRows.getRowCount() > 0) {
            insertEntries(pendingRows.build());
        }
    }

    private void insertEntries(Batch batch) {
        int[] rows = Indexes.createSequence(0, batch.rowCount());
        int[] entryIds = new int[batch.rowCount()];
        int firstNewEntry = entries.getGroupCount();
        entries.insertRows(batch.columns(), rows, batch.rowCount(), entryIds);
        int newCount = entries.getGroupCount() - firstNewEntry;
        if (newCount == 0) {
            return;
        }
        int[] groupIds = ((IntColumn) batch.columns().getLast()).values();
        int[] newGroups = new int[newCount];
        for (int row = 0, index = 0; index < newCount; row++) {
            rows[index] = row;
            newGroups[index] = groupIds[row];
            index += entryIds[row] == firstNewEntry + index ? 1 : 0;
        }
        for (ColumnVector column : batch.columns()) {
            for (int index = 0; index < newCount && column instanceof BytesColumn values; index++) {
                int length = values.getLength(rows[index]);
                if (length < MINIMUM_LONG_VALUE_BYTES) {
                    shortValueBytes[newGroups[index]] += length;
                    largestGroupBytes = Math.max(largestGroupBytes, shortValueBytes[newGroups[index]]);
                } else {
                    longValueBytes += length;
                }
            }
        }
        InputRows newRows = InputRows.createFromList(rows, newCount);
        try (ArrayLease lease = new ArrayLease()) {
            delegate.addRows(
                    batch.columns().subList(0, argumentTypes.size()),
                    newRows,
                    Grouping.createFromIds(newGroups, newCount),
                    newRows.createValidBitmap(lease),
                    lease);
        }
        entryIndex = null;
    }

    private EntryIndex indexEntries() {
        int count = entries.getGroupCount();
        int[] allEntries = Indexes.createSequence(0, count);
        List<ColumnVector> arguments = new ArrayList<>();
        for (int argument = 0; argument < argumentTypes.size(); argument++) {
            arguments.add(entries.getKeyColumn(argument, allEntries, count));
        }
        int[] groupIds = ((IntColumn) entries.getKeyColumn(argumentTypes.size(), allEntries, count)).values();
        GroupedKeys entryIds = new GroupedKeys();
        for (int entry = 0; entry < count; entry++) {
            entryIds.appendKey(groupIds[entry], entry);
        }
        return new EntryIndex(arguments, entryIds);
    }

    private static void writeValue(ColumnVector column, int row, StateWriter output) {
        if (column instanceof BytesColumn || column instanceof DecimalColumn) {
            output.writeBytes(OrderedBytes.encodeValue(column, row));
        } else {
            output.writeLong(OrderedKeys.encodeValue(column, row));
        }
    }

    /** The arguments of all entries, and the entries of each group. */
    private record EntryIndex(List<ColumnVector> arguments, GroupedKeys entryIds) {}
}
