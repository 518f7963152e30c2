package org.skyshard.storage.scan;

import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.skyshard.common.chunk.ChunkData;
import org.skyshard.common.chunk.TableData;
import org.skyshard.storage.release.ChunkRead;

/**
 * A chunk read in which some tables and overlaps read from the buffers of one segment.
 *
 * @param subsets the only visible rows of some child tables
 */
record SegmentData(
        ChunkRead chunkRead,
        Map<String, TableData> tables,
        Map<String, TableData> overlaps,
        Map<String, RowSubset> subsets)
        implements ChunkData {
    @Override
    public int getChunkId() {
        return chunkRead.getChunkId();
    }

    @Override
    public TableData getTable(String table) {
        TableData loaded = tables.get(table);
        TableData data = loaded == null ? chunkRead.getTable(table) : loaded;
        RowSubset subset = subsets.get(table);
        return subset == null ? data : subset.createView(data);
    }

    @Override
    public TableData getOverlap(String table) {
        TableData data = overlaps.get(table);
        return data == null ? chunkRead.getOverlap(table) : data;
    }

    @Override
    public int[] getChildOffsets(String childTable) {
        return mapOffsets(childTable, chunkRead.getChildOffsets(childTable));
    }

    @Override
    public int[] getChildOffsets(String childTable, int firstParent, int endParent) {
        return mapOffsets(childTable, chunkRead.getChildOffsets(childTable, firstParent, endParent));
    }

    @Override
    public List<Integer> getOrderColumns(String childTable) {
        return chunkRead.getOrderColumns(childTable);
    }

    @Override
    public <T> T getShared(Object key, Class<T> type, Supplier<T> supplier) {
        return chunkRead.getShared(key, type, supplier);
    }

    private int[] mapOffsets(String childTable, int[] offsets) {
        RowSubset subset = subsets.get(childTable);
        return subset == null ? offsets : subset.countPrecedingRows(offsets);
    }
}
