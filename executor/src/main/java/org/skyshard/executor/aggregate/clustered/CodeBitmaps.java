package org.skyshard.executor.aggregate.clustered;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.executor.aggregate.input.BitRanks;
import org.skyshard.executor.aggregate.input.CodeKernels;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.input.Segments;
import org.skyshard.executor.hash.CachedGroupTable;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;
import org.skyshard.executor.spill.RowCopier;

/**
 * Divides the selected rows of a batch by a string column with a small dictionary, without visiting single rows.
 *
 * @param selections the selected rows of each code that occurs
 * @param sampleRows one of those rows for each
 */
public record CodeBitmaps(List<Selection> selections, int[] sampleRows, int batchRowCount) {
    private static final int MAXIMUM_CODE_COUNT = 12;
    /** One scalar step for a row costs as much as this many rows of one code's bitmap, selected or not. */
    private static final int CODE_ROWS_PER_STEP = 4;

    private static final int MINIMUM_ROW_COUNT = 128;

    /** Returns null unless the keys are one such column, and the cost is below {@code stepCount} scalar steps for each selected row. */
    public static @Nullable CodeBitmaps divideRows(
            RowBatch batch, List<Integer> keyColumns, int stepCount, ArrayLease lease) {
        Selection selection = batch.getSelection();
        int rowCount = batch.getRowCount();
        if (keyColumns.size() != 1
                || selection.getCount() < MINIMUM_ROW_COUNT
                || !(batch.getColumn(keyColumns.getFirst()) instanceof BytesColumn column)
                || column.dictionary().size() > MAXIMUM_CODE_COUNT
                || (long) column.dictionary().size() * rowCount
                        > (long) CODE_ROWS_PER_STEP * stepCount * selection.getCount()) {
            return null;
        }
        Object columnKey =
                batch.isFullyDefined(keyColumns.getFirst()) ? batch.getColumnKey(keyColumns.getFirst()) : null;
        long[][] codeRows = columnKey == null
                ? findCodes(column, rowCount)
                : batch.getShared(new SharedKey(columnKey), long[][].class, () -> findCodes(column, rowCount));
        List<Selection> selections = new ArrayList<>(codeRows.length);
        int[] sampleRows = new int[codeRows.length];
        for (long[] rows : codeRows) {
            Selection selected = new RowSelection(lease).setIntersection(selection, rows, rowCount);
            if (selected.getCount() > 0) {
                sampleRows[selections.size()] = BitRanks.findNextBit(selected.getBitmap(), 0);
                selections.add(selected);
            }
        }
        return new CodeBitmaps(selections, sampleRows, rowCount);
    }

    /** Returns the table's group of each selection. Several codes may have the same string, and so the same group. */
    public int[] insertKeys(RowBatch batch, List<Integer> keyColumns, CachedGroupTable table) {
        int[] groups = new int[selections.size()];
        table.insertRows(RowCopier.viewColumns(batch, keyColumns), sampleRows, groups.length, groups);
        return groups;
    }

    /** Returns the positions of each selection, if one follows another. */
    public Segments computeSegments() {
        int[] offsets = new int[selections.size() + 1];
        for (int index = 0; index < selections.size(); index++) {
            offsets[index + 1] = offsets[index] + selections.get(index).getCount();
        }
        return new Segments(offsets, selections.size());
    }

    /** Returns the rows of one selection after another, and lists them in {@code output} if that is present. */
    public InputRows concatenateRows(int @Nullable [] output) {
        return InputRows.createFromParts(
                selections,
                output == null ? null : InputRows.listRows(selections, batchRowCount, output),
                batchRowCount);
    }

    private static long[][] findCodes(BytesColumn column, int rowCount) {
        long[][] bitmaps = new long[column.dictionary().size() + 1][];
        Arrays.setAll(bitmaps, index -> CodeKernels.findCode(column.codes(), rowCount, index + BytesColumn.NULL_CODE));
        return bitmaps;
    }

    private record SharedKey(Object columnKey) {}
}
