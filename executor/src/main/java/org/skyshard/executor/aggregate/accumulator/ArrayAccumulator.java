package org.skyshard.executor.aggregate.accumulator;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ArrayEncoder;
import org.skyshard.common.vector.ArrayView;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.input.SegmentSorter;
import org.skyshard.executor.aggregate.input.Segments;
import org.skyshard.executor.aggregate.state.StateReader;
import org.skyshard.executor.aggregate.state.StateWriter;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.plan.AggregateCall;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.SortKey;

/** ARRAY_AGG. The state is a group's rows, which are sorted by all arguments, so the result does not depend on their input order. */
public final class ArrayAccumulator implements Accumulator {
    /** A row's group, and its indexes while the rows are sorted. */
    private static final int ROW_OVERHEAD_BYTES = 4 * Integer.BYTES;

    /** A state is one value, which a spill cannot split. It is in a writer, a partition's buffer, an encoded batch and a frame at once. */
    private static final long STATE_COPY_COUNT = 4;

    private final List<DataType> types;
    private final int fixedRowBytes;
    private final List<SortKey> keys;
    private final BatchBuilder values;
    private final IntArrayList rowGroups = new IntArrayList();
    private int[] rowCounts = {};
    private int maximumRowCount;
    /** Counts a text for each of its rows, as in a result, whereas {@link #values} may store it once. */
    private long textBytes;

    private @Nullable GroupedRows groupedRows;

    /** Segment i of {@code rows} has the rows of group i. */
    private record GroupedRows(int[] rows, Segments groups, boolean isSorted) {}

    ArrayAccumulator(List<DataType> types, List<SortKey> keys) {
        this.types = types;
        this.keys = keys;
        fixedRowBytes = types.stream().mapToInt(ArrayView::getStride).sum();
        values = new BatchBuilder(types);
    }

    /** Returns one key for each argument of an ARRAY_AGG, and none for another function. */
    public static List<SortKey> getSortKeys(AggregateCall call) {
        List<SortKey> keys = new ArrayList<>(call.getArrayOrder().getKeysList());
        while (call.getFunction() == AggregateFunction.ARRAY_AGG && keys.size() < call.getArgumentColumnsCount()) {
            keys.add(SortKey.newBuilder()
                    .setColumn(keys.size())
                    .setDescending(call.getDescending())
                    .build());
        }
        return keys;
    }

    @Override
    public void resize(int groupCapacity) {
        rowCounts = Arrays.copyOf(rowCounts, groupCapacity);
        groupedRows = null;
    }

    /** Unlike other accumulators, this one keeps NULLs. */
    @Override
    public void addRows(
            List<ColumnVector> arguments, InputRows rows, Grouping grouping, long[] valid, ArrayLease lease) {
        int[] indexes = rows.getRows();
        int[] groupIds = grouping.getGroupIds();
        int[] validRows = lease.takeInts(rows.getCount());
        int[] validGroups = lease.takeInts(rows.getCount());
        int count = 0;
        for (int position = 0; position < rows.getCount(); position++) {
            if (Bitmaps.isSet(valid, position)) {
                validRows[count] = indexes[position];
                validGroups[count++] = groupIds[position];
            }
        }
        for (int start = 0, end = 0; start < count; start = end) {
            while (end < count && validGroups[end] == validGroups[start]) {
                end++;
            }
            countRows(validGroups[start], end - start);
        }
        rowGroups.addElements(rowGroups.size(), validGroups, 0, count);
        values.appendRows(new Batch(count, arguments), validRows, 0, count);
        countTextBytes(count);
    }

    /** Writes each argument as an array. */
    @Override
    public void writeState(int group, StateWriter output) {
        GroupedRows grouped = groupRows();
        output.writeCount(rowCounts[group]);
        for (int column = 0; column < types.size(); column++) {
            ArrayEncoder array = new ArrayEncoder(types.get(column).getArrayType());
            array.appendElements(
                    Vectors.gather(
                            values.getColumn(column).getVector(),
                            grouped.rows(),
                            grouped.groups().offsets()[group],
                            rowCounts[group],
                            null),
                    0,
                    rowCounts[group]);
            array.finishArray();
            BytesDictionary bytes = array.getVector().dictionary();
            output.writeCount(bytes.getLength(0));
            output.reserveBytes(bytes.getLength(0)).put(bytes.data(), 0, bytes.getLength(0));
        }
    }

    @Override
    public void mergeState(int group, StateReader input) {
        int count = (int) input.readCount();
        countRows(group, count);
        appendElements(readArrays(input, types), 0, count, values);
        countTextBytes(count);
        for (int row = 0; row < count; row++) {
            rowGroups.add(group);
        }
    }

