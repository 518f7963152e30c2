package org.skyshard.executor.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Batches;
import org.skyshard.executor.expand.ExpandOperator;
import org.skyshard.executor.operator.ForwardingOperator;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.spill.SpillTestContext;
import org.skyshard.executor.spill.TestRows;
import org.skyshard.plan.Aggregate;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.Expand;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.Project;
import org.skyshard.plan.ValueType;

class StateCombinerTest {
    private static final List<DataType> ROW_TYPES = List.of(DataType.INTEGER, DataType.INTEGER);
    private static final List<DataType> STATE_TYPES = List.of(DataType.INTEGER, DataType.BINARY);
    private static final List<DataType> RESULT_TYPES = List.of(DataType.INTEGER, DataType.BIGINT);

    @ParameterizedTest
    @ValueSource(longs = {1 << 30, 0})
    void emitsOneStateForEachKeyUnlessMemoryIsExhausted(long memoryBytes, @TempDir Path spillDirectory) {
        Random random = new Random(5);
        List<List<Object>> rows = new ArrayList<>();
        Map<Object, Long> expected = new HashMap<>();
        for (int index = 0; index < 100_000; index++) {
            rows.add(List.of(random.nextInt(10), random.nextInt()));
            rows.getLast().forEach(key -> expected.merge(key, 1L, Long::sum));
        }
        Aggregate.Builder count = Aggregate.newBuilder()
                .addKeyColumns(0)
                .addCalls(RandomRows.createCall(AggregateFunction.COUNT, ROW_TYPES, List.of()));
        PlanNode partial = TestRows.createNode(List.of(DataType.INTEGER, DataType.INTEGER, DataType.BINARY))
                .addInputs(TestRows.createNode(ROW_TYPES))
                .setAggregate(count.clone().addKeyColumns(1).setMode(Aggregate.Mode.PARTIAL))
                .build();
        PlanNode expand = TestRows.createNode(STATE_TYPES)
                .addInputs(partial)
                .setExpand(Expand.newBuilder().addProjections(projectKey(0)).addProjections(projectKey(1)))
                .build();
        PlanNode merge = TestRows.createNode(RESULT_TYPES)
                .addInputs(expand)
                .setAggregate(count.setMode(Aggregate.Mode.FINAL))
                .build();

        SpillTestContext context = new SpillTestContext(spillDirectory, memoryBytes);
        TestRows.Collector results = new TestRows.Collector(RESULT_TYPES);
        try (Operator finalAggregate =
                        AggregateOperators.create(merge, new SpillTestContext(spillDirectory, 1 << 30), results);
                RowCounter states = new RowCounter(finalAggregate);
                Operator combiner = new StateCombiner(expand, context, states);
                Operator operator =
                        AggregateOperators.create(partial, context, ExpandOperator.create(expand, context, combiner))) {
            Lists.partition(rows, Batch.TARGET_ROW_COUNT)
                    .forEach(part -> operator.consume(new PlainRowBatch(Batches.fromRows(ROW_TYPES, part))));
            operator.flush();
            finalAggregate.finishUnit();
            assertThat(states.rowCount == expected.size()).isEqualTo(memoryBytes > 0);
        }
        context.verifyResourcesReleased();
        for (List<Object> result : results.takeRows()) {
            assertThat(result.get(1)).isEqualTo(expected.remove(result.getFirst()));
        }
        assertThat(expected).isEmpty();
    }

    private static Project projectKey(int keyColumn) {
        return Project.newBuilder()
                .addExpressions(TestRows.createColumn(keyColumn, ValueType.INTEGER))
                .addExpressions(TestRows.createColumn(2, ValueType.BINARY))
                .build();
    }

    private static final class RowCounter extends ForwardingOperator {
        private long rowCount;

        RowCounter(Operator downstream) {
            super(downstream);
        }

        @Override
        public void consume(RowBatch batch) {
            rowCount += batch.getSelection().getCount();
            downstream.consume(batch);
        }
    }
}
