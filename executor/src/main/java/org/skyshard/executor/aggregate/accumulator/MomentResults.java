package org.skyshard.executor.aggregate.accumulator;

import java.math.BigInteger;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.executor.aggregate.state.Quotients;
import org.skyshard.executor.aggregate.state.WideNumbers;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.plan.AggregateCall;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.ValueType;

/**
 * Finalizes a list of groups of a {@link MomentAccumulator}. Sums, means, variances and covariances are the correctly
 * rounded exact values; the other results take a square root or a ratio of such values. NaN stands for NULL.
 */
final class MomentResults {
    /** The only argument, or the dependent variable of a two-argument statistic. */
    private static final int Y = 0;

    private static final int X = 1;
    private static final BigInteger DECIMAL_LIMIT = BigInteger.TEN.pow(38);

    private final MomentAccumulator moments;
    private final int[] groups;
    private final int count;
    private final ArrayLease lease;
    private final long[] rowCounts;

    MomentResults(MomentAccumulator moments, int[] groups, int count, ArrayLease lease) {
        this.lease = lease;
        this.moments = moments;
        this.groups = groups;
        this.count = count;
        rowCounts = moments.getCounts().gatherCounts(groups, count, lease.takeLongs(count));
    }

    /** A DOUBLE column has an array of the lease. */
    ColumnVector computeColumn(AggregateCall call) {
        if (call.getFunction() == AggregateFunction.SUM && call.getResultType() != ValueType.DOUBLE) {
            return computeIntegerSums(PlanTypes.toDataType(call.getResultType()));
        }
        return new DoubleColumn(
                switch (call.getFunction()) {
                    case SUM -> addInfinities(Y, computeSums());
                    case AVG, REGR_AVGY -> addInfinities(Y, gatherSums(Y).divideBy(rowCounts, null));
                    case REGR_AVGX -> addInfinities(X, gatherSums(X).divideBy(rowCounts, null));
                    case VAR_POP -> computeCovariances(Y, Y, rowCounts).getValues();
                    case VAR_SAMP ->
                        computeCovariances(Y, Y, computeDegreesOfFreedom()).getValues();
                    case STDDEV_POP -> computeCovariances(Y, Y, rowCounts).computeSquareRoots(count);
                    case STDDEV_SAMP ->
                        computeCovariances(Y, Y, computeDegreesOfFreedom()).computeSquareRoots(count);
                    case COVAR_POP -> computeCovariances(Y, X, rowCounts).getValues();
                    case COVAR_SAMP ->
                        computeCovariances(Y, X, computeDegreesOfFreedom()).getValues();
                    case REGR_SXX -> computeCovariances(X, X, null).getValues();
                    case REGR_SYY -> computeCovariances(Y, Y, null).getValues();
                    case REGR_SXY -> computeCovariances(Y, X, null).getValues();
                    case REGR_SLOPE -> divideByScatterOfX(computeScatter(Y, X));
                    case REGR_INTERCEPT ->
                        divideByScatterOfX(WideNumbers.subtractProducts(
                                gatherSums(Y), gatherProductSums(X, X), gatherSums(X), gatherProductSums(Y, X)));
                    case CORR -> computeCorrelations(false);
                    case REGR_R2 -> computeCorrelations(true);
                    default -> throw new IllegalArgumentException(call.getFunction() + " does not derive from moments");
                });
    }

    /** Divides by one, or by zero if there is no row. */
    private Quotients computeSums() {
        long[] divisors = lease.takeLongs(count);
        for (int i = 0; i < count; i++) {
            divisors[i] = -rowCounts[i] >>> 63;
        }
        return gatherSums(Y).divideBy(divisors, null);
    }

