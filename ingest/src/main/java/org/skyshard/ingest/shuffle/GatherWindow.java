package org.skyshard.ingest.shuffle;

import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Batches;

/**
 * Gathers successive ranges of one row order through a window of half the source's rows. Gathering each short range by
 * itself would load every cache line of an unordered source once for each of its values. For one thread.
 */
final class GatherWindow {
    private final Batch source;
    private Batch window;
    private int windowStart;
    private int windowEnd;

    GatherWindow(Batch source) {
        this.source = source;
        window = source;
    }

    /** Returns the rows {@code order[first, first + count)}. All calls pass the same order, and ascending ranges. */
    Batch gatherRows(int[] order, int first, int count) {
        if (first + count > windowEnd) {
            window = Batches.gather(
                    source, order, first, Math.clamp(source.rowCount() / 2, count, order.length - first));
            windowStart = first;
            windowEnd = first + window.rowCount();
        }
        return Batches.slice(window, first - windowStart, count);
    }
}
