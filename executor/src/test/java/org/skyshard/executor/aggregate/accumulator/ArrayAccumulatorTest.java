package org.skyshard.executor.aggregate.accumulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.state.StateWriter;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.PlainRowBatch;

class ArrayAccumulatorTest {
    /** A spill holds the group's columns, its state, that state's copy in a partition's buffer, and two copies as a frame. */
    @Test
    void countsTheCopiesThatASpillMakesOfItsLargestGroup() {
        int columnCount = 16;
        ArrayAccumulator accumulator =
                new ArrayAccumulator(Collections.nCopies(columnCount, DataType.DOUBLE), List.of());
        accumulator.resize(1);
        Batch batch = new Batch(1024, Collections.nCopies(columnCount, new DoubleColumn(new double[1024])));
        InputRows rows = InputRows.createForRuns(new PlainRowBatch(batch));
        try (ArrayLease lease = new ArrayLease()) {
            accumulator.addRows(
                    batch.columns(),
                    rows,
                    Grouping.createSingleGroup(batch.rowCount()),
                    rows.createValidBitmap(lease),
                    lease);
        }
        StateWriter state = new StateWriter();

        accumulator.writeState(0, state);

        assertThat(accumulator.getRetainedBytes()).isGreaterThan(5L * state.getByteCount());
    }
}
