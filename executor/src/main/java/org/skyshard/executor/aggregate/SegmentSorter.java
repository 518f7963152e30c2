package org.skyshard.executor.aggregate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.sort.RowComparator;
import org.skyshard.executor.sort.RowSorter;
import org.skyshard.plan.SortKey;

/** Sorts the rows within each segment of a list, which is fastest for the short segments of light curves. */
public final class SegmentSorter {
    /** Up to this length, ranking by comparing all pairs is faster than a radix sort. */
    private static final int RANKED_LENGTH = 40 * RowKernels.LANES;

    private SegmentSorter() {}

    /** Returns the rows in the order of the keys within each segment. Ties keep their order. */
    public static int[] sortSegments(
            RowBatch batch, List<SortKey> keys, int[] rows, Segments segments, ArrayLease lease) {
        int count = segments.getPositionCount();
        int[] sorted = lease.takeInts(count);
        System.arraycopy(rows, 0, sorted, 0, count);
        SortKey key = keys.getFirst();
        ColumnVector column = batch.getColumn(key.getColumn());
        if (column instanceof BytesColumn || column instanceof DecimalColumn) {
            IntArrayList ranges = new IntArrayList();
            for (int segment = 0; segment < segments.count(); segment++) {
                ranges.addElements(ranges.size(), segments.offsets(), segment, 2);
            }
            sortRanges(batch, keys, sorted, ranges);
            return sorted;
        }
        long[] words = gatherWords(column, key, InputRows.createFromList(rows, count), lease);
        int[] prefixes = lease.takeInts(count);
        boolean exact = KeyKernels.computePrefixes(words, count, prefixes);
        int[] ranks = lease.takeInts(Math.min(count, RANKED_LENGTH));
        // A NULL has the word of an extreme BIGINT, so their ties need the full comparison.
        boolean tiesAreFinal =
                exact && keys.size() == 1 && !(column instanceof LongColumn longs && longs.nulls() != null);
        IntArrayList unfinished = new IntArrayList();
        for (int segment = 0; segment < segments.count(); segment++) {
            int start = segments.offsets()[segment];
            int end = segments.offsets()[segment + 1];
            if (KeyKernels.isIncreasing(words, start, end)) {
                continue;
            }
            if (end - start > RANKED_LENGTH) {
                unfinished.add(start);
                unfinished.add(end);
                continue;
            }
            RowKernels.rankPrefixes(prefixes, start, end, ranks);
            if (!moveDistinctRows(rows, start, end, ranks, sorted)) {
                moveTiedRows(rows, start, end, ranks, sorted, tiesAreFinal ? null : unfinished);
            }
        }
        sortRanges(batch, keys, sorted, unfinished);
        return sorted;
    }

    private static long[] gatherWords(ColumnVector column, SortKey key, InputRows rows, ArrayLease lease) {
        long[] valid = rows.createValidBitmap();
        long[] words = OrderedKeys.gatherKeys(column, rows, valid, lease);
        long nullWord = key.getNullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
        KeyKernels.maskKeys(words, rows.getCount(), valid, key.getDescending() ? -1 : 0, nullWord, words);
        return words;
    }

    /** Moves each row to its rank, and returns false if there are ties, which lower the sum of the ranks. */
    private static boolean moveDistinctRows(int[] rows, int start, int end, int[] ranks, int[] sorted) {
        int rankDeficit = 0;
        for (int i = 0; i < end - start; i++) {
            sorted[start + ranks[i]] = rows[start + i];
            rankDeficit += i - ranks[i];
        }
        return rankDeficit == 0;
    }

    private static void moveTiedRows(
            int[] rows, int start, int end, int[] ranks, int[] sorted, @Nullable IntArrayList ties) {
        int[] tieSizes = new int[end - start];
        for (int i = 0; i < end - start; i++) {
            int rank = ranks[i];
            sorted[start + rank + tieSizes[rank]++] = rows[start + i];
        }
        for (int rank = 0; ties != null && rank < tieSizes.length; rank++) {
            if (tieSizes[rank] > 1) {
                ties.add(start + rank);
                ties.add(start + rank + tieSizes[rank]);
            }
        }
    }

    /** Sorts the ranges, given as pairs of a start and an end, in one call of the general sort. */
    private static void sortRanges(RowBatch batch, List<SortKey> keys, int[] rows, IntArrayList ranges) {
        if (ranges.isEmpty()) {
            return;
        }
        IntArrayList positions = new IntArrayList();
        IntArrayList rangeIndexes = new IntArrayList();
        for (int range = 0; range < ranges.size(); range += 2) {
            for (int position = ranges.getInt(range); position < ranges.getInt(range + 1); position++) {
                positions.add(position);
                rangeIndexes.add(range);
            }
        }
        int count = positions.size();
        int[] unsorted = Indexes.gatherElements(rows, positions.elements(), count);
        List<ColumnVector> columns = new ArrayList<>(List.of(new IntColumn(rangeIndexes.elements(), null)));
        List<SortKey> allKeys = new ArrayList<>(List.of(SortKey.getDefaultInstance()));
        for (SortKey key : keys) {
            columns.add(Vectors.gather(batch.getColumn(key.getColumn()), unsorted, count));
            allKeys.add(key);
        }
        int[] order = RowSorter.sortRows(new Batch(count, columns), RowComparator.renumberKeys(allKeys));
        for (int i = 0; i < count; i++) {
            rows[positions.getInt(i)] = unsorted[order[i]];
        }
    }
}
