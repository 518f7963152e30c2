package org.skyshard.ingest.unit;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.ingest.proto.Phase;
import org.skyshard.ingest.proto.TableExtension;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.shuffle.ShuffleReader;
import org.skyshard.storage.merge.ChunkTable;
import org.skyshard.storage.proto.FileEntry;
import org.skyshard.storage.release.IndexChunks;

/** The rows that one unit of WRITE_CHUNKS writes: those of ROUTE_ROWS, and those of the base's files that it replaces. Consumers may retain them. */
record ChunkInput(LoadPhase phase, UnitRequest request, int chunk, BaseFiles baseFiles) {
    /** The input unit of the rows of merged files. It precedes all others. */
    static final int MERGED_UNIT = -1 << 24;

    int[] selectWrittenTables(int[] tables) {
        return Arrays.stream(tables)
                .filter(table -> !request.hasChunk() || findExtension(table).isPresent())
                .toArray();
    }

    /** Returns the default instance if the load extends no table. */
    TableExtension getExtension(int table) {
        return findExtension(table).orElse(TableExtension.getDefaultInstance());
    }

    int getIndexChunkId(int table) {
        return IndexChunks.getIndexChunkId(phase.getContext().getTables(table).getSchema(), chunk);
    }

    void readRows(int table, ShuffleReader.BlockConsumer consumer) {
        readMergedRows(table, consumer);
        readRoutedRows(table, consumer);
    }

    void readRoutedRows(int table, ShuffleReader.BlockConsumer consumer) {
        phase.readTablePartition(
                Phase.ROUTE_ROWS,
                table,
                chunk,
                (unit, block) -> BaseChunkColumn.splitBlock(phase.getTable(table), unit, block, consumer));
    }

    void readMergedRows(int table, ShuffleReader.BlockConsumer consumer) {
        readFiles(table, getExtension(table).getMergedRows(), consumer);
    }

    /** Returns the rows of {@link #readMergedRows}; {@code observer} sees each batch before it is returned, and may not retain it. */
    BatchSource openMergedRows(int table, Consumer<Batch> observer) {
        BatchSource rows = baseFiles.openFiles(
                getExtension(table).getMergedRows(),
                phase.getTable(table).columns().size());
        return () -> {
            Batch batch = rows.readBatch();
            if (batch != null) {
                observer.accept(batch);
            }
            return batch;
        };
    }

    void readOverlapRows(int table, ShuffleReader.BlockConsumer consumer) {
        readFiles(table, getExtension(table).getMergedOverlap(), consumer);
        phase.readTablePartition(
                Phase.ROUTE_ROWS, table, RowRouter.getOverlapPartition(phase.getChunks(), chunk), consumer);
    }

    /** Passes the ID and the position of the rows that precede a partitioned table's new file. */
    void readKeptKeys(int table, Consumer<Batch> consumer) {
        baseFiles.readColumns(
                getExtension(table).getKeptRows(), phase.getTable(table).listKeyColumns(), 0, consumer);
    }

    @Nullable
    ChunkTable openKeptFiles(int table) {
        FileEntry files = getExtension(table).getKeptRows();
        return files.getRowCount() == 0 ? null : baseFiles.openTable(files);
    }

    private void readFiles(int table, FileEntry files, ShuffleReader.BlockConsumer consumer) {
        baseFiles.readFiles(
                files,
                phase.getTable(table).columns().size(),
                rows -> consumer.acceptBlock(MERGED_UNIT, Batches.copy(rows)));
    }

    private Optional<TableExtension> findExtension(int table) {
        return request.getExtensionsList().stream()
                .filter(extension -> extension.getTable() == table)
                .findFirst();
    }
}
