package org.skyshard.executor.fragment;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.executor.hash.GroupTable;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.plan.Join;
import org.skyshard.plan.JoinType;

/** Turns a join to rows that are the same for all units into a lookup, if each left row has at most one match. */
final class BroadcastLookups {
    /** Key ranges are widened to multiples of this, so that queries on similar keys share the lookup. */
    private static final int RANGE_ALIGNMENT = 4096;

    /** Columns are indexed by key if that takes at most this many elements for each row. */
    private static final int MAXIMUM_ELEMENTS_PER_ROW = 16;

    /** A longer column misses the cache, where the bitmap of present rows does not. */
    private static final int MAXIMUM_MARKED_ROW_COUNT = 1 << 17;

    private BroadcastLookups() {}

    static boolean isSupportedKey(DataType type) {
        return type == DataType.SMALLINT
                || type == DataType.INTEGER
                || type == DataType.BIGINT
                || type == DataType.VARCHAR;
    }

    /** Returns a lookup by the join's only key, or null if the right rows repeat a key and that changes the result. */
    static ViewJoin.@Nullable Broadcast createJoin(Join join, Batch right, DataType keyType) {
        ColumnVector keys = right.getColumn(join.getRightKeys(0));
        boolean matchesNulls = ViewPlan.hasEqualNulls(join, 0);
        int[] rows = IntStream.range(0, right.rowCount())
                .filter(row -> matchesNulls || !keys.isNull(row))
                .toArray();
        if (rows.length == 0) {
            return null;
        }
        boolean allowsDuplicates =
                (join.getType() == JoinType.SEMI || join.getType() == JoinType.ANTI) && !join.hasCondition();
        if (keyType != DataType.VARCHAR && Arrays.stream(rows).noneMatch(keys::isNull)) {
            LongSummaryStatistics range = Arrays.stream(rows)
                    .mapToLong(row -> UniqueKeyIndex.getKey(keys, row))
                    .summaryStatistics();
            long firstKey = range.getMin() & -RANGE_ALIGNMENT;
            long lastIndex = (range.getMax() | (RANGE_ALIGNMENT - 1)) - firstKey;
            long elementLimit = right.columns().size() == 1
                    ? Long.MAX_VALUE
                    : (long) MAXIMUM_ELEMENTS_PER_ROW * Math.max(rows.length, RANGE_ALIGNMENT);
            if (Long.compareUnsigned(lastIndex, Math.min(elementLimit, DimensionTable.MAXIMUM_ROW_COUNT)) < 0) {
                int[] rowsByKey = new int[(int) lastIndex + 1];
                // The values of absent keys are discarded, and NULLs would slow every lookup.
                Arrays.fill(rowsByKey, rows[0]);
                long[] presentKeys = Bitmaps.allocate(rowsByKey.length + 1);
                for (int row : rows) {
                    int index = (int) (UniqueKeyIndex.getKey(keys, row) - firstKey);
                    if (Bitmaps.isSet(presentKeys, index + 1) && !allowsDuplicates) {
                        return null;
                    }
                    rowsByKey[index] = row;
                    Bitmaps.set(presentKeys, index + 1);
                }
                Batch values = gatherColumns(join, right, rowsByKey);
                return new ViewJoin.Broadcast(
                        List.of(firstKey, lastIndex),
                        UniqueKeyIndex.createSequenceLookup(firstKey, rowsByKey.length),
                        values,
                        presentKeys,
                        markAbsentRows(values, presentKeys),
                        0);
            }
        }
        GroupTable table = new GroupTable(List.of(keyType));
        int[] groups = new int[rows.length];
        table.insertRows(List.of(keys), rows, rows.length, groups);
        if (table.getGroupCount() < rows.length && !allowsDuplicates) {
            return null;
        }
        // Without duplicates group i is rows[i], and with them no column is read.
        Operation lookup = new Operation(
                (arguments, rowCount, output) -> findGroups(table, arguments[0], rowCount, output.getInts(rowCount)),
                DataType.INTEGER,
                (keyType == DataType.VARCHAR ? 1 : 6) * Operation.SCALAR_NANOS);
        return new ViewJoin.Broadcast(
                lookup, lookup, gatherColumns(join, right, rows), null, -1, table.getRetainedBytes());
    }

    /**
     * Writes -1 at the absent rows of the first column of non-negative integers, such as group numbers, and returns its
     * index, or -1. One lookup then both tests and reads a row.
     */
    private static int markAbsentRows(Batch values, long[] presentRows) {
        int rowCount = values.rowCount();
        for (int index = 0;
                rowCount <= MAXIMUM_MARKED_ROW_COUNT && index < values.columns().size();
                index++) {
            if (values.getColumn(index) instanceof IntColumn(int[] integers, long[] nulls)
                    && nulls == null
                    && Arrays.stream(integers, 0, rowCount).allMatch(value -> value >= 0)) {
                for (int row = 0; row < rowCount; row++) {
                    integers[row] = Bitmaps.isSet(presentRows, row + 1) ? integers[row] : -1;
                }
                return index;
            }
        }
        return -1;
    }

    /** Omits the key, which equals the left row's. */
    private static Batch gatherColumns(Join join, Batch right, int[] rows) {
        List<ColumnVector> columns = new ArrayList<>(right.columns());
        columns.remove(join.getRightKeys(0));
        return Batches.gather(new Batch(right.rowCount(), columns), rows, 0, rows.length);
    }

    private static ColumnVector findGroups(GroupTable table, ColumnVector keys, int rowCount, int[] groups) {
        if (keys instanceof BytesColumn(int[] codes, BytesDictionary dictionary) && dictionary.size() + 1 < rowCount) {
            int[] entries =
                    IntStream.range(BytesColumn.NULL_CODE, dictionary.size()).toArray();
            int[] entryGroups = new int[entries.length];
            findGroups(table, new BytesColumn(entries, dictionary), entries.length, entryGroups);
            for (int row = 0; row < rowCount; row++) {
                groups[row] = entryGroups[codes[row] + 1];
            }
        } else {
            table.createLookup()
                    .findRows(List.of(keys), RowSelection.createAll(rowCount).getRows(), rowCount, groups);
        }
        return new IntColumn(groups, null);
    }
}
