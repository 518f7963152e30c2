package org.skyshard.testing.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.google.common.base.Throwables;
import com.google.common.collect.Streams;
import java.io.PrintStream;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares an engine with a reference database on generated queries, and prints each failure in minimized form. */
final class Fuzzer {
    private static final List<Integer> OBJECT_COUNTS = List.of(300, 500, 40, 300, 3000, 150, 500, 20_000, 150);
    private static final List<Integer> LONGEST_CURVE_ROW_COUNTS = List.of(5000, 18_000, 2000, 5000, 70_000, 350, 9000);
    private static final List<Integer> FUNCTION_OBJECT_COUNTS = List.of(150, 400, 40, 1500, 300);
    private static final int CURVE_COUNT = 60;
    /** This many consecutive queries of light curves differ only in their constants. */
    private static final int VARIANT_COUNT = 3;

    private static final int SHARED_QUERY_COUNT = 2 * VARIANT_COUNT;
    private static final int MAXIMUM_REPORTS_PER_SIGNATURE = 2;
    private static final int MAXIMUM_REPORTED_WRONG_ANSWERS = 40;
    private static final int MAXIMUM_ROW_COUNT = 100_000;
    private static final int MAXIMUM_MINIMIZATION_STEPS = 400;

    /** The indexes of key queries start at this multiple of a round's query count, above those of all others. */
    private static final int KEY_QUERY_FACTOR = 100;

    private static final int ARRAY_QUERY_FACTOR = KEY_QUERY_FACTOR + 2;

    enum Outcome {
        /** The answer is right and has rows. */
        PASSED,
        PASSED_EMPTY,
        /** The uses of an input whose rows SQL does not determine agree with each other. */
        PASSED_CONSISTENT,
        /** DuckDB's answer changes with its optimizer off, to one that equals the engine's. */
        PASSED_WITHOUT_REFERENCE_OPTIMIZER,
        /** The engine gave the error of {@link UnitRefusals}, and the right answer to the corrected query. */
        PASSED_AFTER_UNIT_REFUSAL,
        /** The reference failed, timed out or returned too many rows, so the engine did not run the query. */
        SKIPPED,

        WRONG_ANSWER,
        ENGINE_FAILED
    }

    interface Generator {
        GeneratedQuery generateQuery(FuzzCatalog catalog, Choices choices);
    }

    private record Verdict(Outcome outcome, String detail) {
        /** Returns a text that is equal for failures that probably have one cause. */
        String getSignature() {
            String cause = outcome == Outcome.WRONG_ANSWER
                    ? ""
                    : detail.replaceAll("'[^']*'|\"[^\"]*\"|\\d+", "")
                            .lines()
                            .findFirst()
                            .orElse("");
            return outcome + " " + cause.substring(0, Math.min(70, cause.length()));
        }
    }

    private final FuzzOptions options;
    private final FuzzEngine.Factory engineFactory;
    private final PrintStream log;
    private final Semaphore referencePermits;
    private final Map<Outcome, Integer> counts = new ConcurrentSkipListMap<>();
    private final Map<String, Integer> signatureCounts = new ConcurrentSkipListMap<>();
    private boolean sharesPasses;

    Fuzzer(FuzzOptions options, FuzzEngine.Factory engineFactory, PrintStream log) {
        this.options = options;
        this.engineFactory = engineFactory;
        this.log = log;
        referencePermits = new Semaphore(options.threadCount());
    }

    /** Runs all rounds, and fails on a wrong answer, a refusal, or too few answers that the reference could check. */
    void verifyRounds() throws Exception {
        runRounds(false, seed -> createCatalog(seed, false), null);
        assertThat(counts.get(Outcome.PASSED))
                .isGreaterThan(options.roundCount()
                        * (options.queriesPerRound()
                                + getExtendedQueryCount()
                                + getGroupingQueryCount()
                                + getKeyQueryCount()
                                + getArrayQueryCount())
                        / 2);
        assertThat(counts.get(Outcome.PASSED_CONSISTENT))
                .isGreaterThan(options.roundCount() * getConsistencyQueryCount() / 2);
    }

