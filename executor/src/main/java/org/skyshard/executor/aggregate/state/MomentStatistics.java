package org.skyshard.executor.aggregate.state;

import java.util.function.IntToDoubleFunction;

/**
 * Statistics of the exact sums of w x^k, where k is the index in {@code powerSums}. Each method returns the statistic as a function
 * of the row, which is NaN for too few values.
 */
public final class MomentStatistics {
    private MomentStatistics() {}

    public static IntToDoubleFunction computeMeans(WideNumbers[] powerSums) {
        Quotients weights = powerSums[0].roundValues();
        Quotients sums = powerSums[1].roundValues();
        return row -> sums.getRatio(row, weights);
    }

    public static IntToDoubleFunction computeReducedChi2(WideNumbers[] powerSums, long[] counts) {
        Quotients squares = computeCentralSums(powerSums)[2].roundValues();
        Quotients scales = powerSums[0].multiplyBy(powerSums[0]).roundValues();
        return row -> counts[row] < 2 ? Double.NaN : squares.getRatio(row, scales) / (counts[row] - 1);
    }

    /** Returns the sample skewness G1. The weights are 1. */
    public static IntToDoubleFunction computeSkewness(WideNumbers[] powerSums, long[] counts) {
        WideNumbers[] central = computeCentralSums(powerSums);
        Quotients squares = central[2].roundValues();
        Quotients cubes = central[3].roundValues();
        Quotients sizes = powerSums[0].roundValues();
        return row -> {
            double n = (double) counts[row];
            return n < 3
                    ? Double.NaN
                    : cubes.getRatio(row, squares)
                            / squares.getRatioSquareRoot(row, sizes)
                            * Math.sqrt(n * (n - 1))
                            / (n - 2);
        };
    }

    /** Returns the sample excess kurtosis G2. The weights are 1. */
    public static IntToDoubleFunction computeKurtosis(WideNumbers[] powerSums, long[] counts) {
        WideNumbers[] central = computeCentralSums(powerSums);
        Quotients dividends = central[4].multiplyBy(powerSums[0]).roundValues();
        Quotients divisors = central[2].multiplyBy(central[2]).roundValues();
        return row -> {
            double n = (double) counts[row];
            return n < 4
                    ? Double.NaN
                    : (n - 1) * ((n + 1) * dividends.getRatio(row, divisors) - 3 * (n - 1)) / ((n - 2) * (n - 3));
        };
    }

    /** Returns the sums of w (W (x - mean))^k, where W is the sum of the weights. Each step replaces one factor x by W (x - mean). */
    private static WideNumbers[] computeCentralSums(WideNumbers[] powerSums) {
        WideNumbers[] sums = powerSums.clone();
        for (int step = 1; step < sums.length; step++) {
            for (int degree = sums.length - 1; degree >= step; degree--) {
                sums[degree] = WideNumbers.subtractProducts(powerSums[0], sums[degree], powerSums[1], sums[degree - 1]);
            }
        }
        return sums;
    }
}
