package org.skyshard.executor.window;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.DataType;
import org.skyshard.executor.aggregate.OperatorHarness;
import org.skyshard.executor.aggregate.RandomRows;
import org.skyshard.executor.aggregate.ReferenceAggregates;
import org.skyshard.executor.aggregate.range.RangeAggregator;
import org.skyshard.plan.AggregateCall;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.Literal;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.SortKey;
import org.skyshard.plan.ValueType;
import org.skyshard.plan.Window;
import org.skyshard.plan.WindowCall;

class WindowOperatorsTest {
    private static final List<DataType> TYPES = Stream.concat(RandomRows.TYPES.stream(), Stream.of(DataType.INTEGER))
            .toList();
    private static final int UNIQUE_COLUMN = RandomRows.TYPES.size();

    @TempDir
    Path spillDirectory;

    static IntStream provideSeeds() {
        return IntStream.range(0, Integer.getInteger("skyshard.seedCount", 80));
    }

    static IntStream provideFewSeeds() {
        return provideSeeds().filter(seed -> seed % 20 == 0);
    }

    @ParameterizedTest
    @MethodSource("provideSeeds")
    void matchesReference(int seed) {
        Random random = new Random(seed * 7919L);
        List<List<Object>> rows = createRows(random, random.nextInt(70));
        Window window = createWindow(random);
        OperatorHarness harness = new OperatorHarness(spillDirectory, 1L << 30, random);

        List<List<Object>> output = runWindow(harness, window, rows, -1);

        assertThat(output.stream().map(row -> row.subList(0, TYPES.size()))).containsExactlyInAnyOrderElementsOf(rows);
        Map<List<Object>, List<List<Object>>> partitions = new HashMap<>();
        for (List<Object> row : output) {
            List<Object> key = ReferenceAggregates.projectRow(row, window.getPartitionColumnsList());
            partitions.computeIfAbsent(key, _ -> new ArrayList<>()).add(row);
        }
        for (List<List<Object>> partition : partitions.values()) {
            partition.sort((left, right) -> ReferenceWindow.compareRows(window.getOrderKeysList(), left, right));
            ReferenceWindow reference = new ReferenceWindow(partition, window.getOrderKeysList());
            for (int index = 0; index < partition.size(); index++) {
                for (int call = 0; call < window.getCallsCount(); call++) {
                    reference.assertResult(
                            window.getCalls(call), index, partition.get(index).get(TYPES.size() + call));
                }
            }
        }
        assertClusteredOutput(harness, window, rows, output);
    }

