package org.skyshard.executor.aggregate.input;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import jdk.incubator.vector.DoubleVector;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.sort.RowComparator;
import org.skyshard.executor.sort.RowSorter;
import org.skyshard.plan.SortKey;

/** Sorts the rows within each segment of a list, which is fastest for the short segments of light curves. */
public final class SegmentSorter {
    /** Up to this length, ranking by comparing all pairs is faster than a radix sort. */
    private static final int RANKED_LENGTH = 40 * ValueKernels.NARROW_LANES;

    /** Up to this length, a range of equal prefixes is sorted by insertion. */
    private static final int INSERTION_SORT_LENGTH = 6;

    private static final int TESTED_SEGMENT_COUNT = 4;
    private static final int TESTED_ROW_COUNT = 16;

    private SegmentSorter() {}

    /** @param mayHaveTies false if no two rows of a segment have equal keys */
    public record SortedRows(int[] rows, boolean mayHaveTies) {}

    /** Returns the rows in the order of the keys within each segment. Ties keep their order. The result may be {@code rows}. */
    public static SortedRows sortSegments(
            RowBatch batch, List<SortKey> keys, int[] rows, Segments segments, ArrayLease lease) {
        int count = segments.getPositionCount();
        SortKey key = keys.getFirst();
        ColumnVector column = batch.getColumn(key.getColumn());
        InputRows input = InputRows.createFromBatchRows(batch, rows, count);
        if (column instanceof DoubleColumn(double[] values)
                && !key.getDescending()
                && areIncreasing(values, input, segments)) {
            return new SortedRows(rows, false);
        }
        int[] codeOrder = CodeSorter.sortSegments(batch, key, rows, segments, lease);
        if (codeOrder != null) {
            return new SortedRows(codeOrder, false);
        }
        int[] sorted = lease.copyInts(rows, 0, count);
        if (column instanceof BytesColumn || column instanceof DecimalColumn) {
            IntArrayList ranges = new IntArrayList();
            for (int segment = 0; segment < segments.count(); segment++) {
                ranges.addElements(ranges.size(), segments.offsets(), segment, 2);
            }
            return new SortedRows(sorted, sortRanges(batch, keys, sorted, ranges));
        }

        int[] prefixes = lease.takeInts(count);
        boolean tiesAreFinal = computePrefixes(column, key, input, prefixes) && keys.size() == 1;
        int[] ranks = lease.takeInts(Math.min(count, RANKED_LENGTH));
        Segments ranked = segments;
        int[] unranked = rows;
        int unsortedCount = 0;
        if (count < segments.count() * (PrefixKernels.PASS_LENGTH / 2L)) {
            int[] taggedPrefixes = lease.takeInts(count);
            ranked = joinShortSegments(segments, prefixes, taggedPrefixes, lease);
            prefixes = taggedPrefixes;
        } else if (hasLongSegment(segments)) {
            ranked = SegmentPartitioner.partitionSegments(prefixes, sorted, segments, lease);
            unranked = lease.copyInts(sorted, 0, count);
            unsortedCount = ranked.count() - segments.count();
        }
        IntArrayList unfinished = new IntArrayList();
        boolean hasFinalTies = false;
        for (int segment = 0; segment < ranked.count(); segment++) {
            int start = ranked.offsets()[segment];
            int end = ranked.offsets()[segment + 1];
            // Testing a short segment pays only if the input tends to be in order.
            if ((unsortedCount < TESTED_SEGMENT_COUNT + segment / 2 || end - start > RANKED_LENGTH)
                    && PrefixKernels.isIncreasing(prefixes, start, end)) {
                continue;
            }
            unsortedCount++;
            if (end - start > RANKED_LENGTH) {
                unfinished.add(start);
                unfinished.add(end);
                continue;
            }
            PrefixKernels.rankPrefixes(prefixes, start, end, ranks);
            if (!moveDistinctRows(unranked, start, end, ranks, sorted)) {
                hasFinalTies = tiesAreFinal;
                moveTiedRows(unranked, start, end, ranks, sorted, tiesAreFinal ? null : unfinished);
            }
        }
        return new SortedRows(sorted, sortRanges(batch, keys, sorted, unfinished) || hasFinalTies);
    }

    private static boolean hasLongSegment(Segments segments) {
        for (int segment = 0; segment < segments.count(); segment++) {
            if (segments.offsets()[segment + 1] - segments.offsets()[segment] > 3 * PrefixKernels.PASS_LENGTH) {
                return true;
            }
        }
        return false;
    }

    /** Returns true if each value is less than the next in its segment, as the times of a stored light curve are. */
    private static boolean areIncreasing(double[] column, InputRows rows, Segments segments) {
        int count = rows.getCount();
        // Rejects most unsorted input before the values are gathered.
        int stride = Math.max(1, count / Math.max(1, segments.count()) / TESTED_ROW_COUNT);
        for (int i = stride, segment = 0; i < Math.min(count, TESTED_ROW_COUNT * stride); i += stride) {
            segment = Indexes.findFirstGreater(segments.offsets(), segment, segments.count(), i - stride);
            if (segments.offsets()[segment] > i && column[rows.getRow(i - stride)] >= column[rows.getRow(i)]) {
                return false;
            }
        }
        try (ArrayLease lease = new ArrayLease()) {
            double[] values = rows.gatherValues(column, lease.takeDoubles(count));
            int pairCount = count - 1;
            int increaseCount = countIncreases(values, pairCount);
            for (int segment = 1; segment < segments.count(); segment++) {
                int start = segments.offsets()[segment];
                if (start > segments.offsets()[segment - 1] && start < count) {
                    pairCount -= values[start - 1] < values[start] ? 0 : 1;
                }
            }
            return increaseCount == pairCount;
        }
    }

