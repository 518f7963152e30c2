package org.skyshard.worker.schedule;

import java.util.List;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.storage.scan.ColumnCost;

/** One scan's need for some columns of some chunks. Only {@link ScanSchedule} changes it. */
public class ScanRequest {
    private static final double MAXIMUM_CACHED_MISS_RATE = 0.15;

    final List<ColumnCost> columns;
    final int totalChunkCount;
    final boolean leading;
    final long startNanos;
    final RoaringBitmap pendingChunks = new RoaringBitmap();
    final TaskCost cost = new TaskCost();

    ConvoyKey key;
    /** The pending chunks and those of open chunk reads. */
    int unfinishedChunkCount;
    /** The chunk reads that it shared with all other requests for the chunk. */
    int completeChunkReadCount;
    /** The complete chunk reads of its convoy that it did not need. */
    int unneededChunkReadCount;

    /** Whether the scan runs ahead of its convoy on all workers. */
    boolean prioritized;

    private volatile boolean cancelled;

    /**
     * @param totalChunkCount the chunks of the whole scan on this worker
     * @param leading whether this worker decides for all workers if the scan runs ahead of its convoy
     */
    public ScanRequest(ConvoyKey key, List<ColumnCost> columns, int totalChunkCount, boolean leading, long startNanos) {
        this.key = key;
        this.columns = columns;
        this.totalChunkCount = totalChunkCount;
        this.leading = leading;
        this.startNanos = startNanos;
    }

    public final boolean hasPendingChunks() {
        return !pendingChunks.isEmpty();
    }

    public final boolean hasUnfinishedChunks() {
        return unfinishedChunkCount > 0;
    }

    /** Thread-safe. */
    public final boolean isCancelled() {
        return cancelled;
    }

    /** Returns the first pending chunk from {@code firstChunk} on, in circular order. */
    final int findNextChunk(int firstChunk) {
        long chunk = pendingChunks.nextValue(firstChunk);
        return chunk < 0 ? pendingChunks.first() : (int) chunk;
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