    /** Returns a view of each argument's values in a serialized state, whose row count has been read. */
    public static List<ArrayView> readArrays(StateReader input, List<DataType> types) {
        List<ArrayView> arrays = new ArrayList<>();
        for (DataType type : types) {
            ArrayView array = new ArrayView(type.getArrayType());
            ByteBuffer bytes = input.sliceBytes((int) input.readCount());
            array.selectBytes(bytes.array(), bytes.arrayOffset(), bytes.arrayOffset() + bytes.remaining());
            arrays.add(array);
        }
        return arrays;
    }

    /** Appends the elements {@code [start, end)} of array i to column i. */
    public static void appendElements(List<ArrayView> arrays, int start, int end, BatchBuilder output) {
        for (int column = 0; column < arrays.size(); column++) {
            arrays.get(column).copyElements(start, end, output.getColumn(column));
        }
        output.commitRows(end - start);
    }

    @Override
    public ColumnVector computeResults(AggregateCall call, int[] groups, int count) {
        GroupedRows sorted = sortRows();
        int argument = call.getArrayOrder().getElementArgument();
        ArrayEncoder results = new ArrayEncoder(PlanTypes.toDataType(call.getResultType()));
        results.reserveBytes(Arrays.stream(groups, 0, count)
                        .mapToLong(group -> rowCounts[group])
                        .sum()
                * ArrayView.getStride(types.get(argument)));
        ColumnVector source = values.getColumn(argument).getVector();
        ColumnVector elements = null;
        for (int index = 0; index < count; index++) {
            int rowCount = rowCounts[groups[index]];
            if (rowCount == 0) {
                results.appendNullArray();
                continue;
            }
            elements =
                    Vectors.gather(source, sorted.rows(), sorted.groups().offsets()[groups[index]], rowCount, elements);
            Vectors.normalizeZeros(elements, rowCount);
            results.appendElements(elements, 0, rowCount);
            results.finishArray();
        }
        return results.getVector();
    }

    /** Includes the results, which copy the values, and the copies of one state during a spill. */
    @Override
    public long getRetainedBytes() {
        long rowBytes = fixedRowBytes + textBytes / Math.max(1, rowGroups.size());
        return 2 * values.getRetainedBytes()
                + STATE_COPY_COUNT * maximumRowCount * rowBytes
                + textBytes
                + (long) ROW_OVERHEAD_BYTES * rowGroups.size()
                + 2L * Integer.BYTES * rowCounts.length;
    }

    private void countTextBytes(int lastRowCount) {
        for (int column = 0; column < types.size(); column++) {
            if (types.get(column).isBytes()) {
                BytesColumn texts = (BytesColumn) values.getColumn(column).getVector();
                for (int row = values.getRowCount() - lastRowCount; row < values.getRowCount(); row++) {
                    textBytes += texts.getLength(row);
                }
            }
        }
    }

    private void countRows(int group, int count) {
        ArrayEncoder.checkElementCount((long) rowCounts[group] + count);
        rowCounts[group] += count;
        maximumRowCount = Math.max(maximumRowCount, rowCounts[group]);
        groupedRows = null;
    }

    private GroupedRows groupRows() {
        if (groupedRows == null) {
            int count = rowGroups.size();
            int[] groupIds = rowGroups.elements();
            int[] offsets = new int[rowCounts.length + ArrayLease.PADDING];
            for (int group = 0; group < rowCounts.length; group++) {
                offsets[group + 1] = offsets[group] + rowCounts[group];
            }
            int[] cursors = offsets.clone();
            int[] rows = new int[count + ArrayLease.PADDING];
            for (int row = 0; row < count; ) {
                int group = groupIds[row];
                int cursor = cursors[group];
                for (; row < count && groupIds[row] == group; row++) {
                    rows[cursor++] = row;
                }
                cursors[group] = cursor;
            }
            groupedRows = new GroupedRows(rows, new Segments(offsets, rowCounts.length), count == 0);
        }
        return groupedRows;
    }

    private GroupedRows sortRows() {
        GroupedRows grouped = groupRows();
        if (grouped.isSorted()) {
            return grouped;
        }
        int[] offsets = Arrays.stream(grouped.groups().offsets(), 0, rowCounts.length + 1)
                .distinct()
                .toArray();
        Segments occupied =
                new Segments(Arrays.copyOf(offsets, offsets.length + ArrayLease.PADDING), offsets.length - 1);
        try (ArrayLease lease = new ArrayLease()) {
            int[] rows = SegmentSorter.sortSegments(
                            new PlainRowBatch(values.getBatch()), keys, grouped.rows(), occupied, lease)
                    .rows();
            System.arraycopy(rows, 0, grouped.rows(), 0, rowGroups.size());
        }
        groupedRows = new GroupedRows(grouped.rows(), grouped.groups(), true);
        return groupedRows;
    }
}
