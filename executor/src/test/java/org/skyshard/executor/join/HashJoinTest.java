package org.skyshard.executor.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.skyshard.executor.spill.TestRows.ALL_TYPES;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batches;
import org.skyshard.executor.operator.ForwardingOperator;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.spill.SpillTestContext;
import org.skyshard.executor.spill.TestRows;
import org.skyshard.plan.Join;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.SortKey;
import org.skyshard.plan.Stage;
import org.skyshard.plan.ValueType;

class HashJoinTest {
    private static final int CONDITION_COLUMN = ALL_TYPES.indexOf(DataType.BIGINT);

    @TempDir
    Path directory;

    @ParameterizedTest
    @EnumSource(names = "UNRECOGNIZED", mode = EnumSource.Mode.EXCLUDE)
    void matchesNestedLoops(JoinType type) {
        int spilledCount = 0;
        for (int seed = 0; seed < 40; seed++) {
            Random random = new Random(seed * 31L + type.getNumber());
            Join join = createJoin(random, type);
            List<DataType> outputTypes = JoinReference.getOutputTypes(type, ALL_TYPES);
            PlanNode node = TestRows.createNode(outputTypes)
                    .addInputs(TestRows.createNode(ALL_TYPES))
                    .addInputs(TestRows.createNode(ALL_TYPES))
                    .setJoin(join)
                    .build();
            SpillTestContext context = new SpillTestContext(directory, random.nextBoolean() ? 50_000 : 1 << 30);
            TestRows.Collector collector = new TestRows.Collector(outputTypes);
            try (JoinBuild build = JoinBuild.create(node, context);
                    Operator probe = build.createProbe(collector)) {
                for (int unit = 0; unit < 2; unit++) {
                    int cardinality = 1 << random.nextInt(2, 14);
                    int rightCount = random.nextInt(1 << random.nextInt(13));
                    List<List<Object>> right = TestRows.createRows(random, ALL_TYPES, rightCount, cardinality);
                    List<List<Object>> left = TestRows.createRows(
                            random, ALL_TYPES, random.nextInt(40_000 / (rightCount + 30)), cardinality);
                    if (random.nextBoolean()) {
                        right = clusterRows(right);
                        left = clusterRows(left);
                    }
                    TestRows.pushRows(random, ALL_TYPES, right, build);
                    build.finishUnit();
                    TestRows.pushRows(random, ALL_TYPES, left, probe);
                    probe.finishUnit();
                    build.reset();
                    JoinReference.verifyJoin(
                            "seed " + seed,
                            type,
                            ALL_TYPES.size(),
                            left,
                            right,
                            (first, second) -> isMatch(join, first, second),
                            collector.takeRows());
                }
            }
            context.verifyResourcesReleased();
            spilledCount += context.spillFiles.isEmpty() ? 0 : 1;
        }
        assertThat(spilledCount).isGreaterThan(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void matchesNestedLoopsForLongRunsOfAParentIdAndAString(boolean nullsEqual) {
        Random random = new Random(2);
        List<DataType> types = List.of(DataType.BIGINT, DataType.VARCHAR);
        List<String> bands = Arrays.asList("g", "r", "i", null);
        Join join = Join.newBuilder()
                .setType(JoinType.LEFT)
                .setParentKey(true)
                .addAllLeftKeys(List.of(0, 1))
                .addAllRightKeys(List.of(0, 1))
                .addAllNullsEqual(List.of(false, nullsEqual))
                .build();
        List<DataType> outputTypes = JoinReference.getOutputTypes(JoinType.LEFT, types);
        PlanNode node = TestRows.createNode(outputTypes)
                .addInputs(TestRows.createNode(types))
                .addInputs(TestRows.createNode(types))
                .setJoin(join)
                .build();
        TestRows.Collector collector = new TestRows.Collector(outputTypes);
        List<List<Object>> left = LongStream.range(0, 3000)
                .mapToObj(row -> Arrays.<Object>asList(row / 100, bands.get(random.nextInt(4))))
                .toList();
        List<List<Object>> right =
                left.stream().filter(_ -> random.nextInt(30) == 0).toList();

        try (JoinBuild build = JoinBuild.create(node, new SpillTestContext(directory, 1 << 30));
                Operator probe = build.createProbe(collector)) {
            TestRows.pushRows(random, types, right, build);
            build.finishUnit();
            probe.consume(new PlainRowBatch(Batches.fromRows(types, left)));
            probe.finishUnit();
        }

        JoinReference.verifyJoin(
                "runs of 100 rows",
                JoinType.LEFT,
                types.size(),
                left,
                right,
                (first, second) -> isMatch(join, first, second),
                collector.takeRows());
    }

    @Test
    void dividesUnbudgetedMemoryAmongTheJoinsOfAStage() {
        int joinCount = 200;
        List<DataType> types = Collections.nCopies(50, DataType.BIGINT);
        PlanNode node = TestRows.createNode(JoinReference.getOutputTypes(JoinType.INNER, types))
                .addInputs(TestRows.createNode(types))
                .addInputs(TestRows.createNode(types))
                .setJoin(Join.newBuilder().addLeftKeys(0).addRightKeys(0).addNullsEqual(false))
                .build();
        Stage stage = Stage.newBuilder()
                .setRoot(PlanNode.newBuilder().addAllInputs(Collections.nCopies(joinCount, node)))
                .build();
        RowBatch rows = new PlainRowBatch(Batches.fromRows(
                types,
                LongStream.range(0, 4000)
                        .mapToObj(row -> Collections.<Object>nCopies(types.size(), row))
                        .toList()));
        SpillTestContext context = new SpillTestContext(directory, 1 << 30);
        List<Integer> rowCounts = new ArrayList<>();
        Operator counter = new ForwardingOperator(new TestRows.Collector(types)) {
            @Override
            public void consume(RowBatch batch) {
                rowCounts.add(batch.getRowCount());
            }
        };
        try (JoinBuild build = JoinBuild.create(node, context, stage);
                Operator probe = build.createProbe(counter)) {
            build.consume(rows);
            build.finishUnit();
            probe.consume(rows);
            probe.finishUnit();
            build.reset();
            assertThat(context.getMemory().getReservedBytes() * joinCount).isLessThanOrEqualTo(32 << 20);

            context.getMemory().forceReserve(1 << 30);
            assertThatThrownBy(() -> build.consume(rows)).hasMessageContaining("at most 128 can spill");
        }

        assertThat(rowCounts.stream().mapToInt(Integer::intValue).sum()).isEqualTo(4000);
        assertThat((long) Collections.max(rowCounts) * node.getOutputTypesCount() * Long.BYTES * joinCount)
                .isLessThanOrEqualTo(32 << 20);
    }

    @Test
    void defersSlicesOfSpilledSharedBuildUntilFlush() {
        Random random = new Random(1);
        Join join = Join.newBuilder()
                .setType(JoinType.LEFT)
                .addLeftKeys(1)
                .addRightKeys(1)
                .addNullsEqual(false)
                .build();
        List<DataType> outputTypes = JoinReference.getOutputTypes(JoinType.LEFT, ALL_TYPES);
        PlanNode node = TestRows.createNode(outputTypes)
                .addInputs(TestRows.createNode(ALL_TYPES))
                .addInputs(TestRows.createNode(ALL_TYPES))
                .setJoin(join)
                .build();
        SpillTestContext context = new SpillTestContext(directory, 50_000);
        TestRows.Collector collector = new TestRows.Collector(outputTypes);
        List<List<Object>> right = TestRows.createRows(random, ALL_TYPES, 2000, 3000);
        List<List<Object>> left = TestRows.createRows(random, ALL_TYPES, 300, 3000);
        try (JoinBuild build = JoinBuild.createShared(
                        node,
                        context,
                        Stage.newBuilder()
                                .setKind(Stage.Kind.CHUNKS)
                                .setRoot(node)
                                .build());
                Operator probe = build.createProbe(collector)) {
            TestRows.pushRows(random, ALL_TYPES, right, build);
            build.finishUnit();
            for (int start = 0; start < left.size(); start += 100) {
                TestRows.pushRows(random, ALL_TYPES, left.subList(start, start + 100), probe);
                probe.finishUnit();
            }
            assertThat(collector.takeRows()).isEmpty();
            probe.flush();
        }
        context.verifyResourcesReleased();
        JoinReference.verifyJoin(
                "three slices",
                JoinType.LEFT,
                ALL_TYPES.size(),
                left,
                right,
                (first, second) -> isMatch(join, first, second),
                collector.takeRows());
    }

    private static List<List<Object>> clusterRows(List<List<Object>> rows) {
        return rows.stream()
                .sorted(TestRows.createComparator(
                        List.of(SortKey.newBuilder().setColumn(CONDITION_COLUMN).build())))
                .toList();
    }

    private static Join createJoin(Random random, JoinType type) {
        Join.Builder join = Join.newBuilder().setType(type);
        if (random.nextInt(3) == 0) {
            return join.setParentKey(true)
                    .addLeftKeys(CONDITION_COLUMN)
                    .addRightKeys(CONDITION_COLUMN)
                    .addNullsEqual(random.nextBoolean())
                    .build();
        }
        for (int key = random.nextInt(3); key > 0; key--) {
            int column = random.nextInt(ALL_TYPES.size());
            join.addLeftKeys(column).addRightKeys(column).addNullsEqual(random.nextBoolean());
        }
        if (random.nextBoolean()) {
            join.setCondition(TestRows.createLess(
                    TestRows.createColumn(CONDITION_COLUMN, ValueType.BIGINT),
                    TestRows.createColumn(ALL_TYPES.size() + CONDITION_COLUMN, ValueType.BIGINT)));
        }
        return join.build();
    }

    private static boolean isMatch(Join join, List<Object> left, List<Object> right) {
        for (int key = 0; key < join.getLeftKeysCount(); key++) {
            Object first = left.get(join.getLeftKeys(key));
            Object second = right.get(join.getRightKeys(key));
            boolean equal = first == null || second == null
                    ? first == second && join.getNullsEqual(key)
                    : TestRows.compareValues(first, second) == 0;
            if (!equal) {
                return false;
            }
        }
        return !join.hasCondition()
                || (left.get(CONDITION_COLUMN) instanceof Long first
                        && right.get(CONDITION_COLUMN) instanceof Long second
                        && first < second);
    }
}
