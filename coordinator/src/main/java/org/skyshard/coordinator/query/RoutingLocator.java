package org.skyshard.coordinator.query;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.coordinator.schedule.StageChunks;
import org.skyshard.exchange.protocol.ChunkRows;
import org.skyshard.ingest.partition.ReleaseRouter;
import org.skyshard.plan.ChunkRouting;
import org.skyshard.plan.QueryPlan;
import org.skyshard.plan.RoutedInput;
import org.skyshard.plan.Stage;
import org.skyshard.plan.Stages;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.release.RowLocation;
import org.skyshard.storage.release.TableIndex;

/** Searches indexes for the routing stages of one query. Thread-safe. */
final class RoutingLocator implements ReleaseRouter.KeyLocator {
    private record Target(ChunkRouting routing, String orphanTable, Map<Integer, ChunkRows> rowsByChunk) {}

    private final IdLocator locator;
    private final QuerySources sources;
    private final List<Target> targets = new CopyOnWriteArrayList<>();
    private final AtomicLong recordedRowCount = new AtomicLong();

    RoutingLocator(IdLocator locator, QuerySources sources) {
        this.locator = locator;
        this.sources = sources;
    }

    /**
     * If an input is routed to the stage by an ID or index key, returns chunks whose {@code rowsByChunk} is complete once that input
     * is, so that its tasks need not read whole chunks. No routing stage of the query may have run before.
     */
    StageChunks recordRows(QueryPlan plan, int stageId, StageChunks chunks) {
        Stage stage = plan.getStages(stageId);
        for (RoutedInput input : Stages.getRoutedInputs(stage)) {
            ChunkRouting routing = input.getRouting();
            boolean locatesIds = locatesIds(plan, input);
            if ((routing.hasKey() || locatesIds) && chunks.rowsByChunk().isEmpty()) {
                String orphanTable = locatesIds ? "" : LocatedRows.findOrphanTable(stage, routing.getTable());
                Target target = new Target(routing, orphanTable, new ConcurrentHashMap<>());
                targets.add(target);
                return new StageChunks(
                        chunks.chunks(),
                        target.rowsByChunk(),
                        chunks.estimatedRowCount(),
                        chunks.estimatedByteCount(),
                        chunks.isLookup());
            }
        }
        return chunks;
    }

    /** Returns true if the rows of the input's IDs are recorded. The workers route the output of other stages, and report no rows. */
    static boolean locatesIds(QueryPlan plan, RoutedInput input) {
        return input.getRouting().hasIdColumn()
                && plan.getStages(input.getStage()).getKind() == Stage.Kind.SINGLE
                && input.getEstimatedRowCount() <= IdLocator.MAXIMUM_LOCATION_COUNT;
    }

    @Override
    public Map<Integer, ChunkRows> locateIds(
            ChunkRouting routing, ReleaseManifest manifest, TableSchema table, long[] keys)
            throws InterruptedException {
        Map<Integer, ChunkRows> rowsByChunk = locator.locateIds(sources.getRelease(table.name()), table, keys);
        addLocations(routing, rowsByChunk);
        return rowsByChunk;
    }

    @Override
    public @Nullable Map<Integer, ChunkRows> locateKeys(ChunkRouting routing, long[] keys) throws InterruptedException {
        Map<Integer, ChunkRows> rowsByChunk = locator.locateKeys(
                sources.getOwnIndexRelease(routing.getTable()),
                new TableIndex(routing.getTable(), routing.getKey().getIndex()),
                keys);
        if (rowsByChunk != null) {
            addLocations(routing, rowsByChunk);
        }
        return rowsByChunk;
    }

    private void addLocations(ChunkRouting routing, Map<Integer, ChunkRows> rowsByChunk) {
        for (Target target : targets) {
            if (target.routing().equals(routing)) {
                rowsByChunk.values().forEach(rows -> addRows(target, rows));
            }
        }
    }

    private void addRows(Target target, ChunkRows rows) {
        boolean exceedsLimit = recordedRowCount.addAndGet(rows.getRowsCount()) > IdLocator.MAXIMUM_LOCATION_COUNT;
        target.rowsByChunk().compute(rows.getChunk(), (chunk, previous) -> {
            ChunkRows.Builder merged = previous == null || exceedsLimit ? ChunkRows.newBuilder() : previous.toBuilder();
            return merged.setChunk(chunk)
                    .setOrphanTable(target.orphanTable())
                    .addAllRows(exceedsLimit ? List.of(RowLocation.ALL_ROWS) : rows.getRowsList())
                    .build();
        });
    }
}
