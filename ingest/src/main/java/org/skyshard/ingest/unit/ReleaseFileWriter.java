package org.skyshard.ingest.unit;

import org.skyshard.common.schema.TableSchema;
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
    private final RowSource source;

    ReleaseFileWriter(LoadPhase phase, UnitRequest request, UnitResources resources) {
        this.phase = phase;
        this.request = request;
        this.resources = resources;
        directory = phase.getContext().getDirectory();
        source = phase.createRowSource(resources);
    }

    UnitResult writeChunk(UnitFileWriter output) {
        ChunkMap chunks = phase.getChunks();
        int chunk = request.getUnit();
        ChunkWriter writer = new ChunkWriter(
                resources.getDirectory(),
                directory,
                phase.getTables(),
                chunk,
                chunks.getOrder(chunk),
                chunks.getCell(chunk));
        source.writeChunk(chunk, writer, output);
        ChunkEntry.Builder entry = writer.finish().toBuilder();
        // The manifest does not use these summaries, which would double the size of the result.
        entry.getTablesBuilderList().stream()
                .filter(ChunkTableEntry.Builder::hasOverlap)
                .forEach(part -> part.getOverlapBuilder().clearColumns());
        return UnitResult.newBuilder().setChunk(entry).build();
    }

    UnitResult writeIndexShard() {
        int shard = request.getPartition();
        String table = phase.getTable(request.getTable()).name();
        UnitResult.Builder result = UnitResult.newBuilder();
        source.readIndexShard(
                        request.getTable(),
                        shard,
                        entries -> result.setFile(ReleaseFiles.writeIndexShard(
                                resources.getDirectory(), directory, table, shard, entries)))
                .forEach((sql, total) -> result.putTotals(sql, total.toString()));
        return result.build();
    }

    UnitResult writeReplicatedTable() {
        TableSchema table = phase.getTable(request.getTable());
        FileEntry file = source.readReplicatedTable(
                request, rows -> ReleaseFiles.writeReplicatedTable(resources.getDirectory(), directory, table, rows));
        return UnitResult.newBuilder().setFile(file).build();
    }
}
