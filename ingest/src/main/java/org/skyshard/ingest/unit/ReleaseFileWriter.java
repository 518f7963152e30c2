package org.skyshard.ingest.unit;

import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.sort.ExternalSorter;
import org.skyshard.ingest.partition.ChunkMap;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.ingest.shuffle.UnitFileWriter;
import org.skyshard.storage.proto.ChunkEntry;
import org.skyshard.storage.proto.ChunkTableEntry;
import org.skyshard.storage.proto.FileEntry;
import org.skyshard.storage.release.ChunkWriter;
import org.skyshard.storage.release.ReleaseFiles;

/** The units that write release files. The files are written under the unit's temporary directory. */
final class ReleaseFileWriter {
    private final LoadPhase phase;
    private final UnitRequest request;
    private final UnitResources resources;
    private final String directory;
    private final InputDigests digests;
    private final RowSource source;

    ReleaseFileWriter(LoadPhase phase, UnitRequest request, UnitResources resources, BaseFiles baseFiles) {
        this.phase = phase;
        this.request = request;
        this.resources = resources;
        directory = phase.getContext().getDirectory();
        digests = new InputDigests(request);
        source = phase.createRowSource(resources, baseFiles, digests);
    }

    UnitResult writeChunk(UnitFileWriter output) {
        ChunkMap chunks = phase.getChunks();
        int chunk = request.hasChunk() ? request.getChunk() : request.getUnit();
        ChunkWriter writer = new ChunkWriter(
                resources.getDirectory(),
                directory,
                phase.getTables(),
                chunk,
                chunks.getOrder(chunk),
                chunks.getCell(chunk),
                resources.getAllocator());
        source.writeChunk(request, chunk, writer, output);
        ChunkEntry.Builder entry = writer.finish().toBuilder();
        // The manifest does not use these summaries, which would double the size of the result.
        entry.getTablesBuilderList().stream()
                .filter(ChunkTableEntry.Builder::hasOverlap)
                .forEach(part -> part.getOverlapBuilder().clearColumns());
        return UnitResult.newBuilder().setChunk(entry).build();
    }

    UnitResult writeIndexShard() {
        int shard = request.getPartition();

        UnitResult.Builder result = UnitResult.newBuilder();
        source.readIndexShard(request, entries -> result.setFile(writeEntries(shard, entries)))
                .forEach((sql, total) -> result.putTotals(sql, total.toString()));
        return result.build();
    }

    /** The summary of the key column gets the exact number of keys. */
    private FileEntry writeEntries(int shard, BatchSource sortedEntries) {
        IndexCompactor entries = new IndexCompactor(sortedEntries);
        FileEntry.Builder file = ReleaseFiles.writeIndexShard(
                resources.getDirectory(),
                directory,
                phase.getTable(request.getTable()).name(),
                shard,
                entries)
                .toBuilder();
        file.getColumnsBuilder(0).setDistinctCount(entries.getKeyCount());
        return file.build();
    }

    UnitResult writeReplicatedIndex() {
        try (ExternalSorter sorter =
                new ExternalSorter(IndexCompactor.ENTRY_TYPES, IndexCompactor.ENTRY_ORDER, resources)) {
            IndexEntryWriter writer = new IndexEntryWriter(
                    phase.getTable(request.getTable()),
                    request.getIndex(),
                    0,
                    entries -> sorter.add(new PlainRowBatch(entries)));
            var _ = source.readReplicatedTable(request, rows -> indexRows(rows, writer));
            writer.flushEntries();
            return UnitResult.newBuilder()
                    .setFile(writeEntries(request.getIndex(), sorter.finish()))
                    .build();
        }
    }

    /** Returns the row count. */
    private static int indexRows(BatchSource rows, IndexEntryWriter writer) {
        int rowCount = 0;
        for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
            int firstRow = rowCount;
            writer.addRows(batch, row -> firstRow + row);
            rowCount = Math.addExact(rowCount, batch.rowCount());
        }
        return rowCount;
    }

    UnitResult writeReplicatedTable() {
        TableSchema table = phase.getTable(request.getTable());
        FileEntry file = source.readReplicatedTable(
                request, rows -> ReleaseFiles.writeReplicatedTable(resources.getDirectory(), directory, table, rows));
        return UnitResult.newBuilder()
                .setFile(file)
                .addAllSplitDigests(digests.getSplitDigests())
                .build();
    }
}
