package org.skyshard.executor.neighbor;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.ChunkData;
import org.skyshard.common.chunk.MemoryTableData;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.sky.Sphere;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.expand.CellExpandOperator;
import org.skyshard.executor.join.ChunkNeighborJoin;
import org.skyshard.executor.join.JoinBuild;
import org.skyshard.executor.join.JoinReference;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;
import org.skyshard.executor.spill.SpillTestContext;
import org.skyshard.executor.spill.TestRows;
import org.skyshard.plan.CellExpand;
import org.skyshard.plan.Expression;
import org.skyshard.plan.Filter;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.Literal;
import org.skyshard.plan.NeighborJoin;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.Scan;
import org.skyshard.plan.ValueType;

class NeighborJoinTest {
    /** ra, dec, radius and a value in [0, 1). */
    private static final List<DataType> TYPES = Collections.nCopies(4, DataType.DOUBLE);

    private static final List<JoinType> JOIN_TYPES =
            List.of(JoinType.INNER, JoinType.LEFT, JoinType.SEMI, JoinType.ANTI);
    private static final double[][] CENTERS = {
        {0, 0}, {360, 45}, {10, 90}, {200, -90}, {0, 89.999}, {120, -88}, {266, -29}
    };

    @TempDir
    Path directory;

    @Test
    void matchesDistanceOfEveryPair() {
        for (int seed = 0; seed < 400; seed++) {
            Random random = new Random(seed * 7919L);
            double scale = Math.pow(10, random.nextDouble(-6.6, 2.3));
            List<List<Object>> right = createPositions(random, random.nextInt(400), scale);
            List<List<Object>> left = new ArrayList<>(createPositions(random, 50, scale));
            left.addAll(right.subList(0, right.size() / 4));
            NeighborJoin join = createJoin(random, left, right, scale).build();
            SpillTestContext context = new SpillTestContext(directory, random.nextInt(4) == 0 ? 20_000 : 1 << 30);
            TestRows.Collector collector = new TestRows.Collector(JoinReference.getOutputTypes(join.getType(), TYPES));
            try (JoinBuild build = JoinBuild.create(createNode(join, TestRows.createNode(TYPES)), context);
                    Operator probe = build.createProbe(collector)) {
                TestRows.pushRows(random, TYPES, right, build);
                build.finishUnit();
                TestRows.pushRows(random, TYPES, left, probe);
                probe.finishUnit();
            }
            context.verifyResourcesReleased();
            JoinReference.verifyJoin(
                    "seed " + seed,
                    join.getType(),
                    4,
                    left,
                    right,
                    (first, second) -> isMatch(join, first, second),
                    collector.takeRows());
        }
    }

    @Test
    void sharesIndexAndPairsBetweenJoinsOfOneChunk() {
        int sharedBatchCount = 0;
        for (int seed = 0; seed < 60; seed++) {
            Random random = new Random(seed * 7919L);
            double scale = Math.pow(10, random.nextDouble(-6, 0));
            List<List<Object>> stored = createPositions(random, 300, scale);
            TestChunk chunk = new TestChunk(stored.subList(0, 250), stored.subList(250, 300), new HashMap<>());
            Map<Object, Object> batchValues = new HashMap<>();
            for (int query = 0; query < 4; query++) {
                NeighborJoin join =
                        createJoin(random, stored, stored, scale / 4).build();
                double threshold = random.nextDouble();
                PlanNode.Builder filter = TestRows.createNode(TYPES)
                        .addInputs(TestRows.createNode(TYPES)
                                .setScan(Scan.newBuilder().setTable("source").addAllColumns(List.of(0, 1, 2, 3))))
                        .setFilter(Filter.newBuilder()
                                .setCondition(TestRows.createLess(
                                        TestRows.createColumn(3, ValueType.DOUBLE), createLiteral(threshold))));
                TestRows.Collector collector =
                        new TestRows.Collector(JoinReference.getOutputTypes(join.getType(), TYPES));
                int[] rows = IntStream.range(0, 250)
                        .filter(_ -> random.nextInt(5) > 0)
                        .toArray();
                try (Operator operator = ChunkNeighborJoin.create(
                        createNode(join, filter), new SpillTestContext(directory, 0), () -> chunk, collector)) {
                    operator.consume(new SharingBatch(
                            Batches.fromRows(TYPES, chunk.rows()),
                            new RowSelection().setRows(rows, rows.length, 250),
                            batchValues));
                    operator.finishUnit();
                }
                JoinReference.verifyJoin(
                        "seed " + seed,
                        join.getType(),
                        4,
                        Arrays.stream(rows).mapToObj(stored::get).toList(),
                        stored,
                        (first, second) -> (double) second.get(3) < threshold && isMatch(join, first, second),
                        collector.takeRows());
            }
            assertThat(chunk.values().values())
                    .as("one index for the first join, which is alone so far, and one for the others")
                    .filteredOn(value -> value instanceof Supplier<?> holder && holder.get() instanceof NeighborIndex)
                    .hasSize(2);
            sharedBatchCount += (int) batchValues.values().stream()
                    .filter(pairs -> ((BatchCandidates) pairs).coversRadius(0))
                    .count();
        }
        assertThat(sharedBatchCount).isGreaterThan(10);
    }

