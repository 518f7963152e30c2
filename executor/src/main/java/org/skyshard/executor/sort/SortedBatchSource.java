package org.skyshard.executor.sort;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.plan.SortKey;

/** The first rows of an in-memory batch in sort order. */
final class SortedBatchSource implements BatchSource {
    private static final long TARGET_BATCH_BYTES = 256 << 10;

    private final Batch batch;
    private final int[] order;
    private final int end;
    private final int batchRowCount;
    private int position;

    SortedBatchSource(Batch batch, List<SortKey> keys, long rowLimit) {
        this.batch = batch;
        order = RowSorter.sortRows(batch, keys);
        end = (int) Math.min(rowLimit, order.length);
        // Wide rows get short batches, because a merge holds one batch of each run.
        batchRowCount = Math.clamp(
                TARGET_BATCH_BYTES * order.length / (Batches.getByteSize(batch) + 1), 1, Batch.TARGET_ROW_COUNT);
    }

    @Override
    public @Nullable Batch readBatch() {
        int count = Math.min(batchRowCount, end - position);
        if (count == 0) {
            return null;
        }
        position += count;
        return Batches.gather(batch, order, position - count, count);
    }
}
