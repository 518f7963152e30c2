package org.skyshard.executor.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchCodec;
import org.skyshard.common.vector.Batches;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.output.OutputPartitioner;
import org.skyshard.executor.spill.SpillTestContext;
import org.skyshard.plan.Aggregate;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.Stage;
import org.skyshard.plan.StageOutput;

class LargeAggregationTest {
    private static final List<DataType> TYPES = List.of(DataType.VARCHAR, DataType.INTEGER);
    private static final int ROW_COUNT = 400_000;

    @TempDir
    Path spillDirectory;

    /** A third of the rows have the NULL key. One VARCHAR operand gives rows the same column kinds as states. */
    @ParameterizedTest
    @ValueSource(longs = {1 << 30, 600_000})
    void passesRareKeysUnaggregatedAndMergesThemWithStates(long memoryBytes) {
        Random random = new Random(11);
        Map<Integer, String> expected = new HashMap<>();
        List<List<Object>> rows = new ArrayList<>();
        for (int row = 0; row < ROW_COUNT; row++) {
            Integer key = random.nextInt(3) == 0 ? null : Integer.valueOf(random.nextInt(200_000) * 10_007);
            String value = "v" + random.nextInt(1000);
            rows.add(Arrays.asList(value, key));
            expected.merge(key, value, Comparators::max);
        }
        Aggregate.Builder aggregate = Aggregate.newBuilder()
                .addKeyColumns(1)
                .addCalls(RandomRows.createCall(AggregateFunction.MAX, TYPES, List.of(0)));
        PlanNode partial = OperatorHarness.createInput(List.of(DataType.INTEGER, DataType.BINARY)).toBuilder()
                .addInputs(OperatorHarness.createInput(TYPES))
                .setAggregate(aggregate.clone().setMode(Aggregate.Mode.PARTIAL).setPartialGroupLimit(1000))
                .build();
        PlanNode merge = OperatorHarness.createInput(TYPES.reversed()).toBuilder()
                .addInputs(partial)
                .setAggregate(aggregate.setMode(Aggregate.Mode.FINAL).setKeyColumns(0, 0))
                .build();
        Stage stage = Stage.newBuilder()
                .setRoot(partial)
                .setOutput(StageOutput.newBuilder()
                        .setKind(StageOutput.Kind.HASH)
                        .setPartitionCount(3)
                        .addKeyColumns(0))
                .build();

        SpillTestContext context = new SpillTestContext(spillDirectory, memoryBytes);
        List<Batch> exchanged = new ArrayList<>();
        try (Operator output = new OutputPartitioner(
                        stage,
                        null,
                        context,
                        (_, batch) -> exchanged.add(BatchCodec.decode(BatchCodec.encode(batch))));
                Operator operator = AggregateOperators.create(partial, context, output)) {
            Lists.partition(rows, Batch.TARGET_ROW_COUNT)
                    .forEach(part -> operator.consume(new PlainRowBatch(Batches.fromRows(TYPES, part))));
            operator.flush();
        }
        context.verifyResourcesReleased();
        List<List<Object>> exchangedRows = OperatorHarness.toRows(exchanged);
        assertThat(exchangedRows.stream().filter(row -> row.size() == 3).count())
                .as("unaggregated rows")
                .isGreaterThan(ROW_COUNT / 2);
        assertThat(exchangedRows.stream().filter(row -> row.getFirst() == null).count())
                .as("rows of the frequent key")
                .isLessThan(10);

        OperatorHarness harness = new OperatorHarness(spillDirectory, memoryBytes, random);
        List<List<Object>> results = OperatorHarness.toRows(harness.createOutput(
                merge, exchanged.stream().<RowBatch>map(PlainRowBatch::new).toList()));
        for (List<Object> result : results) {
            assertThat(result.get(1)).isEqualTo(expected.remove((Integer) result.getFirst()));
        }
        assertThat(expected).isEmpty();
        assertThat(harness.getSpillFileCount() > 0).isEqualTo(memoryBytes < 1 << 20);
    }
}
