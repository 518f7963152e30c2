package org.skyshard.executor.aggregate.accumulator;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.executor.aggregate.input.Addends;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.state.ExactSums;
import org.skyshard.executor.aggregate.state.MomentStatistics;
import org.skyshard.executor.aggregate.state.StateReader;
import org.skyshard.executor.aggregate.state.StateWriter;
import org.skyshard.executor.aggregate.state.WideNumbers;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.plan.AggregateCall;

/**
 * The exact sums of w x^k. With one argument, x, the weight is 1, for SKEWNESS and KURTOSIS. With the arguments (x, error)
 * it is 1 / error^2, for WEIGHTED_AVG and REDUCED_CHI2. Central moments follow from them without cancellation.
 */
final class PowerSumAccumulator extends ExactSumAccumulator {
    private final boolean weighted;
    /** The rows whose weight or square is infinite. */
    private final CountAccumulator infiniteCounts = new CountAccumulator();

    /** {@link #sums} is indexed by the exponent k. Without weights, {@link #counts} replaces the first. */
    PowerSumAccumulator(List<AggregateCall> calls) {
        super(1 + calls.stream().mapToInt(PowerSumAccumulator::getDegree).max().orElseThrow(), ExactSums::new);
        weighted = calls.getFirst().getArgumentColumnsCount() == 2;
    }

    @Override
    public void resize(int groupCapacity) {
        super.resize(groupCapacity);
        infiniteCounts.resize(groupCapacity);
    }

    @Override
    public void addRows(
            List<ColumnVector> arguments, InputRows rows, Grouping grouping, long[] valid, ArrayLease lease) {
        arguments.forEach(argument -> rows.excludeNulls(argument, valid));
        counts.addPositions(grouping, valid);
        int count = rows.getCount();
        List<Addends> values = Addends.gatherComponents(arguments.getFirst(), rows, valid, lease);
        List<Addends> squares = computeSquares(values.getFirst(), count, valid, lease);
        countInfinities(squares.getFirst(), grouping);
        SumAdder adder = SumAdder.create(grouping, lease);
        List<List<Addends>> powers = List.of(values, squares);
        List<Addends> factors = squares;
        if (weighted) {
            factors = List.of(computeWeights(rows.gatherDoubles(arguments.getLast(), lease), count, valid, lease));
            countInfinities(factors.getFirst(), grouping);
        } else {
            adder.addValues(values.getFirst(), sums[1]);
        }
        int factorDegree = weighted ? 0 : 2;
        for (Addends factor : factors) {
            adder.addValues(factor, sums[factorDegree]);
            for (int degree = factorDegree + 1; degree < sums.length; degree++) {
                for (Addends power : powers.get(degree - factorDegree - 1)) {
                    adder.addProducts(factor, power, sums[degree]);
                }
            }
        }
    }

    @Override
    public void combineGroups(int[] targets, int[] sources, int count) {
        super.combineGroups(targets, sources, count);
        infiniteCounts.combineGroups(targets, sources, count);
    }

    @Override
    void writeInfinities(int group, StateWriter output) {
        infiniteCounts.writeState(group, output);
    }

    @Override
    void mergeInfinities(int group, StateReader input) {
        infiniteCounts.mergeState(group, input);
    }

    @Override
    ColumnVector computeSlice(AggregateCall call, int[] groups, int count) {
        try (ArrayLease lease = new ArrayLease()) {
            long[] rowCounts = counts.gatherCounts(groups, count, lease.takeLongs(count));
            WideNumbers[] powerSums = new WideNumbers[getDegree(call) + 1];
            Arrays.setAll(
                    powerSums,
                    degree -> degree == 0 && !weighted
                            ? WideNumbers.createFromIntegers(rowCounts, count, lease)
                            : sums[degree].gatherSums(groups, count, lease));
            IntToDoubleFunction statistic = switch (call.getFunction()) {
                case WEIGHTED_AVG -> MomentStatistics.computeMeans(powerSums);
                case REDUCED_CHI2 -> MomentStatistics.computeReducedChi2(powerSums, rowCounts);
                case SKEWNESS -> MomentStatistics.computeSkewness(powerSums, rowCounts);
                default -> MomentStatistics.computeKurtosis(powerSums, rowCounts);
            };
            double[] results = new double[count + ArrayLease.PADDING];
            for (int i = 0; i < count; i++) {
                results[i] = infiniteCounts.getCount(groups[i]) > 0 ? Double.NaN : statistic.applyAsDouble(i) + 0.0;
            }
            return new DoubleColumn(results);
        }
    }

    @Override
    public long getRetainedBytes() {
        return super.getRetainedBytes() + infiniteCounts.getRetainedBytes();
    }

    private static int getDegree(AggregateCall call) {
        return switch (call.getFunction()) {
            case WEIGHTED_AVG -> 1;
            case REDUCED_CHI2 -> 2;
            case SKEWNESS -> 3;
            case KURTOSIS -> 4;
            default -> throw new IllegalArgumentException(call.getFunction() + " does not derive from power sums");
        };
    }

    /** Returns the rounded squares and, unless those are exact, their rounding errors. */
    private static List<Addends> computeSquares(Addends values, int count, long[] valid, ArrayLease lease) {
        double[] residuals = lease.takeDoubles(count);
        double[] squares = lease.takeDoubles(count);
        values.copyValues(0, count, residuals);
        for (int i = 0; i < count; i++) {
            squares[i] = residuals[i] * residuals[i];
        }
        Addends rounded =
                Addends.createFromDoubles(squares, count, valid, Math.min(Double.PRECISION, 2 * values.precision()));
        if (2 * values.precision() <= Double.PRECISION) {
            return List.of(rounded);
        }
        for (int i = 0; i < count; i++) {
            residuals[i] =
                    squares[i] < Double.POSITIVE_INFINITY ? Math.fma(residuals[i], residuals[i], -squares[i]) : 0;
        }
        return List.of(rounded, Addends.createFromDoubles(residuals, count, valid, Double.PRECISION));
    }

    private static Addends computeWeights(double[] errors, int count, long[] valid, ArrayLease lease) {
        double[] weights = lease.takeDoubles(count);
        for (int i = 0; i < count; i++) {
            weights[i] = 1 / (errors[i] * errors[i]);
        }
        return Addends.createFromDoubles(weights, count, valid, Double.PRECISION);
    }

    private void countInfinities(Addends addends, Grouping grouping) {
        if (Double.isInfinite(addends.bound())) {
            grouping.visitPositions((group, position) ->
                    infiniteCounts.addCount(group, Double.isInfinite(addends.getValue(position)) ? 1 : 0));
        }
    }
}
