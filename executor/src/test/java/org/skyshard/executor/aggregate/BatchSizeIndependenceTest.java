package org.skyshard.executor.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.plan.Aggregate;
import org.skyshard.plan.AggregateCall;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.ValueType;

/** Large batches use packed sums and sums in registers, which must give the same bits as the general path that small batches use. */
class BatchSizeIndependenceTest {
    private static final int ROW_COUNT = 60_000;
    private static final int SMALL_BATCH_ROW_COUNT = 70;
    private static final List<DataType> TYPES =
            List.of(DataType.INTEGER, DataType.REAL, DataType.DOUBLE, DataType.BOOLEAN);

    @TempDir
    Path spillDirectory;

    enum KeyPattern {
        RECURRING_RUNS,
        CLUSTERS,
        ONE_FREQUENT_KEY,
        DRIFTING_KEYS,
        SPARSE_KEYS,
        DISTANT_OUTLIERS;

        int createKey(int row, Random random) {
            return switch (this) {
                case RECURRING_RUNS -> row / 333 % 5;
                case CLUSTERS -> row < 10_000 ? row / 2500 : row < 55_000 ? row / 190 : row / 3;
                case ONE_FREQUENT_KEY -> random.nextInt(3) == 0 ? random.nextInt(40) : 0;
                case DRIFTING_KEYS -> row / 2000 + random.nextInt(20);
                case SPARSE_KEYS -> 100_003 * random.nextInt(50 + row / 500);
                case DISTANT_OUTLIERS -> random.nextInt(5000) == 0 ? random.nextInt() : random.nextInt(30);
            };
        }
    }

    enum Distribution {
        NARROW,
        GREATEST_DIGITS,
        AROUND_ZERO,
        GROWING,
        WIDE,
        MOSTLY_ZERO,
        TINY,
        RARE_EXTREMES;

        double createValue(int row, Random random) {
            return switch (this) {
                case NARROW -> random.nextDouble(0.5, 2);
                case GREATEST_DIGITS -> row < 20_000 ? 1 : row % 997 == 0 ? 0x1.000002p-16 : 0x1.fffffep2;
                case AROUND_ZERO -> 100 * Math.pow(random.nextGaussian(), 3);
                case GROWING -> -Math.scalb(random.nextDouble(), row / 1000);
                case WIDE -> Math.scalb(random.nextGaussian(), random.nextInt(-100, 100));
                case MOSTLY_ZERO -> random.nextInt(300) == 0 ? random.nextGaussian() : -0.0;
                case TINY -> random.nextInt(1000) * (row < ROW_COUNT / 2 ? Float.MIN_VALUE : Double.MIN_VALUE);
                case RARE_EXTREMES ->
                    random.nextInt(9000) == 0
                            ? Math.scalb(random.nextGaussian(), random.nextInt(-1100, 1500))
                            : random.nextGaussian();
            };
        }
    }

    static Stream<Arguments> provideCases() {
        return Stream.of(KeyPattern.values())
                .flatMap(pattern ->
                        Stream.of(Distribution.values()).map(distribution -> Arguments.of(pattern, distribution)));
    }

