package org.skyshard.storage.merge;

import java.util.List;
import java.util.Objects;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.storage.merge.ChunkTable.FileRange;

/**
 * How the rows of several files interleave in one range of a merged table. The readers of all columns share it.  For one thread.
 */
final class MergePlan {
    /** Consumers of a vector may pass its last row by this much. */
    static final int SPARE_ROW_COUNT = 128;

    final int firstRow;
    final int rowCount;
    final List<FileRange> ranges;

    /** For each of several ranges, the bitmap of its rows. */
    final long[][] masks;

    MergePlan(ChunkTable table, int firstRow, int rowCount) {
        this.firstRow = Objects.checkFromIndexSize(firstRow, rowCount, table.getRowCount());
        this.rowCount = rowCount;
        ranges = rowCount == 0 ? List.of(new FileRange(0, 0, 0)) : table.findFileRanges(firstRow, firstRow + rowCount);
        masks = new long[ranges.size()][];
        if (ranges.size() > 1) {
            computeMasks(table);
        }
    }

    /** A file's positions number the rows that no newer file has. */
    private void computeMasks(ChunkTable table) {
        long[] remaining = createBitmap(new int[] {0, rowCount}, 0);
        int firstPosition = firstRow;
        for (int file = table.getFileCount() - 1, index = ranges.size() - 1; index > 0; file--) {
            FileRange range = ranges.get(index);
            if (range.file() != file) {
                firstPosition -= table.getRuns(file).countRowsBefore(firstPosition);
                continue;
            }
            long[] mask = new long[remaining.length];
            Bitmaps.depositBits(
                    createBitmap(table.getRuns(file).listRuns(range.firstRow(), range.endRow()), firstPosition),
                    remaining,
                    rowCount,
                    mask);
            for (int word = 0; word < mask.length; word++) {
                remaining[word] &= ~mask[word];
            }
            masks[index--] = mask;
            firstPosition -= range.firstRow();
        }
        masks[0] = remaining;
    }

    /** Toggles a bit at both ends of each run; the prefix XOR of those fills the runs without a branch. */
    private long[] createBitmap(int[] runs, int firstPosition) {
        long[] bitmap = Bitmaps.allocate(rowCount + 1);
        for (int index = 0; index < runs.length; index += 2) {
            int start = runs[index] - firstPosition;
            int end = start + runs[index + 1];
            bitmap[start >>> 6] ^= 1L << start;
            bitmap[end >>> 6] ^= 1L << end;
        }
        long carry = 0;
        for (int word = 0; word < bitmap.length; word++) {
            long bits = bitmap[word];
            for (int shift = 1; shift < Long.SIZE; shift *= 2) {
                bits ^= bits << shift;
            }
            bitmap[word] = bits ^ carry;
            carry = bitmap[word] >> 63;
        }
        return bitmap;
    }

    /** Appends the rows of {@code sources}, which has one vector for each range, in merged order. */
    void copyRuns(ColumnVector[] sources, ColumnBuilder target) {
        int[] nextRows = new int[sources.length];
        for (int row = 0, index = 0; row < rowCount; index = index + 1 == sources.length ? 0 : index + 1) {
            int length = Long.numberOfTrailingZeros(~(masks[index][row >>> 6] >>> row));
            if (length > 0) {
                target.appendRange(sources[index], nextRows[index], length);
                nextRows[index] += length;
                row += length;
            }
        }
    }

    /** Stores in {@code target} the indexes within one range of those {@code rows[0, count)} that it holds, and returns their number. */
    int selectRangeRows(int rangeIndex, int[] rows, int count, int[] target) {
        if (ranges.size() == 1) {
            System.arraycopy(rows, 0, target, 0, count);
            return count;
        }
        long[] mask = masks[rangeIndex];
        int[] rowCountsBefore = new int[mask.length];
        for (int word = 1; word < mask.length; word++) {
            rowCountsBefore[word] = rowCountsBefore[word - 1] + Long.bitCount(mask[word - 1]);
        }
        int selectedCount = 0;
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            target[selectedCount] = rowCountsBefore[row >>> 6] + Long.bitCount(mask[row >>> 6] & ((1L << row) - 1));
            selectedCount += (int) (mask[row >>> 6] >>> row) & 1;
        }
        return selectedCount;
    }
}
