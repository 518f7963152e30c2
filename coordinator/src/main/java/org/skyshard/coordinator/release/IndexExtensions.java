package org.skyshard.coordinator.release;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.ingest.proto.PhaseContext;
import org.skyshard.ingest.proto.TablePlan;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.storage.proto.FileEntry;
import org.skyshard.storage.proto.TableEntry;
import org.skyshard.storage.release.TableIndex;

/** Decides which of the base's files each index shard keeps, and which it merges with its new entries. For one thread. */
final class IndexExtensions {
    private final @Nullable BaseRelease base;
    private final List<TablePlan> tables;
    private final Map<String, NodeInfo> workersById;

    /** By the shard's number among those of all tables. */
    private final Map<Integer, Long> newEntryCounts = new HashMap<>();

    IndexExtensions(@Nullable BaseRelease base, PhaseContext context, Map<String, NodeInfo> workersById) {
        this.base = base;
        this.workersById = workersById;
        tables = context.getTablesList();
    }

    /** Another count rewrites all entries, so the base's stays until a first load would choose twice as many. */
    static int chooseShardCount(TableEntry baseTable, int preferredCount) {
        return preferredCount >= 2 * baseTable.getIndexShardsCount() ? preferredCount : baseTable.getIndexShardsCount();
    }

    /** Returns a unit of GROUP_INDEX for each of the base's shards of the tables whose shard count changes. */
    List<UnitRequest> createReshardingUnits() {
        List<UnitRequest> units = new ArrayList<>();
        for (int table = 0; base != null && table < tables.size(); table++) {
            TablePlan plan = tables.get(table);
            List<FileEntry> shards = listBaseShards(plan);
            if (shards.isEmpty() || shards.size() == plan.getIndexShardCount()) {
                continue;
            }
            Placement placement = base.getPlacement();
            int firstUnit = base.getManifest().getFirstIndexUnit(new TableIndex(plan.getBaseTable(), 0));
            int shardsPerIndex = base.getManifest().getShardsPerIndex(plan.getBaseTable());
            for (int shard = 0; shard < shards.size(); shard++) {
                units.add(UnitRequest.newBuilder()
                        .setTable(table)
                        .setIndex(shard / shardsPerIndex)
                        .setMergedFiles(shards.get(shard))
                        .addAllReplicas(LoadPlacement.listPeers(placement, firstUnit + shard, workersById))
                        .build());
            }
        }
        return units;
    }

    /** Records a unit of GROUP_INDEX. */
    void addEntryCounts(UnitResult result) {
        result.getPartitionRowCountsMap().forEach((shard, count) -> newEntryCounts.merge(shard, count, Long::sum));
    }

    /** {@code unit} is that of WRITE_INDEX for the shard with the number {@code shard} among those of all tables. */
    FileDivision divideFiles(UnitRequest unit, int shard) {
        TablePlan plan = tables.get(unit.getTable());
        List<FileEntry> shards = listBaseShards(plan);
        return FileDivision.divideFiles(
                shards.size() == plan.getIndexShardCount()
                        ? shards.get(unit.getPartition())
                        : FileEntry.getDefaultInstance(),
                newEntryCounts.getOrDefault(shard, 0L),
                unit.getPartition());
    }

    private List<FileEntry> listBaseShards(TablePlan table) {
        return base != null && table.getExtendsBase()
                ? base.getManifest().getTableEntry(table.getBaseTable()).getIndexShardsList()
                : List.of();
    }
}