    @Test
    void findsTheSameCandidatesWithAndWithoutVectors() {
        Random random = new Random(1);
        double[] ra = random.doubles(200 + GridSearch.PADDING).toArray();
        double[] dec = random.doubles(ra.length).toArray();
        long[] keys = LongStream.range(0, ra.length)
                .map(row -> (long) random.nextInt(2) << 32 | row)
                .toArray();
        GridSearch search = new GridSearch();
        search.ra = 0.5;
        search.dec = 0.4;
        search.minimumRa = 0.2;
        search.maximumRa = 0.8;
        search.weight = 0.7;
        search.weightSlope = 0.01;
        search.rejectionLimit = Candidates.getRejectionLimit(0.3);
        search.candidates.reserve(2 * ra.length);
        search.testScalars(ra, dec, keys, 3, 198, 1);
        int count = search.candidates.count;
        search.testVectors(ra, dec, keys, 3, 198, 1);
        assertThat(Arrays.copyOfRange(search.candidates.values, count, search.candidates.count))
                .isNotEmpty()
                .isEqualTo(Arrays.copyOf(search.candidates.values, count));
    }

    @Test
    void expandsToTheCellOfEveryMatch() {
        for (int seed = 0; seed < 60; seed++) {
            Random random = new Random(seed * 7919L);
            double scale = Math.pow(10, random.nextDouble(-5, 2));
            int order = Math.clamp((long) (Math.log(30 / scale) / Math.log(2)) - random.nextInt(3), 0, 29);
            List<List<Object>> rows = createPositions(random, 100, scale);
            List<DataType> outputTypes =
                    Stream.concat(TYPES.stream(), Stream.of(DataType.BIGINT)).toList();
            TestRows.Collector collector = new TestRows.Collector(outputTypes);
            CellExpand.Builder expand = CellExpand.newBuilder()
                    .setRa(0)
                    .setDec(1)
                    .setRadius(TestRows.createColumn(2, ValueType.DOUBLE))
                    .setOrder(order);
            TestRows.pushRows(
                    random,
                    TYPES,
                    rows,
                    CellExpandOperator.create(
                            TestRows.createNode(outputTypes)
                                    .setCellExpand(expand)
                                    .build(),
                            new SpillTestContext(directory, 0),
                            collector));
            Map<List<Object>, Long> counts = TestRows.countRows(collector.takeRows());
            NeighborJoin join = NeighborJoin.newBuilder()
                    .setRadius(expand.getRadius())
                    .setInclusive(true)
                    .build();
            for (List<Object> center : rows) {
                for (List<Object> row : rows) {
                    if (isMatch(join, center, row) && Math.abs((double) row.get(1)) <= 90) {
                        List<Object> expected = new ArrayList<>(center);
                        expected.add(Healpix.getIndex(order, (double) row.get(0), (double) row.get(1)));
                        assertThat(counts.get(expected))
                                .as("seed %d, %s", seed, expected)
                                .isEqualTo(1);
                    }
                }
            }
        }
    }

    private static NeighborJoin.Builder createJoin(
            Random random, List<List<Object>> left, List<List<Object>> right, double scale) {
        NeighborJoin.Builder join = NeighborJoin.newBuilder()
                .setLeftDec(1)
                .setRightDec(1)
                .setInclusive(random.nextBoolean())
                .setType(JOIN_TYPES.get(random.nextInt(4)));
        double pairDistance =
                right.isEmpty() ? 0 : getDistance(left.getLast(), right.get(random.nextInt(right.size())));
        join.setRadius(
                switch (random.nextInt(8)) {
                    case 0, 1 -> TestRows.createColumn(2, ValueType.DOUBLE);
                    case 2 -> createLiteral(Double.isNaN(pairDistance) ? 180 : pairDistance);
                    case 3 -> createLiteral(0);
                    default -> createLiteral(scale * random.nextDouble());
                });
        if (random.nextBoolean()) {
            join.setCondition(TestRows.createLess(
                    TestRows.createColumn(3, ValueType.DOUBLE), TestRows.createColumn(7, ValueType.DOUBLE)));
        }
        return join;
    }

