package org.skyshard.executor.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.skyshard.executor.expression.Expressions.createCall;
import static org.skyshard.executor.expression.Expressions.createCast;
import static org.skyshard.executor.expression.Expressions.createColumn;
import static org.skyshard.executor.expression.Expressions.createTest;
import static org.skyshard.executor.scan.Plans.createFilter;
import static org.skyshard.executor.scan.Plans.createJoin;
import static org.skyshard.executor.scan.Plans.createKeys;
import static org.skyshard.executor.scan.Plans.createProject;
import static org.skyshard.executor.scan.RandomChunk.CHILD;
import static org.skyshard.executor.scan.RandomChunk.DIMENSION;
import static org.skyshard.executor.scan.RandomChunk.PARENT;
import static org.skyshard.executor.scan.RandomChunk.createScan;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.chunk.Slice;
import org.skyshard.common.vector.Batches;
import org.skyshard.executor.Fragments;
import org.skyshard.executor.api.DimensionCache;
import org.skyshard.executor.api.Fragment;
import org.skyshard.executor.api.FragmentInstance;
import org.skyshard.executor.api.MemoryBudget;
import org.skyshard.executor.api.SharedScan;
import org.skyshard.executor.expression.RandomExpressions;
import org.skyshard.plan.Expression;
import org.skyshard.plan.Function;
import org.skyshard.plan.Join;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.Sort;
import org.skyshard.plan.SortKey;
import org.skyshard.plan.Stage;
import org.skyshard.plan.StageInput;
import org.skyshard.plan.ValueType;

class SharedScanTest {
    private static final Expression ID = createColumn(0, ValueType.BIGINT);
    private static final Expression FLAG = createColumn(2, ValueType.BOOLEAN);
    private static final Expression TEXT = createColumn(7, ValueType.VARCHAR);

    /** A prepared fragment with one instance and its output. */
    private record Query(PlanNode root, Fragment fragment, FragmentInstance instance, List<List<Object>> output) {
        static Query start(RandomChunk chunk, Stage.Kind kind, PlanNode root) {
            Stage stage = Stage.newBuilder()
                    .setKind(kind)
                    .setSliceTable(PARENT)
                    .setRoot(root)
                    .build();
            Fragment fragment = Fragments.compile(stage, chunk);
            try {
                fragment.prepare();
            } catch (SkyshardException failure) {
                fragment.close();
                throw failure;
            }
            List<List<Object>> output = new ArrayList<>();
            return new Query(
                    root,
                    fragment,
                    fragment.createInstance((_, batch) -> output.addAll(Batches.toRows(batch))),
                    output);
        }

        void verifyOutput(List<List<Object>> expectedRows) {
            String description = Plans.describePlan(root);
            assertThat(instance.getFailure()).as("%s", description).isNull();
            instance.flush();
            Multiset<List<Object>> actual = normalizeRows(output);
            Multiset<List<Object>> expected = normalizeRows(expectedRows);
            assertThat(Multisets.difference(expected, actual).stream().limit(2))
                    .as("missing rows of %s", description)
                    .isEmpty();
            assertThat(Multisets.difference(actual, expected).stream().limit(2))
                    .as("extra rows of %s", description)
                    .isEmpty();
        }

        void close() {
            instance.close();
            fragment.close();
        }
    }

    /** Generates plans over the chunk's tables. Plans with the same input types share subexpressions. */
    private record RandomPlans(Random random, Map<List<ValueType>, RandomExpressions> generators) {
        PlanNode createPlan() {
            PlanNode input = switch (random.nextInt(10)) {
                case 0 -> createTable(PARENT);
                case 1, 2 -> createTable(CHILD);
                case 3, 4 -> joinInputs(createTable(CHILD), createTable(PARENT), 0);
                case 5 -> joinInputs(createTable(random.nextBoolean() ? CHILD : PARENT), createTable(DIMENSION), 1);
                case 6 -> joinInputs(joinInputs(createTable(CHILD), createTable(DIMENSION), 1), createTable(PARENT), 0);
                case 7 -> joinInputs(createTable(PARENT), createTable(random.nextBoolean() ? CHILD : PARENT), 0);
                case 8 -> joinWithoutKeys(createTable(CHILD));
                default -> Plans.createUnion(addFilter(createScan(CHILD)), addFilter(createScan(PARENT)));
            };
            return addProject(addFilter(input), List.of());
        }

