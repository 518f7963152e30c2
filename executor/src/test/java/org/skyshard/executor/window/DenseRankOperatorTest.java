package org.skyshard.executor.window;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batches;
import org.skyshard.executor.aggregate.OperatorHarness;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.SortKey;
import org.skyshard.plan.ValueType;
import org.skyshard.plan.Window;
import org.skyshard.plan.WindowCall;

class DenseRankOperatorTest {
    private static final int ROW_COUNT = 160_000;

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"7, false", "160000, false", "7, true", "160000, true"})
    void spillsOnlyAboveTheMemoryLimit(int keyCount, boolean exceedsMemoryLimit) {
        List<List<Object>> rows = IntStream.range(0, ROW_COUNT)
                .mapToObj(index -> List.<Object>of(index * 31 % keyCount))
                .toList();
        PlanNode input = OperatorHarness.createInput(List.of(DataType.INTEGER));
        PlanNode node = input.toBuilder()
                .addInputs(input)
                .addOutputTypes(ValueType.BIGINT)
                .setWindow(Window.newBuilder()
                        .addOrderKeys(SortKey.newBuilder().setColumn(0))
                        .addCalls(WindowCall.newBuilder().setKind(WindowCall.Kind.DENSE_RANK)))
                .build();
        // Creating a spill file in the missing directory fails.
        OperatorHarness harness = exceedsMemoryLimit
                ? new OperatorHarness(directory, 1 << 20, new Random(1))
                : new OperatorHarness(directory.resolve("missing"), 64 << 20, new Random(1));

        assertThat(harness.createOutput(node, rows, -1).stream().flatMap(batch -> Batches.toRows(batch).stream()))
                .hasSize(ROW_COUNT)
                .allMatch(row ->
                        row.get(0) instanceof Integer key && row.get(1) instanceof Long rank && rank == key + 1L);
    }
}
