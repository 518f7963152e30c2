package org.skyshard.storage.merge;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.storage.merge.ChunkTable.FileRange;

/**
 * How the rows of several files interleave in one range of a merged table. The readers of all columns share it. A <em>source
 * index</em> is one in the concatenation of the {@link #ranges}. For one thread.
 */
final class MergePlan {
    /** Consumers of a vector may pass its last row by this much. */
    static final int SPARE_ROW_COUNT = 128;

    /** Copying a run costs about as much as gathering this many rows. */
    private static final int MINIMUM_COPIED_RUN_LENGTH = 32;

    final int firstRow;
    final int rowCount;
    final List<FileRange> ranges;

    /** Pairs of an index in {@link #ranges} and the number of its next rows, in merged order. */
    private final IntArrayList runs;

    private int @Nullable [] sourceIndexes;

    MergePlan(ChunkTable table, int firstRow, int rowCount) {
        this.firstRow = Objects.checkFromIndexSize(firstRow, rowCount, table.getRowCount());
        this.rowCount = rowCount;
        ranges = rowCount == 0 ? List.of(new FileRange(0, 0, 0)) : table.findFileRanges(firstRow, firstRow + rowCount);
        int[] firstPositions = new int[table.getFileCount()];
        for (int file = firstPositions.length - 1, position = firstRow; file > 0 && ranges.size() > 1; file--) {
            firstPositions[file] = position;
            position -= table.getRuns(file).countRowsBefore(position);
        }
        IntArrayList merged = IntArrayList.of(0, ranges.getFirst().getRowCount());
        for (int index = 1; index < ranges.size(); index++) {
            FileRange range = ranges.get(index);
            merged = insertRuns(
                    merged,
                    index,
                    table.getRuns(range.file()).listRuns(range.firstRow(), range.endRow()),
                    firstPositions[range.file()]);
        }
        runs = merged;
    }

    /** Returns the runs of older files, which it modifies, with the results of {@link FileRuns#listRuns} between them. */
    private static IntArrayList insertRuns(IntArrayList olderRuns, int rangeIndex, int[] newRuns, int firstPosition) {
        int[] older = olderRuns.elements();
        int[] merged = new int[olderRuns.size() + 2 * newRuns.length];
        int size = 0;
        int next = 0;
        int position = firstPosition;
        for (int index = 0; index < newRuns.length; index += 2) {
            while (position < newRuns[index]) {
                int length = Math.min(older[next + 1], newRuns[index] - position);
                merged[size++] = older[next];
                merged[size++] = length;
                position += length;
                older[next + 1] -= length;
                next += older[next + 1] == 0 ? 2 : 0;
            }
            merged[size++] = rangeIndex;
            merged[size++] = newRuns[index + 1];
            position += newRuns[index + 1];
        }
        System.arraycopy(older, next, merged, size, olderRuns.size() - next);
        return IntArrayList.wrap(merged, size + olderRuns.size() - next);
    }

    boolean hasLongRuns() {
        return runs.size() / 2 <= Math.max(ranges.size(), rowCount / MINIMUM_COPIED_RUN_LENGTH);
    }

    /** Appends the rows of {@code sources}, which has one vector for each range, in merged order. */
    void copyRuns(ColumnVector[] sources, ColumnBuilder target) {
        int[] nextRows = new int[sources.length];
        int[] pairs = runs.elements();
        for (int index = 0; index < runs.size(); index += 2) {
            target.appendRange(sources[pairs[index]], nextRows[pairs[index]], pairs[index + 1]);
            nextRows[pairs[index]] += pairs[index + 1];
        }
    }

    /** Returns each row's source index, followed by {@link #SPARE_ROW_COUNT} zeros. */
    int[] getSourceIndexes() {
        if (sourceIndexes == null) {
            int[] nextIndexes = new int[ranges.size()];
            for (int range = 1; range < nextIndexes.length; range++) {
                nextIndexes[range] =
                        nextIndexes[range - 1] + ranges.get(range - 1).getRowCount();
            }
            // The array first holds, at the start of each run, the change of the source index minus the row.
            int[] indexes = new int[rowCount + SPARE_ROW_COUNT];
            int[] pairs = runs.elements();
            for (int index = 0, row = 0, shift = 0; index < runs.size(); index += 2) {
                indexes[row] = nextIndexes[pairs[index]] - row - shift;
                shift += indexes[row];
                nextIndexes[pairs[index]] += pairs[index + 1];
                row += pairs[index + 1];
            }
            for (int row = 0, shift = 0; row < rowCount; row++) {
                shift += indexes[row];
                indexes[row] = row + shift;
            }
            sourceIndexes = indexes;
        }
        return sourceIndexes;
    }

    /** Stores in {@code target} the indexes within one range of those {@code rows[0, count)} that it holds, and returns their number. */
    int selectRangeRows(int rangeIndex, int[] rows, int count, int[] target) {
        int[] indexes = getSourceIndexes();
        int firstIndex = 0;
        for (FileRange range : ranges.subList(0, rangeIndex)) {
            firstIndex += range.getRowCount();
        }
        int rangeRowCount = ranges.get(rangeIndex).getRowCount();
        int selectedCount = 0;
        for (int index = 0; index < count; index++) {
            int rangeRow = indexes[rows[index]] - firstIndex;
            target[selectedCount] = rangeRow;
            selectedCount += (~rangeRow & (rangeRow - rangeRowCount)) >>> 31;
        }
        return selectedCount;
    }
}