        PlanNode createTable(String table) {
            PlanNode filtered = addFilter(createScan(table));
            return random.nextInt(4) > 0
                    ? filtered
                    : addProject(filtered, List.of(ID, createColumn(1, ValueType.INTEGER), FLAG));
        }

        PlanNode joinInputs(PlanNode left, PlanNode right, int keyColumn) {

            Join.Builder join =
                    createKeys(chooseJoinType(), keyColumn, keyColumn).setParentKey(keyColumn == 0);
            if (random.nextInt(5) == 0) {
                join.addLeftKeys(2).addRightKeys(2).addNullsEqual(random.nextBoolean());
            }
            return addJoin(left, right, join);
        }

        /** The right input has no row, one row or two. */
        PlanNode joinWithoutKeys(PlanNode left) {
            PlanNode right = createFilter(createScan(DIMENSION), createTest(Function.LESS, ID, random.nextLong(3)));
            return addJoin(left, right, Join.newBuilder().setType(chooseJoinType()));
        }

        JoinType chooseJoinType() {
            return List.of(JoinType.INNER, JoinType.INNER, JoinType.LEFT, JoinType.SEMI, JoinType.ANTI)
                    .get(random.nextInt(5));
        }

        PlanNode addJoin(PlanNode left, PlanNode right, Join.Builder join) {
            if (random.nextInt(3) == 0) {
                PlanNode pairs = createJoin(left, right, Join.newBuilder());
                join.setCondition(getGenerator(pairs).createExpression(ValueType.BOOLEAN, 2));
            }
            return createJoin(left, right, join);
        }

        PlanNode addFilter(PlanNode input) {
            return random.nextInt(3) == 0
                    ? input
                    : createFilter(
                            input, getGenerator(input).createExpression(ValueType.BOOLEAN, random.nextInt(1, 4)));
        }

        PlanNode addProject(PlanNode input, List<Expression> leadingColumns) {
            RandomExpressions generator = getGenerator(input);
            List<Expression> columns = new ArrayList<>(leadingColumns);
            while (columns.size() < leadingColumns.size() + 3) {
                columns.add(generator.createExpression(generator.chooseType(), random.nextInt(4)));
            }
            return createProject(input, columns);
        }

        RandomExpressions getGenerator(PlanNode input) {
            return generators.computeIfAbsent(
                    input.getOutputTypesList(), types -> new RandomExpressions(random, types));
        }
    }

    @Test
    void dividesTheChildrenOfALargeParentIntoBatches() {
        RandomChunk chunk = new RandomChunk(new Random(1), 1500);
        PlanNode root = createJoin(
                createScan(CHILD),
                createScan(PARENT),
                createKeys(JoinType.LEFT, 0, 0).setParentKey(true));
        Query query = Query.start(chunk, Stage.Kind.CHUNKS, root);

        new SharedScanExecutor(64).execute(chunk, new Slice(PARENT, 0, 1500, true), List.of(query.instance()));

        assertThat(chunk.largestReadCount).isLessThanOrEqualTo(64);
        query.verifyOutput(new ReferenceExecutor(chunk).execute(root));
        query.close();
    }

    @Test
    void limitsBatchesToTheRowCountOfTextReaders() {
        RandomChunk chunk = new RandomChunk(new Random(1), 1500);
        chunk.textRowLimit = 5;
        PlanNode root = createScan(PARENT);
        Query query = Query.start(chunk, Stage.Kind.CHUNKS, root);

        new SharedScanExecutor(64).execute(chunk, new Slice(PARENT, 0, 1500, true), List.of(query.instance()));

        assertThat(chunk.largestReadCount).isEqualTo(5);
        query.verifyOutput(new ReferenceExecutor(chunk).execute(root));
        query.close();
    }

