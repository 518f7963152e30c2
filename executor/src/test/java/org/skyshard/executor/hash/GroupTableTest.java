package org.skyshard.executor.hash;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.executor.aggregate.RandomRows;
import org.skyshard.executor.aggregate.ReferenceAggregates;
import org.skyshard.executor.operator.RowSelection;

class GroupTableTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19})
    void assignsOneIdAndOneHashToEachDistinctKey(int seed) {
        Random random = new Random(seed * 7919L);
        List<Integer> columns =
                random.ints(1 + seed % 3, 0, RandomRows.TYPES.size()).boxed().toList();
        List<DataType> types = columns.stream().map(RandomRows.TYPES::get).toList();
        GroupTable table = new GroupTable(types);
        Map<List<Object>, Integer> expectedIds = new HashMap<>();
        Map<List<Object>, Long> expectedHashes = new HashMap<>();
        for (int round = 0; round < 6; round++) {
            List<List<Object>> rows = RandomRows.createRows(random, 1 + random.nextInt(3000));
            List<ColumnVector> keys = columns.stream()
                    .map(Batches.fromRows(RandomRows.TYPES, rows)::getColumn)
                    .toList();
            int[] selected =
                    IntStream.range(0, rows.size()).filter(row -> row % 7 != 1).toArray();
            int count = selected.length;
            List<List<Object>> values = IntStream.of(selected)
                    .mapToObj(row -> ReferenceAggregates.projectRow(rows.get(row), columns))
                    .toList();
            int[] ids = new int[count];
            long[] hashes = new long[count];

            table.createLookup().findRows(keys, selected, count, ids);
            assertThat(ids)
                    .isEqualTo(values.stream()
                            .mapToInt(key -> expectedIds.getOrDefault(key, GroupTable.ABSENT))
                            .toArray());

            table.insertRows(keys, selected, count, ids);
            KeyHashes.hashRows(keys, selected, count, hashes);
            for (int i = 0; i < count; i++) {
                expectedIds.putIfAbsent(values.get(i), expectedIds.size());
                expectedHashes.putIfAbsent(values.get(i), hashes[i]);
                assertThat(ids[i]).isEqualTo(expectedIds.get(values.get(i)));
                assertThat(hashes[i]).isEqualTo(expectedHashes.get(values.get(i)));
            }
            List<ColumnVector> storedKeys = IntStream.range(0, columns.size())
                    .mapToObj(key -> table.getKeyColumn(key, ids, count))
                    .toList();
            assertThat(Batches.toRows(new Batch(count, storedKeys))).isEqualTo(values);
        }
        assertThat(new HashSet<>(expectedHashes.values())).hasSize(table.getGroupCount());
    }

    @Test
    void distinguishesNullFromEveryBigint() {
        List<DataType> types = List.of(DataType.BIGINT);
        Batch batch = Batches.fromRows(
                types,
                Stream.of(Long.MIN_VALUE, Long.MIN_VALUE + 1, 0L, null)
                        .map(Collections::singletonList)
                        .toList());
        int[] rows = {0, 1, 2, 3};
        int[] ids = new int[4];
        GroupTable table = new GroupTable(types);

        table.insertRows(batch.columns(), rows, 3, ids);
        table.createLookup().findRows(batch.columns(), rows, 4, ids);
        assertThat(ids).containsExactly(0, 1, 2, GroupTable.ABSENT);

        table.insertRows(batch.columns(), rows, 4, ids);
        assertThat(ids).containsExactly(0, 1, 2, 3);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23})
    void assignsTheSameIdsThroughTheDenseCache(int seed) {
        Random random = new Random(seed * 7919L);
        List<DataType> types = random.ints(1 + seed % 3, 0, 5)
                .mapToObj(List.of(
                        DataType.INTEGER, DataType.BIGINT, DataType.DOUBLE, DataType.VARCHAR, DataType.BOOLEAN)::get)
                .toList();
        GroupTable expected = new GroupTable(types);
        CachedGroupTable actual = new CachedGroupTable(types);
        int origin = List.of(-3, Integer.MAX_VALUE - 12, Integer.MIN_VALUE).get(random.nextInt(3));
        for (int round = 0; round < 16; round++) {
            BatchBuilder builder = new BatchBuilder(types);
            int rowCount = 1 + random.nextInt(3000);
            for (int row = 0; row < rowCount; row++) {
                int range = 3 + round;
                boolean withOutliers = round > 9;
                builder.appendObjects(types.stream()
                        .map(type -> createKey(random, type, origin + random.nextInt(range), withOutliers))
                        .toArray());
            }
            int step = 1 + random.nextInt(6);
            int[] rows = IntStream.iterate(0, row -> row < rowCount, row -> row + 1 + random.nextInt(step))
                    .toArray();
            int[] expectedIds = new int[rows.length];
            int[] actualIds = new int[rows.length];

            expected.insertRows(builder.getBatch().columns(), rows, rows.length, expectedIds);
            actual.insertRows(builder.getBatch().columns(), rows, rows.length, actualIds);

            assertThat(actualIds).isEqualTo(expectedIds);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "1, 10", "1, 3", "0.3, 1", "0.25, 1", "100, 1", "1, 1000", "0.1, 7"})
    void assignsTheSameIdsToSelectedKeysOnAGrid(double multiplier, double divisor) {
        Random random = new Random(1);
        GroupTable expected = new GroupTable(List.of(DataType.DOUBLE));
        CachedGroupTable actual = new CachedGroupTable(List.of(DataType.DOUBLE));
        for (int round = 0; round < 12; round++) {
            double[] values = new double[3000 + round];
            for (int row = 0; row < values.length; row++) {
                double value = random.nextInt(-20 - 9 * round, 30 + round) * multiplier / divisor;
                values[row] = random.nextInt(40) > 0 ? value : round < 8 ? Double.NaN : Math.nextUp(value);
            }
            List<ColumnVector> keys = List.of(new DoubleColumn(values));
            int excludedFifths = round % 5;
            int[] rows = IntStream.range(0, values.length)
                    .filter(_ -> random.nextInt(5) >= excludedFifths)
                    .toArray();
            int[] expectedIds = new int[rows.length];
            int[] actualIds = new int[rows.length];
            expected.insertRows(keys, rows, rows.length, expectedIds);
            actual.insertSelection(
                    keys, new RowSelection().setRows(rows, rows.length, values.length), values.length, actualIds);
            assertThat(actualIds).isEqualTo(expectedIds);
        }
    }

    @Test
    void findsTheGridOfRoundedAndBinnedKeys() {
        assertThat(KeyGrid.findGrid(new double[] {21.3, 21.4, Double.NaN, 19.9}, 4))
                .isEqualTo(new KeyGrid(1, 10));
        assertThat(KeyGrid.findGrid(new double[] {3 * 0.3, 4 * 0.3, -9 * 0.3}, 3))
                .isEqualTo(new KeyGrid(0.3, 1));
        assertThat(KeyGrid.findGrid(new double[] {Math.PI, Math.E, 1}, 3)).isNull();
    }

    @Test
    void findsAGroupThatWasInsertedWithoutItsCell() {
        List<DataType> types = List.of(DataType.VARCHAR);
        CachedGroupTable table = new CachedGroupTable(types);
        int[] rows = IntStream.range(0, 2000).toArray();
        int[] ids = new int[rows.length];
        // The second batch brings a string that the cache cannot yet locate, and the third repeats it.
        for (int stringCount : new int[] {20, 21, 21}) {
            Batch batch = Batches.fromRows(
                    types,
                    IntStream.of(rows)
                            .mapToObj(row -> List.<Object>of("s" + row % stringCount))
                            .toList());
            table.insertRows(batch.columns(), rows, rows.length, ids);
            assertThat(ids)
                    .isEqualTo(IntStream.of(rows).map(row -> row % stringCount).toArray());
        }
    }

    private static Object createKey(Random random, DataType type, int value, boolean withOutliers) {
        boolean outlier = withOutliers && random.nextInt(100) == 0;
        if (random.nextInt(20) == 0) {
            return null;
        }
        return switch (type) {
            case INTEGER -> (Object) (outlier ? ~value : value);
            case BIGINT -> outlier ? value + (1L << 32) : value;
            case DOUBLE ->
                outlier
                        ? List.of(value + 0.25, -0.0, 1e-300, 1e300, Double.NEGATIVE_INFINITY)
                                .get(random.nextInt(5))
                        : value;
            case VARCHAR -> Integer.toString(value);
            default -> value % 2 == 0;
        };
    }
}
