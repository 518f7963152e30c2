package org.skyshard.coordinator.release;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.ingest.partition.ByteDistribution;
import org.skyshard.ingest.partition.ChunkMap;
import org.skyshard.ingest.partition.ChunkPlanner;
import org.skyshard.ingest.proto.Phase;
import org.skyshard.ingest.proto.PhaseContext;
import org.skyshard.ingest.proto.TablePlan;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.storage.proto.ChunkTableEntry;
import org.skyshard.storage.proto.TableEntry;
import org.skyshard.storage.release.ExtendedStatistics;
import org.skyshard.storage.release.ManifestBuilder;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.release.TableEntries;

/**
 * The phases before WRITE_CHUNKS of a load that adds rows to the chunks of its base. Further units of READ_KEYS supply the base's
 * IDs, and further units of ROUTE_ROWS the base's rows that must move. One instance serves one attempt.
 */
final class BaseExtension {
    private static final int UNITS_PER_CORE = 2;

    private final ReleaseManifest base;
    private final Placement placement;
    private final ChunkMap baseChunks;
    private final PhaseRunner runner;
    private final List<TablePlan> tables;
    private final List<TableSchema> schemas;
    private final long[][] addedNullCounts;
    private @Nullable ChunkExtensions chunkExtensions;

    private BaseExtension(BaseRelease release, List<TablePlan> tables, PhaseRunner runner) {
        this.tables = tables;
        this.runner = runner;
        base = release.getManifest();
        placement = release.getPlacement();
        baseChunks = ChunkMap.fromManifest(base);
        schemas = tables.stream()
                .map(table -> TableEntries.toSchema(table.getSchema()))
                .toList();
        addedNullCounts =
                schemas.stream().map(table -> new long[table.columns().size()]).toArray(long[][]::new);
    }

    /** Returns null unless the context extends a partitioned or child table. */
    static @Nullable BaseExtension findExtension(BaseRelease base, PhaseContext context, PhaseRunner runner) {
        return context.getTablesList().stream()
                        .anyMatch(table -> table.getExtendsBase()
                                && !table.getSchema().getKind().equals(TableKind.REPLICATED.name()))
                ? new BaseExtension(base, context.getTablesList(), runner)
                : null;
    }

    PhaseContext readKeys(PhaseContext context, List<UnitRequest> fileUnits, BiConsumer<Integer, UnitResult> consumer) {
        List<UnitRequest> units = new ArrayList<>(fileUnits);
        PhaseContext.Builder next = context.toBuilder();
        addBaseUnits(
                next,
                units,
                table -> schemas.get(table).kind() == TableKind.PARTITIONED && hasNewRowsInFamily(table)
                        ? streamChunks()
                        : IntStream.empty());
        return runner.runPhase(Phase.READ_KEYS, next.build(), units, consumer);
    }

    private boolean hasNewRowsInFamily(int parent) {
        return IntStream.range(0, tables.size())
                .filter(table -> schemas.get(table)
                        .getSliceTable()
                        .equals(schemas.get(parent).name()))
                .anyMatch(table ->
                        tables.get(table).getFirstUnit() < tables.get(table).getEndUnit());
    }

    /** The default of {@code chunkBytes} depends on the cluster, so it alone would split all chunks after workers were added. */
    ChunkMap splitChunks(ByteDistribution distribution, long chunkBytes, LoadOptions options) {
        return ChunkPlanner.splitLargeChunks(
                baseChunks,
                distribution,
                options.chunkSize() != null ? chunkBytes : Math.max(chunkBytes, getOriginalChunkBytes()),
                base.getSchema().overlapDegrees());
    }

    /** See {@code ManifestEntry.original_chunk_bytes}. */
    long getOriginalChunkBytes() {
        long byteCount = base.getEntry().getOriginalChunkBytes();
        return byteCount > 0
                ? byteCount
                : streamChunks()
                        .mapToLong(chunk -> streamTables()
                                .mapToLong(
                                        table -> getPart(chunk, table).getRows().getRowCount()
                                                * tables.get(table).getRowBytes())
                                .sum())
                        .reduce(1, Math::max);
    }

