package org.skyshard.worker.schedule;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.roaringbitmap.RoaringBitmap;

/**
 * The pending chunks of a late request that replicas would finish sooner than this worker.
 *
 * @param lasting whether later scans should send them to those replicas too
 */
public record ChunkTransfers(Map<String, RoaringBitmap> chunksByPeer, boolean lasting) {
    /** A transfer takes this long, and starts a task for each scan. */
    private static final long TRANSFER_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    private static final long TRANSFER_NANOS_PER_SCAN = TimeUnit.MILLISECONDS.toNanos(6);

    /** A worker first finishes the chunk read that it has begun. */
    private static final double OPEN_CHUNK_SHARE = 0.5;

    /** A shorter lag may be a pause. A transfer for many scans lasts anyway, since repeating it would cost more than a wrong one. */
    private static final long LASTING_LAG_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int LASTING_SCAN_COUNT = 16;

    /**
     * A worker that has finished the scan.
     *
     * @param chunks those of which it has a replica
     * @param reservedChunkCount the chunks that other workers may be giving it
     */
    public record Peer(String id, RoaringBitmap chunks, double nanosPerChunk, int reservedChunkCount) {}

    private record Slot(Peer peer, double finishNanos) {}

    /**
     * @param foreignChunks those whose first replica is on another worker, which leave first
     * @param addedNanos what each chunk takes a peer beyond its own average
     */
    static ChunkTransfers planTransfers(
            Convoy convoy,
            ScanRequest request,
            RoaringBitmap foreignChunks,
            List<Peer> peers,
            double addedNanos,
            double nanosPerChunk) {
        RoaringBitmap pending = request.pendingChunks.clone();
        int openCount = convoy.openChunkReads.isEmpty() ? 0 : 1;
        double lagNanos = (openCount + pending.getCardinality()) * nanosPerChunk;
        Queue<Slot> slots = new PriorityQueue<>(Comparator.comparingDouble(Slot::finishNanos));
        for (Peer peer : peers) {
            slots.add(new Slot(
                    peer,
                    TRANSFER_NANOS
                            + TRANSFER_NANOS_PER_SCAN * convoy.requests.size()
                            + addedNanos
                            + (OPEN_CHUNK_SHARE + peer.reservedChunkCount + 1) * peer.nanosPerChunk));
        }
        Map<String, RoaringBitmap> chunksByPeer = new LinkedHashMap<>();
        boolean movesOwnChunk = false;
        while (!slots.isEmpty()
                && slots.element().finishNanos
                        < (OPEN_CHUNK_SHARE * openCount + pending.getCardinality()) * nanosPerChunk) {
            Slot slot = slots.remove();
            RoaringBitmap candidates = RoaringBitmap.and(pending, slot.peer.chunks);
            if (!candidates.isEmpty()) {
                RoaringBitmap foreign = RoaringBitmap.and(candidates, foreignChunks);
                int chunk = (foreign.isEmpty() ? candidates : foreign).first();
                movesOwnChunk |= foreign.isEmpty();
                pending.remove(chunk);
                chunksByPeer
                        .computeIfAbsent(slot.peer.id, _ -> new RoaringBitmap())
                        .add(chunk);
                slots.add(new Slot(slot.peer, slot.finishNanos + addedNanos + slot.peer.nanosPerChunk));
            }
        }
        return new ChunkTransfers(
                chunksByPeer,
                convoy.key.isRegular()
                        && (!movesOwnChunk
                                || lagNanos >= LASTING_LAG_NANOS
                                || convoy.requests.size() >= LASTING_SCAN_COUNT));
    }
}
