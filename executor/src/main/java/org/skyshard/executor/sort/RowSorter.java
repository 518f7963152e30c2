package org.skyshard.executor.sort;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Arrays;
import java.util.List;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.plan.SortKey;

/**
 * A stable in-memory sort. It radix-sorts the rows by the first key's 64-bit prefix, and then each run of ties by a
 * string's next seven bytes, by the whole value or by the next key, so later keys are read only where they matter.
 */
public final class RowSorter {
    /** The working memory of a sort, for each row. */
    public static final int BYTES_PER_ROW = 2 * (Long.BYTES + Integer.BYTES);

    private static final int INSERTION_SORT_ROW_COUNT = 32;
    private static final int MAXIMUM_RADIX_BITS = 11;

    /** Strings that agree in this many bytes are compared whole. */
    private static final int MAXIMUM_PREFIX_BYTES = 64;

    private final Batch batch;
    private final List<SortKey> keys;
    private final int[] rows;
    private final long[] words;
    private final int[] scratchRows;
    private final long[] scratchWords;

    private RowSorter(Batch batch, List<SortKey> keys) {
        this.batch = batch;
        this.keys = keys;
        rows = new int[batch.rowCount()];
        Arrays.setAll(rows, row -> row);
        words = new long[rows.length];
        scratchRows = new int[rows.length];
        scratchWords = new long[rows.length];
    }

    /** Returns the batch's row indexes in sort order. */
    public static int[] sortRows(Batch batch, List<SortKey> keys) {
        RowSorter sorter = new RowSorter(batch, keys);
        sorter.sortByKey(0, 0, batch.rowCount());
        return sorter.rows;
    }

    private void sortByKey(int keyIndex, int start, int end) {
        if (keyIndex == keys.size() || end - start < 2) {
            return;
        }
        SortKey key = keys.get(keyIndex);
        ColumnVector column = batch.getColumn(key.getColumn());
        SortWords.computePrefixes(column, key, rows, start, end, words);
        sortByWords(keyIndex, column, SortWords.STRING_BYTE_COUNT, start, end);
    }

    /** The words of strings end at {@code prefixBytes}, and their earlier bytes are equal. */
    private void sortByWords(int keyIndex, ColumnVector column, int prefixBytes, int start, int end) {
        sortWords(start, end);
        for (int tieStart = start, tieEnd; tieStart < end; tieStart = tieEnd) {
            long prefix = words[tieStart];
            tieEnd = tieStart + 1;
            while (tieEnd < end && words[tieEnd] == prefix) {
                tieEnd++;
            }
            if (tieEnd - tieStart > 1) {
                if (SortWords.isPrefixExact(column, prefix) || hasOneCode(column, tieStart, tieEnd)) {
                    sortByKey(keyIndex + 1, tieStart, tieEnd);
                } else if (column instanceof BytesColumn strings && prefixBytes < MAXIMUM_PREFIX_BYTES) {
                    computeNextWords(keys.get(keyIndex), strings, prefixBytes, tieStart, tieEnd);
                    sortByWords(keyIndex, column, prefixBytes + SortWords.STRING_BYTE_COUNT, tieStart, tieEnd);
                } else {
                    sortByValue(keyIndex, column, tieStart, tieEnd);
                }
            }
        }
    }

    private void computeNextWords(SortKey key, BytesColumn strings, int prefixBytes, int start, int end) {
        long inversion = key.getDescending() ? -1 : 0;
        for (int index = start; index < end; index++) {
            words[index] =
                    SortWords.encodeEntry(strings.dictionary(), strings.codes()[rows[index]], prefixBytes) ^ inversion;
        }
    }

    private boolean hasOneCode(ColumnVector column, int start, int end) {
        if (!(column instanceof BytesColumn strings)) {
            return false;
        }
        for (int index = start + 1; index < end; index++) {
            if (strings.codes()[rows[index]] != strings.codes()[rows[start]]) {
                return false;
            }
        }
        return true;
    }

    private void sortByValue(int keyIndex, ColumnVector column, int start, int end) {
        SortKey key = keys.get(keyIndex);
        IntComparator comparator = (left, right) -> RowComparator.compareKey(key, column, left, column, right);
        System.arraycopy(rows, start, scratchRows, start, end - start);
        IntArrays.mergeSort(rows, start, end, comparator, scratchRows);
        for (int tieStart = start, tieEnd; tieStart < end; tieStart = tieEnd) {
            tieEnd = tieStart + 1;
            while (tieEnd < end && comparator.compare(rows[tieStart], rows[tieEnd]) == 0) {
                tieEnd++;
            }
            sortByKey(keyIndex + 1, tieStart, tieEnd);
        }
    }

    /** A most-significant-digit radix sort, whose digit covers the top bits of the range of words present. */
    private void sortWords(int start, int end) {
        if (end - start <= INSERTION_SORT_ROW_COUNT) {
            sortByInsertion(start, end);
            return;
        }
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int index = start; index < end; index++) {
            minimum = Math.min(minimum, words[index]);
            maximum = Math.max(maximum, words[index]);
        }
        if (minimum == maximum) {
            return;
        }
        int radixBits = Math.min(MAXIMUM_RADIX_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(end - start));
        int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum) - radixBits);
        int[] bucketEnds = distributeRows(start, end, minimum, shift, (int) ((maximum - minimum) >>> shift) + 1);
        if (shift == 0) {
            return;
        }
        // One insertion sort finishes all the small buckets that lie between two large ones.
        int unsortedStart = start;
        int bucketStart = start;
        for (int bucketEnd : bucketEnds) {
            if (bucketEnd - bucketStart > INSERTION_SORT_ROW_COUNT) {
                sortByInsertion(unsortedStart, bucketStart);
                sortWords(bucketStart, bucketEnd);
                unsortedStart = bucketEnd;
            }
            bucketStart = bucketEnd;
        }
        sortByInsertion(unsortedStart, end);
    }

    private int[] distributeRows(int start, int end, long minimum, int shift, int bucketCount) {
        int[] positions = new int[bucketCount];
        for (int index = start; index < end; index++) {
            positions[(int) ((words[index] - minimum) >>> shift)]++;
        }
        int position = start;
        for (int bucket = 0; bucket < bucketCount; bucket++) {
            int size = positions[bucket];
            positions[bucket] = position;
            position += size;
        }
        for (int index = start; index < end; index++) {
            int target = positions[(int) ((words[index] - minimum) >>> shift)]++;
            scratchWords[target] = words[index];
            scratchRows[target] = rows[index];
        }
        System.arraycopy(scratchWords, start, words, start, end - start);
        System.arraycopy(scratchRows, start, rows, start, end - start);
        return positions;
    }

    private void sortByInsertion(int start, int end) {
        for (int index = start + 1; index < end; index++) {
            long word = words[index];
            int row = rows[index];
            int target = index;
            for (; target > start && words[target - 1] > word; target--) {
                words[target] = words[target - 1];
                rows[target] = rows[target - 1];
            }
            words[target] = word;
            rows[target] = row;
        }
    }
}