    /** A value-added table can be loaded again with its columns in another order, while its release's convoy goes on. */
    @Test
    void usesNoIdColumnOfAnEarlierTableWithTheSameName() {
        RandomChunk earlierChunk = new RandomChunk(new Random(1), 0);
        earlierChunk.idColumn = 1;
        RandomChunk chunk = new RandomChunk(new Random(1), 60);
        PlanNode root = createJoin(createScan(PARENT), createScan(CHILD), createKeys(JoinType.SEMI, 1, 1));
        SharedScanExecutor executor = new SharedScanExecutor(64);
        Query earlierQuery = Query.start(earlierChunk, Stage.Kind.CHUNKS, root);
        executor.execute(earlierChunk, new Slice(PARENT, 0, 0, false), List.of(earlierQuery.instance()));
        earlierQuery.close();
        Query query = Query.start(chunk, Stage.Kind.CHUNKS, root);
        executor.execute(chunk, new Slice(PARENT, 0, 60, true), List.of(query.instance()));
        query.verifyOutput(new ReferenceExecutor(chunk).execute(root));
        query.close();
    }

    static IntStream getSeeds() {
        return IntStream.range(0, Integer.getInteger("skyshard.test.seedCount", 30));
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void matchesReferenceForQueriesThatShareAScan(int seed) {
        Random random = new Random(seed);
        int parentCount = List.of(0, 3, 60, 60, 150, 1500).get(seed % 6);
        RandomChunk chunk = new RandomChunk(random, parentCount);
        RandomPlans plans = new RandomPlans(random, new HashMap<>());
        List<Query> queries = new ArrayList<>();
        while (queries.size() < 60) {
            PlanNode root = plans.createPlan();
            try {
                queries.add(Query.start(chunk, Stage.Kind.CHUNKS, root));
            } catch (SkyshardException _) {
                assertThatThrownBy(() -> new ReferenceExecutor(chunk).execute(root))
                        .isInstanceOf(ArithmeticException.class);
            }
        }

        // Only large batches read dictionary codes.
        SharedScan scan = new SharedScanExecutor(random.nextInt(40, 700) + (parentCount == 150 ? 600 : 0));
        List<FragmentInstance> instances = queries.stream().map(Query::instance).toList();
        int boundary = random.nextInt(Math.min(parentCount, 300) + 1);
        List<Slice> slices =
                List.of(new Slice(PARENT, 0, boundary, false), new Slice(PARENT, boundary, parentCount, true));
        // Queries join the compiled passes, are skipped, and return beside other queries.
        for (Slice slice : slices) {
            int firstCount = seed % 5 == 0 ? instances.size() : random.nextInt(1, instances.size());
            for (List<FragmentInstance> attachedScans : Lists.partition(instances, firstCount)) {
                scan.execute(chunk, slice, attachedScans);
            }
            instances = instances.reversed();
        }

        int verifiedCount = 0;
        for (Query query : queries) {
            try {
                query.verifyOutput(new ReferenceExecutor(chunk).execute(query.root()));
                verifiedCount++;
            } catch (ArithmeticException _) {
                // The executor may skip a failing expression whose value it does not need.
                if (query.instance().getFailure() != null) {
                    assertThat(query.instance().getFailure().getCode())
                            .as("%s", query.instance().getFailure())
                            .isEqualTo(ErrorCode.INVALID_QUERY);
                }
            }
            query.close();
        }
        assertThat(verifiedCount).isGreaterThan(10);
        assertThat(chunk.getMemory().getReservedBytes()).isZero();
    }

    /** Alone, a selective query reads single rows and computes on compact batches, which sharing often prevents. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void matchesReferenceForSelectiveQueriesAlone(int seed) {
        Random random = new Random(seed);
        RandomChunk chunk = new RandomChunk(random, 40);
        RandomPlans plans = new RandomPlans(random, new HashMap<>());
        int verifiedCount = 0;
        for (int trial = 0; trial < 60; trial++) {
            PlanNode children = createFilter(createScan(CHILD), createTest(Function.LESS, ID, random.nextLong(1, 40)));
            PlanNode pairs = trial % 2 == 0
                    ? plans.joinInputs(children, plans.createTable(PARENT), 0)
                    : plans.joinInputs(children, plans.createTable(DIMENSION), 1);
            PlanNode root = plans.addProject(plans.addFilter(pairs), List.of());
            List<List<Object>> expected;
            try {
                expected = new ReferenceExecutor(chunk).execute(root);
            } catch (ArithmeticException _) {
                continue;
            }
            Query query = runQueries(chunk, root).getFirst();
            query.verifyOutput(expected);
            query.close();
            verifiedCount++;
        }
        assertThat(verifiedCount).isGreaterThan(10);
    }

    /** The selected rows of many batches are buffered, and those of the larger filters overflow the buffer. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void matchesReferenceForSelectiveAggregatesThatCoalesceBatches(int seed) {
        Random random = new Random(seed);
        RandomChunk chunk = new RandomChunk(random, 900);
        chunk.hasCodeMasks = seed > 4;
        RandomPlans plans = new RandomPlans(random, new HashMap<>());
        IdentityHashMap<Query, List<List<Object>>> expectedGroups = new IdentityHashMap<>();
        List<FragmentInstance> instances = new ArrayList<>();
        while (instances.size() < 16) {
            // IDs are multiples of 3. The selectivity changes at one of them.
            // From seed 3 on, several queries have the same condition, and so share a buffer.
            Expression remainder = createCall(
                    ValueType.BIGINT,
                    Function.MOD,
                    ID,
                    3 * (seed < 3 ? random.nextLong(2, 12) : random.nextLong(6, 9)));
            Expression condition = createTest(
                    Function.OR,
                    createTest(Function.EQUAL, remainder, 0L),
                    createTest(Function.GREATER, ID, seed < 3 ? random.nextLong(1500, 3000) : 2400L));
            PlanNode children = plans.addFilter(createFilter(createScan(CHILD), condition));
            PlanNode joined = switch (random.nextInt(3)) {
                case 0 -> plans.joinInputs(children, plans.createTable(PARENT), 0);
                case 1 -> plans.joinInputs(children, plans.createTable(DIMENSION), 1);
                default -> children;
            };
            PlanNode rows = plans.addProject(joined, List.of(ID, TEXT));
            Multiset<List<Object>> counts;
            try {
                counts = normalizeRows(new ReferenceExecutor(chunk).execute(rows));
            } catch (ArithmeticException _) {
                continue;
            }
            Query query = Query.start(chunk, Stage.Kind.CHUNKS, Plans.countEqualRowsByCluster(rows));
            instances.add(query.instance());
            expectedGroups.put(query, appendCounts(counts));
        }

        SharedScan scan = new SharedScanExecutor(700);
        scan.execute(chunk, new Slice(PARENT, 0, 100, false), instances);
        scan.execute(chunk, new Slice(PARENT, 100, 900, true), instances);

        expectedGroups.forEach(Query::verifyOutput);
        assertThat(chunk.codedReadCount).isPositive();
    }

    /** The child table has several dictionaries. Selective queries receive compact or buffered batches. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void matchesReferenceForGroupKeysThatOneEncodedColumnDetermines(int seed) {
        Random random = new Random(seed);
        RandomChunk chunk = new RandomChunk(random, 300);
        RandomPlans plans = new RandomPlans(random, new HashMap<>());
        IdentityHashMap<Query, List<List<Object>>> expectedGroups = new IdentityHashMap<>();
        List<FragmentInstance> instances = new ArrayList<>();
        while (instances.size() < 16) {
            PlanNode joined = createJoin(
                    plans.addFilter(createScan(CHILD)),
                    plans.addFilter(createScan(DIMENSION)),
                    createKeys(random.nextBoolean() ? JoinType.INNER : JoinType.LEFT, 1, 1));
            PlanNode keys = createProject(
                    joined,
                    random.ints(random.nextInt(1, 4), RandomChunk.TYPES.size(), joined.getOutputTypesCount())
                            .mapToObj(index -> createColumn(index, joined.getOutputTypes(index)))
                            .toList());
            Multiset<List<Object>> counts;
            try {
                counts = normalizeRows(new ReferenceExecutor(chunk).execute(keys));
            } catch (ArithmeticException _) {
                continue;
            }
            Query query = Query.start(chunk, Stage.Kind.CHUNKS, Plans.countEqualRows(keys));
            instances.add(query.instance());
            expectedGroups.put(query, appendCounts(counts));
        }

        new SharedScanExecutor(700).execute(chunk, new Slice(PARENT, 0, 300, true), instances);

        expectedGroups.forEach(Query::verifyOutput);
        assertThat(chunk.codedReadCount).isPositive();
    }

    /** Each query adds its filter to the shared row tests, whose results for the dictionary exist already. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void updatesDictionaryResultsWhenAQueryAttaches(int seed) {
        RandomChunk chunk = new RandomChunk(new Random(seed), 60);
        chunk.hasCodeMasks = seed > 2;
        SharedScan scan = Fragments.createSharedScan();
        for (long limit = 3; limit < 25; limit += 4) {
            PlanNode root = createJoin(
                    createScan(CHILD),
                    createFilter(createScan(DIMENSION), createTest(Function.LESS, ID, limit)),
                    createKeys(JoinType.INNER, 1, 1));
            Query query = Query.start(chunk, Stage.Kind.CHUNKS, root);
            scan.execute(chunk, new Slice(PARENT, 0, 60, true), List.of(query.instance()));
            query.verifyOutput(new ReferenceExecutor(chunk).execute(root));
            query.close();
        }
        assertThat(chunk.codedReadCount).isPositive();
    }

    @Test
    void decodesEachColumnOnceAndOutputColumnsOnlyForSurvivors() {
        RandomChunk chunk = new RandomChunk(new Random(1), 400);
        PlanNode flagged = createFilter(createScan(PARENT), FLAG);
        runQueries(
                chunk,
                createProject(flagged, List.of(ID)),
                createProject(createFilter(createScan(CHILD), FLAG), List.of(ID)),
                createProject(createJoin(createScan(CHILD), flagged, createKeys(JoinType.INNER, 0, 0)), List.of(FLAG)),
                createProject(createFilter(createScan(CHILD), createTest(Function.LESS, ID, -99L)), List.of(TEXT)));

        int childCount = chunk.rows.get(CHILD).size();
        assertThat(chunk.readCounts)
                .isEqualTo(Map.of("parent.0", 400, "parent.2", 400, "child.0", childCount, "child.2", childCount));
    }

    @Test
    void raisesAnErrorOnlyInTheQueryWhoseRowsReachIt() {
        RandomChunk chunk = new RandomChunk(new Random(2), 400);
        Expression number = createCast(TEXT, ValueType.BIGINT);
        Expression isNumber = createTest(Function.NOT, createTest(Function.IN, TEXT, "", "star"));
        Expression guarded = createCall(ValueType.BIGINT, Function.CASE, isNumber, number, 0L);
        Expression isPositive = createTest(Function.GREATER, number, 0L);
        PlanNode scan = createScan(CHILD);

        List<Query> queries = runQueries(
                chunk,
                createProject(scan, List.of(number)),
                createProject(createFilter(scan, isNumber), List.of(number)),
                createProject(scan, List.of(guarded)),
                createFilter(scan, createTest(Function.AND, isPositive, isNumber)));

        assertThat(queries.getFirst().instance().getFailure()).hasMessageMatching("cannot CAST '(star)?' to BIGINT");
        ReferenceExecutor reference = new ReferenceExecutor(chunk);
        queries.get(1).verifyOutput(reference.execute(queries.get(1).root()));
        queries.get(2).verifyOutput(reference.execute(queries.get(2).root()));
        queries.get(3).verifyOutput(reference.execute(createFilter(createFilter(scan, isNumber), isPositive)));
    }

    @Test
    void evaluatesAVeryWideExpressionInSmallerBatches() {
        RandomChunk chunk = new RandomChunk(new Random(5), 100);
        List<Object> branches = new ArrayList<>();
        for (long id = 0; id < 5000; id++) {
            branches.addAll(List.of(createTest(Function.EQUAL, ID, id), id + 0.5));
        }
        branches.add(-1.0);
        PlanNode root =
                createProject(createScan(CHILD), List.of(createCall(ValueType.DOUBLE, Function.CASE, branches)));

        runQueries(chunk, root).getFirst().verifyOutput(new ReferenceExecutor(chunk).execute(root));

        assertThat(chunk.largestReadCount)
                .isLessThanOrEqualTo(1024)
                .isLessThan(chunk.rows.get(CHILD).size());
    }

    /** At some selectivities the second use of the string computes all rows, with another dictionary than the first. */
    @Test
    void keepsAComputedStringValidWhileItsSecondUseComputesMoreRows() {
        RandomChunk chunk = new RandomChunk(new Random(6), 200);
        Expression text = createCall(ValueType.VARCHAR, Function.TRIM, createCast(ID, ValueType.VARCHAR));
        for (long limit = 0; limit < 600; limit += 6) {
            PlanNode root = createProject(
                    createFilter(createScan(PARENT), createTest(Function.GREATER, ID, limit)),
                    List.of(createCall(ValueType.VARCHAR, Function.CONCAT, text, text)));
            List<List<Object>> expected = LongStream.iterate(limit + 3, id -> id < 600, id -> id + 3)
                    .mapToObj(id -> List.<Object>of(Long.toString(id).repeat(2)))
                    .toList();

            runQueries(chunk, root).getFirst().verifyOutput(expected);
        }
    }

    @Test
    void throwsWhenTheChunkCannotBeRead() {
        RandomChunk chunk = new RandomChunk(new Random(3), 10);
        chunk.corruptColumn = "child.7";

        assertThatThrownBy(() -> runQueries(chunk, createScan(CHILD))).hasMessage("cannot read child.7");
    }

    @Test
    void neitherExecutesNorFlushesAnInstanceAfterItsSliceHasThrown() {
        RandomChunk chunk = new RandomChunk(new Random(3), 10);
        Query query = Query.start(chunk, Stage.Kind.CHUNKS, createScan(CHILD));
        Slice slice = new Slice(PARENT, 0, 10, true);
        chunk.corruptColumn = "child.7";
        assertThatThrownBy(() -> Fragments.createSharedScan().execute(chunk, slice, List.of(query.instance())))
                .hasMessage("cannot read child.7");
        chunk.corruptColumn = "";
        chunk.readCounts.clear();

        Fragments.createSharedScan().execute(chunk, slice, List.of(query.instance()));

        assertThat(chunk.readCounts).isEmpty();
        assertThat(query.instance().getFailure()).isNull();
        assertThatThrownBy(query.instance()::flush).isInstanceOf(IllegalStateException.class);
    }

    @Test
    void boundsATopNOnlyByRowsOfTheSamePartial() {
        RandomChunk chunk = new RandomChunk(new Random(3), 600);
        PlanNode top = PlanNode.newBuilder()
                .addAllOutputTypes(RandomChunk.TYPES)
                .addInputs(createScan(PARENT))
                .setSort(Sort.newBuilder()
                        .addKeys(SortKey.getDefaultInstance())
                        .setLimit(5)
                        .setPartial(true))
                .build();
        Query discarded = Query.start(chunk, Stage.Kind.CHUNKS, top);
        List<List<Object>> rows = new ArrayList<>();
        FragmentInstance retained =
                discarded.fragment().createInstance((_, batch) -> rows.addAll(Batches.toRows(batch)));

        Fragments.createSharedScan().execute(chunk, new Slice(PARENT, 0, 300, false), List.of(discarded.instance()));
        Fragments.createSharedScan().execute(chunk, new Slice(PARENT, 300, 600, false), List.of(retained));
        retained.flush();

        assertThat(rows).extracting(List::getFirst).containsExactly(900L, 903L, 906L, 909L, 912L);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 300, 1300, 1 << 20})
    void joinsAReplicatedTableWithinTheLimitOfTheDimensionCache(long limitBytes) {
        RandomChunk chunk = createChunkWithUniqueDimensionKeys();
        MemoryBudget memory = new MemoryBudget(limitBytes, null);
        chunk.dimensionCache = new DimensionCache(memory, limitBytes);
        PlanNode join = createJoin(createScan(CHILD), createScan(DIMENSION), createKeys(JoinType.LEFT, 1, 1));

        List<Query> queries = runQueries(chunk, join, join);

        boolean isCached = limitBytes == 1 << 20;
        assertThat(memory.getReservedBytes()).isBetween(isCached ? 1L : 0L, isCached ? limitBytes : 0L);
        assertThat(chunk.readCounts.get("dimension." + (RandomChunk.TYPES.size() - 1)) == 25)
                .as("both queries use one copy")
                .isEqualTo(isCached);
        queries.forEach(query -> query.verifyOutput(new ReferenceExecutor(chunk).execute(join)));
        queries.forEach(Query::close);
        assertThat(memory.getReservedBytes()).isZero();
    }

