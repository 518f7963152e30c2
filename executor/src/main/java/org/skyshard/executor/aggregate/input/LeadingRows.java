package org.skyshard.executor.aggregate.input;

import static org.skyshard.executor.aggregate.input.ValueKernels.INTS;
import static org.skyshard.executor.aggregate.input.ValueKernels.NARROW_LANES;

import jdk.incubator.vector.IntVector;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.plan.SortKey;

/** For each segment of a list of rows, those up to some value of a sort key, in their order in the list. */
public record LeadingRows(int[] rows, Segments segments) {
    /** Keeps the quadratic ranking of the minima cheap. */
    private static final int MAXIMUM_RANK = 128;

    /**
     * Returns a superset of the rows whose RANK by {@code key} in their segment is at most {@code maximumRank}, without sorting.
     * Returns null if sorting all rows is as fast.
     */
    public static @Nullable LeadingRows findRows(
            RowBatch batch, SortKey key, int maximumRank, int[] rows, Segments segments, ArrayLease lease) {
        int count = segments.getPositionCount();
        ColumnVector column = batch.getColumn(key.getColumn());
        if (maximumRank > MAXIMUM_RANK
                || count < (2L * maximumRank + NARROW_LANES) * segments.count()
                || column instanceof BytesColumn
                || column instanceof DecimalColumn) {
            return null;
        }
        int[] prefixes = lease.takeInts(count);
        SegmentSorter.computePrefixes(column, key, InputRows.createFromBatchRows(batch, rows, count), prefixes);
        int[] minima = lease.takeInts(MAXIMUM_RANK);
        int[] ranks = lease.takeInts(MAXIMUM_RANK);
        int[] leadingRows = lease.takeInts(count);
        int[] offsets = lease.takeInts(segments.count() + 1);
        int leadingCount = 0;
        for (int segment = 0; segment < segments.count(); segment++) {
            offsets[segment] = leadingCount;
            int start = segments.offsets()[segment];
            int end = segments.offsets()[segment + 1];
            // The k-th least of the minima of disjoint subsets is at least the k-th least prefix.
            int stride = Math.ceilDiv(maximumRank, NARROW_LANES) * NARROW_LANES;
            findStridedMinima(prefixes, start, end, stride, minima);
            PrefixKernels.rankPrefixes(minima, 0, stride, ranks);
            int bound = PrefixKernels.findRankedPrefix(minima, 0, stride, ranks, maximumRank - 1);
            for (int block = start; block < end; block += Long.SIZE) {
                for (long bits = PrefixKernels.findBetween(prefixes, block, end, 0, bound);
                        bits != 0;
                        bits &= bits - 1) {
                    leadingRows[leadingCount++] = rows[block + Long.numberOfTrailingZeros(bits)];
                }
            }
        }
        offsets[segments.count()] = leadingCount;
        return new LeadingRows(leadingRows, new Segments(offsets, segments.count()));
    }

    /** Sets {@code minima[i]} to the least of {@code prefixes[start + i + n * stride]} below {@code end}, or to Integer.MAX_VALUE. */
    private static void findStridedMinima(int[] prefixes, int start, int end, int stride, int[] minima) {
        IntVector identity = IntVector.broadcast(INTS, Integer.MAX_VALUE);
        for (int lane = 0; lane < stride; lane += NARROW_LANES) {
            IntVector minimum = identity;
            for (int i = start + lane; i < end; i += stride) {
                minimum = minimum.min(
                        identity.blend(IntVector.fromArray(INTS, prefixes, i), PrefixKernels.maskFirstLanes(end - i)));
            }
            minimum.intoArray(minima, lane);
        }
    }
}
