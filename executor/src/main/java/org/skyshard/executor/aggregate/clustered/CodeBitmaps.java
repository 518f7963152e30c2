package org.skyshard.executor.aggregate.clustered;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.executor.aggregate.input.BitRanks;
import org.skyshard.executor.aggregate.input.Segments;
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
public record CodeBitmaps(List<long[]> bitmaps, int[] sampleRows) {
    private static final int MAXIMUM_CODE_COUNT = 12;
    /** The cost is proportional to the codes times the rows of the batch, selected or not. */
    private static final int CODE_ROWS_PER_SELECTED_ROW = 32;

    private static final int MINIMUM_ROW_COUNT = 128;

    /** Returns null unless the keys are one such column, and enough rows are selected to amortize the cost. */
    public static @Nullable CodeBitmaps divideRows(RowBatch batch, List<Integer> keyColumns) {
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
        return new CodeBitmaps(bitmaps, sampleRows);
    }

    /** Returns the table's group of each bitmap. Several codes may have the same string, and so the same group. */
    public int[] insertKeys(RowBatch batch, List<Integer> keyColumns, CachedGroupTable table) {
        int[] groups = new int[bitmaps.size()];
        table.insertRows(RowCopier.viewColumns(batch, keyColumns), sampleRows, groups.length, groups);
        return groups;
    }

    /** Writes the rows of one bitmap after another, and returns the segment of each. The output needs padding. */
    public Segments concatenateRows(int[] output) {
        int[] offsets = new int[bitmaps.size() + 1];
        for (int index = 0; index < bitmaps.size(); index++) {
            long[] bitmap = bitmaps.get(index);
            offsets[index + 1] =
                    RowIndexKernels.convertBitmap(bitmap, Long.SIZE * bitmap.length, output, offsets[index]);
        }
        return new Segments(offsets, bitmaps.size());
    }

    private static long[][] findCodes(BytesColumn column, int rowCount) {
        long[][] bitmaps = new long[column.dictionary().size() + 1][];
        Arrays.setAll(bitmaps, index -> RowKernels.findCode(column.codes(), rowCount, index + BytesColumn.NULL_CODE));
        return bitmaps;
    }

    private record SharedKey(Object columnKey) {}
}