    private ColumnVector computeIntegerSums(DataType type) {
        WideNumbers sums = gatherSums(Y);
        Quotients rounded = sums.roundValues();
        ColumnBuilder results = ColumnBuilder.create(type);
        results.reserve(count);
        for (int i = 0; i < count; i++) {
            double value = rounded.getValues()[i];
            if (rowCounts[i] == 0) {
                results.appendNull();
            } else if (Math.abs(value) < 0x1p53) {
                results.appendLong((long) value);
            } else {
                BigInteger sum = sums.getInteger(i);
                if (type == DataType.DECIMAL ? sum.abs().compareTo(DECIMAL_LIMIT) >= 0 : sum.bitLength() >= Long.SIZE) {
                    throw new SkyshardException(ErrorCode.INVALID_QUERY, "SUM overflows " + type + ": " + sum);
                }
                results.appendObject(type == DataType.DECIMAL ? sum : (Object) sum.longValue());
            }
        }
        return results.build();
    }

    /** Returns n times the sum of the products of the deviations from the means. */
    private WideNumbers computeScatter(int first, int second) {
        WideNumbers firstSums = gatherSums(first);
        return WideNumbers.subtractProducts(
                WideNumbers.createFromIntegers(rowCounts, count, lease),
                gatherProductSums(first, second),
                firstSums,
                first == second ? firstSums : gatherSums(second));
    }

    /** Returns the sum of the products of the deviations from the means, over the divisors if there are any. */
    private Quotients computeCovariances(int first, int second, long @Nullable [] divisors) {
        return excludeInfinities(computeScatter(first, second).divideBy(rowCounts, divisors), first, second);
    }

    private double[] divideByScatterOfX(WideNumbers dividends) {
        Quotients rounded = excludeInfinities(dividends.roundValues(), Y, X);
        Quotients divisors = computeScatter(X, X).roundValues();
        double[] results = lease.takeDoubles(count);
        for (int i = 0; i < count; i++) {
            results[i] = rounded.getRatio(i, divisors);
        }
        return results;
    }

    /** Rounding is monotonic, so the magnitude never exceeds 1, and equals 1 for points on a line. */
    private double[] computeCorrelations(boolean squared) {
        WideNumbers crossScatter = computeScatter(Y, X);
        WideNumbers scatterOfX = computeScatter(X, X);
        Quotients dividends =
                excludeInfinities(crossScatter.multiplyBy(crossScatter).roundValues(), Y, X);
        Quotients divisors = scatterOfX.multiplyBy(computeScatter(Y, Y)).roundValues();
        Quotients signs = (squared ? scatterOfX : crossScatter).roundValues();
        double[] results = lease.takeDoubles(count);
        for (int i = 0; i < count; i++) {
            if (!squared) {
                results[i] = dividends.getRatioSquareRoot(i, divisors) * signs.getSign(i) + 0.0;
            } else if (divisors.getSign(i) == 0 && signs.getSign(i) > 0 && !hasInfinity(i, Y, X)) {
                // SQL defines R2 as 1 if y is constant and x is not.
                results[i] = 1;
            } else {
                results[i] = dividends.getRatio(i, divisors);
            }
        }
        return results;
    }

    private double[] addInfinities(int argument, Quotients finiteParts) {
        double[] results = finiteParts.getValues();
        for (int i = 0; moments.hasInfinities() && i < count; i++) {
            double infiniteSum = moments.sumInfinities(argument, groups[i]);
            results[i] = infiniteSum == 0 ? results[i] : infiniteSum;
        }
        return results;
    }

    /** The deviation of an infinity from the mean is undefined. */
    private Quotients excludeInfinities(Quotients quotients, int first, int second) {
        for (int i = 0; moments.hasInfinities() && i < count; i++) {
            if (hasInfinity(i, first, second)) {
                quotients.setValue(i, Double.NaN);
            }
        }
        return quotients;
    }

    private boolean hasInfinity(int index, int first, int second) {
        return moments.sumInfinities(first, groups[index]) != 0 || moments.sumInfinities(second, groups[index]) != 0;
    }

    private long[] computeDegreesOfFreedom() {
        long[] degrees = lease.takeLongs(count);
        for (int i = 0; i < count; i++) {
            degrees[i] = rowCounts[i] - 1;
        }
        return degrees;
    }

    private WideNumbers gatherSums(int argument) {
        return moments.getSums(argument).gatherSums(groups, count, lease);
    }

    private WideNumbers gatherProductSums(int first, int second) {
        return moments.getProductSums(first, second).gatherSums(groups, count, lease);
    }
}