    @ParameterizedTest
    @MethodSource("provideFewSeeds")
    void givesIdenticalResultsForManyBatchesInLimitedMemory(int seed) {
        Random random = new Random(seed * 7919L);
        List<List<Object>> rows = createRows(random, 22_000);
        Window.Builder builder = createWindow(random).toBuilder();
        // Every other seed has partitions above the row limit, and every kind of call that its order allows.
        if (seed % 40 == 0) {
            List<Integer> orderColumns = seed % 80 == 0 ? List.of(RandomRows.SMALL_INTEGER) : List.of(UNIQUE_COLUMN);
            builder.clear()
                    .addPartitionColumns(RandomRows.FLAG)
                    .addOrderKeys(SortKey.newBuilder().setColumn(orderColumns.getFirst()));
            rows = rows.stream()
                    .map(row -> replaceValue(row, RandomRows.FLAG, random.nextInt(8) != 0))
                    .toList();
            Stream.generate(() -> createCall(random, orderColumns))
                    .limit(seed % 80 == 0 ? 24 : 60)
                    .forEach(builder::addCalls);
        }
        // The frames of percentiles and DISTINCT take quadratic time.
        List<WindowCall> calls = builder.getCallsList().stream()
                .filter(call -> !call.getAggregate().getDistinct())
                .filter(call -> !call.getAggregate().getFunction().name().startsWith("PERCENTILE"))
                .toList();
        Window window = builder.clearCalls().addAllCalls(calls).build();
        OperatorHarness unlimited = new OperatorHarness(spillDirectory, 1L << 30, random);
        OperatorHarness limited = new OperatorHarness(
                spillDirectory,
                window.getOrderKeysList().stream().anyMatch(key -> key.getColumn() == UNIQUE_COLUMN)
                        ? 2 << 20
                        : 14 << 20,
                random);

        List<List<Object>> expected = runWindow(unlimited, window, rows, -1);

        assertThat(runWindow(limited, window, rows, -1)).isEqualTo(expected);

        assertClusteredOutput(unlimited, window, rows, expected);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void givesIdenticalResultsForFramesThatExceedTheMemory(int seed) {
        Random random = new Random(seed);
        List<List<Object>> rows = createRows(random, 18_000);
        int orderColumn = seed % 2 == 0 ? RandomRows.SMALL_INTEGER : UNIQUE_COLUMN;
        Window.Builder window = Window.newBuilder()
                .addOrderKeys(SortKey.newBuilder().setColumn(orderColumn).setDescending(seed >= 2));
        // An offset that varies by row needs the whole partition.
        window.addCallsBuilder()
                .setKind(WindowCall.Kind.LAG)
                .addAllArgumentColumns(List.of(UNIQUE_COLUMN, UNIQUE_COLUMN, TYPES.indexOf(DataType.BIGINT)));
        while (window.getCallsCount() < 25) {
            WindowCall.Builder call = createCall(random, List.of(orderColumn)).toBuilder();
            boolean countsRows = orderColumn == UNIQUE_COLUMN || call.getFrameUnit() == WindowCall.FrameUnit.ROWS;
            for (WindowCall.Bound.Builder bound : List.of(call.getStartBuilder(), call.getEndBuilder())) {
                if (countsRows && bound.getOffset().hasLongValue() && random.nextBoolean()) {
                    bound.getOffsetBuilder().setLongValue(random.nextInt(9000));
                }
            }
            boolean hasFewFrames = !countsRows && call.getExclusionValue() % 2 == 0;
            if (hasFewFrames || new RangeAggregator(call.getAggregate()).isCombinable()) {
                window.addCalls(call);
            }
        }

        List<List<Object>> expected =
                runWindow(new OperatorHarness(spillDirectory, 1L << 30, random), window.build(), rows, -1);

        assertThat(runWindow(new OperatorHarness(spillDirectory, 2 << 20, random), window.build(), rows, -1))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void givesIdenticalStatisticsOfSpilledFrames(int seed) {
        Random random = new Random(seed);
        List<List<Object>> rows = createRows(random, 18_000).stream()
                .map(row -> replaceValue(row, RandomRows.COARSE_DOUBLE, random.nextInt(1, 40) / 7.0))
                .toList();
        Window.Builder window =
                Window.newBuilder().addOrderKeys(SortKey.newBuilder().setColumn(RandomRows.SMALL_INTEGER));
        for (AggregateCall call : RandomRows.createStatisticCalls(random)) {
            window.addCallsBuilder()
                    .setAggregate(call)
                    .setFrameUnit(WindowCall.FrameUnit.RANGE)
                    .setEnd(createBound(random, WindowCall.Bound.Kind.CURRENT_ROW_VALUE));
        }
        OperatorHarness limited = new OperatorHarness(spillDirectory, 2 << 20, random);

        List<List<Object>> expected =
                runWindow(new OperatorHarness(spillDirectory, 1L << 30, random), window.build(), rows, -1);

        assertThat(runWindow(limited, window.build(), rows, -1)).isEqualTo(expected);
        assertThat(limited.getSpillFileCount()).isPositive();
    }

    /** With these magnitudes, the sums of one row take about a kilobyte. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void givesIdenticalMomentsInBlocksWhenTheirSumsAreRefusedMemory(int seed) {
        Random random = new Random(seed);
        List<List<Object>> rows = createRows(random, 9000).stream()
                .map(row -> replaceValue(
                        row, RandomRows.FIRST_DOUBLE, random.nextGaussian() * Math.pow(10, random.nextInt(-70, 70))))
                .toList();
        Window.Builder window =
                Window.newBuilder().addOrderKeys(SortKey.newBuilder().setColumn(UNIQUE_COLUMN));
        if (seed % 2 == 0) {
            window.addPartitionColumns(seed == 0 ? RandomRows.CLUSTER : RandomRows.FLAG);
        }
        for (int index = 0; index < 8; index++) {
            WindowCall.Builder call = createCall(random, List.of(UNIQUE_COLUMN)).toBuilder()
                    .setKind(WindowCall.Kind.AGGREGATE)
                    .clearArgumentColumns()
                    .setAggregate(
                            RandomRows.createCall(AggregateFunction.SKEWNESS, TYPES, List.of(RandomRows.FIRST_DOUBLE)));
            if (index % 2 == 0) {
                call.getStartBuilder().getOffsetBuilder().setLongValue(random.nextInt(3000));
            }
            window.addCalls(call);
        }
        OperatorHarness unlimited = new OperatorHarness(spillDirectory, 1L << 32, random);

        List<List<Object>> expected = runWindow(unlimited, window.build(), rows, -1);

        assertThat(runWindow(new OperatorHarness(spillDirectory, 4 << 20, random), window.build(), rows, -1))
                .isEqualTo(expected);
    }

    @Test
    void shiftsValuesAcrossBlocksThatAreNotInMemory() {
        Random random = new Random(2);
        List<List<Object>> rows = createRows(random, 16_000).stream()
                .map(row -> replaceValue(
                        row, RandomRows.SMALL_INTEGER, random.nextInt(900) == 0 ? row.get(UNIQUE_COLUMN) : null))
                .toList();
        Window.Builder window =
                Window.newBuilder().addOrderKeys(SortKey.newBuilder().setColumn(UNIQUE_COLUMN));
        for (WindowCall.Kind kind : List.of(WindowCall.Kind.LAG, WindowCall.Kind.LEAD)) {
            for (int distance : List.of(1, 3, 5000)) {
                WindowCall.Builder call = WindowCall.newBuilder().setKind(kind).setConstant(distance);
                window.addCalls(call.clone().addArgumentColumns(UNIQUE_COLUMN));
                window.addCalls(
                        call.addArgumentColumns(RandomRows.SMALL_INTEGER).setIgnoreNulls(true));
            }
        }

        List<List<Object>> expected =
                runWindow(new OperatorHarness(spillDirectory, 1L << 30, random), window.build(), rows, -1);

        assertThat(runWindow(new OperatorHarness(spillDirectory, 2 << 20, random), window.build(), rows, -1))
                .isEqualTo(expected);
    }

    @Test
    void spillsLargePartitionWithRunningFrames() {
        Random random = new Random(1);
        List<List<Object>> rows = createRows(random, 30_000);
        OperatorHarness harness = new OperatorHarness(spillDirectory, 2 << 20, random);
        WindowCall.Builder call = WindowCall.newBuilder()
                .setAggregate(RandomRows.createCall(AggregateFunction.COUNT, TYPES, List.of(UNIQUE_COLUMN)))
                .setEnd(createBound(random, WindowCall.Bound.Kind.CURRENT_ROW_VALUE));
        Window.Builder window =
                Window.newBuilder().addOrderKeys(SortKey.newBuilder().setColumn(UNIQUE_COLUMN));

        assertThat(runWindow(harness, window.addCalls(call).build(), rows, -1))
                .allMatch(row -> (Long) row.getLast() == (Integer) row.get(UNIQUE_COLUMN) + 1L);
        assertThat(harness.getSpillFileCount()).isPositive();

        call.getAggregateBuilder().setDistinct(true);
        assertThat(runWindow(harness, window.setCalls(0, call).build(), rows, -1))
                .hasSize(rows.size())
                .allMatch(row -> (Long) row.getLast() == (Integer) row.get(UNIQUE_COLUMN) + 1L);
    }

    /** The reference checks a sample of the rows, because it reads every frame. */
    @ParameterizedTest
    @CsvSource({"0, 30000, 100000", "1, 30000, 100000", "2, 14000, 2000000", "3, 14000, 2000000", "4, 3000, 1000000000"
    })
    void computesPercentilesAndDistinctAggregatesOfWideFrames(int seed, int rowCount, long memoryBytes) {
        Random random = new Random(seed);
        List<List<Object>> rows = createRows(random, rowCount);
        int orderColumn = seed == 3 ? RandomRows.SMALL_INTEGER : UNIQUE_COLUMN;
        Window.Builder window =
                Window.newBuilder().addOrderKeys(SortKey.newBuilder().setColumn(orderColumn));
        while (window.getCallsCount() < 12) {
            WindowCall.Builder call = createCall(random, List.of(orderColumn)).toBuilder();
            for (WindowCall.Bound.Builder bound : List.of(call.getStartBuilder(), call.getEndBuilder())) {
                bound.getOffsetBuilder().setLongValue(random.nextInt(orderColumn == UNIQUE_COLUMN ? rowCount / 2 : 3));
            }
            if (call.getFrameUnit() == WindowCall.FrameUnit.GROUPS) {
                // The reference takes quadratic time for one such frame.
                call.setFrameUnit(WindowCall.FrameUnit.RANGE);
            }
            AggregateCall.Builder aggregate = call.getAggregateBuilder();
            boolean isPercentile = aggregate.getFunction().name().startsWith("PERCENTILE");
            if (aggregate.getArgumentColumnsCount() > 0 && (isPercentile || window.getCallsCount() % 3 > 0)) {
                aggregate.setDistinct(!isPercentile || aggregate.getDistinct());
                window.addCalls(call);
            }
        }

        List<List<Object>> output =
                runWindow(new OperatorHarness(spillDirectory, memoryBytes, random), window.build(), rows, -1);

        assertThat(output)
                .isEqualTo(runWindow(new OperatorHarness(spillDirectory, 1L << 30, random), window.build(), rows, -1));
        List<List<Object>> partition = output.stream()
                .sorted((left, right) -> ReferenceWindow.compareRows(window.getOrderKeysList(), left, right))
                .toList();
        ReferenceWindow reference = new ReferenceWindow(partition, window.getOrderKeysList());
        for (int index : List.of(0, random.nextInt(rowCount), random.nextInt(rowCount), rowCount - 1)) {
            for (int call = 0; call < window.getCallsCount(); call++) {
                reference.assertResult(
                        window.getCalls(call), index, partition.get(index).get(TYPES.size() + call));
            }
        }
        assertThat(spillDirectory).isEmptyDirectory();
    }

    private static void assertClusteredOutput(
            OperatorHarness harness, Window window, List<List<Object>> rows, List<List<Object>> expected) {
        if (window.getPartitionColumnsList().contains(RandomRows.CLUSTER)) {
            Window clustered =
                    window.toBuilder().setClusteredColumn(RandomRows.CLUSTER).build();
            assertThat(runWindow(harness, clustered, rows, RandomRows.CLUSTER)).isEqualTo(expected);
            assertThat(runWindow(harness, clustered, rows, -1)).isEqualTo(expected);
        }
    }

    /** Returns the output in the order of the unique column. */
    private static List<List<Object>> runWindow(
            OperatorHarness harness, Window window, List<List<Object>> rows, int runColumn) {
        PlanNode input = OperatorHarness.createInput(TYPES);
        PlanNode.Builder node = input.toBuilder().addInputs(input).setWindow(window);
        for (WindowCall call : window.getCallsList()) {
            node.addOutputTypes(
                    switch (call.getKind()) {
                        case AGGREGATE -> call.getAggregate().getResultType();
                        case ROW_NUMBER, RANK, DENSE_RANK, NTILE -> ValueType.BIGINT;
                        case PERCENT_RANK, CUME_DIST -> ValueType.DOUBLE;
                        default -> input.getOutputTypes(call.getArgumentColumns(0));
                    });
        }
        return OperatorHarness.toRows(harness.createOutput(node.build(), rows, runColumn)).stream()
                .sorted(Comparator.comparing(row -> (Integer) row.get(UNIQUE_COLUMN)))
                .toList();
    }

    private static List<List<Object>> createRows(Random random, int rowCount) {
        List<Integer> uniqueValues =
                new ArrayList<>(IntStream.range(0, rowCount).boxed().toList());
        if (random.nextInt(4) != 0) {
            Collections.shuffle(uniqueValues, random);
        }
        List<List<Object>> rows = new ArrayList<>();
        for (List<Object> row : RandomRows.createRows(random, rowCount)) {
            rows.add(Stream.concat(row.stream(), Stream.of(uniqueValues.get(rows.size())))
                    .toList());
        }
        return rows;
    }

    private static List<Object> replaceValue(List<Object> row, int column, Object value) {
        List<Object> copy = new ArrayList<>(row);
        copy.set(column, value);
        return copy;
    }

    private static Window createWindow(Random random) {
        Window.Builder window = Window.newBuilder();
        if (random.nextInt(5) < 3) {
            window.addPartitionColumns(RandomRows.CLUSTER);
        }
        if (random.nextInt(3) == 0) {
            window.addPartitionColumns(List.of(RandomRows.TEXT, RandomRows.COARSE_DOUBLE, RandomRows.FLAG)
                    .get(random.nextInt(3)));
        }
        List<Integer> columns = List.of(
                        List.<Integer>of(),
                        List.of(RandomRows.SMALL_INTEGER),
                        List.of(RandomRows.COARSE_DOUBLE),
                        List.of(UNIQUE_COLUMN),
                        List.of(RandomRows.TEXT, RandomRows.FLAG),
                        List.of(RandomRows.DECIMAL, UNIQUE_COLUMN),
                        List.of(RandomRows.FIRST_DOUBLE, UNIQUE_COLUMN))
                .get(random.nextInt(7));
        for (int column : columns) {
            window.addOrderKeys(SortKey.newBuilder()
                    .setColumn(column)
                    .setDescending(random.nextBoolean())
                    .setNullsFirst(random.nextBoolean()));
        }
        for (int index = 0; index < 8; index++) {
            window.addCalls(createCall(random, columns));
        }
        return window.build();
    }

    /** Without a total order, only calls whose results do not depend on the order of peers. */
    private static WindowCall createCall(Random random, List<Integer> orderColumns) {
        boolean totalOrder = orderColumns.contains(UNIQUE_COLUMN);
        int kind = totalOrder ? random.nextInt(WindowCall.Kind.NTH_VALUE_VALUE + 1) : random.nextInt(2, 6);
        WindowCall.Builder call = WindowCall.newBuilder()
                .setKindValue(random.nextInt(3) == 0 ? WindowCall.Kind.AGGREGATE_VALUE : kind)
                .setIgnoreNulls(random.nextBoolean())
                .setExclusionValue(random.nextBoolean() ? 0 : random.nextInt(4))
                .setFrameUnitValue(totalOrder ? random.nextInt(3) : 2 * random.nextInt(2));
        boolean shifted = call.getKind() == WindowCall.Kind.LAG || call.getKind() == WindowCall.Kind.LEAD;
        call.setConstant(random.nextInt(shifted ? 0 : 1, 5));
        if (call.getKind() == WindowCall.Kind.AGGREGATE) {
            call.setAggregate(RandomRows.createCall(random));
        } else if (shifted && random.nextBoolean()) {
            call.addArgumentColumns(RandomRows.FIRST_DOUBLE).addArgumentColumns(RandomRows.COARSE_DOUBLE);
        } else {
            call.addArgumentColumns(random.nextInt(TYPES.size()));
        }
        boolean offsetsAllowed = call.getFrameUnit() != WindowCall.FrameUnit.RANGE || orderColumns.size() == 1;
        int start = offsetsAllowed ? random.nextInt(4) : 2 * random.nextInt(2);
        int end = offsetsAllowed ? random.nextInt(Math.max(1, start), 5) : 2 + 2 * random.nextInt(2);
        return call.setStart(createBound(random, start))
                .setEnd(createBound(random, end))
                .build();
    }

    private static WindowCall.Bound createBound(Random random, int kind) {
        return WindowCall.Bound.newBuilder()
                .setKindValue(kind)
                .setOffset(Literal.newBuilder().setLongValue(random.nextInt(6)))
                .build();
    }
}
