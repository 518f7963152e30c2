package org.skyshard.executor.sort;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.executor.spill.SpillFile;
import org.skyshard.plan.SortKey;

/**
 * Merges sorted runs a block at a time. The least of the last rows of the runs' current batches is a bound: no unread
 * row precedes it. Each step takes every run's rows up to that bound and radix-sorts them, so that rows are copied in
 * bulk and never compared one by one. Ties keep the order of the runs.
 */
final class RunMerger implements BatchSource {
    private static final long MAXIMUM_BLOCK_BYTES = 8 << 20;

    private final List<SortKey> keys;
    private final RowComparator comparator;
    private final BatchBuilder block;
    private final List<SpillFile> unopenedRuns;
    private final List<Cursor> cursors = new ArrayList<>();
    private BatchSource sortedBlock = () -> null;

    RunMerger(List<DataType> types, List<SortKey> keys, List<SpillFile> runs) {
        this.keys = keys;
        comparator = new RowComparator(keys);
        block = new BatchBuilder(types);
        unopenedRuns = new ArrayList<>(runs);
    }

    @Override
    public @Nullable Batch readBatch() {
        Batch batch = sortedBlock.readBatch();
        if (batch != null) {
            return batch;
        }
        while (!unopenedRuns.isEmpty()) {
            cursors.add(new Cursor(unopenedRuns.removeFirst().openReader()));
        }
        block.clear();
        while (!cursors.isEmpty()
                && block.getRowCount() < Batch.TARGET_ROW_COUNT / 4
                && (block.getRowCount() == 0 || Batches.getByteSize(block.getBatch()) < MAXIMUM_BLOCK_BYTES)) {
            appendRowsUpToBound();
        }
        sortedBlock = new SortedBatchSource(block.getBatch(), keys, Long.MAX_VALUE);
        return sortedBlock.readBatch();
    }

    @Override
    public void close() {
        cursors.forEach(cursor -> cursor.source.close());
        cursors.clear();
    }

    private void appendRowsUpToBound() {
        cursors.removeIf(cursor -> !cursor.loadRows());
        if (cursors.isEmpty()) {
            return;
        }
        Cursor least = cursors.getFirst();
        for (Cursor cursor : cursors) {
            if (comparator.compare(cursor.batch, cursor.batch.rowCount() - 1, least.batch, least.batch.rowCount() - 1)
                    < 0) {
                least = cursor;
            }
        }
        Batch bound = least.batch;
        // The next batch of the bounding run may have further ties of the bound, which precede those of later runs.
        boolean includesTies = true;
        for (Cursor cursor : cursors) {
            int end = comparator.findBound(cursor.batch, cursor.position, bound, bound.rowCount() - 1, includesTies);
            includesTies &= cursor != least;
            block.appendRange(cursor.batch, cursor.position, end - cursor.position);
            cursor.position = end;
        }
    }

    private static final class Cursor {
        final BatchSource source;
        Batch batch = new Batch(0, List.of());
        int position;

        Cursor(BatchSource source) {
            this.source = source;
        }

        /** Returns false, and closes the source, if no row is left. */
        boolean loadRows() {
            if (position == batch.rowCount()) {
                Batch next = source.readBatch();
                if (next == null) {
                    source.close();
                    return false;
                }
                batch = next;
                position = 0;
            }
            return true;
        }
    }
}
