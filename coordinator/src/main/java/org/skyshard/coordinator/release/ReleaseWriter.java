package org.skyshard.coordinator.release;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.release.BaseUnits;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.ingest.proto.LoadSettings;
import org.skyshard.ingest.proto.Peer;
import org.skyshard.ingest.proto.Phase;
import org.skyshard.ingest.proto.PhaseContext;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.shuffle.Peers;
import org.skyshard.storage.merge.FileParts;
import org.skyshard.storage.proto.ChunkEntry;
import org.skyshard.storage.proto.ChunkTableEntry;
import org.skyshard.storage.proto.FileEntry;
import org.skyshard.storage.proto.TableEntry;
import org.skyshard.storage.release.ManifestBuilder;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.release.TableEntries;

/** Runs the phases that write and replicate a release's files, and assembles its manifest. */
final class ReleaseWriter {
    private static final int INDEX_ENTRY_BYTES = 14;
    private static final int INDEX_GROUPS_PER_WORKER = 4;

    private final PhaseRunner runner;
    private final LoadSettings settings;
    private final LoadSource.WritePlan plan;
    private final List<TableSchema> tables;
    private final List<UnitRequest> shardUnits = new ArrayList<>();
    private final long[] unitBytes;
    /** Of the units that this load writes. */
    private final Placement placement;

    private final @Nullable BaseRelease base;
    /** Null unless the release shares units with its base, and has no parent. */
    private final @Nullable Placement basePlacement;

    private final Map<String, NodeInfo> workersById;
    private final ManifestBuilder manifest;
    private final Map<String, BigInteger> totals = new TreeMap<>();
    private long attachedRowCount;

    ReleaseWriter(
            LoadSource source, String directory, LoadSettings settings, PhaseRunner runner, LoadSource.WritePlan plan) {
        this.runner = runner;
        this.settings = settings;
        this.plan = plan;
        tables = plan.context().getTablesList().stream()
                .filter(table -> !table.getStored())
                .map(table -> TableEntries.toSchema(table.getSchema()))
                .toList();
        LongArrayList byteCounts = new LongArrayList();
        for (int chunk = 0; chunk < plan.chunks().getChunkCount(); chunk++) {
            byteCounts.add(1
                    + (long) plan.distribution()
                            .estimateBytes(
                                    plan.chunks().getStart(chunk), plan.chunks().getEnd(chunk)));
        }
        for (int table = 0; table < tables.size(); table++) {
            int shardCount = plan.context().getTables(table).getIndexShardCount();
            for (int shard = 0; shard < shardCount; shard++) {
                shardUnits.add(UnitRequest.newBuilder()
                        .setTable(table)
                        .setPartition(shard)
                        .build());
                byteCounts.add(1
                        + requireNonNull(plan.rowCounts().get(tables.get(table).name()))
                                * INDEX_ENTRY_BYTES
                                * tables.get(table).listIndexes().size()
                                / shardCount);
            }
        }
        unitBytes = byteCounts.toLongArray();
        ParentRelease parent = source.getParent();
        base = source.getBase();
        basePlacement = base != null && base.sharesUnits() && parent == null ? base.getPlacement() : null;
        placement = base != null && basePlacement != null
                ? basePlacement.selectUnits(mapWrittenUnits(base.getManifest(), source.getRelease()))
                : parent != null
                        ? parent.getPlacement()
                        : LoadPlacement.createPlacement(
                                unitBytes,
                                settings,
                                runner.measureSpace(),
                                source.getOptions().getReplicationFactor());
        workersById = Maps.uniqueIndex(runner.getWorkers(), NodeInfo::id);
        manifest = new ManifestBuilder(
                source.getRelease(),
                directory,
                plan.context().getOverlapDegrees(),
                placement.getReplicationFactor(),
                tables);
        if (source.isExternal()) {
            manifest.setExternal(parent == null ? null : parent.getManifest());
        }
        if (base != null) {
            base.describeBase(manifest);
        }
        source.getDefinitions().forEach(manifest::setDefinition);
        BaseExtension extension = plan.extension();
        manifest.setChunkSizes(
                Objects.requireNonNullElse(source.getOptions().chunkSize(), 0L),
                extension != null
                        ? extension.getOriginalChunkBytes()
                        : base != null && base.sharesUnits()
                                ? base.getManifest().getEntry().getOriginalChunkBytes()
                                : 0);
        if (extension != null) {
            extension.describeTables(plan.context(), manifest);
        }
    }

