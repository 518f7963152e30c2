package org.skyshard.coordinator.query;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.release.PinnedRelease;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.exchange.protocol.ChunkRows;
import org.skyshard.exchange.task.RowConstraints;
import org.skyshard.exchange.task.UnindexedIds;
import org.skyshard.executor.fragment.ScanKeys;
import org.skyshard.plan.KeyList;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.ScanConstraint;
import org.skyshard.plan.Stage;
import org.skyshard.plan.Stages;
import org.skyshard.storage.release.IdKeys;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.release.RowLocation;
import org.skyshard.storage.release.TableIndex;

/**
 * The rows that an index selects for a chunk stage.
 *
 * @param parentRowCount the number of average parent rows, each with its children, that cost as much to read
 * @param isLookup true if the rows are few enough to be read page by page
 */
record LocatedRows(Map<Integer, ChunkRows> rowsByChunk, double parentRowCount, boolean isLookup) {
    /** Each location costs a page of every column, so a scan of their chunks is faster for more. */
    static final int MAXIMUM_LOOKUP_LOCATION_COUNT = 10_000;

    /** Searches an index for the stage's most selective list of IDs or keys. Returns null if there is none, or it has too many rows. */
    static @Nullable LocatedRows locateRows(IdLocator locator, QuerySources sources, Stage stage)
            throws InterruptedException {
        ScanConstraint best = null;
        for (ScanConstraint constraint : stage.getConstraintsList()) {
            if ((constraint.hasIds() || constraint.hasKeys())
                    && (best == null || estimateLocations(sources, constraint) < estimateLocations(sources, best))) {
                best = constraint;
            }
        }
        if (best == null) {
            return null;
        }
        TableSchema table = sources.getTable(best.getTable());
        PinnedRelease release = sources.getRelease(stage.getSliceTable());
        if (best.hasIds()) {
            long[] keys = RowConstraints.getKeys(best.getIds());
            Map<Integer, ChunkRows> rowsByChunk = locator.locateIds(release, table, keys);
            if (UnindexedIds.selectSentinelKeys(table, keys).isEmpty()) {
                return new LocatedRows(rowsByChunk, keys.length, true);
            }
            ReleaseManifest manifest = release.getManifest();
            long orphanCount = rowsByChunk.keySet().stream()
                    .mapToLong(chunk -> manifest.getChunkTable(manifest.getChunk(chunk), table.name())
                            .getOrphanCount())
                    .sum();
            return new LocatedRows(rowsByChunk, keys.length + convertToParentRows(manifest, table, orphanCount), false);
        }
        Batch keys = ScanKeys.decodeKeys(best.getKeys());
        Map<Integer, ChunkRows> rowsByChunk = locator.locateKeys(
                sources.getOwnIndexRelease(table.name()),
                new TableIndex(table.name(), table.listIndexes().indexOf(getKeyColumns(table, best.getKeys()))),
                IdKeys.getKeys(keys.columns(), keys.rowCount()));
        if (rowsByChunk == null) {
            return null;
        }
        String orphanTable = findOrphanTable(stage, table.name());
        rowsByChunk.replaceAll((_, rows) ->
                rows.toBuilder().clearKeys().setOrphanTable(orphanTable).build());
        return estimateCost(release.getManifest(), table, rowsByChunk);
    }

    /**
     * Returns the value of {@code ChunkRows.orphan_table} for a constraint on {@code table}. A window or a second scan may
     * need the other orphans of a selected orphan's parent ID.
     */
    static String findOrphanTable(Stage stage, String table) {
        return !table.equals(stage.getSliceTable())
                        && Stages.streamScans(stage)
                                        .filter(scan -> scan.getTable().equals(table))
                                        .count()
                                == 1
                        && Stages.streamNodes(stage.getRoot()).noneMatch(PlanNode::hasWindow)
                ? table
                : "";
    }

    private static List<Integer> getKeyColumns(TableSchema table, KeyList keys) {
        return keys.getColumnsCount() == 0 ? List.of(table.ownIdColumn()) : keys.getColumnsList();
    }

    /** A key counts twice, because its estimate is only a mean. */
    private static double estimateLocations(QuerySources sources, ScanConstraint constraint) {
        TableSchema table = sources.getTable(constraint.getTable());
        if (constraint.hasKeys()) {
            return 2
                    * table.estimateRowsPerKey(getKeyColumns(table, constraint.getKeys()))
                    * Stages.countKeys(constraint.getKeys());
        }
        long[] keys = RowConstraints.getKeys(constraint.getIds());
        return UnindexedIds.selectSentinelKeys(table, keys).isEmpty() ? keys.length : Double.POSITIVE_INFINITY;
    }

    private static LocatedRows estimateCost(
            ReleaseManifest manifest, TableSchema table, Map<Integer, ChunkRows> rowsByChunk) {
        long parentCount = 0;
        long blockCount = 0;
        long chunkRowCount = 0;
        for (ChunkRows rows : rowsByChunk.values()) {
            Set<Integer> distinctRows = Set.copyOf(rows.getRowsList());
            if (distinctRows.contains(RowLocation.ALL_ROWS)) {
                chunkRowCount += manifest.getRowCount(rows.getChunk(), table.name());
            } else {
                long chunkBlockCount =
                        distinctRows.stream().filter(RowLocation::isOrphanBlock).count();
                blockCount += chunkBlockCount;
                parentCount += distinctRows.size() - chunkBlockCount;
            }
        }
        return new LocatedRows(
                rowsByChunk,
                (double) parentCount
                        + convertToParentRows(
                                manifest, table, chunkRowCount + blockCount * RowLocation.ORPHAN_BLOCK_ROW_COUNT),
                chunkRowCount == 0 && parentCount + blockCount <= MAXIMUM_LOOKUP_LOCATION_COUNT);
    }

    private static double convertToParentRows(ReleaseManifest manifest, TableSchema table, long rowCount) {
        return (double) rowCount
                / Math.max(1, table.rowCount())
                * Math.max(
                        1, manifest.getSchema().getTable(table.getSliceTable()).rowCount());
    }
}
