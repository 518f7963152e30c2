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
import org.skyshard.executor.operator.RunKernels;

/** Consecutive ranges of positions that start at 0: segment i is {@code [offsets[i], offsets[i + 1])}. */
public record Segments(int[] offsets, int count) {

    public static Segments createSingle(int positionCount) {
        return new Segments(new int[] {0, positionCount}, 1);
    }

    /** Writes the rows in the order of their IDs, keeping the order of equal ones, and returns each ID's segment. */
    public static Segments sortByIds(int[] rows, int[] ids, int count, int idCount, int[] output, ArrayLease lease) {
        int[] cursors = lease.takeZeroInts(idCount);
        for (int i = 0; i < count; i++) {
            cursors[ids[i]]++;
        }
        int[] offsets = lease.takeInts(idCount + 1);
        offsets[0] = 0;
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
        int[] splitOffsets = new int[Bitmaps.countBits(starts, positionCount + 1)];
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
        return computeSegmentIndexes(new int[getPositionCount() + ArrayLease.PADDING]);
    }

    /** Writes the segment of each position to the start of {@code indexes}, which needs padding and is returned. */
    public int[] computeSegmentIndexes(int[] indexes) {
        return expandValues(Indexes.getIdentity(count), 0, indexes);
    }

    /** Writes {@code values[first + i]} at the positions of each segment i. The output needs padding, and is returned. */
    public int[] expandValues(int[] values, int first, int[] output) {
        int[] indexes = first == 0 ? Indexes.getIdentity(count) : Indexes.createSequence(first, count);
        return RunKernels.expandValues(values, indexes, offsets, count, output);
    }

    /** A dictionary may repeat a string, so rows with different codes are compared by their bytes. */
    private static void markStringChanges(BytesColumn key, int[] rows, int count, long[] starts) {
        int[] codes = key.codes();
        byte[] data = key.dictionary().data();
        int[] entryOffsets = key.dictionary().offsets();
        for (int position = 1; position < count; position++) {
            int previousCode = codes[rows[position - 1]];
            int code = codes[rows[position]];
            if (code != previousCode
                    && (code == BytesColumn.NULL_CODE
                            || previousCode == BytesColumn.NULL_CODE
                            || !Arrays.equals(
                                    data,
                                    entryOffsets[code],
                                    entryOffsets[code + 1],
                                    data,
                                    entryOffsets[previousCode],
                                    entryOffsets[previousCode + 1]))) {
                Bitmaps.set(starts, position);
            }
        }
    }

    /** Sets the bit of each position after the first whose key differs from the previous one. The bitmap has one word to spare. */
    public static void markChanges(ColumnVector key, InputRows rows, long[] starts) {
        int count = rows.getCount();
        if (key instanceof BytesColumn strings) {
            markStringChanges(strings, rows.getRows(), count, starts);
            return;
        }
        if (key instanceof DecimalColumn) {
            int[] ids = new int[count];
            new GroupTable(List.of(DataType.DECIMAL)).insertRows(List.of(key), rows.getRows(), count, ids);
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
