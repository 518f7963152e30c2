package org.skyshard.ingest.partition;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.Cone;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.exchange.protocol.ChunkRows;
import org.skyshard.executor.api.ChunkRouter;
import org.skyshard.plan.ChunkRouting;
import org.skyshard.storage.pruning.ChunkPruner;
import org.skyshard.storage.pruning.RowConstraint;
import org.skyshard.storage.release.IdKeys;
import org.skyshard.storage.release.QueryManifests;
import org.skyshard.storage.release.ReleaseManifest;

/** Routes rows to the chunks of a query's release and catalogs: positions by the chunk map, and IDs and keys through indexes. */
public final class ReleaseRouter implements ChunkRouter {
    /** Searches indexes. Its methods return the rows of the keys by chunk, with the key of each row. */
    public interface KeyLocator {
        /** Locates IDs of a partitioned table, or parent IDs of a child table. */
        Map<Integer, ChunkRows> locateIds(
                ChunkRouting routing, ReleaseManifest manifest, TableSchema table, long[] keys)
                throws InterruptedException;

        /** Locates keys of the routing's index. Returns null if there are several keys, with too many locations. */
        default @Nullable Map<Integer, ChunkRows> locateKeys(ChunkRouting routing, long[] keys)
                throws InterruptedException {
            throw new UnsupportedOperationException("only a coordinator routes rows by a secondary index");
        }
    }

    /** Sorted keys are sent in ranges, so that each index page is read once and each request is short. */
    private static final int KEYS_PER_REQUEST = 2048;

    private static final LoadingCache<ReleaseManifest, ChunkMap> CHUNK_MAPS =
            Caffeine.newBuilder().weakKeys().maximumSize(16).build(ChunkMap::fromManifest);

    private final QueryManifests manifests;
    private final KeyLocator locator;
    private final int concurrentRequestCount;

    public ReleaseRouter(QueryManifests manifests, KeyLocator locator, int concurrentRequestCount) {
        this.manifests = manifests;
        this.concurrentRequestCount = concurrentRequestCount;
        this.locator = locator;
    }

    @Override
    public void routeRows(ChunkRouting routing, Batch rows, RouteConsumer routes) {
        TableSchema table =
                manifests.getManifest(routing.getTable()).getSchema().getTable(routing.getTable());
        if (routing.hasCircle()) {
            routeCircles(table, routing.getCircle(), rows, routes);
        } else {
            routeKeys(table, routing, rows, routes);
        }
    }

    private void routeCircles(TableSchema table, ChunkRouting.Circle circle, Batch rows, RouteConsumer routes) {
        ReleaseManifest manifest = manifests.getManifest(table.name());
        ChunkMap chunkMap = CHUNK_MAPS.get(manifest);
        for (int row = 0; row < rows.rowCount(); row++) {
            int currentRow = row;
            Cone cone = ChunkRouter.createCone(circle, rows, row);
            if (cone != null && table.kind() == TableKind.PARTITIONED) {
                long index = Healpix.getIndex(Healpix.MAX_ORDER, cone.ra(), cone.dec());
                routes.addRoute(row, chunkMap.findChunk(index));
                chunkMap.visitOverlapChunks(
                        cone.ra(), cone.dec(), index, cone.radius(), chunk -> routes.addRoute(currentRow, chunk));
            } else if (cone != null) {
                // A child row can lie outside its chunk's cell, so the chunks' actual bounds decide.
                ChunkPruner.getInstance(manifest)
                        .findRegionChunks(new RowConstraint.Regions(table.name(), List.of(cone)))
                        .forEach((int chunk) -> routes.addRoute(currentRow, chunk));
            }
        }
    }

    private void routeKeys(TableSchema table, ChunkRouting routing, Batch rows, RouteConsumer routes) {
        List<ColumnVector> values = routing.hasKey()
                ? routing.getKey().getColumnsList().stream()
                        .map(rows::getColumn)
                        .toList()
                : List.of(rows.getColumn(routing.getIdColumn()));
        int rowCount = rows.rowCount();
        // The rows of each key are a linked list that ends at -1.
        Long2IntOpenHashMap lastRows = new Long2IntOpenHashMap(rowCount);
        lastRows.defaultReturnValue(-1);
        int[] previousRows = new int[rowCount];
        for (int row = 0; row < rowCount; row++) {
            if (IdKeys.hasKey(values, row)) {
                previousRows[row] = lastRows.put(IdKeys.getKey(values, row), row);
            }
        }
        long[] keys = lastRows.keySet().toLongArray();
        Arrays.sort(keys);
        IntStream.range(0, Math.ceilDiv(keys.length, KEYS_PER_REQUEST))
                .mapToObj(range -> Arrays.copyOfRange(
                        keys, range * KEYS_PER_REQUEST, Math.min(keys.length, (range + 1) * KEYS_PER_REQUEST)))
                .gather(Gatherers.mapConcurrent(concurrentRequestCount, range -> locateKeys(table, routing, range)))
                .flatMap(chunks -> chunks)
                .forEach(located -> {
                    if (located.getKeysCount() != located.getRowsCount()) {
                        throw new SkyshardException(
                                ErrorCode.UNAVAILABLE,
                                "the ID index returned " + located.getKeysCount() + " keys for "
                                        + located.getRowsCount() + " rows of chunk " + located.getChunk()
                                        + "; a worker runs an older version");
                    }
                    for (int index = 0; index < located.getKeysCount(); index++) {
                        if (index > 0 && located.getKeys(index) == located.getKeys(index - 1)) {
                            continue;
                        }
                        for (int row = lastRows.get(located.getKeys(index)); row >= 0; row = previousRows[row]) {
                            routes.addRoute(row, located.getChunk());
                        }
                    }
                });
    }

    /** Keys with too many locations are divided, and each half is located only when the stream reaches it. */
    private Stream<ChunkRows> locateKeys(TableSchema table, ChunkRouting routing, long[] keys) {
        try {
            Map<Integer, ChunkRows> rowsByChunk = routing.hasKey()
                    ? locator.locateKeys(routing, keys)
                    : locator.locateIds(routing, manifests.getManifest(table.name()), table, keys);
            return rowsByChunk != null
                    ? rowsByChunk.values().stream()
                    : Stream.of(
                                    Arrays.copyOf(keys, keys.length / 2),
                                    Arrays.copyOfRange(keys, keys.length / 2, keys.length))
                            .flatMap(half -> locateKeys(table, routing, half));
        } catch (InterruptedException e) {
            throw SkyshardException.classify(e);
        }
    }
}