    private int[] mapWrittenUnits(ReleaseManifest baseManifest, String release) {
        return BaseUnits.mapUnits(
                baseManifest,
                release,
                Longs.toArray(plan.chunks().getStarts()),
                Maps.toMap(
                        tables,
                        table -> plan.context().getTables(tables.indexOf(table)).getIndexShardCount()));
    }

    /** Returns the placement of {@code release}, which is the result of {@link #writeRelease}. */
    Placement getPlacement(ReleaseManifest release) {
        if (base == null || !release.getParentHash().isEmpty()) {
            return placement;
        }
        return basePlacement != null
                ? basePlacement.selectUnits(BaseUnits.mapUnits(base.getManifest(), release))
                : placement.selectUnits(BaseUnits.mapUnits(manifest.build(), release));
    }

    /** See {@link LoadStatus#totals}. */
    Map<String, String> getTotals() {
        return Maps.transformValues(totals, BigInteger::toString);
    }

    ReleaseManifest writeRelease() {
        writeReplicatedTables();
        for (int table = 0; table < tables.size(); table++) {
            manifest.setInputDigests(
                    tables.get(table).name(), plan.inputDigests().listDigests(table, getRetainedEntry(table)));
        }
        if (base != null
                && basePlacement != null
                && tables.stream().allMatch(table -> table.kind() == TableKind.REPLICATED)) {
            for (int chunk = 0; chunk < plan.chunks().getChunkCount(); chunk++) {
                addChunk(base.getManifest().getChunk(chunk).toBuilder()
                        .clearTables()
                        .build());
            }
        } else {
            writeChunksAndIndexes();
        }
        ReleaseManifest release = manifest.build();
        plan.rowCounts()
                .forEach((table, expected) -> checkRowCount(
                        "table " + table, release.getSchema().getTable(table).rowCount(), expected));
        Long expectedAttachedCount = plan.attachedRowCount();
        if (expectedAttachedCount != null) {
            checkRowCount("the child tables without their orphans", attachedRowCount, expectedAttachedCount);
        }
        return base == null ? release : base.addKeptTables(release);
    }

    private static void checkRowCount(String subject, long actual, long expected) {
        if (actual != expected) {
            throw new SkyshardException(
                    ErrorCode.INTERNAL, actual + " rows were stored for " + subject + ", expected " + expected);
        }
    }

    /** Staging copies these files to every worker. */
    private void writeReplicatedTables() {
        List<UnitRequest> units = IntStream.range(0, tables.size())
                .filter(table -> tables.get(table).kind() == TableKind.REPLICATED)
                .mapToObj(table -> UnitRequest.newBuilder()
                        .setTable(table)
                        .addAllSplits(plan.replicatedSplits().stream()
                                .filter(split -> split.getTable() == table)
                                .toList())
                        .addAllReplicas(listReplicatedTableWriters())
                        .setMergedFiles(getRetainedEntry(table).getReplicatedFile())
                        .build())
                .<UnitRequest>mapMulti((rows, consumer) -> {
                    consumer.accept(rows);
                    for (int index = 0;
                            index < tables.get(rows.getTable()).listIndexes().size();
                            index++) {
                        consumer.accept(rows.toBuilder().setIndex(index).build());
                    }
                })
                .toList();
        runner.runPhase(Phase.WRITE_REPLICATED, plan.context(), units, (unit, result) -> {
            UnitRequest request = units.get(unit);
            if (request.hasIndex()) {
                manifest.addIndexShard(getTableName(request), request.getIndex(), result.getFile());
            } else {
                manifest.addReplicatedTable(getTableName(request), result.getFile());
                plan.inputDigests().addResult(request, result);
            }
        });
    }

