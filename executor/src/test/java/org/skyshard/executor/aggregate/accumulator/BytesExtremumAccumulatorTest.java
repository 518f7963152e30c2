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
import org.skyshard.executor.aggregate.state.StateReader;
import org.skyshard.executor.aggregate.state.StateWriter;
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

    @Test
    void storesALongArgumentMaximumOnceForAllFramesThatShareIt() {
        int frameCount = 2_000;
        String text = "z".repeat(20_000);
        List<DataType> types = List.of(DataType.VARCHAR, DataType.BIGINT);
        Accumulator accumulator = new ArgExtremumAccumulator(types, true);
        accumulator.resize(frameCount);
        int[] groups = IntStream.range(0, frameCount).toArray();
        int addedCount = frameCount / 2;
        accumulator.addRows(
                Batches.fromRows(types, List.of(List.of(text, 1L))).columns(),
                InputRows.createFromList(new int[addedCount], addedCount),
                Grouping.createFromIds(groups, addedCount),
                createFullBitmap(addedCount),
                ArrayLease.UNPOOLED);
        StateWriter writer = new StateWriter();
        accumulator.writeState(0, writer);
        writer.finishState();
        StateReader reader = new StateReader(writer.buildColumn());
        for (int group = addedCount; group < frameCount; group++) {
            reader.seekRow(0);
            accumulator.mergeState(group, reader);
        }

        BytesColumn results =
                (BytesColumn) accumulator.computeResults(AggregateCall.getDefaultInstance(), groups, frameCount);

        assertThat(results.dictionary().size()).isLessThanOrEqualTo(2);
        assertThat(List.of(results.getObject(0), results.getObject(frameCount - 1)))
                .containsOnly(text);
    }

    private static long[] createFullBitmap(int bitCount) {
        BitSet bits = new BitSet();
        bits.set(0, bitCount);
        return bits.toLongArray();
    }
}
