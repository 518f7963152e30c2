package org.skyshard.worker;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.replica.WorkerReleases;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.exchange.protocol.ChunkRows;
import org.skyshard.exchange.protocol.ChunkRowsList;
import org.skyshard.exchange.protocol.ChunkServiceGrpc;
import org.skyshard.exchange.protocol.LocateIdsRequest;
import org.skyshard.exchange.task.UnindexedIds;
import org.skyshard.ingest.partition.ReleaseRouter;
import org.skyshard.plan.ChunkRouting;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.release.TableIndex;

/** Searches the ID index on other workers, for a stage that routes rows by ID. A failure is never "no such ID". Thread-safe. */
record PeerIdLocator(Membership membership, RpcChannels channels, WorkerReleases releases)
        implements ReleaseRouter.KeyLocator {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(15);

    @Override
    public Map<Integer, ChunkRows> locateIds(
            ChunkRouting routing, ReleaseManifest manifest, TableSchema table, long[] keys) {
        TableIndex index = new TableIndex(table.getSliceTable(), 0);
        Map<Integer, LocateIdsRequest.Builder> requestsByShard = new HashMap<>();
        for (long key : keys) {
            requestsByShard
                    .computeIfAbsent(
                            manifest.getIndexUnit(index, key),
                            _ -> LocateIdsRequest.newBuilder()
                                    .setManifestHash(manifest.getHash())
                                    .setTable(index.table())
                                    .setReturnsKeys(true)
                                    .setBulk(true))
                    .addKeys(key);
        }
        Map<Integer, ChunkRows> rowsByChunk = new HashMap<>();
        requestsByShard.forEach((shard, request) -> {
            for (ChunkRows rows : searchShard(shard, request.build()).getChunksList()) {
                rowsByChunk.merge(
                        rows.getChunk(),
                        rows,
                        (first, second) -> first.toBuilder().mergeFrom(second).build());
            }
        });
        return UnindexedIds.addLocations(manifest, table, keys, rowsByChunk);
    }

    private ChunkRowsList searchShard(int shard, LocateIdsRequest request) {
        String lastError = "";
        for (String workerId : releases.getPlacement(request.getManifestHash()).getReplicas(shard)) {
            try {
                NodeInfo worker = membership.findNode(workerId).orElse(null);
                if (worker != null) {
                    return RpcErrors.invokeCall(
                            () -> ChunkServiceGrpc.newBlockingStub(channels.getChannel(worker, PriorityClass.BULK))
                                    .withDeadlineAfter(CALL_TIMEOUT)
                                    .locateIds(request));
                }
            } catch (SkyshardException e) {
                if (!e.getCode().isRetryable()) {
                    throw e;
                }
                lastError = " (last error: " + e.getMessage() + ")";
            }
        }
        throw new SkyshardException(
                ErrorCode.UNAVAILABLE,
                "the ID index of " + request.getTable() + " has no reachable replica of index chunk " + shard
                        + lastError);
    }
}
