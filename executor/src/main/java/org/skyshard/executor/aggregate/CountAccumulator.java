package org.skyshard.executor.aggregate;

import java.util.Arrays;
import java.util.List;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.plan.AggregateCall;

/** Counts the rows in which no argument is NULL. Other accumulators use it for their own row counts. */
final class CountAccumulator implements Accumulator {
    private static final long[] EMPTY = {};

    private long[] counts = EMPTY;

    @Override
    public void resize(int groupCapacity) {
        counts = Arrays.copyOf(counts, groupCapacity);
    }

    @Override
    public void addRows(List<ColumnVector> arguments, InputRows rows, Grouping grouping, long[] valid) {
        for (ColumnVector argument : arguments) {
            rows.excludeNulls(argument, valid);
        }
        addPositions(grouping, valid);
    }

    void addPositions(Grouping grouping, long[] valid) {
        grouping.addCounts(valid, counts);
    }

    @Override
    public void combineGroups(int[] targets, int[] sources, int count) {
        for (int i = 0; i < count; i++) {
            counts[targets[i]] += counts[sources[i]];
        }
    }

    @Override
    public void writeState(int group, StateWriter output) {
        output.writeCount(counts[group]);
    }

    @Override
    public void mergeState(int group, StateReader input) {
        counts[group] += input.readCount();
    }

    @Override
    public ColumnVector computeResults(AggregateCall call, int[] groups, int count) {
        return new LongColumn(gatherCounts(groups, count), null);
    }

    long getCount(int group) {
        return counts[group];
    }

    long[] gatherCounts(int[] groups, int count) {
        long[] gathered = new long[count];
        for (int i = 0; i < count; i++) {
            gathered[i] = counts[groups[i]];
        }
        return gathered;
    }

    WideNumbers gatherWideCounts(int[] groups, int count) {
        return WideNumbers.gatherLimbs(new long[][] {counts}, 0, groups, count);
    }

    @Override
    public long getRetainedBytes() {
        return 8L * counts.length;
    }
}
