package org.skyshard.executor.sort;

import java.util.Arrays;
import java.util.List;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.spill.PartitionBuffer;
import org.skyshard.plan.SortKey;

/**
 * Searches sorted rows of key values for many rows at once. It compares the prefixes of one key at a time, and reads the next key
 * only for the rows that tie. Thread-safe.
 */
public final class SortedKeys {
    private final Batch sortedRows;
    private final List<SortKey> keys;
    private final RowComparator comparator;

    /** Indexed by key, then by sorted row. */
    private final long[][] prefixes;

    /** Column i of {@code sortedRows} has key i. The columns that {@code keys} name are those of the searched batches. */
    public SortedKeys(Batch sortedRows, List<SortKey> keys) {
        this.sortedRows = sortedRows;
        this.keys = keys;
        comparator = new RowComparator(RowComparator.renumberKeys(keys));
        int count = sortedRows.rowCount();
        prefixes = new long[keys.size()][count];
        for (int key = 0; key < keys.size(); key++) {
            SortWords.computePrefixes(
                    sortedRows.getColumn(key), keys.get(key), RowSelection.getIdentity(count), 0, count, prefixes[key]);
        }
    }

    /** Returns the prefix of a sorted row's first key. */
    long getPrefix(int row) {
        return prefixes[0][row];
    }

    /** Sets {@code bounds[i]} to the count of sorted rows that do not sort after row {@code rows[i]}, for i below {@code count}. */
    public void findUpperBounds(RowBatch batch, int[] rows, int count, int[] bounds) {
        searchKey(batch, 0, new Range(0, sortedRows.rowCount()), rows, count, bounds);
    }

    private record Range(int start, int end) {}

    /** The rows equal those of {@code range} in all earlier keys. */
    private void searchKey(RowBatch batch, int key, Range range, int[] rows, int count, int[] bounds) {
        ColumnVector column = batch.getColumn(keys.get(key).getColumn());
        long[] sortedWords = prefixes[key];
        try (ArrayLease lease = new ArrayLease()) {
            long[] words = lease.takeLongs(count);
            SortWords.computePrefixes(column, keys.get(key), rows, 0, count, words);
            findLowerBounds(sortedWords, range, words, count, bounds);
            int[] tiedIndexes = lease.takeInts(count);
            int tiedCount = 0;
            for (int i = 0; i < count; i++) {
                if (bounds[i] < range.end() && sortedWords[bounds[i]] == words[i]) {
                    tiedIndexes[tiedCount++] = i;
                }
            }
            if (tiedCount == 0) {
                return;
            }
            int[] ends = new int[range.end() - range.start()];
            int[] groupedIndexes = lease.takeInts(tiedCount);
            int[] scratch = lease.takeInts(tiedCount);
            for (int i = 0; i < tiedCount; i++) {
                scratch[i] = bounds[tiedIndexes[i]] - range.start();
            }
            PartitionBuffer.groupRows(tiedIndexes, scratch, tiedCount, ends, groupedIndexes);
            for (int start = 0, end; start < tiedCount; start = end) {
                int firstTie = bounds[groupedIndexes[start]];
                end = ends[firstTie - range.start()];
                for (int i = start; i < end; i++) {
                    tiedIndexes[i - start] = rows[groupedIndexes[i]];
                }
                searchTies(batch, key, findTies(sortedWords, firstTie, range.end()), tiedIndexes, end - start, scratch);
                for (int i = start; i < end; i++) {
                    bounds[groupedIndexes[i]] = scratch[i - start];
                }
            }
        }
    }

    /** The rows have the prefixes of {@code ties} in the keys up to {@code key}. */
    private void searchTies(RowBatch batch, int key, Range ties, int[] rows, int count, int[] bounds) {
        if (!SortWords.isPrefixExact(sortedRows.getColumn(key), prefixes[key][ties.start()])) {
            Batch keyColumns = new Batch(
                    batch.getRowCount(),
                    keys.stream().map(each -> batch.getColumn(each.getColumn())).toList());
            for (int i = 0; i < count; i++) {
                bounds[i] = comparator.findUpperBound(sortedRows, ties.start(), keyColumns, rows[i]);
            }
        } else if (key + 1 < keys.size()) {
            searchKey(batch, key + 1, ties, rows, count, bounds);
        } else {
            Arrays.fill(bounds, 0, count, ties.end());
        }
    }

    private static Range findTies(long[] sortedWords, int start, int limit) {
        int end = start + 1;
        while (end < limit && sortedWords[end] == sortedWords[start]) {
            end++;
        }
        return new Range(start, end);
    }

    /** Binary searches without branches, all in step, so that no load waits for the previous one. */
    private static void findLowerBounds(long[] sortedWords, Range range, long[] words, int count, int[] bounds) {
        Arrays.fill(bounds, 0, count, range.start());
        for (int length = range.end() - range.start(); length > 0; length /= 2) {
            int middle = (length - 1) / 2;
            for (int i = 0; i < count; i++) {
                long sortedWord = sortedWords[bounds[i] + middle];
                long difference = sortedWord - words[i];
                // The sign of the difference, corrected for overflow.
                int lesserMask = (int) ((difference ^ ((sortedWord ^ words[i]) & (difference ^ sortedWord))) >> 63);
                bounds[i] += (middle + 1) & lesserMask;
            }
        }
    }
}