    /** As {@link #verifyRounds}, with long light curves and the queries of {@link LightCurveGenerator}. */
    void verifyLightCurveRounds() throws Exception {
        runRounds(true, seed -> createCatalog(seed, true), null);
        assertThat(counts.get(Outcome.PASSED)).isGreaterThan(options.roundCount() * options.queriesPerRound() * 3 / 4);
    }

    /** As {@link #verifyRounds}, with the queries of {@link FunctionQueryGenerator}. Their reference text is DuckDB's. */
    void verifyFunctionRounds() throws Exception {
        assumeThat(options.postgresUrl()).isEmpty();
        verifyGeneratorRounds(FunctionQueryGenerator::generateQuery, seed -> {
            FuzzCatalog catalog = new FuzzCatalog(
                    seed, FUNCTION_OBJECT_COUNTS.get(Math.floorMod(seed, FUNCTION_OBJECT_COUNTS.size())));
            catalog.addFootprints();
            return catalog;
        });
    }

    /** As {@link #verifyRounds}, with only the queries of {@code generator}. */
    void verifyGeneratorRounds(Generator generator, LongFunction<FuzzCatalog> catalogFactory) throws Exception {
        runRounds(false, catalogFactory, generator);
        assertThat(counts.get(Outcome.PASSED)).isGreaterThan(options.roundCount() * options.queriesPerRound() * 3 / 4);
    }

    int getOutcomeCount(Outcome outcome) {
        return counts.getOrDefault(outcome, 0);
    }

    /** As {@link #verifyGeneratorRounds}, and each query shares its passes with its neighbors. */
    void verifySharedRounds(Generator generator, LongFunction<FuzzCatalog> catalogFactory) throws Exception {
        sharesPasses = true;
        verifyGeneratorRounds(generator, catalogFactory);
    }

    static FuzzCatalog createCatalog(long seed, boolean hasLightCurves) {
        return hasLightCurves
                ? new FuzzCatalog(
                        seed,
                        CURVE_COUNT,
                        LONGEST_CURVE_ROW_COUNTS.get(Math.floorMod(seed, LONGEST_CURVE_ROW_COUNTS.size())))
                : new FuzzCatalog(seed, OBJECT_COUNTS.get(Math.floorMod(seed, OBJECT_COUNTS.size())));
    }

    private void runRounds(
            boolean hasLightCurves, LongFunction<FuzzCatalog> catalogFactory, @Nullable Generator soleGenerator)
            throws Exception {
        for (long seed = options.firstSeed(); seed < options.firstSeed() + options.roundCount(); seed++) {
            FuzzCatalog catalog = catalogFactory.apply(seed);
            try (ReferenceDatabase duckDb = ReferenceDatabase.openDuckDb(catalog, true);
                    ReferenceDatabase other = options.postgresUrl().isEmpty()
                            ? ReferenceDatabase.openDuckDb(catalog, false)
                            : ReferenceDatabase.openPostgres(catalog, options.postgresUrl(), "skyshard_fuzz");
                    FuzzEngine engine = engineFactory.open(catalog, duckDb, seed)) {
                new Round(
                                seed,
                                hasLightCurves,
                                soleGenerator,
                                catalog,
                                engine,
                                options.postgresUrl().isEmpty() ? duckDb : other,
                                other)
                        .runQueries();
            }
            log.println("after seed " + seed + ": " + counts);
        }
        verifyOutcomes();
    }

