package org.skyshard.storage;

import java.util.Arrays;
import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.ColumnReader;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.storage.parquet.PageDirectory;
import org.skyshard.storage.parquet.ParquetTable;

/** Searches one shard of an ID index, reading one page of each of its three columns for a key. For one thread. */
final class IdIndex {
    static final List<ColumnSchema> COLUMNS = List.of(
            new ColumnSchema("key", DataType.BIGINT),
            new ColumnSchema("chunk_id", DataType.INTEGER),
            new ColumnSchema("parent_row", DataType.INTEGER));

    private final PageDirectory directory;
    private final ColumnReader keys;
    private final ColumnReader chunkIds;
    private final ColumnReader rows;

    IdIndex(ParquetTable shard) {
        directory = shard.getDirectory();
        keys = shard.openColumn(0);
        chunkIds = shard.openColumn(1);
        rows = shard.openColumn(2);
    }

    /** Page bounds are rounded to double, which preserves order, so they may only add a neighboring page. */
    void collectLocations(long key, List<RowLocation> locations) {
        double rounded = (double) key;
        for (int page = findFirstPage(directory, rounded);
                page < directory.getPageCount() && directory.getMinimum(0, page) <= rounded;
                page++) {
            int firstRow = directory.getFirstRow(page);
            int rowCount = directory.getFirstRow(page + 1) - firstRow;
            long[] values = ((LongColumn) keys.read(firstRow, rowCount)).values();
            int index = Arrays.binarySearch(values, 0, rowCount, key);
            while (index > 0 && values[index - 1] == key) {
                index--;
            }
            for (; index >= 0 && index < rowCount && values[index] == key; index++) {
                locations.add(
                        new RowLocation(key, readInt(chunkIds, firstRow + index), readInt(rows, firstRow + index)));
            }
        }
    }

    /** Starts reading the pages that a search of the shard for the key will need. */
    static void adviseKey(FileSource shard, long key) {
        PageDirectory directory = shard.file.getDirectory();
        int page = findFirstPage(directory, (double) key);
        for (int column = 0; column < COLUMNS.size() && page < directory.getPageCount(); column++) {
            shard.adviseRows(column, directory.getFirstRow(page), directory.getFirstRow(page + 1));
        }
    }

    private static int findFirstPage(PageDirectory directory, double key) {
        int low = 0;
        int high = directory.getPageCount();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (directory.getMaximum(0, middle) < key) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private static int readInt(ColumnReader column, int row) {
        return ((IntColumn) column.read(row, 1)).values()[0];
    }
}