    @Test
    @ExpectedToFail(value = "FAIL58", withExceptions = AssertionError.class)
    void readsAReplicatedTableAboveTheLimitOfTheDimensionCacheOnceForConcurrentJoins() {
        RandomChunk chunk = createChunkWithUniqueDimensionKeys();
        chunk.dimensionCache = new DimensionCache(new MemoryBudget(300, null), 300);
        PlanNode join = createJoin(createScan(CHILD), createScan(DIMENSION), createKeys(JoinType.LEFT, 1, 1));

        runQueries(chunk, join, join, join, join).forEach(Query::close);

        assertThat(chunk.readCounts).containsEntry("dimension." + (RandomChunk.TYPES.size() - 1), 25);
    }

    private static RandomChunk createChunkWithUniqueDimensionKeys() {
        return IntStream.iterate(0, seed -> seed + 1)
                .mapToObj(seed -> new RandomChunk(new Random(seed), 100))
                .filter(candidate -> candidate.rows.get(DIMENSION).stream()
                                .map(row -> row.get(1))
                                .distinct()
                                .count()
                        == 25)
                .findFirst()
                .orElseThrow();
    }

    @Test
    void buildsABroadcastJoinOnceForAllPartitions() {
        RandomChunk chunk = new RandomChunk(new Random(4), 100);
        PlanNode join = createJoin(
                createStageInput(1), createFilter(createStageInput(0), FLAG), createKeys(JoinType.LEFT, 1, 1));
        Query query = Query.start(chunk, Stage.Kind.PARTITIONS, join);

        IntStream.range(0, RandomChunk.PARTITION_COUNT).forEach(query.instance()::executeUnit);

        query.verifyOutput(new ReferenceExecutor(chunk).execute(join));
        assertThat(chunk.readCounts).containsEntry("stage 0", 1);
    }

