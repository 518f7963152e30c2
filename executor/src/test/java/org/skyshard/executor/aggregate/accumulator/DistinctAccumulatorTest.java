package org.skyshard.executor.aggregate.accumulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Batches;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.PlainRowBatch;

class DistinctAccumulatorTest {
    private static final int ROW_COUNT = 4000;
    private static final int VALUE_BYTES = 200;

    /** A spill copies one group's state at a time. */
    @Test
    void reservesTheCopiesOfShortStringsOnlyForTheLargestGroup() {
        assertThat(measureRetainedBytes(1) - measureRetainedBytes(100)).isGreaterThan(4L * ROW_COUNT * VALUE_BYTES);
    }

    private static long measureRetainedBytes(int groupCount) {
        List<DataType> types = List.of(DataType.VARCHAR);
        Batch batch = Batches.fromRows(
                types,
                IntStream.range(0, ROW_COUNT)
                        .mapToObj(row -> List.of(row + "x".repeat(VALUE_BYTES)))
                        .toList());
        Accumulator accumulator = new DistinctAccumulator(types, new CountAccumulator());
        accumulator.resize(groupCount);
        InputRows rows = InputRows.createForRuns(new PlainRowBatch(batch));
        int[] groups =
                IntStream.range(0, ROW_COUNT).map(row -> row % groupCount).toArray();
        try (ArrayLease lease = new ArrayLease()) {
            accumulator.addRows(
                    batch.columns(),
                    rows,
                    Grouping.createFromIds(groups, ROW_COUNT),
                    rows.createValidBitmap(lease),
                    lease);
        }
        return accumulator.getRetainedBytes();
    }
}
