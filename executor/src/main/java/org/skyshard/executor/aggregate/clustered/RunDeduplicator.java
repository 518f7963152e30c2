package org.skyshard.executor.aggregate.clustered;

import java.util.Arrays;
import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.aggregate.accumulator.Grouping;
import org.skyshard.executor.aggregate.input.BitRanks;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.hash.CachedGroupTable;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowIndexKernels;

/**
 * Implements DISTINCT for groups that are complete runs of one batch. It keeps IDs of the values from batch to batch,
 * so a row needs no table insertion, only the last group in which its value occurred. For one thread.
 */
final class RunDeduplicator {
    private static final int MAXIMUM_RETAINED_BYTES = 2 << 20;

    private final List<DataType> argumentTypes;
    private CachedGroupTable values;
    /** For each value, the sequence number of the last group that had it. */
    private long[] lastGroups = new long[0];

    private long groupSequence;

    RunDeduplicator(List<DataType> argumentTypes) {
        this.argumentTypes = argumentTypes;
        values = new CachedGroupTable(argumentTypes);
    }

    /** Clears the positions in {@code valid} whose arguments occur at an earlier valid position of their group. */
    void excludeDuplicates(
            List<ColumnVector> arguments, InputRows rows, Grouping grouping, long[] valid, ArrayLease lease) {
        int[] positions = lease.takeInts(rows.getCount());
        int count = RowIndexKernels.convertBitmap(valid, rows.getCount(), positions, 0);
        int[] ids = lease.takeInts(count);
        identifyValues(arguments, rows, positions, count, ids);
        BitRanks ranks = new BitRanks(valid, rows.getCount());
        int[] groups = grouping.getRunGroups();
        int firstCount = 0;
        for (int run = 0, index = 0; run < grouping.getRunCount(); run++) {
            long sequence = run > 0 && groups[run] == groups[run - 1] ? groupSequence : ++groupSequence;
            for (int end = ranks.countBefore(grouping.getRunEnds()[run]); index < end; index++) {
                positions[firstCount] = positions[index];
                firstCount += (int) (lastGroups[ids[index]] - sequence >>> 63);
                lastGroups[ids[index]] = sequence;
            }
        }
        Arrays.fill(valid, 0, Bitmaps.getWordCount(rows.getCount()), 0);
        for (int index = 0; index < firstCount; index++) {
            Bitmaps.set(valid, positions[index]);
        }
    }

    private void identifyValues(List<ColumnVector> arguments, InputRows rows, int[] positions, int count, int[] ids) {
        if (values.getRetainedBytes() > MAXIMUM_RETAINED_BYTES) {
            values = new CachedGroupTable(argumentTypes);
        }
        int[] validRows = rows.isDense() ? positions : Indexes.gatherElements(rows.getRows(), positions, count);
        values.insertRows(arguments, validRows, count, ids);
        if (lastGroups.length < values.getGroupCount()) {
            lastGroups = new long[2 * values.getGroupCount()];
        }
    }
}
