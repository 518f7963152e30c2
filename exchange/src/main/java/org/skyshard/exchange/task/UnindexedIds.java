package org.skyshard.exchange.task;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.exchange.protocol.ChunkRows;
import org.skyshard.storage.release.IdKeys;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.release.RowLocation;

/**
 * Locates the child rows whose parent IDs are absent from the ID index: sentinel IDs, and those of value-added tables that are
 * unknown to the release.
 */
public final class UnindexedIds {
    private UnindexedIds() {}

    /** Returns the chunk that stores such rows with this key. */
    public static int getChunk(long key, int chunkCount) {
        return IdKeys.getShard(key, chunkCount);
    }

    /** Adds the orphans of {@code table} that may have the keys to {@code rowsByChunk}, which is the answer of the ID index. */
    public static Map<Integer, ChunkRows> addLocations(
            ReleaseManifest manifest, TableSchema table, long[] keys, Map<Integer, ChunkRows> rowsByChunk) {
        addValueAddedLocations(manifest, table.getSliceTable(), keys, rowsByChunk);
        List<Long> sentinelKeys = selectSentinelKeys(table, keys);
        for (int chunk = 0; !sentinelKeys.isEmpty() && chunk < manifest.getChunkCount(); chunk++) {
            if (hasOrphans(manifest, chunk, table.name())) {
                addOrphans(chunk, sentinelKeys, rowsByChunk);
            }
        }
        return rowsByChunk;
    }

    public static List<Long> selectSentinelKeys(TableSchema table, long[] keys) {
        return table.sentinelIds().isEmpty()
                ? List.of()
                : Arrays.stream(keys)
                        .boxed()
                        .filter(IdKeys.getSentinelKeys(table)::contains)
                        .toList();
    }

    private static void addValueAddedLocations(
            ReleaseManifest manifest, String table, long[] keys, Map<Integer, ChunkRows> rowsByChunk) {
        List<String> valueAddedTables = manifest.listValueAddedTables();
        if (valueAddedTables.isEmpty()) {
            return;
        }
        TableSchema parent = manifest.getSchema().getTable(table);
        Set<Long> indexedKeys = new HashSet<>();
        // Different strings can have the same key.
        if (parent.columns().get(parent.idColumn()).type() != DataType.VARCHAR) {
            // An entry for orphans outlives the child table that a derived release drops.
            rowsByChunk
                    .values()
                    .forEach(rows -> IntStream.range(0, rows.getKeysCount())
                            .filter(index -> rows.getRows(index) != RowLocation.ORPHANS)
                            .forEach(index -> indexedKeys.add(rows.getKeys(index))));
        }
        for (long key : keys) {
            int chunk = getChunk(key, manifest.getChunkCount());
            if (!indexedKeys.contains(key)
                    && valueAddedTables.stream().anyMatch(child -> hasOrphans(manifest, chunk, child))) {
                addOrphans(chunk, List.of(key), rowsByChunk);
            }
        }
    }

    private static boolean hasOrphans(ReleaseManifest manifest, int chunk, String table) {
        return manifest.getChunkTable(manifest.getChunk(chunk), table).getOrphanCount() > 0;
    }

    private static void addOrphans(int chunk, List<Long> keys, Map<Integer, ChunkRows> rowsByChunk) {
        rowsByChunk.put(
                chunk,
                rowsByChunk.getOrDefault(chunk, ChunkRows.getDefaultInstance()).toBuilder()
                        .setChunk(chunk)
                        .addAllRows(Collections.nCopies(keys.size(), RowLocation.ORPHANS))
                        .addAllKeys(keys)
                        .build());
    }
}
