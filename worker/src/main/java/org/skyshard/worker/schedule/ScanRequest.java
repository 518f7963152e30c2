package org.skyshard.worker.schedule;

import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import it.unimi.dsi.fastutil.ints.IntPriorityQueue;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.storage.scan.ColumnCost;

/** One scan's need for some columns of some chunks. Only {@link ScanSchedule} changes it. */
public class ScanRequest {
    private static final double MAXIMUM_CACHED_MISS_RATE = 0.15;

    final List<ColumnCost> columns;
    final long startNanos;
    final RoaringBitmap pendingChunks = new RoaringBitmap();
    final TaskCost cost = new TaskCost();

    ConvoyKey key;
    /** When it last joined a convoy. */
    long arrivalNanos;
    /** The pending chunks and those of open chunk reads. */
    int unfinishedChunkCount;

    /** The chunk numbers with reversed bits, including some that are no longer pending. */
    private final IntPriorityQueue visitOrder = new IntHeapPriorityQueue();

    private volatile boolean cancelled;

    /** @param startNanos when the scan began, which precedes a request for transferred or repeated chunks */
    public ScanRequest(ConvoyKey key, List<ColumnCost> columns, long startNanos) {
        this.key = key;
        this.columns = columns;
        this.startNanos = startNanos;
    }

    public final boolean hasPendingChunks() {
        return !pendingChunks.isEmpty();
    }

    public final int getPendingChunkCount() {
        return pendingChunks.getCardinality();
    }

    public final boolean hasUnfinishedChunks() {
        return unfinishedChunkCount > 0;
    }

    /** Returns whether both requests have pending chunks in one convoy. */
    public final boolean sharesConvoy(ScanRequest other) {
        return hasPendingChunks() && other.hasPendingChunks() && key.equals(other.key);
    }

    /** Thread-safe. */
    public final boolean isCancelled() {
        return cancelled;
    }

    final void addChunks(RoaringBitmap chunks) {
        pendingChunks.or(chunks);
        unfinishedChunkCount += chunks.getCardinality();
        chunks.forEach((int chunk) -> visitOrder.enqueue(Integer.reverse(chunk)));
    }

    /**
     * Returns the pending chunk that is first by its reversed bits. Chunk numbers ascend along the HEALPix curve, so the chunks that all
     * workers have visited at any time are spread evenly over the sky. There must be a pending chunk.
     */
    final int findNextChunk() {
        while (!pendingChunks.contains(Integer.reverse(visitOrder.firstInt()))) {
            visitOrder.dequeueInt();
        }
        return Integer.reverse(visitOrder.firstInt());
    }

    final boolean isMostlyCached() {
        double byteCount = 0;
        double missedBytes = 0;
        for (ColumnCost column : columns) {
            byteCount += column.getBytesPerChunk();
            missedBytes += column.getBytesPerChunk() * column.getMissRate();
        }
        return missedBytes <= MAXIMUM_CACHED_MISS_RATE * byteCount;
    }

    final void markCancelled() {
        cancelled = true;
    }
}
