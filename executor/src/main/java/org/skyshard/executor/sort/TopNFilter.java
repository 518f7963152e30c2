package org.skyshard.executor.sort;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;
import org.skyshard.plan.SortKey;

/** Rejects the rows that do not precede a threshold row: the last of the first N rows so far. */
final class TopNFilter {
    private final List<SortKey> keys;
    private final long rowLimit;
    private final @Nullable SharedTopNBound sharedBound;
    private @Nullable SortedKeys threshold;

    TopNFilter(List<SortKey> keys, long rowLimit, @Nullable SharedTopNBound sharedBound) {
        this.sharedBound = sharedBound;
        this.rowLimit = rowLimit;
        this.keys = keys;
    }

    void setThreshold(Batch batch, int row) {
        List<ColumnVector> columns = keys.stream()
                .map(key -> Vectors.copyRange(batch.getColumn(key.getColumn()), row, 1))
                .toList();
        threshold = new SortedKeys(new Batch(1, columns), keys);
    }

    void clearThreshold() {
        threshold = null;
    }

    /** Returns the selected rows that precede the threshold.  */
    Selection filterRows(RowBatch batch) {
        Selection candidates = batch.getSelection();
        long limitPrefix = getLimitPrefix();
        SortKey firstKey = keys.getFirst();
        ColumnVector column = batch.getColumn(firstKey.getColumn());

        try (ArrayLease lease = new ArrayLease()) {
            long[] mask = lease.takeLongs(Bitmaps.getWordCount(batch.getRowCount()));
            if (candidates.getCount() * 16L >= batch.getRowCount()
                    && ThresholdKernels.markRejectedRows(column, batch.getRowCount(), firstKey, limitPrefix, mask)) {
                candidates = new RowSelection().setDifference(candidates, mask, batch.getRowCount());
            }
            return candidates.getCount() == 0
                    ? candidates
                    : filterExactly(batch, candidates, column, limitPrefix, lease);
        }
    }

    private long getLimitPrefix() {
        return Math.min(
                threshold == null ? Long.MAX_VALUE : threshold.getPrefix(0),
                sharedBound == null ? Long.MAX_VALUE : sharedBound.getLimitPrefix());
    }

    /**
     * Returns a prefix that N of the batch's rows do not exceed: the greatest of the minima of N interleaved subsets. About N ln N
     * random rows pass it, and N sorted ones. The threshold alone rejects nothing in the first batch, or if each batch precedes
     * the previous one, as in a descending sort by the stored order.
     */
    private long findBatchLimit(long[] prefixes, int count) {
        if (rowLimit > count / 2) {
            return Long.MAX_VALUE;
        }
        long[] minima = Arrays.copyOf(prefixes, (int) rowLimit);
        for (int start = minima.length; start < count; start += minima.length) {
            for (int index = 0, end = Math.min(minima.length, count - start); index < end; index++) {
                minima[index] = Math.min(minima[index], prefixes[start + index]);
            }
        }
        return Longs.max(minima);
    }

    private Selection filterExactly(
            RowBatch batch, Selection candidates, ColumnVector column, long limitPrefix, ArrayLease lease) {
        int count = candidates.getCount();
        int[] rows = candidates.getRows();
        long[] prefixes = lease.takeLongs(count);
        int[] survivingRows = lease.takeInts(count);
        SortWords.computePrefixes(column, keys.getFirst(), rows, 0, count, prefixes);
        int survivorCount = retainRows(rows, prefixes, count, limitPrefix, survivingRows);
        survivorCount = retainRows(
                survivingRows, prefixes, survivorCount, findBatchLimit(prefixes, survivorCount), survivingRows);
        if (sharedBound != null && survivorCount > 0) {
            sharedBound.addPrefixes(prefixes, survivorCount);
            survivorCount =
                    retainRows(survivingRows, prefixes, survivorCount, sharedBound.getLimitPrefix(), survivingRows);
        }
        SortedKeys limitRow = threshold;
        if (limitRow != null && LongArrayList.wrap(prefixes, survivorCount).contains(limitRow.getPrefix(0))) {
            int candidateCount = survivorCount;
            int[] bounds = lease.takeInts(candidateCount);
            limitRow.findUpperBounds(batch, survivingRows, candidateCount, bounds);
            survivorCount = 0;
            for (int index = 0; index < candidateCount; index++) {
                survivingRows[survivorCount] = survivingRows[index];
                survivorCount += 1 - bounds[index];
            }
        }
        return new RowSelection().setRows(survivingRows, survivorCount, batch.getRowCount());
    }

    /** Moves the prefixes up to {@code limitPrefix} to the front, writes their rows, and returns their count. */
    private static int retainRows(int[] rows, long[] prefixes, int count, long limitPrefix, int[] retainedRows) {
        int retainedCount = 0;
        for (int index = 0; index < count; index++) {
            if (prefixes[index] <= limitPrefix) {
                prefixes[retainedCount] = prefixes[index];
                retainedRows[retainedCount++] = rows[index];
            }
        }
        return retainedCount;
    }
}
