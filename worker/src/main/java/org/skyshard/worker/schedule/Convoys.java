package org.skyshard.worker.schedule;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.roaringbitmap.RoaringBitmap;

/** The pending chunks of all requests, grouped into convoys. A convoy exists while it has a pending chunk or a chunk read. */
public final class Convoys {
    private static final int MAXIMUM_TIER = 2;
    private static final double LONG_PASS_NANOS = 3e9;

    private final Map<ConvoyKey, Convoy> convoys = new LinkedHashMap<>();
    private final int threadCount;
    private final DiskModel disk;
    private final LongSupplier clock;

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
            if (request.key.tier() == 0 && request.isMostlyCached()) {
                request.key = request.key.withCachedColumns(true);
            }
            joinConvoy(request);
        }
        request.pendingChunks.or(chunks);
        request.unfinishedChunkCount += chunks.getCardinality();
        getConvoy(request).proposal = null;
    }

    /** Removes those of the chunks that are pending for the request, and returns them. */
    public RoaringBitmap removeChunks(ScanRequest request, RoaringBitmap chunks) {
        RoaringBitmap removed = RoaringBitmap.and(chunks, request.pendingChunks);
        if (!removed.isEmpty()) {
            Convoy convoy = getConvoy(request);
            convoy.proposal = null;
            request.pendingChunks.andNot(removed);
            request.unfinishedChunkCount -= removed.getCardinality();
            if (!request.hasPendingChunks()) {
                convoy.requests.remove(request);
                removeIfUnused(convoy);
            }
        }
        return removed;
    }

    public void prioritizeRequest(ScanRequest request) {
        request.prioritized = true;
        if (request.hasPendingChunks()) {
            getConvoy(request).proposal = null;
        }
    }

    public boolean hasConvoy(ConvoyKey key) {
        return convoys.containsKey(key);
    }

    /** Returns the pending candidates of a lineage that a worker with the given backlog should take over. */
    public RoaringBitmap selectYieldedChunks(String lineage, RoaringBitmap candidates, long successorBacklogNanos) {
        RoaringBitmap chunks = new RoaringBitmap();
        for (Convoy convoy : convoys.values()) {
            if (convoy.key.lineage().equals(lineage)) {
                double backlogNanos = Math.max(
                        convoy.estimateProcessorBacklogNanos(clock.getAsLong()), convoy.estimateDiskBacklogNanos(disk));
                chunks.or(convoy.selectYieldedChunks(candidates, Math.round(backlogNanos), successorBacklogNanos));
            }
        }
        return chunks;
    }

    Collection<Convoy> getAll() {
        return convoys.values();
    }

    /** Returns whether a request of this convoy, or one whose columns another worker has not cached, would wait long for the disk. */
    boolean hasLongPass(ConvoyKey key) {
        Convoy convoy = convoys.get(key.withCachedColumns(false));
        return convoy != null && convoy.estimateDiskBacklogNanos(disk) > LONG_PASS_NANOS;
    }

    void removeIfUnused(Convoy convoy) {
        if (convoy.requests.isEmpty() && convoy.openChunkReadCount == 0) {
            convoys.remove(convoy.key);
        }
    }

    /** Returns true if the convoy had an outlier. */
    boolean splitOffOutlier(Convoy convoy) {
        ScanRequest outlier = convoy.findOutlier(clock.getAsLong());
        if (outlier != null && convoy.key.tier() < MAXIMUM_TIER) {
            convoy.requests.remove(outlier);
            convoy.proposal = null;
            outlier.key = convoy.key.withTier(convoy.key.tier() + 1);
            joinConvoy(outlier);
            getConvoy(outlier).proposal = null;
            return true;
        }
        return false;
    }

    private void joinConvoy(ScanRequest request) {
        long nanos = clock.getAsLong();
        convoys.computeIfAbsent(request.key, key -> new Convoy(key, threadCount, nanos))
                .addRequest(request, nanos);
    }

    private Convoy getConvoy(ScanRequest request) {
        return Objects.requireNonNull(convoys.get(request.key));
    }
}
