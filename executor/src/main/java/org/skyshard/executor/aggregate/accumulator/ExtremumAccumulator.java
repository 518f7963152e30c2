package org.skyshard.executor.aggregate.accumulator;

import java.util.Arrays;
import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.input.KeyKernels;
import org.skyshard.executor.aggregate.input.OrderedKeys;
import org.skyshard.executor.aggregate.state.StateReader;
import org.skyshard.executor.aggregate.state.StateWriter;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.plan.AggregateCall;
import org.skyshard.plan.AggregateFunction;

/** MIN, MAX, BOOL_AND and BOOL_OR over {@link OrderedKeys}. A minimum is kept as the maximum of the inverted keys. */
final class ExtremumAccumulator implements Accumulator {
    private final DataType type;
    /** Positive for the groups that have a value. */
    private final CountAccumulator counts = new CountAccumulator();
    /** For each extremum that is needed: -1 for the minimum, 0 for the maximum. */
    private final long[] inversions;

    private final long[][] maxima;

    ExtremumAccumulator(DataType type, List<AggregateCall> calls) {
        this.type = type;
        long first = getInversion(calls.getFirst());
        boolean needsBoth = false;
        for (AggregateCall call : calls) {
            needsBoth |= getInversion(call) != first;
        }
        inversions = needsBoth ? new long[] {first, ~first} : new long[] {first};
        maxima = needsBoth ? new long[][] {{}, {}} : new long[][] {{}};
    }

    @Override
    public void resize(int groupCapacity) {
        counts.resize(groupCapacity);
        for (int index = 0; index < maxima.length; index++) {
            int previousCapacity = maxima[index].length;
            maxima[index] = Arrays.copyOf(maxima[index], groupCapacity);
            Arrays.fill(maxima[index], previousCapacity, groupCapacity, Long.MIN_VALUE);
        }
    }

    @Override
    public void addRows(
            List<ColumnVector> arguments, InputRows rows, Grouping grouping, long[] valid, ArrayLease lease) {
        ColumnVector column = arguments.getFirst();
        if (grouping.hasRuns()
                && !grouping.hasNarrowRuns()
                && (column instanceof FloatColumn || column instanceof DoubleColumn)) {
            addRuns(column, rows, grouping, valid, lease);
            return;
        }
        long[] keys = OrderedKeys.gatherKeys(column, rows, valid, lease);
        counts.addPositions(grouping, valid);
        for (int index = 0; index < maxima.length; index++) {
            if (grouping.hasRuns()) {
                long[] maskedKeys = lease.takeLongs(rows.getCount());
                KeyKernels.maskKeys(keys, rows.getCount(), valid, inversions[index], Long.MIN_VALUE, maskedKeys);
                addRunKeys(maskedKeys, grouping, maxima[index]);
            } else {
                grouping.prefetchStates(maxima[index]);
                addKeys(keys, valid, inversions[index], grouping, maxima[index]);
            }
        }
    }

    @Override
    public void combineGroups(int[] targets, int[] sources, int count) {
        counts.combineGroups(targets, sources, count);
        for (long[] keys : maxima) {
            for (int i = 0; i < count; i++) {
                keys[targets[i]] = Math.max(keys[targets[i]], keys[sources[i]]);
            }
        }
    }

    @Override
    public void writeState(int group, StateWriter output) {
        counts.writeState(group, output);
        for (long[] keys : maxima) {
            output.writeLong(keys[group]);
        }
    }

    @Override
    public void mergeState(int group, StateReader input) {
        counts.mergeState(group, input);
        for (long[] keys : maxima) {
            keys[group] = Math.max(keys[group], input.readLong());
        }
    }

    @Override
    public ColumnVector computeResults(AggregateCall call, int[] groups, int count) {
        long inversion = getInversion(call);
        long[] keys = maxima[inversion == inversions[0] ? 0 : 1];
        ColumnBuilder results = ColumnBuilder.create(type);
        results.reserve(count);
        for (int i = 0; i < count; i++) {
            if (counts.getCount(groups[i]) == 0) {
                results.appendNull();
            } else {
                OrderedKeys.appendValue(keys[groups[i]] ^ inversion, type, results);
            }
        }
        return results.build();
    }

    @Override
    public long getRetainedBytes() {
        return counts.getRetainedBytes() + 8L * maxima.length * maxima[0].length;
    }

    private static void addKeys(long[] keys, long[] valid, long inversion, Grouping grouping, long[] maxima) {
        int[] groups = grouping.getGroupIds();
        for (int i = 0, count = grouping.getCount(); i < count; i++) {
            if ((keys[i] ^ inversion) > maxima[groups[i]] && (valid[i >>> 6] >>> i & 1) != 0) {
                maxima[groups[i]] = keys[i] ^ inversion;
            }
        }
    }

    private static void addRunKeys(long[] keys, Grouping grouping, long[] maxima) {
        int[] starts = grouping.getRunStarts();
        int[] ends = grouping.getRunEnds();
        int[] groups = grouping.getRunGroups();
        boolean isNarrow = grouping.hasNarrowRuns();
        for (int run = 0; run < grouping.getRunCount(); run++) {
            long maximum = isNarrow
                    ? KeyKernels.findMaximumOfFew(keys, starts[run], ends[run])
                    : KeyKernels.findMaximum(keys, starts[run], ends[run]);
            maxima[groups[run]] = Math.max(maxima[groups[run]], maximum);
        }
    }

    private void addRuns(ColumnVector column, InputRows rows, Grouping grouping, long[] valid, ArrayLease lease) {
        double[] runMinima = lease.takeDoubles(grouping.getRunCount());
        double[] runMaxima = lease.takeDoubles(grouping.getRunCount());
        if (column instanceof FloatColumn(float[] values)) {
            ExtremumKernels.findExtrema(
                    rows.gatherValues(values, lease.takeFloats(rows.getCount())),
                    valid,
                    grouping,
                    runMinima,
                    runMaxima);
        } else {
            double[] values = rows.gatherValues(((DoubleColumn) column).values(), lease.takeDoubles(rows.getCount()));
            ExtremumKernels.findExtrema(values, valid, grouping, runMinima, runMaxima);
        }
        int[] groups = grouping.getRunGroups();
        for (int run = 0; run < grouping.getRunCount(); run++) {
            if (runMinima[run] <= runMaxima[run]) {
                counts.incrementCount(groups[run]);
                for (int index = 0; index < maxima.length; index++) {
                    long key = OrderedKeys.encodeDouble(inversions[index] == 0 ? runMaxima[run] : runMinima[run])
                            ^ inversions[index];
                    maxima[index][groups[run]] = Math.max(maxima[index][groups[run]], key);
                }
            }
        }
    }

    private static long getInversion(AggregateCall call) {
        AggregateFunction function = call.getFunction();
        return function == AggregateFunction.MIN || function == AggregateFunction.BOOL_AND ? -1 : 0;
    }
}
