package org.skyshard.storage.pruning;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.common.schema.ReleaseSchema;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.SkyRegion;
import org.skyshard.storage.proto.ChunkEntry;
import org.skyshard.storage.proto.ChunkTableEntry;
import org.skyshard.storage.proto.ColumnEntry;
import org.skyshard.storage.release.Coordinates;
import org.skyshard.storage.release.ReleaseManifest;

/** Selects the chunks that a stage must visit. Build one for each release: that takes a pass over its chunks. Thread-safe. */
public final class ChunkPruner {
    private static final LoadingCache<ReleaseManifest, ChunkPruner> INSTANCES = Caffeine.newBuilder()
            .weakKeys()
            .maximumSize(64)
            .expireAfterAccess(Duration.ofDays(1))
            .build(ChunkPruner::new);

    // A reference to the manifest would keep its entry in INSTANCES, and so the manifest, in memory.
    private final ReleaseSchema schema;
    private final ListMultimap<String, ColumnEntry> columnsByTable = ArrayListMultimap.create();
    /** For each table, the chunks in which it has rows. */
    private final Map<String, RoaringBitmap> occupiedChunks = new HashMap<>();

    private final Map<String, ChunkTree> trees = new HashMap<>();
    private final Map<String, Double> displacedChunkCounts = new HashMap<>();

    public ChunkPruner(ReleaseManifest manifest) {
        schema = manifest.getSchema();
        List<TableSchema> tables = schema.tables();
        ChunkTree.Cells cells = new ChunkTree.Cells(manifest.getChunkCount());
        Map<String, ChunkTree.Builder> builders = new HashMap<>();
        for (TableSchema table : tables) {
            occupiedChunks.put(table.name(), new RoaringBitmap());
            columnsByTable.putAll(
                    table.name(), manifest.getTableEntry(table.name()).getColumnsList());
            if (table.kind() != TableKind.REPLICATED && table.hasPosition()) {
                builders.put(table.name(), new ChunkTree.Builder(cells));
            }
        }
        for (int chunkId = 0; chunkId < manifest.getChunkCount(); chunkId++) {
            ChunkEntry chunk = manifest.getChunk(chunkId);
            cells.setCell(chunk);
            for (ChunkTableEntry part : chunk.getTablesList()) {
                String table = tables.get(part.getTable()).name();
                ChunkTree.Builder builder = builders.get(table);
                if (part.hasRows()) {
                    getOccupiedChunks(table).add(chunkId);
                    if (builder != null) {
                        builder.setBounds(chunkId, part);
                    }
                }
            }
        }
        occupiedChunks.values().forEach(RoaringBitmap::runOptimize);
        builders.forEach((table, builder) -> trees.put(table, builder.build()));
        trees.forEach((table, tree) -> displacedChunkCounts.put(table, tree.computeExcessCoverage()));
    }

    /** Returns a cached pruner. */
    public static ChunkPruner getInstance(ReleaseManifest manifest) {
        return INSTANCES.get(manifest);
    }

    /**
     * Returns a new bitmap of the chunks that hold rows of a partitioned table or its children and may satisfy every
     * constraint. ID constraints need the ID index, so the caller applies them.
     */
    public RoaringBitmap findChunks(String sliceTable, List<RowConstraint> constraints) {
        RoaringBitmap chunks = new RoaringBitmap();
        for (TableSchema table : schema.tables()) {
            if (table.getSliceTable().equals(sliceTable)) {
                chunks.or(getOccupiedChunks(table.name()));
            }
        }
        for (RowConstraint constraint : constraints) {
            switch (constraint) {
                case RowConstraint.Regions regions -> chunks.and(findRegionChunks(regions));
                case RowConstraint.Range range -> removeChunksOutsideRange(range, chunks);
                case RowConstraint.Ids _, RowConstraint.Rows _, RowConstraint.Sample _ -> {}
            }
        }
        return chunks;
    }

    /** Returns the chunks that may hold a row of the table in the regions. Do not modify the bitmap. */
    public RoaringBitmap findRegionChunks(RowConstraint.Regions constraint) {
        ChunkTree tree = trees.get(constraint.table());
        if (tree == null) {
            return getOccupiedChunks(constraint.table());
        }
        RoaringBitmap chunks = new RoaringBitmap();
        TableSchema table = schema.getTable(constraint.table());
        for (SkyRegion region : Coordinates.narrowRegions(constraint.regions(), table)) {
            tree.collectChunks(region, chunks);
        }
        chunks.and(getOccupiedChunks(constraint.table()));
        return chunks;
    }

    /** Returns the mean number of chunks that a position selects only because rows of the table lie outside their cells. */
    public double estimateDisplacedChunks(String table) {
        return displacedChunkCounts.getOrDefault(table, 0.0);
    }

    private void removeChunksOutsideRange(RowConstraint.Range range, RoaringBitmap chunks) {
        ColumnEntry column = columnsByTable.get(range.table()).get(range.column());
        if (column.getSummary().getMinimum() > range.maximum()
                || column.getSummary().getMaximum() < range.minimum()) {
            chunks.clear();
        }
        chunks.and(getOccupiedChunks(range.table()));
        if (column.getChunkRangesCount() == 0) {
            return;
        }
        RoaringBitmap matching = new RoaringBitmap();
        for (int chunkId : chunks.toArray()) {
            if (column.getChunkRanges(2 * chunkId) <= range.maximum()
                    && column.getChunkRanges(2 * chunkId + 1) >= range.minimum()) {
                matching.add(chunkId);
            }
        }
        chunks.and(matching);
    }

    private RoaringBitmap getOccupiedChunks(String table) {
        return occupiedChunks.getOrDefault(table, new RoaringBitmap());
    }
}