    private static PlanNode createStageInput(int stageId) {
        return PlanNode.newBuilder()
                .addAllOutputTypes(RandomChunk.TYPES)
                .setStageInput(StageInput.newBuilder().setStage(stageId))
                .build();
    }

    private static List<Query> runQueries(RandomChunk chunk, PlanNode... roots) {
        List<Query> queries = Stream.of(roots)
                .map(root -> Query.start(chunk, Stage.Kind.CHUNKS, root))
                .toList();
        Fragments.createSharedScan()
                .execute(
                        chunk,
                        new Slice(PARENT, 0, chunk.rows.get(PARENT).size(), true),
                        queries.stream().map(Query::instance).toList());
        return queries;
    }

    private static List<List<Object>> appendCounts(Multiset<List<Object>> rows) {
        return rows.entrySet().stream()
                .map(entry -> Stream.concat(entry.getElement().stream(), Stream.of((long) entry.getCount()))
                        .toList())
                .toList();
    }

    /** SQL does not distinguish -0.0 from 0.0. */
    private static Multiset<List<Object>> normalizeRows(List<List<Object>> rows) {
        Multiset<List<Object>> normalized = HashMultiset.create();
        for (List<Object> row : rows) {
            normalized.add(row.stream()
                    .map(value -> value instanceof Double || value instanceof Float
                            ? (Object) (((Number) value).doubleValue() + 0.0)
                            : value)
                    .toList());
        }
        return normalized;
    }
}
