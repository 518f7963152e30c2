package org.skyshard.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.skyshard.exchange.memory.CachePool;
import org.skyshard.exchange.protocol.ChunkRows;
import org.skyshard.exchange.protocol.ChunkRowsList;
import org.skyshard.exchange.protocol.LocateIdsRequest;
import org.skyshard.storage.release.RowLocation;
import org.skyshard.storage.release.TableIndex;

class LocationCacheTest {
    private final LocationCache cache = new LocationCache(CachePool.createStandalone(1 << 20));
    private final LocateIdsRequest request = LocateIdsRequest.newBuilder()
            .setManifestHash("hash")
            .setTable("object")
            .addKeys(1)
            .addKeys(2)
            .build();

    @Test
    void returnsAllLocationsOfAKeyOnlyForItsReleaseAndTable() {
        cache.addReply(
                request,
                ChunkRowsList.newBuilder()
                        .addChunks(
                                ChunkRows.newBuilder().setChunk(7).addRows(70).addKeys(1))
                        .addChunks(ChunkRows.newBuilder()
                                .setChunk(8)
                                .addRows(RowLocation.ORPHANS)
                                .addKeys(1))
                        .build());
        assertThat(cache.findLocations("hash", new TableIndex("object", 0), 1))
                .containsExactly(new RowLocation(1, 7, 70), new RowLocation(1, 8, RowLocation.ORPHANS));
        assertThat(cache.findLocations("hash", new TableIndex("object", 0), 2)).isEmpty();
        assertThat(cache.findLocations("hash", new TableIndex("object", 0), 3)).isNull();
        assertThat(cache.findLocations("other", new TableIndex("object", 0), 1)).isNull();
        assertThat(cache.findLocations("hash", new TableIndex("detection", 0), 1))
                .isNull();
    }

    @Test
    void ignoresAReplyWithoutKeys() {
        cache.addReply(
                request,
                ChunkRowsList.newBuilder()
                        .addChunks(ChunkRows.newBuilder().setChunk(7).addRows(70))
                        .build());
        assertThat(cache.findLocations("hash", new TableIndex("object", 0), 1)).isNull();
    }
}
