package org.skyshard.executor.aggregate.accumulator;

import java.util.Arrays;
import java.util.List;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.executor.aggregate.input.Addends;
import org.skyshard.executor.aggregate.input.BitRanks;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.input.RealValues;
import org.skyshard.executor.aggregate.state.ExactSums;
import org.skyshard.executor.aggregate.state.StateReader;
import org.skyshard.executor.aggregate.state.StateWriter;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;
import org.skyshard.plan.AggregateCall;

/**
 * The count, exact sums and exact sums of products of one or two numeric arguments, over the rows in which none is
 * NULL. {@link MomentResults} derives SUM, AVG, the variances and the two-argument statistics from them.
 */
final class MomentAccumulator extends ExactSumAccumulator {
    private static final int POSITIVE_INFINITY = 1;
    private static final int NEGATIVE_INFINITY = 2;
    private static final int INFINITY_FLAG_BITS = 2;

    private final int argumentCount;
    private final int neededProducts;
    /** For each group, two flags for each argument. */
    private byte[] infinities = new byte[0];

    private int combinedFlags;
    private ArrayLease resultLease = ArrayLease.UNPOOLED;

    /**
     * {@link #sums} has those of the arguments, then those of the products (0, 0), (0, 1) and (1, 1), as far as they are needed.
     * Bit i of {@code neededProducts} stands for the i-th product. The others stay zero.
     */
    MomentAccumulator(int argumentCount, int neededProducts) {
        super(
                argumentCount + (neededProducts != 0 ? 2 * argumentCount - 1 : 0),
                index -> new ExactSums(index < argumentCount ? 1 : 2));
        this.neededProducts = neededProducts;
        this.argumentCount = argumentCount;
    }

    @Override
    public void resize(int groupCapacity) {
        super.resize(groupCapacity);
        infinities = Arrays.copyOf(infinities, groupCapacity);
    }

    @Override
    public void addRows(
            List<ColumnVector> arguments, InputRows rows, Grouping grouping, long[] valid, ArrayLease lease) {
        if (argumentCount == 1 && arguments.getFirst() instanceof BooleanColumn indicators) {
            addIndicators(indicators, rows, grouping, valid, lease);
        } else if (grouping.hasLongRuns()
                && RealValues.isSupported(arguments.getFirst())
                && RealValues.isSupported(arguments.getLast())) {
            addLongRuns(arguments, rows, grouping, valid, lease);
        } else {
            addBlocks(arguments, rows, grouping, valid, (neededProducts + 1 << argumentCount) - 1, lease);
        }
    }

    private void addLongRuns(
            List<ColumnVector> arguments, InputRows rows, Grouping grouping, long[] valid, ArrayLease lease) {
        RealValues[] values = new RealValues[argumentCount];
        for (int argument = 0; argument < argumentCount; argument++) {
            values[argument] = RealValues.gatherColumn(arguments.get(argument), rows, lease);
            if (argumentCount > 1 || (neededProducts != 0 && !values[argument].hasFloats())) {
                values[argument].excludeNulls(rows.getCount(), valid);
            }
        }
        for (LongRunMoments.Task task :
                new LongRunMoments(this, values, neededProducts).addRuns(grouping, valid, lease)) {
            if (task.rejectedPositions != null) {
                addBlocks(arguments, rows, grouping, task.rejectedPositions, task.sumMask, lease);
            }
        }
    }

    /** Adds to the elements of {@link #sums} whose bits are set in {@code sumMask}, and with the first of them to the counts. */
    private void addBlocks(
            List<ColumnVector> arguments,
            InputRows rows,
            Grouping grouping,
            long[] valid,
            int sumMask,
            ArrayLease lease) {
        SumAdder adder = SumAdder.create(grouping, lease);
        List<List<Addends>> components = gatherArguments(arguments, rows, valid, lease);
        for (int argument = 0; argument < argumentCount; argument++) {

            if ((sumMask >> argument & 1) == 0) {
                continue;
            }
            for (Addends addends : components.get(argument)) {
                adder.addValues(addends, sums[argument]);
                if (Double.isInfinite(addends.bound())) {
                    flagInfinities(argument, addends, grouping);
                }
            }
        }
        if ((sumMask & 1) != 0) {
            counts.addPositions(grouping, valid);
        }
        for (int product = 0; product < sums.length - argumentCount; product++) {
            if ((sumMask >> argumentCount + product & 1) == 0) {
                continue;
            }
            for (Addends left : components.get(product / 2)) {
                for (Addends right : components.get((product + 1) / 2)) {
                    adder.addProducts(left, right, sums[argumentCount + product]);
                }
            }
        }
    }

