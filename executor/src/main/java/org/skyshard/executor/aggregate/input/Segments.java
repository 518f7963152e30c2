package org.skyshard.executor.aggregate.input;

import java.util.Arrays;
import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.executor.hash.GroupTable;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowSelection;

/** Consecutive ranges of positions that start at 0: segment i is {@code [offsets[i], offsets[i + 1])}. */
public record Segments(int[] offsets, int count) {

    public static Segments createSingle(int positionCount) {
        return new Segments(new int[] {0, positionCount}, 1);
    }

    /** Writes the rows in the order of their IDs, keeping the order of equal ones, and returns each ID's segment. */
    public static Segments sortByIds(int[] rows, int[] ids, int count, int idCount, int[] output) {
        int[] cursors = Indexes.countOccurrences(ids, count, idCount);
        int[] offsets = new int[idCount + 1];
        for (int id = 0, start = 0; id < idCount; id++) {
            int end = start + cursors[id];
            cursors[id] = start;
            offsets[id + 1] = end;
            start = end;
        }
        for (int i = 0; i < count; i++) {
            output[cursors[ids[i]]++] = rows[i];
        }
        return new Segments(offsets, idCount);
    }

    public int getPositionCount() {
        return offsets[count];
    }

    /** Divides the segments wherever a key differs between rows {@code rows[i - 1]} and {@code rows[i]}. */
    public Segments splitByKeys(List<ColumnVector> keys, int[] rows) {
        return splitByKeys(keys, InputRows.createFromList(rows, getPositionCount()));
    }

    public Segments splitByKeys(List<ColumnVector> keys, InputRows rows) {
        if (keys.isEmpty()) {
            return this;
        }
        int positionCount = getPositionCount();
        long[] starts = new long[Bitmaps.getWordCount(positionCount) + 1];
        for (int segment = 0; segment <= count; segment++) {
            Bitmaps.set(starts, offsets[segment]);
        }
        for (ColumnVector key : keys) {
            markChanges(key, rows, starts);
        }
        int[] splitOffsets = new int[new BitRanks(starts, positionCount + 1).countBefore(positionCount + 1)];
        int index = 0;
        for (int word = 0; word < starts.length; word++) {
            for (long bits = starts[word]; bits != 0; bits &= bits - 1) {
                splitOffsets[index++] = (word << 6) + Long.numberOfTrailingZeros(bits);
            }
        }
        return new Segments(splitOffsets, index - 1);
    }

    /** Returns the segment of each position. */
    public int[] computeSegmentIndexes() {
        return computeSegmentIndexes(new int[getPositionCount()]);
    }

    /** Writes the segment of each position to the start of {@code indexes}, which it returns. */
    public int[] computeSegmentIndexes(int[] indexes) {
        int positionCount = getPositionCount();
        Arrays.fill(indexes, 0, positionCount, 0);
        for (int segment = 1; segment < count; segment++) {
            indexes[offsets[segment]] = 1;
        }
        for (int i = 0, segment = 0; i < positionCount; i++) {
            segment += indexes[i];
            indexes[i] = segment;
        }
        return indexes;
    }

    private static void markChanges(ColumnVector key, InputRows rows, long[] starts) {
        int count = rows.getCount();
        if (key instanceof BytesColumn || key instanceof DecimalColumn) {
            int[] ids = new int[count];
            new GroupTable(List.of(key instanceof BytesColumn ? DataType.VARCHAR : DataType.DECIMAL))
                    .insertRows(List.of(key), rows.getRows(), count, ids);
            markChanges(
                    new IntColumn(ids, null),
                    InputRows.createFromSelection(RowSelection.createAll(count), count),
                    starts);
            return;
        }
        try (ArrayLease lease = new ArrayLease()) {
            long[] valid = rows.createValidBitmap(lease);
            long[] keys = OrderedKeys.gatherKeys(key, rows, valid, lease);
            long[] positions = rows.createValidBitmap(lease);
            long previousValid = 0;
            for (int word = 0; word < Bitmaps.getWordCount(count); word++) {
                long changes = KeyKernels.findChanges(keys, word << 6) & valid[word];
                starts[word] |= (changes | valid[word] ^ (valid[word] << 1 | previousValid)) & positions[word];
                previousValid = valid[word] >>> 63;
            }
        }
    }
}
