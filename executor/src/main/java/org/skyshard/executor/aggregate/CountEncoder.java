package org.skyshard.executor.aggregate;

import java.util.List;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.operator.ArrayLease;

/** COUNT, which needs only the number of valid positions. */
final class CountEncoder implements StateEncoder {
    @Override
    public int getWordCount() {
        return 0;
    }

    @Override
    public boolean beginBatch(List<ColumnVector> arguments, InputRows rows, long[] valid, ArrayLease lease) {
        for (ColumnVector argument : arguments) {
            rows.excludeNulls(argument, valid);
        }
        return true;
    }

    @Override
    public void encodeBlock(int start, int length, long[] selected, long[] words, int offset) {}

    @Override
    public void addState(Accumulator accumulator, int group, int rowCount, long[] state, int offset) {
        ((CountAccumulator) accumulator).addCount(group, rowCount);
    }
}
