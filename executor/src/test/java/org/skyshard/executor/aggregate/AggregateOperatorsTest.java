package org.skyshard.executor.aggregate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.DataType;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.plan.Aggregate;
import org.skyshard.plan.AggregateCall;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.SortKey;
import org.skyshard.plan.ValueType;
import org.skyshard.plan.Window;
import org.skyshard.plan.WindowCall;

class AggregateOperatorsTest {
    private static final long LARGE_MEMORY_BYTES = 1L << 30;

    @TempDir
    Path spillDirectory;

    static IntStream provideSeeds() {
        return IntStream.range(0, Integer.getInteger("skyshard.seedCount", 60));
    }

    @ParameterizedTest
    @MethodSource("provideSeeds")
    void matchesReferenceWithIdenticalBitsInEveryMode(int seed) {
        Random random = new Random(seed * 7919L);
        List<List<Object>> rows = RandomRows.createRows(random, seed % 10 == 0 ? 6000 : random.nextInt(500));
        List<Integer> keys = new ArrayList<>();
        for (int column : List.of(RandomRows.TEXT, RandomRows.CLUSTER, RandomRows.COARSE_DOUBLE, RandomRows.FLAG)) {
            if (random.nextInt(column == RandomRows.CLUSTER ? 6 : 16) < 4) {
                keys.add(column);
            }
        }
        List<AggregateCall> calls = Stream.generate(() -> RandomRows.createCall(random))
                .limit(random.nextInt(keys.isEmpty() ? 1 : 0, 12))
                .toList();
        Aggregate aggregate =
                Aggregate.newBuilder().addAllKeyColumns(keys).addAllCalls(calls).build();
        OperatorHarness harness = new OperatorHarness(spillDirectory, LARGE_MEMORY_BYTES, random);

        List<List<Object>> complete = runComplete(harness, RandomRows.TYPES, aggregate, rows, -1);

        Map<List<Object>, List<List<Object>>> groups = groupRows(rows, keys);
        assertThat(complete).hasSize(groups.size());
        for (List<Object> result : complete) {
            List<List<Object>> groupRows = groups.remove(result.subList(0, keys.size()));
            for (int call = 0; call < calls.size(); call++) {
                ReferenceAggregates.assertResult(calls.get(call), groupRows, result.get(keys.size() + call));
            }
        }
        assertSameRows(runPartialAndFinal(harness, RandomRows.TYPES, aggregate, rows, random), complete);
        if (keys.contains(RandomRows.CLUSTER)) {
            Aggregate clustered =
                    aggregate.toBuilder().setClusteredColumn(RandomRows.CLUSTER).build();
            assertSameRows(runComplete(harness, RandomRows.TYPES, clustered, rows, RandomRows.CLUSTER), complete);
            assertSameRows(runComplete(harness, RandomRows.TYPES, clustered, rows, -1), complete);
        }
    }

    @ParameterizedTest
    @MethodSource("provideSeeds")
    void computesStatisticsWithIdenticalBitsInEveryMode(int seed) {
        Random random = new Random(seed * 7919L);
        boolean spills = seed % 15 == 0;
        List<List<Object>> rows = RandomRows.createRows(random, spills ? 10_000 : random.nextInt(500));
        rows.forEach(row -> row.set(RandomRows.COARSE_DOUBLE, random.nextInt(1, 40) / 7.0));
        Aggregate.Builder aggregate = Aggregate.newBuilder()
                .addKeyColumns(spills ? RandomRows.FLAG : RandomRows.CLUSTER)
                .addAllCalls(RandomRows.createStatisticCalls(random));
        OperatorHarness unlimited = new OperatorHarness(spillDirectory, LARGE_MEMORY_BYTES, random);
        OperatorHarness limited = new OperatorHarness(spillDirectory, 200_000, random);

        List<List<Object>> expected = runComplete(unlimited, RandomRows.TYPES, aggregate.build(), rows, -1);

        assertSameRows(
                runPartialAndFinal(spills ? limited : unlimited, RandomRows.TYPES, aggregate.build(), rows, random),
                expected);
        if (spills) {
            assertThat(limited.getSpillFileCount()).isPositive();
        } else {
            aggregate.setClusteredColumn(RandomRows.CLUSTER);
            assertSameRows(
                    runComplete(unlimited, RandomRows.TYPES, aggregate.build(), rows, RandomRows.CLUSTER), expected);
        }
    }