    private void writeChunksAndIndexes() {
        ChunkExtensions extensions =
                plan.extension() == null ? null : plan.extension().getChunkExtensions();
        List<UnitRequest> units = new ArrayList<>();
        IntArrayList unitChunks = new IntArrayList();
        for (int chunk = 0; chunk < plan.chunks().getChunkCount(); chunk++) {
            UnitRequest.Builder unit = extensions == null ? UnitRequest.newBuilder() : extensions.createUnit(chunk);
            if (extensions != null && unit.getExtensionsCount() == 0) {
                addChunk(extensions.addKeptFiles(ChunkEntry.newBuilder()
                        .setId(chunk)
                        .setOrder(plan.chunks().getOrder(chunk))
                        .setCell(plan.chunks().getCell(chunk))
                        .build()));
            } else {
                units.add(unit.addAllReplicas(getReplicas(chunk)).build());
                unitChunks.add(chunk);
            }
        }
        int[] largestFirst = IntStream.range(0, units.size()).toArray();
        IntArrays.stableSort(
                largestFirst,
                (left, right) -> Long.compare(unitBytes[unitChunks.getInt(right)], unitBytes[unitChunks.getInt(left)]));
        PhaseContext context = runner.runPhase(
                Phase.WRITE_CHUNKS,
                plan.context(),
                units,
                largestFirst,
                (_, result) ->
                        addChunk(extensions == null ? result.getChunk() : extensions.addKeptFiles(result.getChunk())));
        IndexExtensions indexes = new IndexExtensions(base, plan.context(), workersById);
        writeIndex(
                context.hasGenerator() ? plan.context() : groupIndexEntries(context, units.size(), indexes), indexes);
    }

    private void addChunk(ChunkEntry chunk) {
        manifest.addChunk(chunk);
        for (ChunkTableEntry part : chunk.getTablesList()) {
            if (tables.get(part.getTable()).kind() == TableKind.CHILD) {
                attachedRowCount += part.getRows().getRowCount() - part.getOrphanCount();
            }
        }
    }

    private PhaseContext groupIndexEntries(PhaseContext context, long chunkCount, IndexExtensions indexes) {
        int unitCount = Math.min(shardUnits.size(), INDEX_GROUPS_PER_WORKER * settings.getWorkersCount());
        List<UnitRequest> units = IntStream.range(0, unitCount)
                .mapToObj(unit -> UnitRequest.newBuilder()
                        .setFirstChunk((int) (chunkCount * unit / unitCount))
                        .setEndChunk((int) (chunkCount * (unit + 1) / unitCount))
                        .build())
                .toList();
        return runner.runPhase(
                Phase.GROUP_INDEX,
                context,
                Stream.concat(units.stream(), indexes.createReshardingUnits().stream())
                        .toList(),
                (_, result) -> indexes.addEntryCounts(result));
    }

    private void writeIndex(PhaseContext context, IndexExtensions indexes) {
        List<UnitRequest> units = new ArrayList<>();
        List<FileEntry> keptFiles = new ArrayList<>();
        for (int shard = 0; shard < shardUnits.size(); shard++) {
            UnitRequest unit = shardUnits.get(shard);
            FileDivision files = indexes.divideFiles(unit, shard);
            if (!files.hasNewFile() && files.kept().getSize() > 0) {
                manifest.addIndexShard(getTableName(unit), unit.getPartition(), files.kept());
            } else {
                units.add(unit.toBuilder()
                        .setMergedFiles(files.merged())
                        .addAllReplicas(getReplicas(plan.chunks().getChunkCount() + shard))
                        .build());
                keptFiles.add(files.kept());
            }
        }
        runner.runPhase(Phase.WRITE_INDEX, context, units, (unit, result) -> {
            manifest.addIndexShard(
                    getTableName(units.get(unit)),
                    units.get(unit).getPartition(),
                    FileParts.appendFiles(keptFiles.get(unit), result.getFile()));
            result.getTotalsMap().forEach((sql, total) -> totals.merge(sql, new BigInteger(total), BigInteger::add));
        });
    }

    private TableEntry getRetainedEntry(int table) {
        return base == null
                ? TableEntry.getDefaultInstance()
                : base.getRetainedEntry(tables.get(table).name());
    }

    private String getTableName(UnitRequest unit) {
        return tables.get(unit.getTable()).name();
    }

    /** Every worker stores replicated tables, so any can write them while the first unit's workers are down. */
    private List<Peer> listReplicatedTableWriters() {
        return placement.getReplicas(0).stream().anyMatch(workersById::containsKey)
                ? getReplicas(0)
                : List.of(Peers.toPeer(runner.getWorkers().getFirst()));
    }

    private List<Peer> getReplicas(int placementUnit) {
        return LoadPlacement.listPeers(placement, placementUnit, workersById);
    }
}
