package org.skyshard.executor.aggregate.accumulator;

import java.nio.ByteBuffer;
import java.util.List;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.rank.MedianDeviation;
import org.skyshard.executor.aggregate.sample.Sample;
import org.skyshard.executor.aggregate.sample.SampleFunction;
import org.skyshard.executor.aggregate.sample.SampleSorter;
import org.skyshard.executor.aggregate.sample.StatisticFunction;
import org.skyshard.executor.aggregate.state.GroupedKeys;
import org.skyshard.executor.aggregate.state.StateReader;
import org.skyshard.executor.aggregate.state.StateWriter;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.plan.AggregateCall;
import org.skyshard.plan.PlanTypes;

/**
 * The functions that need all rows of a group, whose arguments are DOUBLE. The state is the list of those rows: the bits
 * of one row's arguments after another's.
 */
final class SampleAccumulator implements ValueRetainingAccumulator {
    private static final int BYTES_PER_GROUP = 48;
    private static final double[][] NO_RESULTS = {};

    private final SampleFunction function;
    private GroupedKeys values = new GroupedKeys();
    private int capacity;

    /** The results of the groups that were finalized since the last input, which the calls of one function share. */
    private double[][] results = NO_RESULTS;

    SampleAccumulator(SampleFunction function) {
        this.function = function;
    }

    @Override
    public void resize(int groupCapacity) {
        capacity = groupCapacity;
    }

    @Override
    public void addRows(
            List<ColumnVector> arguments, InputRows rows, Grouping grouping, long[] valid, ArrayLease lease) {
        discardResults();
        double[][] columns = new double[arguments.size()][];
        for (int column = 0; column < columns.length; column++) {
            if (column < function.getRequiredColumnCount()) {
                rows.excludeNulls(arguments.get(column), valid);
            }
            columns[column] = rows.gatherDoubles(arguments.get(column), lease);
        }
        if (grouping.hasRuns()) {
            for (int run = 0; run < grouping.getRunCount(); run++) {
                appendRows(
                        grouping.getRunGroups()[run],
                        columns,
                        valid,
                        grouping.getRunStarts()[run],
                        grouping.getRunEnds()[run]);
            }
            return;
        }
        int[] groupIds = grouping.getGroupIds();
        for (int i = 0; i < rows.getCount(); i++) {
            appendRows(groupIds[i], columns, valid, i, i + 1);
        }
    }

    @Override
    public void addOnlyRows(
            List<ColumnVector> arguments, InputRows rows, Grouping grouping, long[] valid, ArrayLease stateLease) {
        values = new GroupedKeys(
                stateLease.takeLongs(Math.multiplyExact(rows.getCount(), arguments.size())),
                grouping.getRunCount() + 1);
        ValueRetainingAccumulator.super.addOnlyRows(arguments, rows, grouping, valid, stateLease);
    }

    /** Writes the number of values, and eight bytes for each. */
    @Override
    public void writeState(int group, StateWriter output) {
        int[] offsets = values.getGroupOffsets(capacity);
        int count = offsets[group + 1] - offsets[group];
        output.writeCount(count);
        ByteBuffer buffer = output.reserveBytes(Math.multiplyExact(count, Long.BYTES));
        for (int i = offsets[group]; i < offsets[group + 1]; i++) {
            buffer.putLong(values.getKeys()[i]);
        }
    }

    @Override
    public void mergeState(int group, StateReader input) {
        discardResults();
        int count = (int) input.readCount();
        long[] keys = values.reserveKeys(count);
        input.sliceBytes(count * Long.BYTES).asLongBuffer().get(keys, values.getKeyCount(), count);
        values.commitKeys(group, values.getKeyCount() + count);
    }

    @Override
    public void readValues(StateReader input, BatchBuilder output, Runnable afterValue) {
        for (long remaining = input.readCount(); remaining > 0; remaining -= function.getColumnCount()) {
            for (int column = 0; column < function.getColumnCount(); column++) {
                output.getColumn(column).appendDouble(Double.longBitsToDouble(input.readLong()));
            }
            afterValue.run();
        }
    }

    @Override
    public ColumnVector computeResults(AggregateCall call, int[] groups, int count) {
        return computeResults(call, groups, count, () -> {});
    }

    @Override
    public ColumnVector computeResults(AggregateCall call, int[] groups, int count, Runnable cancellationCheck) {
        if (results.length < capacity) {
            results = new double[capacity][];
        }
        SampleFunction.Evaluator evaluator = function.createEvaluator();
        ColumnBuilder output = ColumnBuilder.create(PlanTypes.toDataType(call.getResultType()));
        output.reserve(count + ArrayLease.PADDING);
        for (int i = 0; i < count; i++) {
            if (results[groups[i]] == null) {
                results[groups[i]] = evaluateGroup(groups[i], evaluator, cancellationCheck);
            }
            function.appendResult(call.getFunction(), results[groups[i]], output);
        }
        return output.getVector();
    }

    @Override
    public long getRetainedBytes() {
        return values.getRetainedBytes() + (long) BYTES_PER_GROUP * capacity;
    }

    private double[] evaluateGroup(int group, SampleFunction.Evaluator evaluator, Runnable cancellationCheck) {
        int[] offsets = values.getGroupOffsets(capacity);
        long[] keys = values.getKeys();
        double[][] columns = new double[function.getColumnCount()][];
        int rowCount = (offsets[group + 1] - offsets[group]) / columns.length;
        try (ArrayLease lease = new ArrayLease()) {
            for (int index = 0; index < columns.length; index++) {
                double[] column = lease.takeDoubles(rowCount);
                for (int row = 0, key = offsets[group] + index; row < rowCount; row++, key += columns.length) {
                    column[row] = Double.longBitsToDouble(keys[key]);
                }
                columns[index] = column;
            }
            if (function == StatisticFunction.MAD && rowCount > MedianDeviation.MAXIMUM_SORTED_COUNT) {
                return new double[] {MedianDeviation.computeMad(columns[0], rowCount)};
            }
            if (function.needsSortedRows()) {
                SampleSorter.sortRows(columns, rowCount);
            }
            return evaluator.evaluateSample(Sample.createFromColumns(columns, rowCount), cancellationCheck);
        }
    }

    private void appendRows(int group, double[][] columns, long[] valid, int start, int end) {
        long[] keys = values.reserveKeys((end - start) * columns.length);
        int keyCount = values.getKeyCount();
        for (int first = start; first < end; first += Long.SIZE) {
            long validBits = ExtremumKernels.extractBits(valid, first, end);
            for (int index = 0; index < columns.length; index++) {
                double[] column = columns[index];
                int key = keyCount + index;
                for (long bits = validBits; bits != 0; bits &= bits - 1, key += columns.length) {
                    keys[key] = Double.doubleToRawLongBits(column[first + Long.numberOfTrailingZeros(bits)] + 0.0);
                }
            }
            keyCount += Long.bitCount(validBits) * columns.length;
        }
        values.commitKeys(group, keyCount);
    }

    private void discardResults() {
        results = NO_RESULTS;
    }
}
