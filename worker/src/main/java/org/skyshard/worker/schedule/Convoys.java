package org.skyshard.worker.schedule;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.worker.schedule.ConvoyKey.Kind;

/** The pending chunks of all requests, grouped into convoys. A convoy exists while it has a pending chunk or a chunk read. */
public final class Convoys {
    private static final int MAXIMUM_TIER = 2;

    /** The disk weight of a convoy of n scans is n to this power, if all passes are equally long. */
    private static final double DISK_WEIGHT_EXPONENT = 0.25;

    /** A pass that is r times shorter than the longest has the square root of r times the weight, up to this factor. */
    private static final double MAXIMUM_SHORT_PASS_FACTOR = 4;

    private final Map<ConvoyKey, Convoy> convoys = new LinkedHashMap<>();
    private final int threadCount;
    private final DiskModel disk;
    private final LongSupplier clock;
    private int unsharedConvoyCount;

    Convoys(int threadCount, DiskModel disk, LongSupplier clock) {
        this.threadCount = threadCount;
        this.disk = disk;
        this.clock = clock;
    }

    /** Makes chunks pending that the request has not had before. */
    public void addChunks(ScanRequest request, RoaringBitmap chunks) {
        if (chunks.isEmpty() || request.isCancelled()) {
            return;
        }
        if (!request.hasPendingChunks()) {
            if (request.key.tier() == 0 && request.key.kind() == Kind.MAIN && request.isMostlyCached()) {
                request.key = request.key.withKind(Kind.CACHED);
            }
            joinConvoy(request);
        }
        request.addChunks(chunks);
    }

    /** Removes those of the chunks that are pending for the request, and returns them. */
    public RoaringBitmap removeChunks(ScanRequest request, RoaringBitmap chunks) {
        RoaringBitmap removed = RoaringBitmap.and(chunks, request.pendingChunks);
        if (!removed.isEmpty()) {
            Convoy convoy = getConvoy(request);
            request.pendingChunks.andNot(removed);
            request.unfinishedChunkCount -= removed.getCardinality();
            if (!request.hasPendingChunks()) {
                convoy.requests.remove(request);
                removeIfUnused(convoy);
            }
        }
        return removed;
    }

    public boolean hasConvoy(ConvoyKey key) {
        return convoys.containsKey(key);
    }

    /**
     * Chooses the chunks that peers should take from a request with pending chunks. It changes nothing.
     *
     * @param foreignChunks those whose first replica is on another worker
     * @param peersCacheReplicas false if a worker caches only the chunks that it usually scans
     */
    public ChunkTransfers planTransfers(
            ScanRequest request,
            RoaringBitmap foreignChunks,
            List<ChunkTransfers.Peer> peers,
            boolean peersCacheReplicas) {
        Convoy convoy = getConvoy(request);
        double addedNanos = peersCacheReplicas || request.key.kind() != Kind.CACHED
                ? 0
                : request.columns.stream()
                        .mapToDouble(column -> disk.estimateNanos(column.getBytesPerChunk()))
                        .sum();
        return ChunkTransfers.planTransfers(
                convoy, request, foreignChunks, peers, addedNanos, convoy.estimateNanosPerChunkRead(clock.getAsLong()));
    }

    /** Returns the time until all convoys end, if they keep their speeds; 0 if no chunk is pending. */
    public long estimateBacklogNanos() {
        double nanos = 0;
        for (Convoy convoy : convoys.values()) {
            int chunkCount =
                    convoy.requests.isEmpty() ? 0 : convoy.requests.getLast().getPendingChunkCount();
            nanos = Math.max(nanos, chunkCount * (1 + convoy.estimateNanosPerChunkRead(clock.getAsLong())));
        }
        return Math.round(nanos);
    }

    Collection<Convoy> getAll() {
        return convoys.values();
    }

    /** The unshared convoys divide the weight of one convoy with as many scans. */
    double computeDiskWeight(Convoy convoy) {
        if (convoy.key.isUnshared()) {
            return Math.pow(unsharedConvoyCount, DISK_WEIGHT_EXPONENT - 1);
        }
        double longestPassNanos = 0;
        for (Convoy other : convoys.values()) {
            longestPassNanos = Math.max(longestPassNanos, other.passDiskNanos);
        }
        return Math.pow(convoy.countScans(), DISK_WEIGHT_EXPONENT)
                * Math.min(MAXIMUM_SHORT_PASS_FACTOR, Math.sqrt((1 + longestPassNanos) / (1 + convoy.passDiskNanos)));
    }

    void removeIfUnused(Convoy convoy) {
        if (convoy.requests.isEmpty() && convoy.openChunkReads.isEmpty()) {
            convoys.remove(convoy.key);
            unsharedConvoyCount -= convoy.key.isUnshared() ? 1 : 0;
        }
    }

    /** Moves requests between the main convoys that have changed and their narrow ones. */
    void splitOffNarrowRequests() {
        List<Convoy> changed = new ArrayList<>();
        for (Convoy convoy : convoys.values()) {
            if (convoy.changed
                    && convoy.key.tier() == 0
                    && convoy.key.kind() == Kind.MAIN
                    && !convoy.isCached()
                    && convoy.canBeginChunkRead(clock.getAsLong())) {
                changed.add(convoy);
            }
        }
        for (Convoy convoy : changed) {
            Convoy narrow = convoys.get(convoy.key.withKind(Kind.NARROW));
            for (ScanRequest request :
                    NarrowRequests.listMovingRequests(convoy, narrow == null ? List.of() : narrow.requests, disk)) {
                Kind kind = request.key.kind() == Kind.NARROW ? Kind.MAIN : Kind.NARROW;
                moveRequest(request, convoy.key.withKind(request.isMostlyCached() ? Kind.CACHED : kind));
            }
            convoy.changed = false;
        }
    }

    /** Returns true if the convoy had an outlier. */
    boolean splitOffOutlier(Convoy convoy) {
        ScanRequest outlier = convoy.findOutlier(clock.getAsLong());
        if (outlier != null && convoy.key.tier() < MAXIMUM_TIER) {
            moveRequest(outlier, convoy.key.withTier(convoy.key.tier() + 1));
            return true;
        }
        return false;
    }

    private void moveRequest(ScanRequest request, ConvoyKey key) {
        Convoy convoy = getConvoy(request);
        convoy.requests.remove(request);
        removeIfUnused(convoy);
        request.key = key;
        joinConvoy(request);
    }

    private void joinConvoy(ScanRequest request) {
        long nanos = clock.getAsLong();
        unsharedConvoyCount += request.key.isUnshared() && !hasConvoy(request.key) ? 1 : 0;
        convoys.computeIfAbsent(request.key, key -> new Convoy(key, threadCount, nanos))
                .addRequest(request, nanos);
    }

    private Convoy getConvoy(ScanRequest request) {
        return Objects.requireNonNull(convoys.get(request.key));
    }
}