    /** Runs one round on an engine that holds the catalog already, and fails on a wrong answer or a refusal. Returns the right answers of all rounds so far. */
    int verifyCatalog(long seed, boolean hasLightCurves, FuzzCatalog catalog, FuzzEngine engine) throws Exception {
        try (ReferenceDatabase duckDb = ReferenceDatabase.openDuckDb(catalog, true);
                ReferenceDatabase other = ReferenceDatabase.openDuckDb(catalog, false)) {
            new Round(seed, hasLightCurves, null, catalog, engine, duckDb, other).runQueries();
        }
        verifyOutcomes();
        return counts.getOrDefault(Outcome.PASSED, 0);
    }

    private void verifyOutcomes() {
        signatureCounts.forEach((signature, count) -> log.println(count + " x " + signature));
        assertThat(counts)
                .as("outcomes; the output has the minimized queries")
                .doesNotContainKeys(Outcome.WRONG_ANSWER, Outcome.ENGINE_FAILED);
    }

    /** Returns the number of queries of {@link ConsistencyGenerator} that follow the others in each round. */
    private int getConsistencyQueryCount() {
        return Math.ceilDiv(options.queriesPerRound(), 4);
    }

    /** Returns the number of further queries in each round that use {@link GeometryGenerator} and {@link TimestampGenerator}. */
    private int getExtendedQueryCount() {
        return Math.ceilDiv(options.queriesPerRound(), 2);
    }

    /** Returns the number of queries of {@link GroupingSetsGenerator} in each round. */
    private int getGroupingQueryCount() {
        return Math.ceilDiv(options.queriesPerRound(), 4);
    }

    /** Returns the number of queries of {@link KeyQueryGenerator} in each round. */
    private int getKeyQueryCount() {
        return Math.ceilDiv(options.queriesPerRound(), 3);
    }

    /** Returns the number of queries of {@link ArrayGenerator} in each round. Their reference text is DuckDB's. */
    private int getArrayQueryCount() {
        return options.postgresUrl().isEmpty() ? Math.ceilDiv(options.queriesPerRound(), 5) : 0;
    }

    private final class Round {
        private final long seed;
        private final boolean hasLightCurves;
        private final @Nullable Generator soleGenerator;
        private final FuzzCatalog catalog;
        private final FuzzEngine engine;
        private final ReferenceDatabase reference;
        private final ReferenceDatabase secondReference;

        Round(
                long seed,
                boolean hasLightCurves,
                @Nullable Generator soleGenerator,
                FuzzCatalog catalog,
                FuzzEngine engine,
                ReferenceDatabase reference,
                ReferenceDatabase secondReference) {
            this.seed = seed;
            this.hasLightCurves = hasLightCurves;
            this.soleGenerator = soleGenerator;
            this.catalog = catalog;
            this.engine = engine;
            this.reference = reference;
            this.secondReference = secondReference;
        }

        void runQueries() throws InterruptedException, ExecutionException {
            try (ExecutorService executor =
                    Executors.newFixedThreadPool(engine.getClientCount(options.threadCount()))) {
                List<Callable<Object>> tasks = Streams.concat(
                                IntStream.range(0, options.queriesPerRound()),
                                IntStream.range(0, getConsistencyQueryCount())
                                        .map(index -> 2 * options.queriesPerRound() + index),
                                IntStream.range(0, getExtendedQueryCount())
                                        .map(index -> 4 * options.queriesPerRound() + index),
                                IntStream.range(0, getArrayQueryCount())
                                        .map(index -> ARRAY_QUERY_FACTOR * options.queriesPerRound() + index),
                                IntStream.range(0, getGroupingQueryCount())
                                        .map(index -> 6 * options.queriesPerRound() + index),
                                IntStream.range(0, getKeyQueryCount())
                                        .map(index -> KEY_QUERY_FACTOR * options.queriesPerRound() + index))
                        .filter(index ->
                                (!hasLightCurves && soleGenerator == null) || index < options.queriesPerRound())
                        .mapToObj(index -> Executors.callable(() -> runQuery(index)))
                        .toList();
                for (Future<Object> result : executor.invokeAll(tasks)) {
                    result.get();
                }
            }
        }

