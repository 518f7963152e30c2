package org.skyshard.storage.release;

import com.google.common.base.Suppliers;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.chunk.ChunkData;
import org.skyshard.common.chunk.MemoryTableData;
import org.skyshard.common.chunk.RowRanges;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.storage.file.FileSource;
import org.skyshard.storage.parquet.ParquetTable;
import org.skyshard.storage.proto.ChunkEntry;
import org.skyshard.storage.proto.ChunkTableEntry;
import org.skyshard.storage.proto.FileEntry;

/** One chunk read to a chunk. Files open on first use. Thread-safe; close it once no thread reads it. */
public final class ChunkRead implements ChunkData, AutoCloseable {
    /** Opens a file in the chunk read's mode. */
    public interface SourceFactory {
        FileSource openSource(String name, FileEntry entry, LongConsumer byteCounter);
    }

    private record OpenTable(FileSource source, ParquetTable table) {}

    private final ReleaseManifest manifest;
    private final ChunkEntry chunk;
    private final LongAdder storeBytesRead;
    private final SourceFactory factory;
    private final AtomicLong bytesRead = new AtomicLong();
    private final Map<FileEntry, OpenTable> openTables = new ConcurrentHashMap<>();
    private final Map<String, TableData> rowCopies = new ConcurrentHashMap<>();
    private final Map<String, RowRanges> selectedOrphans = new ConcurrentHashMap<>();
    private final Map<Object, Supplier<?>> sharedValues = new ConcurrentHashMap<>();

    public ChunkRead(ReleaseManifest manifest, int chunkId, LongAdder storeBytesRead, SourceFactory factory) {
        this.manifest = manifest;
        this.storeBytesRead = storeBytesRead;
        this.factory = factory;
        chunk = manifest.getChunk(chunkId);
    }

    @Override
    public int getChunkId() {
        return chunk.getId();
    }

    public long getBytesRead() {
        return bytesRead.get();
    }

    @Override
    public TableData getTable(String table) {
        TableData rowCopy = rowCopies.get(table);
        return rowCopy != null ? rowCopy : getRows(table, getPart(table).getRows());
    }

    @Override
    public TableData getOverlap(String table) {
        return getRows(table, getPart(table).getOverlap());
    }

    @Override
    public int[] getChildOffsets(String childTable) {
        ChunkTableEntry part = getPart(childTable);
        if (part.hasRows()) {
            return openTable(part.getRows()).table.getDirectory().getChildOffsets();
        }
        int parentRowCount = getPart(getSchema(childTable).parent()).getRows().getRowCount();
        return getShared(List.of(ChunkRead.class, childTable), int[].class, () -> new int[parentRowCount + 1]);
    }

    @Override
    public int[] getChildOffsets(String childTable, int firstParent, int endParent) {
        return getPart(childTable).hasRows()
                ? getSource(childTable).getDirectory().getChildOffsets(firstParent, endParent)
                : new int[endParent - firstParent + 1];
    }

    @Override
    public List<Integer> getOrderColumns(String childTable) {
        return getSchema(childTable).orderColumns();
    }

    @Override
    public @Nullable RowRanges findSelectedOrphans(String childTable) {
        return selectedOrphans.get(childTable);
    }

    /** Restricts a child table's orphans to those that {@code rows}, which are values of {@link RowLocation#row}, select. */
    public void selectOrphans(String childTable, List<Integer> rows) {
        if (rows.contains(RowLocation.ORPHANS) || rows.contains(RowLocation.ALL_ROWS)) {
            return;
        }
        ChunkTableEntry part = getPart(childTable);
        int endRow = part.getRows().getRowCount();
        RowRanges ranges = new RowRanges();
        rows.stream()
                .filter(RowLocation::isOrphanBlock)
                .map(RowLocation::decodeOrphanBlock)
                .sorted()
                .forEach(firstRow -> ranges.addRange(
                        Math.max(firstRow, endRow - part.getOrphanCount()),
                        firstRow + Math.min(RowLocation.ORPHAN_BLOCK_ROW_COUNT, endRow - firstRow)));
        selectedOrphans.put(childTable, ranges);
    }

    @Override
    public <T> T getShared(Object key, Class<T> type, Supplier<T> supplier) {
        // The supplier runs outside the map's lock, so it may itself call this method.
        return type.cast(sharedValues
                .computeIfAbsent(key, _ -> Suppliers.memoize(supplier::get))
                .get());
    }

    @Override
    public void close() {
        openTables.values().forEach(open -> open.source.close());
        openTables.clear();
        sharedValues.clear();
    }

    public ChunkEntry getEntry() {
        return chunk;
    }

    public ChunkTableEntry getPart(String table) {
        return manifest.getChunkTable(chunk, table);
    }

    public TableSchema getSchema(String table) {
        return manifest.getSchema().getTable(table);
    }

    public int getChildOffset(String childTable, int parentRow) {
        return getPart(childTable).hasRows()
                ? getSource(childTable).getDirectory().getChildOffset(parentRow)
                : 0;
    }

    /** Makes {@link #getTable} return the table's row copy. */
    void selectRowCopy(String table) {
        rowCopies.put(table, getParquetTable(table).openRowCopy());
    }

    boolean readsRowCopy(String table) {
        return rowCopies.containsKey(table);
    }

    /** The table must have rows in this chunk. */
    public FileSource getSource(String table) {
        return openTable(getPart(table).getRows()).source;
    }

    /** The table must have rows in this chunk. */
    public ParquetTable getParquetTable(String table) {
        return openTable(getPart(table).getRows()).table;
    }

    public FileSource getFileSource(FileEntry file) {
        return openTable(file).source;
    }

    public ReleaseManifest getManifest() {
        return manifest;
    }

    private TableData getRows(String table, FileEntry file) {
        if (file.getRowCount() > 0) {
            return openTable(file).table;
        }
        return new MemoryTableData(
                getSchema(table).columns().stream().map(ColumnSchema::type).toList(), List.of());
    }

    private OpenTable openTable(FileEntry file) {
        return openTables.computeIfAbsent(file, _ -> {
            FileSource source = factory.openSource(manifest.toStoredFile(file).name(), file, this::countBytes);
            return new OpenTable(source, source.createTable());
        });
    }

    private void countBytes(long count) {
        bytesRead.addAndGet(count);
        storeBytesRead.add(count);
    }
}
