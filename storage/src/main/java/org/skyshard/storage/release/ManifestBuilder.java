package org.skyshard.storage.release;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.geometry.BoundsColumns;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.Healpix;
import org.skyshard.storage.proto.BaseEntry;
import org.skyshard.storage.proto.ChunkEntry;
import org.skyshard.storage.proto.ChunkTableEntry;
import org.skyshard.storage.proto.FileEntry;
import org.skyshard.storage.proto.ManifestEntry;
import org.skyshard.storage.proto.TableEntry;

/** Collects the entries that the writers return, in any order, and derives row counts and statistics. Not thread-safe. */
public final class ManifestBuilder {
    private record EncodedChunk(long firstIndex, long endIndex, ByteString bytes) {}

    private final ManifestEntry.Builder manifest = ManifestEntry.newBuilder();
    private final List<TableSchema> tables;
    private final Map<String, String> definitions = new HashMap<>();
    private final List<TableAccumulator> accumulators = new ArrayList<>();
    private final TreeMap<Integer, EncodedChunk> chunks = new TreeMap<>();

    /**
     * @param directory the one that was given to the writers
     * @param tables in the order that was given to the writers; their row counts and statistics are ignored
     */
    public ManifestBuilder(
            String name, String directory, double overlapDegrees, int replicationFactor, List<TableSchema> tables) {
        manifest.setFormatVersion(ReleaseManifest.FORMAT_VERSION)
                .setName(name)
                .setDirectory(directory)
                .setOverlapDegrees(overlapDegrees)
                .setReplicationFactor(replicationFactor);
        this.tables = List.copyOf(tables);
        tables.forEach(table -> accumulators.add(new TableAccumulator(table)));
    }

    /** Makes the manifest that of an external catalog. */
    public void setExternal(@Nullable ReleaseManifest parent) {
        manifest.setFormatVersion(ReleaseManifest.EXTERNAL_FORMAT_VERSION).setExternal(true);
        if (parent != null) {
            manifest.getParentBuilder()
                    .setName(parent.getName())
                    .setManifestHash(parent.getHash())
                    .setUnitCount(parent.getUnitCount());
        }
    }

    /** Makes the manifest that of a derived release. Call it before adding a file. */
    public void setBase(BaseEntry base) {
        manifest.setFormatVersion(ReleaseManifest.LATEST_FORMAT_VERSION).setBase(base);
    }

    /** See {@link TableEntry#getDefinition}. */
    public void setDefinition(String table, String definition) {
        definitions.put(table, definition);
    }

    /** See {@link ManifestEntry#getChunkSizeOption} and {@link ManifestEntry#getOriginalChunkBytes}. */
    public void setChunkSizes(long chunkSizeOption, long originalChunkBytes) {
        manifest.setChunkSizeOption(chunkSizeOption).setOriginalChunkBytes(originalChunkBytes);
    }

    public void setInputDigests(String table, List<Long> digests) {
        getAccumulator(table).setInputDigests(digests);
    }

    /** Lets the table's entries include files of the base, which have no summaries. Call it before adding a file. */
    public void extendTable(String table, ExtendedStatistics statistics, List<Integer> indexChunkIds) {
        getAccumulator(table).extendBase(statistics, indexChunkIds);
    }

    public void addChunk(ChunkEntry chunk) {
        checkArgument(!chunks.containsKey(chunk.getId()), "chunk %s was added twice", chunk.getId());
        ChunkEntry.Builder compact = chunk.toBuilder();
        for (ChunkTableEntry.Builder part : compact.getTablesBuilderList()) {
            if (part.hasRows()) {
                TableSchema table = tables.get(part.getTable());
                checkArgument(
                        table.orderColumns().isEmpty() || part.getIsOrderVerified(),
                        "chunk %s of table %s was written by a worker that does not support order_by; upgrade all workers, drop the release and load it again",
                        chunk.getId(),
                        table.name());
                accumulators.get(part.getTable()).addChunkFile(chunk.getId(), part.getRows());
                part.setRows(TableAccumulator.removeSummaries(omitLineage(part.getRows())));
            }
            if (part.hasOverlap()) {
                part.setOverlap(TableAccumulator.removeSummaries(omitLineage(part.getOverlap())));
            }
        }
        chunks.put(
                chunk.getId(),
                new EncodedChunk(
                        Healpix.getFirstIndex(chunk.getOrder(), chunk.getCell()),
                        Healpix.getFirstIndex(chunk.getOrder(), chunk.getCell() + 1),
                        compact.build().toByteString()));
    }

    /** Every shard from 0 to the last must be added, even an empty one. The numbers continue through the table's indexes. */
    public void addIndexShard(String table, int shard, FileEntry file) {
        getAccumulator(table).addIndexShard(shard, omitLineage(file));
    }

    public void addReplicatedTable(String table, FileEntry file) {
        getAccumulator(table).setReplicatedFile(omitLineage(file));
    }

    /** Throws IllegalStateException if a chunk, an index or a replicated table is missing, or chunks overlap. */
    public ReleaseManifest build() {
        manifest.clearChunks().clearTables();
        long previousEnd = 0;
        for (int id = 0; id < chunks.size(); id++) {
            EncodedChunk chunk = chunks.get(id);
            if (chunk == null) {
                throw new IllegalStateException("chunk " + id + " is missing");
            }
            checkState(chunk.firstIndex >= previousEnd, "chunk %s does not follow its predecessor's cell", id);
            previousEnd = chunk.endIndex;
            manifest.addChunks(chunk.bytes);
        }
        for (int index = 0; index < tables.size(); index++) {
            TableEntry table = accumulators.get(index).buildEntry(chunks.size());
            TableKind kind = tables.get(index).kind();
            checkState(
                    table.getIndexShardsCount() + table.getReplicatedIndexesCount()
                            >= tables.get(index).listIndexes().size(),
                    "table %s lacks an index",
                    table.getName());
            checkState(
                    kind != TableKind.REPLICATED || table.hasReplicatedFile(), "table %s has no file", table.getName());
            manifest.addTables(table.toBuilder().setDefinition(definitions.getOrDefault(table.getName(), "")));
            if (table.getSecondaryIndexesCount() > 0
                    || table.getSentinelIdsCount() > 0
                    || !BoundsColumns.findAll(tables.get(index)).isEmpty()
                    || (kind == TableKind.PARTITIONED && !tables.get(index).hasPosition())) {
                manifest.setFormatVersion(ReleaseManifest.LATEST_FORMAT_VERSION);
            }
        }
        return ReleaseManifest.parse(manifest.build().toByteArray());
    }

    private FileEntry omitLineage(FileEntry file) {
        return manifest.hasBase() ? file : file.toBuilder().clearDirectory().build();
    }

    private TableAccumulator getAccumulator(String table) {
        return accumulators.get(ReleaseFiles.findTable(tables, table));
    }
}
