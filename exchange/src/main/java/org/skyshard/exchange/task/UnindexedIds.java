package org.skyshard.exchange.task;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.exchange.protocol.ChunkRows;
import org.skyshard.storage.release.IdKeys;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.release.RowLocation;

/** Locates the rows of value-added tables whose parent ID is unknown to the release, and so absent from its ID index. */
public final class UnindexedIds {
    private UnindexedIds() {}

    /** Returns the chunk that stores such rows with this key. */
    public static int getChunk(long key, int chunkCount) {
        return IdKeys.getShard(key, chunkCount);
    }

    /** Adds the orphans that may have the keys to {@code rowsByChunk}, which is the answer of the ID index of {@code table}. */
    public static Map<Integer, ChunkRows> addLocations(
            ReleaseManifest manifest, String table, long[] keys, Map<Integer, ChunkRows> rowsByChunk) {
        List<String> valueAddedTables = manifest.listValueAddedTables();
        if (valueAddedTables.isEmpty()) {
            return rowsByChunk;
        }
        TableSchema parent = manifest.getSchema().getTable(table);
        Set<Long> indexedKeys = new HashSet<>();
        // Different strings can have the same key.
        if (parent.columns().get(parent.idColumn()).type() != DataType.VARCHAR) {
            rowsByChunk.values().forEach(rows -> indexedKeys.addAll(rows.getKeysList()));
        }
        for (long key : keys) {
            int chunk = getChunk(key, manifest.getChunkCount());
            if (!indexedKeys.contains(key)
                    && valueAddedTables.stream()
                            .anyMatch(child -> manifest.getChunkTable(manifest.getChunk(chunk), child)
                                            .getOrphanCount()
                                    > 0)) {
                rowsByChunk.put(
                        chunk,
                        rowsByChunk.getOrDefault(chunk, ChunkRows.getDefaultInstance()).toBuilder()
                                .setChunk(chunk)
                                .addRows(RowLocation.ORPHANS)
                                .addKeys(key)
                                .build());
            }
        }
        return rowsByChunk;
    }
}
