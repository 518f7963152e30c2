package org.skyshard.executor.aggregate.accumulator;

import java.util.Arrays;
import java.util.function.IntFunction;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.aggregate.state.ExactSums;
import org.skyshard.executor.aggregate.state.StateReader;
import org.skyshard.executor.aggregate.state.StateWriter;
import org.skyshard.plan.AggregateCall;

/** A state of a row count, a record of the infinite values, and exact sums, in that order. Subclasses keep that record. */
abstract class ExactSumAccumulator implements Accumulator {
    final CountAccumulator counts = new CountAccumulator();
    final ExactSums[] sums;

    ExactSumAccumulator(int sumCount, IntFunction<ExactSums> sumFactory) {
        sums = new ExactSums[sumCount];
        Arrays.setAll(sums, sumFactory);
    }

    abstract void writeInfinities(int group, StateWriter output);

    abstract void mergeInfinities(int group, StateReader input);

    /** Returns the results of as many groups as {@link ResultSlices} allows at once. */
    abstract ColumnVector computeSlice(AggregateCall call, int[] groups, int count);

    @Override
    public void resize(int groupCapacity) {
        counts.resize(groupCapacity);
        for (ExactSums sum : sums) {
            sum.resize(groupCapacity);
        }
    }

    @Override
    public void combineGroups(int[] targets, int[] sources, int count) {
        counts.combineGroups(targets, sources, count);
        for (ExactSums sum : sums) {
            sum.combineGroups(targets, sources, count);
        }
    }

    @Override
    public final void writeState(int group, StateWriter output) {
        counts.writeState(group, output);
        writeInfinities(group, output);
        for (ExactSums sum : sums) {
            sum.writeState(group, output);
        }
    }

    @Override
    public final void mergeState(int group, StateReader input) {
        counts.mergeState(group, input);
        mergeInfinities(group, input);
        for (ExactSums sum : sums) {
            sum.mergeState(group, input);
        }
    }

    @Override
    public final ColumnVector computeResults(AggregateCall call, int[] groups, int count) {
        return ResultSlices.computeResults(
                groups, count, getSumBytesPerGroup(), (slice, length) -> computeSlice(call, slice, length));
    }

    @Override
    public final long getSumBytesPerGroup() {
        return ExactSums.countBytesPerGroup(sums);
    }

    @Override
    public long getRetainedBytes() {
        long bytes = counts.getRetainedBytes();
        for (ExactSums sum : sums) {
            bytes += sum.getRetainedBytes();
        }
        return bytes;
    }
}
