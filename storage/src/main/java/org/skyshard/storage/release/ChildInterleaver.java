package org.skyshard.storage.release;

import java.util.List;
import java.util.stream.Stream;
import org.skyshard.common.chunk.ColumnReader;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.ValueOrder;
import org.skyshard.storage.merge.ChunkTable;
import org.skyshard.storage.merge.FileRuns;
import org.skyshard.storage.parquet.IntSequence;

/**
 * Finds where the rows of a new child file lie among those of the older files, so that readers merge the files without comparing
 * rows. An older row precedes an equal new one. For one thread.
 */
final class ChildInterleaver {
    private final ChunkTable olderFiles;
    private final IntSequence olderOffsets;
    private final IntSequence newOffsets;

    /** The parent ID, which only orphans need, and then the order columns. */
    private final List<Integer> keyColumns;

    private final List<ColumnReader> readers;
    private final FileRuns.Builder runs = new FileRuns.Builder();

    /** The keys of the older rows {@code [windowStart, windowEnd)}. */
    private final ColumnVector[] window;

    private int windowStart;
    private int windowEnd;
    private int parent;
    private int newRowCount;

    /** The number of older rows that precede the last new row. */
    private int olderRowCount;

    ChildInterleaver(TableSchema table, ChunkTable olderFiles, IntSequence newOffsets) {
        this.olderFiles = olderFiles;
        this.newOffsets = newOffsets;
        olderOffsets = olderFiles.viewChildOffsets(newOffsets.size() - 1);
        keyColumns = Stream.concat(Stream.of(table.idColumn()), table.orderColumns().stream())
                .toList();
        readers = keyColumns.stream().map(olderFiles.getRows()::openColumn).toList();
        window = new ColumnVector[keyColumns.size()];
    }

    void addRows(Batch rows) {
        int parentCount = newOffsets.size() - 1;
        for (int row = 0; row < rows.rowCount(); row++, newRowCount++) {
            while (parent < parentCount && newRowCount >= newOffsets.getValue(parent + 1)) {
                parent++;
            }
            olderRowCount = Math.max(olderRowCount, olderOffsets.getValue(parent));
            if (parent == parentCount) {
                skipOlderRows(rows, row, 0, olderFiles.getRowCount());
            } else if (keyColumns.size() > 1) {
                skipOlderRows(rows, row, 1, olderOffsets.getValue(parent + 1));
            } else {
                olderRowCount = olderOffsets.getValue(parent + 1);
            }
            runs.addRow(olderRowCount);
        }
    }

    int getRunCount() {
        return runs.getRunCount();
    }

    /** Returns the child offsets of all files together, followed by the new file's runs. */
    IntSequence encodeOffsetsAndRuns() {
        int[] encodedRuns = runs.toArray();
        return new IntSequence(
                Math.addExact(newOffsets.size(), encodedRuns.length),
                index -> index < newOffsets.size()
                        ? Math.addExact(olderOffsets.getValue(index), newOffsets.getValue(index))
                        : encodedRuns[index - newOffsets.size()]);
    }

    /** Advances {@link #olderRowCount}, at most to {@code endRow}, past the rows whose keys from {@code firstKey} on do not exceed the row's. */
    private void skipOlderRows(Batch rows, int row, int firstKey, int endRow) {
        while (olderRowCount < endRow) {
            if (olderRowCount >= windowEnd) {
                windowStart = olderRowCount;
                windowEnd = windowStart + Math.min(Batch.TARGET_ROW_COUNT, endRow - windowStart);
                for (int key = firstKey; key < window.length; key++) {
                    window[key] = readers.get(key).read(windowStart, windowEnd - windowStart);
                }
            }
            for (int high = windowEnd; olderRowCount < high; ) {
                int middle = (olderRowCount + high) >>> 1;
                if (compareKeys(middle, rows, row, firstKey) <= 0) {
                    olderRowCount = middle + 1;
                } else {
                    high = middle;
                }
            }
            if (olderRowCount < windowEnd) {
                return;
            }
        }
    }

    private int compareKeys(int olderRow, Batch rows, int row, int firstKey) {
        int order = 0;
        for (int key = firstKey; key < window.length && order == 0; key++) {
            order = ValueOrder.compareNullsLast(
                    window[key], olderRow - windowStart, rows.getColumn(keyColumns.get(key)), row);
        }
        return order;
    }
}
