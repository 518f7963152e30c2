package org.skyshard.executor.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.plan.Aggregate;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.ValueType;

/** Sums over batches of the shared scan's size, in which limbs overflow unless every path propagates its carries. */
class LargeBatchSumsTest {
    private static final int BATCH_COUNT = 5;
    private static final int ROW_COUNT = 16_384;
    private static final List<DataType> TYPES = List.of(DataType.INTEGER, DataType.DOUBLE, DataType.INTEGER);

    @TempDir
    Path spillDirectory;

    /** How the keys of consecutive rows follow each other. Most rows are in group 0. */
    enum KeyPattern {
        SINGLE_GROUP,
        LONG_RUNS,
        SHORT_RUNS,
        FEW_GROUPS,
        MANY_GROUPS
    }

    enum Distribution {
        FULL_HIGH_DIGITS(_ -> 0x1p25 - 1),
        FULL_LOW_DIGITS(_ -> 1 + 0x1.fp-27),
        SHIFTED_DIGITS(random -> random.nextInt(50) == 0 ? 0x1.0000000000001p-30 : -0x1.8p73),
        WIDE_RANGE(random -> Math.scalb(random.nextDouble(), random.nextInt(-90, 90)));

        @SuppressWarnings("ImmutableEnumChecker")
        private final ToDoubleFunction<Random> generator;

        Distribution(ToDoubleFunction<Random> generator) {
            this.generator = generator;
        }
    }

    static Stream<Arguments> provideCases() {
        return Stream.of(KeyPattern.values())
                .flatMap(pattern ->
                        Stream.of(Distribution.values()).map(distribution -> Arguments.of(pattern, distribution)));
    }

    @ParameterizedTest
    @MethodSource("provideCases")
    void sumsExactly(KeyPattern pattern, Distribution distribution) {
        Random random = new Random(pattern.ordinal() * 10L + distribution.ordinal());
        Map<Integer, BigDecimal> expectedSums = new HashMap<>();
        Map<Integer, Long> expectedIntegerSums = new HashMap<>();
        List<RowBatch> batches = new ArrayList<>();
        for (int batch = 0; batch < BATCH_COUNT; batch++) {
            int[] keys = new int[ROW_COUNT];
            double[] values = new double[ROW_COUNT];
            int[] integers = new int[ROW_COUNT];
            long[] selected = Bitmaps.allocate(ROW_COUNT);
            for (int row = 0; row < ROW_COUNT; row++) {
                keys[row] = createKey(pattern, row, random);
                values[row] = distribution.generator.applyAsDouble(random);
                // From the third batch on, some integers are not floats.
                integers[row] = (1 << 24) - random.nextInt(1, 4) + batch;
                if (random.nextInt(BATCH_COUNT + 1) >= batch) {
                    Bitmaps.set(selected, row);
                    expectedSums.merge(keys[row], new BigDecimal(values[row]), BigDecimal::add);
                    expectedIntegerSums.merge(keys[row], (long) integers[row], Long::sum);
                }
            }
            List<ColumnVector> columns =
                    List.of(new IntColumn(keys, null), new DoubleColumn(values), new IntColumn(integers, null));
            batches.add(new PlainRowBatch(
                    new Batch(ROW_COUNT, columns), new RowSelection().setBitmap(selected, ROW_COUNT)));
        }
        PlanNode node = PlanNode.newBuilder()
                .addInputs(OperatorHarness.createInput(TYPES))
                .setAggregate(Aggregate.newBuilder()
                        .setMode(Aggregate.Mode.COMPLETE)
                        .addKeyColumns(0)
                        .addCalls(RandomRows.createCall(AggregateFunction.SUM, TYPES, List.of(1)))
                        .addCalls(RandomRows.createCall(AggregateFunction.SUM, TYPES, List.of(2))))
                .addAllOutputTypes(List.of(ValueType.INTEGER, ValueType.DOUBLE, ValueType.BIGINT))
                .build();

        List<List<Object>> results = OperatorHarness.toRows(
                new OperatorHarness(spillDirectory, 1L << 30, random).createOutput(node, batches));

        assertThat(results).hasSize(expectedSums.size());
        for (List<Object> result : results) {
            Object key = result.getFirst();
            assertThat(result)
                    .isEqualTo(List.of(key, expectedSums.get(key).doubleValue(), expectedIntegerSums.get(key)));
        }
    }

    private static int createKey(KeyPattern pattern, int row, Random random) {
        return switch (pattern) {
            case SINGLE_GROUP -> 0;
            case LONG_RUNS -> row / 700 % 3 == 2 ? row / 700 : 0;
            case SHORT_RUNS -> row < 2000 ? 0 : row / 2 % 2;
            case FEW_GROUPS -> row % 3 == 0 ? random.nextInt(5) : 0;
            case MANY_GROUPS -> row % 3 == 0 ? random.nextInt(40_000) : 0;
        };
    }
}
