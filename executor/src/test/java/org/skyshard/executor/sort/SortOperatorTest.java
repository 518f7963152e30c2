package org.skyshard.executor.sort;

import static org.assertj.core.api.Assertions.assertThat;
import static org.skyshard.executor.spill.TestRows.ALL_TYPES;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.spill.SpillTestContext;
import org.skyshard.executor.spill.TestRows;
import org.skyshard.plan.Limit;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.Sort;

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