    /** Returns the base's rows of extended child tables that have a parent. */
    long countAttachedRows() {
        return streamTables()
                .filter(table -> schemas.get(table).kind() == TableKind.CHILD)
                .boxed()
                .flatMap(table -> streamChunks().mapToObj(chunk -> getPart(chunk, table)))
                .mapToLong(part -> part.getRows().getRowCount() - part.getOrphanCount())
                .sum();
    }

    /** Runs ROUTE_ROWS, and returns the context of WRITE_CHUNKS. {@code adoptionChunks} are the base's chunks with orphans of new parents. */
    PhaseContext routeRows(
            PhaseContext context,
            List<UnitRequest> fileUnits,
            ChunkMap chunks,
            Set<Integer> adoptionChunks,
            FileDigests digests) {
        ChunkExtensions extensions = new ChunkExtensions(schemas, baseChunks, chunks, this::getPart);
        chunkExtensions = extensions;
        List<UnitRequest> units = new ArrayList<>(fileUnits);
        PhaseContext.Builder routing = context.toBuilder();
        addBaseUnits(
                routing,
                units,
                table -> streamChunks()
                        .filter(chunk -> extensions.isSplit(chunk)
                                || (adoptionChunks.contains(chunk)
                                        && getPart(chunk, table).getOrphanCount() > 0)));
        PhaseContext.Builder next = runner
                .runPhase(Phase.ROUTE_ROWS, routing.build(), units, (unit, result) -> {
                    extensions.addRoutes(units.get(unit), result);
                    digests.addResult(units.get(unit), result);
                    for (int column = 0; column < result.getNullCountsCount(); column++) {
                        addedNullCounts[units.get(unit).getTable()][column] += result.getNullCounts(column);
                    }
                })
                .toBuilder();
        extensions.planChunks(table -> tables.get(table).getExtendsBase());
        streamTables()
                .filter(table -> tables.get(table).getIndexShardCount() > 0)
                .forEach(table -> {
                    TablePlan.Builder plan = next.getTablesBuilder(table);
                    plan.setIndexShardCount(
                            IndexExtensions.chooseShardCount(getEntry(table), plan.getIndexShardCount()));
                    plan.getSchemaBuilder().addAllIndexChunkIds(extensions.listIndexChunkIds(table, getEntry(table)));
                });
        return next.build();
    }

    /** Call it after {@link #routeRows}. */
    ChunkExtensions getChunkExtensions() {
        return requireNonNull(chunkExtensions);
    }

    /** {@code context} is the result of {@link #routeRows}. */
    void describeTables(PhaseContext context, ManifestBuilder manifest) {
        streamTables()
                .forEach(table -> manifest.extendTable(
                        schemas.get(table).name(),
                        new ExtendedStatistics(
                                getEntry(table), addedNullCounts[table], getChunkExtensions()::findBaseChunk),
                        context.getTables(table).getSchema().getIndexChunkIdsList()));
    }

    /** These units depend on the placement and the live workers, so no written byte may depend on their numbers or boundaries. */
    private void addBaseUnits(
            PhaseContext.Builder context, List<UnitRequest> units, IntFunction<IntStream> selectChunks) {
        int coreCount =
                runner.getWorkers().stream().mapToInt(NodeInfo::coreCount).sum();
        streamTables().forEach(table -> {
            int[] chunks = selectChunks.apply(table).toArray();
            context.getTablesBuilder(table).setFirstBaseUnit(units.size());
            units.addAll(LoadPlacement.groupStoredChunks(
                    placement,
                    Arrays.stream(chunks),
                    1 + chunks.length / (UNITS_PER_CORE * coreCount),
                    table,
                    runner.getWorkers()));
            context.getTablesBuilder(table).setEndBaseUnit(units.size());
        });
    }

    /** Returns the indexes of the extended partitioned and child tables. */
    private IntStream streamTables() {
        return IntStream.range(0, tables.size())
                .filter(table ->
                        tables.get(table).getExtendsBase() && schemas.get(table).kind() != TableKind.REPLICATED);
    }

    private IntStream streamChunks() {
        return IntStream.range(0, base.getChunkCount());
    }

    private TableEntry getEntry(int table) {
        return base.getTableEntry(tables.get(table).getBaseTable());
    }

    private ChunkTableEntry getPart(int baseChunk, int table) {
        return tables.get(table).getExtendsBase()
                ? base.getChunkTable(base.getChunk(baseChunk), tables.get(table).getBaseTable())
                : ChunkTableEntry.getDefaultInstance();
    }
}
