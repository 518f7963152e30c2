package org.skyshard.testing.fuzz;

import com.google.common.collect.Lists;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.geometry.BoundsColumns;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.GeometryType;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.ArrayEncoder;
import org.skyshard.plan.QueryPlan;
import org.skyshard.planner.FaultInjectingRunner;
import org.skyshard.planner.InMemoryRelease;
import org.skyshard.planner.LiteralMutator;
import org.skyshard.planner.PlanRunner;
import org.skyshard.planner.Planner;
import org.skyshard.planner.SharedPlanRunner;
import org.skyshard.planner.api.PlannerOptions;
import org.skyshard.planner.api.PlanningContext;
import org.skyshard.planner.cache.PlanCache;

/** The planner and executor without a cluster. Each query gets its own thresholds, slices, flushes and memory limit. */
final class InProcessEngine implements FuzzEngine {
    private static final List<Long> EXCHANGE_BYTES =
            List.of(0L, 500L, 3000L, 20_000L, PlannerOptions.DEFAULT.gatherBytes());

    private final InMemoryRelease release;
    private final boolean uploadsTargets;
    private final PlanFeatures features;
    private final @Nullable Map<FaultInjectingRunner.Fault, Integer> faultCounts;

    InProcessEngine(FuzzCatalog catalog, long seed, PlanFeatures features) {
        this(catalog, seed, features, null);
    }

    /** With {@code faultCounts}, a concurrent map, the engine injects faults and counts them there. */
    InProcessEngine(
            FuzzCatalog catalog,
            long seed,
            PlanFeatures features,
            @Nullable Map<FaultInjectingRunner.Fault, Integer> faultCounts) {
        this.faultCounts = faultCounts;
        this.features = features;
        uploadsTargets = seed % 3 == 0;
        List<InMemoryRelease.Table> tables = catalog.getTables().stream()
                .map(table -> convertTable(catalog, addBounds(table)))
                .toList();
        release = new InMemoryRelease("dr1", tables, catalog.getOverlapArcsec() / 3600, Math.floorMod(seed, 5) / 2);
    }

    /** Gives the numeric columns dictionaries, as stored ones have. */
    InProcessEngine enableDictionaries() {
        release.enableDictionaries();
        return this;
    }

    @Override
    public List<? extends List<?>> executeQuery(String sql) {
        return executeSharedQuery(sql, List.of());
    }

    @Override
    public List<? extends List<?>> executeSharedQuery(String sql, List<String> concurrentSql) {
        SplittableRandom random = new SplittableRandom(sql.hashCode());
        QueryPlan plan = planQuery(sql, random);
        features.addPlan(plan);
        long seed = random.nextLong();
        long memoryBytes = random.nextInt(5) == 0 ? 100_000 : 1 << 28;
        List<QueryPlan> concurrentPlans = concurrentSql.stream()
                .map(other -> planQuery(other, new SplittableRandom(sql.hashCode())))
                .toList();
        if (faultCounts != null) {
            // A second copy of the query shares all its expressions.
            List<QueryPlan> otherPlans =
                    concurrentPlans.isEmpty() && random.nextBoolean() ? List.of(plan) : concurrentPlans;
            return new FaultInjectingRunner(release, seed, faultCounts).executePlan(plan, otherPlans, memoryBytes);
        }
        return concurrentPlans.isEmpty()
                ? PlanRunner.execute(release, plan, seed, memoryBytes)
                : new SharedPlanRunner(release, seed).executePlan(plan, concurrentPlans, memoryBytes);
    }

    private QueryPlan planQuery(String sql, SplittableRandom random) {
        Planner planner =
                new Planner(PlannerOptions.scaleTo(EXCHANGE_BYTES.get(random.nextInt(EXCHANGE_BYTES.size()))));
        String statement = uploadsTargets ? FuzzCatalog.referToUploadedTargets(sql) : sql;
        PlanningContext context = release.createPlanningContext(1 + random.nextInt(3), sql.hashCode() % 2 == 0);
        PlanCache cache = new PlanCache(planner, 1 << 28, new LongAdder());
        String similarStatement = LiteralMutator.mutateLiterals(statement, new SplittableRandom(sql.hashCode()));
        try {
            // The second planning stores a template, which the statement then uses if it is valid for it.
            var _ = cache.planQuery(similarStatement, context);
            var _ = cache.planQuery(similarStatement, context);
        } catch (SkyshardException _) {
            // The mutation has made the statement invalid.
        }
        return PlanRunner.revisePlan(release, cache.planQuery(statement, context), sql.hashCode());
    }

    /** Declares the table's geometry column, if it has one, and appends the hidden columns that a load would. */
    private static FuzzCatalog.Table addBounds(FuzzCatalog.Table table) {
        int geometry = table.findColumn(FuzzCatalog.GEOMETRY_COLUMN);
        if (geometry < 0) {
            return table;
        }
        List<ColumnSchema> columns = new ArrayList<>(table.columns());
        columns.set(geometry, columns.get(geometry).withGeometryType(GeometryType.REGION));
        columns.addAll(BoundsColumns.createColumns(geometry));
        List<List<Object>> rows = table.rows().stream()
                .map(row -> Stream.concat(
                                row.stream(),
                                Stream.of("ra", "dec", "extent")
                                        .map(name ->
                                                row.get(geometry) == null ? null : row.get(table.findColumn(name))))
                        .toList())
                .toList();
        return new FuzzCatalog.Table(table.name(), table.kind(), columns, rows);
    }

    private static Object encodeValue(Object value) {
        if (value instanceof List<?> elements) {
            ArrayEncoder encoder = new ArrayEncoder(DataType.DOUBLE_ARRAY);
            elements.forEach(element -> encoder.appendDouble(element == null ? Double.NaN : (double) element));
            encoder.finishArray();
            return encoder.getVector().copyBytes(0);
        }
        return value instanceof LocalDateTime ? ResultComparator.normalizeValue(value, Term.Kind.TIMESTAMP) : value;
    }

    private InMemoryRelease.Table convertTable(FuzzCatalog catalog, FuzzCatalog.Table table) {
        boolean uploaded = uploadsTargets && table.name().equals("target");
        TableSchema schema = new TableSchema(
                uploaded ? "TAP_UPLOAD.target" : table.name(),
                uploaded ? TableKind.ATTACHED : table.kind(),
                "",
                table.columns(),
                table.getIdColumn(),
                !catalog.declaresPosition(table) ? TableSchema.NO_COLUMN : table.findColumn("ra"),
                !catalog.declaresPosition(table) ? TableSchema.NO_COLUMN : table.findColumn("dec"),
                table.kind() == TableKind.CHILD ? "object" : "",
                0,
                List.of());
        List<List<Object>> rows = table.rows().stream()
                .map(row -> row.stream().map(InProcessEngine::encodeValue).toList())
                .toList();
        return new InMemoryRelease.Table(
                schema.withLayout(
                        Lists.transform(catalog.getOrderColumns(table), table::findColumn),
                        uploaded
                                ? List.of()
                                : Lists.transform(
                                        catalog.listIndexes(table),
                                        index -> List.copyOf(Lists.transform(index, table::findColumn))),
                        catalog.listSentinelIds(table)),
                rows);
    }
}