        private void runQuery(int firstIndex) {
            int index = firstIndex;
            GeneratedQuery query = generateQuery(index, Set.of(), new ArrayList<>());
            Verdict verdict = checkQuery(index, query, true);
            // An empty answer proves little, so a query that has one, or none, is replaced once.
            if (verdict.outcome() == Outcome.SKIPPED) {
                index += options.queriesPerRound();
                query = generateQuery(index, Set.of(), new ArrayList<>());
                verdict = checkQuery(index, query, false);
            }
            boolean isConsistent = isConsistencyQuery(index) && verdict.outcome() == Outcome.PASSED;
            counts.merge(isConsistent ? Outcome.PASSED_CONSISTENT : verdict.outcome(), 1, Integer::sum);
            if (verdict.outcome() == Outcome.PASSED || verdict.outcome() == Outcome.PASSED_EMPTY) {
                return;
            }
            int occurrence = signatureCounts.merge(verdict.getSignature(), 1, Integer::sum);
            if (occurrence
                    <= (verdict.outcome() == Outcome.WRONG_ANSWER
                            ? MAXIMUM_REPORTED_WRONG_ANSWERS
                            : MAXIMUM_REPORTS_PER_SIGNATURE)) {
                boolean isEngineFault =
                        verdict.outcome() == Outcome.WRONG_ANSWER || verdict.outcome() == Outcome.ENGINE_FAILED;
                reportFailure(index, query, verdict, isEngineFault ? MAXIMUM_MINIMIZATION_STEPS : 0);
            }
        }

        private List<List<Object>> fetchRows(ReferenceDatabase database, GeneratedQuery query, int limit)
                throws SQLException {
            referencePermits.acquireUninterruptibly();
            try {
                return database.executeQuery(query.referenceSql() + " LIMIT " + limit);
            } finally {
                referencePermits.release();
            }
        }

        private GeneratedQuery generateQuery(int index, Set<Long> simplifiedIds, List<Long> visitedIds) {
            Choices choices = new Choices(seed << 32 | index, simplifiedIds, visitedIds);
            if (hasLightCurves) {
                Choices structure = new Choices(~(seed << 32 | index / VARIANT_COUNT), simplifiedIds, visitedIds);
                return LightCurveGenerator.generateQuery(catalog, structure, choices);
            }
            if (soleGenerator != null) {
                return soleGenerator.generateQuery(catalog, choices);
            }
            if (index >= ARRAY_QUERY_FACTOR * options.queriesPerRound()) {
                return ArrayGenerator.generateQuery(catalog, choices);
            }
            if (index >= KEY_QUERY_FACTOR * options.queriesPerRound()) {
                return KeyQueryGenerator.generateQuery(catalog, choices);
            }
            if (index >= 6 * options.queriesPerRound()) {
                return GroupingSetsGenerator.generate(catalog, choices);
            }
            return isConsistencyQuery(index)
                    ? ConsistencyGenerator.generate(catalog, choices)
                    : QueryGenerator.generate(catalog, choices, isExtendedQuery(index));
        }

        private List<String> generateConcurrentSql(int index) {
            int firstIndex = index - index % SHARED_QUERY_COUNT;
            return IntStream.range(firstIndex, firstIndex + SHARED_QUERY_COUNT)
                    .filter(other -> other != index)
                    .mapToObj(other ->
                            generateQuery(other, Set.of(), new ArrayList<>()).sql())
                    .toList();
        }

        /** The lower indexes are those of the other queries and their replacements. */
        private boolean isConsistencyQuery(int index) {
            return index >= 2 * options.queriesPerRound() && !isExtendedQuery(index);
        }

        private boolean isExtendedQuery(int index) {
            return index >= 4 * options.queriesPerRound();
        }

