package org.skyshard.executor.aggregate.clustered;

import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.Prefetch;
import org.skyshard.executor.aggregate.accumulator.Grouping;
import org.skyshard.executor.aggregate.input.BitRanks;
import org.skyshard.executor.aggregate.input.CodeKernels;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.hash.CachedGroupTable;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.CompressKernels;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;
import org.skyshard.executor.operator.ValueRuns;

/**
 * Implements DISTINCT for groups that are complete runs of one batch. It keeps IDs of the values from batch to batch,
 * so a row needs no table insertion, only the last group in which its value occurred. For one thread.
 */
final class RunDeduplicator {
    private static final int MAXIMUM_RETAINED_BYTES = 2 << 20;

    private static final int FIRST = 1;

    private final List<DataType> argumentTypes;
    private CachedGroupTable values;
    /** For each value, the sequence number of the last group that had it. */
    private int[] lastGroups = new int[0];

    private int groupSequence;

    RunDeduplicator(List<DataType> argumentTypes) {
        this.argumentTypes = argumentTypes;
        values = new CachedGroupTable(argumentTypes);
    }

    /** Clears the positions in {@code valid} whose arguments occur at an earlier valid position of their group. */
    void excludeDuplicates(
            List<ColumnVector> arguments, InputRows rows, Grouping grouping, long[] valid, ArrayLease lease) {
        if (arguments.size() == 1 && arguments.getFirst() instanceof BytesColumn strings) {
            excludeRepeatedCodes(strings, rows, grouping, valid, lease);
        }
        Selection positions = new RowSelection(lease).setBitmap(valid, rows.getCount());
        int count = positions.getCount();
        if (count == 0) {
            return;
        }
        int[] ids = lease.takeInts(count);
        if (rows.isDense()) {
            values.insertSelection(arguments, positions, rows.getCount(), ids);
        } else {
            int[] validRows = lease.takeInts(count);
            CompressKernels.compressValues(rows.getRows(), positions, rows.getCount(), validRows, 0);
            values.insertRows(arguments, validRows, count, ids);
        }
        markFirstValues(grouping, new BitRanks(valid, rows.getCount(), lease), ids);
        long[] firstValues = CodeKernels.findCode(ids, count, FIRST);
        Bitmaps.depositBits(firstValues, valid, rows.getCount(), valid);
        if (values.getRetainedBytes() > MAXIMUM_RETAINED_BYTES) {
            values = new CachedGroupTable(argumentTypes);
        }
    }

    /** If the codes have {@link ValueRuns}, keeps only the first valid position of each run in each group. */
    private static void excludeRepeatedCodes(
            BytesColumn strings, InputRows rows, Grouping grouping, long[] valid, ArrayLease lease) {
        int count = rows.getCount();
        RowBatch.Runs runs = count < (long) Long.SIZE * grouping.getRunCount()
                ? null
                : ValueRuns.findRuns(
                        new IntColumn(rows.gatherValues(strings.codes(), lease.takeInts(count)), null), count);
        if (runs == null) {
            return;
        }
        long[] firstPositions = lease.takeZeroLongs((count >>> 6) + 1);
        // The sentinel ends each search.
        Bitmaps.set(valid, count);
        for (int run = 0; run < runs.count(); run++) {
            Bitmaps.set(firstPositions, BitRanks.findNextBit(valid, runs.offsets()[run]));
        }
        for (int group = 0; group < grouping.getRunCount(); group++) {
            Bitmaps.set(firstPositions, BitRanks.findNextBit(valid, grouping.getRunEnds()[group]));
        }
        System.arraycopy(firstPositions, 0, valid, 0, (count >>> 6) + 1);
        valid[count >>> 6] &= ~(1L << count);
    }

    /** Replaces the first occurrence of each ID in a group by {@link #FIRST}, and the others by 0. */
    private void markFirstValues(Grouping grouping, BitRanks ranks, int[] ids) {
        if (lastGroups.length < values.getGroupCount() || groupSequence > Integer.MAX_VALUE - grouping.getRunCount()) {
            lastGroups = new int[2 * values.getGroupCount()];
            groupSequence = 0;
        }
        Prefetch.loadArray(lastGroups, grouping.getCount());
        for (int run = 0, start = 0; run < grouping.getRunCount(); run++) {
            int end = ranks.countBefore(grouping.getRunEnds()[run]);
            if (values.getGroupCount() <= Long.SIZE) {
                markFewValues(ids, start, end);
            } else {
                markValues(ids, start, end, lastGroups, ++groupSequence);
            }
            start = end;
        }
    }

    private static void markFewValues(int[] ids, int start, int end) {
        long absentIds = -1;
        for (int i = start; i < end; i++) {
            int id = ids[i];
            ids[i] = (int) (absentIds >>> id) & FIRST;
            absentIds &= ~(1L << id);
        }
    }

    private static void markValues(int[] ids, int start, int end, int[] lastGroups, int sequence) {
        for (int i = start; i < end; i++) {
            int id = ids[i];
            ids[i] = lastGroups[id] - sequence >>> 31;
            lastGroups[id] = sequence;
        }
    }
}