    private static PlanNode createNode(NeighborJoin join, PlanNode.Builder right) {
        return TestRows.createNode(JoinReference.getOutputTypes(join.getType(), TYPES))
                .addInputs(TestRows.createNode(TYPES))
                .addInputs(right)
                .setNeighborJoin(join)
                .build();
    }

    private static Expression createLiteral(double value) {
        return Expression.newBuilder()
                .setType(ValueType.DOUBLE)
                .setLiteral(Literal.newBuilder().setDoubleValue(value))
                .build();
    }

    /** Returns clusters at the poles and at ra = 0, with some NULL, infinite, duplicate and out-of-range positions. */
    private static List<List<Object>> createPositions(Random random, int count, double scale) {
        List<List<Object>> rows = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            double[] center = CENTERS[random.nextInt(CENTERS.length)];
            double dec = center[1] + scale * random.nextGaussian();
            dec = random.nextInt(30) == 0 ? dec : Math.toDegrees(Math.asin(Math.sin(Math.toRadians(dec))));
            double ra = center[0]
                    + scale * random.nextGaussian() / Math.max(scale / 300, Math.abs(Math.cos(Math.toRadians(dec))));
            Double radius = scale * Math.pow(10, random.nextDouble(-3, 0.5));
            rows.add(
                    switch (random.nextInt(40)) {
                        case 0 -> Arrays.asList(null, dec, radius, random.nextDouble());
                        case 1 -> Arrays.asList(ra, Double.POSITIVE_INFINITY, radius, random.nextDouble());
                        case 2 -> Arrays.asList(ra, dec, null, random.nextDouble());
                        case 3 -> Arrays.asList(ra + 3600, dec, -radius, random.nextDouble());
                        case 4, 5 -> Arrays.asList(center[0], center[1], radius, random.nextDouble());
                        default -> Arrays.asList(ra, dec, radius, random.nextDouble());
                    });
        }
        return rows;
    }

    private static double getDistance(List<Object> left, List<Object> right) {
        return left.get(0) == null || right.get(0) == null
                ? Double.NaN
                : Sphere.getDistance(
                        (double) left.get(0), (double) left.get(1), (double) right.get(0), (double) right.get(1));
    }

    private static boolean isMatch(NeighborJoin join, List<Object> left, List<Object> right) {
        Object radius = join.getRadius().hasLiteral()
                ? (Object) join.getRadius().getLiteral().getDoubleValue()
                : left.get(2);
        double distance = getDistance(left, right);
        return radius instanceof Double limit
                && (join.getInclusive() ? distance <= limit : distance < limit)
                && (!join.hasCondition() || (double) left.get(3) < (double) right.get(3));
    }

    private record TestChunk(List<List<Object>> rows, List<List<Object>> overlap, Map<Object, Object> values)
            implements ChunkData {
        @Override
        public TableData getTable(String table) {
            return new MemoryTableData(TYPES, List.of(Batches.fromRows(TYPES, rows)));
        }

        @Override
        public int getChunkId() {
            return 0;
        }

        @Override
        public TableData getOverlap(String table) {
            return new MemoryTableData(TYPES, List.of(Batches.fromRows(TYPES, overlap)));
        }

        @Override
        public int[] getChildOffsets(String childTable) {
            throw new IllegalArgumentException(childTable);
        }

        @Override
        public <T> T getShared(Object key, Class<T> type, Supplier<T> supplier) {
            return type.cast(values.computeIfAbsent(key, _ -> supplier.get()));
        }
    }

    private record SharingBatch(Batch batch, Selection selection, Map<Object, Object> values) implements RowBatch {
        @Override
        public int getRowCount() {
            return batch.rowCount();
        }

        @Override
        public Selection getSelection() {
            return selection;
        }

        @Override
        public ColumnVector getColumn(int index) {
            return batch.getColumn(index);
        }

        @Override
        public Object getColumnKey(int index) {
            return index;
        }

        @Override
        public boolean isFullyDefined(int index) {
            return true;
        }

        @Override
        public <T> T getShared(Object key, Class<T> type, Supplier<T> supplier) {
            return type.cast(values.computeIfAbsent(key, _ -> supplier.get()));
        }
    }
}
