package org.skyshard.executor.aggregate.accumulator;

import java.util.ArrayList;
import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.aggregate.input.BitRanks;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.input.KeyKernels;
import org.skyshard.executor.aggregate.input.OrderedKeys;
import org.skyshard.executor.aggregate.input.ValueKernels;
import org.skyshard.executor.aggregate.rank.PercentileRanks;
import org.skyshard.executor.aggregate.state.KeyHistogram;
import org.skyshard.executor.aggregate.state.StateReader;
import org.skyshard.executor.aggregate.state.StateWriter;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.plan.AggregateCall;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.PlanTypes;

/**
 * Percentiles of groups that are too large to collect, in several passes over the input. PERCENTILE_LOWER_BOUND and
 * PERCENTILE_UPPER_BOUND read a histogram of bounded size. A call with the arguments (value, lower bound, upper bound)
 * only counts the values outside those bounds: it narrows them further or, for PERCENTILE_CONT and PERCENTILE_DISC,
 * keeps the distinct values inside and gives the exact result. A fourth argument is each row's weight.
 */
final class HistogramAccumulator implements Accumulator {

    private static final int WEIGHT_ARGUMENT = 3;
    private static final int BYTES_PER_GROUP = 256;
    private static final int MINIMUM_MEAN_RUN_LENGTH = 32;

    private final DataType type;
    private final boolean exact;
    private final List<KeyHistogram> histograms = new ArrayList<>();
    private final CountAccumulator totalCounts = new CountAccumulator();
    /** The values under the lower bound. */
    private final CountAccumulator belowCounts = new CountAccumulator();

    private long histogramBytes;

    HistogramAccumulator(DataType type, boolean exact) {
        this.type = type;
        this.exact = exact;
    }

    @Override
    public void resize(int groupCapacity) {
        while (histograms.size() < groupCapacity) {
            histograms.add(new KeyHistogram(exact));
        }
        totalCounts.resize(groupCapacity);
        belowCounts.resize(groupCapacity);
    }

    @Override
    public void addRows(
            List<ColumnVector> arguments, InputRows rows, Grouping grouping, long[] valid, ArrayLease lease) {
        int count = rows.getCount();
        long[] keys = OrderedKeys.gatherKeys(arguments.getFirst(), rows, valid, lease);
        if (arguments.size() > WEIGHT_ARGUMENT) {
            addWeightedRows(keys, arguments, rows, grouping, valid, lease);
            return;
        }
        totalCounts.addPositions(grouping, valid);
        if (arguments.size() > 1) {
            belowCounts.addPositions(grouping, excludeOutsideBounds(keys, arguments, rows, valid, lease));
        }
        if (!exact
                && arguments.size() == 1
                && grouping.hasRuns()
                && count / grouping.getRunCount() >= MINIMUM_MEAN_RUN_LENGTH) {
            addRuns(keys, grouping, valid);
            return;
        }
        int[] groupIds = grouping.getGroupIds();
        for (int word = 0; word < Bitmaps.getWordCount(count); word++) {
            for (long bits = valid[word]; bits != 0; bits &= bits - 1) {
                int i = (word << 6) + Long.numberOfTrailingZeros(bits);
                histogramBytes += histograms.get(groupIds[i]).addKey(keys[i], 1);
            }
        }
    }

    @Override
    public void writeState(int group, StateWriter output) {
        totalCounts.writeState(group, output);
        belowCounts.writeState(group, output);
        histograms.get(group).writeState(output);
    }

    @Override
    public void mergeState(int group, StateReader input) {
        KeyHistogram histogram = histograms.get(group);
        totalCounts.mergeState(group, input);
        belowCounts.mergeState(group, input);
        histogramBytes -= histogram.getRetainedBytes();
        histogram.mergeState(input);
        histogramBytes += histogram.getRetainedBytes();
    }