    @Override
    public void takeArraysFrom(ArrayLease lease) {
        resultLease = lease;
        counts.takeArraysFrom(lease);
        for (ExactSums sum : sums) {
            sum.takeLimbsFrom(lease);
        }
    }

    @Override
    public void combineGroups(int[] targets, int[] sources, int count) {
        super.combineGroups(targets, sources, count);
        for (int i = 0; i < count; i++) {
            infinities[targets[i]] |= infinities[sources[i]];
        }
    }

    @Override
    void writeInfinities(int group, StateWriter output) {
        output.writeByte(infinities[group]);
    }

    @Override
    void mergeInfinities(int group, StateReader input) {
        addFlags(group, input.readByte());
    }

    @Override
    ColumnVector computeSlice(AggregateCall call, int[] groups, int count) {
        try (ArrayLease lease = new ArrayLease()) {
            ColumnVector results = new MomentResults(this, groups, count, lease).computeColumn(call);
            if (!(results instanceof DoubleColumn(double[] values))) {
                return results;
            }
            double[] copy = resultLease.takeDoubles(count);
            System.arraycopy(values, 0, copy, 0, count);
            return new DoubleColumn(copy);
        }
    }

    @Override
    public long getRetainedBytes() {
        return super.getRetainedBytes() + infinities.length;
    }

    CountAccumulator getCounts() {
        return counts;
    }

    ExactSums getSums(int argument) {
        return sums[argument];
    }

    ExactSums getProductSums(int firstArgument, int secondArgument) {
        return sums[argumentCount + firstArgument + secondArgument];
    }

    boolean hasInfinities() {
        return combinedFlags != 0;
    }

    /** Returns the floating-point sum of an argument's infinite values: zero, an infinity, or NaN. */
    double sumInfinities(int argument, int group) {
        int flags = infinities[group] >> INFINITY_FLAG_BITS * argument;
        return ((flags & POSITIVE_INFINITY) == 0 ? 0 : Double.POSITIVE_INFINITY)
                + ((flags & NEGATIVE_INFINITY) == 0 ? 0 : Double.NEGATIVE_INFINITY);
    }

    /** Returns the components of each argument, which are zero wherever any argument is NULL. */
    private static List<List<Addends>> gatherArguments(
            List<ColumnVector> arguments, InputRows rows, long[] valid, ArrayLease lease) {
        List<Addends> first = Addends.gatherComponents(arguments.getFirst(), rows, valid, lease);
        if (arguments.size() == 1) {
            return List.of(first);
        }
        long[] validInFirst = Arrays.copyOf(valid, Bitmaps.getWordCount(rows.getCount()));
        List<Addends> second = Addends.gatherComponents(arguments.get(1), rows, valid, lease);
        if (!Arrays.equals(validInFirst, 0, validInFirst.length, valid, 0, validInFirst.length)) {
            first.forEach(addends -> addends.excludeValues(rows.getCount(), valid));
        }
        return List.of(first, second);
    }

    /** Adds values that are 0 or 1, and so equal their squares. */
    private void addIndicators(
            BooleanColumn indicators, InputRows rows, Grouping grouping, long[] valid, ArrayLease lease) {
        rows.excludeNulls(indicators, valid);
        counts.addPositions(grouping, valid);
        Selection ones = new RowSelection(lease).setBitmap(valid, rows.getCount());
        ones = new RowSelection(lease).setIntersection(ones, rows.gatherBits(indicators.values()), rows.getCount());
        for (int index = 0; index < sums.length && ones.getCount() > 0; index++) {
            if (grouping.hasRuns()) {
                BitRanks ranks = new BitRanks(ones.getBitmap(), rows.getCount(), lease);
                int[] oneCounts = new int[grouping.getRunCount()];
                for (int run = 0; run < oneCounts.length; run++) {
                    oneCounts[run] = ranks.countBefore(grouping.getRunEnds()[run])
                            - ranks.countBefore(grouping.getRunStarts()[run]);
                }
                sums[index].addCounts(grouping.getRunGroups(), oneCounts);
            } else {
                sums[index].addOnes(grouping.gatherGroups(ones, lease), ones.getCount());
            }
        }
    }

    private void flagInfinities(int argument, Addends addends, Grouping grouping) {
        grouping.visitPositions((group, i) -> flagInfinity(argument, group, addends.getValue(i)));
    }

    void flagInfinity(int argument, int group, double value) {
        if (Double.isInfinite(value)) {
            addFlags(group, (value > 0 ? POSITIVE_INFINITY : NEGATIVE_INFINITY) << INFINITY_FLAG_BITS * argument);
        }
    }

    private void addFlags(int group, int flags) {
        infinities[group] |= (byte) flags;
        combinedFlags |= flags;
    }
}
