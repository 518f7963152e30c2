package org.skyshard.executor.aggregate.rank;

import org.skyshard.plan.AggregateCall;
import org.skyshard.plan.AggregateFunction;

/**
 * The one or two values that determine a percentile, as ranks from 0 in ascending order.
 *
 * @param upperWeight the weight of the value at {@code upper} in the interpolation
 */
public record PercentileRanks(long lower, long upper, double upperWeight) {
    /** {@code valueCount} is positive. */
    public static PercentileRanks computeRanks(AggregateCall call, long valueCount) {
        long last = valueCount - 1;
        if (call.getFunction() == AggregateFunction.PERCENTILE_DISC) {
            // The product is inexact, as in 0.07 * 100 > 7, but the quotient 7.0 / 100 is rounded as the literal 0.07
            // is.
            long nearestCount = Math.round(valueCount * call.getFraction());
            boolean reachesFraction = (double) nearestCount / valueCount >= call.getFraction();
            long rank = Math.max(0, reachesFraction ? nearestCount - 1 : nearestCount);
            return call.getDescending()
                    ? new PercentileRanks(last - rank, last - rank, 0)
                    : new PercentileRanks(rank, rank, 0);
        }
        double position = last * call.getFraction();
        long floor = (long) position;
        long ceiling = (long) Math.ceil(position);
        return call.getDescending()
                ? new PercentileRanks(last - ceiling, last - floor, ceiling - position)
                : new PercentileRanks(floor, ceiling, position - floor);
    }

    public double interpolateValues(double lowerValue, double upperValue) {
        if (lowerValue == upperValue) {
            return lowerValue;
        }
        return Math.clamp(lowerValue * (1 - upperWeight) + upperValue * upperWeight, lowerValue, upperValue) + 0.0;
    }
}
