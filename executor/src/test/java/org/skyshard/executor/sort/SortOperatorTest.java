package org.skyshard.executor.sort;

import static org.assertj.core.api.Assertions.assertThat;
import static org.skyshard.executor.spill.TestRows.ALL_TYPES;

import com.google.common.collect.Lists;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batches;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.spill.SpillTestContext;
import org.skyshard.executor.spill.TestRows;
import org.skyshard.plan.Limit;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.Sort;
import org.skyshard.plan.SortKey;

class SortOperatorTest {
    @TempDir
    Path directory;

    @Test
    void matchesReferenceSort() {
        int spilledCount = 0;
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            Sort.Builder sort = Sort.newBuilder();
            for (int key = random.nextInt(3); key >= 0; key--) {
                sort.addKeysBuilder()
                        .setColumn(random.nextInt(ALL_TYPES.size()))
                        .setDescending(random.nextBoolean())
                        .setNullsFirst(random.nextBoolean());
            }
            if (random.nextBoolean()) {
                sort.setLimit(random.nextInt(1 << random.nextInt(12))).setPartial(random.nextBoolean());
            }
            sort.setOffset(sort.getPartial() || random.nextBoolean() ? 0 : random.nextInt(300));
            SpillTestContext context = new SpillTestContext(directory, random.nextBoolean() ? 100_000 : 1 << 30);
            TestRows.Collector collector = new TestRows.Collector(ALL_TYPES);
            try (Operator operator = SortOperator.create(
                    TestRows.createNode(ALL_TYPES).setSort(sort).build(), context, collector)) {
                for (int unit = 0; unit < 2; unit++) {
                    List<List<Object>> rows = TestRows.createRows(
                            random, ALL_TYPES, random.nextInt(1 << random.nextInt(8, 14)), 1 << random.nextInt(1, 20));
                    TestRows.pushRows(random, ALL_TYPES, rows, operator);
                    operator.finishUnit();
                    operator.flush();
                    verifyOutput(seed, sort, rows, collector.takeRows());
                }
            }
            context.verifyResourcesReleased();
            spilledCount += context.spillFiles.size() > 4 ? 1 : 0;
        }
        assertThat(spilledCount).isGreaterThan(10);
    }

    @Test
    void keepsInputOrderOfTiesWhenSpilling() {
        Random random = new Random(1);
        List<DataType> types = List.of(DataType.INTEGER, DataType.INTEGER);
        List<List<Object>> rows = IntStream.range(0, 200_000)
                .mapToObj(row -> List.<Object>of(random.nextInt(3), row))
                .toList();
        SpillTestContext context = new SpillTestContext(directory, 1_000_000);
        TestRows.Collector collector = new TestRows.Collector(types);
        Sort sort = Sort.newBuilder().addKeys(SortKey.getDefaultInstance()).build();
        try (Operator operator =
                SortOperator.create(TestRows.createNode(types).setSort(sort).build(), context, collector)) {
            TestRows.pushRows(random, types, rows, operator);
            operator.finishUnit();
        }
        List<List<Object>> actual = collector.takeRows();
        List<List<Object>> expected = rows.stream()
                .sorted(TestRows.createComparator(sort.getKeysList()))
                .toList();
        assertThat(context.spillFiles).hasSizeGreaterThan(8);
        assertThat(actual).hasSameSizeAs(expected);
        assertThat(IntStream.range(0, expected.size())
                        .filter(row -> !actual.get(row).equals(expected.get(row)))
                        .count())
                .isZero();
    }

    /** The sort does not interpret an array, so each is a text here. */
    @ParameterizedTest
    @ValueSource(longs = {1000, 1 << 30})
    void restoresTheArraysOfVeryLargeRowsAmongSmallOnes(long memoryBytes) {
        List<DataType> types =
                List.of(DataType.DOUBLE_ARRAY, DataType.INTEGER, DataType.DOUBLE_ARRAY, DataType.DOUBLE_ARRAY);
        String half = "x".repeat((int) DetachedArrays.MAXIMUM_ROW_BYTES / 2);
        List<List<List<Object>>> batches = List.of(
                List.of(List.of("a", 4, "b", "c"), List.of("d", 1, "e", "f"), List.of("g", 2, "h", "i")),
                List.of(Arrays.asList(half + 1, 2, half + 2, null)),
                List.of(List.of("j", 2, "k", "l")),
                List.of(List.of(half + half + 3, 0, "m", "n")),
                List.of(Arrays.asList(null, 5, half + 4, half + 5)));
        Sort sort = Sort.newBuilder().addKeys(SortKey.newBuilder().setColumn(1)).build();
        List<List<Object>> expected = batches.stream()
                .flatMap(List::stream)
                .sorted(TestRows.createComparator(sort.getKeysList()))
                .toList();
        SpillTestContext context = new SpillTestContext(directory, memoryBytes);
        TestRows.Collector collector = new TestRows.Collector(types);
        try (Operator operator =
                SortOperator.create(TestRows.createNode(types).setSort(sort).build(), context, collector)) {
            for (int unit = 0; unit < 2; unit++) {
                batches.forEach(rows -> operator.consume(new PlainRowBatch(Batches.fromRows(types, rows))));
                assertThat(context.spillFiles).isNotEmpty();
                operator.finishUnit();
                assertThat(Lists.transform(collector.takeRows(), List::hashCode))
                        .isEqualTo(Lists.transform(expected, List::hashCode));
            }
        }
        context.verifyResourcesReleased();
    }

    @Test
    void sortsStringsThatDifferAfterLongPrefixesOrInTrailingZeros() {
        Random random = new Random(1);
        List<List<Object>> rows = Stream.<List<Object>>generate(() -> List.of("x".repeat(random.nextInt(80))
                        + "\0".repeat(random.nextInt(9))
                        + "é".repeat(random.nextInt(2))))
                .limit(3000)
                .toList();
        for (boolean descending : List.of(false, true)) {
            List<SortKey> keys =
                    List.of(SortKey.newBuilder().setDescending(descending).build());
            int[] order = RowSorter.sortRows(Batches.fromRows(List.of(DataType.VARCHAR), rows), keys);
            assertThat(IntStream.of(order).mapToObj(rows::get).toList())
                    .isEqualTo(rows.stream()
                            .sorted(TestRows.createComparator(keys))
                            .toList());
        }
    }

    @Test
    void sharedBoundDropsRowsOfLaterPartialsButNoneOfTheAnswer() {
        int emittedCount = 0;
        for (int seed = 0; seed < 60; seed++) {
            Random random = new Random(seed);
            Sort.Builder sort = Sort.newBuilder().setLimit(20).setPartial(true);
            for (int column : List.of(seed % ALL_TYPES.size(), random.nextInt(ALL_TYPES.size()))) {
                sort.addKeysBuilder()
                        .setColumn(column)
                        .setDescending(random.nextBoolean())
                        .setNullsFirst(random.nextInt(4) == 0);
            }
            PlanNode node = TestRows.createNode(ALL_TYPES)
                    .addInputs(TestRows.createNode(ALL_TYPES))
                    .setSort(sort)
                    .build();
            SharedTopNBound bound = SharedTopNBound.createBound(node);
            TestRows.Collector collector = new TestRows.Collector(ALL_TYPES);
            List<List<Object>> input = TestRows.createRows(random, ALL_TYPES, 2000, 1 << 16);
            for (List<List<Object>> rows : Lists.partition(input, 100)) {
                try (Operator operator =
                        new SortOperator(node, bound, new SpillTestContext(directory, 1 << 30), collector)) {
                    TestRows.pushRows(random, ALL_TYPES, rows, operator);
                    operator.flush();
                }
            }
            List<List<Object>> emitted = collector.takeRows();
            emittedCount += emitted.size();
            verifyOutput(
                    seed,
                    sort,
                    input,
                    emitted.stream()
                            .sorted(TestRows.createComparator(sort.getKeysList()))
                            .limit(20)
                            .toList());
        }
        int unboundedCount = 60 * 20 * 20;
        assertThat(emittedCount).isLessThan(unboundedCount / 2);
    }

    @Test
    void appliesLimitAndOffsetInEachUnit() {
        Random random = new Random(1);
        List<List<Object>> rows = TestRows.createRows(random, ALL_TYPES, 3000, 100);
        TestRows.Collector collector = new TestRows.Collector(ALL_TYPES);
        PlanNode node = TestRows.createNode(ALL_TYPES)
                .setLimit(Limit.newBuilder().setOffset(900).setLimit(1500))
                .build();
        Operator operator = LimitOperator.create(node, new SpillTestContext(directory, 0), collector);
        for (int unit = 0; unit < 2; unit++) {
            assertThat(operator.isSatisfied()).isFalse();
            TestRows.pushRows(random, ALL_TYPES, rows, operator);
            assertThat(operator.isSatisfied()).isTrue();
            operator.finishUnit();
            assertThat(collector.takeRows()).isEqualTo(rows.subList(900, 2400));
        }
    }

    private static void verifyOutput(int seed, Sort.Builder sort, List<List<Object>> input, List<List<Object>> actual) {
        Comparator<List<Object>> comparator = TestRows.createComparator(sort.getKeysList());
        List<List<Object>> expected = input.stream()
                .sorted(comparator)
                .skip(sort.getOffset())
                .limit(sort.hasLimit() ? sort.getLimit() : Long.MAX_VALUE)
                .toList();
        assertThat(actual).as("seed %d", seed).hasSameSizeAs(expected);
        assertThat(IntStream.range(0, actual.size())
                        .filter(row -> comparator.compare(actual.get(row), expected.get(row)) != 0))
                .as("misplaced rows, seed %d", seed)
                .isEmpty();
        Map<List<Object>, Long> inputCounts = TestRows.countRows(input);
        assertThat(TestRows.countRows(actual).entrySet())
                .allMatch(entry -> entry.getValue() <= inputCounts.getOrDefault(entry.getKey(), 0L));
    }
}