    @ParameterizedTest
    @MethodSource("provideCases")
    void computesSameBits(KeyPattern pattern, Distribution distribution) {
        Random random = new Random(pattern.ordinal() * 100L + distribution.ordinal());
        Batch rows = createRows(pattern, distribution, random);
        long[] selected = Bitmaps.allocate(ROW_COUNT);
        for (int row = 0; row < ROW_COUNT; row++) {
            boolean isSelected = switch (row / 6400 % 4) {
                case 0 -> true;
                case 1 -> random.nextInt(4) > 0;
                case 2 -> row % 400 < 200 && random.nextBoolean();
                default -> random.nextInt(8) == 0;
            };
            if (isSelected) {
                Bitmaps.set(selected, row);
            }
        }
        List<RowBatch> smallBatches = divideRows(rows, selected, SMALL_BATCH_ROW_COUNT);
        List<RowBatch> largeBatches = divideRows(rows, selected, random.nextInt(4500, 10_000));
        for (List<AggregateCall> calls : List.of(
                List.of(
                        createCall(AggregateFunction.COUNT),
                        createCall(AggregateFunction.COUNT, 1),
                        createCall(AggregateFunction.MAX, 2)),
                List.of(
                        createCall(AggregateFunction.COUNT),
                        createCall(AggregateFunction.AVG, 1).toBuilder()
                                .setFilterColumn(3)
                                .build(),
                        createCall(AggregateFunction.SUM, 2),
                        createCall(AggregateFunction.VAR_POP, 1),
                        createCall(AggregateFunction.SUM, 1)),
                List.of(createCall(AggregateFunction.VAR_POP, 2), createCall(AggregateFunction.REGR_SLOPE, 2, 1)))) {
            assertThat(aggregateRows(calls, largeBatches, pattern == KeyPattern.CLUSTERS))
                    .isEqualTo(aggregateRows(calls, smallBatches, false));
        }
    }

    private Set<List<Object>> aggregateRows(List<AggregateCall> calls, List<RowBatch> batches, boolean isClustered) {
        PlanNode.Builder node = PlanNode.newBuilder()
                .addInputs(OperatorHarness.createInput(TYPES))
                .addOutputTypes(ValueType.INTEGER);
        node.getAggregateBuilder()
                .setMode(Aggregate.Mode.COMPLETE)
                .addKeyColumns(0)
                .addAllCalls(calls);
        if (isClustered) {
            node.getAggregateBuilder().setClusteredColumn(0);
        }
        calls.forEach(call -> node.addOutputTypes(
                call.getFunction() == AggregateFunction.COUNT ? ValueType.BIGINT : ValueType.DOUBLE));
        List<List<Object>> results = OperatorHarness.toRows(
                new OperatorHarness(spillDirectory, 1L << 30, new Random(1)).createOutput(node.build(), batches));
        assertThat(Set.copyOf(results)).hasSameSizeAs(results);
        return Set.copyOf(results);
    }

    private static AggregateCall createCall(AggregateFunction function, Integer... columns) {
        return RandomRows.createCall(function, TYPES, List.of(columns));
    }

    private static Batch createRows(KeyPattern pattern, Distribution distribution, Random random) {
        int[] keys = new int[ROW_COUNT];
        float[] floats = new float[ROW_COUNT];
        double[] doubles = new double[ROW_COUNT];
        for (int row = 0; row < ROW_COUNT; row++) {
            keys[row] = pattern.createKey(row, random);
            floats[row] = random.nextInt(40) == 0 ? Float.NaN : (float) distribution.createValue(row, random);
            doubles[row] = random.nextInt(40) == 0 ? Double.NaN : distribution.createValue(row, random);
        }
        long[] filter = random.longs(Bitmaps.getWordCount(ROW_COUNT)).toArray();
        return new Batch(
                ROW_COUNT,
                List.of(
                        new IntColumn(keys, null),
                        new FloatColumn(floats),
                        new DoubleColumn(doubles),
                        new BooleanColumn(filter, null)));
    }

    private static List<RowBatch> divideRows(Batch rows, long[] selected, int batchRowCount) {
        List<RowBatch> batches = new ArrayList<>();
        for (int start = 0; start < ROW_COUNT; start += batchRowCount) {
            int count = Math.min(batchRowCount, ROW_COUNT - start);
            BooleanColumn selection = (BooleanColumn) Vectors.slice(new BooleanColumn(selected, null), start, count);
            batches.add(new PlainRowBatch(
                    Batches.slice(rows, start, count), new RowSelection().setBitmap(selection.values(), count)));
        }
        batches.removeIf(batch -> batch.getSelection().getCount() == 0);
        return batches;
    }
}
