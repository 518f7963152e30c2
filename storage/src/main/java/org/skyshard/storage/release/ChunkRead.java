package org.skyshard.storage.release;

import com.google.common.base.Suppliers;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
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
import org.skyshard.storage.merge.ChunkTable;
import org.skyshard.storage.proto.ChunkEntry;
import org.skyshard.storage.proto.ChunkTableEntry;
import org.skyshard.storage.proto.FileEntry;

/** One chunk read to a chunk. Files open on first use. Thread-safe; close it once no thread reads it. */
public final class ChunkRead implements ChunkData, AutoCloseable {
    /** Opens a file in the chunk read's mode. */
    public interface SourceFactory {
        FileSource openSource(String name, FileEntry entry, LongConsumer byteCounter);
    }

    private final ReleaseManifest manifest;
    private final ChunkEntry chunk;
    private final LongAdder storeBytesRead;
    private final SourceFactory factory;
    private final AtomicLong bytesRead = new AtomicLong();
    private final Map<FileEntry, ChunkTable> openTables = new ConcurrentHashMap<>();
    private final Queue<FileSource> openSources = new ConcurrentLinkedQueue<>();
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

        int parentRowCount = getPart(getSchema(childTable).parent()).getRows().getRowCount();
        return getShared(
                List.of(ChunkRead.class, childTable),
                int[].class,
                () -> getChildOffsets(childTable, 0, parentRowCount));
    }

    @Override
    public int[] getChildOffsets(String childTable, int firstParent, int endParent) {
        return getPart(childTable).hasRows()
                ? getFiles(childTable).getChildOffsets(firstParent, endParent)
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
        ChunkTableEntry part = getPart(childTable);
        if (part.getOrphanCount() == 0
                || part.getHasMovedOrphans()
                || rows.contains(RowLocation.ORPHANS)
                || rows.contains(RowLocation.ALL_ROWS)) {
            return;
        }
        ChunkTable files = getFiles(childTable);
        int endRow = files.getDirectory(0).getRowCount();
        RowRanges ranges = new RowRanges();
        rows.stream()
                .filter(RowLocation::isOrphanBlock)
                .map(RowLocation::decodeOrphanBlock)
                .sorted()
                .forEach(firstRow -> ranges.addRange(
                        Math.max(files.locateRow(0, firstRow), files.getRowCount() - part.getOrphanCount()),
                        files.locateRow(
                                        0,
                                        firstRow + Math.min(RowLocation.ORPHAN_BLOCK_ROW_COUNT, endRow - firstRow) - 1)
                                + 1));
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
        openSources.forEach(FileSource::close);
        openSources.clear();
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
        return getPart(childTable).hasRows() ? getFiles(childTable).getChildOffset(parentRow) : 0;
    }

    /** Makes {@link #getTable} return the table's row copy. */
    void selectRowCopy(String table) {
        rowCopies.put(table, getFiles(table).openRowCopy());
    }

    boolean readsRowCopy(String table) {
        return rowCopies.containsKey(table);
    }

    /** The table must have rows in this chunk. */
    public ChunkTable getFiles(String table) {
        return getFiles(getPart(table).getRows());
    }

    /** {@code entry} is one of this chunk's, and has rows. */
    public ChunkTable getFiles(FileEntry entry) {
        return openTables.computeIfAbsent(entry, _ -> new ChunkTable(entry, this::openSource));
    }

    public ReleaseManifest getManifest() {
        return manifest;
    }

    private TableData getRows(String table, FileEntry file) {
        if (file.getRowCount() > 0) {
            return getFiles(file).getRows();
        }
        return new MemoryTableData(
                getSchema(table).columns().stream().map(ColumnSchema::type).toList(), List.of());
    }

    private FileSource openSource(FileEntry file) {
        FileSource source = factory.openSource(manifest.toStoredFile(file).name(), file, this::countBytes);
        openSources.add(source);
        return source;
    }

    private void countBytes(long count) {
        bytesRead.addAndGet(count);
        storeBytesRead.add(count);
    }
}
