package org.skyshard.executor.aggregate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.executor.hash.CachedGroupTable;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowIndexKernels;
import org.skyshard.executor.operator.Selection;
import org.skyshard.executor.spill.RowCopier;

/**
 * Divides the selected rows of a batch by a string column with a small dictionary, without visiting single rows.
 *
 * @param bitmaps the selected rows of each code that occurs
 * @param sampleRows one of those rows for each
 */
record CodeBitmaps(List<long[]> bitmaps, int[] sampleRows, BytesColumn column) {
    private static final int MAXIMUM_CODE_COUNT = 12;
    /** The cost is proportional to the codes times the rows of the batch, selected or not. */
    private static final int CODE_ROWS_PER_SELECTED_ROW = 32;

    private static final int MINIMUM_ROW_COUNT = 128;

    /** Listing the set ones of this many bits costs as much as moving one row in a counting sort. */
    private static final int BITS_PER_MOVED_ROW = ValueKernels.NARROW_LANES / 2;

    /** Returns null unless the keys are one such column, and enough rows are selected to amortize the cost. */
    static @Nullable CodeBitmaps divideRows(RowBatch batch, List<Integer> keyColumns) {
        Selection selection = batch.getSelection();
        int rowCount = batch.getRowCount();
        if (keyColumns.size() != 1
                || selection.getCount() < MINIMUM_ROW_COUNT
                || !(batch.getColumn(keyColumns.getFirst()) instanceof BytesColumn column)
                || column.dictionary().size() > MAXIMUM_CODE_COUNT
                || (long) column.dictionary().size() * rowCount
                        > (long) CODE_ROWS_PER_SELECTED_ROW * selection.getCount()) {
            return null;
        }
        Object columnKey =
                batch.isFullyDefined(keyColumns.getFirst()) ? batch.getColumnKey(keyColumns.getFirst()) : null;
        long[][] codeRows = columnKey == null
                ? findCodes(column, rowCount)
                : batch.getShared(new SharedKey(columnKey), long[][].class, () -> findCodes(column, rowCount));
        long[] selected = selection.getBitmap();
        List<long[]> bitmaps = new ArrayList<>(codeRows.length);
        int[] sampleRows = new int[codeRows.length];
        for (long[] rows : codeRows) {
            long[] bitmap = new long[rows.length];
            long anyBits = 0;
            for (int word = 0; word < bitmap.length; word++) {
                bitmap[word] = rows[word] & selected[word];
                anyBits |= bitmap[word];
            }
            if (anyBits != 0) {
                sampleRows[bitmaps.size()] = BitRanks.findNextBit(bitmap, 0);
                bitmaps.add(bitmap);
            }
        }
        return new CodeBitmaps(bitmaps, sampleRows, column);
    }

    /** Returns the table's group of each bitmap. Several codes may have the same string, and so the same group. */
    int[] insertKeys(RowBatch batch, List<Integer> keyColumns, CachedGroupTable table) {
        int[] groups = new int[bitmaps.size()];
        table.insertRows(RowCopier.viewColumns(batch, keyColumns), sampleRows, groups.length, groups);
        return groups;
    }

    /** Writes the selected rows of one bitmap after another, and returns the segment of each. The output needs padding. */
    Segments concatenateRows(Selection selection, int[] output) {
        int[] offsets = new int[bitmaps.size() + 1];
        long bitCount = (long) Long.SIZE * bitmaps.getFirst().length * bitmaps.size();
        if (bitCount < (long) BITS_PER_MOVED_ROW * selection.getCount()) {
            for (int index = 0; index < bitmaps.size(); index++) {
                offsets[index + 1] = RowIndexKernels.convertBitmap(
                        bitmaps.get(index), Long.SIZE * bitmaps.get(index).length, output, offsets[index]);
            }
            return new Segments(offsets, bitmaps.size());
        }
        int[] codes = column.codes();
        int[] cursors = new int[column.dictionary().size() + 1];
        for (int index = 0; index < bitmaps.size(); index++) {
            cursors[codes[sampleRows[index]] + 1] = offsets[index];
            offsets[index + 1] = offsets[index] + countBits(bitmaps.get(index));
        }
        int[] rows = selection.getRows();
        for (int i = 0, count = selection.getCount(); i < count; i++) {
            output[cursors[codes[rows[i]] + 1]++] = rows[i];
        }
        return new Segments(offsets, bitmaps.size());
    }

    private static int countBits(long[] bitmap) {
        int count = 0;
        for (long word : bitmap) {
            count += Long.bitCount(word);
        }
        return count;
    }

    private static long[][] findCodes(BytesColumn column, int rowCount) {
        long[][] bitmaps = new long[column.dictionary().size() + 1][];
        Arrays.setAll(bitmaps, index -> RowKernels.findCode(column.codes(), rowCount, index + BytesColumn.NULL_CODE));
        return bitmaps;
    }

    private record SharedKey(Object columnKey) {}
}
