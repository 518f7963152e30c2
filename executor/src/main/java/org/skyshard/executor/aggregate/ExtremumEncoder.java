package org.skyshard.executor.aggregate;

import java.util.List;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.plan.AggregateCall;

/** The keys of an {@link ExtremumAccumulator}, one word for each extremum. */
final class ExtremumEncoder implements StateEncoder {
    private final long[] inversions;
    private long[] keys = {};
    private long[] valid = {};

    ExtremumEncoder(List<AggregateCall> calls) {
        inversions = ExtremumAccumulator.findInversions(calls);
    }

    @Override
    public int getWordCount() {
        return inversions.length;
    }

    @Override
    public boolean combinesByMaximum() {
        return true;
    }

    @Override
    public boolean beginBatch(List<ColumnVector> arguments, InputRows rows, long[] validPositions, ArrayLease lease) {
        valid = validPositions;
        keys = OrderedKeys.gatherKeys(arguments.getFirst(), rows, valid, lease);
        return true;
    }

    @Override
    public void encodeBlock(int start, int length, long[] selected, long[] words, int offset) {
        for (int index = 0; index < inversions.length; index++) {
            KeyKernels.maskKeys(
                    keys, start, length, valid, inversions[index], Long.MIN_VALUE, words, offset + index * WORD_STRIDE);
        }
    }

    @Override
    public void addState(Accumulator accumulator, int group, int rowCount, long[] state, int offset) {
        ((ExtremumAccumulator) accumulator).addKeys(group, state, offset);
    }
}