    @Test
    void spillsClustersThatExceedMemory() {
        List<DataType> types = List.of(DataType.INTEGER, DataType.DOUBLE);
        Random random = new Random(5);
        List<List<Object>> rows = new ArrayList<>();
        int[] clusterSizes = {3, 40_000, 40_000, 200, 1, 40_000};
        for (int cluster = 0; cluster < clusterSizes.length; cluster++) {
            for (int row = 0; row < clusterSizes[cluster]; row++) {
                rows.add(List.of(cluster, random.nextDouble()));
            }
        }
        Aggregate.Builder aggregate = Aggregate.newBuilder()
                .addKeyColumns(0)
                .addCalls(RandomRows.createCall(AggregateFunction.PERCENTILE_CONT, types, List.of(1)).toBuilder()
                        .setFraction(0.5));
        PlanNode.Builder window = OperatorHarness.createInput(types).toBuilder()
                .addOutputTypes(ValueType.BIGINT)
                .addInputs(OperatorHarness.createInput(types))
                .setWindow(Window.newBuilder()
                        .addPartitionColumns(0)
                        .addOrderKeys(SortKey.newBuilder().setColumn(1))
                        .addCalls(WindowCall.newBuilder().setKind(WindowCall.Kind.RANK)));
        OperatorHarness unlimited = new OperatorHarness(spillDirectory, LARGE_MEMORY_BYTES, random);
        List<List<Object>> expectedMedians = runComplete(unlimited, types, aggregate.build(), rows, -1);
        List<List<Object>> expectedRanks = OperatorHarness.toRows(unlimited.createOutput(window.build(), rows, -1));

        OperatorHarness limited = new OperatorHarness(spillDirectory, 200_000, random);
        assertSameRows(
                runComplete(limited, types, aggregate.setClusteredColumn(0).build(), rows, -1), expectedMedians);
        int aggregateFileCount = limited.getSpillFileCount();
        window.getWindowBuilder().setClusteredColumn(0);
        assertSameRows(OperatorHarness.toRows(limited.createOutput(window.build(), rows, -1)), expectedRanks);
        assertThat(aggregateFileCount).isPositive().isLessThan(limited.getSpillFileCount());
    }

