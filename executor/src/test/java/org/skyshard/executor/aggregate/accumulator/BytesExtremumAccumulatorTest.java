package org.skyshard.executor.aggregate.accumulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.plan.AggregateCall;

class BytesExtremumAccumulatorTest {
    @Test
    void storesALongExtremumOnceForAllFramesThatShareIt() {
        int frameCount = 2_000;
        String text = "z".repeat(20_000);
        Accumulator accumulator = new BytesExtremumAccumulator(DataType.VARCHAR, true);
        accumulator.resize(frameCount);
        int[] groups = IntStream.range(0, frameCount).toArray();
        accumulator.addRows(
                Batches.fromRows(List.of(DataType.VARCHAR), List.of(List.of(text)))
                        .columns(),
                InputRows.createFromList(new int[frameCount], frameCount),
                Grouping.createFromIds(groups, frameCount),
                createFullBitmap(frameCount),
                ArrayLease.UNPOOLED);

        BytesColumn results =
                (BytesColumn) accumulator.computeResults(AggregateCall.getDefaultInstance(), groups, frameCount);

        assertThat(results.dictionary().size()).isEqualTo(1);
        assertThat(results.getObject(frameCount - 1)).isEqualTo(text);
    }

    private static long[] createFullBitmap(int bitCount) {
        BitSet bits = new BitSet();
        bits.set(0, bitCount);
        return bits.toLongArray();
    }
}
