package org.skyshard.executor.aggregate.accumulator;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.aggregate.input.BitRanks;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.state.StateReader;
import org.skyshard.executor.aggregate.state.StateWriter;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.plan.AggregateCall;

/** Counts the rows in which no argument is NULL. Other accumulators use it for their own row counts. */
public final class CountAccumulator implements Accumulator {
    private static final long[] EMPTY = {};

    /** Empty until a count changes, which it never does while the shared counts suffice. */
    private long[] counts = EMPTY;

    private int capacity;
    private ArrayLease stateLease = ArrayLease.UNPOOLED;
    private boolean hasReceivedIds;
    /** If present, these counts are part of the state too: see {@link Grouping#shareCounts}. */
    private @Nullable CountAccumulator sharedCounts;

    @Override
    public void resize(int groupCapacity) {
        capacity = groupCapacity;
        if (counts.length > 0) {
            counts = Arrays.copyOf(counts, groupCapacity);
        }
    }

    @Override
    public void takeArraysFrom(ArrayLease lease) {
        stateLease = lease;
    }

    @Override
    public void addRows(
            List<ColumnVector> arguments, InputRows rows, Grouping grouping, long[] valid, ArrayLease lease) {
        for (ColumnVector argument : arguments) {
            rows.excludeNulls(argument, valid);
        }
        addPositions(grouping, valid);
    }

    /** Adds to each group's count the number of its positions that are set in {@code valid}. */
    void addPositions(Grouping grouping, long[] valid) {
        if (grouping.getCount() == 0) {
            return;
        }
        if (grouping.hasRuns()) {
            addRuns(grouping, valid);
            return;
        }
        boolean hasFewValid = 2 * Bitmaps.countBits(valid, grouping.getCount()) < grouping.getCount();
        // The shared counts include every batch, so the first one decides whether they are part of this state.
        if (!hasReceivedIds && !hasFewValid) {
            sharedCounts = grouping.getSharedCounts();
        }
        hasReceivedIds = true;
        if (sharedCounts == null && !hasFewValid) {
            addAllPositions(grouping);
        }
        adjustCounts(grouping, valid, sharedCounts == null && hasFewValid ? 0 : -1);
    }

    void addAllPositions(Grouping grouping) {
        int[] groupIds = grouping.getGroupIds();
        long[] output = allocateCounts();
        grouping.prefetchStates(output);
        for (int i = 0, count = grouping.getCount(); i < count; i++) {
            output[groupIds[i]]++;
        }
    }

    @Override
    public void combineGroups(int[] targets, int[] sources, int count) {
        long[] output = allocateCounts();
        for (int i = 0; i < count; i++) {
            output[targets[i]] += output[sources[i]];
        }
    }

    @Override
    public void writeState(int group, StateWriter output) {
        output.writeCount(getCount(group));
    }

    @Override
    public void mergeState(int group, StateReader input) {
        allocateCounts()[group] += input.readCount();
    }

    @Override
    public ColumnVector computeResults(AggregateCall call, int[] groups, int count) {
        return new LongColumn(gatherCounts(groups, count, stateLease.takeLongs(count)), null);
    }

    void incrementCount(int group) {
        allocateCounts()[group]++;
    }

    void addCount(int group, long count) {
        allocateCounts()[group] += count;
    }

    long getCount(int group) {
        return (counts.length == 0 ? 0 : counts[group]) + (sharedCounts == null ? 0 : sharedCounts.getCount(group));
    }

    long[] gatherCounts(int[] groups, int count, long[] gathered) {
        Indexes.gatherAscending(allocateCounts(), groups, count, gathered);
        for (int i = 0; sharedCounts != null && i < count; i++) {
            gathered[i] += sharedCounts.getCount(groups[i]);
        }
        return gathered;
    }

    @Override
    public long getRetainedBytes() {
        return 8L * counts.length;
    }

    private long[] allocateCounts() {
        if (counts.length < capacity) {
            counts = stateLease.takeZeroLongs(capacity);
        }
        return counts;
    }

    private void addRuns(Grouping grouping, long[] valid) {
        int[] starts = grouping.getRunStarts();
        int[] ends = grouping.getRunEnds();
        int[] groups = grouping.getRunGroups();
        long[] output = allocateCounts();
        if (Bitmaps.countBits(valid, grouping.getCount()) == grouping.getCount()) {
            for (int run = 0; run < grouping.getRunCount(); run++) {
                output[groups[run]] += ends[run] - starts[run];
            }
        } else if (grouping.hasShortRuns()) {
            try (ArrayLease lease = new ArrayLease()) {
                int[] positionRanks = lease.takeInts(grouping.getCount());
                for (int i = 0, rank = 0, count = grouping.getCount(); i <= count; i++) {
                    positionRanks[i] = rank;
                    rank += (int) (valid[i >>> 6] >>> i) & 1;
                }
                for (int run = 0; run < grouping.getRunCount(); run++) {
                    output[groups[run]] += positionRanks[ends[run]] - positionRanks[starts[run]];
                }
            }
        } else {
            try (ArrayLease lease = new ArrayLease()) {
                BitRanks ranks = new BitRanks(valid, grouping.getCount(), lease);
                for (int run = 0, previousRank = 0; run < grouping.getRunCount(); run++) {
                    int rank = ranks.countBefore(ends[run]);
                    output[groups[run]] += rank - previousRank;
                    previousRank = rank;
                }
            }
        }
    }

    /** Adds the valid positions if {@code inversion} is 0, and subtracts the others if it is -1. */
    private void adjustCounts(Grouping grouping, long[] valid, long inversion) {
        int count = grouping.getCount();
        if (Bitmaps.countBits(valid, count) == (inversion == 0 ? 0 : count)) {
            return;
        }
        try (ArrayLease lease = new ArrayLease()) {
            RowSelection positions = new RowSelection(lease);
            int[] groups = grouping.gatherGroups(
                    inversion == 0
                            ? positions.setBitmap(valid, count)
                            : positions.setDifference(positions.setAll(count), valid, count),
                    lease);
            long[] output = allocateCounts();
            for (int i = 0, end = positions.getCount(); i < end; i++) {
                output[groups[i]] += inversion | 1;
            }
        }
    }
}