    @Override
    public ColumnVector computeResults(AggregateCall call, int[] groups, int count) {
        ColumnBuilder results = ColumnBuilder.create(PlanTypes.toDataType(call.getResultType()));
        for (int i = 0; i < count; i++) {
            KeyHistogram histogram = histograms.get(groups[i]);
            long totalCount = totalCounts.getCount(groups[i]);
            long belowCount = belowCounts.getCount(groups[i]);
            if (totalCount == 0) {
                results.appendNull();
                continue;
            }
            PercentileRanks ranks = PercentileRanks.computeRanks(call, totalCount);
            if (exact) {
                long lowerKey = histogram.findLowerKey(ranks.lower() - belowCount);
                long upperKey = histogram.findLowerKey(ranks.upper() - belowCount);
                PercentileAccumulator.appendPercentile(call, type, ranks, lowerKey, upperKey, results);
            } else {
                results.appendDouble(computeBound(call, groups[i], ranks));
            }
        }
        return results.build();
    }

    @Override
    public long getRetainedBytes() {
        return histogramBytes + (long) histograms.size() * BYTES_PER_GROUP;
    }

    private void addRuns(long[] keys, Grouping grouping, long[] valid) {
        KeyKernels.compressKeys(keys, grouping.getCount(), valid);
        BitRanks ranks = new BitRanks(valid, grouping.getCount(), ArrayLease.UNPOOLED);
        for (int run = 0, start = 0; run < grouping.getRunCount(); run++) {
            int end = ranks.countBefore(grouping.getRunEnds()[run]);
            histogramBytes += histograms.get(grouping.getRunGroups()[run]).addKeys(keys, start, end);
            start = end;
        }
    }

    private void addWeightedRows(
            long[] keys,
            List<ColumnVector> arguments,
            InputRows rows,
            Grouping grouping,
            long[] valid,
            ArrayLease lease) {
        long[] weights = OrderedKeys.gatherKeys(arguments.get(WEIGHT_ARGUMENT), rows, valid, lease);
        long[] present = valid.clone();
        long[] below = excludeOutsideBounds(keys, arguments, rows, valid, lease);
        int[] groupIds = grouping.getGroupIds();
        for (int i = 0; i < rows.getCount(); i++) {
            if (Bitmaps.isSet(present, i)) {
                totalCounts.addCount(groupIds[i], weights[i]);
                belowCounts.addCount(groupIds[i], Bitmaps.isSet(below, i) ? weights[i] : 0);
                histogramBytes +=
                        Bitmaps.isSet(valid, i) ? histograms.get(groupIds[i]).addKey(keys[i], weights[i]) : 0;
            }
        }
    }

    /** Returns the positions that were below the lower bound. */
    private long[] excludeOutsideBounds(
            long[] keys, List<ColumnVector> arguments, InputRows rows, long[] valid, ArrayLease lease) {
        int count = rows.getCount();
        double[] values;
        if (type == DataType.REAL || type == DataType.DOUBLE) {
            values = rows.gatherDoubles(arguments.getFirst(), lease);
        } else {
            values = lease.takeDoubles(count);
            for (int i = 0; i < count; i++) {
                values[i] = (double) keys[i];
            }
        }
        rows.excludeNulls(arguments.get(1), valid);
        double[] lowerBounds = rows.gatherDoubles(arguments.get(1), lease);
        long[] below = ValueKernels.removeLess(values, lowerBounds, count, valid);
        rows.excludeNulls(arguments.get(2), valid);
        ValueKernels.removeLess(rows.gatherDoubles(arguments.get(2), lease), values, count, valid);
        return below;
    }

    /** The bounds enclose the ranks of both kinds of percentile. */
    private double computeBound(AggregateCall call, int group, PercentileRanks continuousRanks) {
        KeyHistogram histogram = histograms.get(group);
        long belowCount = belowCounts.getCount(group);
        AggregateCall discreteCall =
                call.toBuilder().setFunction(AggregateFunction.PERCENTILE_DISC).build();
        long discreteRank = PercentileRanks.computeRanks(discreteCall, totalCounts.getCount(group))
                .lower();
        boolean lower = call.getFunction() == AggregateFunction.PERCENTILE_LOWER_BOUND;
        long key = lower
                ? histogram.findLowerKey(Math.min(continuousRanks.lower(), discreteRank) - belowCount)
                : histogram.findUpperKey(Math.max(continuousRanks.upper(), discreteRank) - belowCount);
        double bound = OrderedKeys.convertToDouble(key, type);
        // The bucket of an infinity extends into the bit patterns of NaN.
        if (Double.isNaN(bound)) {
            return lower ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
        }
        return bound + 0.0;
    }
}
