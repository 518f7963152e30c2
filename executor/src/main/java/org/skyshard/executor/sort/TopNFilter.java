package org.skyshard.executor.sort;

import com.google.common.primitives.Longs;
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
    private @Nullable Threshold threshold;

    private record Threshold(ColumnVector firstKey, SortedKeys row) {}

    TopNFilter(List<SortKey> keys, long rowLimit) {
        this.rowLimit = rowLimit;
        this.keys = keys;
    }

    void setThreshold(Batch batch, int row) {
        List<ColumnVector> columns = keys.stream()
                .map(key -> Vectors.copyRange(batch.getColumn(key.getColumn()), row, 1))
                .toList();
        threshold = new Threshold(columns.getFirst(), new SortedKeys(new Batch(1, columns), keys));
    }

    void clearThreshold() {
        threshold = null;
    }

    /** Returns the selected rows that precede the threshold.  */
    Selection filterRows(RowBatch batch) {
        Selection candidates = batch.getSelection();
        Threshold limitRow = threshold;
        SortKey firstKey = keys.getFirst();
        ColumnVector column = batch.getColumn(firstKey.getColumn());

        try (ArrayLease lease = new ArrayLease()) {
            long[] mask = lease.takeLongs(Bitmaps.getWordCount(batch.getRowCount()));
            if (limitRow != null
                    && candidates.getCount() * 16L >= batch.getRowCount()
                    && ThresholdKernels.markRejectedRows(
                            column, batch.getRowCount(), firstKey, limitRow.firstKey(), mask)) {
                candidates = new RowSelection().setDifference(candidates, mask, batch.getRowCount());
            }
            return candidates.getCount() == 0 ? candidates : filterExactly(batch, candidates, column, limitRow, lease);
        }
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
            RowBatch batch, Selection candidates, ColumnVector column, @Nullable Threshold limitRow, ArrayLease lease) {
        int count = candidates.getCount();
        int[] rows = candidates.getRows();
        long[] prefixes = lease.takeLongs(count);
        int[] survivingRows = lease.takeInts(count);
        SortWords.computePrefixes(column, keys.getFirst(), rows, 0, count, prefixes);
        long limitPrefix = limitRow == null ? Long.MAX_VALUE : limitRow.row().getPrefix(0);
        long batchLimitPrefix = findBatchLimit(prefixes, count);
        // Ties with the batch's own bound are all kept.
        Threshold tieRow = batchLimitPrefix < limitPrefix ? null : limitRow;
        limitPrefix = Math.min(limitPrefix, batchLimitPrefix);
        int survivorCount = 0;
        int tieCount = 0;
        for (int index = 0; index < count; index++) {
            if (prefixes[index] <= limitPrefix) {
                survivingRows[survivorCount++] = rows[index];
                tieCount += prefixes[index] == limitPrefix ? 1 : 0;
            }
        }
        if (tieRow != null && tieCount > 0) {
            int candidateCount = survivorCount;
            int[] bounds = lease.takeInts(candidateCount);
            tieRow.row().findUpperBounds(batch, survivingRows, candidateCount, bounds);
            survivorCount = 0;
            for (int index = 0; index < candidateCount; index++) {
                survivingRows[survivorCount] = survivingRows[index];
                survivorCount += 1 - bounds[index];
            }
        }
        return new RowSelection().setRows(survivingRows, survivorCount, batch.getRowCount());
    }
}