    /** Counts the i below {@code pairCount} with {@code values[i] < values[i + 1]}. */
    private static int countIncreases(double[] values, int pairCount) {
        int count = 0;
        int i = 0;
        for (; i + ValueKernels.LANES <= pairCount; i += ValueKernels.LANES) {
            count += DoubleVector.fromArray(ValueKernels.DOUBLES, values, i)
                    .lt(DoubleVector.fromArray(ValueKernels.DOUBLES, values, i + 1))
                    .trueCount();
        }
        for (; i < pairCount; i++) {
            count += values[i] < values[i + 1] ? 1 : 0;
        }
        return count;
    }

    /**
     * Joins consecutive segments that one pass can rank, since each loop over a segment costs a mispredicted branch. Their tagged prefixes keep them apart.
     */
    private static Segments joinShortSegments(
            Segments segments, int[] prefixes, int[] taggedPrefixes, ArrayLease lease) {
        int[] offsets = lease.takeInts(segments.count());
        int joinedCount = 0;
        for (int segment = 0, joinedStart = 0, tag = PrefixKernels.TAG_COUNT;
                segment < segments.count();
                segment++, tag++) {
            int start = segments.offsets()[segment];
            int end = segments.offsets()[segment + 1];
            int startsMask = (joinedStart + PrefixKernels.PASS_LENGTH - end | PrefixKernels.TAG_COUNT - 1 - tag) >> 31;
            offsets[joinedCount] = start;
            joinedCount -= startsMask;
            joinedStart += start - joinedStart & startsMask;
            tag &= ~startsMask;
            int position = start;
            do {
                PrefixKernels.tagPrefixes(prefixes, position, tag, taggedPrefixes);
                position += PrefixKernels.PASS_LENGTH;
            } while (position < end);
        }
        offsets[joinedCount] = segments.getPositionCount();
        return new Segments(offsets, joinedCount);
    }

    /** Returns true if only equal values have equal prefixes. */
    static boolean computePrefixes(ColumnVector column, SortKey key, InputRows rows, int[] prefixes) {
        try (ArrayLease lease = new ArrayLease()) {
            long[] valid = rows.createValidBitmap(lease);
            long[] keys = OrderedKeys.gatherKeys(column, rows, valid, lease);
            return PrefixKernels.computePrefixes(
                    keys,
                    0,
                    rows.getCount(),
                    valid,
                    key.getDescending() ? -1 : 0,
                    key.getNullsFirst() ? 0 : PrefixKernels.MAXIMUM_PREFIX,
                    prefixes);
        }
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

    /** Moves the rows that share a rank, of which all but the last were overwritten, and lists their ranges. */
    private static void moveTiedRows(
            int[] rows, int start, int end, int[] ranks, int[] sorted, @Nullable IntArrayList ties) {
        int length = end - start;
        for (int i = 0; i < length; i++) {
            int rank = ranks[i];
            if (rank >= 0 && sorted[start + rank] != rows[start + i]) {
                int tieEnd = start + rank;
                for (int block = i; block < length; block += Long.SIZE) {
                    for (long bits = PrefixKernels.findBetween(ranks, block, length, rank, rank);
                            bits != 0;
                            bits &= bits - 1) {
                        int tied = block + Long.numberOfTrailingZeros(bits);
                        sorted[tieEnd++] = rows[start + tied];
                        ranks[tied] = -1;
                    }
                }
                if (ties != null) {
                    ties.add(start + rank);
                    ties.add(tieEnd);
                }
            }
        }
    }

    /** Returns true if two rows tie. */
    private static boolean sortByInsertion(
            List<SortKey> keys, List<ColumnVector> columns, int[] rows, int start, int end) {
        boolean hasTies = false;
        for (int index = start + 1; index < end; index++) {
            int row = rows[index];
            int target = index;
            for (; target > start; target--) {
                int order = compareRows(keys, columns, rows[target - 1], row);
                if (order <= 0) {
                    hasTies |= order == 0;
                    break;
                }
                rows[target] = rows[target - 1];
            }
            rows[target] = row;
        }
        return hasTies;
    }

    private static int compareRows(List<SortKey> keys, List<ColumnVector> columns, int leftRow, int rightRow) {
        int order = 0;
        for (int key = 0; order == 0 && key < keys.size(); key++) {
            order = RowComparator.compareKey(keys.get(key), columns.get(key), leftRow, columns.get(key), rightRow);
        }
        return order;
    }

    /** Sorts the ranges, given as pairs of a start and an end: the long ones in one call of the general sort.
     * Returns false if no two rows of a range tie. */
    private static boolean sortRanges(RowBatch batch, List<SortKey> keys, int[] rows, IntArrayList ranges) {
        if (ranges.isEmpty()) {
            return false;
        }
        boolean hasTies = false;
        List<ColumnVector> keyColumns =
                keys.stream().map(key -> batch.getColumn(key.getColumn())).toList();
        IntArrayList positions = new IntArrayList();
        IntArrayList rangeIndexes = new IntArrayList();
        for (int range = 0; range < ranges.size(); range += 2) {
            if (ranges.getInt(range + 1) - ranges.getInt(range) <= INSERTION_SORT_LENGTH) {
                hasTies |= sortByInsertion(keys, keyColumns, rows, ranges.getInt(range), ranges.getInt(range + 1));
                continue;
            }
            for (int position = ranges.getInt(range); position < ranges.getInt(range + 1); position++) {
                positions.add(position);
                rangeIndexes.add(range);
            }
        }
        int count = positions.size();
        if (count == 0) {
            return hasTies;
        }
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
        return true;
    }
}
