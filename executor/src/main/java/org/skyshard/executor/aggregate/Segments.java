package org.skyshard.executor.aggregate;

import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.executor.hash.GroupTable;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;

/** Consecutive ranges of positions that start at 0: segment i is {@code [offsets[i], offsets[i + 1])}. */
public record Segments(int[] offsets, int count) {
    public static Segments createSingle(int positionCount) {
        return new Segments(new int[] {0, positionCount}, 1);
    }

    /** Returns the runs of a batch as segments of its selected rows. */
    static Segments selectRuns(RowBatch.Runs runs, Selection selection, int batchRowCount) {
        if (selection.getCount() == batchRowCount) {
            return new Segments(runs.offsets(), runs.count());
        }
        long[] selected = selection.getBitmap();
        int[] wordRanks = Grouping.rankWords(selected, batchRowCount);
        int[] offsets = new int[runs.count() + 1];
        int count = 0;
        int previousEnd = 0;
        for (int run = 1; run <= runs.count(); run++) {
            int end = Grouping.countBitsBefore(selected, wordRanks, runs.offsets()[run]);
            offsets[count + 1] = end;
            count += previousEnd - end >>> 31;
            previousEnd = end;
        }
        return new Segments(offsets, count);
    }

    public int getPositionCount() {
        return offsets[count];
    }

    /** Divides the segments wherever a key differs between rows {@code rows[i - 1]} and {@code rows[i]}. */
    public Segments splitByKeys(List<ColumnVector> keys, int[] rows) {
        if (keys.isEmpty()) {
            return this;
        }
        int positionCount = getPositionCount();
        long[] starts = new long[Bitmaps.getWordCount(positionCount) + 1];
        for (int segment = 0; segment <= count; segment++) {
            Bitmaps.set(starts, offsets[segment]);
        }
        for (ColumnVector key : keys) {
            markChanges(key, new InputRows(rows, positionCount), starts);
        }
        int[] splitOffsets = new int[Grouping.rankWords(starts, positionCount + 1)[(positionCount >>> 6) + 1]];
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
        int[] indexes = new int[getPositionCount()];
        for (int segment = 1; segment < count; segment++) {
            indexes[offsets[segment]] = 1;
        }
        for (int i = 0, segment = 0; i < indexes.length; i++) {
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
            markChanges(new IntColumn(ids, null), new InputRows(RowSelection.createAll(count), count), starts);
            return;
        }
        Workspace workspace = Workspace.getInstance(count);
        long[] valid = rows.createFullBitmap();
        OrderedKeys.gatherKeys(key, rows, workspace.keys, valid);
        long[] positions = rows.createFullBitmap();
        long previousValid = 0;
        for (int word = 0; word < Bitmaps.getWordCount(count); word++) {
            long changes = ValueKernels.findChanges(workspace.keys, word << 6) & valid[word];
            starts[word] |= (changes | valid[word] ^ (valid[word] << 1 | previousValid)) & positions[word];
            previousValid = valid[word] >>> 63;
        }
    }
}
