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
import org.junit.jupiter.params.provider.CsvSource;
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
    private static final long MEMORY_LIMIT_BYTES = 64 << 20;

    @TempDir
    Path spillDirectory;

    /** Column 0 is the partition, and column 1 the order key. */
    @ParameterizedTest
    @CsvSource({
        "1000, 16000, 1",
        "1000, 16000, 100",
        "1000, 16000, 3500",
        "1000, 16000, 16000",
        "250, 80000, 80000",
        "50, 400000, 400000"
    })
    void evaluatesWideRowsWithinTheMemoryLimit(int columnCount, int rowCount, int partitionRowCount) {
        List<DataType> types = Collections.nCopies(columnCount, DataType.INTEGER);
        int precedingRowCount = rowCount * 3 / 4;
        List<List<Object>> rows = new ArrayList<>();
        Map<Object, Object> expectedMinimums = new HashMap<>();
        for (int index = 0; index < rowCount; index++) {
            List<Object> row = new ArrayList<>(Collections.nCopies(types.size(), index));
            row.set(0, index / partitionRowCount);
            rows.add(row);
            expectedMinimums.put(index, index - Math.min(index % partitionRowCount, precedingRowCount));
        }
        WindowCall call = WindowCall.newBuilder()
                .setAggregate(RandomRows.createCall(AggregateFunction.MIN, types, List.of(types.size() - 1)))
                .setFrameUnit(WindowCall.FrameUnit.ROWS)
                .setStart(WindowCall.Bound.newBuilder()
                        .setKind(WindowCall.Bound.Kind.PRECEDING)
                        .setOffset(Literal.newBuilder().setLongValue(precedingRowCount)))
                .setEnd(WindowCall.Bound.newBuilder().setKind(WindowCall.Bound.Kind.CURRENT_ROW))
                .build();
        PlanNode input = OperatorHarness.createInput(types);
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
                                batch.getColumn(types.size()).getObject(row)))
                        .isNull();
            }
        }

        assertThat(minimums).isEqualTo(expectedMinimums);
        assertThat(harness.getPeakReservedBytes()).isPositive().isLessThanOrEqualTo(MEMORY_LIMIT_BYTES);
    }
}
