package org.skyshard.ingest.unit;

import com.google.common.collect.Iterators;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.storage.merge.ChunkTable;
import org.skyshard.storage.merge.FileParts;
import org.skyshard.storage.proto.ChunkEntry;
import org.skyshard.storage.proto.ChunkTableEntry;
import org.skyshard.storage.proto.FileEntry;
import org.skyshard.storage.release.ChunkColumnReader;
import org.skyshard.storage.release.IndexChunks;
import org.skyshard.storage.release.ReleaseManifest;

/** One unit's access to this worker's replicas of the base. For one thread. */
final class BaseFiles implements AutoCloseable {
    private final LoadPhase phase;
    private final ExecutionContext context;
    private @Nullable ChunkColumnReader reader;

    BaseFiles(LoadPhase phase, ExecutionContext context) {
        this.phase = phase;
        this.context = context;
    }

    ChunkEntry getChunk(int baseChunk) {
        return getManifest().getChunk(baseChunk);
    }

    /** Returns the default instance unless the table extends the base and has rows or overlap rows in the chunk. */
    ChunkTableEntry getPart(ChunkEntry chunk, int table) {
        return phase.extendsBase(table)
                ? getManifest()
                        .getChunkTable(
                                chunk, phase.getContext().getTables(table).getBaseTable())
                : ChunkTableEntry.getDefaultInstance();
    }

    /** Returns the entries with the rows of {@code baseTable} in {@code baseChunks} or, if that is empty, of a replicated table. */
    List<FileEntry> listRowFiles(String baseTable, List<Integer> baseChunks) {
        ReleaseManifest manifest = getManifest();
        return baseChunks.isEmpty()
                ? List.of(manifest.getTableEntry(baseTable).getReplicatedFile())
                : baseChunks.stream()
                        .map(chunk -> manifest.getChunkTable(manifest.getChunk(chunk), baseTable)
                                .getRows())
                        .filter(entry -> entry.getRowCount() > 0)
                        .toList();
    }

    /** See {@link ChunkColumnReader#openColumns}. */
    BatchSource openColumn(FileEntry entry, int column) {
        return getReader().openColumns(entry, List.of(column), 0);
    }

    /** See {@link ChunkColumnReader#openFiles}. */
    ChunkTable openTable(FileEntry entry) {
        return getReader().openFiles(entry);
    }

    /** See {@link ChunkColumnReader#readColumns}. */
    void readColumns(FileEntry entry, List<Integer> columns, int firstRow, Consumer<Batch> consumer) {
        if (firstRow < entry.getRowCount()) {
            getReader().readColumns(entry, columns, firstRow, consumer.andThen(_ -> context.checkCancelled()));
        }
    }

    /** Passes whole rows, file by file instead of merged. Each batch is valid only during its call. */
    void readFiles(FileEntry entry, int columnCount, Consumer<Batch> consumer) {
        FileParts.listFiles(entry).forEach(file -> readColumns(file, listColumns(columnCount), 0, consumer));
    }

    /** As {@link #readFiles}. Each batch is valid only until the next one is read. */
    BatchSource openFiles(FileEntry entry, int columnCount) {
        return BatchSource.concatenate(Iterators.transform(
                FileParts.listFiles(entry).iterator(),
                file -> getReader().openColumns(file, listColumns(columnCount), 0)));
    }

    /** Passes the index entries in the unit's {@code merged_files} that are not obsolete. */
    void readIndexEntries(UnitRequest unit, Consumer<Batch> consumer) {
        IndexChunks chunks = phase.getIndexChunks(unit.getTable());
        readFiles(unit.getMergedFiles(), IndexCompactor.ENTRY_TYPES.size(), entries -> {
            int[] chunkIds = ((IntColumn) entries.getColumn(1)).values();
            int[] validRows = IntStream.range(0, entries.rowCount())
                    .filter(row -> chunks.findChunk(chunkIds[row]) != IndexChunks.OBSOLETE)
                    .toArray();
            if (validRows.length > 0) {
                consumer.accept(Batches.gather(entries, validRows, 0, validRows.length));
            }
        });
    }

    /** Closes the files that have been opened so far. */
    @Override
    public void close() {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }

    private static List<Integer> listColumns(int columnCount) {
        return IntStream.range(0, columnCount).boxed().toList();
    }

    private ReleaseManifest getManifest() {
        return phase.getStoredParents().releases().getManifest(phase.getBaseHash());
    }

    private ChunkColumnReader getReader() {
        if (reader == null) {
            reader = new ChunkColumnReader(
                    getManifest(), phase.getStoredParents().files()::resolvePath);
        }
        return reader;
    }
}