        /** Simplifies one decision after another, and keeps each simplification under which the failure remains. */
        private void reportFailure(int index, GeneratedQuery original, Verdict originalVerdict, int maximumSteps) {
            GeneratedQuery query = original;
            Verdict verdict = originalVerdict;
            Set<Long> simplifiedIds = new HashSet<>();
            List<Long> visitedIds = new ArrayList<>();
            generateQuery(index, simplifiedIds, visitedIds);
            for (int position = 0, step = 0; position < visitedIds.size() && step < maximumSteps; position++) {
                long id = visitedIds.get(position);
                List<Long> candidateIds = new ArrayList<>();
                simplifiedIds.add(id);
                GeneratedQuery candidate = generateQuery(index, simplifiedIds, candidateIds);
                Verdict candidateVerdict =
                        candidate.sql().length() < query.sql().length() ? checkQuery(index, candidate, false) : null;
                step += candidateVerdict == null ? 0 : 1;
                if (candidateVerdict != null && candidateVerdict.getSignature().equals(verdict.getSignature())) {
                    query = candidate;
                    verdict = candidateVerdict;
                    visitedIds = candidateIds;
                    position--;
                } else {
                    simplifiedIds.remove(id);
                }
            }
            log.printf(
                    "%s seed %d query %d: %.600s%n  SQL: %s%n  reference: %s%n",
                    verdict.outcome(), seed, index, verdict.detail(), query.sql(), query.referenceSql());
        }

        private Verdict checkQuery(int index, GeneratedQuery query, boolean skipsEmptyAnswer) {
            List<List<Object>> expected;
            try {
                expected = executeReference(reference, query);
            } catch (SQLException failure) {
                return new Verdict(
                        Outcome.SKIPPED,
                        failure.getMessage().lines().findFirst().orElse(""));
            }
            if (skipsEmptyAnswer && expected.isEmpty()) {
                return new Verdict(Outcome.SKIPPED, "the answer is empty");
            }
            List<? extends List<?>> actual;
            try {
                actual = engine.executeSharedQuery(
                        query.sql(), hasLightCurves || sharesPasses ? generateConcurrentSql(index) : List.of());
            } catch (RuntimeException | AssertionError | StackOverflowError failure) {
                String correctedSql = UnitRefusals.findCorrection(query.sql(), failure);
                if (correctedSql != null) {
                    Verdict corrected = checkQuery(index, query.withSql(correctedSql), false);
                    return corrected.outcome() == Outcome.PASSED || corrected.outcome() == Outcome.PASSED_EMPTY
                            ? new Verdict(Outcome.PASSED_AFTER_UNIT_REFUSAL, failure.getMessage())
                            : corrected;
                }
                List<StackTraceElement> frames = Arrays.stream(
                                Throwables.getRootCause(failure).getStackTrace())
                        .limit(3)
                        .toList();
                return new Verdict(Outcome.ENGINE_FAILED, failure + "\n  at " + frames);
            }
            ResultComparator comparator = new ResultComparator(query);
            Optional<String> difference = comparator.findDifference(actual, expected);
            if (difference.isEmpty()) {
                return new Verdict(actual.isEmpty() ? Outcome.PASSED_EMPTY : Outcome.PASSED, "");
            }
            try {
                boolean confirmed = secondReference == reference
                        || comparator
                                .findDifference(actual, executeReference(secondReference, query))
                                .isPresent();
                return new Verdict(
                        confirmed ? Outcome.WRONG_ANSWER : Outcome.PASSED_WITHOUT_REFERENCE_OPTIMIZER,
                        difference.get());
            } catch (SQLException failure) {
                return new Verdict(
                        Outcome.WRONG_ANSWER, difference.get() + "; no second opinion: " + failure.getMessage());
            }
        }

        private List<List<Object>> executeReference(ReferenceDatabase database, GeneratedQuery query)
                throws SQLException {
            List<List<Object>> rows = fetchRows(database, query, MAXIMUM_ROW_COUNT + 1);
            if (rows.size() > MAXIMUM_ROW_COUNT) {
                throw new SQLException("the result has more than " + MAXIMUM_ROW_COUNT + " rows");
            }
            return rows;
        }
    }
}
