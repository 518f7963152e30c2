package org.skyshard.worker.schedule;

import java.util.List;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.storage.scan.ColumnCost;

/** One scan's need for some columns of some chunks. Only {@link ScanSchedule} changes it. */
public class ScanRequest {
    final List<ColumnCost> columns;
    final int totalChunkCount;
    final long startNanos;
    final RoaringBitmap pendingChunks = new RoaringBitmap();
    final TaskCost cost = new TaskCost();

    ConvoyKey key;
    /** The pending chunks and those of open visits. */
    int unfinishedChunkCount;

    private volatile boolean cancelled;

    /** @param totalChunkCount the chunks of the whole scan on this worker */
    public ScanRequest(ConvoyKey key, List<ColumnCost> columns, int totalChunkCount, long startNanos) {
        this.key = key;
        this.columns = columns;
        this.totalChunkCount = totalChunkCount;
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

    final void markCancelled() {
        cancelled = true;
    }
}
