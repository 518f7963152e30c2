package org.skyshard.executor.output;

import static org.assertj.core.api.Assertions.assertThat;
import static org.skyshard.executor.spill.TestRows.ALL_TYPES;

import com.google.common.collect.Lists;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Batches;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.spill.SpillTestContext;
import org.skyshard.executor.spill.TestRows;
import org.skyshard.plan.SortKey;
import org.skyshard.plan.Stage;
import org.skyshard.plan.StageOutput;

class OutputPartitionerTest {
    private static final List<List<Object>> ROWS = TestRows.createRows(new Random(1), ALL_TYPES, 20_000, 500);

    @TempDir
    Path directory;

    @Test
    void gathersInOrder() {
        assertThat(partitionRows(StageOutput.newBuilder().setPartitionCount(1), List.of())
                        .get(0))
                .isEqualTo(ROWS);
    }

    @Test
    void dividesLargeBatches() {
        List<DataType> types = List.of(DataType.INTEGER);
        List<List<Object>> rows =
                IntStream.range(0, 40_000).mapToObj(List::<Object>of).toList();
        List<List<List<Object>>> batches = new ArrayList<>();
        try (Operator operator = new OutputPartitioner(
                Stage.newBuilder().setRoot(TestRows.createNode(types)).build(),
                null,
                new SpillTestContext(directory, 400_000),
                (_, batch) -> batches.add(Batches.toRows(batch)))) {
            operator.consume(new PlainRowBatch(Batches.fromRows(types, rows)));
            operator.flush();
        }
        assertThat(batches).isEqualTo(Lists.partition(rows, 16_384));
    }

    @Test
    void keepsNoMoreRowsThanItsMemoryBudgetAllows() {
        List<DataType> types = Collections.nCopies(500, DataType.BIGINT);
        List<List<Object>> rows = Collections.nCopies(10, Collections.nCopies(types.size(), 1L));
        long rowBytes = (long) Long.BYTES * types.size();
        SpillTestContext context = new SpillTestContext(directory, 400_000);
        AtomicLong pendingBytes = new AtomicLong();
        try (Operator operator = new OutputPartitioner(
                Stage.newBuilder().setRoot(TestRows.createNode(types)).build(),
                null,
                context,
                (_, batch) -> pendingBytes.addAndGet(-rowBytes * batch.rowCount()))) {
            for (int index = 0; index < 100; index++) {
                pendingBytes.addAndGet(rowBytes * rows.size());
                operator.consume(new PlainRowBatch(Batches.fromRows(types, rows)));
                assertThat(pendingBytes.get())
                        .isLessThanOrEqualTo(context.getMemory().getReservedBytes())
                        .isLessThan(400_000);
            }
            operator.flush();
        }
        assertThat(pendingBytes).hasValue(0);
        context.verifyResourcesReleased();
    }

    @Test
    void sendsEqualKeysToOnePartition() {
        Map<Integer, List<List<Object>>> partitions = partitionRows(
                StageOutput.newBuilder()
                        .setKind(StageOutput.Kind.HASH)
                        .setPartitionCount(7)
                        .addKeyColumns(5),
                List.of());
        Map<Object, Integer> owners = new HashMap<>();
        partitions.forEach((partition, rows) -> rows.forEach(row ->
                assertThat(owners.computeIfAbsent(row.get(5), _ -> partition)).isEqualTo(partition)));
        assertThat(partitions).hasSize(7);
    }

    @Test
    void ordersRangesBySortKeys() {
        SortKey key = SortKey.newBuilder().setColumn(4).setDescending(true).build();
        Batch sample = Batches.fromRows(
                List.of(DataType.DOUBLE),
                ROWS.stream().limit(300).map(row -> row.subList(4, 5)).toList());
        Map<Integer, List<List<Object>>> partitions = partitionRows(
                StageOutput.newBuilder()
                        .setKind(StageOutput.Kind.RANGE)
                        .setPartitionCount(5)
                        .addSortKeys(key),
                List.of(sample));
        Comparator<List<Object>> comparator = TestRows.createComparator(List.of(key));
        assertThat(partitions.values()).hasSize(5).allMatch(rows -> rows.size() > ROWS.size() / 10);
        assertThat(partitions.values().stream().flatMap(rows -> rows.stream().sorted(comparator)))
                .isSortedAccordingTo(comparator);
    }

    private Map<Integer, List<List<Object>>> partitionRows(StageOutput.Builder output, List<Batch> sample) {
        SpillTestContext context = new SpillTestContext(directory, 400_000);
        context.inputs.put(0, sample);
        Map<Integer, List<List<Object>>> partitions = new TreeMap<>();
        Stage stage = Stage.newBuilder()
                .setKind(Stage.Kind.CHUNKS)
                .setRoot(TestRows.createNode(ALL_TYPES))
                .setOutput(output)
                .build();
        try (Operator operator = new OutputPartitioner(
                stage,
                stage.getOutput().getKind() == StageOutput.Kind.RANGE ? new RangeBoundaries(stage, context) : null,
                context,
                (partition, batch) -> partitions
                        .computeIfAbsent(partition, _ -> new ArrayList<>())
                        .addAll(Batches.toRows(batch)))) {
            TestRows.pushRows(new Random(2), ALL_TYPES, ROWS, operator);
            operator.finishUnit();
            operator.flush();
        }
        context.verifyResourcesReleased();
        assertThat(TestRows.countRows(
                        partitions.values().stream().flatMap(List::stream).toList()))
                .isEqualTo(TestRows.countRows(ROWS));
        return partitions;
    }
}
