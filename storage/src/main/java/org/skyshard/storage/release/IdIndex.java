package org.skyshard.storage.release;

import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.ColumnReader;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.storage.file.FileSource;
import org.skyshard.storage.parquet.ParquetTable;
import org.skyshard.storage.parquet.directory.PageDirectory;

/** Searches one file of an index shard, reading one page of each of its three columns for a key. For one thread. */
public final class IdIndex {
    static final List<ColumnSchema> COLUMNS = List.of(
            new ColumnSchema("key", DataType.BIGINT),
            new ColumnSchema("chunk_id", DataType.INTEGER),
            new ColumnSchema("parent_row", DataType.INTEGER));

    private static final int[] ALL_COLUMNS = {0, 1, 2};

    private final FileSource source;
    private final int shardCount;
    private final PageDirectory directory;
    private final ColumnReader keys;
    private final ColumnReader chunkIds;
    private final ColumnReader rows;

    public IdIndex(FileSource source, int shardCount) {
        this.source = source;
        this.shardCount = shardCount;
        ParquetTable shard = source.createTable();
        directory = shard.getDirectory();
        keys = shard.openColumn(0);
        chunkIds = shard.openColumn(1);
        rows = shard.openColumn(2);
    }

    /** Page bounds are rounded to double, which preserves order, so they may only add a neighboring page. */
    public void collectLocations(long key, List<RowLocation> locations) {
        double rounded = (double) key;
        for (int page = findFirstPage(key);
                page < directory.getPageCount() && directory.getMinimum(0, page) <= rounded;
                page++) {
            int firstRow = directory.getFirstRow(page);
            int endRow = directory.getFirstRow(page + 1);
            for (int row = findFirstRow(key, firstRow, endRow); row < endRow && readKey(row) == key; row++) {
                locations.add(new RowLocation(key, readInt(chunkIds, row), readInt(rows, row)));
            }
        }
    }

    /** Starts reading the pages that a search of the shard for the key will need. */
    public void adviseKey(long key) {
        int page = findFirstPage(key);
        if (page < directory.getPageCount()) {
            source.adviseExtents(LookupPlanner.findPageExtents(
                    directory, ALL_COLUMNS, directory.getFirstRow(page), directory.getFirstRow(page + 1)));
        }
    }

    /**
     * Returns the first page whose maximum is at least the key. Keys are uniform, so interpolation comes within a few pages
     * and needs one directory block, where a binary search would need several.
     */
    private int findFirstPage(long key) {
        int page = (int) Math.unsignedMultiplyHigh((key ^ Long.MIN_VALUE) * shardCount, directory.getPageCount());
        while (page > 0 && directory.getMaximum(0, page - 1) >= (double) key) {
            page--;
        }
        while (page < directory.getPageCount() && directory.getMaximum(0, page) < (double) key) {
            page++;
        }
        return page;
    }

    /** Decodes only the keys that the binary search compares. */
    private int findFirstRow(long key, int firstRow, int endRow) {
        int low = firstRow;
        int high = endRow;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (readKey(middle) < key) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private long readKey(int row) {
        return ((LongColumn) keys.read(row, 1)).values()[0];
    }

    private static int readInt(ColumnReader column, int row) {
        return ((IntColumn) column.read(row, 1)).values()[0];
    }
}
