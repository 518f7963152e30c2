package org.skyshard.executor.window;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.executor.aggregate.OperatorHarness;
import org.skyshard.executor.aggregate.RandomRows;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.Literal;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.SortKey;
import org.skyshard.plan.Window;
import org.skyshard.plan.WindowCall;

class WideWindowTest {
    private static final List<DataType> TYPES = Collections.nCopies(1000, DataType.INTEGER);
    private static final int ROW_COUNT = 16_000;
    private static final int PRECEDING_ROW_COUNT = 12_000;
    private static final long MEMORY_LIMIT_BYTES = 64 << 20;

    @TempDir
    Path spillDirectory;

    /** Column 0 is the partition, and column 1 the order key. */
    @ParameterizedTest
    @ValueSource(ints = {1, 100, 3500, ROW_COUNT})
    void evaluatesWideRowsWithinTheMemoryLimit(int partitionRowCount) {
        List<List<Object>> rows = new ArrayList<>();
        Map<Object, Object> expectedMinimums = new HashMap<>();
        for (int index = 0; index < ROW_COUNT; index++) {
            List<Object> row = new ArrayList<>(Collections.nCopies(TYPES.size(), index));
            row.set(0, index / partitionRowCount);
            rows.add(row);
            expectedMinimums.put(index, index - Math.min(index % partitionRowCount, PRECEDING_ROW_COUNT));
        }
        WindowCall call = WindowCall.newBuilder()
                .setAggregate(RandomRows.createCall(AggregateFunction.MIN, TYPES, List.of(TYPES.size() - 1)))
                .setFrameUnit(WindowCall.FrameUnit.ROWS)
                .setStart(WindowCall.Bound.newBuilder()
                        .setKind(WindowCall.Bound.Kind.PRECEDING)
                        .setOffset(Literal.newBuilder().setLongValue(PRECEDING_ROW_COUNT)))
                .setEnd(WindowCall.Bound.newBuilder().setKind(WindowCall.Bound.Kind.CURRENT_ROW))
                .build();
        PlanNode input = OperatorHarness.createInput(TYPES);
        PlanNode node = input.toBuilder()
                .addInputs(input)
                .addOutputTypes(call.getAggregate().getResultType())
                .setWindow(Window.newBuilder()
                        .addPartitionColumns(0)
                        .addOrderKeys(SortKey.newBuilder().setColumn(1))
                        .addCalls(call))
                .build();
        OperatorHarness harness = new OperatorHarness(spillDirectory, MEMORY_LIMIT_BYTES, new Random(1));

        Map<Object, Object> minimums = new HashMap<>();
        for (Batch batch : harness.createOutput(node, rows, -1)) {
            for (int row = 0; row < batch.rowCount(); row++) {
                assertThat(minimums.put(
                                batch.getColumn(1).getObject(row),
                                batch.getColumn(TYPES.size()).getObject(row)))
                        .isNull();
            }
        }

        assertThat(minimums).isEqualTo(expectedMinimums);
        assertThat(harness.getPeakReservedBytes()).isPositive().isLessThanOrEqualTo(MEMORY_LIMIT_BYTES);
    }
}
