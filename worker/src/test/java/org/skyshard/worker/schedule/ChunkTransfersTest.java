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
        Map<String, RoaringBitmap> transfers = planTransfers(
                100,
                1e9,
                NONE,
                new Peer("fast", ALL, 0.5e9, 0),
                new Peer("equal", ALL, 1e9, 0),
                new Peer("two replicas", RoaringBitmap.bitmapOf(98, 99), 1e9, 0));
        assertThat(transfers.get("fast").getCardinality()).isBetween(48, 50);
        assertThat(transfers.get("equal").getCardinality()).isBetween(23, 25);
        assertThat(transfers.get("two replicas").toArray()).containsExactly(98, 99);
        assertThat(RoaringBitmap.intersects(transfers.get("fast"), transfers.get("equal")))
                .isFalse();
    }

    @Test
    void keepsTheChunksThatASlowOrReservedPeerWouldFinishLater() {
        assertThat(planTransfers(4, 1e9, NONE, new Peer("slow", ALL, 4e9, 0), new Peer("reserved", ALL, 1e9, 3)))
                .isEmpty();
    }

    @Test
    void givesUpAChunkOfAnotherFirstReplicaFirst() {
        Peer peer = new Peer("peer", ALL, 0.1e9, 0);
        assertThat(planTransfers(2, 0.1e9, NONE, peer)).isEqualTo(Map.of("peer", RoaringBitmap.bitmapOf(0)));
        assertThat(planTransfers(2, 0.1e9, RoaringBitmap.bitmapOf(1), peer))
                .isEqualTo(Map.of("peer", RoaringBitmap.bitmapOf(1)));
    }

    private static Map<String, RoaringBitmap> planTransfers(
            int chunkCount, double nanosPerChunk, RoaringBitmap foreignChunks, Peer... peers) {
        Convoy convoy = new Convoy(KEY, 1, 0);
        ScanRequest request = new ScanRequest(KEY, List.of(), 0, "");
        request.addChunks(RoaringBitmap.bitmapOfRange(0, chunkCount));
        convoy.addRequest(request, 0);
        return ChunkTransfers.planTransfers(convoy, request, foreignChunks, List.of(peers), 0, nanosPerChunk);
    }
}
