package org.skyshard.coordinator.query;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.exchange.memory.CachePool;
import org.skyshard.exchange.protocol.ChunkRows;
import org.skyshard.exchange.protocol.ChunkRowsList;
import org.skyshard.exchange.protocol.LocateIdsRequest;
import org.skyshard.storage.release.RowLocation;
import org.skyshard.storage.release.TableIndex;

/** The locations of frequently requested IDs, absent ones included. Releases are immutable, so no entry goes stale. Thread-safe. */
final class LocationCache {
    private static final int BYTES_PER_LOCATION = 160;

    private record Key(String manifestHash, TableIndex index, long indexKey) {}

    private final Cache<Key, List<RowLocation>> locations;

    LocationCache(CachePool pool) {
        locations = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(pool.getMaximumBytes())
                .<Key, List<RowLocation>>weigher((_, list) ->
                        Math.clamp((long) BYTES_PER_LOCATION * list.size(), BYTES_PER_LOCATION, Integer.MAX_VALUE))
                .build();
        pool.addCache(locations);
    }

    @Nullable
    List<RowLocation> findLocations(String manifestHash, TableIndex index, long key) {
        return locations.getIfPresent(new Key(manifestHash, index, key));
    }

    /** Stores the reply to a request, unless it lacks the keys of its rows, as that of an older worker does. */
    void addReply(LocateIdsRequest request, ChunkRowsList reply) {
        ListMultimap<Long, RowLocation> locationsByKey = ArrayListMultimap.create();
        for (ChunkRows rows : reply.getChunksList()) {
            if (rows.getKeysCount() != rows.getRowsCount()) {
                return;
            }
            for (int index = 0; index < rows.getRowsCount(); index++) {
                locationsByKey.put(
                        rows.getKeys(index),
                        new RowLocation(rows.getKeys(index), rows.getChunk(), rows.getRows(index)));
            }
        }
        for (long key : request.getKeysList()) {
            locations.put(
                    new Key(request.getManifestHash(), new TableIndex(request.getTable(), request.getIndex()), key),
                    List.copyOf(locationsByKey.get(key)));
        }
    }
}