    @Test
    void spillsRecursivelyWithIdenticalResults() {
        Random random = new Random(1);
        List<List<Object>> rows = RandomRows.createRows(random, 20_000);
        Aggregate aggregate = Aggregate.newBuilder()
                .addAllKeyColumns(List.of(RandomRows.DECIMAL, RandomRows.TEXT))
                .addAllCalls(Stream.generate(() -> RandomRows.createCall(random))
                        .limit(12)
                        .toList())
                .build();
        rows.forEach(row -> row.set(RandomRows.DECIMAL, BigInteger.valueOf(random.nextInt(2000))));
        OperatorHarness unlimited = new OperatorHarness(spillDirectory, LARGE_MEMORY_BYTES, random);
        OperatorHarness limited = new OperatorHarness(spillDirectory, 200_000, random);

        List<List<Object>> expected = runComplete(unlimited, RandomRows.TYPES, aggregate, rows, -1);

        assertSameRows(runComplete(limited, RandomRows.TYPES, aggregate, rows, -1), expected);
        assertThat(limited.getSpillFileCount()).isGreaterThan(32);
        assertSameRows(runPartialAndFinal(limited, RandomRows.TYPES, aggregate, rows, random), expected);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void finalizesGroupsWhoseValuesExceedMemory(int seed) {
        Random random = new Random(seed * 7919L);
        List<List<Object>> rows = RandomRows.createRows(random, 15_000);
        Aggregate.Builder builder =
                Aggregate.newBuilder().addAllKeyColumns(seed % 2 == 0 ? List.of() : List.of(RandomRows.FLAG));
        for (int column = 0; column < RandomRows.TYPES.size(); column++) {
            boolean numeric = column >= RandomRows.SMALL_INTEGER && column <= RandomRows.DECIMAL;
            AggregateFunction function = numeric && random.nextBoolean()
                    ? AggregateFunction.PERCENTILE_CONT
                    : AggregateFunction.PERCENTILE_DISC;
            builder.addCalls(RandomRows.createCall(function, RandomRows.TYPES, List.of(column)).toBuilder()
                    .setFraction(random.nextDouble())
                    .setDescending(random.nextBoolean())
                    .setDistinct(random.nextInt(3) == 0));
            AggregateCall other = RandomRows.createCall(random);
            builder.addCalls(other.toBuilder().setDistinct(other.getArgumentColumnsCount() > 0 && column % 3 != 0));
        }
        OperatorHarness unlimited = new OperatorHarness(spillDirectory, LARGE_MEMORY_BYTES, random);
        OperatorHarness limited = new OperatorHarness(spillDirectory, 100_000, random);

        List<List<Object>> expected = runComplete(unlimited, RandomRows.TYPES, builder.build(), rows, -1);

        assertSameRows(runPartialAndFinal(limited, RandomRows.TYPES, builder.build(), rows, random), expected);
        assertThat(limited.getSpillFileCount()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void carriesBetweenLimbs(boolean grouped) {
        List<DataType> types = List.of(DataType.DOUBLE);
        List<List<Object>> rows = Collections.nCopies(30_000, List.of(-Math.nextDown(0x1p25)));
        Aggregate aggregate = Aggregate.newBuilder()
                .addAllKeyColumns(grouped ? List.of(0) : List.of())
                .addCalls(RandomRows.createCall(AggregateFunction.AVG, types, List.of(0)))
                .addCalls(RandomRows.createCall(AggregateFunction.VAR_SAMP, types, List.of(0)))
                .build();
        Random random = new Random(2);
        OperatorHarness harness = new OperatorHarness(spillDirectory, LARGE_MEMORY_BYTES, random);

        assertThat(runComplete(harness, types, aggregate, rows, -1).getFirst()).endsWith(-Math.nextDown(0x1p25), 0.0);
        assertThat(runPartialAndFinal(harness, types, aggregate, rows, random).getFirst())
                .endsWith(-Math.nextDown(0x1p25), 0.0);
    }

    /** The first batch decides whether a count adds its valid rows or subtracts its NULLs from the shared counts. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsValuesWhoseShareOfNullsChanges(boolean startsWithNulls) {
        List<DataType> types = List.of(DataType.INTEGER, DataType.DOUBLE);
        List<List<Object>> rows = IntStream.range(0, 60_000)
                .mapToObj(row -> Arrays.<Object>asList(
                        row % 2, (row % 10 < 8) == (row < 30_000 == startsWithNulls) ? null : 1.0))
                .toList();
        Aggregate aggregate = Aggregate.newBuilder()
                .addKeyColumns(0)
                .addCalls(RandomRows.createCall(AggregateFunction.COUNT, types, List.of(1)))
                .build();
        OperatorHarness harness = new OperatorHarness(spillDirectory, LARGE_MEMORY_BYTES, new Random(2));

        assertThat(runComplete(harness, types, aggregate, rows, -1))
                .containsExactlyInAnyOrder(List.of(0, 15_000L), List.of(1, 15_000L));
    }

    @Test
    void roundsVarianceOfManyRowsCorrectly() {
        Random random = new Random(3);
        List<DataType> types = List.of(DataType.DOUBLE);
        List<List<Object>> rows = Stream.generate(() -> List.<Object>of(200 + random.nextGaussian() * 1.4e-5))
                .limit(100_000)
                .toList();
        AggregateCall call = RandomRows.createCall(AggregateFunction.VAR_SAMP, types, List.of(0));
        OperatorHarness harness = new OperatorHarness(spillDirectory, LARGE_MEMORY_BYTES, random);

        Aggregate aggregate = Aggregate.newBuilder().addCalls(call).build();
        List<List<Object>> result = runPartialAndFinal(harness, types, aggregate, rows, random);

        ReferenceAggregates.assertResult(call, rows, result.getFirst().getFirst());
    }

    @ParameterizedTest
    @ValueSource(ints = {60, 130, 300, 700})
    void roundsCorrectlyAtAndBesideTies(int tailExponent) {
        Random random = new Random(tailExponent);
        List<DataType> types = List.of(DataType.INTEGER, DataType.DOUBLE);
        List<List<Object>> rows = new ArrayList<>();
        for (int group = 0; group < 300; group++) {
            // The sum, or in even groups the mean of the five values, is halfway between two doubles but for the tail.
            double value = random.nextGaussian() * 1000;
            int factor = group % 2 == 0 ? 5 : 1;
            double tail = Math.scalb(random.nextInt(3) - 1.0, -tailExponent);
            for (double addend : List.of(value, value * (factor - 1), Math.ulp(value) / 2 * factor, tail, 0.0)) {
                rows.add(List.of(group, addend));
            }
        }
        Aggregate aggregate = Aggregate.newBuilder()
                .addKeyColumns(0)
                .addCalls(RandomRows.createCall(AggregateFunction.SUM, types, List.of(1)))
                .addCalls(RandomRows.createCall(AggregateFunction.AVG, types, List.of(1)))
                .build();
        OperatorHarness harness = new OperatorHarness(spillDirectory, LARGE_MEMORY_BYTES, random);

        List<List<Object>> results = runComplete(harness, types, aggregate, rows, -1);

        Map<List<Object>, List<List<Object>>> groups = groupRows(rows, List.of(0));
        assertThat(results).hasSize(groups.size());
        for (List<Object> result : results) {
            ReferenceAggregates.assertResult(aggregate.getCalls(0), groups.get(result.subList(0, 1)), result.get(1));
            ReferenceAggregates.assertResult(aggregate.getCalls(1), groups.get(result.subList(0, 1)), result.get(2));
        }
    }

    @Test
    void rejectsDecimalSumOverflow() {
        List<DataType> types = List.of(DataType.DECIMAL);
        List<List<Object>> rows = Collections.nCopies(10, List.of(BigInteger.TEN.pow(37)));
        Aggregate aggregate = Aggregate.newBuilder()
                .addCalls(RandomRows.createCall(AggregateFunction.SUM, types, List.of(0)))
                .build();
        OperatorHarness harness = new OperatorHarness(spillDirectory, LARGE_MEMORY_BYTES, new Random(4));

        assertThatThrownBy(() -> runComplete(harness, types, aggregate, rows, -1))
                .hasMessageContaining("SUM overflows DECIMAL");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void findsPercentilesInSeveralPasses(int seed) {
        Random random = new Random(seed * 7919L);
        int column = RandomRows.SMALL_INTEGER + seed % 5;
        List<DataType> types = List.of(RandomRows.TYPES.get(column), DataType.DOUBLE, DataType.DOUBLE);
        List<List<Object>> rows = RandomRows.createRows(random, 50_000).stream()
                .map(row -> Arrays.asList(row.get(column), null, null))
                .toList();
        AggregateCall parameters = AggregateCall.newBuilder()
                .setFraction(List.of(0.5, 0.0, 0.375, 1.0).get(seed % 4))
                .setDescending(seed % 3 == 0)
                .build();
        OperatorHarness harness = new OperatorHarness(spillDirectory, LARGE_MEMORY_BYTES, random);
        List<Object> results = List.of();
        Aggregate.Builder aggregate = Aggregate.newBuilder();
        for (int pass = 0; pass < 3; pass++) {
            aggregate.clearCalls();
            for (AggregateFunction function : pass < 2
                    ? List.of(AggregateFunction.PERCENTILE_LOWER_BOUND, AggregateFunction.PERCENTILE_UPPER_BOUND)
                    : List.of(AggregateFunction.PERCENTILE_CONT, AggregateFunction.PERCENTILE_DISC)) {
                List<Integer> arguments = pass == 0 ? List.of(0) : List.of(0, 1, 2);
                aggregate.addCalls(RandomRows.createCall(function, types, arguments).toBuilder()
                        .mergeFrom(parameters));
            }
            results = runPartialAndFinal(harness, types, aggregate.build(), rows, random)
                    .getFirst();
            for (List<Object> row : rows) {
                row.set(1, results.get(0));
                row.set(2, pass < 2 ? results.get(1) : null);
            }
        }
        for (int index = 0; index < 2; index++) {
            AggregateCall call = aggregate.getCalls(index).toBuilder()
                    .clearArgumentColumns()
                    .addArgumentColumns(0)
                    .build();
            ReferenceAggregates.assertResult(call, rows, results.get(index));
        }
    }

    private static void assertSameRows(List<List<Object>> actual, List<List<Object>> expected) {
        assertThat(actual).hasSameSizeAs(expected);
        Set<List<Object>> missing = new HashSet<>(expected);
        actual.forEach(missing::remove);
        assertThat(missing).isEmpty();
    }

    private static Map<List<Object>, List<List<Object>>> groupRows(List<List<Object>> rows, List<Integer> keys) {
        Map<List<Object>, List<List<Object>>> groups = new HashMap<>();
        if (keys.isEmpty()) {
            groups.put(List.of(), new ArrayList<>());
        }
        for (List<Object> row : rows) {
            groups.computeIfAbsent(ReferenceAggregates.projectRow(row, keys), _ -> new ArrayList<>())
                    .add(row);
        }
        return groups;
    }

    private static List<List<Object>> runComplete(
            OperatorHarness harness,
            List<DataType> types,
            Aggregate aggregate,
            List<List<Object>> rows,
            int runColumn) {
        PlanNode node = createNode(OperatorHarness.createInput(types), aggregate, Aggregate.Mode.COMPLETE);
        return OperatorHarness.toRows(harness.createOutput(node, rows, runColumn));
    }

    private static List<List<Object>> runPartialAndFinal(
            OperatorHarness harness,
            List<DataType> types,
            Aggregate aggregate,
            List<List<Object>> rows,
            Random random) {
        List<List<Object>> shuffled = new ArrayList<>(rows);
        Collections.shuffle(shuffled, random);
        PlanNode partial = createNode(OperatorHarness.createInput(types), aggregate, Aggregate.Mode.PARTIAL);
        List<RowBatch> states = new ArrayList<>();
        for (int part = 0; part < 3; part++) {
            List<List<Object>> partRows = shuffled.subList(part * rows.size() / 3, (part + 1) * rows.size() / 3);
            harness.createOutput(partial, partRows, -1).forEach(batch -> states.add(new PlainRowBatch(batch)));
        }
        Collections.shuffle(states, random);
        Aggregate merge = aggregate.toBuilder()
                .clearKeyColumns()
                .addAllKeyColumns(IntStream.range(0, aggregate.getKeyColumnsCount())
                        .boxed()
                        .toList())
                .build();
        return OperatorHarness.toRows(harness.createOutput(createNode(partial, merge, Aggregate.Mode.FINAL), states));
    }

    private static PlanNode createNode(PlanNode input, Aggregate aggregate, Aggregate.Mode mode) {
        PlanNode.Builder node = PlanNode.newBuilder()
                .addInputs(input)
                .setAggregate(aggregate.toBuilder().setMode(mode));
        aggregate.getKeyColumnsList().forEach(column -> node.addOutputTypes(input.getOutputTypes(column)));
        for (AggregateCall call : aggregate.getCallsList()) {
            node.addOutputTypes(mode == Aggregate.Mode.PARTIAL ? ValueType.BINARY : call.getResultType());
        }
        return node.build();
    }
}
