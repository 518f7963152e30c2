package org.skyshard.executor.aggregate;

import java.util.ArrayList;
import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.plan.AggregateCall;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.PlanTypes;

/**
 * Percentiles of groups that are too large to collect, in several passes over the input. PERCENTILE_LOWER_BOUND and
 * PERCENTILE_UPPER_BOUND read a histogram of bounded size. A call with the arguments (value, lower bound, upper bound)
 * only counts the values outside those bounds: it narrows them further or, for PERCENTILE_CONT and PERCENTILE_DISC,
 * keeps the distinct values inside and gives the exact result.
 */
final class HistogramAccumulator implements Accumulator {
    private static final int BUCKET_LIMIT = 1 << 14;
    private static final int BYTES_PER_BUCKET = 56;
    private static final int BYTES_PER_GROUP = 256;

    private final DataType type;
    private final boolean exact;
    private final List<KeyHistogram> histograms = new ArrayList<>();
    private long bucketCount;

    HistogramAccumulator(DataType type, boolean exact) {
        this.type = type;
        this.exact = exact;
    }

    @Override
    public void resize(int groupCapacity) {
        while (histograms.size() < groupCapacity) {
            histograms.add(new KeyHistogram(exact ? Integer.MAX_VALUE : BUCKET_LIMIT));
        }
    }

    @Override
    public void addRows(List<ColumnVector> arguments, InputRows rows, Grouping grouping, long[] valid) {
        long[] keys = Workspace.getInstance(rows.getCount()).keys;
        OrderedKeys.gatherKeys(arguments.getFirst(), rows, keys, valid);
        int[] groupIds = grouping.getGroupIds();
        int[] indexes = rows.getRows();
        double[] lowerBounds = arguments.size() > 1 ? ((DoubleColumn) arguments.get(1)).values() : null;
        double[] upperBounds = arguments.size() > 1 ? ((DoubleColumn) arguments.get(2)).values() : null;
        for (int i = 0; i < rows.getCount(); i++) {
            if (!Bitmaps.isSet(valid, i)) {
                continue;
            }
            KeyHistogram histogram = histograms.get(groupIds[i]);
            if (lowerBounds != null && upperBounds != null) {
                double value = OrderedKeys.convertToDouble(keys[i], type);
                int below = value < lowerBounds[indexes[i]] ? 1 : 0;
                int above = value > upperBounds[indexes[i]] ? 1 : 0;
                if (below + above != 0) {
                    histogram.addOutsideRange(below, above);
                    continue;
                }
            }
            bucketCount -= histogram.getBucketCount();
            histogram.addKey(keys[i]);
            bucketCount += histogram.getBucketCount();
        }
    }

    @Override
    public void writeState(int group, StateWriter output) {
        histograms.get(group).writeState(output);
    }

    @Override
    public void mergeState(int group, StateReader input) {
        KeyHistogram histogram = histograms.get(group);
        bucketCount -= histogram.getBucketCount();
        histogram.mergeState(input);
        bucketCount += histogram.getBucketCount();
    }

    @Override
    public ColumnVector computeResults(AggregateCall call, int[] groups, int count) {
        ColumnBuilder results = ColumnBuilder.create(PlanTypes.toDataType(call.getResultType()));
        for (int i = 0; i < count; i++) {
            KeyHistogram histogram = histograms.get(groups[i]);
            if (histogram.getTotalCount() == 0) {
                results.appendNull();
                continue;
            }
            PercentileRanks ranks = PercentileRanks.computeRanks(call, histogram.getTotalCount());
            if (exact) {
                long lowerKey = histogram.findLowerKey(ranks.lower());
                long upperKey = histogram.findLowerKey(ranks.upper());
                PercentileAccumulator.appendPercentile(call, type, ranks, lowerKey, upperKey, results);
            } else {
                results.appendDouble(computeBound(call, histogram, ranks));
            }
        }
        return results.build();
    }

    @Override
    public long getRetainedBytes() {
        return bucketCount * BYTES_PER_BUCKET + (long) histograms.size() * BYTES_PER_GROUP;
    }

    /** The bounds enclose the ranks of both kinds of percentile. */
    private double computeBound(AggregateCall call, KeyHistogram histogram, PercentileRanks continuousRanks) {
        AggregateCall discreteCall =
                call.toBuilder().setFunction(AggregateFunction.PERCENTILE_DISC).build();
        long discreteRank = PercentileRanks.computeRanks(discreteCall, histogram.getTotalCount())
                .lower();
        boolean lower = call.getFunction() == AggregateFunction.PERCENTILE_LOWER_BOUND;
        long key = lower
                ? histogram.findLowerKey(Math.min(continuousRanks.lower(), discreteRank))
                : histogram.findUpperKey(Math.max(continuousRanks.upper(), discreteRank));
        double bound = OrderedKeys.convertToDouble(key, type);
        // The bucket of an infinity extends into the bit patterns of NaN.
        if (Double.isNaN(bound)) {
            return lower ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
        }
        return bound + 0.0;
    }
}
