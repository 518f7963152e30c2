package org.skyshard.worker.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.worker.schedule.ChunkTransfers.Peer;

class ChunkTransfersTest {
    private static final ConvoyKey KEY = new ConvoyKey("", "object", true, false, false, 0);
    private static final RoaringBitmap NONE = new RoaringBitmap();
    private static final RoaringBitmap ALL = RoaringBitmap.bitmapOfRange(0, 100);

    @Test
    void dividesTheChunksByTheSpeedsOfThePeersThatHoldThem() {
        ChunkTransfers transfers = planTransfers(
                KEY,
                100,
                1e9,
                NONE,
                new Peer("fast", ALL, 0.5e9, 0),
                new Peer("equal", ALL, 1e9, 0),
                new Peer("two replicas", RoaringBitmap.bitmapOf(98, 99), 1e9, 0));
        assertThat(transfers.chunksByPeer().get("fast").getCardinality()).isBetween(48, 50);
        assertThat(transfers.chunksByPeer().get("equal").getCardinality()).isBetween(23, 25);
        assertThat(transfers.chunksByPeer().get("two replicas").toArray()).containsExactly(98, 99);
        assertThat(RoaringBitmap.intersects(
                        transfers.chunksByPeer().get("fast"),
                        transfers.chunksByPeer().get("equal")))
                .isFalse();
        assertThat(transfers.lasting()).isTrue();
    }

    @Test
    void keepsTheChunksThatASlowOrReservedPeerWouldFinishLater() {
        assertThat(planTransfers(KEY, 4, 1e9, NONE, new Peer("slow", ALL, 4e9, 0), new Peer("reserved", ALL, 1e9, 3))
                        .chunksByPeer())
                .isEmpty();
    }

    @Test
    void makesAShortLagLastOnlyForAChunkThatHasMovedBefore() {
        Peer peer = new Peer("peer", ALL, 0.1e9, 0);
        ChunkTransfers own = planTransfers(KEY, 2, 0.1e9, NONE, peer);
        assertThat(own).isEqualTo(new ChunkTransfers(Map.of("peer", RoaringBitmap.bitmapOf(0)), false));
        ChunkTransfers foreign = planTransfers(KEY, 2, 0.1e9, RoaringBitmap.bitmapOf(1), peer);
        assertThat(foreign).isEqualTo(new ChunkTransfers(Map.of("peer", RoaringBitmap.bitmapOf(1)), true));
    }

    @Test
    void letsNoOutlierChangeTheOwners() {
        ChunkTransfers transfers = planTransfers(KEY.withTier(1), 100, 1e9, NONE, new Peer("peer", ALL, 1e9, 0));
        assertThat(transfers.chunksByPeer()).isNotEmpty();
        assertThat(transfers.lasting()).isFalse();
    }

    private static ChunkTransfers planTransfers(
            ConvoyKey key, int chunkCount, double nanosPerChunk, RoaringBitmap foreignChunks, Peer... peers) {
        Convoy convoy = new Convoy(key, 1, 0);
        ScanRequest request = new ScanRequest(key, List.of(), 0);
        request.addChunks(RoaringBitmap.bitmapOfRange(0, chunkCount));
        convoy.addRequest(request, 0);
        return ChunkTransfers.planTransfers(convoy, request, foreignChunks, List.of(peers), 0, nanosPerChunk);
    }
}
